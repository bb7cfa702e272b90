"""What strangers hear, what one token may hold, and what revoking it does."""

import os
import signal
from contextlib import ExitStack

import pytest

from clients import connect, read_response, request
from fleets import DEMO_BUNDLE, free_ports, wait_until
from proxies import Relay, counter, running_proxy
from test_true_refusals import PHOTO

ANN, BO = "a" * 32, "b" * 32


@pytest.fixture
def tokens(nodes, tmp_path):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server(lanes=2).ready()
    (tokens := tmp_path / "tokens").write_text(f"ann {ANN}\nbo {BO}\n")
    return tokens


def status(fleet, token: str) -> int:
    return request(fleet, "/classify", PHOTO, {"authorization": f"Bearer {token}"})[0]


def upload(token: str) -> bytes:
    head = f"authorization: Bearer {token}\r\ncontent-length: {len(PHOTO)}"
    return f"POST /classify HTTP/1.1\r\n{head}\r\n\r\n".encode() + PHOTO


def test_one_who_plays_a_proxy_hears_of_models_only_with_a_token(nodes, tokens):
    with Relay(nodes.frontend(flags=[f"--tokens={tokens}"]).http) as relay:
        relay.send(b"\2\0")
        assert b"fashion" not in relay.frame()[1]
        relay.post("/classify", PHOTO, token=ANN)
        assert b"fashion" in relay.frame()[1]


def test_one_tokens_idle_connections_leave_room_for_anothers(nodes, tokens):
    flags = [f"--tokens={tokens}", "--max-connections=128", "--read-timeout-ms=600000"]
    fleet = nodes.frontend(flags=flags)
    with ExitStack() as stack:
        for _ in range(128):
            (connection := stack.enter_context(connect(fleet.http))).sendall(upload(ANN))
            if read_response(connection)[0] != 200:
                break
        assert status(fleet, BO) == 200


def test_a_revoked_token_loses_its_upload_and_stops_no_frontend_from_starting(nodes, tokens):
    flags = [f"--tokens={tokens}", "--tenant-share=bo=0.5", "--read-timeout-ms=600000"]
    fleet = nodes.frontend(flags=flags)
    with connect(fleet.http) as connection:
        connection.sendall(upload(BO)[:-1])
        assert status(fleet, BO) == 200
        tokens.write_text(f"ann {ANN}\n")
        wait_until(lambda: status(fleet, BO) == 401, "the revocation")
        connection.sendall(PHOTO[-1:])
        assert read_response(connection)[0] == 401
    assert status(nodes.frontend(flags=flags), ANN) == 200


def test_a_proxy_that_carries_only_large_photos_hears_of_a_new_deadline(nodes, tokens):
    address, flags = f"127.0.0.1:{free_ports(1)[0]}", [f"--tokens={tokens}"]
    [pid] = nodes.frontend(address, deadline_ms=1, flags=flags).pids("frontends")
    large, as_ann = PHOTO + b"video" * 300_000, {"authorization": f"Bearer {ANN}"}

    def is_answered(path: str) -> bool:
        return request(proxy, path, large, as_ann)[0] == 200

    with running_proxy([address]) as proxy:
        wait_until(lambda: is_answered("/classify?timeout=1500000"), "the frontend")
        os.kill(pid, signal.SIGKILL)
        os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)
        nodes.frontend(address, deadline_ms=1, flags=flags)
        wait_until(lambda: counter(proxy.http, "tailcut_proxy_frontends_ready"), "the link")
        wait_until(lambda: is_answered("/classify?timeout=30000000"), "the new frontend")
        nodes.run("configure", "fashion", "--deadline-ms=20000")
        wait_until(lambda: is_answered("/classify"), "the new deadline")
