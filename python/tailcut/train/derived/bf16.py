"""A model's matrix products in bf16, as standard ONNX whose sums are in AMX's order (journal 4251).

The graph is the definition, and is slow. `crates/runtime` knows each product by the fingerprint of
its nodes, and runs it on a kernel. Stored bundles depend on that, so `_product` must not change.
"""

import math
from collections.abc import Callable

import numpy as np
import onnx
from onnx import TensorProto, helper, numpy_helper

from ..cost import trace
from ..graphs import Graph
from .layers import Layer
from .network import Cannot, finish

PREFIX = "tailcut/bf16/"
BLOCK = 32
"""Inputs and outputs both come in blocks of so many."""
FEWEST_ROWS = 4
"""With fewer there is little to gain, and the runtime may sum in another order."""
TINY = 2.0**-40
"""No larger number counts as zero. That leaves no subnormal ones, which only AMX would flush."""

Writer = Callable[[Graph, str, str, np.ndarray, np.ndarray], str]


def rounded(network: onnx.ModelProto, image: np.ndarray) -> list[onnx.ModelProto]:
    """The network, and an imitation of it. That rounds alike, and sums in the runtime's own order,
    so it is as quick as floats and as accurate as bf16."""
    shapes = trace(network, {"pixels": image[None]})
    return [_rewritten(network, shapes, writer) for writer in (_product, _imitation)]


def _rewritten(
    network: onnx.ModelProto, shapes: dict[str, tuple[int, ...]], write: Writer
) -> onnx.ModelProto:
    graph, count = Graph(network), 0
    for layer in filter(None, [Layer.of(graph, node) for node in graph.nodes]):
        node, shape = layer.node, shapes[layer.node.output[0]]
        if node.op_type == "Conv" or layer.shape[0] % BLOCK or layer.shape[1] % BLOCK:
            continue
        if math.prod(shape[:-1]) >= FEWEST_ROWS:
            bias, output = _bias(graph, node, shape[-1])
            weights = _nearest(layer.matrix[0].T)
            graph.replace(output, write(graph, f"{PREFIX}{count}/", node.input[0], weights, bias))
            count += 1
    if not count:
        raise Cannot("it has no large matrix products, and convolutions stay in floats")
    return finish(graph)


def _nearest(x: np.ndarray) -> np.ndarray:
    """In bf16, and the even one of two. They stay floats, whose low halves are zero."""
    bits = np.where(np.abs(x) > TINY, x, np.float32(0)).view(np.uint32)
    return np.asarray((bits + 0x7FFF + (bits >> 16 & 1)) >> 16 << 16).view(np.float32)


def _bias(graph: Graph, node: onnx.NodeProto, outputs: int) -> tuple[np.ndarray, str]:
    """The product's own or that of an `Add` after it, and the tensor that has it."""
    readers = [x for x in graph.nodes if node.output[0] in x.input]
    if node.op_type == "MatMul" and [x.op_type for x in readers] == ["Add"]:
        for bias in map(graph.value, readers[0].input):
            if bias is not None and bias.shape == (outputs,):
                return bias, readers[0].output[0]
    return np.zeros(outputs, np.float32) + sum(map(graph.value, node.input[2:])), node.output[0]


def _product(graph: Graph, prefix: str, source: str, weights: np.ndarray, bias: np.ndarray) -> str:
    def add(output: str, operator: str, *inputs: str | list[int], **attributes: object) -> str:
        names = [
            x if isinstance(x, str) else add(f"{output}.{n}", "Constant", value_ints=x)
            for n, x in enumerate(inputs)
        ]
        names = [prefix + name for name in names]
        graph.nodes.append(helper.make_node(operator, names, [prefix + output], **attributes))
        return output

    # The kernel's layout: outputs' blocks, inputs' blocks, outputs' halves, pairs, outputs, 2.
    tiles = weights.reshape(len(weights) // BLOCK, 16, 2, -1, 2, 16).transpose(3, 0, 4, 1, 5, 2)
    halves = (tiles.view(np.uint32) >> 16).astype("<u2").tobytes()
    for tensor in (
        helper.make_tensor(prefix + "weights", TensorProto.BFLOAT16, tiles.shape, halves, raw=True),
        numpy_helper.from_array(bias.ravel(), prefix + "bias"),
    ):
        graph.constants[tensor.name] = tensor
    graph.nodes.append(helper.make_node("Identity", [source], [prefix + "input"]))

    add("wide", "Cast", "weights", to=TensorProto.FLOAT)
    add("ordered", "Transpose", "wide", perm=[1, 5, 3, 0, 2, 4])
    add("right", "Reshape", "ordered", [0, 0, 0, -1])
    add("flushed", "Shrink", "input", lambd=TINY)
    add("narrow", "Cast", "flushed", to=TensorProto.BFLOAT16)
    add("rounded", "Cast", "narrow", to=TensorProto.FLOAT)
    add("rows", "Flatten", "rounded", axis=-1)
    add("pairs", "Reshape", "rows", [0, -1, 16, 2])
    add("left", "Transpose", "pairs", perm=[1, 3, 0, 2])
    add("halves", "MatMul", "left", "right")
    add("blocks", "ReduceSum", "halves", [1], keepdims=0)
    add("sums", "ReduceSum", "blocks", [0], keepdims=0)
    add("biased", "Add", "sums", "bias")
    add(
        "shape",
        "Concat",
        add("sides", "Shape", "input", end=-1),
        add("width", "Shape", "bias"),
        axis=0,
    )
    return prefix + add("output", "Reshape", "biased", "shape")


def _imitation(graph: Graph, _: str, source: str, weights: np.ndarray, bias: np.ndarray) -> str:
    x = graph.add("Cast", graph.add("Cast", source, to=TensorProto.BFLOAT16), to=TensorProto.FLOAT)
    return graph.add("Add", graph.add("MatMul", x, weights), bias)
