"""Bad input gets an error that names the fix, while good queries flow and are checked."""

import gzip
import io
import json
import random
import socket
import struct
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from threading import Event

import grpc
import numpy as np
import pytest
from PIL import Image
from tritonclient.grpc import service_pb2
from tritonclient.utils import InferenceServerException

from clients import (
    INFER,
    TRANSPORTS,
    Triton,
    connect,
    good_traffic,
    json_request,
    post_head,
    read_response,
    request,
)
from fleets import PATIENCE_S, ROOT, Oracle, running_fleet, wait_until
from linear_bundle import Linear, random_pixels

BLANK = np.zeros((1, 1, 28, 28), np.uint8)
PHOTO = (ROOT / "demo/photo.jpg").read_bytes()
MIB = 1 << 20
BOMB = gzip.compress(bytes(32 * MIB), 1)
GZIP = {"Content-Encoding": "gzip"}


@pytest.fixture(scope="module")
def coded_fleet(tmp_path_factory):
    with running_fleet(tmp_path_factory.mktemp("fleet"), policy="coded") as fleet:
        yield fleet


@pytest.fixture
def busy_fleet(coded_fleet, images, oracle):
    with good_traffic(coded_fleet, images, oracle):
        yield coded_fleet


def tensors(parameters=None, **changes):
    return INFER, json_request(BLANK, parameters, **changes)


def binary(declared: int, sent: int, json_length=None):
    head = json.dumps(json_request(BLANK, data=None))
    head = head.replace('"data": null', f'"parameters": {{"binary_data_size": {declared}}}')
    headers = {"Inference-Header-Content-Length": str(json_length or len(head))}
    return INFER, head.encode() + bytes(sent), headers


def png_claiming(side: int) -> bytes:
    def chunk(data):
        return struct.pack(">I", len(data) - 4) + data + struct.pack(">I", zlib.crc32(data))

    header = b"IHDR" + struct.pack(">IIBBBBB", side, side, 8, 2, 0, 0, 0)
    chunks = [header, b"IDAT" + zlib.compress(bytes(MIB)), b"IEND"]
    return b"\x89PNG\r\n\x1a\n" + b"".join(map(chunk, chunks))


