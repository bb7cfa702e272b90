#!/usr/bin/env python3
"""Finds the most photos a second, for each core, at which each system misses 1% to 0.01% of them.

The systems take turns on all the cores that this process may use, so choose those with `taskset`.
benchmarks/peers.md has the method. The counts at each rate are added to runs/capacity.steps.jsonl,
beside `--out`, and capacity_chart.py draws those.
"""

import argparse
import json
import math
import os
import random
import shlex
import subprocess
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from search import TARGETS, Search
from served import jpegs, processor, serve

ROOT = Path(__file__).resolve().parent.parent
SYSTEMS = ("tailcut", "envoy", "envoy-hedged", "triton", "triton-hedged")
Run = dict[str, Any]


@dataclass
class System:
    name: str
    lanes: int
    servers: int
    flags: list[str] = field(default_factory=list)
    search: Search = field(default_factory=lambda: Search(0))
    runs: list[Run] = field(default_factory=list)


def peer_flags(args: argparse.Namespace, system: str, query_ms: float, cores: int) -> list[str]:
    """`query_ms` is the time of a query that does not queue, or 0 if that is not yet known."""
    name, *own = [it for it in system.split(":") if not it.startswith("lanes=")]
    kind = name.removesuffix("-hedged")
    # A check after a failed one has to connect first, so it takes two round trips.
    settings = ["check_ms=10", f"silence_ms={10 + 2 * args.round_trip_ms:g}"]
    settings += [f"shared={1 + cores // 16}", f"needs_ms={0.8 * query_ms:.1f}"]
    if kind != name and query_ms:
        # As late as leaves the copy time to finish, and never so soon that most are copied.
        hedge_ms = max(args.deadline_ms - 1.4 * query_ms, 1.2 * query_ms)
        settings += [f"hedge_ms={hedge_ms:.0f}", "budget=10"]
    command = [f"{ROOT}/.venv/peers/bin/python", f"{ROOT}/benchmarks/peers/main.py"]
    command += [":".join([kind, *settings, *own]), *[args.tuned] * is_tuned(args, system)]
    # One Envoy sees all the load, which is its best case.
    external = f"--external={shlex.join(map(str, command))}"
    return ["--set=fleet.frontends=1", external]


def is_tuned(args: argparse.Namespace, system: str) -> bool:
    return bool(args.tuned) and system.startswith("envoy")


def bench(args: argparse.Namespace, system: System, rates: list[float], **keys: object) -> Run:
    """Each rate has `--seconds`, unless the `keys` give a duration."""
    ends = (0, args.seconds - 0.001)
    workload = {
        "duration_s": args.seconds * len(rates),
        "warmup_s": 2,
        "deadline_ms": args.deadline_ms,
        "traffic.qps": [
            [at * args.seconds + end, it] for at, it in enumerate(rates) for end in ends
        ],
        "fleet.servers": system.servers,
        "fleet.racks": min(system.servers, 5),
        "service.lanes": system.lanes,
    } | ({"network.round_trip_ms": args.round_trip_ms} if args.round_trip_ms else {})
    command = [f"{ROOT}/.venv/bin/tailcut", "bench", str(args.workload), "--json", "--photos"]
    # No system keeps its answers, and repeats spare the checker an inference for each query.
    command += [f"--bundle={args.bundle}", f"--data={args.photos}", "--repeat-images"]
    command += [f"--seed={1000 * args.seed + len(system.runs)}"]
    command += [f"--set={key}={value}" for key, value in (workload | keys).items()]
    began = time.monotonic()
    done = subprocess.run(command + system.flags, capture_output=True, text=True)
    if done.returncode:
        print(f"{system.name} failed:\n{done.stderr}", file=sys.stderr)
    if not done.stdout:
        sys.exit(1)
    run: Run = json.loads(done.stdout)
    run |= {"system": system.name, "rates": rates, "failed": bool(done.returncode)}
    run |= {"processor": processor(), "stolen": run["hosts"][0]["stolen"]}
    print(
        f"{system.name}, {system.servers} servers, {[round(it) for it in rates]} a second:",
        f"missed {run['missed']:.3%}, rebuilt {run['rebuilt']:.2%}, stolen {run['stolen']:.1%},",
        f"in {time.monotonic() - began:.0f} s",
        file=sys.stderr,
    )
    with args.out.open("a") as rows:
        print(json.dumps(run), file=rows)
    system.runs.append(run)
    return run


