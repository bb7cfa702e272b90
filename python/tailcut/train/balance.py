"""Makes a rare class count as much as a common one.

A moderation model flags one photo in hundreds. A parity model that never flags any agrees with it
99.6% of the time, and is worse than none.
"""

import math
from statistics import NormalDist

import numpy as np

from .forms import Form

ENOUGH = 10
"""A class counts in full once it has this many photos. With fewer, its figures are mostly noise."""

RARE = 20
"""A class is rare if another is this many times as common."""

FEW_CLASSES = 8
"""Of more than these, ordinary traffic lacks some."""

SURE = 0.5
"""With this gap to another answer, a photo is no borderline case."""

DEVIATIONS = 1.96
"""To each side, for 95% confidence."""


def interval(share: float, count: int, deviations: float = DEVIATIONS) -> tuple[float, float]:
    """Wilson's, which unlike the usual one is still wide when a small sample has no miss."""
    extra = deviations**2 / count
    margin = math.sqrt(extra * share * (1 - share) + extra**2 / 4)
    return (share + extra / 2 - margin) / (1 + extra), (share + extra / 2 + margin) / (1 + extra)


class Classes:
    """The classes that the model gave to some photos. For a tagger, having no tag is one more."""

    def __init__(self, form: Form, scores: np.ndarray):
        self._form, tags = form, form.answer(scores).reshape(-1, scores.shape[-1])
        self.given = np.column_stack([tags, ~tags.any(1)]) if form.is_tags else tags
        """[photos, classes]"""
        self.counts = self.given.sum(0)
        self._scores = scores

    @property
    def weights(self) -> np.ndarray:
        """How much each photo counts. They average 1."""
        weights = (self.given / self.counts.clip(ENOUGH)).max(1)
        return weights / weights.mean()

    def balanced(self, rebuilt: np.ndarray) -> float:
        """How often the `rebuilt` scores keep a class, as the mean over the classes."""
        return float(self._kept(rebuilt)[self.counts > 0].mean())

    def uncommon_kept(self, rebuilt: np.ndarray, is_random: np.ndarray) -> float:
        """The same for all classes but the commonest. It assumes that one more photo would have
        been lost, so that a handful of lucky ones prove nothing. The others cannot make up for a
        rare class that is clearly kept less often."""
        counts = np.where(np.arange(len(self.counts)) == self.counts.argmax(), 0, self.counts)
        if not counts.any():
            return 0.0
        kept = self._kept(rebuilt)
        mean = np.average(kept, weights=counts.clip(max=ENOUGH)) * counts.sum() / (counts.sum() + 1)
        usual = self.given[is_random.ravel()].sum(0)
        rare = np.flatnonzero((counts > 0) & (usual < usual[self.counts > 0].mean() / 2))
        # Among many classes, some would look bad by chance.
        deviations = NormalDist().inv_cdf(1 - 0.025 / max(len(rare), 1))
        each = (interval(kept[x], counts[x], deviations)[1] for x in rare)
        return float(min([mean, self._scarce_kept(rebuilt), *each]))

    @property
    def unseen(self) -> np.ndarray:
        """The classes that have no photo, among enough photos to show that they are rare."""
        return np.flatnonzero((self._is_scarce & (self.counts == 0))[: self._scores.shape[-1]])

    @property
    def _is_scarce(self) -> np.ndarray:
        """For each class, whether it is rare, and has too few photos to be judged alone."""
        return (self.counts < ENOUGH) & (RARE * (self.counts + 1) < self.counts.max())

    def _scarce_kept(self, rebuilt: np.ndarray) -> float:
        """Those get no benefit of the doubt. It is 0 if every clear case of theirs was lost, or if
        one of a few classes has no photo at all."""
        classes = self._scores.shape[-1]
        if classes <= FEW_CLASSES and len(self.unseen):
            return 0.0
        is_sure = self._form.gap(self._scores).reshape(-1, 1) > SURE
        kept = Classes(self._form, rebuilt).given[self.given & self._is_scarce & is_sure]
        return float(kept.any() or not len(kept))

    def _kept(self, rebuilt: np.ndarray) -> np.ndarray:
        return (self.given & Classes(self._form, rebuilt).given).sum(0) / self.counts.clip(1)
