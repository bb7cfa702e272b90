"""Checks each exchange by itself: promises 1 and 2, and what docs/api.md says of a response."""

from collections import Counter
from dataclasses import dataclass, field

import numpy as np

from . import photos
from .plan import DEADLINE_MS
from .record import Exchange, History
from .reference import softmax

TOLERANCE = 1e-4
# What a photo without a `timeout` may spend on its upload and decoding.
PHOTO_EXTRA_S = 2
REFUSALS = ("overloaded", "unavailable", "deadline")
STATUSES = {
    "overloaded": ("429", "RESOURCE_EXHAUSTED"),
    "unavailable": ("503", "UNAVAILABLE"),
    "deadline": ("504", "DEADLINE_EXCEEDED"),
    "bad_input": ("400", "INVALID_ARGUMENT"),
    "too_large": ("413", "OUT_OF_RANGE"),
    "unknown_model": ("404", "NOT_FOUND"),
    "unknown_version": ("404", "NOT_FOUND"),
    "unknown_path": ("404",),
    "wrong_method": ("405",),
    "unknown_encoding": ("415",),
}


@dataclass
class Findings:
    counts: Counter = field(default_factory=Counter)
    breaches: list[tuple[str, str]] = field(default_factory=list)
    # Each reconstruction that a client got, as (id, row, group, confidence, scores).
    reconstructions: list[tuple] = field(default_factory=list)
    # By id, what checking a group needs: (frontend, images, version if known, exact_only).
    requests: dict[str, tuple] = field(default_factory=dict)

    def add(self, other: "Findings"):
        self.counts.update(other.counts)
        self.breaches += other.breaches
        self.reconstructions += other.reconstructions
        self.requests |= other.requests


def check(exchanges, history: History, versions: dict, grace_s: float) -> Findings:
    checker = Checker(history, versions, grace_s)
    for exchange in exchanges:
        for promise, what in checker.breaches(exchange):
            about = f"{exchange.id} to {exchange.frontend} by {exchange.transport}"
            checker.found.breaches.append((promise, f"{about} at {exchange.sent:.3f}: {what}"))
    return checker.found


