"""A network and its encoder for each code, written so that gradients flow through both.

`crates/bundle` holds the encoders that serve, and these are their twins. Groups are [G, k, ...],
and `present` [G, k] marks the filled slots.
"""

from dataclasses import dataclass

import numpy as np
import onnx
import torch
import torch.nn.functional as F
from torch import Tensor, nn

from ..codes import GRIDS, Code
from ..graphs import Graph
from ..job import Size
from ..model import Feed
from .networks import MEAN, SPREAD, Classifier, Layers, Shape, classifier_multiply_adds, to_onnx


@dataclass(frozen=True)
class Task:
    """All that a student knows of the model that it stands in for."""

    code: Code
    shape: Shape
    temperature: float = 1.0
    """Softens the model's outputs until its second and third choices are worth learning from."""

    @property
    def tile(self) -> tuple[int, int]:
        (rows, columns), (_, height, width) = GRIDS[self.code.k], self.shape
        return height // rows, width // columns


class Student(nn.Module):
    def __init__(self, task: Task, layers: Layers):
        super().__init__()
        self.task, self.k, self.layers = task, task.code.k, layers
        self.network = Classifier(self.view(task, self.k)[1], layers, task.code.classes)

    @classmethod
    def view(cls, task: Task, members: int) -> tuple[int, Shape]:
        """How many images the network sees in one parity query, and their shape."""
        raise NotImplementedError

    def loss(self, members: Tensor, exact: Tensor, present: Tensor) -> Tensor:
        raise NotImplementedError

    def encode(self, members: np.ndarray) -> Feed:
        """The parity queries of groups that all have the same number of members."""
        raise NotImplementedError

    def onnx(self) -> bytes:
        """The parity model."""
        raise NotImplementedError

    def spec(self) -> dict:
        """What it adds to the manifest's `code`."""
        return {}

    def geometry(self) -> dict:
        """What it adds to each size there."""
        return {}

    def sizes(self) -> list[Size]:
        def size(members: int) -> Size:
            images, shape = self.view(self.task, members)
            each = classifier_multiply_adds(shape, self.layers, self.task.code.classes)
            return Size(members, self.encode, self.geometry(), images * each)

        return [size(members) for members in range(self.k, 0, -1)]


class Published(Student):
    """ParM's: one image of the model's size for the whole group, and the sum of their outputs."""

    @classmethod
    def view(cls, task: Task, members: int) -> tuple[int, Shape]:
        return 1, task.shape

    def combine(self, members: Tensor, present: Tensor) -> Tensor:
        raise NotImplementedError

    def forward(self, parity: Tensor, present: Tensor) -> Tensor:
        return self.network(parity) * present.float().sum(1, keepdim=True)

    def loss(self, members: Tensor, exact: Tensor, present: Tensor) -> Tensor:
        output = self(self.combine(members, present), present)
        return F.mse_loss(output, (exact * present[..., None]).sum(1))

    def encode(self, members: np.ndarray) -> Feed:
        slots = np.arange(self.k)
        present = np.tile(slots < members.shape[1], (len(members), 1))
        members = torch.tensor(members[:, slots % members.shape[1]])
        parity = self.combine(members, torch.from_numpy(present).float())
        return {"parity": parity.byte().numpy(), "present": present.astype(np.uint8)}

    def onnx(self) -> bytes:
        feed = self.encode(np.zeros((1, 1, *self.task.shape), np.uint8))
        return to_onnx(self, feed, self.task.code.output_name)


class Sum(Published):
    """The parity query is the mean of the members."""

    def combine(self, members: Tensor, present: Tensor) -> Tensor:
        total = (members * present[..., None, None, None]).sum(1)
        return _round_mean(total / present.sum(1)[:, None, None, None])


class Tile(Published):
    """The parity query is a mosaic of the members, each shrunk by averaging."""

    def combine(self, members: Tensor, present: Tensor) -> Tensor:
        tiles = _round_mean(F.adaptive_avg_pool2d(members.flatten(0, 1).float(), self.task.tile))
        (rows, columns), (channels, height, width) = GRIDS[self.k], tiles.shape[1:]
        tiles = tiles.unflatten(0, (-1, self.k)) * present[..., None, None, None]
        grid = F.pad(tiles, (0, 0) * 3 + (0, rows * columns - self.k)).unflatten(1, (rows, columns))
        grid = grid.permute(0, 3, 1, 4, 2, 5).reshape(-1, channels, rows * height, columns * width)
        _, full_height, full_width = self.task.shape
        return F.pad(grid, (0, full_width - grid.shape[3], 0, full_height - grid.shape[2]))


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


class Learned(Student):
    """A filter that shrinks each member to a tile, and a network that estimates it from that."""

    def __init__(self, task: Task, layers: Layers):
        super().__init__(task, layers)
        self.filter = Filter(task.shape[0], GRIDS[self.k])

    @classmethod
    def view(cls, task: Task, members: int) -> tuple[int, Shape]:
        return members, (task.shape[0], *task.tile)

    def loss(self, members: Tensor, exact: Tensor, present: Tensor) -> Tensor:
        # No tile sees another, so partial and one-class groups need no training of their own.
        estimate = self.network(self.filter(members.flatten(0, 1)))
        return self.task.code.form.loss(estimate, exact.flatten(0, 1), self.task.temperature)

    @torch.no_grad()
    def encode(self, members: np.ndarray) -> Feed:
        tiles = self.filter(torch.tensor(members).flatten(0, 1))
        return {"parity": tiles.unflatten(0, members.shape[:2]).byte().contiguous().numpy()}

    def onnx(self) -> bytes:
        shape = self.view(self.task, 1)[1]
        exported = to_onnx(self.network, {"pixels": np.zeros((1, *shape), np.uint8)}, "logits")
        graph = Graph(onnx.load_from_string(exported))
        # One operator in place of three. At this scale each is 3% of the whole time.
        normalised = graph.add("DequantizeLinear", "pixels", np.float32(1 / SPREAD), np.uint8(MEAN))
        next(node for node in graph.nodes if node.op_type == "Conv").input[0] = normalised
        network = graph.finish(("pixels", ["M", *shape]), ("logits", "logits", ["M", "classes"]))
        return self.task.code.parity_model(network, shape)

    def spec(self) -> dict:
        weights, bias = (x.flatten().int().tolist() for x in self.filter.whole_numbers())
        return {"filter": {"weights": weights, "bias": bias}}

    def geometry(self) -> dict:
        return {"tile": list(self.task.tile)}


STUDENTS: dict[str, type[Student]] = {"parity": Learned, "slots": Learned, "tile": Tile, "sum": Sum}
