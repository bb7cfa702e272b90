#!/usr/bin/env python3
"""JPEG uploads on a real model under stalls, beside Envoy. benchmarks/real-job.md has the method.

    .venv/bin/python benchmarks/real_job.py run BUNDLE PHOTOS --seeds 1,2,3 [--points usual,1.5:0.5]
    .venv/bin/python benchmarks/real_job.py table runs/real-job.jsonl [--chart chart.svg]

It needs `make peer-deps` and 28 free cores. A point is a name, or a deadline in inferences and the
share of the servers' time that the queries take.
"""

import argparse
import json
import multiprocessing
import shlex
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
LANES = 20
# The frontends and the load generator slow the servers' cores too.
CORES_IN_USE = 28
# What a deadline allows for decoding and the margin, which do not follow the model's speed.
FIXED_MS = 6
STALLS = '{ kind = "stalls", share = 0.01, median_ms = 100, sigma = 0.8 }'
LOSS = '{ kind = "kill", target = "server", count = 2, at_s = 5 }'
PEERS = ("envoy", "hedged", "shedding")
SYSTEMS = ("tailcut", "resend", *PEERS)

Run = dict[str, Any]


@dataclass
class Point:
    deadline: float
    busy: float
    lanes: int = 1
    settings: dict[str, object] = field(default_factory=dict)


POINTS = {
    "tight": Point(1.9, 0.5),
    "tight-busy": Point(1.9, 0.7, 4),
    "usual": Point(2.5, 0.8),
    "peak": Point(2.5, 0.9, 4),
    "albums": Point(2.5, 0.7, 1, {"traffic.burst": 2.0}),
    "bad-day": Point(
        2.5,
        0.8,
        1,
        {"traffic.burst": 2.0, "traffic.frontend_zipf": 2.0, "faults": f"[{STALLS}, {LOSS}]"},
    ),
}


def point_named(name: str) -> Point:
    if name in POINTS:
        return POINTS[name]
    try:
        deadline, busy = map(float, name.split(":"))
    except ValueError:
        sys.exit(f"error: `{name}` is not DEADLINE:BUSY, nor one of {', '.join(POINTS)}")
    return Point(deadline, busy)


def inference_ms(bundle: Path) -> float:
    import numpy as np
    import onnxruntime

    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    model = onnxruntime.InferenceSession(bundle / "model.onnx", options)
    wanted = json.loads((bundle / "manifest.json").read_text())["input"]
    pixels = np.random.default_rng(0).integers(0, 256, (1, *wanted["shape"]), np.uint8)
    row = pixels if wanted["datatype"] == "UINT8" else pixels.astype(np.float32) / 128 - 1
    stamps = [time.monotonic()]
    while stamps[-1] < stamps[0] + 5:
        model.run(None, {wanted["name"]: row})
        stamps.append(time.monotonic())
    return 1e3 * float(np.median(np.diff(stamps)))


def bare_runtime_ms(bundle: Path) -> float:
    with multiprocessing.get_context("spawn").Pool(CORES_IN_USE) as pool:
        return statistics.median(pool.map(inference_ms, [bundle] * CORES_IN_USE, 1))


def flags_for(system: str, point: Point, t_ms: float) -> list[str]:
    workload = point.settings | {
        "warmup_s": 3,
        "deadline_ms": round(point.deadline * t_ms + FIXED_MS),
        "traffic.qps": [[0, round(point.busy * LANES * 1e3 / t_ms)]],
        "fleet.servers": LANES // point.lanes,
        "service.lanes": point.lanes,
    }
    flags = [f"--set={key}={value}" for key, value in workload.items()]
    if system not in PEERS:
        return [*flags, "--photos", *["--policy=resend"] * (system == "resend")]
    own = {
        "envoy": "",
        "hedged": f":hedge_ms={round(min(1.3, point.deadline - 0.9) * t_ms)}:budget=10",
        "shedding": f":needs_ms={0.8 * t_ms:.1f}",
    }
    program = [f"{ROOT}/.venv/peers/bin/python", f"{ROOT}/benchmarks/peers/main.py"]
    command = shlex.join([*program, f"envoy:check_ms=5:silence_ms=8:shared=2{own[system]}"])
    # Envoy's workers remember no input, and repeats spare the checker an inference for each query.
    return [*flags, "--repeat-images", f"--external={command}"]


def bench(args: argparse.Namespace, seed: int, flags: list[str]) -> Run:
    command = [f"{ROOT}/.venv/bin/tailcut", "bench", f"{ROOT}/workloads/uploads.toml", "--json"]
    command += [f"--bundle={args.bundle}", f"--data={args.photos}", f"--seed={seed}"]
    command += [f"--set=duration_s={args.seconds}", *flags]
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode:
        sys.exit(f"error: {shlex.join(command)} failed:\n{done.stderr}")
    summary: Run = json.loads(done.stdout)
    kept = ["seed", "offered", "missed", "good", "rebuilt", "violations", "missed_by", "work"]
    kept += ["server_cpu_us", "frontend_cpu_us", "bytes_per_query"]
    return {key: summary[key] for key in kept} | {"stolen": summary["hosts"][0]["stolen"]}


