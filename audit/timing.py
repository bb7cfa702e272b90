"""Checks the first promise's deadline: closely, where the kernel gave its timestamps."""

from collections import Counter
from pathlib import Path

import numpy as np

from . import photos
from .pauses import MACHINE
from .plan import DEADLINE_MS, Plan
from .record import Exchange, Life, Span

# What a photo without a `timeout` may spend on its upload and decoding.
PHOTO_EXTRA_S = 2
# Work piles up during a pause. A node that is half busy needs as long again to be through with it.
# That excuses nothing, but the breaches that it could explain are counted.
LONGEST_BACKLOG_S = 0.1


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
        return min(end - start, waited_s + paused_s)

    def _cut(self, pid, start, end) -> np.ndarray:
        table = self.of.get(pid, np.empty((0, 3)))
        table = table[(table[:, 0] < end) & (start < table[:, 1])]
        table[:, :2] = table[:, :2].clip(start, end)
        return table


class Deadlines:
    def __init__(self, pauses: Pauses, plan: Plan, counts: Counter):
        self.pauses, self.plan, self.counts = pauses, plan, counts

    def breaches(self, exchange: Exchange, life: Life, spans: list[Span]):
        """The spans are all those of the exchange's door."""
        allowed_s = (exchange.timeout_us or DEADLINE_MS * 1000) / 1e6
        if exchange.transport in photos.FORMS and not exchange.timeout_us:
            allowed_s += PHOTO_EXTRA_S
        sent, ended = exchange.stamps or (exchange.sent, exchange.ended)
        freezes = [span for span in spans if span.state == "frozen" and span.start <= ended]
        # A frozen frontend's clock starts, at the latest, when it wakes.
        start = max([sent, *(span.end for span in freezes)])
        late_s = ended - start - allowed_s
        # Without a `timeout`, a proxy learns the deadline only when a receipt reaches it.
        untold = exchange.door.startswith("proxy") and not exchange.timeout_us
        if not (self.plan.late_ms and exchange.stamps) or untold or life.is_old:
            self.counts["requests timed loosely"] += 1
            if late_s > self.plan.grace_s:
                yield "in time", f"ended {late_s:.3f} s after its deadline"
            return

        self.counts["requests timed closely"] += 1
        limit_s = self.plan.late_ms / 1000
        if ended - sent <= allowed_s:
            return
        if ended - sent <= allowed_s + limit_s:
            self.counts["requests timed closely: late, within the limit"] += 1
        elif late_s <= limit_s:
            self.counts["requests timed closely: late, and frozen"] += 1
        elif late_s - (lost_s := self._lost(life, start, ended, late_s + life.margin_s)) <= limit_s:
            self.counts["requests timed closely: late, and paused"] += 1
        else:
            just_woke = any(start < span.end + LONGEST_BACKLOG_S for span in freezes)
            backlog_s = LONGEST_BACKLOG_S if just_woke else min(lost_s, LONGEST_BACKLOG_S)
            after = "a freeze's" if just_woke else "a pause's"
            cause = f"within {after} backlog" if late_s - lost_s - backlog_s <= limit_s else "other"
            self.counts[f"requests timed closely: too late, {cause}"] += 1
            what = f"came {late_s * 1000:.1f} ms after its deadline of {allowed_s * 1000:.0f} ms"
            yield "in time", f"{what}, of which pauses explain {lost_s * 1000:.1f} ms ({cause})"

    def _lost(self, life: Life, start: float, end: float, overdue_s: float) -> float:
        """A pause matters before the request is read or once its response is due, not between."""
        read_by, due_from = start + overdue_s, end - overdue_s
        windows = [(start, end)] if read_by > due_from else [(start, read_by), (due_from, end)]
        return sum(self.pauses.within(life.pid, *window) for window in windows)
