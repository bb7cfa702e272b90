"""The quantised encoder as standard ONNX, with one right answer to the bit on every processor.

Each operator is exact, or rounds once as IEEE 754 says. Sums of whole numbers are made in integers
or doubles, where their order cannot matter, and sums of floats by `CumSum`, which fixes it.

This graph is the definition, and `crates/kernels/src/transformer` knows it by its fingerprint.
Stored bundles depend on that, so a change here needs a second fingerprint and kernels for both.
"""

from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
import onnx
from numpy.typing import ArrayLike
from onnx import TensorProto, helper, numpy_helper

from ..graphs import walk
from .encoder import Encoder

Parameters = dict[str, np.ndarray]

MOST_PIXEL = 2047
MOST_HALF = 4095
"""Of a query or a key, so that a score fits 32 bits."""
MOST_SHARE = 4096

# A share is `(((u + a) * u + b) * u + c)^16`, where `u` is SHARPNESS times its score less the top
# score, and no less than FLOOR. That is `4095 * exp(score - top)`.
SHARPNESS, FLOOR = 0.03782448, -0.348
CUBIC = 2.251613, 2.77653, 1.681767


class _Block:
    """The nodes of one part, such as a layer. The kernels find its parameters by their names."""

    def __init__(self, graph: onnx.GraphProto, prefix: str, parameters: Parameters):
        self._graph, self._prefix = graph, prefix
        for name, value in parameters.items():
            graph.initializer.append(numpy_helper.from_array(value, self[name]))

    def __getitem__(self, name: str) -> str:
        return self._prefix + name

    def __call__(self, operator: str, *inputs: str | ArrayLike, **attributes: Any) -> str:
        names = [x if isinstance(x, str) else self._constant(x) for x in inputs]
        output = f"tailcut/value/{len(self._graph.node)}"
        self._graph.node.append(helper.make_node(operator, names, [output], None, **attributes))
        return output

    def end(self, name: str) -> str:
        """Gives the last node's output that name."""
        self._graph.node[-1].output[0] = name
        return name

    def _constant(self, value: ArrayLike) -> str:
        name = f"tailcut/constant/{len(self._graph.initializer)}"
        array = np.asarray(value, np.float32 if isinstance(value, float) else None)
        self._graph.initializer.append(numpy_helper.from_array(array, name))
        return name


def write(encoder: Encoder, blocks: Iterable[tuple[str, Parameters]]) -> onnx.ModelProto:
    """`blocks` are the encoder's by kind, and then the head's by the tensor that each gives."""
    original = encoder.model
    graph = helper.make_graph([], "tailcut", original.graph.input[:1], original.graph.output)
    x, in_head = graph.input[0].name, {}
    for number, (kind, parameters) in enumerate(blocks):
        block = _Block(
            graph, f"tailcut/{'encoder' if kind in KINDS else 'head'}/{number}/", parameters
        )
        if kind in KINDS:
            KINDS[kind](block, x)
            x = block.end(block["output"])
        else:
            in_head[kind] = block
    graph.node.append(helper.make_node("Identity", [x], [encoder.output]))
    for node in encoder.head:
        if node.output[0] in in_head:
            _in_head(block := in_head[node.output[0]], node)
            block.end(node.output[0])
        else:
            graph.node.append(node)
    read = {name for node in graph.node for inner in walk(node) for name in inner.input}
    graph.initializer.extend(x for x in original.graph.initializer if x.name in read)
    domains = {node.domain for node in graph.node}
    opsets = [opset for opset in original.opset_import if opset.domain in domains]
    return helper.make_model(graph, ir_version=max(8, original.ir_version), opset_imports=opsets)


def _stem(b: _Block, image: str) -> None:
    covered = b("Slice", image, [0, 0], b["covered"], [2, 3])
    pixels = _whole(b, b("Mul", covered, b["gain"]), float(MOST_PIXEL))
    patches = b("Transpose", b("Reshape", pixels, b["cuts"]), perm=[0, 2, 4, 1, 3, 5])
    rows = b("Reshape", patches, b["rows"])
    sums = _exact_product(b, b("Pad", rows, b["padding"]), b["weights"])
    b("Add", b("Mul", sums, b["scale"]), b["places"])


