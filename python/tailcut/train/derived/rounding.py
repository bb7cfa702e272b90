"""Rounds a quantised network's weights again, so that their errors cancel on real photos.

The runtime's quantiser takes the nearest whole number to each weight. Here later weights make up
for the rounding of earlier ones, as in GPTQ (Frantar and others, 2022), and the bias takes up what
error is left on average. It needs no gradients, and costs no time when serving.
"""

from collections.abc import Callable, Sequence

import numpy as np
import onnx

from ..graphs import Graph
from .layers import Layer, tap

PLACES = 64
"""Of each photo, for each layer. A depthwise layer's rows are so short that it needs a quarter."""

SHORT_ROW = 64
"""For rows of up to this many weights, it is worth trying several scales."""

BLOCK = 64
LARGEST_BIAS = 2**30


def round_again(
    graph: Graph, floats: onnx.ModelProto, tiles: Sequence[np.ndarray], top: int, each: Callable
) -> None:
    """`graph` is `floats` in the QDQ form, with the same names for its nodes. No weight will be
    larger than `top`."""
    original, nodes = Graph(floats), {node.name: node for node in graph.nodes}
    pairs = []
    for layer in filter(None, (Layer.of(original, node) for node in original.nodes)):
        node = nodes[layer.node.name]
        source = graph.maker(node.input[0])
        if source and source.op_type == "DequantizeLinear":
            pairs.append((layer, node, *map(graph.value, source.input[1:])))
    if not pairs:
        return
    run = tap(floats, (layer.node.input[0] for layer, *_ in pairs))

    def watch(number: int) -> list[tuple[np.ndarray, np.ndarray]]:
        """For each layer, the sum of some patches, and the same patches in int8."""
        values, random, found = run(tiles[number][None]), np.random.default_rng(number), []
        for layer, _, step, zero in pairs:
            most = PLACES // 4 if layer.matrix.shape[1] == 1 else PLACES
            x = layer.patches(values[layer.node.input[0]], most, random)
            found.append((x.sum(1), np.uint8(((x / step).round() + zero).clip(0, 255))))
        return found

    def solve(number: int) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        layer, _, step, zero = pairs[number]
        totals, patches = zip(*(photo[number] for photo in seen), strict=True)
        x = (np.concatenate(patches, 1, dtype=np.float32) - np.float32(zero)) * step
        mean, true_mean = x.mean(1, keepdims=True), sum(totals)[:, None] / x.shape[1]
        bias = sum(map(original.value, layer.node.input[2:])) + np.zeros(layer.matrix[..., 0].size)
        # A channel that is nearly dead has tiny weights, and its bias must still fit in 32 bits.
        least = np.abs(bias).reshape(layer.matrix.shape[:2]) / (step * LARGEST_BIAS) + 1e-12
        # Only a layer with a bias can make up for the error at the mean.
        varying = x if layer.node.op_type == "MatMul" else x - mean
        whole, scales = rounded(layer.matrix, covariance(varying, step), least, top)
        error = true_mean @ layer.matrix.mT - mean @ (whole * scales[..., None]).mT
        return np.int8(whole), scales.ravel(), bias.ravel() + error.ravel()

    def dequantised(whole: np.ndarray, scales: np.ndarray, axis: int = 0) -> str:
        zeros = np.zeros(len(scales), whole.dtype)
        return graph.add("DequantizeLinear", whole, scales, zeros, axis=axis)

    seen = each(watch, range(len(tiles)))
    solved = each(solve, range(len(pairs)))
    for (layer, node, step, _), (whole, scales, bias) in zip(pairs, solved, strict=True):
        node.input[1] = dequantised(layer.weights(whole), scales, axis=int(not layer.is_by_row))
        if node.op_type != "MatMul":
            bias = (bias / (scales * step)).round().clip(-2e9, 2e9)
            node.input[2:] = [dequantised(np.int32(bias), scales * step)]


def covariance(x: np.ndarray, step: float) -> np.ndarray:
    """Of centred patches. The fewer they are for their length, the less it is trusted."""
    _, count, length = x.shape
    covariance = np.float64(x.mT @ x / count)
    doubt = covariance.diagonal(0, 1, 2).mean(1) * (0.002 + 0.1 * length / count) + 1e-3 * step**2
    return covariance + doubt[:, None, None] * np.eye(length)


def rounded(
    matrix: np.ndarray, covariance: np.ndarray, least: np.ndarray, top: int
) -> tuple[np.ndarray, np.ndarray]:
    """Whole numbers in the shape of `matrix`, and each row's scale, of at least `least`."""
    length = matrix.shape[2]
    # The inputs that matter most go first, while there are many left to make up for them.
    order = np.argsort(-covariance.diagonal(0, 1, 2).sum(0))
    # With the factor taken from the last input back, as in LDLQ (Chee and others, 2023), nothing
    # has to be inverted.
    backwards = order[::-1]
    upper = np.linalg.cholesky(covariance[:, backwards][..., backwards])[:, ::-1, ::-1]
    pivots = upper.diagonal(0, 1, 2)
    feedback = np.float32(upper / pivots[:, None])
    tops = np.linspace(top, 0.86 * top, 24 if length <= SHORT_ROW else 1)[:, None, None]
    scales = np.float32(np.maximum(np.abs(matrix).max(2) / tops, least))
    # [scales tried, groups, inputs, outputs]
    columns, losses = np.ascontiguousarray(matrix[..., order].mT / scales[:, :, None]), 0
    errors = columns.copy()
    for start in range(0, length, BLOCK):
        end = min(start + BLOCK, length)
        columns[:, :, start:end] += feedback[:, :start, start:end].mT @ errors[:, :, :start]
        for at in range(start, end):
            whole = columns[:, :, at].round().clip(-top, top)
            losses += np.square((columns[:, :, at] - whole) * pivots[:, at, None] * scales)
            errors[:, :, at] -= whole
            columns[:, :, at] = whole
            later = slice(at + 1, end)
            columns[:, :, later] += feedback[:, at, later, None] * errors[:, :, at, None]
    best = np.argmin(losses, 0)[None]
    columns = np.take_along_axis(columns, best[:, :, None], 0)[0]
    return columns.mT[..., np.argsort(order)], np.take_along_axis(scales, best, 0)[0]
