"""How a member becomes a tile. `crates/bundle/src/code/window.rs` is the twin that serves."""

from dataclasses import dataclass, replace
from functools import cache

import numpy as np

Sides = tuple[int, int]
"""Height and width."""

ZOOMS = (0.6, 0.7, 0.8, 0.9, 1.0)
"""The shares of each side that a shrunken window may cover."""


@dataclass(frozen=True)
class View:
    """A window of an image, shrunk to a tile. If they are the same size it is a plain crop."""

    tile: Sides
    corner: Sides
    window: Sides

    def __str__(self) -> str:
        tile, window = ("{}x{}".format(*sides) for sides in (self.tile, self.window))
        place = "at row {}, column {}".format(*self.corner)
        return (
            f"a crop of {tile} {place}" if self.is_crop else f"{window} {place}, shrunk to {tile}"
        )

    @property
    def is_crop(self) -> bool:
        return self.tile == self.window

    def spec(self) -> dict:
        return {"tile": list(self.tile), "window": [*self.corner, *self.window]}

    def __call__(self, pixels: np.ndarray) -> np.ndarray:
        """The tiles of UINT8 images, [..., H, W]."""
        (top, left), (height, width) = self.corner, self.window
        if self.is_crop:
            return np.ascontiguousarray(pixels[..., top : top + height, left : left + width])
        down, across = map(stretching, pixels.shape[-2:], self.corner, self.window, self.tile)
        # Most weights are 0, but a product lets other threads run, and picking out rows does not.
        return _whole(np.float32(_whole(down @ np.float32(pixels))) @ across.T)


def _whole(values: np.ndarray) -> np.ndarray:
    return (values + 0.5).clip(0, 255).astype(np.uint8)


@cache
def stretching(side: int, start: int, length: int, count: int) -> np.ndarray:
    """For each new row, Catmull and Rom's weight for each old one."""
    centres = start + (np.arange(count) + 0.5) * length / count - 0.5
    x = np.abs(np.arange(side) - centres[:, None]).clip(max=2)
    weights = np.where(x < 1, (1.5 * x - 2.5) * x * x + 1, ((2.5 - 0.5 * x) * x - 4) * x + 2)
    return np.float32(weights / weights.sum(1, keepdims=True))


class Views:
    """The views of an image that are worth trying.

    Sizes and corners move in steps of a power of two, or of a transformer's patch. A network's
    strides then fall on the same pixels as in the whole image, and its answers change least.
    """

    def __init__(self, image: Sides, patch: int = 1):
        self.image = image
        self.step = patch if patch > 4 else 2 ** max(0, round(np.log2(min(image) / 28)))
        self.whole = View(image, (0, 0), image)

    def tiles(self) -> list[Sides]:
        """From the whole image down to a quarter of each side. No two have the same height."""
        height, width = self.image
        cuts = range(0, height - max(height // 4, 2) + 1, self.step)
        across = (round(cut * width / height / self.step) * self.step for cut in cuts)
        return [(height - y, width - x) for y, x in zip(cuts, across, strict=True) if x < width]

    def central(self, tile: Sides) -> list[View]:
        """Crops near the middle, and windows around it that hold more."""
        margins = np.subtract(self.image, tile) / 2 // self.step * self.step
        crop = View(tile, tuple(margins.astype(int).tolist()), tile)
        views = [self._moved(crop, steps, steps) for steps in range(-2, 4)]
        for zoom in ZOOMS:
            corner = tuple(round(side * (1 - zoom) / 2) for side in self.image)
            window = tuple(side - 2 * cut for side, cut in zip(self.image, corner, strict=True))
            if np.greater(window, tile).all():
                views.append(View(tile, corner, window))
        return list(dict.fromkeys(views))

    def beside(self, view: View) -> list[View]:
        return [self._moved(view, *steps) for steps in ((-2, 0), (2, 0), (0, -2), (0, 2))]

    def _moved(self, view: View, down: int, across: int) -> View:
        corner = np.add(view.corner, np.multiply((down, across), self.step))
        corner = corner.clip(0, np.subtract(self.image, view.window))
        return replace(view, corner=tuple(corner.tolist()))
