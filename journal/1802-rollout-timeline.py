"""Where the CPU goes in `benchmarks/photo_fleet.py`'s rollout, and what is missed, every 3 s.

PYTHONPATH=harness:benchmarks python journal/1802-rollout-timeline.py BUNDLE PHOTOS SERVERS SECONDS
"""

import os
import sys
import tempfile
import threading
import time
from argparse import Namespace
from collections import Counter
from contextlib import suppress
from pathlib import Path

from photo_fleet import Scenario, bench, describe, missed

from processes import named, read, with_descendants

STEP_S, WARM_UP_S = 3, 5
bundle, photos, servers, seconds = sys.argv[1:]
args = Namespace(seed=1, deadline=2.3, servers=int(servers), photos=photos, bundle=Path(bundle))
rows: list[Counter[str]] = []


def watch() -> None:
    """From the first query on, which shows in the frontends' CPU."""
    last: dict[str, int] = {}
    old: set[int] = set()
    due = time.monotonic()
    while True:
        time.sleep(max(0, (due := due + 1) - time.monotonic()))
        row, loaders = Counter[str](), set(named("loader", os.getpid()))
        new = {pid for it in loaders - old for pid in with_descendants(it)}
        for pid in with_descendants(os.getpid()):
            with suppress(OSError, IndexError):
                kind = read(pid, "cmdline").split("\0")[1]
                if kind == "load-model":
                    kind = "new" if pid in new else "old"
                for task in os.listdir(f"/proc/{pid}/task"):
                    ns = int(read(pid, f"task/{task}/schedstat").split()[0])
                    is_idle = os.sched_getscheduler(int(task)) == os.SCHED_IDLE
                    row[kind + ", idle class" * is_idle] += ns - last.get(task, 0)
                    last[task] = ns
        if rows or row["frontend"] > 3e7 * args.servers and row["old"] > 2e8 * args.servers:
            rows.append(row)
        else:
            old = loaders


job_ms = 40.0
for busy in (0.5, 0.8):
    flags = ["--policy=plain", "--set=deadline_ms=2000", "--repeat-images"]
    run = bench(args, Scenario(busy, 3), job_ms, *flags)
    job_ms = run["server_cpu_us"] / run["work"] / 1e3
threading.Thread(target=watch, daemon=True).start()
with tempfile.TemporaryDirectory() as out:
    scenario = Scenario(0.8, int(seconds), rolls_out=True)
    summary = bench(args, scenario, job_ms, "--repeat-images", f"--out={out}/run")
steps = range(0, int(seconds), STEP_S)
print(f"T {job_ms:.1f} ms, work {summary['work']:.2f}: {describe(summary, scenario)}")
spans = [summary["seconds"][at : at + STEP_S] for at in steps]
print("missed:", *map(missed, spans))
print("rebuilt:", *(sum(it["reconstructed"] for it in span) for span in spans))
for kind in ("old", "old, idle class", "new", "new, idle class", "frontend"):
    cores = [sum(it[kind] for it in rows[WARM_UP_S + at :][:STEP_S]) / STEP_S / 1e9 for at in steps]
    print(f"{kind}, % of lanes:", *(round(100 * it / args.servers) for it in cores))
