"""Small convolutional classifiers, sized to a budget of multiply-adds."""

import torch
import torch.nn.functional as F
from torch import nn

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

    def __init__(self, channels: int, layers: Layers, classes: int):
        super().__init__()
        blocks = []
        for width, stride in layers:
            blocks.append(Block(channels, width, stride))
            channels = width
        self.blocks = nn.Sequential(*blocks)
        self.head = nn.Linear(channels, classes)

    def forward(self, pixels: torch.Tensor) -> torch.Tensor:
        x = (pixels.float() - 128) / 64
        if self.training:
            x = x.contiguous(memory_format=torch.channels_last)
        return self.head(self.blocks(x).mean((2, 3)))
