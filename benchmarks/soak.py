#!/usr/bin/env python3
"""Plays slice.toml for half an hour under recurring faults, and watches each node's memory.

    benchmarks/soak.py --seed 7 --out FILE

It appends the run's summary to FILE and prints the memory over time. Every answer is checked.
"""

import argparse
import os
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import matrix

SAMPLE_EVERY_S = 30
ROUND_S = 300
# One round's faults, on top of the stalls, by the second in the round at which they start.
FAULTS = {
    20: 'kind = "kill"\ntarget = "server"\nfor_s = 10',
    50: 'kind = "slow"\ntarget = "server"\ncount = 2\nfactor = 3\nfor_s = 20',
    90: 'kind = "cut"\ntarget = "server"\nfor_s = 10',
    120: 'kind = "pause"\ntarget = "rack"\nfor_s = 5',
    150: 'kind = "kill"\ntarget = "server"\nwipe = true\nfor_s = 10',
    180: 'kind = "pause"\ntarget = "frontend"\nfor_s = 1',
    210: 'kind = "kill"\ntarget = "control"\nfor_s = 15',
}
ROLLOUT_AT_S = 240


def workload(rounds):
    text = matrix.workload_path("slice").read_text()
    parts = [text.replace("duration_s = 60", f"duration_s = {rounds * ROUND_S}")]
    for number in range(rounds):
        start = number * ROUND_S
        parts += [f"[[faults]]\nat_s = {start + at}\n{fault}\n" for at, fault in FAULTS.items()]
        parts.append(f'[[rollouts]]\nat_s = {start + ROLLOUT_AT_S}\nto = "{2 - number % 2}"\n')
    return "\n".join(parts)


def nodes(folder):
    """The role, resident MB, heap MB and open files of each node that keeps its files there."""
    for process in Path("/proc").glob("[0-9]*"):
        try:
            command = (process / "cmdline").read_text(errors="replace")
            if f"--cache\0{folder}" in command:
                # Shared pages are the program itself, which is read in as its parts are first used.
                pages = (process / "statm").read_text().split()[1:3]
                resident, shared = (int(n) * os.sysconf("SC_PAGE_SIZE") / 2**20 for n in pages)
                files = len(os.listdir(process / "fd"))
                yield command.split("\0")[1], resident, resident - shared, files
        except OSError:
            continue  # It has just exited.


def sample(folder):
    found, figures = list(nodes(folder)), {}
    for role in ["frontend", "server"]:
        of_role = [node[1:] for node in found if node[0] == role]
        if not of_role:
            return None
        megabytes, heaps, files = zip(*of_role, strict=True)
        figures[f"{role}_median_mb"] = round(statistics.median(megabytes), 1)
        figures[f"{role}_largest_mb"] = round(max(megabytes), 1)
        figures[f"{role}_median_heap_mb"] = round(statistics.median(heaps), 1)
        figures[f"{role}_largest_heap_mb"] = round(max(heaps), 1)
        figures[f"{role}_median_files"] = statistics.median(files)
        figures[f"{role}_most_files"] = max(files)
    return figures


def main():
    raw = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=raw)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--rounds", type=int, default=6, help="of five minutes each")
    parser.add_argument("--binary", default=matrix.ROOT / ".venv/bin/tailcut")
    parser.add_argument("--commit", default=matrix.commit(), help="what the binary was built from")
    parser.add_argument("--out", type=Path, default=matrix.ROOT / "benchmarks/results/soak.jsonl")
    args = parser.parse_args()

    cores, samples = sorted(os.sched_getaffinity(0)), []
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor() as pool:
        path = Path(folder) / "soak.toml"
        path.write_text(workload(args.rounds))
        options = [f"--out={folder}/run"]
        run = pool.submit(
            matrix.run_once, args.binary, "bench", str(path), args.seed, options, cores
        )
        started = time.monotonic()
        while not run.done():
            time.sleep(SAMPLE_EVERY_S)
            if figures := sample(folder):
                samples.append({"at_s": round(time.monotonic() - started), **figures})
                print(samples[-1], flush=True)
        result = run.result()

    where = {"commit": args.commit, "machine": matrix.machine(len(cores))}
    matrix.append(args.out, {**where, **result, "samples": samples})
    print(matrix.table([where | result]))
    sys.exit(result["violations"] > 0)


if __name__ == "__main__":
    main()
