"""What a model's files do not show, beside the nearest case that they do."""

import json

import numpy as np
import pytest
from onnx import TensorProto, helper

from open_bugs import final_check, open_bug
from tailcut.train import Unusable
from tailcut.train.model import Model
from test_contradictions import saved
from test_recipes import timm
from test_upgrade import previous  # noqa: F401
from variants import bare_ending_in, constant, node, widened


def test_a_scaling_inside_a_loop_is_seen(tmp_path):
    kinds = {"turn": TensorProto.INT64, "goes": TensorProto.BOOL, "goes on": TensorProto.BOOL}
    turn, goes, before, goes_on, after = (
        helper.make_tensor_value_info(
            it, kinds.get(it, TensorProto.FLOAT), [] if it in kinds else None
        )
        for it in ("turn", "goes", "before", "goes on", "after")
    )
    steps = [constant("most", np.float32(255)), node("Div", ["before", "most"], ["after"])]
    steps.append(node("Identity", ["goes"], ["goes on"]))
    body = helper.make_graph(steps, "body", [turn, goes, before], [goes_on, after])
    loop = [constant("once", np.int64(1)), node("Loop", ["once", "", "floats"], ["x"], body=body)]
    with pytest.raises(Unusable, match="scales pixels itself"):
        Model(saved(tmp_path / "model", timm(), loop))


@open_bug("weights with a scaling folded into them are those of a model that has none")
def test_a_scaling_that_is_folded_into_the_first_layer_is_seen(tmp_path):
    folded = [constant("scale", np.eye(3, dtype=np.float32)[..., None, None] / 255)]
    folded.append(node("Conv", ["floats", "scale"], ["x"]))
    model = Model(saved(tmp_path / "model", timm(), folded))
    final_check(model.mean == [0, 0, 0], model.mean)


@open_bug("a bundle has only its list of names, and not the file that was misread")
def test_labels_that_release_0_5_put_in_the_wrong_order_are_mended(nodes, previous, tmp_path):  # noqa: F811
    names = {folder: f"in folder {folder}" for folder in sorted(map(str, range(1, 13)))}
    (file := tmp_path / "labels.json").write_text(json.dumps(names))
    model = bare_ending_in(tmp_path / "m.onnx", widened("raw", "y", 12), ["y"])
    nodes.run("deploy", model, "--form=logits", "--labels", file, program=previous)
    nodes.run("record-answers")
    [manifest] = nodes.folder.glob("store/bundles/*/manifest.json")
    served = json.loads(manifest.read_text())["output"]["labels"]
    final_check(served == list(names.values()), served)
