"""What Triton's users call beyond plain inference, and gRPC's standard services."""

import base64
import io
import os
import queue
import signal
import threading
import time
from contextlib import contextmanager, suppress
from urllib.request import Request, urlopen

import grpc
import numpy as np
import pytest
from google.protobuf.descriptor_pool import DescriptorPool
from google.protobuf.message_factory import GetMessageClass
from grpc_health.v1.health_pb2 import HealthCheckRequest, HealthCheckResponse
from grpc_health.v1.health_pb2_grpc import HealthStub
from grpc_reflection.v1alpha.proto_reflection_descriptor_database import (
    ProtoReflectionDescriptorDatabase,
)
from PIL import Image
from tritonclient.grpc import service_pb2, service_pb2_grpc
from tritonclient.utils import InferenceServerException

from clients import INFER, TRANSPORTS, Triton, is_out_of_time, refusal_of_known_age, request
from fleets import PATIENCE_S, ROOT, frozen, wait_until
from monitoring import metric
from proxies import addresses, running_proxy
from test_overload import memory_kb

PHOTO = (ROOT / "demo/photo.jpg").read_bytes()
SERVICE = "inference.GRPCInferenceService"


@pytest.fixture(params=TRANSPORTS)
def triton(fleet, request):
    with Triton(fleet, request.param) as triton:
        yield triton


def as_json(triton, method: str, *arguments):
    options = {"as_json": True} if triton.transport == "grpc" else {}
    return getattr(triton.client, method)(*arguments, **options)


def png(image: np.ndarray) -> bytes:
    file = io.BytesIO()
    Image.fromarray(image[0]).save(file, "png")
    return file.getvalue()


def test_config_and_index(triton):
    config = as_json(triton, "get_model_config", "fashion")
    config = config.get("config", config)
    [image], [scores] = config["input"], config["output"]
    assert (config["name"], config["max_batch_size"]) == ("fashion", 256)
    assert (image["data_type"], image["format"]) == ("TYPE_UINT8", "FORMAT_NCHW")
    assert [list(map(int, it["dims"])) for it in (image, scores)] == [[1, 28, 28], [10]]

    index = as_json(triton, "get_model_repository_index")
    [entry] = index["models"] if triton.transport == "grpc" else index
    assert (entry["name"], entry["version"], entry["state"]) == ("fashion", "1", "READY")


def test_statistics_count_requests_and_rows(triton, images):
    def counts(*names) -> np.ndarray:
        [stats] = as_json(triton, "get_inference_statistics", *names)["model_stats"]
        outcomes = [stats["inference_stats"][name].get("count", 0) for name in ("success", "fail")]
        return np.array([stats.get("inference_count", 0), *outcomes], int)

    before = counts()
    triton.infer(images[:5])
    with pytest.raises(InferenceServerException, match="deadline"):
        triton.infer(images[:2], timeout=1)
    assert list(counts("fashion") - before) == list(counts("fashion", "1") - before) == [5, 1, 1]
    with pytest.raises(InferenceServerException, match="unknown_version"):
        counts("fashion", "9")


@pytest.mark.parametrize("count", [3, 99])
def test_class_count_gives_score_index_and_label(triton, images, oracle, count):
    output = triton.api.InferRequestedOutput("scores", class_count=count)
    ranked = triton.result(images[:2], outputs=[output]).as_numpy("scores")
    assert ranked.shape == (2, min(count, 10)) and ranked[0, 0].endswith(b":9:Ankle boot")
    for row, expected in zip(ranked, oracle.scores(images[:2]), strict=True):
        scores, classes, _ = zip(*(entry.split(b":") for entry in row), strict=True)
        assert list(map(int, classes)) == list(np.argsort(-expected)[:count])
        assert list(map(float, scores)) == pytest.approx(-np.sort(-expected)[:count], abs=1e-4)


@pytest.mark.parametrize("shape", [[3], [3, 1]])
def test_photos_as_bytes(triton, images, oracle, shape):
    files = np.array([png(image) for image in images[:3]], object).reshape(shape)
    oracle.check_exact(images[:3], triton.infer(files).scores)
    assert triton.infer(np.array([PHOTO], object)).scores.argmax() == 9

    files.flat[1] = PHOTO[:-300]
    with pytest.raises(InferenceServerException, match="bad_input: in row 1, the photo is damaged"):
        triton.infer(files)


def test_a_raw_binary_request_is_one_row_or_one_photo(fleet, images, oracle):
    row, raw = images[0].tobytes(), {"Inference-Header-Content-Length": "0"}
    # A photo's file may be as long as a row.
    for body in [row, png(images[0]), png(images[0]).ljust(len(row), b"\0")]:
        with urlopen(Request(f"http://{fleet.http}{INFER}", body, raw)) as response:
            scores = response.read()[int(response.headers["Inference-Header-Content-Length"]) :]
        oracle.check_exact(images[:1], np.frombuffer(scores, "<f4").reshape(1, -1))
    status, error = request(fleet, INFER, row[:-1], raw)
    assert status == 400 and "784" in error["error"]


