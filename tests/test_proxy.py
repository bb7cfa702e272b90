"""`tailcut proxy` with stock clients, and the promises across frontends.

Deadlines and inferences are long, so that a busy machine changes nothing.
"""

import io
import json
import os
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from urllib.error import HTTPError
from urllib.request import urlopen

import grpc
import numpy as np
import pytest
from PIL import Image
from tritonclient.grpc.service_pb2 import ModelInferRequest
from tritonclient.utils import InferenceServerException

from clients import (
    INFER,
    TRANSPORTS,
    Triton,
    connect,
    json_request,
    post_head,
    read_response,
    refusal_of_known_age,
    request,
)
from fleets import (
    DEMO_BUNDLE,
    PATIENCE_S,
    SECOND,
    TAILCUT,
    Oracle,
    frozen,
    running_fleet,
    wait_until,
)
from operators import Operator
from proxies import Relay, addresses, counter, relay_frame, running_proxy
from secured import Secured
from test_triton_api import stream

ANN, BO = "a" * 16, "b" * 16
# A frozen frontend is left within two seconds.
QUICK = "--patience=0.005"


@pytest.fixture(scope="module")
def proxy(fleet):
    with running_proxy([fleet.http]) as proxy:
        yield proxy


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_tritonclient_gets_what_a_frontend_gives(fleet, proxy, transport, images, oracle):
    with Triton(proxy, transport) as client, Triton(fleet, transport) as direct:
        assert client.client.is_server_live() and client.client.is_server_ready()
        assert client.client.get_model_metadata("fashion") == direct.client.get_model_metadata(
            "fashion"
        )
        compression = "compression_algorithm"
        gzip = {("request_" if transport == "http" else "") + compression: "gzip"}
        for batch, options in [(images[:1], {}), (images[:256], {}), (images[:3], gzip)]:
            answer = client.infer(batch, request_id="mine", **options)
            oracle.check_exact(batch, answer.scores)
            assert (answer.id, answer.version) == ("mine", "1")
            assert answer.parameters == direct.infer(batch).parameters
        for asker in (client, direct):
            with pytest.raises(InferenceServerException, match="unknown_model"):
                asker.infer(images[:1], model="nothing")


def test_its_own_paths_take_only_get(proxy):
    with pytest.raises(HTTPError, match="405"):
        urlopen(f"http://{proxy.http}/v2/health/live", data=b"")


def test_it_removes_nothing_but_a_socket_to_listen_there(tmp_path):
    os.mkfifo(pipe := tmp_path / "pipe")
    command = [TAILCUT, "proxy", "--frontends=localhost:1", f"--http=unix:{pipe}"]
    ran = subprocess.run([*command, "--until-stdin-ends"], input=b"", capture_output=True)
    assert pipe.is_fifo() and b"cannot listen" in ran.stderr


def test_an_odd_target_costs_only_its_own_request(proxy):
    with connect(proxy.http) as connection:
        connection.sendall(b"GET http://host?a HTTP/1.1\r\n\r\n")
        assert read_response(connection)[1]["reason"] == "unknown_path"


def test_curl_posts_a_photo(proxy, images, oracle):
    photo = io.BytesIO()
    Image.fromarray(images[0, 0]).save(photo, "PNG")
    command = ["curl", "-sS", "--data-binary", "@-", f"{proxy.http}/classify?top=1"]
    answer = json.loads(subprocess.check_output(command, input=photo.getvalue()))
    assert (answer["kind"], answer["classes"]) == ("exact", [oracle.scores(images[:1]).argmax()])


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL])
def test_a_frontends_fault_costs_no_query_and_its_outputs_are_collected(
    start_fleet, images, oracle, fault
):
    fleet = start_fleet(policy="plain", frontends=2, median_ms=3000, deadline_ms=30_000)
    victim, survivor = fleet.pids("frontends")[0], addresses(fleet)[1]

    def ask(index):
        with Triton(proxy, TRANSPORTS[index % 2]) as client:
            return client.infer(images[2 * index :][:2]).scores

    with running_proxy(addresses(fleet), QUICK) as proxy, ThreadPoolExecutor(16) as pool:
        wait_until(lambda: counter(proxy.http, "tailcut_proxy_frontends_ready") == 2, "both")
        answers = pool.map(ask, range(16))
        wait_until(lambda: counter(proxy.http, "tailcut_proxy_requests_total") == 16, "the calls")
        # Its answer to this shows that it has had its turn, and sent its receipts.
        counter(fleet.http, "tailcut_collected_total")
        os.kill(victim, fault)
        try:
            oracle.check_exact(images[:32], np.concatenate(list(answers)))
        finally:
            if fault == signal.SIGSTOP:
                os.kill(victim, signal.SIGCONT)
        moved = counter(proxy.http, 'tailcut_proxy_moves_total{receipt="yes"}')
        assert 0 < counter(survivor, "tailcut_collected_total") <= 2 * moved


