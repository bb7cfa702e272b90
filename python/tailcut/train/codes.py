"""The codes: how a group becomes a parity query, and a parity output a missing member.

`crates/bundle` holds the encoders and decoders that serve. These are their twins, written so that
gradients flow through them. Groups are [G, k, ...], and `present` [G, k] marks the filled slots.
"""

from dataclasses import dataclass

import torch
import torch.nn.functional as F
from torch import Tensor, nn

from .forms import Form
from .networks import Classifier, Layers, Shape

GRIDS = {2: (1, 2), 3: (2, 2), 4: (2, 2), 9: (3, 3)}
"""The rows and columns of tiles in the parity query of each group size."""


@dataclass(frozen=True)
class Task:
    """All that a code knows of the model that it stands in for."""

    shape: Shape
    classes: int
    form: Form
    temperature: float = 1.0
    """Softens the model's outputs until its second and third choices are worth learning from."""


class Code(nn.Module):
    """As a module, a code is its parity model: (parity query, present) -> parity output."""

    name: str
    output_name: str
    losses_covered = 1

    def __init__(self, task: Task, k: int, layers: Layers):
        super().__init__()
        self.task, self.k = task, k
        self.network = Classifier(self.view(task, k)[1], layers, task.classes)

    @classmethod
    def view(cls, task: Task, k: int) -> tuple[int, Shape]:
        """How many images the network sees in one parity query, and their shape."""
        return 1, task.shape

    def encode(self, members: Tensor, present: Tensor) -> Tensor:
        raise NotImplementedError

    def decode(self, output: Tensor, exact: Tensor, present: Tensor) -> Tensor:
        """Each member in turn, rebuilt without its own exact output, in the model's own form."""
        raise NotImplementedError

    def loss(self, members: Tensor, exact: Tensor, present: Tensor) -> Tensor:
        raise NotImplementedError

    def spec(self) -> dict:
        """The manifest's `code`."""
        return {"name": self.name, "k": self.k, "losses_covered": self.losses_covered}

    def mosaic(self, tiles: Tensor, present: Tensor) -> Tensor:
        """Lays tiles [G * k, C, h, w] out row by row. Unused pixels are 0."""
        (rows, columns), (channels, height, width) = GRIDS[self.k], tiles.shape[1:]
        tiles = tiles.unflatten(0, (-1, self.k)) * present[..., None, None, None]
        grid = F.pad(tiles, (0, 0) * 3 + (0, rows * columns - self.k)).unflatten(1, (rows, columns))
        grid = grid.permute(0, 3, 1, 4, 2, 5).reshape(-1, channels, rows * height, columns * width)
        _, full_height, full_width = self.task.shape
        return F.pad(grid, (0, full_width - grid.shape[3], 0, full_height - grid.shape[2]))


def tile_size(task: Task, k: int) -> tuple[int, int]:
    (rows, columns), (_, height, width) = GRIDS[k], task.shape
    return height // rows, width // columns


class Published(Code):
    """ParM's design: the parity model learns the sum of the outputs, and the decoder subtracts."""

    output_name = "sum"

    def forward(self, parity: Tensor, present: Tensor) -> Tensor:
        return self.network(parity) * present.float().sum(1, keepdim=True)

    def decode(self, output: Tensor, exact: Tensor, present: Tensor) -> Tensor:
        exact = exact * present[..., None]
        rest = output[:, None] - (exact.sum(1, keepdim=True) - exact)
        return torch.from_numpy(self.task.form.in_range(rest))

    def loss(self, members: Tensor, exact: Tensor, present: Tensor) -> Tensor:
        output = self(self.encode(members, present), present)
        return F.mse_loss(output, (exact * present[..., None]).sum(1))


class Sum(Published):
    """The parity query is the mean of the members."""

    name = "sum"

    def encode(self, members: Tensor, present: Tensor) -> Tensor:
        total = (members * present[..., None, None, None]).sum(1)
        return _round_mean(total / present.sum(1)[:, None, None, None])


class Tile(Published):
    """The parity query is a mosaic of the members, each shrunk by averaging."""

    name = "tile"

    def encode(self, members: Tensor, present: Tensor) -> Tensor:
        tiles = F.adaptive_avg_pool2d(members.flatten(0, 1).float(), tile_size(self.task, self.k))
        return self.mosaic(_round_mean(tiles), present)


def _round_mean(pixels: Tensor) -> Tensor:
    # The nudge keeps an exact half from falling the wrong way in floating point.
    return (pixels + 0.501).floor()


class Filter(nn.Module):
    """A learned way to shrink a member to a tile: one strided convolution.

    Its weights are whole numbers of 1/1024ths, so that every machine computes the same pixels.
    """

    SCALE = 1024

    def __init__(self, channels: int, stride: tuple[int, int]):
        super().__init__()
        self.stride = rows, columns = stride
        # It starts as an average at half contrast, which leaves room to sharpen without clipping.
        average = torch.eye(channels)[..., None, None].expand(-1, -1, rows, columns)
        self.weight = nn.Parameter(F.pad(average / (2 * rows * columns), (1, 1, 1, 1)))
        self.brightness = nn.Parameter(torch.zeros(channels))

    def whole_numbers(self) -> tuple[Tensor, Tensor]:
        weight = _round_through(self.weight * self.SCALE)
        # Tied to the weights, the bias keeps mid-grey where it is however they move.
        bias = (128 + 64 * self.brightness) * self.SCALE - 128 * weight.sum((1, 2, 3))
        return weight, _round_through(bias)

    def forward(self, pixels: Tensor) -> Tensor:
        pixels = pixels.contiguous(memory_format=torch.channels_last).float()
        tiles = F.conv2d(pixels, *self.whole_numbers(), self.stride, padding=1) / self.SCALE
        return _round_through(tiles.clamp(0, 255))


