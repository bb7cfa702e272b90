"""Bytes that take long to pass cost neither their own request nor a smaller one."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from clients import INFER, connect, json_request, post_head, read_response, request
from fleets import PATIENCE_S, wait_until
from proxies import running_proxy
from test_damaged_frames import Flipper, Link

PATIENT = {"timeout": 15_000_000}
PIXEL = "R0lGODlhAQABAIAAAAAAAAAAACwAAAAAAQABAAACAkQBADs="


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


@pytest.mark.parametrize("bulky", ["request", "response"])
def test_a_small_query_does_not_wait_behind_a_medium_one(start_fleet, images, bulky):
    fleet = start_fleet(policy="plain", deadline_ms=20_000, max_batch=1024)
    small = json_request(images[:1], PATIENT)
    pixels = {"name": "image", "datatype": "BYTES", "shape": [900], "data": [PIXEL] * 900}
    medium = (
        json.dumps(small).ljust(500_000).encode() if bulky == "request" else {"inputs": [pixels]}
    )
    is_armed, is_held, may_end = (threading.Event() for _ in range(3))

    class Holder(Link):
        def pass_on(self, source, sink):
            count = 0
            with suppress(OSError):
                while data := source.recv(1 << 12):
                    count += len(data) * is_armed.is_set()
                    if count > 70_000:
                        is_held.set()
                        may_end.wait(PATIENCE_S)
                    sink.sendall(data)

    with (
        Flipper(fleet.http, Holder) as link,
        running_proxy([f"127.0.0.1:{link.server_address[1]}"], "--patience=0") as proxy,
        ThreadPoolExecutor() as pool,
    ):
        wait_until(lambda: request(proxy, INFER, medium)[0] == 200, "an answer")
        is_armed.set()
        pool.submit(request, proxy, INFER, medium)
        assert is_held.wait(PATIENCE_S)
        status, _ = request(proxy, INFER, small)
        may_end.set()
        assert status == 200
