"""Accounts for each lane's time and each miss. It needs a build with 2900-trace.patch.

python journal/2900-account.py WORKLOAD BUNDLE PHOTOS [ROUND_TRIP_MS ...]
"""

import json
import os
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from pathlib import Path
from statistics import mean, median

FLEET = ["fleet.servers=4", "fleet.racks=4", "service.lanes=4", "fleet.frontends=6", "warmup_s=2"]
SECONDS = 10
Line = tuple[int, str, list[str]]


def play(rate: float, *flags: str, trace: str | None = None) -> dict[str, float]:
    settings = [*FLEET, f"duration_s={SECONDS}", f"traffic.qps=[[0,{round(rate)}]]"]
    command = [".venv/bin/tailcut", "bench", sys.argv[1], "--json", "--photos", "--repeat-images"]
    command += [f"--bundle={sys.argv[2]}", f"--data={sys.argv[3]}"]
    command += [*(f"--set={it}" for it in settings), *flags]
    environment = dict(os.environ) | ({"TAILCUT_TRACE": trace} if trace else {})
    return dict(json.loads(subprocess.check_output(command, env=environment)))


def read(folder: str) -> list[Line]:
    lines = []
    for path in Path(folder).iterdir():
        for text in path.read_text().splitlines()[:-1]:
            time, *words = text.split()
            lines.append((int(time), path.name, words))
    return sorted(lines, key=lambda it: it[0])


def lanes(lines: list[Line], start: int, end: int) -> Counter[str]:
    """The share of all lanes' time in each state."""
    servers: dict[str, list[int]] = {}
    waiting: dict[str, int] = {}
    spent: dict[str, float] = defaultdict(float)
    last = start
    for time, node, (kind, *rest) in lines:
        if start < time <= end:
            free = 0
            for count, running, kept, _ in servers.values():
                idle = min(kept, count - running)
                spent["running"] += running * (time - last)
                spent["kept"] += idle * (time - last)
                free += count - running - idle
            wanted = min(free, sum(waiting.values()))
            spent["free, wanted"] += wanted * (time - last)
            spent["free"] += (free - wanted) * (time - last)
            last = time
            if kind == "ran" and rest[1:] != ["false", "true"]:
                spent["extra"] += int(rest[0])
                spent["running"] -= int(rest[0])
        if kind == "lanes":
            servers[node] = [int(it) for it in rest]
        elif kind == "waiting":
            waiting[node] = int(rest[0])
    return Counter({key: round(100 * it / sum(spent.values())) for key, it in spent.items()})


def queries(lines: list[Line], start: int, end: int) -> str:
    lives: dict[tuple[str, str], list[tuple[int, list[str]]]] = defaultdict(list)
    for time, node, words in lines:
        if words[0] in ("admit", "send", "done", "dropped", "end"):
            lives[node, words[1]].append((time, words))
    stages: dict[str, list[float]] = defaultdict(list)
    misses: Counter[str] = Counter()
    for life in lives.values():
        began, kinds = life[0][0], [words[0] for _, words in life]
        if kinds[0] != "admit" or "end" not in kinds or not start < began <= end:
            continue
        life, kinds = life[: kinds.index("end") + 1], kinds[: kinds.index("end") + 1]
        if kinds == ["admit", "send", "done", "end"]:
            (sent, _), (done, (_, _, queued, ran)) = life[1:3]
            stages["left"].append(int(life[0][1][2]))
            stages["frontend"].append(sent - began)
            stages["trip"].append(done - sent - int(queued) - int(ran))
            stages["queued"].append(int(queued))
            stages["ran"].append(int(ran))
        if life[-1][1][2] not in ("exact", "rebuilt"):
            sends, drops = kinds.count("send"), kinds.count("dropped")
            misses["unsent" if not sends else "turned away" if drops >= sends else "late"] += 1
    times = {key: f"{median(it) / 1e3:.1f}/{mean(it) / 1e3:.1f}" for key, it in stages.items()}
    return f"{times} {dict(misses)}"


def account(lines: list[Line]) -> str:
    start = next(time for time, _, words in lines if words[0] == "admit") + 3_000_000
    end = start + (SECONDS - 2) * 1_000_000
    events = Counter(
        " ".join(words) if words[0] == "row" else words[0]
        for time, _, words in lines
        if start < time <= end and words[0] in ("admit", "row", "released", "expired", "dropped")
    )
    said = f"{dict(lanes(lines, start, end))} {dict(events)} {queries(lines, start, end)}"
    return said.replace("'", "")


if __name__ == "__main__":
    rate, unhurried = 500.0, ("--policy=plain", "--set=faults=[]", "--set=deadline_ms=200")
    while (run := play(rate, *unhurried))["missed"] < 0.1:
        rate *= 1.5
    full = run["exact"] / SECONDS
    print(f"full rate {full:.0f}")
    for trip in sys.argv[4:]:
        for share in 0.8, 1.5:
            with tempfile.TemporaryDirectory() as folder:
                flags = [f"--set=network.round_trip_ms={trip}"] * (trip != "0")
                run = play(share * full, *flags, trace=folder)
                print(
                    f"{trip} ms, {share}: missed {run['missed']:.2%} rebuilt {run['rebuilt']:.1%}",
                    f"exact {run['exact'] / SECONDS / full:.2f}",
                    account(read(folder)),
                )
