"""Simulates a rollout with a canary and restarts. It needs 4560-candidates.patch.

    cargo build --release -p tailcut-sim --example sim
    N=2 LEFT=1 python journal/4560-rollouts.py BUNDLE RATE [SCENARIO ...]

The patch's switches are in the environment. The code before is `N=16 LEFT=0`.
"""

import json
import os
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from statistics import mean

SEEDS = range(1, 13)
SERVERS, FRONTENDS = {"RESTART_SERVERS": "3"}, {"RESTART_FRONTENDS": "1"}
# Whether there is a rollout, and for how many seconds each node is away.
SCENARIOS = {
    "control": (False, {}),
    "rollout": (True, {}),
    "frontends": (False, FRONTENDS),
    "servers": (False, SERVERS),
    "all": (True, SERVERS | FRONTENDS),
}
# On the simulator's clock, the canary runs between these seconds.
CANARY = range(12, 22)


def is_worse(new: list[bool], old: list[bool]) -> bool:
    """`Counts::misses_more`, of whether each request was missed."""
    tolerated = (1.5 * (sum(old) + 1) / (len(old) + 3) + 0.001) * len(new)
    return sum(new) > tolerated + 3 * (4 * tolerated) ** 0.5 + 8


def play(scenario: str, seed: int) -> tuple[list[float], Counter[tuple[str, bool]]]:
    has_rollout, restarts = SCENARIOS[scenario]
    command = ["target/release/examples/sim", "sim", "workloads/goals/rollout-and-restart.toml"]
    command += [f"--bundle={sys.argv[1]}", "--model-ms=16", "--client=tailcut", "--json"]
    keys = [f"traffic.qps=[[0,{sys.argv[2]}]]", "service.sigma=0.25", "fleet.tls=false"]
    keys += [] if has_rollout else ["rollouts=[]"]
    command += [f"--seed={seed}", *(f"--set={key}" for key in keys)]
    environment = os.environ | restarts | {"TRACE_TASKS": "1"}
    done = subprocess.run(command, env=environment, capture_output=True, text=True, check=True)
    run = json.loads(done.stdout)
    offered = [it["offered"] for it in run["seconds"]]
    missed = [it["offered"] - it["exact"] - it["reconstructed"] for it in run["seconds"]]
    worst = max(sum(missed[at : at + 5]) / sum(offered[at : at + 5]) for at in range(56))

    queries = [line.split() for line in done.stderr.splitlines() if " query " in line]
    trial = [(float(it[2]), it[3] != queries[0][3], "/" in it[7]) for it in queries]
    trial = [it for it in trial if has_rollout and int(it[0]) in CANARY]

    def until(end: int, is_new: bool) -> list[bool]:
        return [it[2] for it in trial if it[0] < end + 1 and it[1] == is_new]

    is_rolled_back = any(is_worse(until(end, True), until(end, False)) for end in CANARY)
    counts = Counter(("canary" if it[1] else "old", it[2]) for it in trial)
    counts.update(
        ("untimed", "/" in it[7]) for it in queries if it[5] == "false" and float(it[2]) > 6
    )
    return [run["missed"], worst, run["rebuilt"], is_rolled_back], counts


if __name__ == "__main__":
    for name in sys.argv[3:] or SCENARIOS:
        rows, each = zip(*ThreadPoolExecutor().map(partial(play, name), SEEDS), strict=True)
        labels = ["missed", "worst five seconds", "rebuilt", "rolled back"]
        line = [f"{it} {mean(row[at] for row in rows):.2%}" for at, it in enumerate(labels)]
        total = sum(each, Counter())
        for kind in sorted({kind for kind, _ in total}):
            line.append(
                f"{kind} {total[kind, True] / (total[kind, True] + total[kind, False]):.2%}"
            )
        print(f"{name}: {', '.join(line)}")
