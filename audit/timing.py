"""Checks the first promise's deadline: closely, where the kernel gave its timestamps."""

from collections import Counter
from pathlib import Path
from typing import NamedTuple

import numpy as np

from .pauses import MACHINE
from .plan import DEADLINE_MS, Plan
from .record import Exchange, Life, Span, Stretch

# Until a frontend has spoken, a new proxy does not know the default deadline.
NEW_PROXY_S = 5
# Work piles up during a pause. A node that is half busy needs as long again to be through with it.
# That excuses nothing, but the breaches that it could explain are counted.
LONGEST_BACKLOG_S = 0.1
# The kernel's timestamps are on another clock than the record of freezes.
CLOCKS_AGREE_S = 0.005


class Caught(NamedTuple):
    """A late answer whose door may have frozen between its look at the clock and its write."""

    door: str
    froze: float
    came: float
    id: str


def second_writes(caught: list[Caught]) -> list[tuple[str, str]]:
    """A freeze can catch one write so, and every later one follows another look at the clock."""
    first = {}
    return [
        ("nothing stale", f"{it.id} was answered late by {it.door}, which froze at {it.froze:.3f}")
        for it in sorted(caught)
        if first.setdefault((it.door, it.froze), it.came) != it.came
    ]


class Pauses:
    def __init__(self, folder: Path):
        parts = [np.fromfile(path) for path in folder.glob("pauses/*")]
        table = np.concatenate([np.empty(0), *parts]).reshape(-1, 4)
        self.of = {int(pid): table[table[:, 0] == pid, 1:] for pid in np.unique(table[:, 0])}

    def within(self, pid: int, start: float, end: float) -> float:
        """The most time that this process can have lost between the two moments."""
        waits, pauses = self._cut(pid, start, end), self._cut(MACHINE, start, end)
        waited_s = np.minimum(waits[:, 1] - waits[:, 0], waits[:, 2]).sum()
        # Cores that pause together count once.
        paused_s, reached = 0.0, start
        for first, last, _ in sorted(pauses.tolist()):
            paused_s += max(0.0, last - max(first, reached))
            reached = max(reached, last)
        return max(0.0, min(end - start, waited_s + paused_s))

    def _cut(self, pid, start, end) -> np.ndarray:
        table = self.of.get(pid, np.empty((0, 3)))
        table = table[(table[:, 0] < end) & (start < table[:, 1])]
        table[:, :2] = table[:, :2].clip(start, end)
        return table


