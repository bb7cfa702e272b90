#!/usr/bin/env python3
"""Runs workloads x policies x seeds, keeps one JSON line per run, and makes tables of them.

    benchmarks/matrix.py run slice storm --policies auto,hedge --seeds 11,12,13 --out FILE
    benchmarks/matrix.py run unkind --policies auto,resend --seeds 11,12,13 --mode sim --jobs 6
    benchmarks/matrix.py run lean --servers 18,20,24,30 --seeds 11,12,13
    benchmarks/matrix.py run photos --options="--bundle DIR --data DIR" --seeds 11,12,13
    benchmarks/matrix.py table FILE...

It needs only Python itself. Run it from the root of the repository.
"""

import argparse
import itertools
import json
import os
import platform
import queue
import shlex
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
POLICIES = ["plain", "hedge", "resend", "parm", "coded", "auto", "replicate"]
# Names that stand for several workloads. The last needs many machines, or `--mode sim`.
SUITES = {
    "usual": ["slice", "storm", "calm", "night", "uneven", "fast-model", "rack-loss", "rollout"],
    "unkind": ["lean", "no-spares", "costly-parity", "crowded", "batches", "frontend-stalls"],
    "full-size": ["kestrel", "kestrel-uneven", "kestrel-lean", "kestrel-everything-stalls"],
}
PEERS = ["envoy", "ray"]
PEERS_PYTHON = ROOT / ".venv/peers/bin/python"
PEERS_PROGRAM = ROOT / "benchmarks/peers/main.py"
# A second is normal if it misses no more than this, or than the worst second before the surge.
NORMAL_MISSED = 0.01
STAYS_NORMAL_S = 5


def workload_path(name):
    return Path(name) if name.endswith(".toml") else ROOT / "workloads" / f"{name}.toml"


def commit():
    """The checkout's commit, or None in a copy without its history."""
    command = ["git", "-C", ROOT, "describe", "--always", "--dirty", "--exclude=*"]
    return subprocess.run(command, capture_output=True, text=True).stdout.strip() or None


def machine(cores):
    lines = Path("/proc/cpuinfo").read_text().splitlines()
    names = (line.split(":")[1].strip() for line in lines if line.startswith("model name"))
    return f"{next(names, platform.machine())}, {cores} of {os.cpu_count()} cores"


def surge_figures(workload, seconds):
    """How the fleet fared at and after its peak, if the traffic doubles and then comes back."""
    points = workload["traffic"]["qps"]
    peak = max(rate for _, rate in points)
    if peak < 2 * max(points[0][1], points[-1][1]):
        return {}
    at_peak = [index for index, (_, rate) in enumerate(points) if rate == peak]
    rises, over = int(points[at_peak[0] - 1][0]), int(points[at_peak[-1] + 1][0])
    surge = seconds[int(points[at_peak[0]][0]) : int(points[at_peak[-1]][0])]
    if not surge or len(seconds) <= over:
        return {}

    answers = [second["exact"] + second["reconstructed"] for second in surge]
    missed = [(s["refused"] + s["late"] + s["broken"]) / max(s["offered"], 1) for s in seconds]
    normal = max([NORMAL_MISSED, *missed[:rises]])
    after = missed[over:]
    calm = (at for at in range(len(after)) if max(after[at : at + STAYS_NORMAL_S]) <= normal)
    return {
        "surge_least_answers": min(answers),
        "surge_median_answers": statistics.median(answers),
        "seconds_until_normal": next(calm, len(after)),
    }


def run_and_measure(command):
    """Runs `command` to its end. Gives what it printed, and the time and memory that it took."""
    started = time.monotonic()
    with tempfile.TemporaryFile("w+") as out, tempfile.TemporaryFile("w+") as err:
        child = subprocess.Popen(command, stdout=out, stderr=err)
        _, child.returncode, usage = os.wait4(child.pid, 0)
        out.seek(0)
        err.seek(0)
        done = subprocess.CompletedProcess(command, child.returncode, out.read(), err.read())
    return done, {
        "wall_s": round(time.monotonic() - started, 1),
        "cpu_s": round(usage.ru_utime + usage.ru_stime, 1),
        "peak_mb": usage.ru_maxrss // 1024,
    }


def run_once(binary, mode, workload, seed, options, cores):
    """Plays one run on `cores` and returns its compact result. Broken promises are a result."""
    path = workload_path(workload)
    pin = ["taskset", "-c", ",".join(map(str, cores))]
    command = [*pin, binary, mode, path, f"--seed={seed}", "--json", *options]
    done, cost = run_and_measure(command)
    if not done.stdout.strip():
        raise RuntimeError(f"`{shlex.join(map(str, command))}` failed:\n{done.stderr[-1500:]}")
    if done.returncode:
        print(done.stderr[-1500:], file=sys.stderr)
    summary = json.loads(done.stdout) | (cost if mode == "sim" else {})
    summary |= surge_figures(tomllib.loads(path.read_text()), summary.pop("seconds"))
    summary = {k: float(f"{v:.7g}") if isinstance(v, float) else v for k, v in summary.items()}
    kept = {key: value for key, value in summary.items() if value != []}
    return {"mode": mode, "workload": path.stem, "seed": seed, **kept}


