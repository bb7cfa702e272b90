"""What a rollout, or trouble in a zone, costs one-core servers that run a real model on photos.

    PYTHONPATH=harness .venv/bin/python benchmarks/photo_fleet.py BUNDLE PHOTOS [SCENARIO ...]

Two cores in three get a server. The rate and the deadline follow T, which is the servers' CPU time
for a job, measured just before under a like load. Each scenario prints one line.
"""

import argparse
import json
import os
import subprocess
import tempfile
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from typing import Any

from fleets import TAILCUT, copy_of

STALLS = '{ kind = "stalls", share = 0.01, median_ms = 100, sigma = 0.8 }'
DARK = '{ kind = "pause", target = "zone", at_s = 15, for_s = 15 }'
ROLLOUT_AT_S = 15
# The old version is unloaded in this time.
AFTER_ROLLOUT_S = 4


@dataclass
class Scenario:
    busy: float
    seconds: int
    faults: list[str] = field(default_factory=list)
    zones: int = 1
    traffic: str = ""
    rolls_out: bool = False


def scenarios(servers: int) -> dict[str, Scenario]:
    halve = f'kind = "kill", target = "server", count = {servers // 6}, at_s = 5'
    return {
        "rollout": Scenario(0.8, 75, rolls_out=True),
        "zones": Scenario(0.55, 20, [STALLS], 3),
        "dark": Scenario(0.55, 45, [STALLS, DARK], 3),
        "uneven": Scenario(0.55, 20, [STALLS], 3, "zone_weights = [2, 1, 1]"),
        # The first of three frontends gets half, as above.
        "uneven-blind": Scenario(0.55, 20, [STALLS], 1, "frontend_zipf = 0.79"),
        "halved": Scenario(0.55, 20, [STALLS, f"{{ {halve}, zone = 0 }}"], 3),
        "halved-blind": Scenario(0.55, 20, [STALLS, f"{{ {halve} }}"]),
    }


def bench(args: argparse.Namespace, it: Scenario, job_ms: float, *flags: str) -> dict[str, Any]:
    rollouts = f'{{ at_s = {ROLLOUT_AT_S}, to = "next" }}' if it.rolls_out else ""
    workload = f"""
        seed = {args.seed}
        duration_s = {it.seconds}
        deadline_ms = {round(args.deadline * job_ms + 6)}
        faults = [{", ".join(it.faults)}]
        rollouts = [{rollouts}]
        service = {{ lanes = 1, median_ms = 0, sigma = 0 }}
        [fleet]
        servers = {args.servers}
        spare = 0.0
        frontends = {min(3, args.servers)}
        racks = {args.servers}
        zones = {it.zones}
        [traffic]
        qps = [[0, {round(it.busy * args.servers * 1e3 / job_ms)}]]
        image_zipf = 0.0
        {it.traffic}"""
    with tempfile.TemporaryDirectory() as name:
        (path := Path(name, "workload.toml")).write_text(workload)
        command = [str(TAILCUT), "bench", str(path), "--json", "--photos", f"--data={args.photos}"]
        command += [f"--bundle={args.bundle}", *flags]
        if it.rolls_out:
            command.append(f"--bundle={copy_of(args.bundle, Path(name, 'next'), version='next')}")
        summary: dict[str, Any] = json.loads(subprocess.check_output(command))
        return summary


def missed(seconds: list[dict[str, int]]) -> int:
    return sum(it["offered"] - it["exact"] - it["reconstructed"] for it in seconds)


def share(seconds: list[dict[str, int]]) -> float:
    return missed(seconds) / max(1, sum(it["offered"] for it in seconds))


def describe_rollout(summary: dict[str, Any]) -> str:
    seconds, took = summary["seconds"], max(summary["rollout_s"], default=None)
    end = len(seconds) if took is None else ROLLOUT_AT_S + round(took) + AFTER_ROLLOUT_S
    during, outside = seconds[ROLLOUT_AT_S:end], seconds[:ROLLOUT_AT_S] + seconds[end:]

    def figures(some: list[dict[str, int]]) -> str:
        worst = max(share(some[at : at + 5]) for at in range(len(some) - 4))
        return f"{share(some):.3%} (worst 5 s {worst:.2%})"

    ending = "did not finish" if took is None else f"took {took:.0f} s"
    return f"{ending}, missed {figures(during)}, and at other times {figures(outside)}"


def describe(summary: dict[str, Any], it: Scenario) -> str:
    counts = [(missed([second]), at) for at, second in enumerate(summary["seconds"])]
    worst = " ".join(f"{at}s:{count}" for count, at in sorted(counts, reverse=True)[:6] if count)
    causes = " ".join(f"{name}:{count}" for name, count in summary["missed_by"].items() if count)
    whole = f"missed {summary['missed']:.3%}, crossed {summary['cross_zone']:.1%}"
    return (
        f"{describe_rollout(summary) if it.rolls_out else whole}; of {summary['offered']}, "
        f"rebuilt {summary['rebuilt']:.1%}, stolen {summary['hosts'][0]['stolen']:.1%} "
        f"[{worst}] [{causes}]"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bundle", type=Path)
    parser.add_argument("photos", type=Path)
    parser.add_argument("names", nargs="*", metavar="SCENARIO", help=", ".join(scenarios(0)))
    parser.add_argument("--servers", type=int, default=len(os.sched_getaffinity(0)) * 2 // 3)
    parser.add_argument("--deadline", type=float, default=2.3, help="in T, besides 6 ms")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    known = scenarios(args.servers)
    if unknown := set(args.names) - set(known):
        parser.error(f"there is no scenario {', '.join(unknown)}")

    @cache
    def job_ms(busy: float) -> float:
        """A job is slower the more cores are in use, so each step goes by the one before."""
        guess = job_ms(round(busy - 0.3, 2)) if busy > 0.5 else 40
        run = bench(args, Scenario(busy, 3), guess, "--policy=plain", "--set=deadline_ms=2000")
        return float(run["server_cpu_us"] / run["work"] / 1e3)

    lines = []
    for name in args.names or known:
        it = known[name]
        summary = bench(args, it, job_ms(it.busy), *["--client=tailcut"] * (not it.rolls_out))
        lines.append(f"{name}, T {job_ms(it.busy):.1f} ms: {describe(summary, it)}")
    print(f"seed {args.seed}", *lines, sep="\n")


if __name__ == "__main__":
    main()
