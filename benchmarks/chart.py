#!/usr/bin/env python3
"""Draws misses against the number of servers, or how busy they are, for each policy and peer.

benchmarks/matrix.py run lean --servers 18,20,24,30,36,48 --seeds 11,12,13 --out runs/servers.jsonl
.venv/bin/python benchmarks/chart.py runs/servers.jsonl --by busy

A peer that ran with several settings is drawn at its best at each point.
"""

import argparse
import statistics
import sys
import tomllib
from collections import defaultdict
from functools import partial
from pathlib import Path

import matplotlib.pyplot as plt
import matrix
from matplotlib.ticker import FuncFormatter, MaxNLocator

# Each line's name and colour. Peers are dashed, and any other that ran is grey.
LINES = {
    "envoy": ("Envoy, at its best", "#8064a2"),
    "ray": ("Ray Serve", "#57606a"),
    "plain": ("plain: no redundancy", "#7fa6cf"),
    "hedge": ("hedge: copy slow queries", "#d99a2b"),
    "resend": ("resend: detect stalls", "#2a6fb0"),
    "parm": ("parm: the ParM paper", "#9aa844"),
    "coded": ("coded: parity always on", "#e39aa5"),
    "replicate": ("replicate: send twice", "#2f9477"),
    "auto": ("auto: tailcut's default", "#d1495b"),
}
# In percent. A run that missed nothing is drawn at the floor, since a log scale has no zero.
FLOOR, CEILING = 0.0001, 100
# The least ratio between the heights of two labels.
LABEL_GAP = 2


def busy(workload, servers) -> float:
    """The percentage of the servers' time that the queries alone would take."""
    service = workload["service"]
    return 100 * peak_qps(workload) * service["median_ms"] / 1000 / (servers * service["lanes"])


def peak_qps(workload):
    return max(rate for _, rate in workload["traffic"]["qps"])


def best_at_each_point(runs, position) -> dict:
    """From left to right, the percentages missed by the setting with the lowest median there."""
    points = defaultdict(lambda: defaultdict(list))
    for run in runs:
        points[position(run["servers"])][run["policy"]].append(max(100 * run["missed"], FLOOR))
    return {x: min(points[x].values(), key=statistics.median) for x in sorted(points)}


def draw_line(axes, policy, shares) -> tuple:
    """Returns where the line ends, with its name and colour."""
    name, colour = LINES.get(policy, (policy, "#8c939d"))
    medians = [statistics.median(found) for found in shares.values()]
    style = {"color": colour, "clip_on": False, "zorder": 3 + (policy == "auto")}
    dashes = "-" if policy in matrix.POLICIES else "--"
    width = 3 if policy == "auto" else 1.5
    axes.plot(list(shares), medians, dashes, marker="o", markersize=4, linewidth=width, **style)
    lows, highs = ([pick(found) for found in shares.values()] for pick in (min, max))
    axes.vlines(list(shares), lows, highs, linewidth=1, alpha=0.6, **style)
    return medians[-1], name, colour


def label_lines(axes, ends):
    height = 0
    for end, name, colour in sorted(ends):
        height = max(end, height * LABEL_GAP)
        style = {"color": colour, "weight": "bold" if name.startswith("auto") else "normal"}
        axes.text(1.02, height, name, transform=axes.get_yaxis_transform(), va="center", **style)


def caption(results, workload) -> str:
    machines = " and ".join(sorted({run["machine"].split(",")[0] for run in results}))
    how = "Simulated" if results[0]["mode"] == "sim" else f"Real processes ({machines})"
    qps = peak_qps(workload)
    stalls = [fault["share"] for fault in workload.get("faults", []) if fault["kind"] == "stalls"]
    frozen = f", each server frozen {stalls[0]:.0%} of the time" if stalls else ""
    median_ms = workload["service"]["median_ms"]
    model = f"a {median_ms} ms model" if median_ms else "real inference"
    return (
        f"{results[0]['workload']}.toml: {qps:,} queries a second, {model}{frozen}.\n"
        f"{how}. Dots are medians and bars span all runs. "
        f"None missed is drawn at {FLOOR:g}%."
    )


def draw(results, by, path):
    workload = tomllib.loads(matrix.workload_path(results[0]["workload"]).read_text())
    runs = defaultdict(list)
    for run in results:
        runs[run["policy"].split(":")[0]].append(run)
    figure, axes = plt.subplots(figsize=(8.6, 5))
    figure.subplots_adjust(left=0.1, right=0.75, top=0.88, bottom=0.24)
    if by == "busy":
        if not workload["service"]["median_ms"]:
            sys.exit(
                "error: the workload does not say how long a job takes\nhint: use `--by servers`"
            )
        position = partial(busy, workload)
        sizes = sorted({run["servers"] for run in results})
        ticks = {position(n): f"{position(n):.0f}%\n{n} servers" for n in sizes}
        axes.set_xticks(list(ticks), list(ticks.values()))
        axes.set_xlabel("how busy the servers are with queries alone")
    else:
        position = int
        axes.xaxis.set_major_locator(MaxNLocator(integer=True))
        axes.set_xlabel("model servers, spares included")
    lines = {policy: best_at_each_point(found, position) for policy, found in runs.items()}
    label_lines(axes, [draw_line(axes, policy, shares) for policy, shares in lines.items()])

    axes.set(yscale="log", ylim=(FLOOR, CEILING))
    axes.yaxis.set_major_formatter(FuncFormatter(lambda share, _: f"{share:g}%"))
    axes.minorticks_off()
    axes.grid(color="#e6e8eb")
    axes.spines[["top", "right"]].set_visible(False)

    title = f"Queries with no answer within {workload['deadline_ms']} ms (lower is better)"
    figure.text(0.02, 0.94, title, size=12, weight="bold")
    figure.text(0.02, 0.03, caption(results, workload), size=9, color="#555", linespacing=1.5)
    figure.savefig(path, metadata={"Date": None})


def main():
    raw = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=raw)
    parser.add_argument("files", nargs="+", help="results of matrix.py")
    parser.add_argument("--workload", help="a name in workloads/, if the files have several")
    parser.add_argument("--policies", type=matrix.listed(), help="default: all that ran")
    parser.add_argument("--by", choices=["servers", "busy"], default="servers", help="the x axis")
    parser.add_argument("--out", type=Path, default=matrix.ROOT / "runs/missed.svg")
    args = parser.parse_args()
    results = [
        run
        for run in matrix.load(args.files)
        if args.workload in (None, run["workload"])
        and (not args.policies or run["policy"] in args.policies)
    ]
    kinds = sorted({f"{run['workload']} ({run['mode']})" for run in results})
    if len(kinds) != 1:
        sys.exit(
            f"error: found runs of {', '.join(kinds) or 'nothing'}\n"
            "hint: give runs of one workload, all real or all simulated; `--workload` picks one"
        )
    draw(results, args.by, args.out)


if __name__ == "__main__":
    main()