class Deadlines:
    def __init__(self, pauses: Pauses, plan: Plan, counts: Counter, caught: list[Caught]):
        self.pauses, self.plan, self.counts, self.caught = pauses, plan, counts, caught

    def breaches(self, exchange: Exchange, life: Life, spans: list[Span]):
        """The spans are all those of the exchange's door."""
        allowed_s = (exchange.timeout_us or DEADLINE_MS * 1000) / 1e6
        is_untold = exchange.door.startswith("proxy") and not exchange.timeout_us
        is_untold &= exchange.sent < life.start + NEW_PROXY_S
        is_close = self.plan.late_ms and exchange.stamps and not is_untold
        self.counts[f"requests timed {'closely' if is_close else 'loosely'}"] += 1
        self.counts["requests timed at the tap"] += bool(exchange.tapped)
        if is_close:
            yield from self._closely(exchange, life, spans, allowed_s)
        # On a machine too busy to be timed, a new proxy may wait long to hear the default.
        is_untold |= exchange.door.startswith("proxy") and not (
            exchange.timeout_us or self.plan.late_ms
        )
        if exchange.marks is not None and not is_untold:
            yield from self._stale(exchange, life, spans, allowed_s)
        # The tap's clock starts sooner than the kernel's, before any handshake.
        if exchange.tapped or exchange.pipelined or not is_close:
            yield from self._loosely(exchange, spans, allowed_s)

    def _stale(self, exchange: Exchange, life: Life, spans: list[Span], allowed_s: float):
        """A freeze excuses a late refusal, but not a late answer: that had to be a refusal."""
        sent, ended = exchange.stamps or (exchange.left, exchange.ended)
        freezes = [it for it in spans if it.state == "frozen" and it.start < ended]
        if not sent or not (freezes := [it for it in freezes if sent < it.end]):
            return
        # This needs no clock on the response, and no wait for a core can explain it.
        due = sent + allowed_s
        if any(it.still[0] < sent and due + CLOCKS_AGREE_S < it.still[1] for it in freezes):
            yield "nothing stale", "was answered, though it came and ran out of time in a freeze"
        elif self.plan.late_ms and exchange.stamps:
            late_s = ended - due
            lost_s = self.pauses.within(life.pid, max(due, freezes[-1].end), max(due, ended))
            if late_s - lost_s <= self.plan.late_ms / 1000:
                return
            if sent < (last := freezes[-1]).still[0]:
                self.counts["answers that a freeze may have caught as they were written"] += 1
                self.caught.append(Caught(exchange.door, last.start, ended, exchange.id))
            else:
                yield "nothing stale", f"was answered {late_s * 1000:.1f} ms late, after a freeze"

    def _loosely(self, exchange: Exchange, spans: list[Span], allowed_s: float):
        stamped = exchange.pipelined or (exchange.stamps and [exchange.stamps])
        clock = "tap" if exchange.tapped else "kernel" if stamped else "client"
        times = exchange.tapped or stamped or [_by_the_client(exchange, spans)]
        self.counts["requests timed loosely: by the client alone"] += clock == "client"
        late_s = sum(_length(_awake(*stretch, spans)) for stretch in times) - allowed_s
        if late_s > self.plan.grace_s:
            yield "in time", f"ended {late_s:.3f} s after its deadline, by the {clock}'s clock"

    def _closely(self, exchange: Exchange, life: Life, spans: list[Span], allowed_s: float):
        (sent, ended), limit_s = exchange.stamps, self.plan.late_ms / 1000
        if ended - sent <= allowed_s:
            return
        awake = _awake(sent, ended, spans)
        late_s = _length(awake) - allowed_s
        if ended - sent <= allowed_s + limit_s:
            self.counts["requests timed closely: late, within the limit"] += 1
        elif late_s <= limit_s:
            self.counts["requests timed closely: late, and frozen"] += 1
        elif late_s - (lost_s := self._lost(life, awake, late_s + life.margin_s)) <= limit_s:
            self.counts["requests timed closely: late, and paused"] += 1
        else:
            wakings = (span.end for span in spans if span.state == "frozen")
            just_woke = any(sent - LONGEST_BACKLOG_S < woke <= ended for woke in wakings)
            backlog_s = LONGEST_BACKLOG_S if just_woke else min(lost_s, LONGEST_BACKLOG_S)
            after = "a freeze's" if just_woke else "a pause's"
            cause = f"within {after} backlog" if late_s - lost_s - backlog_s <= limit_s else "other"
            self.counts[f"requests timed closely: too late, {cause}"] += 1
            what = f"came {late_s * 1000:.1f} ms after its deadline of {allowed_s * 1000:.0f} ms"
            yield "in time", f"{what}, of which pauses explain {lost_s * 1000:.1f} ms ({cause})"

    def _lost(self, life: Life, awake: list[Stretch], overdue_s: float) -> float:
        """A pause matters before the request is read or once its response is due, not between."""
        total_s = _length(awake)
        read_by_s, due_from_s = overdue_s, max(overdue_s, total_s - overdue_s)
        stretches = [*_part(awake, 0, read_by_s), *_part(awake, due_from_s, total_s)]
        return sum(self.pauses.within(life.pid, *stretch) for stretch in stretches)


def _by_the_client(exchange: Exchange, spans: list[Span]) -> Stretch:
    """Whenever the client heard of it, nothing came once the process that had it had exited."""
    left = exchange.left or float("inf")
    exits = [span.exited for span in spans if left < span.start]
    return exchange.sent, min([exchange.ended, *exits])


def _awake(start: float, end: float, spans: list[Span]) -> list[Stretch]:
    """A freeze excuses the time that it took, and none before it."""
    stretches = []
    for span in spans:
        if span.state == "frozen" and span.start < end and start < span.end:
            stretches.append((start, span.start))
            start = span.end
    return [(first, last) for first, last in [*stretches, (start, end)] if first < last]


def _length(stretches: list[Stretch]) -> float:
    return sum(last - first for first, last in stretches)


def _part(stretches: list[Stretch], from_s: float, to_s: float):
    """What lies between two times, counted along the stretches."""
    for first, last in stretches:
        if (start := first + max(from_s, 0)) < (end := min(first + to_s, last)):
            yield start, end
        from_s, to_s = from_s - (last - first), to_s - (last - first)