def run(args: argparse.Namespace) -> None:
    points = {name: point_named(name) for name in args.points}
    if unknown := set(args.systems) - set(SYSTEMS):
        sys.exit(f"error: `{min(unknown)}` is not one of {', '.join(SYSTEMS)}")
    if not (args.bundle / "manifest.json").is_file():
        sys.exit(f"error: {args.bundle} is not a bundle")
    args.out.parent.mkdir(parents=True, exist_ok=True)
    for seed in args.seeds:
        for name, point in points.items():
            t_ms = args.t_ms or bare_runtime_ms(args.bundle)
            for system in args.systems:
                row = {"point": name, "system": system, "t_ms": round(t_ms, 1)}
                row |= bench(args, seed, flags_for(system, point, t_ms))
                print(f"{name}, seed {seed}, T {t_ms:.1f} ms: {system} missed {row['missed']:.3%}")
                with args.out.open("a") as rows:
                    print(json.dumps(row), file=rows)


def pooled(runs: list[Run], key: str = "missed") -> float:
    """In percent, over the runs that have that figure."""
    runs = [it for it in runs if it[key] is not None]
    queries = sum(it["offered"] for it in runs)
    return float(100 * sum(it[key] * it["offered"] for it in runs) / queries)


def sides(runs: list[Run]) -> dict[str, tuple[list[Run], list[Run]]]:
    """For each point, tailcut's runs, and the best of Envoy's for each seed."""
    ours: dict[str, list[Run]] = defaultdict(list)
    theirs: dict[str, dict[int, Run]] = defaultdict(dict)
    for it in runs:
        if it["system"] == "tailcut":
            ours[it["point"]].append(it)
    for it in sorted(runs, key=lambda it: it["missed"]):
        if it["system"] in PEERS:
            theirs[it["point"]].setdefault(it["seed"], it)
    return {name: (found, list(theirs[name].values())) for name, found in ours.items()}


def draw(runs: list[Run], path: Path) -> None:
    import matplotlib.pyplot as plt
    from matplotlib.ticker import FuncFormatter

    # In percent. A log scale has no zero.
    floor = 0.001
    points = sides(runs)
    figure, axes = plt.subplots(figsize=(8.6, 4.2))
    figure.subplots_adjust(left=0.08, right=0.99, top=0.82, bottom=0.24)
    for side, (label, colour) in enumerate([("tailcut", "#d1495b"), ("Envoy", "#a9b1bb")]):
        for index, found in enumerate(both[side] for both in points.values()):
            if found:
                x, share = index + 0.4 * side - 0.2, pooled(found)
                axes.bar(x, share, 0.38, color=colour, label=None if index else label)
                axes.text(x - 0.05, 1.15 * max(share, floor), f"{share:.2g}%", ha="center", size=9)
                each = [max(100 * it["missed"], floor) for it in found]
                axes.plot([x + 0.14] * len(each), each, ".", color="#24292f", ms=4, clip_on=False)
    ticks = [
        f"{name}\n{it.deadline:g} inferences\n{it.busy:.0%} busy"
        for name, it in zip(points, map(point_named, points), strict=True)
    ]
    axes.set_xticks(range(len(ticks)), ticks)
    axes.set(yscale="log", ylim=(floor, 100))
    axes.yaxis.set_major_formatter(FuncFormatter(lambda share, _: f"{share:g}%"))
    axes.minorticks_off()
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(frameon=False, ncols=2, loc="lower left", bbox_to_anchor=(0, 1))
    figure.text(
        0.02, 0.94, "Photos with no answer by the deadline (lower is better)", weight="bold"
    )
    caption = (
        f"A deadline is that many inferences and {FIXED_MS} ms. Bars pool all runs, "
        f"and dots are single runs. None missed is drawn at {floor:g}%."
    )
    figure.text(0.02, 0.03, caption, size=9, color="#555")
    figure.savefig(path, metadata={"Date": None})


def table(args: argparse.Namespace) -> None:
    runs = [json.loads(line) for line in args.file]
    print("| Point | Queries | Missed % | Worst run | Good % | Rebuilt % | Envoy missed % |")
    print("|---|" + "--:|" * 6)
    for name, (ours, theirs) in sides(runs).items():
        cells = [
            f"`{name}`",
            f"{sum(it['offered'] for it in ours):,}",
            f"{pooled(ours):.3f}",
            f"{100 * max(it['missed'] for it in ours):.3f}",
            f"{pooled(ours, 'good'):.2f}",
            f"{pooled(ours, 'rebuilt'):.1f}",
            f"{pooled(theirs):.2f}" if theirs else "",
        ]
        print("|", " | ".join(cells), "|")
    if args.chart:
        draw(runs, args.chart)


def names(text: str) -> list[str]:
    return text.split(",")


def numbers(text: str) -> list[int]:
    return [int(it) for it in names(text)]


def main() -> None:
    raw = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=raw)
    commands = parser.add_subparsers(required=True)
    runner = commands.add_parser("run", help="play each point on each system in turn")
    runner.set_defaults(command=run)
    runner.add_argument("bundle", type=Path)
    runner.add_argument("photos", type=Path, help="a folder of JPEGs")
    runner.add_argument("--seeds", type=numbers, required=True)
    runner.add_argument("--points", type=names, default=list(POINTS)[:5], help=",".join(POINTS))
    runner.add_argument("--systems", type=names, default=["tailcut", *PEERS], help="or `resend`")
    runner.add_argument("--seconds", type=int, default=20)
    runner.add_argument("--t-ms", type=float, help="an inference's time, to fix the load")
    runner.add_argument("--out", type=Path, default=Path("runs/real-job.jsonl"), help="is added to")
    tabler = commands.add_parser("table", help="pool the runs of each point")
    tabler.set_defaults(command=table)
    tabler.add_argument("file", type=argparse.FileType())
    tabler.add_argument("--chart", type=Path, help="also draw them, which needs matplotlib")
    args = parser.parse_args()
    args.command(args)


if __name__ == "__main__":
    main()