def bare_ms(args: argparse.Namespace, cores: int) -> tuple[float, float]:
    """A lane's CPU for a photo, with its decoding: alone, and while every core does the same."""
    photos = random.Random(args.seed).choices(jpegs(args.photos), k=40)
    with serve(args.bundle, cores) as served:
        served.cpu_ms(photos[:4], cores)
        return served.cpu_ms(photos)["lanes"], served.cpu_ms(photos, cores)["lanes"]


def sized(args: argparse.Namespace, name: str, cores: int, bare_rate: float) -> System:
    """From a light run for a query's time, and a half busy one for where its CPU goes."""
    settings = dict(it.split("=") for it in name.split(":")[1:])
    lanes = int(settings.get("lanes", args.lanes))
    system = System(name, lanes, max(1, cores * 3 // 4 // lanes))
    if is_peer(name):
        system.flags = peer_flags(args, name, 0, cores)
    calm = {"deadline_ms": 5000, "duration_s": 2, "warmup_s": 1, "faults": []}
    light = bench(args, system, [bare_rate / 8], **calm)
    run = bench(args, system, [cores * 1e6 / cpu_us(light) / 2], **calm)
    # The load generator needs a core too.
    share = math.ceil((cores - 1) * run["server_cpu_us"] / cpu_us(run))
    system.servers = max(1, round(share / lanes))
    system.search = Search(cores * 1e6 / cpu_us(run))
    if is_peer(name):
        system.flags = peer_flags(args, name, light["p50_ms"], cores)
    return system


def is_peer(name: str) -> bool:
    return not name.startswith("tailcut")


def cpu_us(run: Run) -> float:
    return float(run["server_cpu_us"] + run["frontend_cpu_us"])


def stairs(run: Run) -> list[tuple[float, list[Run]]]:
    """Each of its rates, with the counts of the seconds that had it."""
    each = len(run["seconds"]) // len(run["rates"])
    return [(it, run["seconds"][at * each :][:each]) for at, it in enumerate(run["rates"])]


def steps(args: argparse.Namespace, system: System, cores: int) -> Iterator[Run]:
    """The counts at each rate that it was given."""
    for rate, step in sorted(system.search.steps.items()):
        runs = [run for run in system.runs if rate in run["rates"]]
        seconds = [it for run in runs for at, own in stairs(run) if at == rate for it in own]
        yield {
            "model": json.loads((args.bundle / "manifest.json").read_text())["model"],
            "system": system.name,
            "processor": processor(),
            "cores": cores,
            "deadline_ms": args.deadline_ms,
            "seed": args.seed,
            "rate": rate,
            "offered": step.offered,
            "missed": step.missed,
            "rebuilt": sum(it["reconstructed"] for it in seconds),
            "cpu_ms": sum(map(cpu_us, runs)) / len(runs) / 1e3,
            "stolen": max(run["stolen"] for run in runs),
        }


def take_turns(args: argparse.Namespace, systems: list[System], end: float) -> None:
    """Until every search is done, or another round would end too late."""
    round_s = 0.0
    while (started := time.monotonic()) + round_s < end:
        turns = [(it, rates) for it in systems if (rates := it.search.next_rates())]
        if not turns:
            return
        for system, rates in turns:
            for rate, seconds in stairs(bench(args, system, rates)):
                counts = [(it["offered"], it["exact"] + it["reconstructed"]) for it in seconds]
                system.search.add(rate, [(offered, offered - good) for offered, good in counts])
        round_s = time.monotonic() - started


def report(
    args: argparse.Namespace, systems: list[System], cores: int, bare: tuple[float, float]
) -> None:
    print(f"Photos a second for each of {cores} cores of {processor()},")
    print(f"within {args.deadline_ms:g} ms, with a round trip of {args.round_trip_ms:g} ms\n")
    print(
        "| Missed at most | Servers and lanes |",
        " | ".join(f"{100 * it:g}%" for it in TARGETS),
        "|",
    )
    print("|---|--:|" + "--:|" * len(TARGETS))
    for system in systems:
        cells = " | ".join(system.search.result(target, cores) for target in TARGETS)
        is_stock = is_peer(system.name) and not is_tuned(args, system.name)
        name = system.name + " (not tuned)" * is_stock
        print(f"| {name} | {system.servers} of {system.lanes} | {cells} |")

    print(f"\ntailcut's kernels and decoder take {bare[0]:.2f} ms on an idle machine,", end=" ")
    print(f"and {bare[1]:.2f} with every core busy.")
    ours = max((it.search.bounds(0.001)[0] for it in systems if not is_peer(it.name)), default=0)
    if ours:
        idle, busy = (ours / cores * ms / 1e3 for ms in bare)
        print(f"At 0.1% it reaches {idle:.0%} and {busy:.0%} of the rates that those allow.")
    if ours and (peers := [it.search.bounds(0.005)[1] for it in systems if is_peer(it.name)]):
        print(f"That is at least {ours / max(peers):.2f} times the best peer's rate at 0.5%.")
    if args.tuned:
        best = json.loads((args.tuned / "tuned.json").read_text())["best"]
        print(f"Envoy's servers ran {best['form']['name']}, which agrees {best['agreement']:.3f}.")

    print("\n| | Rate for a core | Queries | Missed % | Its bounds | Rebuilt % |", end=" ")
    print("CPU ms for a query | Most stolen % |\n|---|" + "--:|" * 7)
    for system in systems:
        for it in steps(args, system, cores):
            figures = [
                f"{it['rate'] / cores:.1f}",
                f"{it['offered']:,}",
                f"{100 * it['missed'] / max(it['offered'], 1):.3f}",
                " to ".join(f"{100 * x:.3f}" for x in system.search.steps[it["rate"]].interval()),
                f"{100 * it['rebuilt'] / max(it['offered'], 1):.2f}",
                f"{it['cpu_ms']:.2f}",
                f"{100 * it['stolen']:.1f}",
            ]
            print(f"| {system.name} | {' | '.join(figures)} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bundle", type=Path, required=True)
    parser.add_argument("--photos", type=Path, required=True, help="a folder of JPEGs")
    parser.add_argument("--tuned", type=Path, help="what peers/tune.py made for this bundle")
    parser.add_argument(
        "--systems",
        type=lambda text: text.split(","),
        default=SYSTEMS[:3],
        help=f"some of {','.join(SYSTEMS)}; with settings, as tailcut:lanes=4,envoy:check_ms=5",
    )
    parser.add_argument("--workload", type=Path, default=ROOT / "workloads/uploads.toml")
    parser.add_argument("--deadline-ms", type=float, default=60)
    parser.add_argument("--round-trip-ms", type=float, default=0, help="between the nodes")
    parser.add_argument("--lanes", type=int, default=1, help="of each server")
    parser.add_argument("--seconds", type=int, default=8, help="of each rate in a run")
    parser.add_argument("--minutes", type=float, default=15, help="for the whole search")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--out", type=Path, default=Path("runs/capacity.jsonl"), help="each run is added to it"
    )
    args = parser.parse_args()
    if unknown := [it for it in args.systems if it.split(":")[0] not in SYSTEMS]:
        parser.error(f"{unknown[0]} is not one of {', '.join(SYSTEMS)}")
    if (cores := len(os.sched_getaffinity(0))) < 3:
        parser.error("it takes three cores or more")
    if not (args.bundle / "manifest.json").is_file():
        parser.error(f"{args.bundle} is not a bundle")
    if args.tuned and not (args.tuned / "tuned.json").is_file():
        parser.error(f"{args.tuned} has no tuned.json; make it with benchmarks/peers/tune.py")
    args.out.parent.mkdir(parents=True, exist_ok=True)

    end = time.monotonic() + 60 * args.minutes
    bare = bare_ms(args, cores)
    systems = [sized(args, name, cores, cores * 1e3 / bare[0]) for name in args.systems]
    take_turns(args, systems, end)
    report(args, systems, cores, bare)
    with args.out.with_suffix(".steps.jsonl").open("a") as rows:
        rows.writelines(f"{json.dumps(row)}\n" for it in systems for row in steps(args, it, cores))
    if failed := [it.name for it in systems if any(run["failed"] for run in it.runs)]:
        sys.exit(f"error: runs of {', '.join(failed)} failed their checks; the messages are above")


if __name__ == "__main__":
    main()
