"""An encoder's parity network in PyTorch, to tune the floats that lie between its whole weights.

It follows `writing.py` and `merging.py` without their rounding. Their graph has no gradients, and
is ten times as slow.
"""

from collections.abc import Callable

import numpy as np
import torch
import torch.nn.functional as F
from torch import Tensor

from . import merging, writing
from .encoder import Activation
from .exact import Parameters

ACTIVATIONS: list[Callable[[Tensor], Tensor]] = [
    F.gelu,
    F.silu,
    F.relu,
    lambda x: x * (1.702 * x).sigmoid(),
]
"""The one that is nearest to a layer's polynomial stands for it."""
PRODUCTS = ("query", "key", "value", "likeness", "mix", "expand", "project")


class Student:
    def __init__(self, blocks: list[tuple[str, Parameters]], precision: torch.dtype):
        self.blocks = [
            _Block(kind, f"tailcut/encoder/{number}/", parameters, precision)
            for number, (kind, parameters) in enumerate(blocks)
            if kind in writing.KINDS
        ]

    def scales(self) -> dict[str, Tensor]:
        """The constants that are worth training, and how far each may have to move."""
        [stem, *rest] = self.blocks
        found = {stem.prefix + "places": stem["places"].std()}
        for block in rest:
            for norm in (x for x in ("first", "second", "norm") if f"{x}.shift" in block.own):
                names = (f"{block.prefix}{norm}.{part}" for part in ("scale", "shift"))
                found |= dict.fromkeys(names, block[f"{norm}.scale"].abs())
        return found

    def __call__(self, pixels: Tensor, changed: dict[str, Tensor], merges: bool = True) -> Tensor:
        """The tokens that the head reads, with `changed` in place of some of the constants."""
        x = counts = pixels
        for block in self.blocks:
            block.changed = changed
            if block.kind == writing.TILES:
                x = block.embed(pixels)
                counts = torch.ones(x.shape[:2])
            elif block.kind == writing.NORM:
                x = block.norm("norm", x)
            else:
                x, counts = block.layer(x, counts, merges and block.kind == writing.MERGING)
        return x


class _Block:
    def __init__(self, kind: str, prefix: str, parameters: Parameters, precision: torch.dtype):
        self.kind, self.prefix, self.precision = kind, prefix, precision
        self.changed: dict[str, Tensor] = {}
        self.own = {
            name: torch.tensor(x) for name, x in parameters.items() if ".weights" not in name
        }
        for name in (name for name in PRODUCTS if f"{name}.weights" in parameters):
            whole = torch.tensor(parameters[f"{name}.weights"]).flatten(0, 1)
            self.own[name] = (whole * self.own[f"{name}.scale"]).to(precision)
        if "reach" in parameters:
            terms = np.array([parameters[f"term{number}"] for number in range(5)])
            x = torch.linspace(-6, 6, 49)
            wanted = Activation(float(parameters["reach"]), terms)(x.numpy())
            self.activation = min(ACTIVATIONS, key=lambda f: np.abs(f(x).numpy() - wanted).max())
            self.own["project"] = (self.own["project"] * self.own["hidden"][:, None]).to(precision)
            self.own["mix"] = (
                self.own["mix"] * self.own["attended"][:, None] * writing.MOST_SHARE
            ).to(precision)

    def __getitem__(self, name: str) -> Tensor:
        return self.changed.get(self.prefix + name, self.own[name])

    def embed(self, pixels: Tensor) -> Tensor:
        side = int(self["side"])
        image = (pixels - self["means"]) * self["gains"] * self["gain"]
        patches = image.unfold(2, side, side).unfold(3, side, side).permute(0, 2, 3, 1, 4, 5)
        x = patches.flatten(3).flatten(1, 2) @ (self["weights"] * self["scale"])
        x, start = F.pad(x, (0, 0, int(self["padding"][1]), 0)), self["starts"][patches.shape[1]]
        return x + self["places"][start : start + x.shape[1]]

    def norm(self, name: str, x: Tensor) -> Tensor:
        scale, shift, epsilon = (self[f"{name}.{part}"] for part in ("scale", "shift", "epsilon"))
        return F.layer_norm(x, x.shape[-1:], scale, shift, float(epsilon))

    def product(self, name: str, x: Tensor) -> Tensor:
        return F.linear(x.to(self.precision), self[name].T, self[f"{name}.bias"].to(self.precision))

    def layer(self, x: Tensor, counts: Tensor, merges: bool) -> tuple[Tensor, Tensor]:
        def heads(name: str, x: Tensor) -> Tensor:
            return (
                self.product(name, x).view(*x.shape[:2], -1, int(self["heads"][-1])).transpose(1, 2)
            )

        normed, kept = self.norm("first", x).to(self.precision), int(self["kept"])
        query = heads("query", normed[:, :kept]) * (self["heat"] / writing.SHARPNESS).to(
            self.precision
        )
        scores = query @ heads("key", normed).mT + counts.log()[:, None, None].to(self.precision)
        shares = scores.softmax(-1)
        attended = (shares @ heads("value", normed)).transpose(1, 2).flatten(2)
        x = x[:, :kept] + self.product("mix", attended)
        if merges:
            weights = self._joins(normed, shares[:, :, 0].float().sum(1)) * counts[:, None]
            counts = weights.sum(2)
            x = weights @ x / counts[..., None]
        hidden = self.activation(self.product("expand", self.norm("second", x)))
        return x + self.product("project", hidden), counts

    @torch.no_grad()
    def _joins(self, normed: Tensor, noticed: Tensor) -> Tensor:
        """[members, tokens that are kept, tokens]"""
        tokens, leading = noticed.shape[1], int(self["leading"])
        kept = min(
            (tokens * int(self["percent"]) // (100 * merging.TILE) + 1) * merging.TILE, tokens
        )
        unit = F.normalize(self.product("likeness", normed).float(), dim=2)
        alike, places = unit @ unit.mT, torch.arange(tokens)
        is_no_rival = (
            (noticed[:, None] < noticed[..., None])
            | (places == places[:, None])
            | (places < leading)
        )
        worth = (1 - alike.masked_fill(is_no_rival, -1).amax(2)) * noticed
        chosen = worth.masked_fill(places < leading, torch.inf).topk(kept)[1].sort()[0][..., None]
        fit = alike.take_along_dim(chosen, 1).masked_fill(chosen < leading, -torch.inf)
        return F.one_hot(fit.masked_fill(chosen == places, torch.inf).argmax(1), kept).mT.float()
