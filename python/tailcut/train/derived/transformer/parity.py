"""A quantised encoder as a parity model's network, which takes smaller tiles and merges tokens."""

from collections.abc import Iterator

import numpy as np
import onnx

from ...model import Model
from .. import network as networks
from ..views import Views, stretching
from . import merging, writing
from .encoder import Encoder, Stem
from .exact import Parameters

PERCENT_KEPT = [100, 100, 100, 85, 85, 80, 70, 70, 60, 70, 60, 100]
"""By each twelfth of the layers. Early tokens are too alike to merge well (journal 3894)."""


def network(
    encoder: Encoder, served: list[tuple[str, Parameters]], model: Model
) -> onnx.ModelProto:
    """From `pixels` to `logits`. The encoder's head must read only tokens that have no patch."""
    proto = writing.write(encoder, blocks(encoder, served, model))
    graph, image, logits = networks.opened(proto, model)
    graph.replace(image, "pixels")
    return networks.finish(graph, logits)


def is_possible(encoder: Encoder, model: Model) -> bool:
    return encoder.kept <= _leading(encoder.stem, model) < merging.TILE


def _leading(stem: Stem, model: Model) -> int:
    return len(stem.places) - int((model.height // stem.side) * (model.width // stem.side))


def blocks(
    encoder: Encoder, served: list[tuple[str, Parameters]], model: Model
) -> Iterator[tuple[str, Parameters]]:
    layers = [parameters for kind, parameters in served if kind == writing.LAYER]
    percents = iter([PERCENT_KEPT[12 * (n + 1) // len(layers) - 1] for n in range(len(layers))])
    counts = np.arange(len(encoder.stem.places) + 1).clip(1)
    shared = {
        "biases": (writing.SHARPNESS * np.log(counts)).astype(np.float32),
        "leading": np.array([_leading(encoder.stem, model)]),
    }
    for kind, parameters in served:
        if kind == writing.STEM:
            yield writing.TILES, parameters | _tiles(encoder.stem, model)
        elif kind == writing.LAYER:
            percent = next(percents)
            kind = writing.MERGING if percent < 100 else kind
            yield kind, parameters | shared | {"percent": np.array([percent])}
        else:
            yield kind, parameters


def _tiles(stem: Stem, model: Model) -> Parameters:
    """Each size of tile has the places of the whole image, stretched over its own patches."""
    leading, places = np.split(stem.places, [_leading(stem, model)])
    grid = model.height // stem.side, model.width // stem.side
    starts, tables = np.zeros(grid[0] + 1, np.int64), [leading[:0]]
    for tile in Views((model.height, model.width), stem.side).tiles():
        down, across = (
            stretching(n, 0, n, x // stem.side) for n, x in zip(grid, tile, strict=True)
        )
        stretched = np.einsum(
            "ya,xb,abc->yxc", down, across, places.reshape(*grid, -1), optimize=True
        )
        starts[len(down)] = sum(map(len, tables))
        tables += [leading, stretched.reshape(-1, places.shape[1])]
    return {
        "side": np.array([stem.side]),
        "means": np.array(model.mean, np.float32).reshape(-1, 1, 1),
        "gains": 1 / np.array(model.std, np.float32).reshape(-1, 1, 1),
        "starts": starts,
        "places": np.concatenate(tables),
    }
