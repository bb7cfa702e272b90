"""What a model gives and what a client asks for is passed on as it is, or is refused."""

import json

import grpc
import numpy as np
import onnx
import pytest
from onnx import TensorProto, helper, numpy_helper
from tritonclient.grpc.service_pb2 import ModelInferRequest

from clients import INFER, Triton, json_request, request
from fleets import DEMO_BUNDLE, ROOT, copy_of, wait_until
from linear_bundle import Linear, random_pixels
from monitoring import metric
from proxies import running_proxy
from variants import node

PHOTO = (ROOT / "demo/photo.jpg").read_bytes()
BLANK = np.zeros((1, 1, 28, 28), np.uint8)


def model_giving(path, scores: np.ndarray, shape=(1, 28, 28), element=TensorProto.UINT8):
    """A model that gives these scores for any image."""
    nodes = [
        node("Cast", ["image"], ["floats"], to=TensorProto.FLOAT),
        node("Flatten", ["floats"], ["flat"]),
        node("ReduceMin", ["flat"], ["least"], axes=[1]),
        node("Sub", ["least", "least"], ["zero"]),
        node("Add", ["zero", "given"], ["scores"]),
    ]
    image = helper.make_tensor_value_info("image", element, ["N", *shape])
    output = helper.make_tensor_value_info("scores", TensorProto.FLOAT, ["N", len(scores)])
    given = numpy_helper.from_array(scores, "given")
    graph = helper.make_graph(nodes, "constant", [image], [output], [given])
    opsets = [helper.make_opsetid("", 13)]
    onnx.save(helper.make_model(graph, opset_imports=opsets, ir_version=8), path)
    return path


def serving(nodes, *deploy):
    nodes.run("deploy", *deploy)
    nodes.server().ready()
    return nodes.frontend()


def test_classify_gives_the_models_own_probabilities(nodes, tmp_path):
    # As a softmax in int8 rounds them.
    shares = np.float32([180, 50, 20]) / 255
    fleet = serving(nodes, model_giving(tmp_path / "m.onnx", shares), "--form=probabilities")
    assert request(fleet, "/classify", PHOTO)[1]["scores"] == pytest.approx(shares, abs=1e-7)


def test_a_class_may_be_masked_with_the_lowest_float(nodes, tmp_path):
    logits = np.float32([0, np.finfo(np.float32).min, 0])
    fleet = serving(nodes, model_giving(tmp_path / "fashion.onnx", logits), "--form=logits")
    assert request(fleet, "/classify", PHOTO)[1].get("scores") == [0.5, 0.5, 0]
    with Triton(fleet, "http") as triton:
        assert triton.infer(BLANK).scores.tobytes() == logits.tobytes()


@pytest.mark.parametrize("layout", ["CHW", "HWC"])
def test_a_row_that_the_encoder_would_clamp_joins_no_group(start_fleet, tmp_path, layout):
    linear = Linear("FP32", layout, "N")
    fleet = start_fleet(bundle=linear.write(tmp_path / "bundle"), policy="parm")

    def is_grouped(channel: int, value: float) -> bool:
        pixels = np.float32(random_pixels(3))
        pixels[:, channel, 2, 3] = value
        before = metric(fleet.http, "tailcut_extra_jobs_total", kind="parity")
        body = json_request(linear.rows(pixels))
        assert request(fleet, "/v2/models/linear/infer", body)[0] == 200
        return metric(fleet.http, "tailcut_extra_jobs_total", kind="parity") > before

    assert not any(is_grouped(c, value) for c in range(3) for value in (-1, 256, 300))
    for value in (0, 255, 255.4):
        wait_until(lambda value=value: is_grouped(2, value), "a parity query")


def test_a_gateway_may_add_both_params_and_options(fleet):
    assert request(fleet, INFER, json_request(BLANK) | {"params": {}, "options": {}})[0] == 200


