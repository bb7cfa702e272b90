"""Measures what may excuse a late response: pauses of the machine, and waits for a core.

Run as a script, it is one watcher. It imports little, since there is one for every core.
"""

import os
import struct
import sys
import time
from contextlib import suppress

PERIOD_S = 0.002
# Less than this is how late any timer fires.
NOTICED_S = 0.0005
MACHINE = 0
# Whose pause it was, two times that it lay between, and how long it was.
PAUSE = struct.Struct("dddd")


def watch_core(core: int, file):
    """Oversleeping shows that the core was away, as when a host runs another virtual machine."""
    os.sched_setaffinity(0, {core})
    before = time.monotonic()
    while True:
        time.sleep(PERIOD_S)
        now = time.monotonic()
        if now - before > PERIOD_S + NOTICED_S:
            # It may have begun at any moment of the sleep.
            file.write(PAUSE.pack(MACHINE, before, now, now - before))
        before = now


def watch_threads(file):
    """The kernel adds up how long each thread waited for a core. Pids come on stdin."""
    os.set_blocking(0, False)
    watched = {}
    while True:
        time.sleep(PERIOD_S)
        with suppress(BlockingIOError, FileNotFoundError):
            pid = int(os.read(0, 10))
            # A frontend serves on its first thread, and no other may make it late.
            stats = os.open(f"/proc/{pid}/task/{pid}/schedstat", os.O_RDONLY)
            watched[pid] = stats, time.monotonic(), 0.0
        for pid, (stats, before, total_s) in list(watched.items()):
            now = time.monotonic()
            try:
                more_s = int(os.pread(stats, 100, 0).split()[1]) / 1e9 - total_s
            except ProcessLookupError:
                os.close(watched.pop(pid)[0])
                continue
            if more_s > 1e-4:
                # A wait is added when it ends.
                file.write(PAUSE.pack(pid, before - more_s, time.monotonic(), more_s))
            watched[pid] = stats, now, total_s + more_s


if __name__ == "__main__":
    # Without this right the watchers wait for cores too, and more is excused.
    with suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    with open(sys.argv[1], "wb", buffering=0) as record:
        watch_core(int(sys.argv[2]), record) if sys.argv[2:] else watch_threads(record)