@pytest.mark.parametrize("compression", [None, "gzip"])
def test_a_stream_keeps_its_order_and_outlives_its_frontends(
    start_fleet, images, oracle, compression
):
    fleet = start_fleet(policy="plain", frontends=2, median_ms=300)
    first, second = fleet.pids("frontends")
    with (
        running_proxy(addresses(fleet)) as proxy,
        stream(proxy, compression_algorithm=compression) as (send, receive),
    ):
        for image in images[:20]:
            send(image[None])
        os.kill(first, signal.SIGKILL)
        for image in images[:20]:
            oracle.check_exact(image[None], receive()[0].as_numpy("scores"))
        os.kill(second, signal.SIGKILL)
        for _ in range(2):
            send(images[:1])
            assert receive()[1].message().startswith("unavailable: no frontend is in reach")


def test_it_follows_a_frontend_that_comes_later_and_one_that_drains(nodes, images, oracle):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    first = nodes.frontend()
    with socket.socket() as holder:
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        later = f"127.0.0.1:{holder.getsockname()[1]}"
        with running_proxy([first.http, later]) as proxy, Triton(proxy, "http") as client:

            def ask():
                oracle.check_exact(images[:1], client.infer(images[:1]).scores)

            ask()
            nodes.frontend(later)
            wait_until(lambda: counter(proxy.http, "tailcut_proxy_frontends_ready") == 2, "both")
            (pid,) = first.pids("frontends")
            os.kill(pid, signal.SIGTERM)
            has_ended = os.WEXITED | os.WNOHANG | os.WNOWAIT
            ending = wait_until(lambda: ask() or os.waitid(os.P_PID, pid, has_ended), "the drain")
            assert ending.si_status == 0
            ask()


def refusal_to(client: Triton, batch, **options) -> str:
    with pytest.raises(InferenceServerException) as raised:
        client.infer(batch, **options)
    return raised.value.message()


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_the_callers_timeout_holds_when_every_frontend_is_frozen(start_fleet, transport, images):
    fleet = start_fleet(policy="plain", deadline_ms=60_000)
    with running_proxy([fleet.http]) as proxy, Triton(proxy, transport) as client:
        started = time.monotonic()
        with frozen(*fleet.pids("frontends")):
            message = refusal_of_known_age(lambda: refusal_to(client, images[:1], timeout=200_000))
        assert message.startswith("deadline: no frontend answered")
        assert time.monotonic() - started < 30


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_a_models_own_deadline_holds_with_no_word_from_a_frontend(start_fleet, transport, images):
    """The frontends' own is a minute, and the proxy was running before the model got another."""
    fleet = start_fleet(policy="plain", deadline_ms=60_000, median_ms=300)
    with running_proxy([fleet.http]) as proxy, Triton(proxy, transport) as client:
        Operator(fleet).ok("configure", "fashion", "--default-deadline-ms=100")
        with pytest.raises(InferenceServerException):
            client.infer(images[:1])
        started = time.monotonic()
        with frozen(*fleet.pids("frontends")):
            message = refusal_of_known_age(lambda: refusal_to(client, images[:1]))
        assert message.startswith("deadline: no frontend answered")
        assert time.monotonic() - started < 30


def test_a_streams_message_that_is_refused_goes_to_another_frontend(start_fleet, images, oracle):
    sound, cut_off = start_fleet(policy="plain"), start_fleet(policy="plain")
    with running_proxy([sound.http, cut_off.http]) as proxy, stream(proxy) as (send, receive):
        wait_until(lambda: counter(proxy.http, "tailcut_proxy_frontends_ready") == 2, "both")
        for pid in cut_off.pids("servers"):
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: request(cut_off, "/v2/health/ready", method="GET")[0] == 503, "the loss")
        for image in images[:30, None]:
            send(image)
            result, error = receive()
            assert error is None
            oracle.check_exact(image, result.as_numpy("scores"))


def test_a_message_that_a_frontend_cannot_take_costs_a_stream_no_other(start_fleet, images, oracle):
    fleet = start_fleet(policy="plain", median_ms=500, max_body_mb=1)
    with running_proxy([fleet.http]) as proxy, stream(proxy) as (send, receive):
        send(images[:1], request_id="slow")
        send(np.zeros((1, 1, 1500, 1500), np.uint8), request_id="large")
        error = receive()[1]
        assert error.message().startswith("too_large") and error.status() is None
        oracle.check_exact(images[:1], receive()[0].as_numpy("scores"))


