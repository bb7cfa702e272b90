"""Times at which a core of this machine was away, as the audit's watchers measure them."""

import os
import subprocess
import sys
import time

from audit import pauses
from audit.timing import Pauses


class MachinePauses:
    def __init__(self, nodes):
        self.folder = nodes.folder
        (self.folder / "pauses").mkdir()
        for core in map(str, os.sched_getaffinity(0)):
            command = [sys.executable, "-IS", pauses.__file__, self.folder / "pauses" / core, core]
            nodes.callback(nodes.enter_context(subprocess.Popen(command)).kill)

    def longest_since(self, start: float) -> float:
        end = time.monotonic()
        # A watcher writes only once its core is back.
        time.sleep(0.1)
        seen = Pauses(self.folder).of.get(pauses.MACHINE, [])
        return max((min(last, end) - max(first, start) for first, last, _ in seen), default=0.0)