def test_a_parameter_in_the_wrong_place_is_refused(fleet):
    usual, flag = json_request(BLANK), {"exact_only": True}
    for path, body, headers in [
        (f"{INFER}?exact_only=true", usual, None),
        (f"{INFER}?a=1&exactOnly=1", usual, None),
        (INFER, usual | flag, None),
        (INFER, usual | {"Parameters": flag}, None),
        (INFER, usual | {"params": flag}, None),
        (INFER, usual | {"exactOnly": True}, None),
        (INFER, usual | {"options": {"exact-only": True}}, None),
        (INFER, usual | {"inputs": [usual["inputs"][0] | {"parameters": flag}]}, None),
        (INFER, usual | {"outputs": [{"name": "scores", "parameters": flag}]}, None),
        (INFER, usual | {"inputs": [usual["inputs"][0] | flag]}, None),
        (INFER, usual | {"outputs": [{"name": "scores"} | flag]}, None),
        (INFER, usual, {"Exact-Only": "true"}),
        ("/classify", PHOTO, {"exact_only": "true"}),
    ]:
        status, error = request(fleet, path, body, headers)
        assert status == 400 and "put `exact_only` in the request's" in error["error"], error
    assert request(fleet, f"{INFER}?trace=1", usual)[0] == 200
    assert request(fleet, INFER, usual | {"params": ["a gateway's"]})[0] == 200

    tensor = {"name": "image", "datatype": "UINT8", "shape": BLANK.shape}
    call = ModelInferRequest(model_name="fashion", inputs=[tensor], raw_input_contents=[bytes(784)])
    with grpc.insecure_channel(fleet.grpc) as channel:
        infer = channel.unary_unary("/inference.GRPCInferenceService/ModelInfer")
        with pytest.raises(grpc.RpcError, match="in a header"):
            infer(call.SerializeToString(), metadata=[("exact_only", "true")])
        call.inputs[0].parameters["exact_only"].bool_param = True
        with pytest.raises(grpc.RpcError, match="on a tensor"):
            infer(call.SerializeToString())


def test_a_proxy_finds_a_timeout_however_it_is_spelt(start_fleet):
    """One that it overlooked would end before the model has run."""
    fleet = start_fleet(policy="plain", deadline_ms=10, median_ms=100)
    usual = json.dumps(json_request(BLANK, {"timeout": 20_000_000}) | {"id": "é" * 100})
    escaped = "".join(f"\\u{ord(letter):04X}" for letter in "timeout")
    keys = ['"time\\u006fut"', f'"{escaped}"', '"timeout"' + " " * 100]
    with running_proxy([fleet.http]) as proxy:
        wait_until(lambda: metric(proxy.http, "tailcut_proxy_frontends_ready"), "the frontend")
        for key in keys:
            assert request(proxy, INFER, usual.replace('"timeout"', key))[0] == 200, key
        for decoys, key in [('"timeout",' * 9, '"timeout"'), ('"\\u006f",' * 70, keys[0])]:
            body = f'{{"x": [{decoys}0], ' + usual[1:].replace('"timeout"', key)
            assert request(proxy, INFER, body)[0] == 200, decoys


@pytest.mark.parametrize("padding", [0, 300_000])
@pytest.mark.parametrize("decoy", [["timeout"] * 9, {"timeout": 30}], ids=["words", "a gateway's"])
def test_a_proxy_is_not_misled_by_the_word_timeout_elsewhere(start_fleet, decoy, padding):
    is_named = isinstance(decoy, list)
    fleet = start_fleet(policy="plain", deadline_ms=10 if is_named else 20_000, median_ms=100)
    usual = json_request(BLANK, {"timeout": 20_000_000} if is_named else {})
    with running_proxy([fleet.http]) as proxy:
        wait_until(lambda: metric(proxy.http, "tailcut_proxy_frontends_ready"), "the frontend")
        assert request(proxy, INFER, {"x": decoy, "y": " " * padding} | usual)[0] == 200


def test_a_model_cannot_take_the_name_of_the_statistics(nodes, tmp_path):
    bundle = copy_of(DEMO_BUNDLE, tmp_path / "bundle", model="stats")
    for arguments in ([bundle], [DEMO_BUNDLE / "model.onnx", "--name=stats"]):
        assert "another `--name`" in nodes.run("deploy", *arguments, check=False).stderr


def test_no_row_is_taken_that_a_server_would_not_take(nodes, tmp_path):
    logits = np.float32([1, 2])
    huge = model_giving(tmp_path / "huge.onnx", logits, (3, 2400, 2400))
    assert "smaller images" in nodes.run("deploy", huge, "--resize=squeeze", check=False).stderr

    # This one's photos fit, and so do floats that were made from pixels. Other floats do not.
    shape = (1, 2100, 2100)
    model = model_giving(tmp_path / "fashion.onnx", logits, shape, TensorProto.FLOAT)
    nodes.run("deploy", model, "--form=logits", "--mean=0", "--std=1", "--resize=squeeze")
    nodes.server().ready()
    fleet = nodes.frontend(flags=["--max-body-mb=32"])
    assert request(fleet, "/classify", PHOTO)[0] == 200
    with Triton(fleet, "http") as triton:
        triton.infer(np.ones((1, *shape), np.float32))
        with pytest.raises(Exception, match="too_large: one row takes"):
            triton.infer(np.random.default_rng(0).random((1, *shape), np.float32))
