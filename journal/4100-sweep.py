"""The simulations of journal 4100, in missed %.

    git apply journal/4100-candidates.patch && cargo build --release -p tailcut-sim --example sim
    python3 journal/4100-sweep.py off MOST=1 FIT=0.01,FIT1=0.01 BORROW=0 chosen

Each argument is a column: the patch's switches, or `off` for a model that cannot be shared.
"""

import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

# A model's ms on one lane, how busy that keeps the lanes, its serial share, and other flags.
WIDE = ["--set=service.lanes=16", "--set=fleet.servers=4", "--set=fleet.racks=4"]
POINTS: list[tuple[float, float, float, list[str]]] = [
    (45, 0.5, 0.07, []),
    (45, 0.7, 0.07, []),
    (45, 0.8, 0.07, []),
    (45, 0.5, 0.07, ["--stolen=0.05"]),
    (45, 0.75, 0.07, [*WIDE, "--set=fleet.frontends=4"]),
    (45, 1.5, 0.07, []),
    (90, 0.4, 0.07, []),
    (90, 0.65, 0.07, []),
    (33, 0.85, 0.2, []),
    (25, 0.8, 0.12, []),
    (10, 0.85, 0.2, []),
]
QUERIES, SEEDS = 40_000, (4, 5)


def cell(point: tuple[float, float, float, list[str]], column: str) -> str:
    ms, busy, serial, flags = point
    rate = busy * (64 if WIDE[0] in flags else 24) * 1000 / ms
    keys = [f"traffic.qps=[[0,{rate}]]", f"duration_s={int(QUERIES / rate)}", "service.sigma=0.1"]
    keys += [f"service.serial_share={serial}"] * (column != "off")
    switches = dict(it.split("=") for it in column.split(",") if "=" in it)
    command = ["target/release/examples/sim", "sim", "workloads/heavy.toml", "--json"]
    command += [f"--model-ms={ms}", "--round-trip-ms=0.5", "--policy=resend", *flags]
    command += [f"--set={it}" for it in keys]
    runs = [
        json.loads(subprocess.check_output([*command, f"--seed={it}"], env=os.environ | switches))
        for it in SEEDS
    ]
    return f"{100 * sum(it['missed'] for it in runs) / len(runs):.3f}"


with ThreadPoolExecutor() as pool:
    for point in POINTS:
        print(point, *pool.map(cell, [point] * len(sys.argv), sys.argv[1:]), flush=True)