def test_photos_as_base64_and_as_typed_contents(fleet):
    def post(*data, shape=(1,)):
        tensor = {"name": "image", "datatype": "BYTES", "shape": shape, "data": data}
        return request(fleet, INFER, {"inputs": [tensor]})

    text = base64.b64encode(PHOTO).decode()
    for status, answer in (post(text), post([text], shape=(1, 1))):
        assert (status, np.argmax(answer["outputs"][0]["data"])) == (200, 9)
    for status, _ in (post("not base64!"), post(text, text), post(text, shape=(1, 2)), post(7)):
        assert status == 400

    message = service_pb2.ModelInferRequest(model_name="fashion")
    files = message.inputs.add(name="image", datatype="BYTES", shape=[1]).contents.bytes_contents
    files.append(PHOTO)
    with grpc.insecure_channel(fleet.grpc) as channel:
        stub = service_pb2_grpc.GRPCInferenceServiceStub(channel)
        assert np.frombuffer(stub.ModelInfer(message).raw_output_contents[0], "f4").argmax() == 9
        files.extend([b""] * 100_000)
        with pytest.raises(grpc.RpcError, match="more files than"):
            stub.ModelInfer(message)


def test_what_is_not_offered_is_refused_by_name(triton, images):
    client, image = triton.client, triton.tensor(images[:1])
    shared_output = triton.api.InferRequestedOutput("scores")
    shared_output.set_shared_memory("region", 40)
    shared_input = triton.api.InferInput("image", [1, 1, 28, 28], "UINT8")
    shared_input.set_shared_memory("region", 784)
    for name, call in [
        ("shared memory", lambda: client.infer("fashion", [image], outputs=[shared_output])),
        ("shared memory", lambda: client.infer("fashion", [shared_input])),
        ("shared memory", lambda: client.register_system_shared_memory("region", "/key", 40)),
        ("shared memory", client.get_cuda_shared_memory_status),
        ("sequences", lambda: client.infer("fashion", [image], sequence_id=7)),
        ("sequences", lambda: client.infer("fashion", [image], sequence_id="seven")),
        ("loading and unloading", lambda: client.load_model("fashion")),
        ("loading and unloading", lambda: client.unload_model("fashion")),
        ("trace settings", lambda: client.get_trace_settings("fashion")),
        ("log settings", client.get_log_settings),
    ]:
        with pytest.raises(InferenceServerException, match=f"unsupported: {name}"):
            call()


@contextmanager
def stream(fleet, channel_args=None, **options):
    """Gives a function that sends a batch, and one that takes the next (result, error)."""
    outcomes = queue.Queue()
    with Triton(fleet, "grpc", channel_args) as triton:
        triton.client.start_stream(lambda result, error: outcomes.put((result, error)), **options)

        def send(batch, model="fashion", **options):
            triton.client.async_stream_infer(model, [triton.tensor(batch)], **options)

        try:
            yield send, lambda: outcomes.get(timeout=PATIENCE_S)
        finally:
            triton.client.stop_stream(cancel_requests=True)


@pytest.mark.parametrize("compression", [None, "gzip"])
def test_a_stream_answers_in_order_and_outlives_a_bad_request(fleet, images, oracle, compression):
    batches = [images[n : n + 1 + 40 * (n % 7 == 0)] for n in range(100)]
    with stream(fleet, compression_algorithm=compression) as (send, receive):
        send(images[:1], model="other", request_id="wrong")
        assert receive()[1].message().startswith("unknown_model")
        for batch in batches:
            send(batch)
        for batch in batches:
            oracle.check_exact(batch, receive()[0].as_numpy("scores"))


def test_each_request_in_a_stream_keeps_its_own_deadline(start_fleet, images):
    fleet = start_fleet(policy="plain")
    with stream(fleet) as (send, receive):

        def ask_in_haste():
            send(images[:1], request_id="hasty", timeout=50_000)
            return receive()[1].message()

        with frozen(*fleet.pids("servers")):
            send(images[:1], request_id="patient")
            assert refusal_of_known_age(ask_in_haste).startswith("deadline")
        assert receive()[0].get_response().id == "patient"


@pytest.mark.parametrize("through_proxy", [False, True], ids=["frontend", "proxy"])
@pytest.mark.parametrize("followed", [False, True], ids=["alone", "followed"])
def test_a_message_that_waited_out_its_time_in_the_socket_is_refused(
    fleet, images, through_proxy, followed
):
    with running_proxy([fleet.http]) as proxy:
        door = proxy if through_proxy else fleet
        pid = proxy.process.pid if through_proxy else fleet.pids("frontends")[0]
        # A ping of gRPC's own would follow the message too.
        with stream(door, [("grpc.http2.bdp_probe", 0)]) as (send, receive):
            send(images[:1])
            assert receive()[1] is None
            with frozen(pid):
                time.sleep(0.2)
                send(images[:1], timeout=500_000)
                time.sleep(0.7)
                # The kernel keeps only this one's timestamp.
                if followed:
                    send(images[:1])
                    time.sleep(0.1)
            message = receive()[1].message()
            assert is_out_of_time(message) if followed else message.startswith("deadline")
            assert not followed or receive()[1] is None


