"""Bytes that take long to pass cost neither their own request nor a smaller one."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from clients import INFER, connect, json_request, post_head, read_response, request
from fleets import DEMO_BUNDLE, PATIENCE_S, TAILCUT, wait_until
from proxies import counter, running_proxy
from test_damaged_frames import Flipper, Link
from test_upgrade import PREVIOUS, built

PATIENT = {"timeout": 15_000_000}
PROXY_REQUESTS, ANSWERS = "tailcut_proxy_requests_total", "tailcut_queries_total"
# No more of an upload than this has left a proxy when its link stands still, so the rest can wait.
IN_THE_KERNEL = 250_000
PIXEL = "R0lGODlhAQABAIAAAAAAAAAAACwAAAAAAQABAAACAkQBADs="
MANY_PIXELS = {
    "inputs": [{"name": "image", "datatype": "BYTES", "shape": [2000], "data": [PIXEL] * 2000}]
}


def test_a_body_that_keeps_coming_has_not_stalled(start_fleet, images):
    fleet = start_fleet(policy="plain", read_timeout_ms=3000)
    start = json.dumps(json_request(images[:1], {"timeout": 60_000_000})).encode()
    piece, pieces = b" " * (128 << 10), 40
    with connect(fleet.http) as connection:
        connection.sendall(post_head(len(start) + pieces * len(piece)) + start)
        for _ in range(pieces):
            time.sleep(0.1)
            connection.sendall(piece)
        assert read_response(connection)[0] == 200


def padded(images, size: int, parameters: dict) -> bytes:
    return json.dumps(json_request(images[:1], parameters)).ljust(size).encode()


@pytest.mark.parametrize(
    "long, short",
    [
        (500_000, 0),
        (5_000_000, 0),
        (1_000_000, 100_000),
        (12_000_000, 1_200_000),
        (900_000, 300_000),
    ],
)
def test_a_request_overtakes_a_longer_upload(start_fleet, images, long, short):
    fleet = start_fleet(policy="plain", deadline_ms=20_000, read_timeout_ms=600_000)
    bodies = padded(images, long, {}), padded(images, short, PATIENT)
    most_bytes = IN_THE_KERNEL + short
    assert_overtakes(fleet, *bodies, most_bytes, lambda proxy: counter(proxy.http, PROXY_REQUESTS))


@pytest.mark.parametrize(("count", "size"), [(1, 3_000_000), (200, 10_000), (40, 50_000)])
def test_a_backfill_leaves_little_ahead_of_a_live_query_in_a_deep_buffer(
    start_fleet, images, count, size
):
    fleet = start_fleet(policy="plain", read_timeout_ms=600_000)
    held, is_holding, is_released = bytearray(), threading.Event(), threading.Event()
    lock, sinks = threading.Lock(), []

    class Deep(Link):
        """It takes all that it is sent, and passes none of that on until it is released."""

        def pass_on(self, source, sink):
            sinks.extend([sink] * (source is self.request))
            with suppress(OSError):
                while data := source.recv(1 << 16):
                    with lock:
                        if sink in sinks and is_holding.is_set() and not is_released.is_set():
                            held.extend(data)
                        else:
                            sink.sendall(data)

    with (
        Flipper(fleet.http, Deep) as link,
        running_proxy([f"127.0.0.1:{link.server_address[1]}"], "--patience=0") as proxy,
        ThreadPoolExecutor(count + 1) as pool,
    ):
        wait_until(lambda: request(proxy, "/v2/health/ready", method="GET")[0] == 200, "a link")
        is_holding.set()
        before = counter(proxy.http, PROXY_REQUESTS)
        body = padded(images, size, {"priority": "background"})
        backfill = [pool.submit(request, proxy, INFER, body) for _ in range(count)]
        wait_until(lambda: counter(proxy.http, PROXY_REQUESTS) >= before + count, "the backfill")
        # With a pace this has room of its own. Without one, it is behind all that the proxy wrote.
        live = json_request(images[:1], {"timeout": 900_000}) | {"id": "the live one"}

        def has_left() -> bool:
            request(proxy, INFER, live)
            return b"the live one" in held

        wait_until(has_left, "a live query to leave")
        with lock:
            ahead = held.index(b"the live one")
            sinks[-1].sendall(held)
            is_released.set()
        assert ahead < 150_000
        assert [it.result()[0] for it in backfill] == [200] * count


def test_a_short_answer_overtakes_the_first_long_one(start_fleet, images):
    fleet = start_fleet(policy="plain", deadline_ms=20_000, max_batch=2048)
    bodies = MANY_PIXELS, padded(images, 0, PATIENT)
    assert_overtakes(fleet, *bodies, 150_000, lambda _: counter(fleet.http, ANSWERS))


@pytest.mark.parametrize("older", ["proxy", "frontend"])
def test_long_requests_and_answers_pass_between_releases(nodes, images, older):
    programs = {"proxy": TAILCUT, "frontend": TAILCUT} | {older: built(PREVIOUS)}
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server(lanes=2).ready()
    flags = ["--http=127.0.0.1:0", "--grpc=127.0.0.1:0", "--policy=plain", "--deadline-ms=20000"]
    frontend = nodes.start("frontend", *flags, "--max-batch=256", program=programs["frontend"])
    address = frontend.ready()["http"]
    bodies = [json_request(images[:1].repeat(rows, 0)) for rows in (256, 1, 40)]
    with running_proxy([address], program=programs["proxy"]) as proxy, ThreadPoolExecutor() as pool:
        wait_until(lambda: request(proxy, INFER, bodies[1])[0] == 200, "an answer")
        replies = list(pool.map(lambda body: request(proxy, INFER, body), bodies))
    assert [status for status, _ in replies] == [200] * len(bodies)
    scores = [answer["outputs"][0]["data"] for _, answer in replies]
    assert scores == [scores[1] * rows for rows in (256, 1, 40)]


def assert_overtakes(fleet, long, short, most_bytes: int, count_queued):
    """The `short` request is answered before the link has carried `most_bytes` of both together."""
    is_held, may_go_on, may_end = (threading.Event() for _ in range(3))
    is_upload = isinstance(long, bytes)

    class Narrow(Link):
        def pass_on(self, source, sink):
            count, is_narrow = 0, (source is self.request) == is_upload
            with suppress(OSError):
                while data := source.recv(1 << 12):
                    count += len(data) * is_narrow
                    if count > 20_000:
                        is_held.set()
                        (may_end if count >= most_bytes else may_go_on).wait(PATIENCE_S)
                    sink.sendall(data)

    with (
        Flipper(fleet.http, Narrow, buffer_bytes=8192) as link,
        running_proxy([f"127.0.0.1:{link.server_address[1]}"], "--patience=0") as proxy,
        ThreadPoolExecutor() as pool,
    ):
        wait_until(lambda: request(proxy, "/v2/health/ready", method="GET")[0] == 200, "a link")
        first = pool.submit(request, proxy, INFER, long)
        assert is_held.wait(PATIENCE_S)
        before = count_queued(proxy)
        second = pool.submit(request, proxy, INFER, short)
        wait_until(lambda: count_queued(proxy) > before, "the short one to wait for the link")
        may_go_on.set()
        status, was_first = second.result()[0], not first.done()
        may_end.set()
        assert (status, was_first, first.result()[0]) == (200, True, 200)
