"""A client is not made to pay for a door that is paused or full, or for its own other streams."""

import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

import pytest
from tritonclient.utils import InferenceServerException

from bare_grpc import INFERENCE, BareGrpc, infer_message
from clients import (
    INFER,
    Triton,
    connect,
    connect_as_by_ethernet,
    json_request,
    post_head,
    read_response,
    request,
)
from fleets import DEMO_BUNDLE, frozen, wait_until
from nodes import ANY_PORT
from proxies import running_proxy
from test_damaged_frames import Flipper, Link
from test_overload import memory_kb
from test_triton_api import stream

PATIENT = 60_000_000
READ_TIMEOUT_S = 2


def test_a_stream_goes_on_though_many_long_messages_in_a_row_find_no_memory(start_fleet, images):
    fleet, count = start_fleet(policy="plain", max_buffered_mb=1), 60
    with stream(fleet) as (send, receive):
        with frozen(*fleet.pids("servers")):
            for number in range(count):
                send(images[:200], request_id=str(number), timeout=PATIENT)
            outcomes = [receive()]
        while len(outcomes) < count:
            outcomes.append(receive())
            assert not (error := outcomes[-1][1]) or error.status() is None, error
        assert {error.message().split(":")[0] for _, error in outcomes if error} == {"overloaded"}
        send(images[:1], request_id="last", timeout=PATIENT)
        assert receive()[0].get_response().id == "last"


@pytest.fixture(params=["frontend", "proxy"])
def impatient_door(request, start_fleet):
    """Gives a door with a short `--read-timeout-ms`, and its process's id."""
    if request.param == "frontend":
        fleet = start_fleet(policy="plain", read_timeout_ms=1000 * READ_TIMEOUT_S)
        yield fleet, *fleet.pids("frontends")
    else:
        frontends = [start_fleet(policy="plain").http]
        with running_proxy(frontends, f"--read-timeout-ms={1000 * READ_TIMEOUT_S}") as proxy:
            yield proxy, proxy.process.pid


def pause_for_longer_than_its_patience(pid: int):
    """The door first gets a moment to read what has been sent."""
    time.sleep(0.2)
    with frozen(pid):
        time.sleep(1.5 * READ_TIMEOUT_S)
    time.sleep(0.05)


@pytest.mark.parametrize("cut", [20, -20], ids=["in its head", "in its body"])
def test_a_request_has_not_stalled_while_its_door_was_paused(impatient_door, images, cut):
    door, pid = impatient_door
    body = json.dumps(json_request(images[:1], {"timeout": PATIENT})).encode()
    whole = post_head(len(body)) + body
    with connect(door.http) as connection, connect(door.http) as stalled:
        for client in (connection, stalled):
            client.sendall(whole[:cut])
        pause_for_longer_than_its_patience(pid)
        connection.sendall(whole[cut:])
        assert read_response(connection)[0] == 200
        assert read_response(stalled)[1]["reason"] == "stalled"


def test_a_stream_has_not_stalled_while_its_door_was_paused(impatient_door, images):
    door, pid = impatient_door
    message = infer_message(images[:1], timeout=PATIENT)
    whole = b"\0" + len(message).to_bytes(4, "big") + message
    with BareGrpc(door.grpc) as client:
        calls = [client.call(f"{INFERENCE}/ModelStreamInfer", message, is_last=False) for _ in "ab"]
        for call in calls:
            client.h2.send_data(call, whole[:-20])
        client.flush()
        pause_for_longer_than_its_patience(pid)
        client.h2.send_data(calls[0], whole[-20:], end_stream=True)
        client.flush()
        assert [client.ending(call).get("reason") for call in calls] == [None, "stalled"]


class SlowLink(Link):
    """Once, it lets the part of a request that follows the target through only byte by byte."""

    def pass_on(self, source: socket.socket, sink: socket.socket):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if (target := self.server.target) and (at := data.find(target)) >= 0:
                    self.server.target = None
                    for length in [at] + [1] * 15:
                        sink.sendall(data[:length])
                        data = data[length:]
                        time.sleep(READ_TIMEOUT_S / 10)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


def test_a_client_has_not_stalled_because_its_proxy_did(start_fleet, images):
    fleet = start_fleet(policy="plain", read_timeout_ms=1000 * READ_TIMEOUT_S)
    query = json_request(images[:1], {"timeout": PATIENT})
    with (
        Flipper(fleet.http, SlowLink) as between,
        running_proxy([f"127.0.0.1:{between.server_address[1]}"]) as proxy,
    ):
        wait_until(lambda: request(proxy, INFER, query)[0] == 200, "an answer")
        between.target = b'"datatype"'
        status, body = request(proxy, INFER, query)
        assert between.target is None
        assert status == 200 or body["reason"] == "unavailable", body


