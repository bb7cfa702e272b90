"""The ways to serve a model, each with the fleet that `tailcut plan` finds for it."""

import json
import math
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from ..train import executable
from ..train.derived import Served
from ..train.derived.fidelity import FAITHFUL_ERROR, Agreement
from ..train.measure import UNCOMMON_FLOOR

Fields = dict[str, Any]

ORIGINAL = "original"


@dataclass(frozen=True)
class Goal:
    rate: float
    deadline_ms: int
    missed: float
    agreement: float
    mean_only: bool


@dataclass(frozen=True)
class Option:
    precision: str
    bundle: Path
    served: Served | None
    has_parity: bool
    plan: Fields = field(repr=False)
    """What `tailcut plan --rate --json` says of it."""

    @classmethod
    def planned(
        cls, precision: str, bundle: Path, served: Served | None, goal: Goal, photos: Path | None
    ) -> "Option":
        flags = {"rate": goal.rate, "deadline_ms": goal.deadline_ms, "missed": goal.missed}
        words = executable.words(flags | {"bundle": bundle, "data": photos, "json": True})
        plan = json.loads(executable.run("plan", *words))
        return cls(precision, bundle, served, (bundle / "parity.onnx").exists(), plan)

    @property
    def fleet(self) -> Fields | None:
        fleet: Fields | None = self.plan["fleet"]
        return fleet

    @property
    def agreement(self) -> float:
        """Of the answers that clients get, reconstructions included."""
        unchanged: float = self.fleet["unchanged"] if self.fleet and self.has_parity else 1.0
        return unchanged * (self.served.fidelity.mean if self.served else 1.0)

    @property
    def price(self) -> tuple[float, float]:
        """Of two fleets of one size, the less busy has more room to grow."""
        if not self.fleet:
            return math.inf, math.inf
        return self.fleet["core_hours_per_million"], self.fleet["server_cpu_ms"]

    @property
    def harm(self) -> str | None:
        """What it does to some answers that a mean would hide."""
        fidelity = self.served and self.served.fidelity
        if isinstance(fidelity, Agreement):
            is_harmful = fidelity.uncommon_kept < UNCOMMON_FLOOR * fidelity.mean
            return "may lose rare classes" if is_harmful else None
        return "has large errors" if fidelity and fidelity.error > FAITHFUL_ERROR else None

    def keeps(self, goal: Goal) -> bool:
        return self.agreement >= goal.agreement and (goal.mean_only or not self.harm)

    def flaw(self, goal: Goal) -> str | None:
        if not self.keeps(goal):
            return "changes too many answers" if self.agreement < goal.agreement else self.harm
        return None if self.fleet else "too slow"