def side_by_side(play, runs, jobs):
    """Calls `play(run, cores)` for each run, `jobs` at a time, each on cores of its own.

    Yields the futures as they finish.
    """
    cores = sorted(os.sched_getaffinity(0))
    if not 1 <= jobs <= len(cores):
        sys.exit(f"error: `--jobs` is {jobs}; pass 1 to {len(cores)}")
    each, free = len(cores) // jobs, queue.Queue()
    for job in range(jobs):
        free.put(cores[job * each : (job + 1) * each])

    def on_free_cores(run):
        mine = free.get()
        try:
            return play(run, mine)
        finally:
            free.put(mine)

    pool = ThreadPoolExecutor(jobs)
    try:
        yield from as_completed([pool.submit(on_free_cores, run) for run in runs])
    finally:
        pool.shutdown(cancel_futures=True)


def append(path, result):
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("a") as file:
        file.write(json.dumps(result, separators=(",", ":")) + "\n")


def load(paths):
    return [json.loads(line) for path in paths for line in Path(path).read_text().splitlines()]


def policy_option(policy):
    """A peer, such as `ray` or `envoy:hedge_ms=20`, can stand wherever a policy can."""
    if policy.split(":")[0] not in PEERS:
        return f"--policy={policy}"
    if not PEERS_PYTHON.exists():
        sys.exit(f"error: `{policy}` is not installed\nhint: run `make peer-deps`")
    return "--external=" + shlex.join(map(str, [PEERS_PYTHON, PEERS_PROGRAM, policy]))


def fleet_options(workload, policy, servers):
    """A fleet of `servers` in all, as in `tailcut plan`: any beyond the file's are spare."""
    if servers is None:
        return []
    fleet = tomllib.loads(workload_path(workload).read_text())["fleet"]
    own = (servers + 1) // 2 if policy == "replicate" else min(servers, fleet["servers"])
    keys = {"servers": own, "spare": (servers - own) / own, "racks": min(servers, fleet["racks"])}
    return [f"--set=fleet.{key}={value}" for key, value in keys.items()]


def run(args):
    version = args.commit or commit()

    def play(run, cores):
        seed, workload, servers, policy = run
        fleet = fleet_options(workload, policy, servers)
        options = [policy_option(policy), *fleet, *shlex.split(args.options)]
        result = run_once(args.binary, args.mode, workload, seed, options, cores)
        result |= {"options": args.options} if args.options else {}
        return {"commit": version, "machine": machine(len(cores)), "policy": policy, **result}

    # Seeds go outermost, so that a noisy spell on the machine falls on all policies alike.
    workloads = [name for given in args.workloads for name in SUITES.get(given, [given])]
    runs = itertools.product(args.seeds, workloads, args.servers, args.policies)
    failed = False
    for future in side_by_side(play, runs, args.jobs):
        if error := future.exception():
            print(f"error: {error}", file=sys.stderr)
            failed = True
            continue
        result = future.result()
        append(args.out, result)
        failed |= result["violations"] > 0
        run = "{workload} {policy} on {servers}, seed {seed}"
        print(
            (run + ": missed {missed:.4%}, {violations} violations").format(**result),
            file=sys.stderr,
        )
    sys.exit(failed)


def share(key):
    return lambda result: 100 * result[key] / result["offered"]


def percent(key):
    return lambda result: 100 * result[key]


def latency(key):
    """A percentile that falls among the missed queries is infinite."""
    return lambda result: float("inf") if result[key] is None else result[key]


def optional(key):
    return lambda result: result.get(key)


