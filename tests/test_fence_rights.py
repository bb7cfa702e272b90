"""Who may fence a server of a secured fleet, and who may lift that."""

import json
import socket
import struct
import zlib
from contextlib import ExitStack

import pytest

from fleets import DEMO_BUNDLE, PATIENCE_S, digest_of, wait_until
from monitoring import metric
from open_bugs import final_check, open_bug
from secured import Secured

FENCE, GREETING = 54, b"tailcut\x06"


@pytest.fixture
def fleet(tmp_path):
    with ExitStack() as stack:
        yield Secured(tmp_path, stack)


def send_a_fence(fleet, who: str, index: int):
    """Returns once the server has read it, as it hangs up on the nonsense that follows."""
    context = fleet.trust()
    context.load_cert_chain(fleet.folder / who / "tls.crt", fleet.folder / who / "tls.key")
    host, port = fleet.servers[index]["address"].split(":")
    fence = struct.pack("<B32sQ", FENCE, bytes.fromhex(digest_of(DEMO_BUNDLE)), index)
    frames = [struct.pack("<II", len(it), zlib.crc32(it)) + it for it in [fence, b"\xff"]]
    plain = socket.create_connection((host, int(port)), PATIENCE_S)
    with context.wrap_socket(plain, server_hostname="server.tailcut") as link:
        link.sendall(GREETING + b"".join(frames))
        while link.recv(4096):
            pass


def is_out(server) -> bool:
    return metric(server["metrics"], "tailcut_server_withdrawn") > 0


def fences(fleet) -> list:
    return fleet.status().get("fences", [])


def test_only_a_frontend_fences_a_server_and_only_an_administrator_lifts_that(fleet):
    for index, who in enumerate(["server", "operator", "frontend"]):
        send_a_fence(fleet, who, index)
    assert [is_out(server) for server in fleet.servers[:3]] == [False, False, True]

    frontend = fleet.frontend["metrics"]
    wait_until(lambda: metric(frontend, "tailcut_fenced_servers"), "the fence to be stored")
    lifted = json.dumps({"fences": [], "lifted": [2]})
    assert fleet.etcdctl("frontend", "put", "/tailcut/suspects/fences", lifted).returncode == 0
    wait_until(lambda: fences(fleet), "the fence to be written again")
    assert is_out(fleet.servers[2])

    fleet.admin("unfence", fences(fleet)[0]["name"])
    wait_until(lambda: not is_out(fleet.servers[2]), "the server to serve")
    assert not fences(fleet)


@open_bug("a frontend's word is the only evidence of a fault that a server cannot see")
def test_a_frontends_key_takes_out_no_more_than_a_fifth(fleet):
    for index in range(5):
        send_a_fence(fleet, "frontend", index)
    out = sum(map(is_out, fleet.servers))
    final_check(out <= 1, out)
