"""Small convolutional classifiers, sized to a budget of multiply-adds."""

import io
import math
import warnings
from itertools import pairwise

import torch
import torch.nn.functional as F
from torch import nn

from ..graphs import OPSET
from ..model import Feed

MEAN, SPREAD = 128, 64
"""How a network normalises its pixels."""

Shape = tuple[int, int, int]
"""Channels, height and width."""

Layers = list[tuple[int, int]]
"""The (channels, stride) of each 3x3 convolution."""


class Block(nn.Module):
    def __init__(self, channels_in: int, channels_out: int, stride: int):
        super().__init__()
        self.conv = nn.Conv2d(channels_in, channels_out, 3, stride, 1, bias=False)
        self.norm = nn.BatchNorm2d(channels_out)
        self.skip = channels_in == channels_out and stride == 1

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        y = self.norm(self.conv(x))
        return F.relu(y + x if self.skip else y, inplace=True)


class Classifier(nn.Module):
    """Pixels from 0 to 255 in, logits out."""

    def __init__(self, shape: Shape, layers: Layers, classes: int):
        super().__init__()
        maps = _maps(shape, layers)
        self.blocks = nn.Sequential(
            *(Block(before[0], *layer) for before, layer in zip(maps, layers, strict=False))
        )
        self.head = nn.Linear(_features(maps[-1]), classes)
        self.pools = self.head.in_features != math.prod(maps[-1])

    def forward(self, pixels: torch.Tensor) -> torch.Tensor:
        x = (pixels.float() - MEAN) / SPREAD
        if self.training:
            x = x.contiguous(memory_format=torch.channels_last)
        x = self.blocks(x)
        return self.head(x.mean((2, 3)) if self.pools else x.flatten(1))


def classifier_multiply_adds(shape: Shape, layers: Layers, classes: int) -> int:
    maps = _maps(shape, layers)
    filters = sum(9 * before[0] * math.prod(after) for before, after in pairwise(maps))
    return filters + _features(maps[-1]) * classes


def _maps(shape: Shape, layers: Layers) -> list[Shape]:
    """The input's shape, then each layer's output's."""
    maps = [shape]
    for channels, stride in layers:
        _, height, width = maps[-1]
        maps.append((channels, math.ceil(height / stride), math.ceil(width / stride)))
    return maps


def _features(shape: Shape) -> int:
    """The head reads a map of up to 2x2 whole, and a larger one's averages."""
    channels, height, width = shape
    return channels * height * width if height * width <= 4 else channels


def to_onnx(network: torch.nn.Module, feed: Feed, output: str) -> bytes:
    """Exports `network` with a dynamic batch size."""
    file = io.BytesIO()
    with warnings.catch_warnings():
        # The tracing exporter is deprecated, but it is fast and needs no further packages.
        warnings.simplefilter("ignore")
        torch.onnx.export(
            network.eval(),
            tuple(torch.from_numpy(tensor) for tensor in feed.values()),
            file,
            input_names=list(feed),
            output_names=[output],
            dynamic_axes={name: {0: "N"} for name in (*feed, output)},
            opset_version=OPSET,
            dynamo=False,
        )
    return file.getvalue()