@contextmanager
def backed_up(door, streams: int, images):
    """Streams on one connection, each with more than its 1,024 requests and its window can take."""
    with ExitStack() as stack:
        for _ in range(streams):
            send, _ = stack.enter_context(stream(door))
            for batch in [images[:1]] * 1024 + [images[:700]] * 4:
                send(batch, request_id="patient", timeout=PATIENT)
        # Nothing tells a client that a door has stopped reading.
        time.sleep(3)
        yield


def test_streams_that_are_backed_up_hold_up_no_other_call_on_their_connection(start_fleet, images):
    fleet = start_fleet(policy="plain")
    with (
        running_proxy([fleet.http]) as proxy,
        Triton(proxy, "grpc") as triton,
        frozen(*fleet.pids("frontends")),
        backed_up(proxy, 4, images),
        pytest.raises(InferenceServerException) as refusal,
    ):
        triton.client.infer("fashion", [triton.tensor(images[:1])], timeout=60_000)
    assert refusal.value.message().startswith(("deadline", "unavailable", "overloaded"))


def test_a_crowd_of_backed_up_streams_leaves_their_connection_some_window(start_fleet, images):
    fleet, message = start_fleet(policy="plain"), infer_message(images[:1], "a", timeout=PATIENT)
    framed = b"\0" + len(message).to_bytes(4, "big") + message
    with (
        running_proxy([fleet.http]) as proxy,
        BareGrpc(proxy.grpc) as client,
        frozen(*fleet.pids("frontends")),
    ):
        path = f"{INFERENCE}/ModelStreamInfer"
        for call in [client.call(path, message, is_last=False) for _ in range(32)]:
            client.fill(call, framed)
        assert client.h2.outbound_flow_control_window >= len(framed)


@pytest.fixture(params=["frontend", "proxy"])
def patient_door(request, nodes):
    """Gives a door's gRPC address, its process's id, and that of the only server behind it."""
    nodes.run("deploy", DEMO_BUNDLE)
    (server := nodes.server()).ready()
    ports, patience = [f"--http={ANY_PORT}", f"--grpc={ANY_PORT}"], "--read-timeout-ms=600000"
    frontend = nodes.start("frontend", "--policy=plain", patience, *ports)
    addresses = frontend.ready()
    if request.param == "frontend":
        yield addresses["grpc"], frontend.process.pid, server.process.pid
    else:
        with running_proxy([addresses["http"]], patience) as proxy:
            yield proxy.grpc, proxy.process.pid, server.process.pid


@pytest.mark.parametrize("connections, streams", [(24, 16), (400, 1)])
def test_bulk_clients_keep_their_connections(patient_door, images, connections, streams):
    address, door_pid, server_pid = patient_door
    message = infer_message(images[:1], "a", timeout=PATIENT)
    framed = (b"\0" + len(message).to_bytes(4, "big") + message) * 16
    with ThreadPoolExecutor(64) as pool, ExitStack() as stack:
        with frozen(server_pid):
            path = f"{INFERENCE}/ModelStreamInfer"
            clients = [
                stack.enter_context(BareGrpc(address, connect_as_by_ethernet))
                for _ in range(connections)
            ]
            sent = [
                {it.call(path, message, is_last=False): 1 for _ in range(streams)} for it in clients
            ]

            def back_up(client: BareGrpc, counts: dict):
                for call in counts:
                    counts[call] += 16 * client.fill(call, framed)

            # A door that waits for a core looks like one that has stopped reading.
            for _ in range(3):
                list(pool.map(back_up, clients, sent))
        for client, counts in zip(clients, sent, strict=True):
            for call in counts:
                client.h2.end_stream(call)
            client.widen()
        for client, counts in zip(clients, sent, strict=True):
            assert {call: len(client.messages(call)) for call in counts} == counts
            assert {client.ending(call)["grpc-status"] for call in counts} == {"0"}
    assert memory_kb(door_pid) < 512 << 10


def test_a_pause_widens_no_quiet_connections_window(patient_door):
    """A wide one's stream is refused once memory is short. Only the first 32 start wide."""
    address, door_pid, _ = patient_door
    with ExitStack() as stack:
        clients = [stack.enter_context(BareGrpc(address)) for _ in range(64)]
        for pause in (0, 0.3, 0):
            with frozen(door_pid):
                calls = [client.call(f"{INFERENCE}/ServerLive") for client in clients]
                time.sleep(pause)
            for client, call in zip(clients, calls, strict=True):
                client.ending(call)
        assert sum(it.h2.outbound_flow_control_window > 65_535 for it in clients) == 32