def _round_through(x: Tensor) -> Tensor:
    """Rounds half up, and lets the gradient pass as if it had not."""
    return (x + 0.5).floor().detach() + (x - x.detach())


class Learned(Code):
    """A mosaic of filtered members, and a network that estimates each from its own tile."""

    def __init__(self, task: Task, k: int, layers: Layers):
        super().__init__(task, k, layers)
        self.filter = Filter(task.shape[0], GRIDS[k])

    @classmethod
    def view(cls, task: Task, k: int) -> tuple[int, Shape]:
        return k, (task.shape[0], *tile_size(task, k))

    def encode(self, members: Tensor, present: Tensor) -> Tensor:
        return self.mosaic(self.filter(members.flatten(0, 1)), present)

    def estimate(self, parity: Tensor) -> Tensor:
        """Logits [G * k, classes] for the tiles of a mosaic."""
        (rows, columns), (height, width) = GRIDS[self.k], tile_size(self.task, self.k)
        channels = self.task.shape[0]
        if (rows * height, columns * width) != self.task.shape[1:]:
            parity = parity[..., : rows * height, : columns * width]
        tiles = parity.reshape(-1, channels, rows, height, columns, width).permute(0, 2, 4, 1, 3, 5)
        if rows * columns != self.k:
            tiles = tiles.reshape(-1, rows * columns, channels, height, width)[:, : self.k]
        return self.network(tiles.reshape(-1, channels, height, width))

    def loss(self, members: Tensor, exact: Tensor, present: Tensor) -> Tensor:
        # No tile sees another, so partial and one-class groups need no training of their own.
        estimate = self.network(self.filter(members.flatten(0, 1)))
        return self.task.form.loss(estimate, exact.flatten(0, 1), self.task.temperature)

    def spec(self) -> dict:
        weights, bias = (x.flatten().int().tolist() for x in self.filter.whole_numbers())
        return super().spec() | {"filter": {"weights": weights, "bias": bias}}


class Parity(Learned):
    """Each value of the parity output is the sum of two probabilities, from two members.

    A rebuilt score therefore inherits the error of one sibling's estimate and not of all k - 1,
    and that error concerns another class, so it is no worse when the members look alike.
    """

    name = "parity"
    output_name = "pairs"

    def __init__(self, task: Task, k: int, layers: Layers):
        super().__init__(task, k, layers)
        # The first half of a member's classes have places of their own. Each of the rest shares
        # a place with a sibling's, taking the siblings in turn.
        half = (task.classes + 1) // 2
        slot, column = torch.arange(k)[:, None], torch.arange(task.classes) % half
        owner = torch.where(
            torch.arange(task.classes) < half, slot, (slot + 1 + column % (k - 1)) % k
        )
        self.register_buffer("places", owner * half + column, persistent=False)

        # The same table backwards: the two scores in each place. An odd class out is added to 0.
        terms = torch.full((2, k * half), k * task.classes)
        scores = torch.arange(k * task.classes).view(k, -1)
        terms[0, self.places[:, :half]] = scores[:, :half]
        terms[1, self.places[:, half:]] = scores[:, half:]
        self.register_buffer("terms", terms, persistent=False)

    def pair_up(self, probabilities: Tensor, present: Tensor) -> Tensor:
        scores = probabilities * present.reshape(-1, 1).float()
        scores = scores.reshape(-1, self.k * self.task.classes)
        if self.task.classes % 2:
            scores = F.pad(scores, (0, 1))
        return scores[:, self.terms].sum(1)

    def forward(self, parity: Tensor, present: Tensor) -> Tensor:
        return self.pair_up(self.task.form.activate(self.estimate(parity)), present)

    def decode(self, output: Tensor, exact: Tensor, present: Tensor) -> Tensor:
        exact = torch.from_numpy(self.task.form.probabilities(exact))
        # Taking away all members and putting one back leaves the siblings taken away.
        rest = (output - self.pair_up(exact.flatten(0, 1), present))[:, self.places] + exact
        return torch.from_numpy(self.task.form.scores(rest))


class Slots(Learned):
    """One output for each member. This is a cheap backup model, not an erasure code."""

    name = "slots"
    output_name = "slots"

    @property
    def losses_covered(self) -> int:
        return self.k

    def forward(self, parity: Tensor, present: Tensor) -> Tensor:
        scores = self.estimate(parity)
        if not self.task.form.is_logits:
            scores = self.task.form.activate(scores)
        return (scores * present.reshape(-1, 1).float()).reshape(-1, self.k, self.task.classes)

    def decode(self, output: Tensor, exact: Tensor, present: Tensor) -> Tensor:
        return output


CODES = {code.name: code for code in (Parity, Slots, Tile, Sum)}
