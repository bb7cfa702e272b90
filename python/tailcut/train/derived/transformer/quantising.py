"""An encoder's weights as whole numbers, and the scales that go with them (journal 3890)."""

import math

import numpy as np

from ..rounding import covariance, rounded
from .encoder import Encoder, Layer, Linear, Norm, Stem
from .exact import Parameters
from .reading import PANEL
from .writing import LAYER, MOST_HALF, MOST_PIXEL, MOST_SHARE, NORM, SHARPNESS, STEM

LARGEST_GROUP, LARGEST_HIDDEN_GROUP = 1024, 384
"""Of the channels that share a scale within a token. Hidden ones have a few very large values."""
MOST_WEIGHT = 127
MOST_PAIR = 128
"""Of the sum of two neighbouring weights, whose products plain AVX2 adds in 16 bits."""
MOST_SUM = 2**31 - 1
HEADROOM = 2.5
"""Between the largest number that the photos gave, and the one at which attention clips."""


def quantise(
    encoder: Encoder, images: np.ndarray
) -> tuple[list[tuple[str, Parameters]], np.ndarray]:
    """Each block's kind and parameters, and the tokens that the last one gives."""
    blocks, x = [(STEM, _stem(encoder.stem, images))], encoder.stem(images)
    last = [part for part in encoder.parts if isinstance(part, Layer)][-1]
    for part in encoder.parts:
        if isinstance(part, Norm):
            blocks.append((NORM, norm("norm", part)))
            x = part(x)
            continue
        runs = [part.run(image[None]) for image in x]
        seen = {name: np.concatenate([run.pop(name) for run in runs]) for name in list(runs[0])}
        x, kept = seen["output"], encoder.kept if part is last else x.shape[1]
        blocks.append((LAYER, _layer(part, seen) | {"kept": np.array([kept])}))
    return blocks, x