def _layer(b: _Block, x: str) -> None:
    def heads(name: str, most: str | float, order: list[int]) -> str:
        whole = _whole(b, _product(b, name, normed), most)
        return b("Transpose", b("Reshape", whole, b["heads"]), perm=order)

    def by(name: str, tokens: str) -> str:
        return _product(b, name, _rounded(b, name, tokens))

    normed = _rounded(b, "first", _norm(b, "first", x))
    query = b("Slice", heads("query", float(MOST_HALF), [0, 2, 1, 3]), [0], b["kept"], [2])
    key = heads("key", float(MOST_HALF), [0, 2, 3, 1])
    value = heads("value", b["most_value"], [0, 2, 1, 3])
    shares = b("Cast", _shares(b, _exact_product(b, query, key)), to=TensorProto.DOUBLE)
    total = _floats(b, b("ReduceSum", shares, [-1]))
    mixed = _floats(b, b("MatMul", shares, b("Cast", value, to=TensorProto.DOUBLE)))
    attended = b("Mul", mixed, b("Div", float(MOST_SHARE), total))
    attended = b("Reshape", b("Transpose", attended, perm=[0, 2, 1, 3]), [0, 0, -1])
    x = b("Add", b("Slice", x, [0], b["kept"], [1]), by("mix", b("Mul", attended, b["attended"])))
    hidden = _activation(b, by("expand", _norm(b, "second", x)))
    b("Add", x, by("project", b("Mul", hidden, b["hidden"])))


KINDS: dict[str, Callable[[_Block, str], object]] = {
    "tailcut/stem": _stem,
    "tailcut/norm": lambda b, x: _norm(b, "norm", x),
    "tailcut/layer": _layer,
}


def _in_head(b: _Block, node: onnx.NodeProto) -> None:
    x = b("Reshape", node.input[0], b["tokens"])
    if node.op_type == "LayerNormalization":
        x = _norm(b, "norm", x)
    elif node.op_type == "ReduceMean":
        x = b("Div", _sum(b, x, 1), b["count"])
    else:
        x = _product(
            b, "linear", _rounded(b, "linear", b("Mul", b("Sub", x, b["mean"]), b["gain"]))
        )
    b("Reshape", x, b["shape"])


def _shares(b: _Block, scores: str) -> str:
    below = b("Sub", scores, b("ReduceMax", scores, [-1]))
    u = b("Max", b("Mul", below, b["heat"]), FLOOR)
    x = b("Add", u, CUBIC[0])
    for term in CUBIC[1:]:
        x = b("Add", b("Mul", x, u), term)
    for _ in range(4):
        x = b("Mul", x, x)
    return b("Round", x)


def _activation(b: _Block, x: str) -> str:
    size, root = b("Min", b("Abs", x), b["reach"]), b["term0"]
    for number in range(1, 5):
        root = b("Add", b("Mul", root, size), b[f"term{number}"])
    square = b("Mul", root, root)
    return b("Sub", b("Max", x, 0.0), b("Mul", b("Mul", square, square), size))


def _norm(b: _Block, name: str, x: str) -> str:
    def mean(values: str) -> str:
        sixteen = _sum(b, b("Reshape", values, [0, 0, -1, 16]), 2)
        return b("Div", b("Unsqueeze", _sum(b, sixteen, 2), [2]), b[f"{name}.width"])

    x = b("Sub", x, mean(x))
    spread = b("Sqrt", b("Add", mean(b("Mul", x, x)), b[f"{name}.epsilon"]))
    x = b("Mul", x, b("Reciprocal", spread))
    return b("Add", b("Mul", x, b[f"{name}.scale"]), b[f"{name}.shift"])


def _rounded(b: _Block, name: str, x: str) -> tuple[str, str, str]:
    """Each group of a token's channels as bytes over its own range, with their offset and step."""
    x = b("Transpose", b("Reshape", x, b[f"{name}.groups"]), perm=[0, 2, 1, 3])
    least = b("ReduceMin", x, [-1])
    extent = b("Max", b("Sub", b("ReduceMax", x, [-1]), least), 1e-6)
    gain = b("Div", 255.0, extent)
    whole = b("QuantizeLinear", b("Mul", b("Sub", x, least), gain), 1.0, np.uint8(0))
    return whole, b("Mul", least, gain), b("Div", extent, 255.0)


def _product(b: _Block, name: str, rounded: tuple[str, str, str]) -> str:
    whole, offset, step = rounded
    sums = _floats(b, b("MatMulInteger", whole, b[f"{name}.weights"]))
    total = _sum(b, b("Mul", b("Add", sums, b("Mul", offset, b[f"{name}.sums"])), step), 1)
    return b("Add", b("Mul", total, b[f"{name}.scale"]), b[f"{name}.bias"])


def _sum(b: _Block, x: str, axis: int) -> str:
    return b("Gather", b("CumSum", x, axis), -1, axis=axis)


def _whole(b: _Block, x: str, most: str | float) -> str:
    return b("Round", b("Min", b("Max", x, b("Neg", most)), most))


def _exact_product(b: _Block, *whole: str) -> str:
    return _floats(b, b("MatMul", *(b("Cast", x, to=TensorProto.DOUBLE) for x in whole)))


def _floats(b: _Block, x: str) -> str:
    return b("Cast", x, to=TensorProto.FLOAT)
