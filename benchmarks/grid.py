"""Simulates the scheduler over round trips, loads, models and fleets, beside one ideal queue.

    .venv/bin/python benchmarks/grid.py --bundle DIR [--only REGEX] [--policies auto,plain,resend]

The bundle gives the sizes of the smaller jobs, so pass a photo model's. After a change to the core,
`cargo build --release -p tailcut-sim --example sim` makes a `--program` quickly.
A cell has missed %, rebuilt %, exact answers over the full rate, and jobs and messages a query.
"""

import argparse
import heapq
import itertools
import json
import math
import os
import random
import re
import subprocess
from bisect import bisect_right
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from statistics import mean
from typing import NamedTuple

WORKLOADS = Path(__file__).resolve().parent.parent / "workloads"
INJECTED = ("slice", "busy", "storm", "noisy", "batches", "fast-model")
# A JPEG's decoding is not simulated, so it is taken from the deadline of 60 ms.
DEADLINE_MS = 56.0
MARGIN_MS = 2.5
SIGMA = 0.1
STALLED, STALL_MS, STALL_SIGMA = 0.01, 100.0, 0.8
WARMUP_S = 3


class Cores(NamedTuple):
    """A real model on servers that are frozen 1% of the time."""

    job_ms: float
    load: float
    trip_ms: float = 0.0
    deadline_ms: float = DEADLINE_MS
    servers: int = 4
    lanes: int = 4
    frontends: int = 6
    album: float = 1.0
    # So many servers lose 40% of their cores.
    slowed: int = 0
    jitter_ms: float = 0.0
    # The share of every core that the host gives to others.
    stolen: float = 0.0

    @property
    def full_rate(self) -> float:
        return self.servers * self.lanes * 1e3 / (self.job_ms * math.exp(SIGMA**2 / 2))

    def seconds(self, queries: int) -> int:
        return max(2, round(queries / (self.full_rate * self.load**2)))

    def flags(self, queries: int) -> list[str]:
        faults = [f"{{kind='stalls',share={STALLED},median_ms={STALL_MS},sigma={STALL_SIGMA}}}"]
        if self.slowed:
            faults.append(f"{{kind='starve',target='server',at_s=0,count={self.slowed},share=0.4}}")
        settings = {
            "duration_s": self.seconds(queries),
            "warmup_s": WARMUP_S,
            "deadline_ms": self.deadline_ms,
            "fleet.servers": self.servers,
            "fleet.racks": min(self.servers, 5),
            "fleet.frontends": self.frontends,
            "service.lanes": self.lanes,
            "service.sigma": SIGMA,
            "traffic.qps": [[0, round(self.load * self.full_rate)]],
            "traffic.burst": self.album,
            "network.round_trip_ms": self.trip_ms,
            "network.jitter_ms": self.jitter_ms,
            "faults": f"[{','.join(faults)}]",
        }
        changes = [f"--set={key}={value}" for key, value in settings.items()]
        machines = [f"--model-ms={self.job_ms}", f"--stolen={self.stolen}"]
        return [str(WORKLOADS / "uploads.toml"), *machines, *changes]


class Cell(NamedTuple):
    missed: float
    rebuilt: float = math.nan
    exact: float = math.nan
    jobs: float = math.nan
    messages: float = math.nan