def _stem(stem: Stem, images: np.ndarray) -> Parameters:
    width, channels, side, _ = stem.patches.shape
    down, across = (length // side for length in images.shape[2:])
    weights = stem.patches.reshape(width, -1).T
    gain = MOST_PIXEL / (2 * np.abs(images).max())
    most_total = MOST_SUM // MOST_PIXEL - len(weights)
    sizes = np.abs(weights).clip(1e-20)
    step = np.maximum(sizes.sum(0) / most_total, sizes.max(0) / 32000)
    return {
        "covered": np.array([down * side, across * side]),
        "gain": np.asarray(gain, np.float32),
        "cuts": np.array([-1, channels, down, side, across, side]),
        "rows": np.array([0, down * across, -1]),
        "padding": np.array([0, len(stem.places) - down * across, 0, 0, 0, 0]),
        "weights": (weights / step).round().astype(np.int16),
        "scale": (step / gain).astype(np.float32),
        "places": stem.places,
    }


def _layer(layer: Layer, seen: dict[str, np.ndarray]) -> Parameters:
    most_value = min(MOST_HALF, MOST_SUM // (MOST_SHARE * seen["value"].shape[1]))
    seen = {name: x.reshape(-1, x.shape[-1]) for name, x in seen.items()}
    query_gain, key_gain = (
        MOST_HALF / HEADROOM / _largest(seen[name]).reshape(-1, layer.head).max(1)
        for name in ("query", "key")
    )
    value_gain = most_value / HEADROOM / _largest(seen["value"])
    attention = {
        "query": layer.query.times(query_gain.repeat(layer.head)),
        "key": layer.key.times(key_gain.repeat(layer.head)),
        "value": layer.value.times(value_gain),
        "likeness": _likeness(layer),
    }
    unscaled = np.hstack([layer.query.weights, layer.key.weights, layer.value.weights])
    even_attended = _evening(seen["attended"], layer.mix.weights)
    even_hidden = _evening(seen["hidden"], layer.project.weights)
    # Hidden channels that are always zero fill the last group.
    group = _hidden_group(len(even_hidden))
    more = 0, -len(even_hidden) % group
    expand = Linear(np.pad(layer.expand.weights, [(0, 0), more]), np.pad(layer.expand.bias, more))
    project = Linear(np.pad(layer.project.weights, [more, (0, 0)]), layer.project.bias)
    hidden, even_hidden = np.pad(seen["hidden"], [(0, 0), more]), np.pad(even_hidden, more, "edge")

    floats = {
        "most_value": most_value,
        "heat": (SHARPNESS / query_gain / key_gain).reshape(-1, 1, 1),
        "attended": 1 / value_gain / even_attended / MOST_SHARE,
        "reach": layer.activation.reach,
        "hidden": 1 / even_hidden,
    } | {f"term{n}": term for n, term in enumerate(layer.activation.polynomial)}
    return (
        {name: np.asarray(x, np.float32) for name, x in floats.items()}
        | {"heads": np.array([0, 0, -1, layer.head])}
        | _after_norm(("first", "first"), layer.first_norm, seen["first"], attention, unscaled)
        | _products("mix", {"mix": layer.mix}, seen["attended"], even_attended)
        | _after_norm(
            ("second", "expand"),
            layer.second_norm,
            seen["second"],
            {"expand": expand},
            expand.weights,
        )
        | _products("project", {"project": project}, hidden, even_hidden, group)
    )


def _likeness(layer: Layer) -> Linear:
    """The mean of the heads' keys, as one panel. Only a parity model reads it."""
    mean = np.tile(
        np.eye(layer.head, PANEL, dtype=np.float32), (len(layer.key.bias) // layer.head, 1)
    )
    return Linear(layer.key.weights @ mean, layer.key.bias @ mean)


def _hidden_group(channels: int) -> int:
    """Each group costs about as much time as 16 more channels."""
    groups = range(PANEL, LARGEST_HIDDEN_GROUP + 1, PANEL)
    return min(groups, key=lambda group: math.ceil(channels / group) * (group + 16))


def _largest(x: np.ndarray) -> np.ndarray:
    return np.asarray(np.abs(x).max(0).clip(1e-4))


def _evening(inputs: np.ndarray, weights: np.ndarray) -> np.ndarray:
    """What each input is divided by, and its weights multiplied by, so that neither stands out.

    No input counts as much smaller than the usual one. It may be nearly dead in these photos and
    large in another, where it would then take its whole group's range.
    """
    sizes = _largest(inputs)
    sizes = np.hypot(sizes, np.percentile(sizes, 75) / 2)
    factors = np.sqrt(sizes / _largest(weights.T))
    return np.asarray(factors / np.median(factors), np.float32)


def norm(name: str, given: Norm) -> Parameters:
    values = {"epsilon": given.epsilon, "width": len(given.scale)}
    parts = values | {"scale": given.scale, "shift": given.shift}
    return {f"{name}.{part}": np.asarray(x, np.float32) for part, x in parts.items()}


def _after_norm(
    names: tuple[str, str],
    before: Norm,
    given: np.ndarray,
    readers: dict[str, Linear],
    weights: np.ndarray,
) -> Parameters:
    """The norm also centres and evens its channels, which its readers make up for."""
    mean = given.mean(0)
    even = _evening(given - mean, weights)
    evened = Norm(before.scale / even, (before.shift - mean) / even, before.epsilon)
    readers = {name: Linear(x.weights, x(mean)) for name, x in readers.items()}
    return norm(names[0], evened) | _products(names[1], readers, given - mean, even)


def centred(linear: Linear, given: np.ndarray) -> Parameters:
    """A product that has no norm of ours before it."""
    mean = given.mean(0)
    even, readers = (
        _evening(given - mean, linear.weights),
        {"linear": Linear(linear.weights, linear(mean))},
    )
    return {"mean": mean, "gain": 1 / even} | _products("linear", readers, given - mean, even)


def _products(
    name: str, readers: dict[str, Linear], given: np.ndarray, even: np.ndarray, group: int = 0
) -> Parameters:
    """Of one input, whose rows were `given`. Later weights make up for earlier ones' rounding,
    and the bias for what is left at the mean input."""
    group = group or max(x for x in range(PANEL, LARGEST_GROUP + 1, PANEL) if len(even) % x == 0)
    x = given / even
    mean = x.mean(0)
    spread, found = (
        covariance((x - mean)[None], 1e-6),
        {f"{name}.groups": np.array([0, 0, -1, group])},
    )
    for reader, linear in readers.items():
        weights = (linear.weights * even[:, None]).astype(np.float32)
        least = np.abs(weights[::2] + weights[1::2]).max(0) / MOST_PAIR + 1e-20
        [rows], [scale] = rounded(weights.T[None], spread, least[None], MOST_WEIGHT)
        whole = rows.T
        pairs = whole[::2] + whole[1::2]
        whole[1::2] -= pairs - pairs.clip(-MOST_PAIR, MOST_PAIR)
        bias = linear.bias + mean @ (weights - whole * scale)
        whole = whole.reshape(-1, group, len(scale))
        found |= {
            f"{reader}.weights": whole.astype(np.int8),
            f"{reader}.sums": whole.sum(1, keepdims=True).astype(np.float32),
            f"{reader}.scale": scale.astype(np.float32),
            f"{reader}.bias": bias.astype(np.float32),
        }
    return found
