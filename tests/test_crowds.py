"""Crowds of connections and calls at a door with no tokens: their cost, and who is served."""

import resource
import struct
from collections import Counter
from contextlib import ExitStack, suppress

import pytest

from bare_grpc import INFERENCE, WATCH, BareGrpc
from clients import connect, request
from fleets import frozen
from proxies import running_proxy
from test_overload import memory_kb
from test_strangers import PREFACE

HEADERS, END_HEADERS = 1, 4
PATH = f"{INFERENCE}/ModelInfer".encode()
# In HPACK: a POST to that path, and a header of 15,000 bytes.
SHORT_HEAD = b"\x83\x86\x04" + bytes([len(PATH)]) + PATH
LONG_HEAD = SHORT_HEAD + b"\0\1x\x7f\x99\x74" + b"a" * 15_000


def calls(head: bytes, count: int, flags=END_HEADERS) -> bytes:
    start = struct.pack(">IBB", len(head), HEADERS, flags)[1:]
    return PREFACE + b"".join(start + struct.pack(">I", 2 * n + 1) + head for n in range(count))


def megabytes_taken(fleet, port: str, connections: int, sent: bytes) -> float:
    """From a proxy, by so many connections that each send this and then stay."""
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    with running_proxy([fleet.http]) as proxy, ExitStack() as stack:
        before = memory_kb(proxy.process.pid)
        for number in range(connections):
            with suppress(ConnectionError):
                stack.enter_context(connect(getattr(proxy, port))).sendall(sent)
            # This keeps us from running ahead of it, and shows that probes get through.
            if number % 20 == 19:
                assert request(proxy, "/v2/health/live", method="GET")[0] == 200
        return (memory_kb(proxy.process.pid) - before) / 1024


@pytest.mark.parametrize(
    ("port", "connections", "sent"),
    [
        ("http", 3000, b"POST / HTTP/1.1\r\nContent-Length: 9\r\nx: %s\r\n\r\n" % (b"a" * 60_000)),
        ("grpc", 400, calls(LONG_HEAD, 40)),
        ("grpc", 1500, calls(SHORT_HEAD, 200)),
    ],
    ids=["long heads", "calls with long heads", "refused calls"],
)
def test_a_crowd_takes_a_bounded_part_of_the_memory(fleet, port, connections, sent):
    assert megabytes_taken(fleet, port, connections, sent) < 200


def test_a_burst_of_small_calls_that_finds_no_room_ends_no_call_that_is_open(start_fleet):
    fleet = start_fleet(policy="plain")
    with ExitStack() as stack:
        *others, client = (stack.enter_context(BareGrpc(fleet.grpc)) for _ in range(17))
        for each in [client, *others]:
            each.head([each.call(WATCH) for _ in range(513)][-1])
        with frozen(*fleet.pids("frontends")):
            burst = [client.call(WATCH) for _ in range(1000)]
        assert Counter(client.head(it).get("reason") for it in burst) == {"overloaded": 1000}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="HTTP/2's own buffers are counted nowhere"
)
def test_the_most_connections_take_under_half_a_gibibyte_whatever_they_leave_unfinished(fleet):
    unfinished = calls(LONG_HEAD, 1, flags=0) + b"\0\x40\0\x09\0\0\0\0\1" + bytes(16_000)
    assert megabytes_taken(fleet, "grpc", 16_384 // 8, unfinished) < 512 / 8
