"""Prints a run's events and misses in order of time.

Build `tailcut bench` with 6200-marks.patch, and play a workload with `--out DIR 2> DIR.err`.
"""

import sys
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path

DEADLINE_MS = 60

out = Path(sys.argv[1])
lines = out.with_suffix(".err").read_text().splitlines()
marks = [line.split(" ", 2)[1:] for line in lines if line.startswith("MARK")]
start = next(float(at) + float(what.split()[1]) for at, what in marks if what.startswith("start"))
events = [(float(at) - start, what) for at, what in marks]
for log in (out / "logs").glob("*.log"):
    for line in filter(lambda it: it[:2] == "20", log.read_text().splitlines()):
        at, what = line.split(" ", 1)
        events.append((datetime.fromisoformat(at).timestamp() - start, f"{log.stem} {what:.130}"))

halves = defaultdict(list)
for line in (out / "queries.txt").read_text().splitlines():
    due, took, _, status, _, kind, reason, cause = line.split()
    outcome = "late" if float(took) > DEADLINE_MS else kind
    halves[2 * float(due) // 1].append(outcome if status == "200" else f"{reason}/{cause}")
events += [((half + 1) / 2, f"    {dict(Counter(each))}") for half, each in halves.items()]
for at, what in sorted(events):
    print(f"{at:6.2f} {what}")
