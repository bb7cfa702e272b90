"""Gives each channel a range of its own, though the runtime allows a tensor only one.

A channel of small values gets a few of the 256 steps. So the layer that makes it multiplies it up,
and the layers that read it divide it down again. In floats that changes nothing.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np
import onnx

from ..cost import trace
from ..graphs import Graph
from .layers import Layer, by_place, tap
from .network import finish

RECTIFIERS = {"Relu", "Clip"}
POOLS = {"MaxPool", "AveragePool", "GlobalAveragePool"}

CHOICES = [(1, 0), *((room, power) for room in (1.25, 2, 4) for power in (0.5, 0.75, 1))]
"""A channel's range is its largest value times the first, to the power of the second."""

CLIPPED_PLACES = 8
"""Where a photo's peak is clipped, we count as much error as if this many values were."""


@dataclass
class Stream:
    """Tensors that must be scaled alike, since nothing between them can undo a scale."""

    makers: list[onnx.NodeProto]
    readers: list[Layer]
    rounded: list[str]
    """Those that will be in int8."""


def equalised(
    network: onnx.ModelProto, tiles: Sequence[np.ndarray], each: Callable
) -> onnx.ModelProto:
    graph = Graph(network)
    streams = _streams(graph, trace(network, {"pixels": tiles[0][None]}))
    if not streams or len(tiles) < 2:
        return network
    run = tap(network, (name for stream in streams for name in stream.rounded))

    def peaks_in(tile: np.ndarray) -> dict[str, np.ndarray]:
        return {name: np.abs(by_place(x)).max(0) for name, x in run(tile[None]).items()}

    by_photo, sample = each(peaks_in, tiles), run(tiles[0][None])
    for stream in streams:
        peaks = np.array([[photo[name] for photo in by_photo] for name in stream.rounded])
        peaks = (peaks / peaks.max((1, 2), keepdims=True).clip(1e-30)).max(0)
        ranges = _ranges(peaks, stream.readers, by_place(sample[stream.rounded[0]]))
        rescale(graph, stream, ranges, ranges)
    return finish(graph)


def rescale(graph: Graph, stream: Stream, divisors: np.ndarray, factors: np.ndarray) -> None:
    """Its makers divide each channel, and its readers multiply it."""
    for node in stream.makers:
        for index, name in list(enumerate(node.input))[1:]:
            node.input[index] = graph.constant((graph.value(name).T / divisors).T)
    for node in (reader.node for reader in stream.readers):
        layer = Layer(node, graph.value(node.input[1]))
        matrix = layer.by_channel(len(factors)) * factors.reshape(len(layer.matrix), 1, -1, 1)
        node.input[1] = graph.constant(layer.weights(matrix))


def _ranges(peaks: np.ndarray, readers: list[Layer], sample: np.ndarray) -> np.ndarray:
    """Each channel's share of the tensor's range, from its peak in each photo.

    A narrow range has finer steps, but clips a feature that these photos happen to lack. So each
    choice is set on half of the photos, and judged by its error on the rest.
    """
    channels, steps = peaks.shape[1], 255 if sample.min() >= 0 else 127
    gains = sum(np.square(layer.by_channel(channels)).sum((1, 3)).ravel() for layer in readers)

    def ranges(peaks: np.ndarray, room: float, power: float) -> np.ndarray:
        return (room * peaks.max(0)).clip(1 / 64, 1) ** power

    def error(choice: tuple[float, float]) -> float:
        total = 0.0
        for seen, unseen in ((peaks[::2], peaks[1::2]), (peaks[1::2], peaks[::2])):
            tops = ranges(seen, *choice)
            clipping = np.square((unseen - tops).clip(0)).mean(0) * CLIPPED_PLACES / len(sample)
            total += gains @ (np.square(tops / steps) / 12 + clipping)
        return total

    return ranges(peaks, *min(CHOICES, key=error))


def _streams(graph: Graph, shapes: dict[str, tuple[int, ...]]) -> list[Stream]:
    def keeps_scale(node: onnx.NodeProto) -> bool:
        before, after = (shapes.get(name, ()) for name in (node.input[0], node.output[0]))
        if node.op_type in ("Flatten", "Reshape"):
            return before[1:2] == after[1:2] == (math.prod(after),)
        if node.op_type == "Add":
            return before == shapes.get(node.input[1])
        return node.op_type in RECTIFIERS | POOLS

    def can_scale(node: onnx.NodeProto | None) -> bool:
        if node is None or not all(name in graph.constants for name in node.input[1:]):
            return False
        is_map = len(shapes[node.output[0]]) == 4
        return node.op_type == ("Conv" if is_map else "LayerNormalization")

    nodes, together, readers = [node for node in graph.nodes if node.input], {}, {}
    for node in nodes:
        names = {node.output[0]}
        if keeps_scale(node):
            sources = node.input if node.op_type == "Add" else node.input[:1]
            names = names.union(*(together.get(name, {name}) for name in sources))
        together |= dict.fromkeys(names, frozenset(names))
        for name in node.input:
            readers.setdefault(name, []).append(node)

    streams, makers = [], {node.output[0]: node for node in nodes}
    for names in map(sorted, dict.fromkeys(together.values())):
        if not all(name in makers and name in readers for name in names):
            continue
        starts = [makers[name] for name in names if not keeps_scale(makers[name])]
        ends = [Layer.of(graph, x) for name in names for x in readers[name] if not keeps_scale(x)]
        is_map = len(shapes.get(names[0], ())) == 4
        ends = [x if x and not (is_map and x.node.op_type == "MatMul") else None for x in ends]
        if all(map(can_scale, starts)) and all(ends):
            rounded = [x for x in names if {node.op_type for node in readers[x]} - RECTIFIERS]
            streams.append(Stream(starts, ends, rounded))
    return streams
