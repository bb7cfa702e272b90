"""Crowds of connections and calls at a door with no tokens: their cost, and who is served."""

import re
import resource
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from bare_grpc import WATCH, BareGrpc
from clients import INFER, connect, json_request, post_head, request
from crowds import LONG_HEAD, UNFINISHED_FRAME, UNREAD_STREAM, calls, head, relay_call
from fleets import frozen, wait_until
from proxies import Relay, running_proxy
from test_overload import memory_kb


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
        ("grpc", 1500, calls(head(), 200)),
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


def test_the_most_connections_take_under_half_a_gibibyte_whatever_they_leave_unfinished(fleet):
    assert megabytes_taken(fleet, "grpc", 16_000, UNFINISHED_FRAME) < 400


def resident_mb(pid: int) -> int:
    return int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10


def test_a_mix_of_crowds_breaks_no_request_that_is_under_way_and_its_memory_comes_back(
    start_fleet, images
):
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    fleet = start_fleet(policy="plain", read_timeout_ms=60_000)
    [pid], query = fleet.pids("frontends"), json_request(images[:1])
    mix = [
        (fleet.grpc, UNFINISHED_FRAME),
        (fleet.grpc, UNREAD_STREAM),
        (fleet.grpc, calls(head(), 200)),
        (fleet.http, post_head(15 << 20) + bytes(300_000)),
        (fleet.http, relay_call(b"x:" + bytes(250_000))[:-100]),
    ]
    with ExitStack() as crowd, Relay(fleet.http) as relay:
        with frozen(*fleet.pids("servers")):
            relay.call(images[:1], timeout=60_000_000)
            relay.receipt()
            for address, sent in mix * 1500:
                with suppress(OSError):
                    connection = crowd.enter_context(connect(address))
                    connection.setblocking(False)
                    connection.send(sent)
            assert request(fleet, "/v2/health/live", method="GET")[0] == 200
        assert "outputs" in relay.response()
    assert memory_kb(pid) < 512 << 10
    wait_until(lambda: resident_mb(pid) < 100, "the memory to be given back")
    assert request(fleet, INFER, query)[0] == 200


def test_a_relay_takes_no_more_headers_than_a_caller_can_send(fleet):
    with connect(fleet.http) as connection, suppress(ConnectionError):
        connection.sendall(relay_call(b"".join(b"x%d:\n" % it for it in range(20_000))))
        while received := connection.recv(1 << 16):
            assert b"reason" not in received
