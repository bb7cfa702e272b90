"""The codes: what a parity output holds, and how a missing member is got back from it.

`crates/bundle` holds the decoders that serve, and these are their twins. Groups are [G, members].
"""

from dataclasses import dataclass
from functools import cached_property
from typing import ClassVar

import numpy as np
import onnx

from .forms import Form
from .graphs import Graph, Sides

GRIDS = {2: (1, 2), 3: (2, 2), 4: (2, 2), 9: (3, 3)}
"""For each size of group, the rows and columns of tiles that fit in one image."""


@dataclass(frozen=True)
class Code:
    k: int
    classes: int
    form: Form

    name: ClassVar[str]
    output_name: ClassVar[str]
    discounts: ClassVar[tuple[float, ...]] = (0,)
    """The values of `decode`'s `discount` that are worth trying."""

    @property
    def losses_covered(self) -> int:
        return 1

    def spec(self) -> dict:
        """The start of the manifest's `code`."""
        return {"name": self.name, "k": self.k, "losses_covered": self.losses_covered}

    def decode(self, output: np.ndarray, exact: np.ndarray, discount: float) -> np.ndarray:
        """Each member in turn, rebuilt without its own exact output, in the model's own form."""
        raise NotImplementedError


class Published(Code):
    """ParM's design: the parity model learns the sum of the outputs, and the decoder subtracts."""

    output_name = "sum"

    def decode(self, output: np.ndarray, exact: np.ndarray, discount: float) -> np.ndarray:
        return self.form.in_range(output[:, None] - (exact.sum(1, keepdims=True) - exact))


class Sum(Published):
    """The parity query is the mean of the members."""

    name = "sum"


class Tile(Published):
    """The parity query is a mosaic of the members, each shrunk by averaging."""

    name = "tile"


class Stacked(Code):
    """The parity query is a tile of each member, and a network estimates each from its own."""

    def parity_model(self, network: onnx.ModelProto, tile: Sides) -> bytes:
        """`network` takes `pixels`, UINT8 [M, C, h, w], and gives `logits`, [M, classes].

        `tile` is C, h and w, with a name for each that may vary.
        """
        graph = Graph(network)
        is_fixed = all(isinstance(side, int) for side in tile)
        tiles = (
            [-1, *tile] if is_fixed else graph.concat([-1], graph.add("Shape", "parity", start=2))
        )
        graph.replace("pixels", graph.add("Reshape", "parity", tiles))
        groups = graph.add("Shape", "parity", end=1)
        scores = graph.add("Reshape", self._activate(graph), graph.concat(groups, [-1]))
        # However few the members, there is now a 0 for each score of an empty slot, and one more.
        padded = graph.add("Pad", scores, [0, 0, 0, (self.k - 1) * self.classes + 1])
        output, shape = self._arrange(graph, padded)
        return graph.finish(
            ("parity", ["N", "members", *tile]),
            (output, self.output_name, ["N", *shape]),
        ).SerializeToString()

    def _activate(self, graph: Graph) -> str:
        return graph.add(self.form.activation, "logits")

    def _arrange(self, graph: Graph, scores: str) -> tuple[str, tuple[int, ...]]:
        """The parity output and its shape, from all slots' scores end to end."""
        raise NotImplementedError


class Parity(Stacked):
    """Each value of the parity output is the sum of two probabilities, from two members.

    A rebuilt score therefore inherits the error of one sibling's estimate and not of all k - 1,
    and that error concerns another class, so it is no worse when the members look alike.
    """

    name = "parity"
    output_name = "pairs"
    discounts = (0, 3, 30, 300)

    @cached_property
    def places(self) -> np.ndarray:
        """For each slot and class, the value that it is added to.

        The first half of a member's classes have places of their own. Each of the rest shares a
        place with a sibling's, taking the siblings in turn.
        """
        half, classes = (self.classes + 1) // 2, np.arange(self.classes)
        slot, column = np.arange(self.k)[:, None], classes % half
        owner = np.where(classes < half, slot, (slot + 1 + column % (self.k - 1)) % self.k)
        return owner * half + column

    def _arrange(self, graph: Graph, scores: str) -> tuple[str, tuple[int, ...]]:
        # The table of places backwards. An odd class out is added to the last 0.
        half, indices = (self.classes + 1) // 2, np.arange(self.places.size).reshape(self.k, -1)
        terms = np.full((2, self.k * half), indices.size)
        terms[0, self.places[:, :half]] = indices[:, :half]
        terms[1, self.places[:, half:]] = indices[:, half:]
        pairs = graph.add("Gather", scores, terms, axis=1)
        return graph.add("ReduceSum", pairs, [1], keepdims=0), terms.shape[1:]

    def decode(self, output: np.ndarray, exact: np.ndarray, discount: float) -> np.ndarray:
        exact, known = self.form.probabilities(exact), np.zeros_like(output)
        places = self.places[: exact.shape[1]]
        for slot, own in enumerate(places):
            known[:, own] += exact[:, slot]
        siblings = (known[:, places] - exact).clip(0)
        return self.form.scores((output[:, places] - siblings) / (1 + discount * siblings))


class Slots(Stacked):
    """One output for each member. This is a cheap backup model, not an erasure code."""

    name = "slots"
    output_name = "slots"

    @property
    def losses_covered(self) -> int:
        return self.k

    def _activate(self, graph: Graph) -> str:
        return "logits" if self.form.is_logits else super()._activate(graph)

    def _arrange(self, graph: Graph, scores: str) -> tuple[str, tuple[int, ...]]:
        indices = np.arange(self.k * self.classes).reshape(self.k, -1)
        return graph.add("Gather", scores, indices, axis=1), indices.shape

    def decode(self, output: np.ndarray, exact: np.ndarray, discount: float) -> np.ndarray:
        return self.form.in_range(output[:, : exact.shape[1]])


CODES = {code.name: code for code in (Parity, Slots, Tile, Sum)}