def points() -> Iterator[tuple[str, Cores | str]]:
    for trip, load in itertools.product((0.5, 7.3), (0.8, 1.5)):
        yield f"traced {trip}ms x{load}", Cores(22, load, trip)
    for load in 0.5, 0.8, 1.05, 1.6:
        fleet = Cores(12, load, 4, servers=8, lanes=6, frontends=8, jitter_ms=3)
        yield f"twelve x{load}", fleet
    yield "twelve stolen", Cores(9, 0.75, 4, 55, 8, 6, 8, jitter_ms=1, stolen=0.12)
    yield "far", Cores(21.5, 0.83, 5, 55, jitter_ms=0.2)
    yield "calm", Cores(18, 0.8, servers=5, lanes=1, frontends=2)
    yield "large", Cores(5, 0.8, 1, 55, 24, 8, 40, jitter_ms=0.2)
    for name, (inferences, load, lanes, album) in {
        "tight": (1.9, 0.5, 1, 1),
        "tight-busy": (1.9, 0.7, 4, 1),
        "usual": (2.5, 0.8, 1, 1),
        "peak": (2.5, 0.9, 4, 1),
        "albums": (2.5, 0.7, 1, 2),
    }.items():
        deadline = inferences * 31 + MARGIN_MS
        yield f"race {name}", Cores(31, load, 0.5, deadline, 20 // lanes, lanes, 2, album)
    yield "slowed", Cores(17, 0.65, servers=5, lanes=1, frontends=2, slowed=2)
    for trip, lanes in itertools.product((2, 6), (1, 8)):
        fleet = Cores(22, 0.8, trip, 55 + trip, 96 // lanes, lanes, 20)
        yield f"wide {trip}ms {lanes}lanes", fleet
    for job, lanes, trip in itertools.product((8, 22), (1, 2, 4), (1, 3, 6)):
        fleet = Cores(job, 0.8, trip, max(DEADLINE_MS, 2.5 * job + trip), 16 // lanes, lanes)
        yield f"split job{job} {lanes}lanes {trip}ms", fleet
    for load, job, frontends, trip in itertools.product(
        (0.8, 1.5, 5), (4, 8, 22, 31), (1, 3, 16), (0, 2, 4, 6)
    ):
        deadline = max(DEADLINE_MS, 2.5 * job + trip)
        fleet = Cores(job, load, trip, deadline, frontends=frontends)
        yield f"net x{load} job{job} f{frontends} {trip}ms", fleet
    for name in INJECTED:
        yield f"injected {name}", name


def simulate(point: Cores | str, policy: str, seed: int, args: argparse.Namespace) -> Cell:
    if isinstance(point, Cores):
        flags = [*point.flags(args.queries), f"--bundle={args.bundle}"]
        most = point.full_rate * point.seconds(args.queries)
    else:
        flags, most = [str(WORKLOADS / f"{point}.toml"), "--set=duration_s=10"], math.nan
    command = [args.program, "sim", *flags, "--json", f"--policy={policy}", f"--seed={seed}"]
    run = json.loads(subprocess.check_output(command))
    return Cell(run["missed"], run["rebuilt"], run["exact"] / most, run["jobs"], run["messages"])


def stalls(until_ms: float, rng: random.Random) -> list[float]:
    """When one server freezes and wakes, in turns."""
    gap = STALL_MS * math.exp(STALL_SIGMA**2 / 2) * (1 - STALLED) / STALLED
    times = [rng.expovariate(1 / gap)]
    while times[-1] < until_ms:
        times.append(times[-1] + STALL_MS * rng.lognormvariate(0, STALL_SIGMA))
        times.append(times[-1] + rng.expovariate(1 / gap))
    return times


def ideal(point: Cores, seed: int, queries: int) -> Cell:
    """One queue at the lanes, which never idle while it has a job, and only exact answers.

    A job whose server freezes is back in the queue a round trip later.
    """
    rng, seconds = random.Random(seed), point.seconds(queries)
    frozen = [stalls(1e3 * (seconds + 60), rng) for _ in range(point.servers)]
    trip = point.trip_ms + 2 * point.jitter_ms
    allowed = point.deadline_ms - MARGIN_MS - trip
    jobs, now = [], 0.0
    while now < 1e3 * seconds:
        jobs.append((now, now + allowed))
        if rng.random() < 1 / point.album:
            now += rng.expovariate(point.load * point.full_rate / point.album / 1e3)
    offered, exact = len(jobs), 0
    lanes = sorted((0.0, server) for server in range(point.servers) for _ in range(point.lanes))
    while jobs:
        (came, due), (free, server) = jobs[0], lanes[0]
        start, times = max(came, free), frozen[server]
        turn = bisect_right(times, start)
        if turn % 2:
            heapq.heapreplace(lanes, (times[turn], server))
            continue
        heapq.heappop(jobs)
        usual = point.job_ms / (0.6 if server < point.slowed else 1)
        # With another job waiting, only a safe one is worth the lane.
        is_wanted = bool(jobs) and jobs[0][0] <= start
        if start + usual * (1 + 2 * SIGMA * is_wanted) > due:
            continue
        end = start + usual * rng.lognormvariate(0, SIGMA)
        if end > times[turn]:
            heapq.heappush(jobs, (times[turn] + trip, due))
            end = times[turn + 1]
        else:
            exact += end <= due
        heapq.heapreplace(lanes, (end, server))
    return Cell(1 - exact / offered, 0, exact / (point.full_rate * seconds), 1)


def play(point: Cores | str, policy: str, args: argparse.Namespace) -> Cell:
    seeds = [int(seed) for seed in args.seeds.split(",")]
    if policy != "ideal":
        runs = [simulate(point, policy, seed, args) for seed in seeds]
    elif isinstance(point, Cores):
        runs = [ideal(point, seed, args.queries) for seed in seeds]
    else:
        runs = [Cell(math.nan)]
    return Cell(*map(mean, zip(*runs, strict=True)))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--bundle", type=Path, required=True)
    parser.add_argument("--program", default=".venv/bin/tailcut")
    parser.add_argument("--only", default="", help="the points whose names match")
    parser.add_argument("--policies", default="auto,plain,resend,ideal")
    parser.add_argument("--seeds", default="1")
    parser.add_argument("--queries", type=int, default=20_000, help="about so many in a run")
    args = parser.parse_args()
    policies = args.policies.split(",")
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        rows = [
            (name, [pool.submit(play, point, policy, args) for policy in policies])
            for name, point in points()
            if re.search(args.only, name)
        ]
        print(" " * 24, *(f"{policy:>29}" for policy in policies), sep=" |")
        for name, cells in rows:
            texts = [
                f"{100 * it.missed:7.3f} {100 * it.rebuilt:5.2f} {it.exact:5.2f} {it.jobs:4.2f}"
                f" {it.messages:4.1f}"
                for it in (cell.result() for cell in cells)
            ]
            print(f"{name:24}", *(text.replace("nan", "  -") for text in texts), sep=" |")


if __name__ == "__main__":
    main()
