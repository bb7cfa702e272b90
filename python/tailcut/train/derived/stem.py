"""Five cheap layers, to stand in for all of a network's first ones.

Until its maps are an eighth of a photo's side, a mobile network spends two fifths of its time on
few multiply-adds. A stem that takes half as long leaves time for many more pixels.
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

WIDTH, WIDTH_REPLACES = 64, 1900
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
    cut, probe = narrowest(STRIDE)[0], narrowest(2 * STRIDE)[-1]
    replaced = multiply_adds(up_to(network, cut), {"pixels": photos[:1]}) / photos[0, 0].size
    width = 16 * max(1, round(WIDTH / 16 * (replaced / WIDTH_REPLACES) ** (1 / 3)))
    maps = np.concatenate([tap(network, [cut])(photo[None])[cut] for photo in photos[:8]])

    graph, random, scales = Graph(network), np.random.default_rng(0), {}
    graph.rename(NORMALISED, "tailcut/replaced")
    grey, contrast = (np.full((1, photos.shape[1], 1, 1), x, np.float32) for x in (127, 1 / 128))
    centred = graph.add("Sub", graph.add("Cast", "pixels", to=TensorProto.FLOAT), grey)
    graph.rename(graph.add("Mul", centred, contrast), NORMALISED)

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

    # The padding puts each of its outputs over the same pixels as the one that it stands in for.
    steps, pixels = divmod(int(np.clip(round(8.5 - centres[cut]), 0, 11)), 4)
    edges, wide = noise(width, photos.shape[1], 6, 6), 3 * width
    x = NORMALISED
    for weights, scale, settings in (
        (edges - edges.mean((2, 3), keepdims=True), 1, {"stride": 4, "pad": pixels}),
        (noise(width, 1, 3, 3), 3, {"pad": steps, "group": width}),
        (noise(wide, width, 2, 2), 1, {"stride": 2}),
        (noise(wide, 1, 3, 3), 3, {"pad": 1, "group": wide}),
    ):
        x = graph.add("Relu", layer(x, weights, 0, scale, **settings))
    mean, spread = maps.mean((0, 2, 3)), maps.std((0, 2, 3))
    weights = noise(len(mean), wide, 1, 1) * spread[:, None, None, None] / 10
    graph.replace(cut, layer(x, weights, mean, spread))
    return Stem(finish(graph), scales, probe)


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
