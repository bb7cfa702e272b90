#!/usr/bin/env python3
"""Plays workloads/heavy.toml for a real model, at a rate that one core a job would keep so busy.

    benchmarks/heavy_models.py BUNDLE PHOTOS --busy 0.5

It needs 28 cores. The time on one core is what servers spend on a query that has time to spare.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path
from typing import Any

from served import processor

ROOT = Path(__file__).resolve().parent.parent
LANES = 4


def bench(args: argparse.Namespace, rate: float, **keys: object) -> dict[str, Any]:
    command = [f"{ROOT}/.venv/bin/tailcut", "bench", f"{ROOT}/workloads/heavy.toml", "--json"]
    command += [f"--bundle={args.bundle}", f"--data={args.photos}", "--photos", "--repeat-images"]
    keys |= {"traffic.qps": [[0, rate]], "fleet.servers": args.servers, "fleet.racks": args.servers}
    command += [f"--seed={args.seed}", *(f"--set={key}={value}" for key, value in keys.items())]
    done = subprocess.run(command + args.flags, stdout=subprocess.PIPE, text=True)
    run: dict[str, Any] = json.loads(done.stdout or sys.exit(1))
    return run


def main() -> None:
    raw = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=raw)
    parser.add_argument("bundle", type=Path)
    parser.add_argument("photos", type=Path, help="a folder of JPEGs")
    parser.add_argument("--busy", type=float, default=0.5)
    parser.add_argument("--deadline-ms", type=float, default=60)
    least = "on a slow processor, the deadline is at least so many runs on one core"
    parser.add_argument("--least-runs", type=float, default=0, help=least)
    parser.add_argument("--model-ms", type=float, help="its time on one core, if that is known")
    parser.add_argument("--servers", type=int, default=6)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--seed", type=int, default=1)
    args, flags = parser.parse_known_args()
    args.flags = flags

    if not args.model_ms:
        calm = {"deadline_ms": 5000, "duration_s": 3, "warmup_s": 1, "faults": []}
        args.model_ms = bench(args, args.servers * 15, **calm)["server_cpu_us"] / 1e3
    args.deadline_ms = max(args.deadline_ms, round(args.least_runs * args.model_ms))
    rate = 1e3 * args.busy * args.servers * LANES / args.model_ms
    run = bench(args, rate, deadline_ms=args.deadline_ms, duration_s=args.seconds)
    print(
        f"{args.bundle.name} on {processor()}: {args.model_ms:.1f} ms on one core,",
        f"{args.busy:.0%} busy, {rate:.0f} a second, deadline {args.deadline_ms:g} ms:",
        f"missed {run['missed']:.3%} of {run['offered']} {run['missed_by']},",
        f"rebuilt {run['rebuilt']:.2%}, p50 {run['p50_ms']}, p99 {run['p99_ms']},",
        f"servers' CPU {run['server_cpu_us'] / 1e3:.1f} ms, violations {run['violations']},",
        f"stolen {run['hosts'][0]['stolen']:.1%}",
    )


if __name__ == "__main__":
    main()