# Each column's heading, how to get it from a result, and its decimal places.
COLUMNS = {
    "servers": ("servers", optional("servers"), 0),
    "missed": ("missed %", percent("missed"), 4),
    "good": ("good %", percent("good"), 3),
    "reconstructed": ("reconstructed %", share("reconstructed"), 3),
    "late": ("late %", share("late"), 4),
    "p50": ("p50 ms", latency("p50_ms"), 1),
    "p99": ("p99 ms", latency("p99_ms"), 1),
    "p999": ("p99.9 ms", latency("p999_ms"), 1),
    "work": ("work", optional("work"), 2),
    "cost": ("cost", optional("cost"), 2),
    "worst_second": ("worst second %", percent("worst_second_missed"), 2),
    "worst_frontend": ("worst frontend %", percent("worst_frontend_missed"), 3),
    "surge": ("least answers/s in the surge", optional("surge_least_answers"), 0),
    "refusal_p50": ("time to refuse, p50 ms", optional("refusal_p50_ms"), 1),
    "refusal_p99": ("time to refuse, p99 ms", optional("refusal_p99_ms"), 1),
    "recovery": ("seconds until normal", optional("seconds_until_normal"), 0),
    "frontend_cpu": ("frontend CPU us", optional("frontend_cpu_us"), 0),
    "server_cpu": ("server CPU us", optional("server_cpu_us"), 0),
    "bytes": ("bytes a query", optional("bytes_per_query"), 0),
    "lag": ("generator lag, p99.9 ms", optional("generator_lag_p999_ms"), 1),
    "wall": ("simulator's wall time, s", optional("wall_s"), 0),
    "memory": ("simulator's peak MB", optional("peak_mb"), 0),
}
USUAL = ["servers", "missed", "good", "reconstructed", "p50", "p999", "work", "cost"]
SURGE = ["servers", "surge", "refusal_p50", "refusal_p99", "recovery", "late", "work"]


def cell(values, places):
    """The median, and the range if it shows."""
    values = [value for value in values if value is not None]
    if not values:
        return "-"
    figures = statistics.median(values), min(values), max(values)
    median, low, high = (f"{x:,.{places}f}".replace("inf", "missed") for x in figures)
    return median if low == high else f"{median} ({low} to {high})"


def table(results, columns=None):
    """One workload's table: a row for each policy, on each fleet and commit that it ran with."""
    columns = columns or (SURGE if "surge_least_answers" in results[0] else USUAL)
    commits = list(dict.fromkeys(result["commit"] for result in results))
    rows = defaultdict(list)
    for result in results:
        policy = result["policy"]
        rank = POLICIES.index(policy) if policy in POLICIES else -1
        rows[commits.index(result["commit"]), rank, policy, result["servers"]].append(result)

    lines = [
        ["policy", *(COLUMNS[name][0] for name in columns), "violations", "runs"],
        ["---", *["--:"] * (len(columns) + 2)],
    ]
    for (at, _, policy, _), runs in sorted(rows.items()):
        name = f"`{policy}`" + (f" at {commits[at]}" if len(commits) > 1 else "")
        cells = [cell(map(get, runs), places) for _, get, places in map(COLUMNS.get, columns)]
        lines.append([name, *cells, str(sum(run["violations"] for run in runs)), str(len(runs))])
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def tables(args):
    if unknown := set(args.columns or []) - set(COLUMNS):
        sys.exit(f"error: no column `{unknown.pop()}`; choose from {', '.join(COLUMNS)}")
    groups = defaultdict(list)
    for result in load(args.files):
        if not args.workloads or result["workload"] in args.workloads:
            groups[result["workload"], result["mode"], result.get("options")].append(result)
    for (workload, mode, options), results in groups.items():
        kind = "simulated" if mode == "sim" else "real processes"
        kind += f", with `{options}`" if options else ""
        print(f"### {workload} ({kind})\n\n{table(results, args.columns)}\n")


def listed(convert=str):
    return lambda text: [convert(item) for item in text.split(",")]


def main():
    raw = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=raw)
    commands = parser.add_subparsers(required=True)

    runner = commands.add_parser("run", help="play every combination and append the results")
    runner.set_defaults(command=run)
    names = f"names in workloads/, TOML files, or the suites {', '.join(SUITES)}"
    runner.add_argument("workloads", nargs="+", help=names)
    sizes = "fleets to try, spares included, such as 20,24,30 (default: the workload's)"
    runner.add_argument("--servers", type=listed(int), default=[None], help=sizes)
    runner.add_argument("--policies", type=listed(), default=POLICIES, help="or peers")
    runner.add_argument("--seeds", type=listed(int), required=True, help="such as 11,12,13")
    runner.add_argument("--mode", choices=["bench", "sim"], default="bench")
    runner.add_argument("--jobs", type=int, default=1, help="runs at once; they split the cores")
    runner.add_argument("--binary", default=ROOT / ".venv/bin/tailcut")
    runner.add_argument("--commit", help="what the binary was built from (default: HEAD)")
    runner.add_argument("--options", default="", help="passed on, as in --options=--client=tailcut")
    runner.add_argument("--out", type=Path, default=ROOT / "benchmarks/results/matrix.jsonl")

    tabler = commands.add_parser("table", help="print Markdown tables of medians and ranges")
    tabler.set_defaults(command=tables)
    tabler.add_argument("files", nargs="+")
    tabler.add_argument("--workloads", type=listed(), help="default: all")
    tabler.add_argument("--columns", type=listed(), help=f"any of {', '.join(COLUMNS)}")

    args = parser.parse_args()
    args.command(args)


if __name__ == "__main__":
    main()
