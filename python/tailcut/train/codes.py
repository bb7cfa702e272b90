"""The codes: how a group becomes a parity query, and a parity output a missing member.

`crates/bundle` holds the encoders and decoders that serve. These are their twins, written so that
gradients flow through them. Groups are [G, k, ...], and `present` [G, k] marks the filled slots.
"""

import torch.nn.functional as F
from torch import Tensor, nn

from .model import Model
from .networks import Classifier, Layers

GRIDS = {2: (1, 2), 3: (2, 2), 4: (2, 2), 9: (3, 3)}
"""The rows and columns of tiles in the parity query of each group size."""


class Code(nn.Module):
    """As a module, a code is its parity model: (parity query, present) -> parity output."""

    name: str

    def __init__(self, model: Model, k: int, layers: Layers):
        super().__init__()
        self.k, self.shape, self.form = k, model.image_shape, model.form
        self.network = Classifier(model.channels, layers, model.classes)

    def mosaic(self, tiles: Tensor, present: Tensor) -> Tensor:
        """Lays tiles [G * k, C, h, w] out row by row. Unused pixels are 0."""
        (rows, columns), (channels, height, width) = GRIDS[self.k], tiles.shape[1:]
        tiles = tiles.unflatten(0, (-1, self.k)) * present[..., None, None, None]
        grid = F.pad(tiles, (0, 0) * 3 + (0, rows * columns - self.k)).unflatten(1, (rows, columns))
        grid = grid.permute(0, 3, 1, 4, 2, 5).reshape(-1, channels, rows * height, columns * width)
        return F.pad(grid, (0, self.shape[2] - grid.shape[3], 0, self.shape[1] - grid.shape[2]))

    def decode(self, output: Tensor, exact: Tensor, present: Tensor) -> Tensor:
        """Each member as rebuilt from the parity output and the other members' exact outputs."""
        exact = exact * present[..., None]
        return output[:, None] - (exact.sum(1, keepdim=True) - exact)

    def loss(self, members: Tensor, exact: Tensor, present: Tensor) -> Tensor:
        output = self(self.encode(members, present), present)
        return F.mse_loss(output, (exact * present[..., None]).sum(1))


class Sum(Code):
    """ParM's generic code: the parity query is the mean of the members."""

    name = "sum"

    def encode(self, members: Tensor, present: Tensor) -> Tensor:
        total = (members * present[..., None, None, None]).sum(1)
        return round_half_up(total / present.sum(1)[:, None, None, None])

    def forward(self, parity: Tensor, present: Tensor) -> Tensor:
        return self.network(parity) * present.float().sum(1, keepdim=True)


class Tile(Code):
    """ParM's code for images: the parity query is a mosaic of the members, shrunk."""

    name = "tile"

    def encode(self, members: Tensor, present: Tensor) -> Tensor:
        (rows, columns), (_, height, width) = GRIDS[self.k], self.shape
        size = height // rows, width // columns
        tiles = F.adaptive_avg_pool2d(members.flatten(0, 1).float(), size)
        return self.mosaic(round_half_up(tiles), present)

    def forward(self, parity: Tensor, present: Tensor) -> Tensor:
        return self.network(parity) * present.float().sum(1, keepdim=True)


def round_half_up(pixels: Tensor) -> Tensor:
    # The nudge keeps an exact half from falling the wrong way in floating point.
    return (pixels + 0.501).floor()


CODES = {code.name: code for code in (Sum, Tile)}
