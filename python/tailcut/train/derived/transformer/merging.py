"""Merging a parity model's tokens, so that its later layers have fewer (journal 3894).

The tokens that are kept get much of the first token's attention, and are unlike any that gets more.
Each of the others joins the one that it is most like. Likeness is by the mean of the heads' keys,
and merged tokens keep their patches' weight in attention, as in ToMe (Bolya and others, 2023).
"""

import numpy as np
from onnx import TensorProto

from . import exact
from .exact import Block, Rounded

UNIT = 1024.0
"""The length of a token's likeness, in whole numbers."""
TILE = 6
"""The kernels multiply so many tokens together."""
HUGE = float(np.finfo(np.float32).max)


def merge(
    b: Block, stream: tuple[str, str], attention: tuple[str, str], normed: Rounded
) -> tuple[str, str]:
    """Takes and returns the tokens and their counts. `attention` is the shares and their gains."""
    x, counts = stream
    tokens = b("Shape", counts, start=1)
    tiles = b("Add", b("Div", b("Mul", tokens, b["percent"]), [100 * TILE]), [1])
    kept = b("Min", b("Mul", tiles, [TILE]), tokens)
    places, slots = (b("Range", 0, b("Squeeze", count), 1) for count in (tokens, kept))

    similarities = _similarities(b, exact.product(b, "likeness", normed))
    shares, gains = (exact.to_floats(b, b("Gather", part, 0, axis=2)) for part in attention)
    noticed = exact.add_up(b, b("Mul", shares, gains), 1)
    chosen = b.top(b.top(_worth(b, similarities, noticed, places), kept, 1)[1], kept, 0)[0]
    chosen = b("Unsqueeze", chosen, [2])

    is_itself = b("Equal", chosen, places)
    fit = exact.whole_product(b, is_itself, similarities)
    fit = b("Where", is_itself, HUGE, b("Where", b("Less", chosen, b["leading"]), -HUGE, fit))
    joins = b("Equal", b("Unsqueeze", slots, [1]), b("ArgMax", fit, axis=1))
    weights = b("Mul", b("Cast", joins, to=TensorProto.FLOAT), b("Unsqueeze", counts, [1]))
    b("ReduceSum", weights, [2], keepdims=0)
    counts = b.end(b["counts"])
    return b("Div", exact.whole_product(b, weights, x), b("Unsqueeze", counts, [2])), counts


def _similarities(b: Block, likeness: str) -> str:
    length = b("Sqrt", b("Max", exact.add_up(b, b("Mul", likeness, likeness), 2), 1e-12))
    unit = b("Round", b("Mul", likeness, b("Unsqueeze", b("Div", UNIT, length), [2])))
    return exact.whole_product(b, unit, b("Transpose", unit, perm=[0, 2, 1]))


def _worth(b: Block, similarities: str, noticed: str, places: str) -> str:
    is_leading = b("Less", places, b["leading"])
    is_exempt = b("Or", b("Equal", b("Unsqueeze", places, [1]), places), is_leading)
    gets_less = b("Less", b("Unsqueeze", noticed, [1]), b("Unsqueeze", noticed, [2]))
    rivals = b("Where", b("Or", is_exempt, gets_less), -(UNIT**2), similarities)
    nearest = b("Max", b("ReduceMax", rivals, [2], keepdims=0), -(UNIT**2))
    return b("Where", is_leading, HUGE, b("Mul", b("Sub", UNIT**2, nearest), noticed))