# What is sent, the status, and words of the error that name the fix.
HTTP_CASES = {
    "wrong shape": (tensors(shape=[1, 1, 32, 32]), 400, "send [N, 1, 28, 28]"),
    "no batch dimension": (tensors(shape=[1, 28, 28]), 400, "send [N, 1, 28, 28]"),
    "no rows": (tensors(shape=[0, 1, 28, 28], data=[]), 400, "N at least 1"),
    "negative rows": (tensors(shape=[-1, 1, 28, 28]), 400, "N at least 1"),
    "too many rows": (tensors(shape=[2**62, 1, 28, 28]), 413, "at most 256"),
    "wrong type": (tensors(datatype="FP32"), 400, "send it as UINT8"),
    "wrong name": (tensors(name="x" * MIB), 400, "name it `image`"),
    "too few values": (tensors(data=[0] * 783), 400, "send 784 UINT8 values"),
    "too many values": (tensors(data=[0] * MIB), 400, "send 784 UINT8 values"),
    "out of range": (tensors(data=[256] * 784), 400, "from 0 to 255"),
    "nan": (tensors(data=[float("nan")] * 784), 400, "no NaN or infinity"),
    "infinity": (tensors(data=[float("inf")] * 784), 400, "no NaN or infinity"),
    "no data": (tensors(data=None), 400, "either `data`"),
    "no inputs": ((INFER, {"inputs": []}), 400, "exactly one, named `image`"),
    "wrong output": ((INFER, tensors()[1] | {"outputs": [{"name": "y"}]}), 400, "ask for `scores`"),
    "long id": ((INFER, tensors()[1] | {"id": "x" * 257}), 400, "256 bytes"),
    "truncated json": ((INFER, json.dumps(tensors()[1])[:900]), 400, "send complete JSON"),
    "endless nesting": (
        (INFER, json.dumps(tensors(data=7)[1]).replace("7", "[" * MIB + "]" * MIB)),
        400,
        "nested too deeply",
    ),
    "empty body": ((INFER, b""), 400, "send complete JSON"),
    "truncated tensor": (binary(784, 700), 400, "700 bytes follow"),
    "short tensor": (binary(700, 700), 400, "784 bytes"),
    "wrong json length": (binary(784, 784, 10**6), 400, "set it to the length"),
    "negative timeout": (tensors({"timeout": -1}), 400, "microseconds from 0 to 60000000"),
    "absurd timeout": (tensors({"timeout": 2**70}), 400, "microseconds from 0 to 60000000"),
    "timeout in the wrong unit": (tensors({"timeout": 1}), 504, "it is in microseconds"),
    "absurd confidence": (tensors({"min_confidence": 90}), 400, "from 0 to 1"),
    "unclear flag": (tensors({"exact_only": "maybe"}), 400, "true or false"),
    "misspelt parameter": (tensors({"exact_onyl": True}), 400, "write `exact_only`"),
    "parameter in camel case": (tensors({"minConfidence": 0.9}), 400, "write `min_confidence`"),
    "parameter with a unit": (tensors({"timeout_ms": 50}), 400, "write `timeout`"),
    "huge body": ((INFER, bytes(17 * MIB)), 413, "--max-body-mb"),
    "huge chunked body": ((INFER, [bytes(MIB)] * 17), 413, "--max-body-mb"),
    "gzip bomb": ((INFER, BOMB, GZIP), 413, "decompresses to over 16 MiB"),
    "truncated gzip": ((INFER, BOMB[:1000], GZIP), 400, "send all of it"),
    "unknown encoding": ((INFER, b"x", {"Content-Encoding": "br"}), 415, "use gzip"),
    "unknown model": (("/v2/models/cats/infer", tensors()[1]), 404, "one of: fashion"),
    "unknown version": (("/v2/models/fashion/versions/7/infer", tensors()[1]), 404, "one of: 1"),
    "unknown path": (("/predict", b""), 404, "/v2/models/MODEL/infer"),
    "wrong method": ((INFER, None, None, "GET"), 405, "use POST"),
    "photo as tensors": ((INFER, PHOTO), 400, "photos go to /classify"),
    "not a photo": (("/classify", b"hello"), 400, "convert it"),
    "truncated photo": (("/classify", PHOTO[: len(PHOTO) // 2]), 400, "send the whole file"),
    "photo bomb": (("/classify", png_claiming(60_000)), 413, "shrink it"),
    "photo in a gzip bomb": (("/classify", BOMB, GZIP), 413, "decompresses to over 16 MiB"),
    "photo in a form": (
        ("/classify", PHOTO, {"Content-Type": "multipart/form-data; boundary=x"}),
        400,
        "--data-binary",
    ),
    "misspelt option": (("/classify?exact=true", PHOTO), 400, "exact_only"),
}


@pytest.mark.parametrize("case", HTTP_CASES)
def test_http(busy_fleet, case):
    sent, expected_status, fix = HTTP_CASES[case]
    status, body = request(busy_fleet, *sent)
    assert status == expected_status and fix in body["error"], body
    assert body["error"].startswith(body["reason"] + ": ") and len(body["error"]) < 500


def test_parameters_for_other_servers_are_ignored(busy_fleet):
    theirs = ["priority", "content_type", "timestamp", "confidence", "x" * MIB]
    parameters = dict.fromkeys(theirs, 1) | {"headers": {"timeuot": [1]}, "timeout": None}
    status, body = request(busy_fleet, *tensors(parameters))
    assert status == 200, body


def call(raw=bytes(784), model="fashion", version="", timeout=0, flag="other", **changes) -> bytes:
    tensor = {"name": "image", "datatype": "UINT8", "shape": BLANK.shape} | changes
    return service_pb2.ModelInferRequest(
        model_name=model,
        model_version=version,
        parameters={"timeout": {"int64_param": timeout}, flag: {"bool_param": True}},
        inputs=[tensor],
        raw_input_contents=[raw] if raw else [],
    ).SerializeToString()


GRPC_CASES = {
    "wrong shape": (call(shape=[1, 784]), "INVALID_ARGUMENT", "send [N, 1, 28, 28]"),
    "wrong type": (call(datatype="INT8"), "INVALID_ARGUMENT", "send it as UINT8"),
    "too many rows": (call(shape=[257, 1, 28, 28]), "OUT_OF_RANGE", "at most 256"),
    "short tensor": (call(bytes(700)), "INVALID_ARGUMENT", "784 bytes"),
    "no data": (call(None), "INVALID_ARGUMENT", "`raw_input_contents`"),
    "data twice": (call(contents={"uint_contents": [0] * 784}), "INVALID_ARGUMENT", "either"),
    "out of range": (
        call(None, contents={"uint_contents": [256] * 784}),
        "INVALID_ARGUMENT",
        "send 0 to 255",
    ),
    "truncated message": (call()[:300], "INVALID_ARGUMENT", "send this method's"),
    "a million tensors": (b"\x2a\x00" * MIB, "INVALID_ARGUMENT", "send one input"),
    "absurd timeout": (call(timeout=2**62), "INVALID_ARGUMENT", "from 0 to 60000000"),
    "misspelt parameter": (call(flag="exact_onyl"), "INVALID_ARGUMENT", "write `exact_only`"),
    "unknown model": (call(model="cats"), "NOT_FOUND", "one of: fashion"),
    "unknown version": (call(version="7"), "NOT_FOUND", "one of: 1"),
    "huge message": (call(bytes(17 * MIB)), "OUT_OF_RANGE", "--max-body-mb"),
    "gzip bomb": (call(bytes(17 * MIB)), "OUT_OF_RANGE", "decompresses to over 16 MiB"),
}


@pytest.mark.parametrize("case", GRPC_CASES)
def test_grpc(busy_fleet, case):
    message, code, fix = GRPC_CASES[case]
    compression = grpc.Compression.Gzip if "gzip" in case else None
    with grpc.insecure_channel(busy_fleet.grpc) as channel:
        infer = channel.unary_unary("/inference.GRPCInferenceService/ModelInfer")
        with pytest.raises(grpc.RpcError) as raised:
            infer(message, compression=compression)
        # The other calls on its connection are not harmed either.
        infer(call())
    error = raised.value
    assert error.code().name == code and fix in error.details(), error
    assert error.details().startswith(dict(error.trailing_metadata())["reason"] + ": ")


def test_clients_that_hang_up_or_talk_nonsense(busy_fleet):
    body = json.dumps(json_request(BLANK)).encode()
    whole = post_head(len(body)) + body
    for address in (busy_fleet.http, busy_fleet.grpc):
        for sent in (b"", whole[:20], whole[:500], whole, random.Random(1).randbytes(4096)):
            with connect(address) as connection:
                connection.sendall(sent)
    with connect(busy_fleet.http) as connection:
        connection.sendall(whole[:500])
        connection.shutdown(socket.SHUT_WR)
        status, error = read_response(connection)
    assert status == 400 and "as many bytes as you declared" in error["error"]


def test_stalled_clients_are_told_so_and_idle_ones_are_kept(start_fleet, images, oracle):
    fleet = start_fleet(read_timeout_ms=1500)
    body = json.dumps(json_request(BLANK)).encode()
    whole = post_head(len(body)) + body
    with good_traffic(fleet, images, oracle), ExitStack() as stack:
        idle, in_head, in_body = (stack.enter_context(connect(fleet.http)) for _ in range(3))
        idle.sendall(whole)
        assert read_response(idle)[0] == 200
        in_head.sendall(whole[:20])
        in_body.sendall(whole[:500])
        for stalled in (in_head, in_body):
            status, error = read_response(stalled)
            assert (status, error["reason"]) == (408, "stalled")
            assert stalled.recv(1) == b""
        idle.sendall(whole)
        assert read_response(idle)[0] == 200


def test_a_refusal_does_not_wait_for_a_photo_to_be_decoded(fleet):
    # It is small to upload, and takes a tenth of a second or more to decode.
    Image.new("L", (7500, 7500)).save(photo := io.BytesIO(), "PNG")
    status, body = request(fleet, "/classify?timeout=10000", photo.getvalue())
    assert (status, body["reason"]) == (504, "deadline")
    assert "being decoded" in body["error"]


def test_hoarded_bodies_shut_out_only_large_requests(start_fleet, images, oracle):
    fleet = start_fleet(max_buffered_mb=4, read_timeout_ms=2 * PATIENCE_S * 1000)

    def upload():
        return request(fleet, INFER, bytes(MIB))

    with good_traffic(fleet, images, oracle):
        with ExitStack() as hoarders:

            def refusal():
                hoarders.enter_context(connect(fleet.http)).sendall(post_head(MIB) + bytes(MIB - 1))
                status, body = upload()
                return status == 429 and "--max-buffered-mb" in body["error"]

            wait_until(refusal, "large bodies to be refused")
        wait_until(lambda: upload()[0] == 400, "the memory to be given back")


def test_a_body_that_could_never_find_room_is_too_large_and_not_overloaded(start_fleet):
    status, body = request(start_fleet(max_buffered_mb=4), INFER, bytes(4 * MIB))
    assert status == 413 and "--max-buffered-mb" in body["error"]


def test_connections_are_capped_and_idle_ones_make_room(start_fleet):
    fleet = start_fleet(max_connections=8, read_timeout_ms=3000)

    def probe():
        return request(fleet, "/v2/health/live", method="GET")

    with ExitStack() as stack:

        def refusal():
            stack.enter_context(connect(fleet.http))
            status, body = probe()
            return status == 429 and body

        assert "--max-connections" in wait_until(refusal, "the cap to be reached")["error"]
        wait_until(lambda: probe()[0] == 200, "idle connections to be closed")


def test_wild_floats_never_reach_a_group(start_fleet, tmp_path):
    # This model's parity is exact, so a spoiled reconstruction would show. Under `parm` the first
    # answer wins, so reconstructions are common.
    linear = Linear("FP32", "HWC", "N")
    bundle = linear.write(tmp_path / "bundle")
    fleet, oracle = start_fleet(bundle=bundle, policy="parm"), Oracle(bundle)
    good = linear.rows(random_pixels(8))
    done, rebuilt = Event(), []

    def ask(triton, batch):
        answer = triton.infer(batch, model="linear")
        kinds = answer.parameters.get("row_kinds", answer.parameters["kind"]).split(",")
        for row, scores, kind in zip(batch[:, None], answer.scores, kinds, strict=True):
            if kind == "exact":
                oracle.check_exact(row, scores)
            else:
                np.testing.assert_allclose(scores, oracle.scores(row)[0], atol=0.2)
                rebuilt.append(scores)

    def neighbour(transport):
        """Keeps groups open for a bad batch to join, if it could."""
        with Triton(fleet, transport) as triton:
            while not done.is_set():
                ask(triton, good[:1])

    def send_every_poison():
        """Returns whether any query was reconstructed meanwhile."""
        rebuilt.clear()
        for transport in TRANSPORTS:
            with Triton(fleet, transport) as triton:
                for poison in (np.nan, np.inf, -np.inf, 1e30, 255):
                    bad = good[:3].copy()
                    bad[2, 0, 5, 1] = poison
                    for batch in (good[:1], good):
                        with pytest.raises(InferenceServerException, match="row 2 .* send finite"):
                            triton.infer(bad, model="linear")
                        ask(triton, batch)
        return bool(rebuilt)

    with ThreadPoolExecutor() as pool:
        neighbours = [pool.submit(neighbour, transport) for transport in TRANSPORTS]
        try:
            wait_until(send_every_poison, "a reconstruction among the bad batches")
        finally:
            done.set()
    for finished in neighbours:
        finished.result()

    path = "/v2/models/linear/infer"
    _, body = request(fleet, path, json_request(good, {"exact_only": True}))
    oracle.check_exact(good, body["outputs"][0]["data"])
    status, body = request(fleet, path, json_request(good, data=[1e39] * good.size))
    assert status == 400 and "holds inf" in body["error"]
