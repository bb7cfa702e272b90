"""A few cheap layers, to stand in for all of a network's first ones.

Until its maps are a sixteenth of a photo's side, a mobile network spends two fifths of its time on
few multiply-adds. A stem that takes a third as long leaves time for many more pixels.
"""

import math
from dataclasses import dataclass

import numpy as np
import onnx
from onnx import TensorProto

from ..cost import multiply_adds, trace
from ..graphs import Graph, attributes
from .layers import tap
from .network import NORMALISED, finish, joints, up_to

STRIDE = 8
PATCH = 4
GREY = 127

WIDTH, WIDTH_REPLACES = 64, 2300
"""The first layer's channels, where the stem replaces this many multiply-adds for each pixel."""


@dataclass(frozen=True)
class Stem:
    network: onnx.ModelProto
    """With the stem in it, untrained."""
    scales: dict[str, np.ndarray]
    """Its constants, and how far each may have to move."""
    probe: str
    """A tensor some layers further on. Errors count by what they do to it."""


def with_stem(network: onnx.ModelProto, photos: np.ndarray) -> Stem | None:
    """None if there is nowhere to join one on, as in a transformer."""
    shapes, strides, centres = trace(network, {"pixels": photos[:1]}), *_geometry(network)
    read = {node.input[0] for node in network.graph.node if node.op_type == "Conv"}

    def narrowest(stride: int) -> list[str]:
        names = [name for name in joints(network) if name in read and strides[name] == stride]
        return [x for x in names if shapes[x][1] == min(shapes[y][1] for y in names)]

    if not (narrowest(STRIDE) and narrowest(2 * STRIDE)):
        return None
    blocks = narrowest(STRIDE)
    cut, probe = blocks[-1], narrowest(2 * STRIDE)[-1]
    replaced = multiply_adds(up_to(network, cut), {"pixels": photos[:1]}) / photos[0, 0].size
    width = 16 * max(1, round(WIDTH / 16 * (replaced / WIDTH_REPLACES) ** (1 / 3)))
    maps = np.concatenate([tap(network, [cut])(photo[None])[cut] for photo in photos[:8]])

    graph, random, scales = Graph(network), np.random.default_rng(0), {}
    graph.rename(NORMALISED, "tailcut/replaced")
    patches = graph.add("Cast", _patches(graph, photos.shape[1]), to=TensorProto.FLOAT)
    centred = graph.add("Sub", patches, np.float32(GREY))
    graph.rename(graph.add("Mul", centred, np.float32(1 / 128)), NORMALISED)

    def layer(x: str, weights: np.ndarray, bias, scale, stride=1, pad=0, group=1) -> str:
        zeros, end = np.zeros(len(weights), np.float32), weights.shape[2] - 1 - pad
        names = graph.constant(np.float32(weights)), graph.constant(zeros + bias)
        scales.update(
            zip(names, ((zeros + scale)[:, None, None, None], zeros + scale), strict=True)
        )
        settings = {"strides": [stride] * 2, "pads": [pad, pad, end, end], "group": group}
        return graph.add("Conv", x, *names, **settings)

    def noise(*shape: int) -> np.ndarray:
        return random.normal(size=shape) * (2 / math.prod(shape[1:])) ** 0.5

    def rectified(x: str, weights: np.ndarray, scale=1, **settings) -> str:
        return graph.add("Relu", layer(x, weights, 0, scale, **settings))

    edges = noise(width, photos.shape[1] * PATCH**2, 2, 2)
    by_colour = edges.reshape(width, photos.shape[1], -1)
    by_colour -= by_colour.mean(2, keepdims=True)
    # The padding puts each of its outputs near the same pixels as the one that it stands in for.
    x = rectified(NORMALISED, edges, pad=int(centres[cut] < PATCH))
    wide, narrow = 2 * width, 3 * width // 4
    x = rectified(x, noise(wide, width, 2, 2), stride=2)
    x = layer(x, noise(narrow, wide, 1, 1), 0, 1)
    for _ in blocks:
        inner = rectified(x, noise(wide, narrow, 1, 1))
        inner = rectified(inner, noise(wide, 1, 3, 3), 3, pad=1, group=wide)
        x = graph.add("Add", layer(inner, noise(narrow, wide, 1, 1), 0, 1), x)
    mean, spread = maps.mean((0, 2, 3)), maps.std((0, 2, 3))
    weights = noise(len(mean), narrow, 1, 1) * spread[:, None, None, None] / 10
    graph.replace(cut, layer(x, weights, mean, spread))
    return Stem(finish(graph), scales, probe)


def _patches(graph: Graph, colours: int) -> str:
    """A map with a place for each square of pixels, and a channel for each value in the square.

    A convolution in int8 is slow on three channels. The runtime has a quick way to move one axis at
    a time, and the last move cancels with its own, as it works with channels last.
    """
    short = graph.add("Mod", graph.add("Sub", [0], graph.add("Shape", "pixels", start=2)), [PATCH])
    x = graph.add("Pad", "pixels", graph.concat([0] * 6, short), np.uint8(GREY))
    x = graph.add("Unsqueeze", x, [3])
    for shape, order in (
        ([0, 0, -1, PATCH, 0], [0, 2, 1, 3, 4]),
        ([0, 0, colours * PATCH, -1, PATCH], [0, 1, 3, 2, 4]),
        ([0, 0, 0, colours * PATCH**2], [0, 3, 1, 2]),
    ):
        x = graph.add("Transpose", graph.add("Reshape", x, shape), perm=order)
    return x


def _geometry(network: onnx.ModelProto) -> tuple[dict[str, int], dict[str, float]]:
    """For each map, the pixels between its rows, and the row of pixels under its first one."""
    graph, strides, centres = Graph(network), {}, {}
    for node in (node for node in graph.nodes if node.input):
        stride, centre = strides.get(node.input[0], 1), centres.get(node.input[0], 0.0)
        settings = attributes(node)
        if node.op_type in ("Conv", "MaxPool", "AveragePool") and "kernel_shape" in settings:
            side, step = settings["kernel_shape"][0], settings.get("strides", [1])[0]
            is_same = settings.get("auto_pad", b"").startswith(b"SAME")
            pad = max(0, side - step) // 2 if is_same else settings.get("pads", [0])[0]
            stride, centre = stride * step, centre + stride * ((side - 1) / 2 - pad)
        strides[node.output[0]], centres[node.output[0]] = stride, centre
    return strides, centres
