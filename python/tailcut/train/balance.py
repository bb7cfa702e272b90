"""Makes a rare class count as much as a common one.

A moderation model flags one photo in hundreds. A parity model that never flags any agrees with it
99.6% of the time, and is worse than none.
"""

import numpy as np

from .forms import Form

ENOUGH = 10
"""A class counts in full once it has this many photos. With fewer, its figures are mostly noise."""


class Classes:
    """The classes that the model gave to some photos. For a tagger, having no tag is one more."""

    def __init__(self, form: Form, scores: np.ndarray):
        self._form, tags = form, form.answer(scores).reshape(-1, scores.shape[-1])
        self.given = np.column_stack([tags, ~tags.any(1)]) if form.is_tags else tags
        """[photos, classes]"""
        self.counts = self.given.sum(0)

    @property
    def weights(self) -> np.ndarray:
        """How much each photo counts. They average 1."""
        weights = (self.given / self.counts.clip(ENOUGH)).max(1)
        return weights / weights.mean()

    def balanced(self, rebuilt: np.ndarray) -> float:
        """How often the `rebuilt` scores keep a class, as the mean over the classes."""
        return float(self._kept(rebuilt)[self.counts > 0].mean())

    def uncommon_kept(self, rebuilt: np.ndarray) -> float:
        """The same for all classes but the commonest. It assumes that one more photo would have
        been lost, so that a handful of lucky ones prove nothing."""
        counts = np.where(np.arange(len(self.counts)) == self.counts.argmax(), 0, self.counts)
        if not counts.any():
            return 0.0
        kept = np.average(self._kept(rebuilt), weights=counts.clip(max=ENOUGH))
        return float(kept * counts.sum() / (counts.sum() + 1))

    def _kept(self, rebuilt: np.ndarray) -> np.ndarray:
        return (self.given & Classes(self._form, rebuilt).given).sum(0) / self.counts.clip(1)
