"""Makes a rare class count as much as a common one.

A moderation model flags one photo in hundreds. A parity model that never flags any agrees with it
99.6% of the time, and is worse than none.
"""

import math
from functools import cached_property
from statistics import NormalDist

import numpy as np

from .forms import Form

ENOUGH = 10
"""A class counts in full once it has this many photos. With fewer, its figures are mostly noise."""

RARE = 20
"""A class is rare if another is this many times as common."""

MANY_CLASSES = 100
"""So many share their features, and ordinary traffic lacks some of them."""

ENOUGH_STAND_INS = 30
"""If so many rare classes are all kept, it is unlikely that a tenth of those like them are not."""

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

    def uncommon_kept(
        self, rebuilt: np.ndarray, is_random: np.ndarray, is_copy: bool = False
    ) -> float:
        """The same for all classes but the commonest. It assumes that one more photo would have
        been lost, so that a handful of lucky ones prove nothing. The others cannot make up for a
        rare class that is clearly kept less often."""
        counts = np.where(np.arange(len(self.counts)) == self.counts.argmax(), 0, self.counts)
        # Even a copy of the model, if it is in int8, can clip a feature that one class has alone.
        keeps_any_class = is_copy and self._scores.shape[-1] >= MANY_CLASSES
        if not counts.any() or (len(self.unseen) and not keeps_any_class):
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
        """The classes that have no photo, unless enough of those with a few can stand in."""
        if self._stand_ins.any():
            return np.arange(0)
        return np.flatnonzero(self.counts[: self._scores.shape[-1]] == 0)

    @cached_property
    def _clear_cases(self) -> np.ndarray:
        """[photos, classes], for the classes that have too few photos to be judged alone."""
        is_sure = self._form.gap(self._scores).reshape(-1, 1) > SURE
        return self.given & (self.counts < ENOUGH) & is_sure

    @property
    def _stand_ins(self) -> np.ndarray:
        return self._clear_cases & (self._clear_cases.any(0).sum() >= ENOUGH_STAND_INS)

    def _scarce_kept(self, rebuilt: np.ndarray) -> float:
        """The share of the stand-ins that were kept, or 0 if every rare class lost all of its
        clear cases."""
        kept = Classes(self._form, rebuilt).given
        rare = kept[self._clear_cases & (RARE * (self.counts + 1) < self.counts.max())]
        if len(rare) and not rare.any():
            return 0.0
        return float(kept[self._stand_ins].mean()) if self._stand_ins.any() else 1.0

    def _kept(self, rebuilt: np.ndarray) -> np.ndarray:
        return (self.given & Classes(self._form, rebuilt).given).sum(0) / self.counts.clip(1)
