"""Notices a wrong `--mean` or `--std`, which unlabelled photos would otherwise never show."""

import copy
from typing import TYPE_CHECKING

import numpy as np

from .model import Model

if TYPE_CHECKING:
    from .subject import Subject

COMMON = [
    ([127.5], [127.5]),
    ([123.7, 116.3, 103.5], [58.4, 57.1, 57.4]),
    ([0.0], [255.0]),
    ([0.0], [1.0]),
]
PHOTOS = 192
FIRST_PHOTOS = 24
CLEARLY = 0.02
"""The least gain in sureness, and share of labels changed, that is worth a warning."""


def check(subject: "Subject") -> str | None:
    """A warning, if another common normalisation makes the model clearly surer."""
    model, pixels = subject.model, subject.held_out.pixels[:PHOTOS]
    if model.datatype != "FP32" or model.form.is_tags:
        return None
    first, _ = _sureness(subject, model, pixels[:FIRST_PHOTOS])
    rivals = []
    for mean, std in COMMON:
        other = copy.copy(model)
        other.mean, other.std = mean, std
        if len(mean) <= model.channels:
            gain = _sureness(subject, other, pixels[:FIRST_PHOTOS])[0] - first
            if gain.mean() + 2 * gain.std() / len(gain) ** 0.5 > CLEARLY:
                rivals.append(other)
    if not rivals:
        return None
    given, labels = _sureness(subject, model, pixels)
    better = []
    for other in rivals:
        sureness, other_labels = _sureness(subject, other, pixels)
        gain = sureness - given
        is_clear = gain.mean() > max(CLEARLY, 3 * gain.std() / len(gain) ** 0.5)
        # A model that is given nonsense is often sure of one class for every photo.
        is_varied = len(set(other_labels)) >= 0.9 * len(set(labels))
        if is_clear and is_varied and (other_labels != labels).mean() > CLEARLY:
            better.append((sureness.mean(), other.mean, other.std))
    if not better:
        return None
    sureness, *flags = max(better)
    mean, std = (",".join(f"{value:g}" for value in values) for values in flags)
    return (
        f"warning: the model is clearly surer with `--mean {mean} --std {std}` "
        f"({sureness:.0%}, against {given.mean():.0%})\n"
        "hint: check which it was trained with: the wrong one makes exact answers worse too"
    )


def _sureness(
    subject: "Subject", model: Model, pixels: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """For each photo, the probability of the label that the model gives it once it is moved a
    little; and that label. More contrast makes a model bolder, but not steadier."""
    shift = max(1, model.width // 32)
    moved = np.pad(pixels[..., shift:, shift:], [(0, 0), (0, 0), (0, shift), (0, shift)], "edge")
    scores, again = (np.concatenate(subject.map(model.run, x[:, None])) for x in (pixels, moved))
    shares, labels = model.form.probabilities(np.nan_to_num(scores)), again.argmax(1)
    return shares[np.arange(len(labels)), labels], labels
