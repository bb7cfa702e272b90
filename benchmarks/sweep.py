"""Simulates every policy over model speeds, loads and kinds of stall, to see where parity wins.

    .venv/bin/python benchmarks/sweep.py run
    .venv/bin/python benchmarks/sweep.py report

Each point is workloads/slice.toml with another model speed, load and stall length.
"""

import argparse
import itertools
import math
import os
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

import matplotlib.pyplot as plt
import matrix
from matplotlib.ticker import FuncFormatter

INFERENCE_MS = [3, 10, 20, 26, 32, 38, 45]
# In percent of what the 24 servers can do without their spares. slice.toml is at 64.
LOADS = [50, 65, 85]
# The median stall in milliseconds, and the simulator's options.
CASES = {
    "short stalls (20 ms)": (20, []),
    "usual stalls (100 ms)": (100, []),
    "long stalls (1 s)": (1000, []),
    "usual stalls, abortable": (100, ["--abortable"]),
}
SERVERS, SIGMA = 24, 0.1
WORKLOAD = """
seed = 1
duration_s = {duration_s}
deadline_ms = 60
fleet = {{ servers = {servers}, spare = 0.25, frontends = 8, racks = 6 }}
service = {{ lanes = {lanes}, median_ms = {ms}, sigma = {sigma} }}
traffic = {{ qps = [[0, {qps}]] }}
faults = [{{ kind = "stalls", share = 0.01, median_ms = {stall_ms}, sigma = 0.8 }}]
"""
KEPT = ["seed", "offered", "missed", "good", "reconstructed", "work", "violations"]
STYLES = {
    "plain": {"color": "#999999"},
    "hedge": {"color": "#e69f00"},
    "resend": {"color": "#009e73"},
    "parm": {"color": "#cc79a7"},
    "coded": {"color": "#56b4e9"},
    "auto": {"color": "#0b3d91", "linewidth": 2.6, "zorder": 3},
    "replicate": {"color": "#333333", "linestyle": ":", "label": "replicate (48 servers)"},
}
FLOOR_PERCENT = 1e-4


def workload_text(ms, load, stall_ms, queries):
    # Slower models get more lanes, as in slice.toml and fast-model.toml, so rates stay alike.
    lanes = max(1, round(ms / 3.2))
    qps = round(load / 100 * SERVERS * lanes / (ms / 1e3 * math.exp(SIGMA**2 / 2)))
    fixed = {"servers": SERVERS, "sigma": SIGMA, "duration_s": math.ceil(queries / qps)}
    return WORKLOAD.format(lanes=lanes, ms=ms, qps=qps, stall_ms=stall_ms, **fixed)


def run(args):
    version = matrix.commit()

    def play(point, cores):
        case, load, ms, policy = point
        stall_ms, options = CASES[case]
        with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
            print(workload_text(ms, load, stall_ms, args.queries), file=file, flush=True)
            options = [f"--policy={policy}", *options]
            result = matrix.run_once(args.binary, "sim", file.name, args.seed, options, cores)
        where = {"commit": version, "case": case, "load": load, "ms": ms, "policy": policy}
        return where | {key: result[key] for key in KEPT}

    points = list(itertools.product(CASES, LOADS, INFERENCE_MS, args.policies))
    for done, future in enumerate(matrix.side_by_side(play, points, args.jobs), 1):
        matrix.append(args.results, future.result())
        print(f"\r{done} of {len(points)}", end="" if done < len(points) else "\n", file=sys.stderr)


def missed(result):
    return 100 * result["missed"]


def not_good(result):
    return 100 * (1 - result["good"])


def draw(points, measure, title, path):
    figure, panels = plt.subplots(
        len(LOADS), len(CASES), figsize=(12, 8.5), sharex=True, sharey=True, layout="constrained"
    )
    for (load, case), panel in zip(itertools.product(LOADS, CASES), panels.flat, strict=True):
        for policy, style in STYLES.items():
            shares = [measure(points[case, load, ms][policy]) for ms in INFERENCE_MS]
            shown = [max(share, FLOOR_PERCENT) for share in shares]
            panel.plot(INFERENCE_MS, shown, marker=".", **{"label": policy} | style)
        panel.set(yscale="log", xticks=INFERENCE_MS, ylabel=f"load {load}%")
        panel.set_xlabel("inference, ms (deadline 60)")
        panel.yaxis.set_major_formatter(FuncFormatter(percent_label))
        panel.minorticks_off()
        panel.grid(color="#e8e8e8")
        panel.spines[["top", "right"]].set_visible(False)
        panel.label_outer()
    for case, panel in zip(CASES, panels[0], strict=True):
        panel.set_title(case, fontsize=11)
    legend = panels[0, 0].get_legend_handles_labels()
    figure.legend(*legend, loc="outside lower center", ncols=len(STYLES), frameon=False)
    figure.suptitle(title)
    path.parent.mkdir(parents=True, exist_ok=True)
    figure.savefig(path, dpi=100)


def percent_label(value, _):
    return f"≤{value:g}%" if math.isclose(value, FLOOR_PERCENT) else f"{value:g}%"


def comparison(policies):
    """`auto` against the better of the two rivals that use no parity on the same servers."""
    ours, theirs = missed(policies["auto"]), min(missed(policies[p]) for p in ("hedge", "resend"))
    text = f"{ours:.4f} / {theirs:.4f}"
    # Misses come in clumps, so a few dozen of them either way mean nothing.
    if abs(ours - theirs) < 0.002 or max(ours, theirs) < 1.25 * min(ours, theirs):
        return text
    return f"**{text}**" if ours < theirs else f"{text} (worse)"


def report(args):
    points = defaultdict(dict)
    for result in matrix.load([args.results]):
        points[result["case"], result["load"], result["ms"]][result["policy"]] = result
    draw(points, missed, "Queries missed (simulated; lower is better)", args.charts / "sweep.png")
    title = "Queries missed or given a wrong label (simulated; lower is better)"
    draw(points, not_good, title, args.charts / "sweep-good.png")

    print(f"| | load | {' | '.join(f'{ms} ms' for ms in INFERENCE_MS)} |")
    print("|---|" + "--:|" * (len(INFERENCE_MS) + 1))
    for case, load in itertools.product(CASES, LOADS):
        cells = (comparison(points[case, load, ms]) for ms in INFERENCE_MS)
        print(f"| {case if load == LOADS[0] else ''} | {load}% | {' | '.join(cells)} |")
    runs = [result for policies in points.values() for result in policies.values()]
    print(f"\n{len(runs)} runs, {sum(result['violations'] for result in runs)} violations")


def main():
    raw = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=raw)
    results = matrix.ROOT / "benchmarks/results/sweep.jsonl"
    parser.add_argument("--results", type=Path, default=results, help="a point's last line counts")
    commands = parser.add_subparsers(required=True)

    runner = commands.add_parser("run", help="simulate every point and append the results")
    runner.set_defaults(command=run)
    runner.add_argument("--binary", default=matrix.ROOT / ".venv/bin/tailcut")
    runner.add_argument("--policies", type=matrix.listed(), default=matrix.POLICIES)
    runner.add_argument("--queries", type=int, default=600_000, help="for each point")
    runner.add_argument("--seed", type=int, default=1)
    runner.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))

    reporter = commands.add_parser("report", help="draw the charts and print a table")
    reporter.set_defaults(command=report)
    reporter.add_argument("--charts", type=Path, default=matrix.ROOT / "docs/img")

    args = parser.parse_args()
    args.command(args)


if __name__ == "__main__":
    main()
