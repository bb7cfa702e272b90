"""Checks each exchange by itself: promises 1 and 2, and what docs/api.md says of a response."""

from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import numpy as np

from . import photos
from .hostile import OUTLASTS_A_FREEZE
from .models import DEFAULT_MIN_CONFIDENCE, GIVES_NAN, SHADES
from .packed import PACKINGS
from .plan import DEADLINE_MS, Plan
from .record import Exchange, History, Life
from .reference import versions
from .timing import Caught, Deadlines, Pauses
from .withdrawals import Withdrawals, when_maybe_live

TOLERANCE = 1e-4
# Stands for a probability that an answer did not give.
UNSEEN = -1.0
# A door keeps a part of the deadline for the response's trip.
SOONEST_TIMEOUT_S = 0.9 * DEADLINE_MS / 1000
REFUSALS = ("overloaded", "unavailable", "deadline", "quarantined")
STATUSES = {
    "overloaded": ("429", "RESOURCE_EXHAUSTED"),
    "unavailable": ("503", "UNAVAILABLE"),
    "quarantined": ("503", "UNAVAILABLE"),
    "deadline": ("504", "DEADLINE_EXCEEDED"),
    "model_failed": ("422", "FAILED_PRECONDITION"),
    "unauthenticated": ("401", "UNAUTHENTICATED"),
    "bad_input": ("400", "INVALID_ARGUMENT"),
    "too_large": ("413", "OUT_OF_RANGE"),
    "unknown_model": ("404", "NOT_FOUND"),
    "unknown_version": ("404", "NOT_FOUND"),
    "unknown_path": ("404",),
    "wrong_method": ("405",),
    "unknown_encoding": ("415",),
}


class Asked(NamedTuple):
    """What checking a group needs to know of a request."""

    door: str
    tenant: str
    model: str
    images: list[int]
    pinned: str
    digest: str | None
    exact_only: bool


@dataclass
class Findings:
    counts: Counter = field(default_factory=Counter)
    breaches: list[tuple[str, str]] = field(default_factory=list)
    # Each reconstruction that a client got, as (id, row, digest, group, confidence, probabilities).
    reconstructions: list[tuple] = field(default_factory=list)
    requests: dict[str, Asked] = field(default_factory=dict)
    caught: list[Caught] = field(default_factory=list)

    def add(self, other: "Findings"):
        self.counts.update(other.counts)
        self.breaches += other.breaches
        self.reconstructions += other.reconstructions
        self.requests |= other.requests
        self.caught += other.caught


def check(exchanges, history: History, folder: Path, plan: Plan) -> Findings:
    checker = Checker(history, folder, plan)
    for exchange in exchanges:
        for promise, what in checker.breaches(exchange):
            about = f"{exchange.id} for {exchange.model} to {exchange.door} by {exchange.transport}"
            checker.found.breaches.append((promise, f"{about} at {exchange.sent:.3f}: {what}"))
    return checker.found


