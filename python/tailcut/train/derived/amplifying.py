"""Equalises channels across SiLU and hard-swish, where that is exact for none.

Training leaves some channels hardly any signal, which batch norm then multiplies a hundredfold.
All their values fall within a step or two. But over so little an activation is nearly a line, so
the layer before it can amplify them, and the layers after it undo that (journal 4250).
"""

from collections.abc import Callable, Iterator, Sequence

import numpy as np
import onnx
import torch

from ..cost import trace
from ..graphs import Graph
from .activations import Activation
from .equalising import POOLS, Stream, rescale
from .layers import Layer, by_place, tap
from .network import finish
from .workers import in_workers

GAINS = np.float32([1, 1.4, 2, 2.8, 4, 5.6, 8, 11, 16])
PLACES = 32
"""Of each photo, for each layer."""
CAUTION = 16
"""What a gain bends counts so many times, since it does not average out as rounding does."""


def amplified(
    network: onnx.ModelProto, tiles: Sequence[np.ndarray], each: Callable, threads: int
) -> onnx.ModelProto:
    graph = Graph(network)
    streams = list(_streams(graph, trace(network, {"pixels": tiles[0][None]})))
    if not streams:
        return network
    run = tap(network, (stream.rounded[0] for stream, _ in streams))

    def watch(number: int) -> dict[str, tuple[np.ndarray, np.ndarray]]:
        maps = {name: by_place(x) for name, x in run(tiles[number][None]).items()}
        pick = np.random.default_rng(number).permutation
        return {name: (x[pick(len(x))[:PLACES]], x.max(0)) for name, x in maps.items()}

    def solve(number: int) -> tuple[np.ndarray, np.ndarray]:
        stream, activation = streams[number]
        values, peaks = zip(*(photo[stream.rounded[0]] for photo in seen), strict=True)
        return _gains(np.concatenate(values), np.stack(peaks), activation)

    seen = each(watch, range(len(tiles)))
    solved = in_workers(solve, len(streams), threads)
    for (stream, _), (gains, slopes) in zip(streams, solved, strict=True):
        rescale(graph, stream, 1 / gains, slopes)
    return finish(graph)


def _gains(
    x: np.ndarray, peaks: np.ndarray, activation: Activation
) -> tuple[np.ndarray, np.ndarray]:
    """For each channel, what its input is multiplied by, and then its output."""
    top = max(float(np.median(peaks.max(1))), 1.0)
    wanted, noise = activation(torch.from_numpy(x)).numpy(), 2 * ((top + 3) / 255) ** 2 / 12
    slopes, errors = np.ones((2, len(GAINS), x.shape[1]), np.float32)
    errors[0] = noise
    for number, gain in list(enumerate(GAINS))[1:]:
        found = activation(torch.from_numpy(gain * x)).numpy()
        slope = slopes[number] = (found * wanted).sum(0) / np.square(found).sum(0).clip(1e-20)
        error = CAUTION * np.square(slope * found - wanted).mean(0) + noise * slope**2
        # A channel that is nearly always off shows too little of what it does when it is on.
        is_safe = (gain * peaks.max(0) < top) & (np.abs(gain * slope - 1) < 0.25)
        errors[number] = np.where(is_safe, error, np.inf)
    best = errors.argmin(0)
    return GAINS[best], slopes[best, np.arange(len(best))]


def _streams(
    graph: Graph, shapes: dict[str, tuple[int, ...]]
) -> Iterator[tuple[Stream, Activation]]:
    def readers(name: str) -> list[onnx.NodeProto]:
        return [node for node in graph.nodes if name in node.input]

    def layers_after(name: str) -> Iterator[Layer | None]:
        """Through pools and gates, which keep each channel's scale. None for anything else."""
        for node in readers(name) or [onnx.NodeProto()]:
            after = shapes.get(node.output[0], ()) if node.output else ()
            is_gated = node.op_type == "Mul" and node.input[0] != node.input[1]
            is_mean = node.op_type == "ReduceMean" and after[2:] == (1, 1)
            is_flat = node.op_type in ("Flatten", "Reshape") and shapes[name][2:] == (1, 1)
            if (is_gated or is_mean or is_flat or node.op_type in POOLS) and after[:2] == shapes[
                name
            ][:2]:
                yield from layers_after(node.output[0])
            else:
                yield Layer.of(graph, node) if node.op_type in ("Conv", "Gemm") else None

    for node in graph.nodes:
        if node.op_type == "Conv" and Layer.of(graph, node):
            activation = Activation.after(graph, node.output[0])
            layers = list(layers_after(activation.output))
            if all(layers) and activation.is_curved:
                yield Stream([node], list(filter(None, layers)), node.output[:1]), activation
