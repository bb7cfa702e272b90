"""A client that has gone costs nothing more, and one that has only stopped sending is answered."""

import json
import socket
from contextlib import ExitStack

import grpc
import pytest
from tritonclient.grpc import service_pb2

from clients import INFER, TRANSPORTS, connect, json_request, post_head, read_response, request
from fleets import DEMO_BUNDLE, Fleet, frozen, wait_until
from nodes import ANY_PORT
from proxies import running_proxy

MIB = 1 << 20


def start(nodes, *server_flags, **settings):
    """One server with one lane, and a frontend that waits a minute for it."""
    nodes.run("deploy", DEMO_BUNDLE)
    server = nodes.start("server", f"--listen={ANY_PORT}", "--lanes=1", *server_flags)
    server.ready()
    flags = [f"--http={ANY_PORT}", f"--grpc={ANY_PORT}", "--deadline-ms=60000", "--policy=plain"]
    frontend = nodes.start("frontend", *flags, **settings)
    return server, Fleet(nodes.folder, {"frontends": [frontend.ready()]})


def post(body: dict) -> bytes:
    text = json.dumps(body).encode()
    return post_head(len(text)) + text


@pytest.fixture(params=["frontend", "proxy"])
def door_to(request):
    """Gives a fleet itself, or a proxy before it."""
    with ExitStack() as stack:
        if request.param == "frontend":
            yield lambda fleet: fleet
        else:
            yield lambda fleet: stack.enter_context(running_proxy([fleet.http]))


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_the_jobs_of_a_client_that_has_gone_are_not_run(nodes, images, transport, door_to):
    work, batch = nodes.folder / "work", images[:20]
    _, fleet = start(nodes, "--inject-median-ms=400", f"--work-log={work}")
    fleet = door_to(fleet)

    def jobs_run() -> int:
        return int.from_bytes(work.read_bytes()[:8], "little")

    with ExitStack() as client:
        if transport == "http":
            client.enter_context(connect(fleet.http)).sendall(post(json_request(batch)))
        else:
            tensor = {"name": "image", "datatype": "UINT8", "shape": batch.shape}
            message = service_pb2.ModelInferRequest(
                model_name="fashion", inputs=[tensor], raw_input_contents=[batch.tobytes()]
            )
            channel = client.enter_context(grpc.insecure_channel(fleet.grpc))
            infer = channel.unary_unary("/inference.GRPCInferenceService/ModelInfer")
            client.callback(infer.future(message.SerializeToString()).cancel)
        wait_until(jobs_run, "the first job to start")
    # This one queues behind whatever is left of them.
    assert request(fleet, INFER, json_request(images[:1]))[0] == 200
    assert jobs_run() < len(batch) / 2


def test_the_body_of_a_client_that_has_gone_is_freed(nodes, images):
    server, fleet = start(nodes, TAILCUT_MAX_BUFFERED_MB="4")
    tensor = {"name": "image", "datatype": "UINT8", "shape": [1, 1, 28, 28]}
    header = json.dumps({"inputs": [tensor | {"parameters": {"binary_data_size": 784}}]})
    body = header.encode().ljust(2 * MIB) + images[0].tobytes()
    head = post_head(len(body), f"Inference-Header-Content-Length: {2 * MIB}")

    def status_of_another() -> int:
        return request(fleet, INFER, bytes(2 * MIB))[0]

    with frozen(server.process.pid):
        with connect(fleet.http) as connection:
            connection.sendall(head + body)
            # Answered only once the frontend has been round to its other sockets many times.
            for _ in range(200):
                request(fleet, "/v2/health/live", method="GET")
            assert status_of_another() == 429
        for _ in range(500):
            if status_of_another() == 400:
                return
    pytest.fail("the body is still counted")


@pytest.mark.parametrize("requests", [1, 3])
def test_a_client_that_has_only_stopped_sending_is_answered(
    nodes, images, oracle, requests, door_to
):
    _, fleet = start(nodes, "--inject-median-ms=50")
    with connect(door_to(fleet).http) as connection:
        connection.sendall(post(json_request(images[:1])) * requests)
        connection.shutdown(socket.SHUT_WR)
        before, *responses = connection.makefile("rb").read().split(b"HTTP/1.1 200 OK\r\n")
    assert (before, len(responses)) == (b"", requests)
    for response in responses:
        answer = json.loads(response.partition(b"\r\n\r\n")[2])
        oracle.check_exact(images[:1], answer["outputs"][0]["data"])


def test_a_request_that_comes_during_another_loses_no_byte(nodes, images):
    work = nodes.folder / "work"
    _, fleet = start(nodes, "--inject-median-ms=300", f"--work-log={work}")
    with connect(fleet.http) as connection:
        connection.sendall(post(json_request(images[:1])))
        wait_until(lambda: work.stat().st_size, "the first job to start")
        connection.sendall(post(json_request(images[:1])))
        assert [read_response(connection)[0] for _ in range(2)] == [200, 200]