class Checker:
    def __init__(self, history: History, folder: Path, plan: Plan):
        self.history, self.folder, self.versions = history, folder, versions(folder)
        self.found = Findings()
        self.counts = self.found.counts
        self.deadlines = Deadlines(Pauses(folder), plan, self.counts, self.found.caught)
        self.spans = {
            name: [span for span in history.spans if span.door == name] for name in history.lives
        }
        self.maybe_live = when_maybe_live(history.sightings, lambda later: later.current)
        self.withdrawals = Withdrawals(history, plan)

    def breaches(self, exchange: Exchange):
        rows = len(exchange.images)
        self.counts[_unit(exchange)] += rows
        self.counts["hostile requests" if exchange.deserves else "requests"] += 1
        if not exchange.deserves:
            self.found.requests[exchange.id] = Asked(
                exchange.door,
                exchange.tenant,
                exchange.model,
                exchange.images,
                exchange.pinned,
                (exchange.marks or {}).get("digest"),
                "exact_only" in exchange.options or exchange.wants_others,
            )

        reason = (exchange.error or "").partition(": ")[0]
        spans = [
            span
            for span in self.spans[exchange.door]
            if span.start <= exchange.ended and exchange.sent <= span.end
        ]
        if exchange.marks is not None:
            yield from self._answer(exchange)
        elif reason in STATUSES:
            yield from self._refusal(exchange, reason, spans)
        else:
            self.counts[f"{_unit(exchange)} to a door that was down"] += rows
            # A draining frontend owes a response to whatever was sent before it was told to.
            lost_connection = exchange.status in (None, "StatusCode.UNAVAILABLE")
            excused = any(
                span.state == "down" or (span.state == "draining" and span.start <= exchange.sent)
                for span in spans
            )
            if not (lost_connection and excused):
                yield (
                    "one response",
                    f"neither answer nor reason: {exchange.status} {exchange.error}",
                )
        if not exchange.deserves:
            yield from self.deadlines.breaches(
                exchange, self._life(exchange), self.spans[exchange.door]
            )

    def _refusal(self, exchange, reason, spans):
        if not exchange.deserves:
            self.counts[f"{_unit(exchange)} refused: {reason}"] += len(exchange.images)
        if exchange.status.removeprefix("StatusCode.") not in STATUSES[reason]:
            yield "clear errors", f"{reason} came with status {exchange.status}"
        if exchange.deserves:
            catching_up = reason == "unavailable" and bool(spans)
            is_patient = exchange.id.startswith(OUTLASTS_A_FREEZE)
            # A proxy refuses what it cannot get any frontend to look at in time.
            is_unseen = reason in ("unavailable", "deadline") and not is_patient
            is_unseen |= reason == "unavailable" and self._met_a_faulty_frontend(exchange)
            catching_up |= exchange.door.startswith("proxy") and is_unseen
            # Nobody looks at a request for a model that we have just undeployed.
            catching_up |= exchange.model == "fashion" and reason in self._its_own_reasons(exchange)
            # A request that waited unread counts from the start of the freeze.
            had_no_time = any(
                span.state == "frozen"
                and exchange.ended - min(exchange.sent, span.start) >= SOONEST_TIMEOUT_S
                for span in spans
            )
            # A stranger is told nothing else, however late.
            may_time_out = not is_patient and exchange.deserves != "unauthenticated"
            timed_out = reason == "deadline" and had_no_time and may_time_out
            if reason != exchange.deserves and not (catching_up or timed_out):
                yield "clear errors", f"deserved {exchange.deserves}, and got {exchange.error}"
        elif reason == "unknown_version" and exchange.pinned and exchange.model == "fashion":
            if self._served_throughout(exchange):
                yield "pins", f"{exchange.pinned} was serving, but: {exchange.error}"
        elif reason not in REFUSALS:
            yield from self._blamed(exchange, reason)

    def _met_a_faulty_frontend(self, exchange: Exchange) -> bool:
        """A proxy passes on the `unavailable` of one that is catching up."""
        faults = [(it, [it.door]) for it in self.history.spans]
        faults += [(it, it.nodes) for it in self.history.troubles]
        return any(
            name.startswith("frontend")
            for fault, names in faults
            if fault.start <= exchange.ended and exchange.sent <= fault.end
            for name in names
        )

    def _blamed(self, exchange, reason):
        if reason not in self._its_own_reasons(exchange):
            yield "one response", f"good input was refused as {reason}"
        elif exchange.images[0] not in SHADES:
            self.counts[f"good input refused as the documents allow: {reason}"] += 1

    def _its_own_reasons(self, exchange) -> tuple[str, ...]:
        if exchange.model == "tagger" and exchange.images[0] == GIVES_NAN:
            return ("model_failed",)
        return tuple(
            reason
            for each in self.history.allowances
            if each.model == exchange.model
            and each.start <= exchange.ended
            and exchange.sent <= each.end
            for reason in each.reasons
        )

    def _answer(self, exchange):
        marks, name = exchange.marks, exchange.version
        is_photo = exchange.transport in photos.FORMS
        if exchange.echoed_id != exchange.id:
            yield "one response", f"got the response to {exchange.echoed_id}"
        digest = marks.get("digest")
        version = self.versions.get(digest)
        if (
            not version
            or (version.model, version.name) != (exchange.model, name)
            or not (is_photo or marks.get("version") == name)
        ):
            yield "marked", f"has version {name} and {marks}"
            return
        if exchange.pinned not in ("", name):
            yield "pins", f"pinned {exchange.pinned}, and got {name}"
        began, windows = self._frontend_began(exchange), self.maybe_live.get(name, ())
        was_live = any(start <= exchange.ended and began <= end for start, end in windows)
        if exchange.model == "fashion" and not was_live:
            yield "catches up", f"{name} has not been live since this frontend began"
        if exchange.model == "fashion":
            yield from self.withdrawals.breaches(exchange)
        for absence in self.history.absences:
            during = absence.start <= exchange.sent and exchange.ended <= absence.end
            if (
                absence.digest == digest
                and during
                and not (absence.unless_pinned and exchange.pinned)
            ):
                yield absence.promise, f"came from {version.bundle.name}, which was not to serve"
        if exchange.transport in PACKINGS:
            self.counts[f"requests answered: {exchange.transport}"] += 1
        if exchange.door.startswith("proxy"):
            self.counts["requests answered through a proxy"] += 1
        yield from (self._photo if is_photo else self._tensor)(exchange, version)

    def _photo(self, exchange, version):
        marks, form, [image] = exchange.marks, exchange.transport, exchange.images
        kind, classes, ranked = marks.get("kind"), marks.get("classes", []), marks.get("scores", [])
        count, labels = version.output["classes"], version.output.get("labels")
        if (
            kind not in ("exact", "reconstructed")
            or (kind == "reconstructed") != ("group" in marks and "confidence" in marks)
            or not len(set(classes) & set(range(count))) == len(ranked) == min(count, photos.TOP)
            or (labels and marks.get("labels") != [labels[each] for each in classes])
            or ranked != sorted(ranked, reverse=True)
            or (version.is_tagger and not _has_its_tags(marks, version.output["threshold"]))
        ):
            yield "marked", f"its kind, labels, scores and classes do not add up: {marks}"
            return
        self.counts[f"photos {kind}: {form}"] += 1
        self.counts[f"photos {kind}: {version.model}"] += 1
        if kind == "reconstructed":
            yield from self._declines(exchange, marks["confidence"])
            got = np.full(count, UNSEEN)
            got[classes] = ranked
            claim = exchange.id, 0, version.digest, marks["group"], marks["confidence"], got
            self.found.reconstructions.append(claim)
        elif form == photos.LOSSLESS:
            right = version.probabilities(version.scores([image])[0])
            # Logits that are each within the tolerance give logarithms within twice that.
            scale = (lambda each: 2 * np.array(each)) if version.is_tagger else np.log
            error = np.abs(scale(ranked) - scale(right[classes])).max()
            if not error <= 2 * TOLERANCE or right[classes[0]] != right.max():
                yield "exact", f"is off by {error} from version {exchange.version}"
        else:
            right, leeway = version.near(photos.pixels(self.folder, version.model, form, image))
            if not (error := np.abs(np.log(ranked) - right[classes]).max()) <= leeway:
                yield "like Pillow", f"is off by {error}, and a grey level explains {leeway}"

    def _tensor(self, exchange, version):
        marks, rows = exchange.marks, len(exchange.images)
        kinds = marks.get("row_kinds", "exact").split(",")
        weakest = max(kinds, key=lambda kind: {"exact": 0, "reconstructed": 1}.get(kind, 2))
        if (
            marks.get("kind") != {"refused": "partial"}.get(weakest, weakest)
            or not {"exact", "reconstructed", "refused"}.issuperset(kinds)
            or len(kinds) != rows
            or np.shape(exchange.scores) != (rows, version.output["classes"])
        ):
            yield "marked", f"{rows} rows came back as {np.shape(exchange.scores)} with {marks}"
            return
        kinds = np.array(kinds)
        yield from self._exact_rows(exchange, version, kinds == "exact")
        if weakest != "exact":
            yield from self._reconstructed_rows(
                exchange, version, np.flatnonzero(kinds == "reconstructed")
            )
        if weakest == "refused":
            yield from self._refused_rows(exchange, np.flatnonzero(kinds == "refused"))

    def _exact_rows(self, exchange, version, rows):
        if not rows.any():
            return
        got, [right, *others] = (
            exchange.scores[rows],
            version.outputs(np.array(exchange.images)[rows]),
        )
        self.counts["queries exact"] += len(got)
        self.counts[f"queries exact: {version.model}"] += len(got)
        if not (np.abs(got - right) <= TOLERANCE).all() or not version.agree(got, right).all():
            yield "exact", f"is off by {np.abs(got - right).max()} from version {exchange.version}"
        if exchange.wants_others:
            got, right = exchange.others, others[0]
            is_whole = np.shape(got) == (len(rows), *right.shape[1:])
            if not is_whole or not (np.abs(got[rows] - right) <= TOLERANCE).all():
                yield "exact", "its other output is missing or wrong"

    def _reconstructed_rows(self, exchange, version, rows):
        if not len(rows):
            return
        marks = exchange.marks
        self.counts["queries reconstructed"] += len(rows)
        try:
            groups, texts = marks["row_groups"].split(","), marks["row_confidences"].split(",")
            claims = {groups[row]: float(texts[row]) for row in rows}
            least = min(claims.values())
            sound = max(abs(each - least) for each in (claims[marks["group"]], marks["confidence"]))
        except (KeyError, IndexError, ValueError):
            sound = None
        if sound is None or sound > 1e-6:
            yield "marked", f"its groups and confidences do not add up: {marks}"
            return
        yield from self._declines(exchange, least)
        # Rebuilt logits are the probabilities' logarithms.
        shares = exchange.scores if version.is_tagger else np.exp(exchange.scores)
        self.found.reconstructions += [
            (exchange.id, row, version.digest, groups[row], float(texts[row]), shares[row].copy())
            for row in rows.tolist()
        ]

    def _declines(self, exchange, least):
        default = DEFAULT_MIN_CONFIDENCE.get(exchange.model, 0)
        exact_only = "exact_only" in exchange.options or exchange.wants_others
        if exact_only or least < exchange.options.get("min_confidence", default):
            yield "declines", f"asked for {exchange.options}, and got one of confidence {least}"

    def _refused_rows(self, exchange, rows):
        reasons = dict(enumerate(exchange.marks.get("row_reasons", "").split(",")))
        self.counts.update(f"queries refused: {reasons.get(row)}" for row in rows)
        if "allow_partial" not in exchange.options or len(rows) == len(exchange.images):
            yield "never a guess", "had refused rows, and should have been a refusal"
        if not np.isnan(exchange.scores[rows]).all():
            yield "never a guess", "a refused row has scores"
        for reason in {reasons.get(row) for row in rows}.difference(REFUSALS):
            if reason:
                yield from self._blamed(exchange, reason)
            else:
                yield "marked", f"a refused row has no reason: {exchange.marks}"

    def _life(self, exchange) -> Life:
        """The process that responded: a request that waited for a new one cannot reach the old."""
        at = exchange.stamps[0] if exchange.stamps else exchange.ended
        return next(life for life in self.history.lives[exchange.door][::-1] if life.start <= at)

    def _frontend_began(self, exchange) -> float:
        """Behind a proxy it may have been any of them."""
        lives = self.history.lives
        proxied = exchange.door.startswith("proxy")
        doors = (
            [name for name in lives if name.startswith("frontend")] if proxied else [exchange.door]
        )
        return min(
            max(life.start for life in lives[door] if life.start <= exchange.sent) for door in doors
        )

    def _served_throughout(self, exchange) -> bool:
        """Whether the pinned version was the serving one for all of this frontend's life."""
        began = self._frontend_began(exchange)
        return not any(
            start <= exchange.ended and began <= end
            for version, windows in self.maybe_live.items()
            if version != exchange.pinned
            for start, end in windows
        )


def _has_its_tags(marks: dict, threshold: float) -> bool:
    named = zip(marks["labels"], marks["scores"], strict=True)
    return marks.get("tags") == [label for label, score in named if score >= threshold]


def _unit(exchange) -> str:
    return "photos" if exchange.transport in photos.FORMS else "queries"
