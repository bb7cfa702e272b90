"""Where an HTTP/1 request begins and ends, however it is framed and cut into packets."""

import json
import re
import socket
import time
from pathlib import Path

import pytest

from clients import INFER, connect, json_request, post_head, read_response
from fleets import frozen, wait_until
from test_gone_clients import door_to  # noqa: F401

CHUNKED = f"POST {INFER} HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n".encode()
LIVE = b"GET /v2/health/live HTTP/1.1\r\n\r\n"


def everything_after(address: str, sent: bytes) -> bytes:
    with connect(address) as connection:
        connection.sendall(sent)
        connection.shutdown(socket.SHUT_WR)
        return connection.makefile("rb").read()


def statuses(responses: bytes) -> list[int]:
    return [int(it) for it in re.findall(rb"HTTP/1\.[01] (\d+) ", responses)]


def test_chunks_with_extensions_and_trailers_may_come_byte_by_byte(fleet, images, oracle, door_to):  # noqa: F811
    body = json.dumps(json_request(images[:1])).encode()
    chunks = b"1;a=b\r\n%s\r\n%X\r\n%s\r\n" % (body[:1], len(body) - 1, body[1:])
    sent = CHUNKED + chunks + b"0\r\nfirst: a\r\nsecond: b\r\n\r\n"
    with connect(door_to(fleet).http) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        for at in range(len(sent)):
            connection.sendall(sent[at : at + 1])
            if not 100 < at < len(sent) - 40:
                time.sleep(0.001)
        oracle.check_exact(images[:1], read_response(connection)[1]["outputs"][0]["data"])
        connection.sendall(LIVE)
        assert read_response(connection)[0] == 200


@pytest.mark.parametrize(
    "chunks",
    [
        b"\r\n\r\n",
        b"-1\r\na\r\n0\r\n\r\n",
        b"1\na\r\n0\r\n\r\n",
        b"1;a\n\r\na\r\n0\r\n\r\n",
        b"1\r\nab\r\n0\r\n\r\n",
        b"1" + b"0" * 16 + b"\r\n\r\n",
        b"0\r\nno colon\r\n\r\n",
        b"0\r\n" + b"a: b\r\n" * 5000 + b"\r\n",
    ],
    ids=range(8),
)
def test_nothing_behind_a_malformed_chunk_is_taken_for_a_request(fleet, chunks):
    assert statuses(everything_after(fleet.http, CHUNKED + chunks + LIVE)) == [400]


@pytest.mark.parametrize(("padding", "expected"), [(60_000, [200, 200]), (100_000, [431])])
def test_a_long_head_is_read_up_to_its_limit(fleet, padding, expected):
    head = LIVE[:-2] + b"padding: " + b"a" * padding + b"\r\n\r\n"
    assert statuses(everything_after(fleet.http, head + LIVE)) == expected


def test_the_response_to_head_has_no_body(fleet):
    responses = everything_after(fleet.http, LIVE.replace(b"GET", b"HEAD") + LIVE)
    assert responses.split(b"\r\n\r\n")[1].startswith(b"HTTP/1.1 200 ")


def test_an_old_client_keeps_its_connection_only_if_it_asks_to(fleet):
    old = LIVE.replace(b"1.1", b"1.0")
    asking = old[:-2] + b"Connection: Keep-Alive\r\n\r\n"
    responses = everything_after(fleet.http, asking + old + old)
    assert re.findall(rb"connection: (\S+)", responses) == [b"keep-alive", b"close"]


def test_a_pause_in_the_middle_of_a_head_loses_none_of_it(start_fleet):
    fleet = start_fleet(policy="plain")
    with connect(fleet.http) as connection:
        connection.sendall(LIVE[:-4])
        time.sleep(0.1)
        with frozen(*fleet.pids("frontends")):
            connection.sendall(LIVE[-4:])
            time.sleep(0.3)
        assert read_response(connection)[0] == 200


def test_a_frontend_hardly_wakes_once_its_last_connection_has_closed(start_fleet, images):
    fleet, body = start_fleet(policy="plain"), json.dumps(json_request(images[:1])).encode()
    status = Path(f"/proc/{fleet.pids('frontends')[0]}/status")

    def sleeps() -> int:
        return int(re.search(r"\nvoluntary_ctxt_switches:\s+(\d+)", status.read_text())[1])

    def is_quiet() -> bool:
        before = sleeps()
        time.sleep(1)
        return sleeps() - before < 30

    with connect(fleet.http) as connection:
        connection.sendall(post_head(len(body)) + body)
        assert read_response(connection)[0] == 200
    wait_until(is_quiet, "the frontend to rest")
