"""A recipe is not taken from a configuration that the model's own graph contradicts."""

import json

import numpy as np
import onnx
import pytest
from onnx import TensorProto, helper

from handmade import export
from tailcut.train import Unusable
from tailcut.train.model import Model
from test_recipes import IMAGENET, deployed, processor, recipe, timm
from variants import constant, node

FLOAT, UINT8 = TensorProto.FLOAT, TensorProto.UINT8
CHW, HWC = (3, 224, 224), (224, 224, 3)


def step(operator: str, *values, **attributes) -> list:
    names = [f"value {at}" for at in range(len(values))]
    return [*map(constant, names, values), node(operator, ["floats", *names], ["x"], **attributes)]


AS_IT_IS, DIVIDED = step("Identity"), step("Div", np.float32(255))
CHANNELS_LAST = {"steps": step("Transpose", perm=[0, 3, 1, 2]), "shape": HWC}


def in_a_function(steps: list, then=()) -> dict:
    """Its own names for the tensors are not its caller's."""
    opsets = [helper.make_opsetid("", 17)]
    function = helper.make_function("own", "Prepare", ["floats"], ["x"], steps, opsets)
    call = node("Prepare", ["image"], ["prepared" if then else "x"], domain="own")
    return {"steps": [call, *then], "functions": [function]}


def in_a_branch(operator: str) -> dict:
    def branch(name: str):
        result = helper.make_tensor_value_info(name, FLOAT, None)
        return helper.make_graph([node(operator, ["floats"], [name])], name, [], [result])

    choice = node("If", ["always"], ["x"], then_branch=branch("a"), else_branch=branch("b"))
    return {"steps": [constant("always", np.True_), choice]}


def saved(folder, files: dict, steps=AS_IT_IS, shape=CHW, element=FLOAT, functions=()):
    """A classifier of three classes whose pixels go through `steps` first."""
    nodes = [
        node("Cast", ["image"], ["floats"], to=FLOAT),
        *steps,
        constant("weights", np.ones((3, min(shape), 1, 1), np.float32)),
        node("Conv", ["x", "weights"], ["map"]),
        node("ReduceMean", ["map"], ["means"], axes=[2, 3], keepdims=0),
        node("Add", ["means", "means"], ["twice"]),
        node("LogSoftmax", ["twice"], ["logits"]),
    ]
    image = helper.make_tensor_value_info("image", element, ["N", *shape])
    logits = helper.make_tensor_value_info("logits", FLOAT, ["N", 3])
    folder.mkdir(parents=True)
    for name, content in files.items():
        (folder / name).write_text(json.dumps(content))
    model = onnx.load_from_string(export(helper.make_graph(nodes, "m", [image], [logits]), {}))
    model.functions.extend(functions)
    model.opset_import.extend(helper.make_opsetid(it.domain, 1) for it in functions)
    onnx.save(model, folder / "m.onnx")
    return folder / "m.onnx"


@pytest.mark.parametrize(
    ("files", "graph", "phrase"),
    [
        (timm(), CHANNELS_LAST, "takes its channels last"),
        (processor("ViT"), CHANNELS_LAST, "takes its channels last"),
        (processor("ViT", data_format="channels_last"), {}, "takes its channels first"),
        (timm(mean=[0.5], std=[0.5]), {"shape": (1, 224, 224)}, "channel count of 1"),
        (timm(input_size=[1, 224, 224], mean=[0.5], std=[0.5]), {}, "channel count of 3"),
        (timm(), {"element": UINT8}, "takes uint8"),
        (timm(), {"steps": step("Gather", [2, 1, 0], axis=1)}, "prepares photos itself"),
        (timm(), {"steps": step("Slice", [16, 16], [-16, -16], [2, 3])}, "prepares photos itself"),
        (timm(), {"steps": DIVIDED}, "scales pixels itself"),
        (processor("ViT"), {"steps": step("Sub", np.float32(0.5))}, "scales pixels itself"),
        (timm(), in_a_function(DIVIDED), "scales pixels itself"),
        (timm(), in_a_function(AS_IT_IS, [node("Neg", ["prepared"], ["x"])]), "with `Neg`"),
        (timm(), in_a_branch("Neg"), "scales pixels itself"),
        ({"config.json": timm()["config.json"] | {"num_classes": 1000}}, {}, "has 3 classes"),
    ],
)
def test_a_contradiction_stops_deploy_and_train(nodes, tmp_path, files, graph, phrase):
    model = saved(tmp_path / "model", files, **graph)
    result = nodes.run("deploy", model, check=False)
    assert result.returncode and phrase in result.stderr and "`--mean`" in result.stderr
    with pytest.raises(Unusable, match=phrase):
        Model(model)


def test_flags_replace_all_of_a_contradicted_recipe_and_the_labels_stay(nodes, tmp_path):
    files = {"config.json": timm()["config.json"] | {"label_names": list("bgr")}}
    model = saved(tmp_path / "model", files, **CHANNELS_LAST)
    for flags in ["--mean=0", "--std=1"], ["--resize=pad"], ["--resize=pad", "--std=1"]:
        assert nodes.run("deploy", model, *flags, check=False).returncode
    manifest = deployed(nodes, model, mean=0, std=1, resize="pad", channels="bgr")
    assert manifest["input"].items() >= recipe("pad", 224, "bilinear").items()
    assert manifest["output"]["labels"] == list("bgr")


@pytest.mark.parametrize(("element", "flags"), [(FLOAT, {"mean": 0, "std": 1}), (UINT8, {})])
def test_a_model_that_scales_its_own_pixels_keeps_the_resizing(nodes, tmp_path, element, flags):
    model = saved(tmp_path / "model", timm(), DIVIDED, element=element)
    expected = recipe("crop", 235, "bicubic") | {"mean": [0], "std": [1]}
    assert deployed(nodes, model, **flags)["input"].items() >= expected.items()


@pytest.mark.parametrize(
    ("place", "graph"),
    [
        ("padded", {"steps": step("Pad", [0, 0, 1, 1] * 2)}),
        ("tailcut/exports/checked", {"steps": DIVIDED}),
        ("layer", in_a_function(step("Relu"), [node("Neg", ["prepared"], ["x"])])),
    ],
)
def test_a_librarys_own_first_steps_are_no_contradiction(nodes, tmp_path, place, graph):
    model = saved(tmp_path / place, timm(), **graph)
    assert deployed(nodes, model)["input"].items() >= IMAGENET.items()
