"""The three ways in which a call ends."""

from dataclasses import dataclass
from typing import Any

import numpy as np


@dataclass(frozen=True)
class Answer:
    outputs: dict[str, np.ndarray]
    """By name. A reconstruction has only the class scores."""
    kind: str
    """"exact" or "reconstructed". For a batch, the weakest among its rows."""
    version: str
    parameters: dict[str, Any]
    """All of the response's marks, such as `confidence`, `group` and `row_kinds`."""
    frontend: str
    """The address that answered."""

    @property
    def scores(self) -> np.ndarray:
        """The first output. Unless others were asked for, that is FP32 [rows, classes]."""
        return next(iter(self.outputs.values()))

    @property
    def digest(self) -> str | None:
        """Names the bundle that answered by its content. None from a frontend too old to say."""
        return self.parameters.get("digest")


@dataclass(frozen=True)
class Classified(Answer):
    """`labels`, `classes` and `scores`, which here are probabilities, run in step, best first."""

    labels: list[str]
    classes: list[int]
    tags: list[str] | None
    """From a tagger: every class that reaches its threshold."""

    @property
    def scores(self) -> np.ndarray:
        """Raises `ValueError` if the version does not know how its logits become probabilities."""
        if not self.outputs:
            raise ValueError(self.parameters["why_no_scores"])
        return super().scores


class Embedded(Answer):
    @property
    def embedding(self) -> np.ndarray:
        return self.outputs["embedding"]


class Failure(Exception):
    def __init__(self, reason: str, message: str):
        super().__init__(reason, message)
        self.reason = reason

    def __str__(self) -> str:
        return str(self.args[1])


class Refused(Failure):
    """No answer in time. `reason` is "deadline", "overloaded", "unavailable" or "quarantined"."""


class BadRequest(Failure):
    """Sending it again would not help. `reason` is the frontend's, such as "bad_input"."""


Results = dict[str, Classified | Embedded | Failure]
"""By model. A model without labels gives its embedding, and a failure is not raised."""

Album = list[Classified | Embedded | Results | Failure]
"""By photo, in the order given. A failure is not raised."""
