"""Compares what `plan` expects a photo to cost with what `bench` measures, in turns.

Usage: 4300-sizes-beside-bench.py TAILCUT PHOTOS BUNDLE...
"""

import json
import subprocess
import sys
from typing import Any

program, photos, *bundles = sys.argv[1:]


def run(*arguments: str) -> Any:
    done = subprocess.run([program, *arguments, "--json"], capture_output=True, text=True)
    return json.loads(done.stdout or sys.exit(done.stderr))


for bundle in bundles:
    shared = [f"--bundle={bundle}", f"--data={photos}"]
    fleet = run("plan", *shared, "--rate=20", "--deadline-ms=3000")["fleet"]
    # Two lanes, which are 40% busy.
    rate = round(800 / fleet["server_cpu_ms"], 1)
    fleet = run("plan", *shared, f"--rate={rate}", "--deadline-ms=3000")["fleet"]
    changes = ["duration_s=12", "warmup_s=2", "deadline_ms=3000", "fleet.frontends=2"]
    changes += ["fleet.servers=2", "fleet.racks=2"]
    changes += [f"traffic.qps=[[0,{rate}]]"]
    workload = ["workloads/uploads.toml", *(f"--set={change}" for change in changes)]
    real = run("bench", *workload, *shared, "--photos", "--repeat-images")
    pairs = {
        "server ms": (fleet["server_cpu_ms"], real["server_cpu_us"] / 1e3),
        "frontend ms": (fleet["frontend_cpu_ms"], real["frontend_cpu_us"] / 1e3),
        "kB": (fleet["kb_between_nodes"], real["bytes_per_query"] / 1e3),
    }
    figures = (f"{name} {a:.2f} / {b:.2f} = {a / b:.2f}" for name, (a, b) in pairs.items())
    print(
        bundle, *figures, f"missed {real['missed']:.4f} of {real['offered']}", sep="; ", flush=True
    )
