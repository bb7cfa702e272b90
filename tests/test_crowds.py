"""Crowds of connections and calls at a door with no tokens: their cost, and who is served."""

import gzip
import json
import re
import resource
import select
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from PIL import Image

from bare_grpc import INFERENCE, WATCH, BareGrpc, infer_message
from clients import INFER, connect, json_request, post_head, read_response, request
from crowds import (
    CONTINUATION,
    END_HEADERS,
    END_STREAM,
    HEADERS,
    LONG_HEAD,
    UNFINISHED_FRAME,
    UNREAD_STREAM,
    calls,
    frame,
    head,
    relay_call,
)
from fleets import frozen, wait_until
from proxies import Relay, counter, running_proxy
from test_overload import memory_kb
from test_pixels import saved
from test_strangers import ANN, BO


@pytest.fixture(autouse=True)
def many_descriptors():
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)


def join(crowd: ExitStack, address: str, sent: bytes):
    """Adds a connection that sends as much of this as it can at once, and then stays."""
    with suppress(OSError):
        connection = crowd.enter_context(connect(address))
        connection.setblocking(False)
        connection.send(sent)


def megabytes_taken(fleet, port: str, connections: int, sent: bytes) -> float:
    """From a proxy, by so many connections that each send this and then stay."""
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
                join(crowd, address, sent)
            assert request(fleet, "/v2/health/live", method="GET")[0] == 200
        assert "outputs" in relay.response()
    assert memory_kb(pid) < 512 << 10
    wait_until(lambda: resident_mb(pid) < 100, "the memory to be given back")
    assert request(fleet, INFER, query)[0] == 200


