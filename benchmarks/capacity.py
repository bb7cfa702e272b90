#!/usr/bin/env python3
"""Finds the most photos a second, for each core, at which each system holds 99.9% and 99.5%.

The systems take turns on all the cores that this process may use, so choose those with `taskset`.
benchmarks/peers.md has the method.
"""

import argparse
import json
import os
import shlex
import subprocess
import sys
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
TARGETS = (0.001, 0.005)
SYSTEMS = ("tailcut", "envoy", "envoy-hedged", "triton", "triton-hedged")


@dataclass
class Search:
    """A bisection for every target at once, since a run speaks to each of them."""

    servers: int
    ceiling: float
    """A rate that the cores cannot exceed."""
    missed: dict[float, float] = field(default_factory=dict)
    """By rate."""
    has_failed: bool = False
    """Whether `bench` found a wrong answer or a crash in any run."""

    def bounds(self, target: float) -> tuple[float, float]:
        """The highest rate that held below the lowest that did not, and that one."""
        failed = [rate for rate, missed in self.missed.items() if missed > target]
        high = min(failed, default=self.ceiling)
        return max((rate for rate in self.missed if rate < high), default=0), high

    def next_rate(self) -> float:
        # A target that no rate has held may be out of reach, and so gets fewer of the runs.
        low, high = max(
            map(self.bounds, TARGETS), key=lambda it: (it[1] - it[0]) / (1 if it[0] else 3)
        )
        return (low + high) / 2

    def result(self, target: float, cores: int) -> str:
        low, high = self.bounds(target)
        held = f"{low / cores:.1f}" if low else "none"
        return f"{held} (not {high / cores:.1f})" if high in self.missed else f"{held} or more"


def flags_for(system: str, query_ms: float, deadline_ms: float) -> list[str]:
    if system == "tailcut":
        return []
    name, *own = system.split(":")
    kind = name.removesuffix("-hedged")
    settings = ["check_ms=10", "silence_ms=10", "shared=2", f"needs_ms={0.8 * query_ms:.1f}"]
    if kind != name:
        # As late as leaves the copy time to finish, and never so soon that most are copied.
        hedge_ms = max(deadline_ms - 1.4 * query_ms, 1.2 * query_ms)
        settings += [f"hedge_ms={hedge_ms:.0f}", "budget=10"]
    program = [ROOT / ".venv/peers/bin/python", ROOT / "benchmarks/peers/main.py"]
    command = shlex.join([*map(str, program), ":".join([kind, *settings, *own])])
    # No peer remembers an input, and repeats spare the checker an inference for each query.
    return ["--repeat-images", f"--external={command}"]


def bench(
    args: argparse.Namespace, system: str, flags: list[str], servers: int, rate: float, seed: int
) -> dict[str, Any]:
    workload = {
        "duration_s": args.seconds,
        "warmup_s": 2,
        "deadline_ms": args.deadline_ms,
        "traffic.qps": [[0, rate]],
        "fleet.servers": servers,
        "fleet.racks": min(servers, 5),
    }
    command = [f"{ROOT}/.venv/bin/tailcut", "bench", str(args.workload), "--json", "--photos"]
    command += [f"--bundle={args.bundle}", f"--data={args.photos}", f"--seed={seed}"]
    command += [f"--set={key}={value}" for key, value in workload.items()]
    done = subprocess.run(command + flags, capture_output=True, text=True)
    if done.returncode:
        print(f"{system} failed:\n{done.stderr}", file=sys.stderr)
    if not done.stdout:
        sys.exit(1)
    run: dict[str, Any] = json.loads(done.stdout)
    run |= {"system": system, "rate": rate, "failed": bool(done.returncode)}
    print(
        f"{system}, {servers} servers, {rate:.0f} a second: missed {run['missed']:.3%},",
        f"rebuilt {run['rebuilt']:.2%}, stolen {run['hosts'][0]['stolen']:.1%}",
        file=sys.stderr,
    )
    with args.out.open("a") as rows:
        print(json.dumps(run), file=rows)
    return run


def compare(args: argparse.Namespace, cores: int) -> dict[str, Search]:
    # The load generator needs a core too.
    usable, servers = cores - 1, max(1, cores * 3 // 4)
    patient = ["--policy=plain", "--set=deadline_ms=5000", "--set=duration_s=3"]
    query_ms = bench(args, "timing", patient, servers, 3 * servers, args.seed)["p50_ms"]
    ceiling = usable * 1e3 / query_ms
    flags = {system: flags_for(system, query_ms, args.deadline_ms) for system in args.systems}

    searches = {}
    for system in args.systems:
        short = [*flags[system], "--set=duration_s=3"]
        run = bench(args, system, short, servers, ceiling / 2, args.seed)
        cpu_us = run["server_cpu_us"] + run["frontend_cpu_us"]
        own_servers = max(1, round(usable * run["server_cpu_us"] / cpu_us))
        searches[system] = Search(own_servers, max(ceiling, usable * 1e6 / cpu_us))

    for turn in range(1, args.turns + 1):
        for system, search in searches.items():
            rate = search.next_rate()
            run = bench(args, system, flags[system], search.servers, rate, args.seed + turn)
            search.missed[rate] = run["missed"]
            search.has_failed |= run["failed"]
    return searches


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bundle", type=Path, required=True)
    parser.add_argument("--photos", type=Path, required=True, help="a folder of JPEGs")
    parser.add_argument(
        "--systems",
        type=lambda text: text.split(","),
        default=SYSTEMS[:4],
        help=f"some of {','.join(SYSTEMS)}; a peer may add settings, as envoy:check_ms=5",
    )
    parser.add_argument("--workload", type=Path, default=ROOT / "workloads/uploads.toml")
    parser.add_argument("--deadline-ms", type=float, default=60)
    parser.add_argument("--seconds", type=float, default=10, help="of each run")
    parser.add_argument("--turns", type=int, default=6, help="runs for each system")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--out", type=Path, default=Path("runs/capacity.jsonl"), help="each run is added to it"
    )
    args = parser.parse_args()
    if unknown := [it for it in args.systems if it.split(":")[0] not in SYSTEMS]:
        parser.error(f"{unknown[0]} is not one of {', '.join(SYSTEMS)}")
    if (cores := len(os.sched_getaffinity(0))) < 3:
        parser.error("it takes three cores or more")
    args.out.parent.mkdir(parents=True, exist_ok=True)

    searches = compare(args, cores)
    print(f"Photos a second for each of {cores} cores, within {args.deadline_ms:g} ms\n")
    print("| | Servers |", " | ".join(f"{1 - target:.1%}" for target in TARGETS), "|")
    print("|---|--:|" + "--:|" * len(TARGETS))
    for system, search in searches.items():
        cells = " | ".join(search.result(target, cores) for target in TARGETS)
        print(f"| {system} | {search.servers} | {cells} |")
    if failed := [system for system, search in searches.items() if search.has_failed]:
        sys.exit(f"error: runs of {', '.join(failed)} failed their checks; the messages are above")


if __name__ == "__main__":
    main()