def test_a_frontend_that_stops_answers_a_stream_and_then_ends_it(start_fleet, images):
    fleet = start_fleet(policy="plain", median_ms=2000, drain_ms=0)
    with stream(fleet) as (send, receive):
        send(images[:1], request_id="accepted")
        send(images[:1], model="other", request_id="read after it")
        receive()
        os.kill(fleet.pids("frontends")[0], signal.SIGTERM)
        assert receive()[0].get_response().id == "accepted"
        assert "open another stream" in receive()[1].message()


def test_a_stream_that_stalls_or_sends_too_much_is_ended(start_fleet):
    fleet = start_fleet(policy="plain", read_timeout_ms=500, max_body_mb=1, max_buffered_mb=3)
    with grpc.insecure_channel(fleet.grpc, [("grpc.http2.bdp_probe", 0)]) as channel:
        call = channel.stream_stream(f"/{SERVICE}/ModelStreamInfer")
        with pytest.raises(grpc.RpcError, match="too_large"):
            list(call(iter([bytes(2 << 20)])))

        message = service_pb2.ModelInferRequest(model_name="none", id="x" * 900)
        unread = call(iter([message.SerializeToString()] * 20_000))

        def has_given_up() -> bool:
            # It does only if its memory is needed.
            with suppress(OSError):
                request(fleet, INFER, bytes(1_000_000))
            return bool(errors(fleet, "stalled"))

        wait_until(has_given_up, "it to give up on us")
        with pytest.raises(grpc.RpcError, match="left unread"):
            list(unread)


def test_an_idle_stream_keeps_nothing_of_its_last_message(start_fleet):
    fleet, message = start_fleet(policy="plain"), bytes(15 << 20)
    before, done = memory_kb(pid := fleet.pids("frontends")[0]), threading.Event()

    def then_idle():
        yield message
        done.wait(PATIENCE_S)

    with grpc.insecure_channel(fleet.grpc) as channel:
        call, idle = channel.stream_stream(f"/{SERVICE}/ModelStreamInfer"), []
        for _ in range(30):
            idle.append(call(then_idle()))
            assert b"bad_input" in next(idle[-1])
        done.set()
    assert memory_kb(pid) - before < 200_000


def errors(fleet, reason: str) -> float:
    return metric(fleet.http, "tailcut_request_errors_total", reason=reason)


def test_standard_health_follows_readiness(start_fleet):
    fleet = start_fleet(policy="plain", drain_ms=20_000)
    with grpc.insecure_channel(fleet.grpc) as channel:
        health = HealthStub(channel)
        for service in ("", SERVICE):
            answer = health.Check(HealthCheckRequest(service=service))
            assert answer.status == HealthCheckResponse.SERVING
        with pytest.raises(grpc.RpcError, match="NOT_FOUND"):
            health.Check(HealthCheckRequest(service="other"))

        changes = health.Watch(HealthCheckRequest(), timeout=PATIENCE_S)
        assert next(changes).status == HealthCheckResponse.SERVING
        os.kill(fleet.pids("frontends")[0], signal.SIGTERM)
        assert next(changes).status == HealthCheckResponse.NOT_SERVING
        os.kill(fleet.pids("frontends")[0], signal.SIGKILL)


@pytest.fixture(params=["frontend", "proxy"])
def grpc_address(fleet, request):
    with running_proxy(addresses(fleet)) as proxy:
        yield (proxy if request.param == "proxy" else fleet).grpc


def test_reflection_describes_messages_that_match_tritons(grpc_address):
    with grpc.insecure_channel(grpc_address) as channel:
        database = ProtoReflectionDescriptorDatabase(channel)
        assert {SERVICE, "grpc.health.v1.Health"} <= set(database.get_services())
        ours = DescriptorPool(database).FindServiceByName(SERVICE)

        def check(message, theirs):
            for field in message.fields:
                twin = theirs.fields_by_number[field.number]
                assert (field.name, field.type) == (twin.name, twin.type)
                if field.message_type:
                    check(field.message_type, twin.message_type)

        theirs = service_pb2.DESCRIPTOR.services_by_name["GRPCInferenceService"].methods_by_name
        for method in ours.methods:
            check(method.input_type, theirs[method.name].input_type)
            check(method.output_type, theirs[method.name].output_type)

        reply = channel.unary_unary(f"/{SERVICE}/ServerMetadata")(b"")
        metadata = GetMessageClass(ours.methods_by_name["ServerMetadata"].output_type)
        assert "statistics" in metadata.FromString(reply).extensions