def test_a_requests_timeout_is_found_wherever_it_stands(start_fleet, images):
    """One that the proxy overlooked, or read only a part of, would end before the model has run."""
    fleet = start_fleet(policy="plain", deadline_ms=10, median_ms=100)
    patient = {"timeout": 20_000_000}
    usual, wordy = (
        json_request(images[:1], patient),
        {"a": "x" * 5000} | patient | {"z": "x" * 5000},
    )
    bodies = [json.dumps(usual).rjust(length) for length in range(4096, 4108)]
    bodies += [usual | {"id": "timeout"}, json_request(images[:1], wordy)]
    with running_proxy([fleet.http]) as proxy, grpc.insecure_channel(proxy.grpc) as channel:
        wait_until(lambda: counter(proxy.http, "tailcut_proxy_frontends_ready"), "the frontend")
        assert {request(proxy, INFER, body)[0] for body in bodies} == {200}

        tensor = {"name": "image", "datatype": "UINT8", "shape": images[:2].shape}
        first = ModelInferRequest(inputs=[tensor], raw_input_contents=[images[:2].tobytes()])
        last = ModelInferRequest(model_name="fashion")
        last.parameters["timeout"].int64_param = patient["timeout"]
        infer = channel.unary_unary("/inference.GRPCInferenceService/ModelInfer")
        assert b"exact" in infer(first.SerializeToString() + last.SerializeToString())


def test_a_request_that_waited_out_its_time_in_the_socket_is_refused(proxy, images):
    body = json.dumps(json_request(images[:1], {"timeout": 500_000})).encode()
    with connect(proxy.http) as connection:
        with frozen(proxy.process.pid):
            time.sleep(0.5)
            connection.sendall(post_head(len(body)) + body)
            time.sleep(0.7)
        status, refusal = read_response(connection)
    assert (status, refusal["reason"]) == (504, "deadline")


def test_a_frozen_frontend_does_not_keep_the_bodies_of_requests_that_have_ended(start_fleet):
    fleet = start_fleet(policy="plain")
    body = b'{"parameters": {"timeout": 10000}}'.ljust(1 << 20)
    with (
        running_proxy([fleet.http], "--max-body-mb=2", "--max-buffered-mb=8") as proxy,
        frozen(*fleet.pids("frontends")),
        connect(proxy.http) as connection,
    ):
        for _ in range(40):
            connection.sendall(post_head(len(body)) + body)
            assert read_response(connection)[1]["reason"] != "overloaded"


def test_a_wrong_address_is_explained(fleet):
    with running_proxy([fleet.grpc]) as proxy, pytest.raises(HTTPError) as raised:
        urlopen(f"http://{proxy.http}/v2/health/ready")
    assert raised.value.code == 503
    assert "name the HTTP ports" in raised.value.read().decode()