class Checker:
    def __init__(self, history: History, versions: dict, grace_s: float):
        self.history, self.versions, self.grace_s = history, versions, grace_s
        self.found = Findings()
        self.counts = self.found.counts
        self.spans = {
            name: [span for span in history.spans if span.frontend == name]
            for name in history.starts
        }
        self.maybe_live = _when_maybe_live(history.sightings)

    def breaches(self, exchange: Exchange):
        rows = len(exchange.images)
        self.counts[_unit(exchange)] += rows
        self.counts["hostile requests" if exchange.deserves else "requests"] += 1
        if not exchange.deserves:
            version, exact_only = (
                exchange.version or exchange.pinned,
                "exact_only" in exchange.options,
            )
            self.found.requests[exchange.id] = (
                exchange.frontend,
                exchange.images,
                version,
                exact_only,
            )

        reason = (exchange.error or "").partition(": ")[0]
        spans = [
            span
            for span in self.spans[exchange.frontend]
            if span.start <= exchange.ended and exchange.sent <= span.end
        ]
        if exchange.marks is not None:
            yield from self._answer(exchange)
        elif reason in STATUSES:
            yield from self._refusal(exchange, reason, spans)
        else:
            self.counts[f"{_unit(exchange)} to a frontend that was down"] += rows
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
            yield from self._timing(exchange, spans)

    def _timing(self, exchange, spans):
        # A frozen frontend's clock starts, at the latest, when it wakes.
        woke = [span.end for span in spans if span.state == "frozen"]
        allowed_s = (exchange.timeout_us or DEADLINE_MS * 1000) / 1e6
        if exchange.transport in photos.FORMS and not exchange.timeout_us:
            allowed_s += PHOTO_EXTRA_S
        late_s = exchange.ended - max([exchange.sent, *woke]) - allowed_s
        for limit_ms in (0, 20, 100):
            if late_s * 1000 > limit_ms:
                self.counts[f"requests late by over {limit_ms} ms"] += 1
        if late_s > self.grace_s:
            yield "in time", f"ended {late_s:.3f} s after its deadline"

    def _refusal(self, exchange, reason, spans):
        if not exchange.deserves:
            self.counts[f"{_unit(exchange)} refused: {reason}"] += len(exchange.images)
        if exchange.status.removeprefix("StatusCode.") not in STATUSES[reason]:
            yield "clear errors", f"{reason} came with status {exchange.status}"
        if exchange.deserves:
            catching_up = reason == "unavailable" and spans
            if reason != exchange.deserves and not catching_up:
                yield "clear errors", f"deserved {exchange.deserves}, and got {exchange.error}"
        elif reason == "unknown_version" and exchange.pinned:
            if self._served_throughout(exchange):
                yield "pins", f"{exchange.pinned} was serving, but: {exchange.error}"
        elif reason not in REFUSALS:
            yield "one response", f"good input got {exchange.error}"

    def _answer(self, exchange):
        marks, version = exchange.marks, exchange.version
        is_photo = exchange.transport in photos.FORMS
        if exchange.echoed_id != exchange.id:
            yield "one response", f"got the response to {exchange.echoed_id}"
        if version not in self.versions or not (is_photo or marks.get("version") == version):
            yield "marked", f"has version {version} and {marks}"
            return
        if exchange.pinned not in ("", version):
            yield "pins", f"pinned {exchange.pinned}, and got {version}"
        began = self._frontend_began(exchange)
        windows = self.maybe_live.get(version, ())
        if not any(start <= exchange.ended and began <= end for start, end in windows):
            yield "catches up", f"{version} has not been live since this frontend began"
        yield from self._photo(exchange) if is_photo else self._tensor(exchange)

    def _photo(self, exchange):
        marks, version = exchange.marks, self.versions[exchange.version]
        form, [image], kind = exchange.transport, exchange.images, marks.get("kind")
        classes, ranked = marks.get("classes", []), marks.get("scores", [])
        if (
            kind not in ("exact", "reconstructed")
            or (kind == "reconstructed") != ("group" in marks and "confidence" in marks)
            or (sorted(classes), len(ranked)) != (list(range(10)), 10)
            or marks.get("labels") != [version.labels[each] for each in classes]
            or ranked != sorted(ranked, reverse=True)
        ):
            yield "marked", f"its kind, labels, scores and classes do not add up: {marks}"
            return
        got = np.log(ranked)[np.argsort(classes)]
        self.counts[f"photos {kind}: {form}"] += 1
        if kind == "reconstructed":
            yield from self._declines(exchange, marks["confidence"])
            claim = exchange.id, 0, marks["group"], marks["confidence"], got.tolist()
            self.found.reconstructions.append(claim)
        elif form == photos.LOSSLESS:
            # Scores that are each within the tolerance give logarithms within twice that.
            right = np.log(softmax(version.scores[image]))
            error = np.abs(got - right).max()
            if not error <= 2 * TOLERANCE or classes[0] != right.argmax():
                yield "exact", f"is off by {error} from version {exchange.version}"
        else:
            right, leeway = version.near(photos.pixels(form, image))
            if not (error := np.abs(got - right).max()) <= leeway:
                yield "like Pillow", f"is off by {error}, and a grey level explains {leeway}"

    def _tensor(self, exchange):
        marks, rows = exchange.marks, len(exchange.images)
        kinds = marks.get("row_kinds", "exact").split(",")
        weakest = max(kinds, key=lambda kind: {"exact": 0, "reconstructed": 1}.get(kind, 2))
        if (
            marks.get("kind") != {"refused": "partial"}.get(weakest, weakest)
            or not {"exact", "reconstructed", "refused"}.issuperset(kinds)
            or len(kinds) != rows
            or np.shape(exchange.scores) != (rows, 10)
        ):
            yield "marked", f"{rows} rows came back as {np.shape(exchange.scores)} with {marks}"
            return
        kinds = np.array(kinds)
        yield from self._exact_rows(exchange, kinds == "exact")
        if weakest != "exact":
            yield from self._reconstructed_rows(exchange, np.flatnonzero(kinds == "reconstructed"))
        if weakest == "refused":
            yield from self._refused_rows(exchange, np.flatnonzero(kinds == "refused"))

    def _exact_rows(self, exchange, rows):
        got = exchange.scores[rows]
        right = self.versions[exchange.version].scores[exchange.images][rows]
        self.counts["queries exact"] += len(got)
        if not (np.abs(got - right) <= TOLERANCE).all() or (got.argmax(1) != right.argmax(1)).any():
            yield "exact", f"is off by {np.abs(got - right).max()} from version {exchange.version}"

    def _reconstructed_rows(self, exchange, rows):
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
        self.found.reconstructions += [
            (exchange.id, row, groups[row], float(texts[row]), exchange.scores[row].tolist())
            for row in rows.tolist()
        ]

    def _declines(self, exchange, least):
        if "exact_only" in exchange.options or least < exchange.options.get("min_confidence", 0):
            yield "declines", f"asked for {exchange.options}, and got one of confidence {least}"

    def _refused_rows(self, exchange, rows):
        reasons = dict(enumerate(exchange.marks.get("row_reasons", "").split(",")))
        self.counts.update(f"queries refused: {reasons.get(row)}" for row in rows)
        if "allow_partial" not in exchange.options or len(rows) == len(exchange.images):
            yield "never a guess", "had refused rows, and should have been a refusal"
        if not np.isnan(exchange.scores[rows]).all():
            yield "never a guess", "a refused row has scores"
        if any(reasons.get(row) not in REFUSALS for row in rows):
            yield "marked", f"a refused row has no reason: {exchange.marks}"

    def _frontend_began(self, exchange) -> float:
        return max(at for at in self.history.starts[exchange.frontend] if at <= exchange.sent)

    def _served_throughout(self, exchange) -> bool:
        """Whether the pinned version was the serving one for all of this frontend's life."""
        began = self._frontend_began(exchange)
        return not any(
            start <= exchange.ended and began <= end
            for version, windows in self.maybe_live.items()
            if version != exchange.pinned
            for start, end in windows
        )


def _unit(exchange) -> str:
    return "photos" if exchange.transport in photos.FORMS else "queries"


def _when_maybe_live(sightings) -> dict[str, list[list[float]]]:
    """From the order that asked for a version, until a status first showed it gone."""
    windows = {}
    for index, sighting in enumerate(sightings):
        gone = next((later.end for later in sightings[index + 1 :] if later.current), float("inf"))
        for version in sighting.live:
            spans = windows.setdefault(version, [])
            if spans and sighting.start <= spans[-1][1]:
                spans[-1][1] = gone
            else:
                spans.append([sighting.start, gone])
    return windows
