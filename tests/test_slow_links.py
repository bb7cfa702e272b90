"""Bytes that take long to pass cost neither their own request nor a smaller one."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from clients import INFER, connect, json_request, post_head, read_response, request
from fleets import PATIENCE_S, wait_until
from open_bugs import final_check, open_bug
from proxies import running_proxy
from test_damaged_frames import Flipper, Link

PATIENT = {"timeout": 15_000_000}
PIXEL = "R0lGODlhAQABAIAAAAAAAAAAACwAAAAAAQABAAACAkQBADs="
MANY_PIXELS = {
    "inputs": [{"name": "image", "datatype": "BYTES", "shape": [900], "data": [PIXEL] * 900}]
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


def padded(images, size: int) -> bytes:
    return json.dumps(json_request(images[:1], PATIENT)).ljust(size).encode()


@pytest.mark.parametrize("bulky", ["request", "response"])
def test_a_small_query_does_not_wait_behind_a_medium_one(start_fleet, images, bulky):
    medium = padded(images, 500_000) if bulky == "request" else MANY_PIXELS
    assert status_behind(start_fleet, medium, padded(images, 0)) == 200


@pytest.mark.parametrize("size", [100_000, 1_200_000])
def test_a_photo_does_not_wait_behind_an_album_of_ten(start_fleet, images, size):
    assert status_behind(start_fleet, padded(images, 10 * size), padded(images, size)) == 200


@open_bug("requests of one class share a connection")
def test_nor_behind_one_of_three(start_fleet, images):
    status = status_behind(start_fleet, padded(images, 900_000), padded(images, 300_000))
    final_check(status == 200, status)


@open_bug("only an answer shows how long the answers of its kind are")
def test_a_small_query_does_not_wait_behind_the_first_large_answer(start_fleet, images):
    status = status_behind(start_fleet, MANY_PIXELS, padded(images, 0), is_first=True)
    final_check(status == 200, status)


def status_behind(start_fleet, medium, small, is_first=False) -> int:
    """Of the `small` request, while the connection that carries the other is held up."""
    fleet = start_fleet(policy="plain", deadline_ms=20_000, max_batch=1024, read_timeout_ms=600_000)
    is_armed, is_held, may_end = (threading.Event() for _ in range(3))

    class Holder(Link):
        def pass_on(self, source, sink):
            count = 0
            with suppress(OSError):
                while data := source.recv(1 << 12):
                    count += len(data) * is_armed.is_set()
                    if count > 70_000 and not is_held.is_set():
                        is_held.set()
                        may_end.wait(PATIENCE_S)
                    sink.sendall(data)

    with (
        Flipper(fleet.http, Holder) as link,
        running_proxy([f"127.0.0.1:{link.server_address[1]}"], "--patience=0") as proxy,
        ThreadPoolExecutor() as pool,
    ):
        for body in [small] if is_first else [small, medium]:
            wait_until(lambda body=body: request(proxy, INFER, body)[0] == 200, "an answer")
        is_armed.set()
        pool.submit(request, proxy, INFER, medium)
        assert is_held.wait(PATIENCE_S)
        status, _ = request(proxy, INFER, small)
        may_end.set()
        return status
