"""Gives a layer's quiet channels a tensor of their own, where one range would drown them.

They may use only the dip of a SiLU, which no gain leaves as it is. So the layer and the next run
twice, once for each kind of channel, and the results are added. That is exact, and costs time, so
it is only for the tensors that need it (journal 4250).
"""

from collections.abc import Callable, Sequence

import numpy as np
import onnx
from onnx import helper

from ..graphs import Graph, attributes
from .activations import Activation
from .layers import PRODUCTS, Layer, by_place, tap
from .network import finish

PHOTOS = 32
NOISY = 0.005
"""Rounding's variance over the signal's, as the next layer weighs the channels."""
WORTHWHILE = 0.2
"""Of that noise, at most, may be left."""


def split(
    network: onnx.ModelProto, skipped: int, tiles: Sequence[np.ndarray], each: Callable
) -> onnx.ModelProto:
    """The first `skipped` layers stay in floats."""
    graph, pairs = Graph(network), []
    for node in [node for node in graph.nodes if node.op_type in PRODUCTS][skipped:]:
        activation = Activation.after(graph, node.output[0])
        readers = [x for x in graph.nodes if activation.output in x.input]
        is_pair = activation.is_curved and [x.op_type for x in (node, *readers)] == ["Conv"] * 2
        if is_pair and Layer.of(graph, node) and (reader := Layer.of(graph, readers[0])):
            pairs.append((node, activation, reader))
    if not pairs:
        return network
    run = tap(network, (activation.output for _, activation, _ in pairs))

    def watch(tile: np.ndarray) -> dict[str, np.ndarray]:
        maps = {name: by_place(x) for name, x in run(tile[None]).items()}
        return {
            name: np.stack([np.abs(x).max(0), x.mean(0), np.square(x).mean(0)])
            for name, x in maps.items()
        }

    seen, changed = each(watch, tiles[:: 1 + len(tiles) // (PHOTOS + 1)]), set()
    for maker, activation, reader in pairs:
        is_quiet = _quiet(np.stack([photo[activation.output] for photo in seen], 1), reader)
        if is_quiet.any() and maker.output[0] not in changed:
            changed.add(reader.node.output[0])
            _run_twice(graph, [maker, *activation.nodes, reader.node], is_quiet)
    return finish(graph)


def _quiet(statistics: np.ndarray, reader: Layer) -> np.ndarray:
    """Which channels to take out, if any, by each photo's peaks, means and mean squares."""
    peaks, means, squares = statistics
    top, peaks = np.median(peaks.max(1)), peaks.max(0)
    gains = np.square(reader.by_channel(len(peaks))).sum((1, 3)).ravel()
    signal = gains @ (squares.mean(0) - np.square(means.mean(0)))
    noise = np.where(peaks <= peaks[:, None], np.minimum(peaks, top)[:, None], top) ** 2 @ gains
    whole = top**2 * gains.sum()
    is_due = whole / (12 * 255**2) > NOISY * signal and noise.min() < WORTHWHILE * whole
    return np.asarray((peaks <= peaks[noise.argmin()]) & is_due)


def _run_twice(graph: Graph, nodes: list[onnx.NodeProto], is_quiet: np.ndarray) -> None:
    """`nodes` lead from one convolution to the next."""
    [maker, *_, reader], results = nodes, []
    layer = Layer(reader, graph.value(reader.input[1]))
    for mask in (~is_quiet, is_quiet):
        names: dict[str, str] = {}
        for node in nodes:
            inputs = [names.get(name, name) for name in node.input]
            if node is maker:
                inputs[1:] = [(graph.value(name).T * mask).T for name in inputs[1:]]
            elif node is reader:
                matrix = layer.by_channel(len(mask)) * mask.reshape(len(layer.matrix), 1, -1, 1)
                inputs[1:] = layer.weights(matrix), *(graph.value(name) / 2 for name in inputs[2:])
            names[node.output[0]] = graph.add(node.op_type, *inputs, **attributes(node))
        results.append(names[reader.output[0]])
    reader.CopyFrom(helper.make_node("Add", results, reader.output))
