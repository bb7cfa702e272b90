"""Exports as their tools write them, and the route that gives a photo's embedding."""

import json

import numpy as np
import onnx
import pytest
from onnx import TensorProto, helper
from PIL import Image

from clients import request
from handmade import export
from tailcut.train import train
from test_bare_models import PHOTO, follow_up, stored_manifest
from test_recipes import processor
from variants import constant, ending_in, node, widened

FLOAT, HALF = TensorProto.FLOAT, TensorProto.FLOAT16
port = helper.make_tensor_value_info


def colours(path, element=FLOAT, ones=(), shape=(3, 8, 8)):
    """Its scores are thrice an image's mean red, green and blue. A branch reads the input."""

    def branch(name: str):
        steps = [node("Identity", ["image"], [name])]
        return helper.make_graph(steps, name, [], [port(name, element, None)])

    steps = [
        constant("always", np.bool_(True)),
        node("If", ["always"], ["same"], then_branch=branch("a"), else_branch=branch("b")),
        node("ReduceMean", ["same"], ["means"], axes=[2, 3], keepdims=int(bool(ones))),
        node("Sum", ["means"] * 3, ["logits"]),
    ]
    ports = [port("image", element, ["N", *shape])], [port("logits", element, ["N", 3, *ones])]
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(export(helper.make_graph(steps, "colours", *ports), {}))
    return path


@pytest.fixture
def green(tmp_path) -> bytes:
    Image.new("RGB", (40, 30), (0, 255, 51)).save(file := tmp_path / "green.png")
    return file.read_bytes()


@pytest.mark.parametrize(("element", "ones"), [(HALF, ()), (FLOAT, (1, 1)), (HALF, (1, 1))])
def test_fp16_and_scores_with_sides_of_one_give_labels(nodes, tmp_path, green, element, ones):
    deploy = "deploy", colours(tmp_path / "m.onnx", element, ones), "--mean=0", "--std=255"
    nodes.run(*deploy)
    nodes.run(*deploy, "--name=told", "--form=logits")
    nodes.server().ready()
    fleet = nodes.frontend()
    _, answer = request(fleet, "/v2/models/told/classify", green)
    odds = np.exp([3, 0.6, 0])
    assert answer["classes"] == request(fleet, "/classify", green)[1]["classes"] == [1, 2, 0]
    np.testing.assert_allclose(answer["scores"], odds / odds.sum(), atol=1e-3)


@pytest.mark.parametrize(("element", "zero"), [(TensorProto.UINT8, 0), (TensorProto.INT8, -128)])
def test_scores_in_8_bits_give_labels_if_a_flag_names_them(nodes, tmp_path, green, element, zero):
    model = onnx.load(path := colours(tmp_path / "m.onnx"))
    steps = [
        constant("step", np.float32(1 / 256)),
        constant("zero", np.array(zero, helper.tensor_dtype_to_np_dtype(element))),
        node("Softmax", ["logits"], ["shares"]),
        node("QuantizeLinear", ["shares", "step", "zero"], ["y"]),
    ]
    model.graph.node.extend(steps)
    model.graph.output[0].CopyFrom(port("y", element, ["N", 3]))
    onnx.save(model, path)
    deploy = "deploy", path, "--mean=0", "--std=255"
    assert "`--output`" in nodes.run(*deploy, "--name=untold").stderr
    nodes.run(*deploy, "--form=probabilities")
    nodes.server().ready()
    _, answer = request(nodes.frontend(), "/v2/models/m/classify", green)
    odds = np.exp([3, 0.6, 0])
    assert answer["classes"] == [1, 2, 0]
    np.testing.assert_allclose(answer["scores"], odds / odds.sum(), atol=1 / 256)


def test_a_model_with_scores_in_8_bits_can_be_trained(nodes, tmp_path, green):
    (data := tmp_path / "data").mkdir()
    for number, colour in enumerate(np.random.default_rng(0).integers(0, 256, (120, 3))):
        Image.new("RGB", (8, 8), tuple(colour)).save(data / f"{number}.png")
    model = colours(tmp_path / "m.onnx", HALF, (1, 1))
    report = train(model, data, tmp_path / "out", mean=0, std=255, k=2, steps=0, threads=2)
    nodes.run("deploy", report.bundle)
    nodes.server().ready()
    assert request(nodes.frontend(), "/classify", green)[1]["classes"] == [1, 2, 0]


def test_an_embedding_keeps_its_type_and_shape(nodes, tmp_path, green):
    nodes.run(
        "deploy",
        colours(tmp_path / "m.onnx", HALF, (1, 1)),
        "--mean=0",
        "--std=255",
        "--form=embedding",
    )
    [output] = stored_manifest(nodes)["other_outputs"]
    assert (output["datatype"], output["shape"]) == ("FP16", [-1, 3, 1, 1])
    nodes.server().ready()
    _, answer = request(nodes.frontend(), "/embed?id=mine", green)
    assert answer.keys() == {"model_name", "model_version", "digest", "id", "kind", "embedding"}
    np.testing.assert_allclose(answer["embedding"], [0, 3, 0.6], atol=1e-3)


def test_one_of_several_embeddings_must_be_named(nodes, tmp_path, fleet):
    steps = [*widened("raw", "features", 32), node("Neg", ["features"], ["pooler"])]
    nodes.run("deploy", ending_in(tmp_path / "m.onnx", steps, ["raw", "features", "pooler"]))
    nodes.server().ready()
    ours, path = nodes.frontend(), "/v2/models/m/versions/1/embed"
    for query in ["", "?output=raw"]:
        status, refusal = request(ours, path + query, PHOTO)
        assert status == 400 and "`output=features` or `output=pooler`" in refusal["error"]
    features, pooler = (
        np.array(request(ours, f"{path}?output={name}", PHOTO)[1]["embedding"])
        for name in ["features", "pooler"]
    )
    assert features.shape == (32,) and features.all() and (features == -pooler).all()
    assert "no parameter `top`" in request(ours, f"{path}?top=3", PHOTO)[1]["error"]
    assert "gives no embedding" in request(fleet, "/embed", PHOTO)[1]["error"]


def test_up_takes_optimums_folder_and_suggests_the_route_that_suits_it(tmp_path):
    folder = tmp_path / "my model"
    colours(folder / "onnx/model.onnx", shape=("channels", "height", "width"))
    files = processor("ViT", size=80)
    files["config.json"]["id2label"] = dict(enumerate(["red", "green", "blue"]))
    for name, content in files.items():
        (folder / name).write_text(json.dumps(content))

    _, answer = follow_up(tmp_path, "--bundle", folder)
    assert answer["model_name"] == "my-model" and "green" in answer["labels"]
    _, answer = follow_up(tmp_path, "--bundle", folder, "--form=embedding", "--name=vector")
    assert len(answer["embedding"]) == 3
