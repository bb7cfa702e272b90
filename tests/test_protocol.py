"""Unmodified clients get the model's own answers."""

import io
import json
import subprocess
import sys
from pathlib import Path

import grpc
import numpy as np
import pytest
from PIL import Image
from tritonclient.grpc import service_pb2, service_pb2_grpc

from clients import INFER, TRANSPORTS, Triton, json_request, request
from fleets import DEMO_BUNDLE, ROOT, digest_of

LABELS = json.loads((DEMO_BUNDLE / "manifest.json").read_text())["output"]["labels"]
EXACT = {"kind": "exact", "version": "1", "digest": digest_of(DEMO_BUNDLE)}


@pytest.fixture(params=TRANSPORTS)
def triton(request, fleet):
    with Triton(fleet, request.param) as triton:
        yield triton


def test_health(triton):
    client = triton.client
    assert client.is_server_live() and client.is_server_ready()
    assert client.is_model_ready("fashion") and client.is_model_ready("fashion", "1")
    assert not client.is_model_ready("cats") and not client.is_model_ready("fashion", "7")


@pytest.mark.parametrize("version", ["", "1"])
def test_metadata(triton, version):
    as_json = {"as_json": True} if triton.transport == "grpc" else {}
    server = triton.client.get_server_metadata(**as_json)
    assert server["name"] == "tailcut" and "binary_tensor_data" in server["extensions"]

    model = triton.client.get_model_metadata("fashion", version, **as_json)
    assert model["name"] == "fashion" and "1" in model["versions"]
    tensors = model["inputs"] + model["outputs"]
    assert [(t["name"], t["datatype"], [int(size) for size in t["shape"]]) for t in tensors] == [
        ("image", "UINT8", [-1, 1, 28, 28]),
        ("scores", "FP32", [-1, 10]),
    ]


@pytest.mark.parametrize("version", ["", "1"])
def test_an_answer_is_exact_and_says_so(triton, images, oracle, version):
    answer = triton.infer(images[:1], model_version=version, request_id='a "quoted" id')
    assert (answer.parameters, answer.version, answer.id) == (
        EXACT,
        "1",
        'a "quoted" id',
    )
    oracle.check_exact(images[:1], answer.scores)


def test_a_batch_is_marked_row_by_row(triton, images, oracle):
    options = {"exact_only": True, "min_confidence": 0.5}
    answer = triton.infer(images[:64], timeout=30_000_000, parameters=options)
    assert answer.parameters == EXACT | {"row_kinds": ",".join(["exact"] * 64)}
    oracle.check_exact(images[:64], answer.scores)


@pytest.mark.parametrize("algorithm", ["gzip", "deflate"])
def test_compressed_requests(triton, images, oracle, algorithm):
    option = {"http": "request_compression_algorithm", "grpc": "compression_algorithm"}
    answer = triton.infer(images[:8], **{option[triton.transport]: algorithm})
    oracle.check_exact(images[:8], answer.scores)


@pytest.mark.parametrize("binary_in", [False, True])
@pytest.mark.parametrize("binary_out", [False, True])
def test_json_and_binary_tensors_mix(fleet, images, oracle, binary_in, binary_out):
    with Triton(fleet, "http") as triton:
        tensor = triton.api.InferInput("image", [2, 1, 28, 28], "UINT8")
        tensor.set_data_from_numpy(images[:2], binary_data=binary_in)
        output = triton.api.InferRequestedOutput("scores", binary_data=binary_out)
        result = triton.client.infer("fashion", [tensor], outputs=[output])
    assert ("data" not in result.get_output("scores")) == binary_out
    oracle.check_exact(images[:2], result.as_numpy("scores"))


@pytest.mark.parametrize("rows", [1, 32])
def test_nested_json(fleet, images, oracle, rows):
    status, body = request(fleet, INFER, json_request(images[:rows], data=images[:rows].tolist()))
    assert status == 200
    oracle.check_exact(images[:rows], body["outputs"][0]["data"])


def test_grpc_typed_contents(fleet, images, oracle):
    call = service_pb2.ModelInferRequest(model_name="fashion")
    tensor = call.inputs.add(name="image", datatype="UINT8", shape=[2, 1, 28, 28])
    tensor.contents.uint_contents.extend(images[:2].flatten())
    with grpc.insecure_channel(fleet.grpc) as channel:
        # An absurd call deadline is cut short, not refused.
        response = service_pb2_grpc.GRPCInferenceServiceStub(channel).ModelInfer(call, timeout=1e6)
    oracle.check_exact(images[:2], np.frombuffer(response.raw_output_contents[0], "<f4"))


def test_the_kserve_client(fleet, images, oracle):
    script = Path(__file__).with_name("kserve_client.py")
    command = [sys.executable, script, fleet.http, fleet.grpc]
    run = subprocess.run(command, input=images[:3].tobytes(), stdout=subprocess.PIPE, check=True)
    answers = json.loads(run.stdout)
    assert len(answers) == 4
    for answer in answers:
        assert answer["id"] == "from-kserve"
        assert answer["parameters"] == EXACT | {"row_kinds": "exact,exact,exact"}
        oracle.check_exact(images[:3], answer["scores"])


def encoded(image: Image.Image, format: str) -> bytes:
    file = io.BytesIO()
    image.save(file, format)
    return file.getvalue()


@pytest.mark.parametrize("path", ["/classify", "/v2/models/fashion/versions/1/classify"])
def test_a_photo_gets_labels(fleet, images, oracle, path):
    photo = encoded(Image.fromarray(images[0, 0]), "PNG")
    status, body = request(fleet, f"{path}?top=3&id=my%20photo&exact_only=true", photo)
    assert (status, body["kind"], body["model_version"], body["id"]) == (
        200,
        "exact",
        "1",
        "my photo",
    )
    assert body["digest"] == EXACT["digest"]

    logits = oracle.scores(images[:1])[0]
    best = np.argsort(-logits)[:3]
    assert body["classes"] == best.tolist()
    assert body["labels"] == [LABELS[index] for index in best]
    np.testing.assert_allclose(
        body["scores"], (np.exp(logits) / np.exp(logits).sum())[best], atol=1e-4
    )


@pytest.mark.parametrize("path", ["/classify", "/classify?timeout=50000000"])
def test_a_camera_sized_photo_as_curl_sends_it(fleet, path):
    small = ROOT / "demo/photo.jpg"
    large = encoded(Image.open(small).convert("RGB").resize((3000, 3000)), "JPEG")
    headers = {"Content-Type": "application/x-www-form-urlencoded", "Expect": "100-continue"}
    answers = [request(fleet, path, photo, headers) for photo in (small.read_bytes(), large)]
    assert [status for status, _ in answers] == [200, 200]
    assert len({body["labels"][0] for _, body in answers}) == 1


def test_a_new_fleet_takes_a_large_first_request(start_fleet, images, oracle):
    # The deadline is long only so that a busy machine meets it: the guess grew with it.
    fleet = start_fleet(deadline_ms=1000, median_ms=0, servers=1, racks=1, lanes=1)
    with Triton(fleet, "http") as triton:
        answer = triton.infer(images[:64], parameters={"exact_only": True})
    oracle.check_exact(images[:64], answer.scores)
