"""The stream of training groups: images, lightly altered, with the model's outputs for them."""

from dataclasses import dataclass

import numpy as np
import torch

from ..images import Images
from ..model import Model

Batch = tuple[torch.Tensor, torch.Tensor, torch.Tensor]
"""Members [G, k, C, H, W], their exact outputs [G, k, classes], and `present` [G, k]."""


@dataclass
class Groups:
    model: Model
    images: Images
    indices: np.ndarray
    k: int
    seed: int

    def batch(self, step: int) -> Batch:
        """Depends only on the seed and the step, so a resumed run sees what it would have seen."""
        random = np.random.default_rng([self.seed, step])
        groups = (256 if self.model.is_small else 64) // self.k
        pixels, _ = self.images.read(random.choice(self.indices, groups * self.k))
        # Repeats stand in for any that could not be read.
        pixels = np.resize(pixels, (groups * self.k, *self.images.shape))
        # Some stay as they are: real images are often centred, and a filter can make use of that.
        altered = random.random(len(pixels)) < 0.7
        pixels[altered] = augment(pixels[altered], random)
        # One image that the model fails on must not turn every weight to NaN.
        exact = np.nan_to_num(self.model.run(pixels), posinf=0, neginf=0)

        # A parity model that never saw a partial group collapses on one.
        sizes = np.where(random.random(groups) < 0.25, random.integers(1, self.k, groups), self.k)
        present = np.arange(self.k) < sizes[:, None]
        return (
            torch.from_numpy(pixels).unflatten(0, (groups, self.k)),
            torch.from_numpy(exact).unflatten(0, (groups, self.k)),
            torch.from_numpy(present).float(),
        )


def augment(pixels: np.ndarray, random: np.random.Generator) -> np.ndarray:
    """Shifts and mirrors. The model labels the result, so no change can make a label wrong."""
    n, _, height, width = pixels.shape
    shift = max(1, min(height, width) // 16)
    padded = np.pad(pixels, ((0, 0), (0, 0), (shift, shift), (shift, shift)), "edge")
    windows = np.lib.stride_tricks.sliding_window_view(padded, (height, width), (2, 3))
    down, across = random.integers(2 * shift + 1, size=(2, n))
    pixels = windows[np.arange(n), :, down, across]
    mirrored = random.random(n) < 0.5
    pixels[mirrored] = pixels[mirrored, :, :, ::-1]
    return pixels
