"""Frees a network from the image size that it was exported at.

Convolutions take any size. What does not is what an exporter wrote down as numbers: padding,
pooling windows, counts of tokens, and the width of a layer that reads a whole map. None of these
edits changes the result at the original size, and the caller checks that.
"""

import math

import numpy as np
import onnx

from ..cost import trace
from ..graphs import Graph, attributes, set_attributes
from .network import finish

Shapes = dict[str, tuple[int, ...]]

MOST_EXTRA_TOKENS = 8
"""Class, distillation and register tokens, which come before the patches."""


def resizable(network: onnx.ModelProto, image: np.ndarray) -> onnx.ModelProto:
    network = with_global_pools(network, image)
    graph, shapes = Graph(network), trace(network, {"pixels": image[None]})
    tokens = None
    for node in list(graph.nodes):
        if not (node.input and node.input[0] in shapes and node.output[0] in shapes):
            continue
        before, after = shapes[node.input[0]], shapes[node.output[0]]
        if node.op_type in ("Conv", "QLinearConv", "ConvInteger", "MaxPool", "AveragePool"):
            _pad_as_needed(node, before, after)
        elif node.op_type in ("Flatten", "Reshape") and _flattens_a_map(before, after):
            _stretch_map(graph, node, before)
            continue
        if node.op_type == "Reshape" and _only_regroups_channels(before, after):
            channels = graph.add("Slice", node.input[1], [0], [len(after) - 2])
            node.input[1] = graph.concat(channels, graph.add("Shape", node.input[0], start=-2))
        elif node.op_type == "Reshape":
            tokens = tokens or Tokens.starting_at(graph, node, before, after)
            if tokens:
                tokens.follow(node, before, after)
        elif node.op_type == "Add" and tokens:
            tokens.stretch_positions(node, shapes)
    return finish(graph)


def with_global_pools(network: onnx.ModelProto, image: np.ndarray) -> onnx.ModelProto:
    """In place of windows that cover a whole map. In int8, only those get a range of their own."""
    graph, shapes = Graph(network), trace(network, {"pixels": image[None]})
    for node in (node for node in graph.nodes if node.op_type == "AveragePool"):
        before, after = (shapes[name][2:] for name in (node.input[0], node.output[0]))
        if after == (1, 1) and tuple(attributes(node)["kernel_shape"]) == before:
            node.op_type = "GlobalAveragePool"
            set_attributes(node, {})
    for node in [node for node in graph.nodes if node.op_type == "ReduceMean"]:
        before, after = (shapes.get(name, ()) for name in (node.input[0], node.output[0]))
        maker = graph.maker(node.input[0])
        # After a smooth activation, a pool would have its input rounded once more.
        is_rounded = maker is not None and maker.op_type in ("Relu", "Clip")
        if is_rounded and _axes(graph, node) == {2, 3} and len(before) == 4:
            step = "GlobalAveragePool", node.input[:1]
            if len(after) == 2:
                step = "Flatten", [graph.add("GlobalAveragePool", node.input[0])]
            node.CopyFrom(onnx.helper.make_node(*step, node.output))
    return finish(graph)


def _axes(graph: Graph, mean: onnx.NodeProto) -> set[int]:
    listed = graph.value(mean.input[1]) if mean.input[1:] else attributes(mean).get("axes")
    return set() if listed is None else {int(axis) % 4 for axis in listed}


def _pad_as_needed(node: onnx.NodeProto, before: tuple[int, ...], after: tuple[int, ...]) -> None:
    """TensorFlow pads a strided layer unevenly on an even map. Kept on an odd one, that padding
    would drop the last row and column. We add to its end, so the strides stay where they were."""
    values = attributes(node)
    pads = values.pop("pads", [])
    if len(pads) != 4 or set(values.get("dilations", [1])) != {1} or values.get("ceil_mode"):
        return
    strides = values.get("strides", [1, 1])
    is_same = after[2:] == tuple(-(-n // s) for n, s in zip(before[2:], strides, strict=True))
    if is_same and {pads[2] - pads[0], pads[3] - pads[1]} in ({1}, {0, 1}):
        ends = [pads[2 + n] + (strides[n] - 1) * (before[2 + n] % strides[n] == 0) for n in (0, 1)]
        set_attributes(node, values | {"pads": pads[:2] + ends})


def _only_regroups_channels(before: tuple[int, ...], after: tuple[int, ...]) -> bool:
    return min(len(before), len(after)) >= 4 and before[0] == after[0] and before[-2:] == after[-2:]


def _flattens_a_map(before: tuple[int, ...], after: tuple[int, ...]) -> bool:
    return len(before) == 4 and after == (1, math.prod(before)) and after[1] > max(before)


def _stretch_map(graph: Graph, node: onnx.NodeProto, before: tuple[int, ...]) -> None:
    """For a dense layer that has a weight for each position."""
    sizes = graph.concat(graph.add("Shape", node.input[0], end=1), before[1:])
    node.input[0] = graph.add("Resize", node.input[0], "", "", sizes, mode="linear")


class Tokens:
    """A transformer's patches: a grid that is laid out in a row, perhaps behind a few more."""

    def __init__(self, graph: Graph, grid: tuple[int, ...], patches: str):
        self.graph, self.grid, self.count = graph, grid, math.prod(grid)
        self.new_grid = graph.add("Shape", patches, start=2)
        self.change = graph.add("Sub", graph.add("ReduceProd", self.new_grid), [self.count])

    @classmethod
    def starting_at(
        cls, graph: Graph, node: onnx.NodeProto, before: tuple[int, ...], after: tuple[int, ...]
    ) -> "Tokens | None":
        is_grid = len(before) == 4 and after == (*before[:2], before[2] * before[3])
        return cls(graph, before[2:], node.input[0]) if is_grid and after[2] > 1 else None

    def _counts(self, shape: tuple[int, ...]) -> list[int]:
        return [side for side in shape if 0 <= side - self.count <= MOST_EXTRA_TOKENS]

    def follow(self, node: onnx.NodeProto, before: tuple[int, ...], after: tuple[int, ...]) -> None:
        """Where a `Reshape` names the old count of tokens, it gets the new one."""
        if not (counts := self._counts(after)):
            return
        # A count with a class token in it is odd, and so is not a width that happens to be near.
        count = max(counts, key=lambda side: side % 2)
        graph, target = self.graph, node.input[1]
        stale = graph.add("Equal", target, np.where(np.equal(after, count), count, -2))
        node.input[1] = graph.add("Where", stale, graph.add("Add", target, self.change), target)

    def stretch_positions(self, node: onnx.NodeProto, shapes: Shapes) -> None:
        """Interpolates a learned embedding of each token's position."""
        graph = self.graph
        for index, name in enumerate(node.input):
            shape = shapes.get(name, ())
            if name not in graph.constants or len(shape) != 3 or not self._counts(shape[1:2]):
                continue
            extra, patches = np.split(graph.value(name), [shape[1] - self.count], axis=1)
            sizes = graph.concat([1], self.new_grid, shape[2:])
            grid = patches.reshape(1, *self.grid, -1)
            stretched = graph.add("Resize", grid, "", "", sizes, mode="linear")
            row = graph.add("Reshape", stretched, [1, -1, shape[2]])
            node.input[index] = graph.concat(extra, row, axis=1) if extra.size else row
