"""Plays the workloads in workloads/goals on a real model, and prints each result beside its goal.

    .venv/bin/python benchmarks/goals.py --bundle DIR --photos DIR [GOAL ...] [-- BENCH FLAG ...]

Each fleet's full rate is measured first, and every load is a share of it. The fleet in three zones
needs 28 quiet cores, and the one of five servers 12. Quotas need root. Exits 1 if a goal is missed.

Where cores share caches or hyperthreads, jobs run slower under test than they did for the full
rate. So each run's line says how busy the servers' cores really were.
"""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Callable
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
# The full rate that the workloads' own rates assume.
NOMINAL = 1000
# Bytes on a wire for each byte of a TCP stream.
FRAMING = 1538 / 1448

Run = dict[str, Any]


def missed_in(seconds: list[dict[str, int]]) -> float:
    offered = sum(second["offered"] for second in seconds)
    answered = sum(second["exact"] + second["reconstructed"] for second in seconds)
    return 1 - answered / offered if offered else 0.0


def seconds_to_recover(run: Run) -> int:
    """From the end of retry-storm.toml's surge to the end of the last second that missed 1%."""
    after = enumerate(run["seconds"][15:], 1)
    return max((count for count, second in after if missed_in([second]) > 0.01), default=0)


FIGURES: dict[str, Callable[[Run], float]] = {
    "missed %": lambda run: 100 * run["missed"],
    "rebuilt %": lambda run: 100 * run["rebuilt"],
    "worst second %": lambda run: 100 * run["worst_second_missed"],
    "worst five seconds %": lambda run: max(
        100 * missed_in(run["seconds"][at : at + 5]) for at in range(len(run["seconds"]) - 4)
    ),
    "rollouts unfinished": lambda run: 1 - run["rollouts_finished"],
    "left their zone %": lambda run: 100 * run["cross_zone"],
    "capacity unused in the surge %": lambda run: (
        100 - 10 * sum(second["exact"] for second in run["seconds"][5:15]) / run["full"]
    ),
    "seconds to recover": seconds_to_recover,
    "capacity unused %": lambda run: 100 - 100 * run["exact"] / len(run["seconds"]) / run["full"],
    "small tenant missed %": lambda run: 100 * run["streams"]["small"]["missed"],
    "worst kind missed %": lambda run: 100 * max(it["missed"] for it in run["streams"].values()),
}


@dataclass
class Goal:
    workload: str
    # The most that each of FIGURES may be.
    limits: dict[str, float]
    # The load over what the capped link carries.
    link_load: float = 0
    # Multiplies the workload's own rates.
    load: float = 1


GOALS = {
    "packet-loss": Goal("packet-loss", {"missed %": 0.5}),
    "cpu-quota": Goal("cpu-quota", {"missed %": 0.1}),
    "slow-frontend": Goal("slow-frontend", {"missed %": 0.1}),
    "servers-vanish": Goal("servers-vanish", {"missed %": 0.1, "worst second %": 2}),
    "dark-zone": Goal("dark-zone", {"missed %": 0.05}),
    "retry-storm": Goal(
        "retry-storm", {"capacity unused in the surge %": 5, "seconds to recover": 2}
    ),
    "rollout-and-restart": Goal(
        "rollout-and-restart", {"worst five seconds %": 0.5, "rollouts unfinished": 0}
    ),
    "all-is-well": Goal("all-is-well", {"missed %": 0.02, "left their zone %": 2}),
    "all-is-busy": Goal("all-is-well", {"missed %": 0.1}, load=0.85 / 0.7),
    "capped-link": Goal("capped-link", {"missed %": 1}, link_load=0.8),
    "flooded-link": Goal("capped-link", {"missed %": 55}, link_load=1.9),
    "slow-servers": Goal("slow-servers", {"missed %": 0.6}),
    "gray-servers": Goal("gray-servers", {"rebuilt %": 5}),
    "gray-link": Goal("gray-link", {"rebuilt %": 5}),
    "small-tenant": Goal("small-tenant", {"small tenant missed %": 0.1, "capacity unused %": 5}),
    "phone-mix": Goal("phone-mix", {"worst kind missed %": 0.1}),
}


def path_of(workload: str) -> Path:
    return ROOT / "workloads/goals" / f"{workload}.toml"


def read(workload: str) -> dict[str, Any]:
    return tomllib.loads(path_of(workload).read_text())


