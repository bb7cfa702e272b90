"""What a tuning run ends with: the table, the fleet and the next command."""

import math
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from ..train.flags import command
from ..train.subject import Subject
from ..train.timing import DEFAULT_DEADLINE_MS
from .options import Fields, Goal, Option

FLEET_FIELDS = ("server_cores", "frontend_cores", "mbit_per_frontend", "core_hours_per_million")

MEAN_ONLY = (
    "hint: a rare answer counts as lost unless `--data` has enough photos to show that it is kept. "
    "Add some, or pass `--mean-only`"
)


@dataclass(frozen=True)
class Report:
    subject: Subject
    goal: Goal
    options: list[Option]
    skipped: dict[str, str]
    """Why each of these could not be made."""
    chosen: Option | None
    """None if nothing meets the goal, and so nothing was written."""
    version: str | None
    source: str | Path
    flags: dict[str, Any]
    """With `source`, they repeat this run."""

    def fields(self) -> Fields:
        """What `--json` prints."""
        fields = dict.fromkeys(self._fields_of(self.options[0]))
        if self.chosen:
            fields = self._fields_of(self.chosen)
        return fields | {
            "bundle": self.chosen and str(self.flags["out"]),
            "model": self.subject.name,
            "version": self.chosen and self.version,
            "deadline_that_fits_ms": None if self.chosen else self._deadline_that_fits(),
            "options": [self._fields_of(option) for option in self.options],
            "skipped": self.skipped,
            "next": self._next_commands() if self.chosen else self._retries(),
        }

    def _fields_of(self, option: Option) -> Fields:
        fidelity = option.served.fidelity.spec() if option.served else {}
        return {
            "precision": option.precision,
            "has_parity": option.has_parity,
            "agreement": option.agreement,
            "agreement_interval": fidelity.get("interval"),
            "photos_compared": fidelity.get("images"),
            "model_ms": option.plan["model_ms"],
            "cores_per_job": option.plan["cores_per_job"],
            "inference_threads": option.plan["inference_threads"],
            "flaw": option.flaw(self.goal),
        } | (option.fleet or dict.fromkeys(FLEET_FIELDS))

    def __str__(self) -> str:
        measure = "Agreement" if self.subject.has_scores else "Cosine"
        heading = f"{'':20}{'ms':>7}{'Cores a job':>13}{measure:>11}{'Server cores':>14}"
        lines = [f"{heading}{'Price':>8}", *map(self._row, self.options)]
        lines += [f"{name:20}  not made: {why}" for name, why in self.skipped.items()]
        lines += ["The price is in core-hours for a million photos."]
        if any(it.harm and it.flaw(self.goal) == it.harm for it in self.options):
            lines += [MEAN_ONLY]
        lines += filter(None, map(self._doubt, self.options))
        if chosen := self.chosen:
            lines += [
                "",
                f"Wrote {self.flags['out']}: {self.subject.name}, version {self.version}.",
            ]
            lines += [str(chosen.served.fidelity)] if chosen.served else []
            lines += [*self.subject.doubts, "", chosen.plan["text"], ""]
            trial = command("up", bundle=self.flags["out"], deadline_ms=self._own_deadline())
            lines += [f"To try it here, run `{trial}`. To serve it:"]
            lines += [f"  {it}" for it in self._next_commands()]
        return "\n".join(lines)

    def _row(self, option: Option) -> str:
        name, plan, fleet = (
            option.precision + " with parity" * option.has_parity,
            option.plan,
            option.fleet,
        )
        agreement = f"{option.agreement:{'.1%' if self.subject.has_scores else '.4f'}}"
        cores = fleet["server_cores"] if fleet else "-"
        price = f"{fleet['core_hours_per_million']:.1f}" if fleet else "-"
        verdict = "chosen" if option is self.chosen else option.flaw(self.goal) or ""
        figures = f"{plan['model_ms']:7.1f}{plan['cores_per_job']:13}{agreement:>11}{cores:>14}"
        return f"{name:20}{figures}{price:>8}  {verdict}".rstrip()

    def _doubt(self, option: Option) -> str | None:
        """Says so if too few photos were compared to tell whether it keeps the agreement."""
        fields = self._fields_of(option)
        low, high = fields["agreement_interval"] or (1, 1)
        if option.has_parity or not low < self.goal.agreement < high:
            return None
        return (
            f"hint: {fields['photos_compared']} photos cannot show whether {option.precision} "
            f"keeps an agreement of {self.goal.agreement:g}, as it may be from {low:g} to "
            f"{high:g}. More photos, and more `--minutes` for them, would narrow that"
        )

    def _own_deadline(self) -> int | None:
        return None if self.goal.deadline_ms == DEFAULT_DEADLINE_MS else self.goal.deadline_ms

    def _next_commands(self) -> list[str]:
        store, name = self.flags["store"], self.subject.name
        commands = [command("deploy", self.flags["out"], store=store)]
        # An earlier version may still serve, and be too slow for the new deadline.
        commands.append(command("rollout", "start", str(self.version), model=name, store=store))
        if deadline := self._own_deadline():
            commands.append(command("configure", name, default_deadline_ms=deadline, store=store))
        return commands

    def failure(self) -> str:
        problem = (
            f"no way to serve `{self.subject.name}` meets a deadline of {self.goal.deadline_ms} ms "
            f"with an agreement of {self.goal.agreement:g}, so nothing was written"
        )
        hints = [f"this would fit: `{it}`" for it in self._retries()] or ["use a smaller model"]
        return "\nhint: ".join([problem, *hints])

    def _deadline_that_fits(self) -> int | None:
        deadline = min(self._deadline_of(it) for it in self.options if it.keeps(self.goal))
        return int(deadline) if deadline < math.inf else None

    def _retries(self) -> list[str]:
        """This command with a longer deadline, and with one that is shorter for less agreement."""
        faithful = self._deadline_that_fits()
        changes: list[Fields] = [{"deadline_ms": faithful}] if faithful else []
        best = min(self.options, key=lambda it: (self._deadline_of(it), -it.agreement))
        if self._deadline_of(best) < (faithful or math.inf):
            change: Fields = {"deadline_ms": int(self._deadline_of(best))}
            change["mean_only"] = self.goal.mean_only or bool(best.harm)
            if best.agreement < self.goal.agreement:
                # The next run may compare other photos.
                change["agreement"] = max(0, math.floor(100 * best.agreement - 1) / 100)
            changes.append(change)
        return [command("tune", self.source, **self.flags | change) for change in changes]

    def _deadline_of(self, option: Option) -> float:
        longer: float = option.plan["deadline_that_fits_ms"] or math.inf
        return self.goal.deadline_ms if option.fleet else longer
