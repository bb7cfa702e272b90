"""What a model's scores mean. Everything that differs between a classifier and a tagger is here.

`crates/bundle/src/scores.rs` is the twin that serves. Classes are the last axis. Only `activate`
and `loss` take PyTorch's tensors, so that this module needs no PyTorch.
"""

from __future__ import annotations

from dataclasses import dataclass, replace
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import ArrayLike

if TYPE_CHECKING:
    from torch import Tensor

FORMS = ("logits", "probabilities", "tag-logits", "tag-probabilities")

FLOOR = 1e-6
"""How near a rebuilt probability may come to certainty, so that it has a logit."""


@dataclass(frozen=True)
class Form:
    """A classifier picks one class, by softmax. A tagger decides each class alone, by a sigmoid."""

    name: str
    threshold: float = 0.5
    """The least probability at which a photo has a tag."""
    may_be_tags: bool = False
    """The logits may be a classifier's or a tagger's. Their answer is the top class, and an
    estimate of them must keep both their order and their level."""

    def __str__(self) -> str:
        return self.name

    @property
    def is_tags(self) -> bool:
        return self.name.startswith("tag-")

    @property
    def is_logits(self) -> bool:
        return self.name.endswith("logits")

    @property
    def activation(self) -> str:
        """The ONNX operator that turns logits into probabilities."""
        return "Sigmoid" if self.is_tags else "Softmax"

    @property
    def as_logits(self) -> Form:
        return replace(self, name=self.name.replace("probabilities", "logits"))

    def spec(self) -> dict:
        """Its fields in the manifest's `output`."""
        if self.may_be_tags:
            return {"form": self.name, "may_be_tags": True}
        return {"form": self.name} | ({"threshold": self.threshold} if self.is_tags else {})

    def probabilities(self, scores: ArrayLike) -> np.ndarray:
        scores = np.asarray(scores)
        if self.is_tags:
            return np.exp(-np.logaddexp(0, -scores)) if self.is_logits else scores.clip(0, 1)
        top = scores.max(-1, keepdims=True)
        shares = np.exp(scores - top)
        if not self.is_logits:
            # Rebuilt probabilities can be negative, even all of them. Softmax keeps their order.
            shares = np.where(top > 0, scores.clip(0), shares)
        return shares / shares.sum(-1, keepdims=True)

    def scores(self, probabilities: ArrayLike) -> np.ndarray:
        """Estimated probabilities, which may be out of range, as the model would give them."""
        shares = np.asarray(probabilities).clip(FLOOR, 1 - FLOOR if self.is_tags else None)
        if not self.is_tags:
            shares = shares / shares.sum(-1, keepdims=True)
        return self._logits(shares) if self.is_logits else shares

    def in_range(self, scores: ArrayLike) -> np.ndarray:
        """Rebuilt scores, moved to where the model's own could lie."""
        return np.asarray(scores) if self.is_logits else self.probabilities(scores)

    def logits(self, scores: ArrayLike) -> np.ndarray:
        scores = np.asarray(scores)
        return scores if self.is_logits else self._logits(scores)

    def _logits(self, shares: np.ndarray) -> np.ndarray:
        logs = np.log(shares.clip(1e-30))
        return logs - np.log((1 - shares).clip(FLOOR / 16)) if self.is_tags else logs

    def answer(self, scores: ArrayLike) -> np.ndarray:
        """A mask of the classes that the scores name: the top one, or the set of tags."""
        scores = np.asarray(scores)
        if self.is_tags:
            return self.probabilities(scores) >= self.threshold
        return np.arange(scores.shape[-1]) == scores.argmax(-1)[..., None]

    def same_answer(self, first: ArrayLike, second: ArrayLike) -> np.ndarray:
        return (self.answer(first) == self.answer(second)).all(-1)

    def gap(self, scores: ArrayLike) -> np.ndarray:
        """How far the scores are from giving another answer, from 0 to 1."""
        shares = self.probabilities(scores)
        if self.is_tags:
            above = shares - self.threshold
            return np.maximum(above / (1 - self.threshold), -above / self.threshold).min(-1)
        tops = np.partition(shares, -2)
        return tops[..., -1] - tops[..., -2]

    def divergence(self, logits: np.ndarray, exact: ArrayLike) -> np.ndarray:
        """How far each row of estimated `logits` is from the model's `exact` scores."""
        wanted, found = self.probabilities(exact), self.as_logits.probabilities(logits)
        if self.is_tags:
            wanted, found = (np.concatenate([x, 1 - x], -1) for x in (wanted, found))
        return (wanted * np.log((wanted + FLOOR) / (found + FLOOR))).sum(-1)

    def shifts(self, logits: np.ndarray, exact: ArrayLike, temperatures: np.ndarray) -> np.ndarray:
        """For each temperature, what to add to `logits / temperature` for as many tags as `exact`.

        A classifier's answer goes by the order of its logits, and a tagger's by their level.
        """
        if not (self.is_tags or self.may_be_tags):
            return np.zeros_like(temperatures)
        untagged = 1 - (TAG_LOGITS if self.may_be_tags else self).answer(exact).mean()
        ours, theirs = (np.quantile(x, untagged) for x in (logits, self.logits(exact)))
        return theirs - ours / temperatures

    def describe(self, scores: ArrayLike, names: list[str]) -> str:
        """One row's answer in words."""
        return ", ".join(names[index] for index in np.flatnonzero(self.answer(scores))) or "no tags"

    def temperature(self, exact: ArrayLike) -> float:
        """Softens the model's outputs until its doubts are worth learning from."""
        logits, temperatures = self.logits(exact), np.logspace(-2, 2, 81)
        if self.is_tags:
            return max(1.0, float(np.median(np.abs(logits - self._boundary))) / 2)
        softmax = Form("logits").probabilities
        tops = np.array([softmax(logits / t).max(-1).mean() for t in temperatures])
        # With few classes the top one has a large share at any temperature.
        return float(temperatures[np.abs(tops - max(0.65, 0.3 + 1 / logits.shape[-1])).argmin()])

    @property
    def _boundary(self) -> float:
        """The threshold as a logit."""
        return float(np.log(self.threshold / (1 - self.threshold)))

    def activate(self, logits: Tensor) -> Tensor:
        return logits.sigmoid() if self.is_tags else logits.softmax(-1)

    def loss(self, logits: Tensor, exact: Tensor, temperature: float) -> Tensor:
        """How far estimated `logits` are from the model's `exact` scores, for the average row."""
        import torch
        import torch.nn.functional as F

        def log_shares(logits: Tensor) -> Tensor:
            if not self.is_tags:
                return (logits / temperature).log_softmax(-1)
            # Each tag is a choice between two classes, and is decided at the threshold.
            lead = (logits - self._boundary) / temperature
            return F.logsigmoid(torch.cat([lead, -lead], -1))

        target = torch.from_numpy(self.logits(exact.cpu())).to(logits)
        estimate, target = log_shares(logits), log_shares(target)
        loss = F.kl_div(estimate, target, reduction="batchmean", log_target=True)
        return (
            (loss + TAG_LOGITS.loss(logits, exact, temperature)) / 2 if self.may_be_tags else loss
        )


TAG_LOGITS = Form("tag-logits")