def test_a_crowd_and_three_tenants_bombs_take_under_half_a_gibibyte(start_fleet, tmp_path):
    tokens = [letter * 16 for letter in "abc"]
    (tmp_path / "tokens").write_text("".join(f"{token[0]} {token}\n" for token in tokens))
    fleet = start_fleet(policy="plain", tokens=tmp_path / "tokens")
    photo = saved("PNG", Image.new("RGB", (3900, 3900)))
    assert request(fleet, "/classify", photo, {"authorization": f"Bearer {tokens[0]}"})[0] == 200
    bombs = [(photo, "identity"), (gzip.compress(bytes(15 << 20)), "gzip")]
    introduced = head() + b"\0\x0dauthorization\x17Bearer " + tokens[0].encode()
    unfinished = frame(HEADERS, LONG_HEAD, 3) + frame(CONTINUATION, bytes(16_000), 3)[:-1]

    def throw(number: int):
        body, encoding = bombs[number % 2]
        shown = {"authorization": f"Bearer {tokens[number % 3]}", "content-encoding": encoding}
        with suppress(ConnectionError):
            request(fleet, "/classify", body, shown)

    with ExitStack() as crowd, ThreadPoolExecutor(18) as pool:
        for number in range(12_000):
            join(crowd, fleet.grpc, calls(introduced, 1) + unfinished)
            if number % 100 == 0:
                pool.submit(throw, number // 100)
                assert request(fleet, "/v2/health/live", method="GET")[0] == 200
    assert memory_kb(*fleet.pids("frontends")) < 512 << 10


def idle_connections(stack: ExitStack, fleet, token: str, count: int) -> list:
    """Each has made one call, which the frontend has refused."""
    shown = head() + b"\0\x0dauthorization\x17Bearer " + token.encode()
    connections = []
    for _ in range(count):
        connections.append(connection := stack.enter_context(connect(fleet.grpc)))
        with suppress(ConnectionError):
            connection.sendall(calls(shown, 1, flags=END_HEADERS | END_STREAM))
            connection.recv(1 << 10)
    return connections


def count_closed(connections: list) -> int:
    poll = select.poll()
    for connection in connections:
        poll.register(connection, select.POLLRDHUP)
    return len(poll.poll(0))


@pytest.fixture
def two_tenants(start_fleet, tmp_path):
    (tmp_path / "tokens").write_text(f"ann {ANN}\nbo {BO}\n")
    return start_fleet(policy="plain", tokens=tmp_path / "tokens", read_timeout_ms=600_000)


def test_one_tenants_crowd_does_not_close_anothers_few_idle_connections(two_tenants):
    with ExitStack() as stack:
        few = idle_connections(stack, two_tenants, ANN, 50)
        crowd = []
        # In waves, since connections that have just had work are the last to be closed.
        while not count_closed(crowd):
            time.sleep(1.1)
            crowd += idle_connections(stack, two_tenants, BO, 200 if crowd else 6000)
        assert count_closed(few) == 0


def test_one_tenants_large_uploads_do_not_close_anothers_thousands_of_connections(two_tenants):
    with ExitStack() as stack:
        crowd = idle_connections(stack, two_tenants, ANN, 6500)
        time.sleep(1.1)
        for _ in range(4):
            upload = post_head(14 << 20, f"authorization: Bearer {BO}") + bytes(13 << 20)
            with suppress(ConnectionError):
                stack.enter_context(connect(two_tenants.http)).sendall(upload)
        for _ in range(50):
            time.sleep(0.1)
            request(two_tenants, "/classify", b"?", {"authorization": f"Bearer {BO}"})
            assert count_closed(crowd) == 0


def test_a_tenant_is_served_beside_anothers_crowd_that_has_filled_the_memory_and_then_grown(
    two_tenants, images
):
    photo, message = saved("PNG", Image.new("RGB", (3900, 3900))), infer_message(images[:1])
    unfinished = frame(HEADERS, LONG_HEAD, 3) + frame(CONTINUATION, bytes(16_000), 3)[:-1]

    def classify(token: str) -> int:
        shown = {"authorization": f"Bearer {token}"}
        return request(two_tenants, "/classify?timeout=2000000", photo, shown)[0]

    with ExitStack() as stack, ThreadPoolExecutor(4) as pool:
        crowd = idle_connections(stack, two_tenants, BO, 8000)
        for sent in [b"", unfinished]:
            for connection in crowd:
                with suppress(OSError):
                    connection.sendall(sent)
            assert set(pool.map(classify, [ANN] * 4)) <= {200, 429, 504}
            with BareGrpc(two_tenants.grpc) as client:
                call = client.call(f"{INFERENCE}/ModelInfer", message, token=ANN)
                assert client.ending(call)["grpc-status"] == "0"
    assert memory_kb(*two_tenants.pids("frontends")) < 512 << 10


def test_a_flood_of_gzip_bombs_takes_few_of_a_proxys_threads_and_little_memory(start_fleet):
    bomb = gzip.compress(bytes(17 << 20))
    sent = post_head(len(bomb), "Content-Encoding: gzip") + bomb
    with running_proxy([start_fleet(policy="plain", deadline_ms=200).http]) as proxy:
        for _ in range(3):
            with ExitStack() as stack:
                callers = [stack.enter_context(connect(proxy.http)) for _ in range(1500)]
                for caller in callers:
                    caller.sendall(sent)
                assert {read_response(caller)[0] for caller in callers} <= {413, 429, 503, 504}
        assert len(list(Path(f"/proc/{proxy.process.pid}/task").iterdir())) < 32
        assert memory_kb(proxy.process.pid) < 400 << 10


@pytest.mark.parametrize("is_shown", [True, False], ids=["a large one", "a small one"])
def test_bodies_that_unpack_to_nothing_hold_up_no_other_at_a_proxy(start_fleet, images, is_shown):
    nothing = gzip.compress(b"") * 2_500_000
    inputs, patient = json_request(images[:1])["inputs"], {"parameters": {"timeout": 60_000_000}}
    body = patient | {"inputs": inputs, "x": " " * 300_000} if is_shown else {"inputs": inputs}
    packed = gzip.compress(json.dumps(body).encode())
    fleet = start_fleet(policy="plain", deadline_ms=60_000)
    with running_proxy([fleet.http], "--max-body-mb=64") as proxy, ExitStack() as stack:
        wait_until(lambda: counter(proxy.http, "tailcut_proxy_frontends_ready"), "the frontend")
        for _ in range(3):
            head = post_head(len(nothing), "Content-Encoding: gzip")
            stack.enter_context(connect(proxy.http)).sendall(head + nothing)
        time.sleep(0.3)
        assert request(proxy, INFER, packed, {"content-encoding": "gzip"})[0] == 200
        # Each of the others takes seconds, and is counted when it is passed on.
        assert counter(proxy.http, "tailcut_proxy_requests_total") == 1


def test_an_honest_crowd_that_is_too_large_for_the_memory_gets_a_response_each(start_fleet, images):
    fleet = start_fleet(policy="plain", deadline_ms=60_000)
    query = json.dumps(json_request(images[:1])).encode()
    with running_proxy([fleet.http]) as proxy, ExitStack() as stack:
        callers = [stack.enter_context(connect(proxy.http)) for _ in range(12_000)]
        with frozen(*fleet.pids("frontends")):
            for caller in callers:
                caller.sendall(post_head(len(query)) + query)
        assert {read_response(caller)[0] for caller in callers} <= {200, 429, 504}


def test_old_bursts_of_refused_calls_leave_the_room_for_long_heads(start_fleet):
    fleet = start_fleet(policy="plain")
    with ExitStack() as crowd:
        for watcher in (crowd.enter_context(BareGrpc(fleet.grpc)) for _ in range(16)):
            watcher.head([watcher.call(WATCH) for _ in range(513)][-1])
        for size in [100] * 300 + [10] * 100:
            join(crowd, fleet.grpc, calls(head(), size))
            assert request(fleet, "/v2", headers={"x": "x" * 60_000}, method="GET")[0] == 200


def test_a_relay_takes_no_more_headers_than_a_caller_can_send(fleet):
    with connect(fleet.http) as connection, suppress(ConnectionError):
        connection.sendall(relay_call(b"".join(b"x%d:\n" % it for it in range(20_000))))
        while received := connection.recv(1 << 16):
            assert b"reason" not in received
