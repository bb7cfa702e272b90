"""The layers of a network that multiply by fixed weights, all seen as matrices."""

from collections.abc import Callable, Iterable

import numpy as np
import onnx
from numpy.lib.stride_tricks import sliding_window_view

from ..graphs import Graph, attributes
from ..model import open_session

PRODUCTS = {"Conv", "Gemm", "MatMul"}


class Layer:
    """Its `matrix` is [groups, outputs, inputs], where an input is a channel at one place in the
    kernel."""

    def __init__(self, node: onnx.NodeProto, weights: np.ndarray):
        self.node, self.settings, self.shape = node, attributes(node), weights.shape
        self.is_by_row = node.op_type == "Conv" or bool(self.settings.get("transB"))
        rows, groups = weights if self.is_by_row else weights.T, self.settings.get("group", 1)
        self.matrix = rows.reshape(groups, len(rows) // groups, -1)

    @classmethod
    def of(cls, graph: Graph, node: onnx.NodeProto) -> "Layer | None":
        weights = graph.value(node.input[1]) if node.op_type in PRODUCTS else None
        if weights is None or weights.ndim != (4 if node.op_type == "Conv" else 2):
            return None
        settings = attributes(node)
        is_plain = settings.get("alpha", 1) == settings.get("beta", 1) == 1
        has_fixed_bias = all(name in graph.constants for name in node.input[2:])
        is_known = is_plain and has_fixed_bias and not settings.get("transA")
        return cls(node, weights) if is_known else None

    def weights(self, matrix: np.ndarray) -> np.ndarray:
        """A matrix in the shape that the node takes."""
        return matrix.reshape(self.shape) if self.is_by_row else matrix.reshape(self.shape[::-1]).T

    def by_channel(self, channels: int) -> np.ndarray:
        """The matrix as [groups, outputs, channels in a group, kernel]."""
        return self.matrix.reshape(*self.matrix.shape[:2], channels // len(self.matrix), -1)

    def patches(self, x: np.ndarray, most: int, random: np.random.Generator) -> np.ndarray:
        """What it multiplies at a few places of one image's `x`: [groups, places, inputs]."""
        if self.node.op_type != "Conv":
            rows = x.reshape(-1, x.shape[-1])
            return rows[None, random.permutation(len(rows))[:most]]
        (down, across), (y, z) = (self.settings.get(x, [1, 1]) for x in ("strides", "dilations"))
        reach = (np.array(self.shape[2:]) - 1) * (y, z) + 1
        pads = self.settings.get("pads", [0] * 4)
        if self.settings.get("auto_pad", b"").startswith(b"SAME"):
            total = (-np.array(x.shape[2:]) % (down, across) + reach - (down, across)).clip(0)
            pads = [*total // 2, *total - total // 2]
        padded = np.pad(x[0], [(0, 0), pads[0::2], pads[1::2]]) if any(pads) else x[0]
        windows = sliding_window_view(padded, reach, (1, 2))[:, ::down, ::across, ::y, ::z]
        places = random.permutation(windows.shape[1] * windows.shape[2])[:most]
        picked = windows[:, *np.unravel_index(places, windows.shape[1:3])].swapaxes(0, 1)
        return picked.reshape(len(places), len(self.matrix), -1).swapaxes(0, 1)


def by_place(x: np.ndarray) -> np.ndarray:
    """[places, channels]"""
    return x[0].reshape(x.shape[1], -1).T if x.ndim == 4 else x.reshape(-1, x.shape[-1])


def tap(network: onnx.ModelProto, names: Iterable[str]) -> Callable[[np.ndarray], dict]:
    """A function from pixels to these tensors, by name."""
    names, tapped = list(dict.fromkeys(names)), onnx.ModelProto()
    tapped.CopyFrom(network)
    del tapped.graph.output[:]
    tapped.graph.output.extend(onnx.ValueInfoProto(name=name) for name in names)
    session = open_session(tapped.SerializeToString())
    return lambda pixels: dict(zip(names, session.run(names, {"pixels": pixels}), strict=True))