def test_it_stays_on_loopback_unless_told():
    command = [TAILCUT, "proxy", "--frontends=localhost:1", "--http=0.0.0.0:0"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 1 and "--insecure" in done.stderr


def test_tokens_and_tls_pass_through(tmp_path, images, oracle):
    with ExitStack() as stack:
        secured = Secured(tmp_path, stack)
        token = next(iter(secured.tokens.values()))
        frontends = [f"https://{secured.frontend['http']}"]
        flags = ["--frontends-ca=ca.crt", "--tls=edge"]
        proxy = vars(stack.enter_context(running_proxy(frontends, *flags, cwd=tmp_path)))
        for transport in TRANSPORTS:
            result = secured.infer(transport, images[:2], token, proxy)
            oracle.check_exact(images[:2], result.as_numpy("scores"))
            with pytest.raises(InferenceServerException, match="unauthenticated"):
                secured.infer(transport, images[:2], None, proxy)

        flags = ["--frontends-ca=stranger/ca.crt"]
        misled = stack.enter_context(running_proxy(frontends, *flags, cwd=tmp_path))
        with pytest.raises(HTTPError) as raised:
            urlopen(f"http://{misled.http}/v2/health/ready")
        assert "certificate" in raised.value.read().decode()


@pytest.fixture(scope="module")
def tenants(tmp_path_factory):
    """Two frontends with tokens."""
    folder = tmp_path_factory.mktemp("tenants")
    (folder / "tokens").write_text(f"ann {ANN}\nbo {BO}\n")
    with running_fleet(folder, policy="plain", frontends=2, tokens=folder / "tokens") as fleet:
        yield fleet


def was_collected(relay: Relay, *request, **options) -> tuple[bool, dict]:
    """A frontend that runs a query itself sends a receipt for it first."""
    relay.call(*request, **options)
    head, body = relay.receive()
    return (True, json.loads(body)) if head[0] == 2 else (False, relay.response())


def test_a_receipt_serves_once_and_only_its_own_tenant_and_input(tenants, images, oracle):
    mine, other = images[:1], images[1:2]
    with Relay(addresses(tenants)[0]) as first, Relay(addresses(tenants)[1]) as second:

        def fresh_receipt() -> bytes:
            first.call(mine, token=ANN)
            receipt = first.receipt()
            first.response()
            return receipt

        def collects(batch, token, receipt) -> bool:
            collected, response = was_collected(second, batch, token=token, receipt=receipt)
            oracle.check_exact(batch, response["outputs"][0]["data"])
            return collected

        receipt = fresh_receipt()
        forged = bytes([receipt[0] ^ 1]) + receipt[1:]
        assert not collects(mine, ANN, forged)
        assert not collects(mine, ANN, b"nonsense")
        assert not collects(mine, BO, receipt)
        assert not collects(other, ANN, receipt)
        second.call(mine, receipt=receipt)
        assert second.response()["reason"] == "unauthenticated"
        # None of those has spoilt it for its owner.
        assert collects(mine, ANN, receipt)
        assert not collects(mine, ANN, receipt)


def test_a_receipt_leaves_the_time_that_a_large_response_takes_to_write(start_fleet, images):
    fleet = start_fleet(policy="plain", max_batch=1024, lanes=1024)
    with Relay(fleet.http) as relay:
        relay.call(np.resize(images, (1024, 1, 28, 28)))
        head, _ = relay.receive()
        # It ends with the timeout, in seconds and nanoseconds.
        assert (head[0], head[-2:]) == (1, bytes([20, 0]))


def test_a_receipt_ends_at_its_deadline(tenants, images):
    with Relay(addresses(tenants)[0]) as first, Relay(addresses(tenants)[1]) as second:
        first.call(images[:1], token=ANN, timeout=2_000_000)
        receipt = first.receipt()
        time.sleep(2.1)
        assert not was_collected(second, images[:1], token=ANN, receipt=receipt)[0]


def test_a_moved_request_keeps_its_version_unless_it_names_another(nodes, images, oracle):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    frontends = [nodes.frontend(), nodes.frontend()]
    nodes.run("deploy", SECOND)
    nodes.run("rollout", "start", "2", "--canary=0.01", "--manual")
    pinned = "/v2/models/fashion/versions/{}/infer".format
    with Relay(frontends[0].http) as first, Relay(frontends[1].http) as second:
        for relay in (first, second):
            wait_until(
                lambda it=relay: it.call(images[:1], path=pinned(2)) or "outputs" in it.response(),
                "the canary",
            )
        first.call(images[:1], path=pinned(2))
        receipt = first.receipt()
        collected, response = was_collected(second, images[:1], receipt=receipt, path=pinned(1))
        assert (collected, response["model_version"]) == (False, "1")
        oracle.check_exact(images[:1], response["outputs"][0]["data"])
        collected, response = was_collected(second, images[:1], receipt=receipt)
        assert (collected, response["model_version"]) == (True, "2")
        Oracle(SECOND).check_exact(images[:1], response["outputs"][0]["data"])


def test_a_frontend_that_wakes_runs_nothing_that_has_expired_or_been_cancelled(start_fleet, images):
    fleet = start_fleet(policy="plain")
    with Relay(fleet.http) as relay:
        with frozen(*fleet.pids("frontends")):
            relay.call(images[:1])
            relay.cancel()
            relay.call(images[1:2], timeout=100_000)
            time.sleep(0.5)
        # Any job would have brought a receipt first.
        head, body = relay.receive()
        assert (head[:2], json.loads(body)["reason"]) == (b"\2\2", "deadline")


def test_garbage_on_a_proxys_connection_harms_nobody_else(fleet, images, oracle):
    for garbage in [b"\xff" * 64, relay_frame(b"hello")]:
        with Relay(fleet.http) as relay:
            relay.socket.sendall(garbage)
            assert relay.stream.read() == b""
    with Relay(fleet.http) as relay:
        relay.call(np.zeros((12_000, 1, 28, 28), np.uint8))
        assert relay.response()["reason"] == "too_large"
        relay.call(images[:1])
        oracle.check_exact(images[:1], relay.scores())
