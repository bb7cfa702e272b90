"""Runs the fleet that `plan` advises, at the rate that was asked, and compares each figure.

Usage: 4640-advised-fleets.py TAILCUT BUNDLE PHOTOS RATE DEADLINE_MS SECONDS [SEED]
Each server gets cores of its own. The frontends and the load share what is left.
"""

import json
import subprocess
import sys
from typing import Any

program, bundle, photos, rate, deadline_ms, seconds, *seed = sys.argv[1:]
shared = [f"--bundle={bundle}", f"--data={photos}", "--json"]


def run(*arguments: str) -> Any:
    done = subprocess.run([program, *arguments, *shared], capture_output=True, text=True)
    return json.loads(done.stdout or sys.exit(done.stderr))


plan = run("plan", f"--rate={rate}", f"--deadline-ms={deadline_ms}")
fleet = plan["fleet"] or sys.exit(plan["text"])
changes = {
    "duration_s": seconds,
    "warmup_s": 3,
    "deadline_ms": deadline_ms,
    "traffic.qps": f"[[0,{rate}]]",
    "fleet.servers": fleet["servers"],
    "fleet.racks": fleet["servers"],
    "fleet.server_cores": fleet["cores_per_server"],
    "service.lanes": fleet["cores_per_server"],
    "fleet.frontends": fleet["frontends"],
}
flags = [f"--set={key}={value}" for key, value in changes.items()]
flags += [f"--seed={it}" for it in seed]
print(plan["text"], file=sys.stderr)
real = run("bench", "workloads/uploads.toml", *flags, "--photos", "--repeat-images")
pairs = {
    "server_cpu_ms": real["server_cpu_us"] / 1e3,
    "frontend_cpu_ms": real["frontend_cpu_us"] / 1e3,
    "kb_between_nodes": real["bytes_per_query"] / 1e3,
}
row = {"bundle": bundle.rpartition("/")[2], "rate": rate, "deadline_ms": deadline_ms}
row |= {name: fleet[name] for name in ["servers", "cores_per_server", "frontends"]}
row |= {"model_ms": round(plan["one_core_ms"], 2)}
row |= {name: [round(fleet[name], 2), round(it, 2)] for name, it in pairs.items()}
row |= {"missed": [fleet["missed"], real["missed"]]}
shown = ["offered", "reconstructed", "missed_by", "p50_ms", "work", "generator_lag_p999_ms"]
print(json.dumps(row | {name: real[name] for name in shown}))
