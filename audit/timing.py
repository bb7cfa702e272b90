"""Checks the first promise's deadline: to LATE_MS, where the kernel gave its timestamps."""

from collections import Counter
from pathlib import Path

import numpy as np

from . import photos
from .pauses import MACHINE
from .plan import DEADLINE_MS, LATE_MS
from .record import Exchange, Life, Span

# What a photo without a `timeout` may spend on its upload and decoding.
PHOTO_EXTRA_S = 2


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
    def __init__(self, pauses: Pauses, grace_s: float, counts: Counter):
        self.pauses, self.grace_s, self.counts = pauses, grace_s, counts

    def breaches(self, exchange: Exchange, life: Life, spans: list[Span]):
        allowed_s = (exchange.timeout_us or DEADLINE_MS * 1000) / 1e6
        if exchange.transport in photos.FORMS and not exchange.timeout_us:
            allowed_s += PHOTO_EXTRA_S
        # A frozen frontend's clock starts, at the latest, when it wakes.
        woke = [span.end for span in spans if span.state == "frozen"]
        # Without a `timeout`, a proxy learns the deadline only when a receipt reaches it.
        untold = exchange.door.startswith("proxy") and not exchange.timeout_us
        if not exchange.stamps or untold or life.is_old:
            self.counts["requests timed loosely"] += 1
            sent, ended = exchange.stamps or (exchange.sent, exchange.ended)
            late_s = ended - max([sent, *woke]) - allowed_s
            if late_s > self.grace_s:
                yield "in time", f"ended {late_s:.3f} s after its deadline"
            return

        self.counts["requests timed by the kernel"] += 1
        left, came = exchange.stamps
        if came - left > allowed_s:
            self.counts["requests timed by the kernel: after the deadline"] += 1
        if came - left <= allowed_s + LATE_MS / 1000:
            return
        start = max([left, *woke])
        late_s = came - start - allowed_s
        if late_s <= LATE_MS / 1000:
            self.counts["requests timed by the kernel: late, and frozen"] += 1
            return
        excused_s = self._lost(life, start, came, late_s + life.margin_s)
        if late_s - excused_s <= LATE_MS / 1000:
            self.counts["requests timed by the kernel: late, and paused"] += 1
        else:
            what = f"came {late_s * 1000:.1f} ms after its deadline of {allowed_s * 1000:.0f} ms"
            yield "in time", f"{what}, of which pauses explain {excused_s * 1000:.1f} ms"

    def _lost(self, life: Life, start: float, end: float, overdue_s: float) -> float:
        """A pause matters before the request is read or once its response is due, not between."""
        read_by, due_from = start + overdue_s, end - overdue_s
        windows = [(start, end)] if read_by > due_from else [(start, read_by), (due_from, end)]
        return sum(self.pauses.within(life.pid, *window) for window in windows)
