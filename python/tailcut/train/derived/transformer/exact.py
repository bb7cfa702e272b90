"""Arithmetic in standard ONNX that has one right answer, to the bit, on every processor.

Each operator is exact, or rounds once as IEEE 754 says. Sums of whole numbers are made in integers
or doubles, where their order cannot matter, and sums of floats by `CumSum`, which fixes it.
"""

from typing import Any

import numpy as np
import onnx
from numpy.typing import ArrayLike
from onnx import TensorProto, helper, numpy_helper

Parameters = dict[str, np.ndarray]
Rounded = tuple[str, str, str]


class Block:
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

    def top(self, values: str, count: str, largest: int) -> tuple[str, str]:
        """The first so many along the last side, and their places. Ties go to the earlier."""
        found = self("TopK", values, count, largest=largest)
        self._graph.node[-1].output.append(f"{found}/places")
        return found, f"{found}/places"

    def end(self, name: str) -> str:
        """Gives the last node's output that name."""
        self._graph.node[-1].output[0] = name
        return name

    def _constant(self, value: ArrayLike) -> str:
        name = f"tailcut/constant/{len(self._graph.initializer)}"
        array = np.asarray(value, np.float32 if isinstance(value, float) else None)
        self._graph.initializer.append(numpy_helper.from_array(array, name))
        return name


def norm(b: Block, name: str, x: str) -> str:
    def mean(values: str) -> str:
        sixteen = add_up(b, b("Reshape", values, [0, 0, -1, 16]), 2)
        return b("Div", b("Unsqueeze", add_up(b, sixteen, 2), [2]), b[f"{name}.width"])

    x = b("Sub", x, mean(x))
    spread = b("Sqrt", b("Add", mean(b("Mul", x, x)), b[f"{name}.epsilon"]))
    x = b("Mul", x, b("Reciprocal", spread))
    return b("Add", b("Mul", x, b[f"{name}.scale"]), b[f"{name}.shift"])


def rounded(b: Block, name: str, x: str) -> Rounded:
    """Each group of a token's channels as bytes over its own range, with their offset and step."""
    x = b("Transpose", b("Reshape", x, b[f"{name}.groups"]), perm=[0, 2, 1, 3])
    least = b("ReduceMin", x, [-1])
    extent = b("Max", b("Sub", b("ReduceMax", x, [-1]), least), 1e-6)
    gain = b("Div", 255.0, extent)
    whole = b("QuantizeLinear", b("Mul", b("Sub", x, least), gain), 1.0, np.uint8(0))
    return whole, b("Mul", least, gain), b("Div", extent, 255.0)


def product(b: Block, name: str, rounded: Rounded) -> str:
    whole, offset, step = rounded
    sums = to_floats(b, b("MatMulInteger", whole, b[f"{name}.weights"]))
    total = add_up(b, b("Mul", b("Add", sums, b("Mul", offset, b[f"{name}.sums"])), step), 1)
    return b("Add", b("Mul", total, b[f"{name}.scale"]), b[f"{name}.bias"])


def add_up(b: Block, x: str, axis: int) -> str:
    return b("Gather", b("CumSum", x, axis), -1, axis=axis)


def to_whole(b: Block, x: str, most: str | float) -> str:
    return b("Round", b("Min", b("Max", x, b("Neg", most)), most))


def whole_product(b: Block, *whole: str) -> str:
    return to_floats(b, b("MatMul", *(b("Cast", x, to=TensorProto.DOUBLE) for x in whole)))


def to_floats(b: Block, x: str) -> str:
    return b("Cast", x, to=TensorProto.FLOAT)