def bench(workload: str, keys: dict[str, object], *flags: str) -> Run:
    photos = args.mix if workload == "phone-mix" else args.photos
    command = [str(ROOT / ".venv/bin/tailcut"), "bench", str(path_of(workload)), "--json"]
    command += ["--photos", "--repeat-images", f"--data={photos}", f"--bundle={args.bundle}"]
    command += ["--client=tailcut"] if "zones" in read(workload)["fleet"] else []
    command += [f"--set={key}={value}" for key, value in keys.items()]
    done = subprocess.run([*command, *flags, *bench_flags], capture_output=True, text=True)
    if done.returncode:
        sys.exit(f"{workload}: bench exited {done.returncode}\n{done.stderr[-1000:]}")
    run: Run = json.loads(done.stdout)
    fleet = read(workload)["fleet"]
    core_seconds = fleet["servers"] * fleet["server_cores"] * len(run["seconds"])
    busy = run["server_cpu_us"] * run["offered"] / 1e6 / core_seconds
    print(
        f"  {workload} {keys}: missed {run['missed']:.3%} {run['missed_by']},",
        f"rebuilt {run['rebuilt']:.2%}, median {run['p50_ms']} ms, servers {busy:.0%} busy,",
        f"stolen {run['hosts'][0]['stolen']:.1%}, generator lag {run['generator_lag_p999_ms']} ms",
        file=sys.stderr,
    )
    return run


@cache
def full_rate(calm: str) -> float:
    """The most exact answers a second, on loopback, with no redundancy and with time to queue."""
    fleet, rate = read(calm)["fleet"], 100.0
    while True:
        keys = {"traffic.qps": [[0, rate]], "deadline_ms": 200, "duration_s": 8, "warmup_s": 2}
        run = bench(calm, keys, "--policy=plain", "--set=network={}")
        if run["missed"] > 0.1:
            print(f"  --full-rate {run['exact'] / 8:.0f}", file=sys.stderr)
            return float(run["exact"] / 8)
        likely = fleet["servers"] * fleet["server_cores"] * 1e6 / run["server_cpu_us"]
        rate = 1.5 * max(rate, likely * 1.2)


@cache
def without_faults(workload: str, rate: float, *flags: str) -> Run:
    return bench(workload, {"traffic.qps": [[0, rate]], "faults": [], "duration_s": 8}, *flags)


def next_version(scratch: Path) -> Path:
    """The same model, under the name that rollout-and-restart.toml rolls out."""
    manifest = Path(shutil.copytree(args.bundle, scratch / "next")) / "manifest.json"
    manifest.write_text(json.dumps(json.loads(manifest.read_text()) | {"version": "next"}))
    return manifest.parent


def play(goal: Goal, seed: str, scratch: Path) -> Run:
    file = read(goal.workload)
    fleet = file["fleet"]
    full = args.full_rate or full_rate("all-is-well" if "zones" in fleet else "five-servers")
    scale = goal.load * full / NOMINAL
    qps = [[second, round(rate * scale)] for second, rate in file["traffic"]["qps"]]
    keys: dict[str, object] = {"traffic.qps": qps}
    flags, rate = [f"--seed={seed}"], qps[0][1]
    if goal.link_load:
        # One job for each photo, or redundant ones would buy a quicker link.
        calm = without_faults(goal.workload, rate / 2, "--policy=plain")
        mbit = calm["bytes_per_query"] * FRAMING * rate * 8e-6
        keys["faults[0].mbit"] = round(mbit / goal.link_load)
    if goal.workload == "cpu-quota":
        for index, kind in enumerate(["server", "frontend"]):
            used = without_faults(goal.workload, rate)[f"{kind}_cpu_us"] * rate / 1e6
            cores = fleet[f"{kind}s"] * fleet[f"{kind}_cores"]
            keys[f"faults[{index}].share"] = max(0.001, round(1 - used / 0.7 / cores, 3))
    if "rollouts" in file:
        flags += ["--rolling-restart", f"--bundle={next_version(scratch)}"]
    return bench(goal.workload, keys, *flags) | {"full": full}


def main() -> int:
    short = 0
    for name in args.goals or [name for name in GOALS if args.mix or name != "phone-mix"]:
        runs = []
        for seed in args.seeds.split(","):
            with tempfile.TemporaryDirectory() as scratch:
                runs.append(play(GOALS[name], seed, Path(scratch)))
        for figure, limit in GOALS[name].limits.items():
            values = [FIGURES[figure](run) for run in runs]
            holds = sum(values) / len(values) <= limit
            short += not holds
            each = ", ".join(f"{value:.3g}" for value in values)
            verdict = "met" if holds else "MISSED"
            print(f"{name:20} {figure:31} {each:20} at most {limit:<5} {verdict}", flush=True)
    return int(short > 0)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("goals", nargs="*", metavar="GOAL", help=", ".join(GOALS))
    parser.add_argument("--bundle", type=Path, required=True)
    parser.add_argument("--photos", type=Path, required=True)
    parser.add_argument("--mix", type=Path, help="the folder of uploads for phone-mix")
    parser.add_argument("--full-rate", type=float, help="as an earlier run of this fleet printed")
    parser.add_argument("--seeds", default="1", help="such as 1,2,3")
    cut = [*sys.argv, "--"].index("--")
    args, bench_flags = parser.parse_args(sys.argv[1:cut]), sys.argv[cut + 1 :]
    if unknown := set(args.goals) - set(GOALS):
        parser.error(f"there is no goal named {', '.join(unknown)}")
    if "phone-mix" in args.goals and not args.mix:
        parser.error("phone-mix needs `--mix`")
    sys.exit(main())
