"""Clients that read nothing or send nothing keep no memory or place, and hold up no drain."""

import contextlib
import json
import os
import signal
import socket
import time
from pathlib import Path

import pytest

from bare_grpc import INFERENCE, BareGrpc, infer_message
from clients import INFER, connect, json_request, request
from fleets import wait_until
from open_bugs import final_check, open_bug
from proxies import running_proxy
from test_gone_clients import post
from test_outputs import large_model  # noqa: F401

pytestmark = pytest.mark.usefixtures("large_model")
BINARY = {"binary_data_output": True}


@pytest.mark.parametrize("through_proxy", [False, True], ids=["frontend", "proxy"])
def test_grpc_responses_count_against_memory_until_they_are_read(nodes, images, through_proxy):
    nodes.server().ready()
    limit = ["--max-buffered-mb=20"]
    fleet = nodes.frontend(flags=[] if through_proxy else limit)
    door = nodes.enter_context(running_proxy([fleet.http], *limit)) if through_proxy else fleet
    with BareGrpc(door.grpc) as client:
        calls = (
            client.call(f"{INFERENCE}/ModelInfer", infer_message(images[:1])) for _ in range(9)
        )
        reasons = [client.head(call).get("reason") for call in calls]
    assert reasons[0] is None and "overloaded" in reasons


@pytest.mark.parametrize("transport", ["http", "grpc"])
def test_a_client_that_reads_nothing_loses_its_memory(nodes, images, transport):
    nodes.server().ready()
    fleet = nodes.frontend(flags=["--max-buffered-mb=40", "--read-timeout-ms=2000"])
    if transport == "http":
        unread = nodes.enter_context(connect(fleet.http))
        unread.sendall(post(json_request(images[:8], BINARY)))
        assert unread.recv(12) == b"HTTP/1.1 200"
    else:
        unread = nodes.enter_context(BareGrpc(fleet.grpc))
        call = unread.call(f"{INFERENCE}/ModelInfer", infer_message(images[:8]))
        assert "reason" not in unread.head(call)

    def has_room():
        with contextlib.suppress(ConnectionError):
            return request(fleet, INFER, bytes(4 << 20))[0] == 400

    wait_until(has_room, "room for a large body")


def has_room_for_a_large_body(fleet) -> bool:
    with contextlib.suppress(ConnectionError):
        return request(fleet, INFER, bytes(4 << 20))[0] == 400
    return False


def test_so_does_a_stream_though_its_connection_has_other_calls(nodes, images):
    nodes.server().ready()
    fleet = nodes.frontend(flags=["--max-buffered-mb=40", "--read-timeout-ms=2000"])
    message = infer_message(images[:1])
    # Its connection may be sent any amount, and each call only 64 KiB.
    (client := nodes.enter_context(BareGrpc(fleet.grpc))).h2.increment_flow_control_window(1 << 30)
    call = client.call(f"{INFERENCE}/ModelStreamInfer", message, is_last=False)

    def has_room() -> bool:
        client.ending(client.call(f"{INFERENCE}/ServerLive"))
        return has_room_for_a_large_body(fleet)

    def is_full() -> bool:
        if client.h2.local_flow_control_window(call) >= 5 + len(message):
            client.h2.send_data(call, b"\0" + len(message).to_bytes(4) + message)
        return not has_room()

    wait_until(lambda: all(is_full() for _ in range(10)), "the memory to fill")
    wait_until(has_room, "room for a large body")


@open_bug("memory is bounded, and another's request needs it")
def test_a_client_whose_memory_is_needed_still_gets_its_response(nodes, images):
    nodes.server().ready()
    fleet = nodes.frontend(flags=["--max-buffered-mb=40", "--read-timeout-ms=2000"])
    unread, received = nodes.enter_context(connect(fleet.http)), 0
    unread.sendall(post(json_request(images[:8], BINARY)))
    assert unread.recv(12) == b"HTTP/1.1 200"
    wait_until(lambda: has_room_for_a_large_body(fleet), "room for a large body")
    with contextlib.suppress(ConnectionError):
        while received < 8 * 3_600_000 and (piece := unread.recv(1 << 20)):
            received += len(piece)
    final_check(received >= 8 * 3_600_000, received)


def test_silent_streams_give_up_their_places_when_there_are_no_others(nodes, images):
    nodes.server().ready()
    fleet = nodes.frontend(flags=["--max-connections=4", "--read-timeout-ms=1000"])
    for _ in range(4):
        client = nodes.enter_context(BareGrpc(fleet.grpc))
        client.head(client.call(f"{INFERENCE}/ModelStreamInfer", is_last=False))
    wait_until(lambda: request(fleet, "/v2/health/live", method="GET")[0] == 200, "a place")


def test_a_drain_ends_though_a_client_never_hears_of_it(nodes):
    fleet = nodes.frontend(flags=["--drain-ms=0"])
    [pid] = fleet.pids("frontends")
    with BareGrpc(fleet.grpc) as client:
        client.ending(client.call(f"{INFERENCE}/ServerLive"))
        os.kill(pid, signal.SIGTERM)

        def has_exited():
            with contextlib.suppress(OSError):
                client.call(f"{INFERENCE}/ServerLive")
            time.sleep(0.4)
            return ") Z " in Path(f"/proc/{pid}/stat").read_text()

        wait_until(has_exited, "the frontend to exit")


def test_a_drain_waits_for_a_response_that_is_being_read(nodes, images):
    nodes.server().ready()
    fleet = nodes.frontend(flags=["--drain-ms=0"])
    with connect(fleet.http) as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        connection.sendall(post(json_request(images[:5], BINARY)))
        received = bytearray(connection.recv(1))
        os.kill(*fleet.pids("frontends"), signal.SIGTERM)
        slow_until = time.monotonic() + 3
        while part := connection.recv(1 << 16):
            received += part
            time.sleep(0.05 * (time.monotonic() < slow_until))
    answer, end = json.JSONDecoder().raw_decode(received.split(b"\r\n\r\n", 1)[1].decode("latin-1"))
    size = answer["outputs"][0]["parameters"]["binary_data_size"]
    assert len(received.split(b"\r\n\r\n", 1)[1]) == end + size
