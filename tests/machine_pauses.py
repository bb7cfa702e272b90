"""Times at which a core of this machine was away, as the audit's watchers measure them."""

import os
import subprocess
import sys
import time

from audit import pauses
from audit.timing import Pauses


class MachinePauses:
    def __init__(self, nodes):
        self.folder, self.watchers = nodes.folder, []
        (self.folder / "pauses").mkdir()
        for core in map(str, os.sched_getaffinity(0)):
            command = [sys.executable, "-IS", pauses.__file__, self.folder / "pauses" / core, core]
            self.watchers.append(watcher := nodes.enter_context(subprocess.Popen(command)))
            nodes.callback(watcher.kill)

    def longest_since(self, start: float) -> float:
        # Without that class, a wait for a core would pass for a pause.
        if any(os.sched_getscheduler(it.pid) != os.SCHED_FIFO for it in self.watchers):
            return 0.0
        end = time.monotonic()
        # A watcher writes only once its core is back.
        time.sleep(0.1)
        seen = Pauses(self.folder).of.get(pauses.MACHINE, [])
        return max((min(last, end) - max(first, start) for first, last, _ in seen), default=0.0)
