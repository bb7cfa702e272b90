"""The demo's model with other endings: a tagger, an embedding, and outputs of every kind."""

import json
from pathlib import Path

import numpy as np
import onnx
import onnxruntime
from onnx import TensorProto, helper, numpy_helper

from fleets import DEMO_BUNDLE

node = helper.make_node


def constant(name: str, value) -> onnx.NodeProto:
    return node("Constant", [], [name], value=numpy_helper.from_array(np.asarray(value)))


def widened(source: str, target: str, width: int) -> list:
    weights = np.random.default_rng(0).normal(size=(10, width)).astype(np.float32)
    return [constant("widen", weights), node("MatMul", [source, "widen"], [target])]


def as_classifier(model: Path) -> Path:
    """Puts a configuration beside the file, so that its logits need no `--form`."""
    config = {"problem_type": "single_label_classification"}
    model.with_name("config.json").write_text(json.dumps(config))
    return model


def ending_in(*arguments, **options) -> Path:
    return as_classifier(bare_ending_in(*arguments, **options))


def bare_ending_in(
    path: Path, nodes: list, outputs: list[str], model=DEMO_BUNDLE / "model.onnx"
) -> Path:
    """Saves the model with `nodes` added, which read its own output as `raw`."""
    proto = onnx.load(model)
    graph, old = proto.graph, proto.graph.output.pop().name
    [last] = (it for it in graph.node if old in it.output)
    last.output[0] = "raw"
    graph.node.extend(nodes)
    inferred = {it.name: it for it in onnx.shape_inference.infer_shapes(proto).graph.value_info}
    graph.output.extend(inferred[name] for name in outputs)
    onnx.save(proto, path)
    return path


def run(model: Path, batch: np.ndarray) -> dict[str, np.ndarray]:
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(model, options)
    values = session.run(None, {session.get_inputs()[0].name: batch})
    return {port.name: value for port, value in zip(session.get_outputs(), values, strict=True)}


def assert_same(found: np.ndarray, expected: np.ndarray):
    assert found.shape == expected.shape
    if expected.dtype == object:
        assert found.astype(str).tolist() == expected.astype(str).tolist()
    else:
        assert found.dtype == expected.dtype
        np.testing.assert_allclose(found, expected, rtol=2e-3, atol=1e-4)


SIGMOID = [node("Sigmoid", ["raw"], ["scores"])]
UNIT_VECTOR = [
    constant("classes", [1]),
    node("ReduceL2", ["raw", "classes"], ["length"]),
    node("Div", ["raw", "length"], ["scores"]),
]
# It takes some 10 ms on a quick core, and changes no score.
SLOW = [
    constant("size", [800, 800]),
    node("ReduceMax", ["raw"], ["most"], keepdims=0),
    node("Expand", ["most", "size"], ["wide"]),
    node("MatMul", ["wide", "wide"], ["big"]),
    node("ReduceMin", ["big"], ["least"], keepdims=0),
    node("Max", ["least", "most"], ["high"]),
    node("Min", ["raw", "high"], ["scores"]),
]
# It takes over a second to compare so many of its answers.
PAST_A_SLOW_PROBATION = 300
EVERY_KIND = [
    node("Identity", ["raw"], ["scores"]),
    node("ArgMax", ["raw"], ["label"], axis=1, keepdims=0),
    node("Cast", ["label"], ["text"], to=TensorProto.STRING),
    node("Cast", ["raw"], ["halves"], to=TensorProto.FLOAT16),
    constant("zero", np.float32(0)),
    node("Greater", ["raw", "zero"], ["signs"]),
    constant("square", [0, 2, 5]),
    node("Reshape", ["raw", "square"], ["map"]),
    *widened("raw", "embedding", 32),
    # As many as there are positive scores, and with no batch dimension.
    node("NonZero", ["signs"], ["found"]),
]
WITH_ROWS = ["scores", "label", "text", "halves", "signs", "map", "embedding"]
