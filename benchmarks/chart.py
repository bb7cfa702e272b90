#!/usr/bin/env python3
"""Draws the README's chart: the share of slice.toml that each policy and each peer missed.

.venv/bin/python benchmarks/chart.py
"""

import argparse
import statistics
from pathlib import Path

import matplotlib.pyplot as plt
import matrix
from matplotlib.ticker import FuncFormatter

RESULTS = matrix.ROOT / "benchmarks/results"
HEDGING = "envoy:hedge_ms=20:budget=10"
ROWS = {
    "envoy": "Envoy, least request",
    HEDGING: "Envoy, hedging",
    f"{HEDGING}:check_ms=5:silence_ms=5:shared=4": "Envoy, best tuned",
    "ray": "Ray Serve",
    "plain": "plain: no redundancy",
    "hedge": "hedge: copy slow queries",
    "resend": "resend: detect stalls",
    "parm": "parm: the ParM paper",
    "coded": "coded: parity always on",
    "auto": "auto: tailcut's default",
    "replicate": "replicate: send twice",
}
# In percent. A run that missed nothing is drawn here, since a log scale has no zero.
FLOOR = 0.0001
GREY, BLUE, RED = "#a5abb3", "#7fa6cf", "#d1495b"


def draw_row(axes, y, policy, runs):
    shares = [100 * run["missed"] for run in runs]
    median = statistics.median(shares)
    colour = RED if policy == "auto" else BLUE if policy in matrix.POLICIES else GREY
    axes.barh(y, max(median, FLOOR) - FLOOR, left=FLOOR, height=0.66, color=colour)
    dots = [max(share, FLOOR) for share in shares]
    axes.plot(dots, [y] * len(dots), "o", color="#24292f", markersize=2.5, clip_on=False)
    style = {"va": "center", "ha": "right", "weight": "bold" if policy == "auto" else "normal"}
    for x, text in [(-0.02, ROWS[policy]), (1.14, f"{median:.2g}%"), (1.28, runs[0]["servers"])]:
        axes.text(x, y, text, transform=axes.get_yaxis_transform(), **style)


def draw(results, path):
    runs = {policy: [run for run in results if run["policy"] == policy] for policy in ROWS}
    runs = {policy: found for policy, found in runs.items() if found}
    figure, axes = plt.subplots(figsize=(8.6, 4.6))
    figure.subplots_adjust(left=0.25, right=0.82, top=0.86, bottom=0.19)
    for y, (policy, found) in enumerate(runs.items()):
        draw_row(axes, y, policy, found)
    for x, heading in [(1.14, "missed"), (1.28, "servers")]:
        axes.text(x, -0.8, heading, transform=axes.get_yaxis_transform(), ha="right", color="#555")

    axes.set(xscale="log", xlim=(FLOOR, 10), ylim=(len(runs) - 0.4, -0.6), yticks=[])
    axes.xaxis.set_major_formatter(FuncFormatter(lambda share, _: f"{share:g}%"))
    axes.grid(axis="x", color="#e6e8eb")
    axes.set_axisbelow(True)
    axes.spines[["top", "right", "left"]].set_visible(False)

    machines = {run["machine"].split(",")[0] for found in runs.values() for run in found}
    title = "Queries with no answer within 60 ms (log scale; lower is better)"
    caption = (
        "Real processes: 4,800 queries a second for a minute, a 32 ms model, each server frozen 1% "
        "of the time.\nBars are medians of three runs, dots the runs. "
        f"32-core virtual machines ({' and '.join(sorted(machines))})."
    )
    figure.text(0.02, 0.94, title, size=12, weight="bold")
    figure.text(0.02, 0.03, caption, size=9, color="#555", linespacing=1.5)
    figure.savefig(path, metadata={"Date": None})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ours", type=Path, default=RESULTS / "policies.jsonl")
    parser.add_argument("--peers", type=Path, default=RESULTS / "peers.jsonl")
    parser.add_argument("--out", type=Path, default=matrix.ROOT / "docs/img/missed.svg")
    args = parser.parse_args()
    peers = [run for run in matrix.load([args.peers]) if run["policy"] not in matrix.POLICIES]
    results = matrix.load([args.ours]) + peers
    draw([run for run in results if run["workload"] == "slice"], args.out)


if __name__ == "__main__":
    main()
