"""How near a quantised model's outputs are to its original's, and how sure a sample makes that."""

import math

import numpy as np

from ..balance import DEVIATIONS, Classes, interval
from ..forms import Form
from ..held_out import Sample
from ..measure import UNCOMMON_FLOOR

FAITHFUL = 0.97
"""A model in int8 that agrees with its original less often than this is worth a warning."""

FAITHFUL_COSINE = 0.99
"""Embeddings whose mean similarity to the original's is below this are worth a warning."""

FAITHFUL_ERROR = 0.25
"""Other outputs are worth a warning if their largest error is over this share of their range."""


class Agreement:
    """For class scores: how often those `found` give the sample's own answer."""

    def __init__(self, sample: Sample, found: np.ndarray, form: Form):
        is_same = form.same_answer(found, sample.exact)[sample.is_random]
        self.mean, self.count = float(is_same.mean()), len(is_same)
        self.interval = interval(self.mean, self.count)
        self.uncommon_kept = Classes(form, sample.exact).uncommon_kept(
            found, sample.is_random, is_copy=True
        )
        self.top1 = [sample.top1(scores.argmax(1)) for scores in (found, sample.exact)]

    def spec(self) -> dict[str, object]:
        return {
            "agreement": round(self.mean, 4),
            "interval": [round(end, 4) for end in self.interval],
            "images": self.count,
        }

    def doubts(self, precision: str) -> list[str]:
        if self.mean >= FAITHFUL and self.uncommon_kept >= UNCOMMON_FLOOR:
            return []
        return [
            f"warning: the model quantises badly: in {precision} it changes {1 - self.mean:.1%} "
            f"of its answers, and can be relied on to keep {self.uncommon_kept:.0%} of the less "
            "common ones\nhint: compare its accuracy on labelled photos before you serve it"
        ]

    def __str__(self) -> str:
        (low, high), (after, before) = self.interval, self.top1
        lines = [
            f"It has the original's answer for {self.mean:.1%} of {self.count} images that had no "
            f"part in making it ({low:.1%} to {high:.1%}, with 95% confidence)."
        ]
        if before is not None:
            lines.append(f"It is right on {after:.1%} of them, and the original on {before:.1%}.")
        return "\n".join([*lines, "A rollout with `--mirror` compares them on your traffic."])


class Similarity:
    """For embeddings: the cosine between each one `found` and the sample's own."""

    def __init__(self, sample: Sample, found: np.ndarray):
        ours, theirs = (
            rows / np.linalg.norm(rows, axis=1, keepdims=True).clip(1e-30)
            for rows in (found, sample.exact)
        )
        cosines = (ours * theirs).sum(1)
        self.mean, self.count = float(cosines.mean()), len(cosines)
        self.worst = float(cosines.min())
        # A cosine is blind to length, and so to all of a single rating but its sign.
        self.error = float(np.abs(found - sample.exact).max() / np.ptp(sample.exact))
        self.margin = DEVIATIONS * float(cosines.std(ddof=1)) / math.sqrt(self.count)

    def spec(self) -> dict[str, object]:
        return {
            "cosine": round(self.mean, 4),
            "interval": [round(self.mean + side * self.margin, 4) for side in (-1, 1)],
            "images": self.count,
        }

    def doubts(self, precision: str) -> list[str]:
        if self.mean >= FAITHFUL_COSINE and self.error <= FAITHFUL_ERROR:
            return []
        return [
            f"warning: the model quantises badly: in {precision} its embeddings have a similarity "
            f"of {self.mean:.3f}, and errors of up to {self.error:.0%} of their range\n"
            "hint: compare what your searches find before you serve it"
        ]

    def __str__(self) -> str:
        return (
            f"On {self.count} images that had no part in making it, the cosine similarity of its "
            f"embeddings to the original's is {self.mean:.4f} on average (within "
            f"{self.margin:.4f}, with 95% confidence), and {self.worst:.4f} at worst. "
            f"No value is off by more than {self.error:.1%} of their range."
        )
