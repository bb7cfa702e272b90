"""Narrows each tensor's range until clipping costs the scores as much as finer steps gain.

A range that holds every value wastes most of its steps: on a few peaks, and on what an activation
then ignores. The gradient of the scores says what either error costs (journal 4250).
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import onnx
import torch
from onnx import numpy_helper
from torch import Tensor

from ..graphs import Graph
from .activations import Activation
from .interpreter import Interpreter
from .layers import PRODUCTS, Layer
from .workers import in_workers

PHOTOS = 80
"""At most, spread over all that are given."""
CAUTION = 3
"""Clipping counts so many times, as other photos have other peaks, and all layers err one way."""
NARROWEST = 1 / 16


@dataclass
class Rounding:
    node: onnx.NodeProto
    step: float
    zero: int
    activation: Activation

    def errors(self, values: dict[str, Tensor], gradient: Tensor) -> np.ndarray:
        """A score's squared error from rounding, and from clipping below and above each level.

        The gradient is at the activation's output, since where that is flat its input's gradient
        would make any clipping seem free. Errors are summed before they are squared, since a plain
        part of a photo rounds one way.
        """
        x, y = (values[name].detach() for name in (self.activation.input, self.activation.output))
        if x.ndim == 4 and x.stride(1) == 1:
            x, y, gradient = (tensor.movedim(1, 3) for tensor in (x, y, gradient))
        levels = (x / self.step).round_().clamp_(-self.zero, 255 - self.zero)
        changes = (self.activation(levels * self.step) - y).mul_(gradient)
        rounding = changes.reshape(-1, x.shape[-1]).sum(0).square().sum().item()
        slopes = torch.bincount(levels.add_(self.zero).byte().flatten(), gradient.flatten(), 256)
        table = self.activation((torch.arange(256) - self.zero) * self.step)
        moves = (table[:, None] - table) * slopes
        below, above = (side.sum(1).square().numpy() for side in (moves.tril(), moves.triu()))
        return np.stack([np.full(256, rounding), below, above])

    def narrowed(self, errors: np.ndarray) -> tuple[np.float32, np.uint8]:
        """The step and the zero point with the least error."""
        [rounding, *_], below, above = errors
        lows, highs = np.arange(self.zero + 1)[:, None], np.arange(self.zero, 256)
        shares = (highs - lows) / 255
        total = rounding * shares**2 + CAUTION * (below[lows] + above[highs])
        total[shares < NARROWEST] = np.inf
        best = np.unravel_index(total.argmin(), total.shape)
        low, share = (best[0], shares[best]) if total[best] < total[0, -1] else (0, 1)
        return np.float32(self.step * share), np.uint8(round((self.zero - low) / share))


def narrow_ranges(
    graph: Graph, floats: onnx.ModelProto, tiles: Sequence[np.ndarray], threads: int
) -> None:
    """`graph` is `floats` in the QDQ form, with the same names. Biases keep their old steps."""
    roundings, tiles = _roundings(graph, Graph(floats)), tiles[:: 1 + len(tiles) // (PHOTOS + 1)]
    interpreter, watched = (
        Interpreter.checked(floats, tiles[0][None]),
        {x.node.input[0] for x in roundings},
    )

    def watch(number: int) -> np.ndarray:
        values = interpreter(torch.tensor(tiles[number][None]), {}, watched)
        [scores] = values["logits"]
        # One random mixture of the scores stands for all, and the likely classes count most.
        shares = (scores / scores.std(correction=0)).detach().nan_to_num().softmax(0)
        noise = torch.randn(len(scores), generator=torch.Generator().manual_seed(number))
        outputs = [values[x.activation.output] for x in roundings]
        gradients = torch.autograd.grad(scores @ (shares.sqrt() * noise), outputs)
        return np.stack([x.errors(values, y) for x, y in zip(roundings, gradients, strict=True)])

    errors = np.mean(in_workers(watch, len(tiles), threads), 0) if roundings else []
    for rounding, own in zip(roundings, errors, strict=True):
        for name, value in zip(rounding.node.input[1:], rounding.narrowed(own), strict=True):
            graph.constants[name] = numpy_helper.from_array(np.asarray(value), name)


def _roundings(graph: Graph, floats: Graph) -> list[Rounding]:
    """The first for each range. It is fixed if a bias that is not rounded again rests on it."""
    others = {x.name for x in floats.nodes if x.op_type in PRODUCTS and not Layer.of(floats, x)}
    sources = (graph.maker(x.input[0]) for x in graph.nodes if x.name in others and x.input[2:])
    known = {x.input[1] for x in sources if x and x.op_type == "DequantizeLinear"}
    made, found = {name for node in floats.nodes for name in node.output}, []
    for node in (node for node in graph.nodes if node.op_type == "QuantizeLinear"):
        if node.input[0] in made and node.input[1] not in known:
            step, zero = (np.asarray(graph.value(name)).item() for name in node.input[1:])
            found.append(Rounding(node, step, zero, Activation.after(floats, node.input[0])))
            known.add(node.input[1])
    return found
