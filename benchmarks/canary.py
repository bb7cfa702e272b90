"""How often is a sound canary rolled back? Rolls between the two demo versions under faults.

    .venv/bin/python benchmarks/canary.py workloads/storm.toml --seed 1 [more flags of `bench`]

Prints one JSON line: each canary's last counts, and why any was rolled back.
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

TAILCUT = Path(sys.executable).with_name("tailcut")
ROLLOUTS = [(3, "2"), (18, "1"), (33, "2"), (48, "1")]


def store_of(bench: int) -> str | None:
    """From the command line of any node that `bench` has started."""
    for children in Path(f"/proc/{bench}/task").glob("*/children"):
        for child in children.read_text().split():
            for word in Path(f"/proc/{child}/cmdline").read_text().split("\0"):
                if word.startswith("--store="):
                    return word
    return None


def watch(bench: subprocess.Popen) -> tuple[list, list]:
    store, trials, reasons = None, {}, {}
    while bench.poll() is None:
        time.sleep(0.5)
        if not (store := store or store_of(bench.pid)):
            continue
        said = subprocess.run([TAILCUT, "status", "--json", store], capture_output=True).stdout
        for model in json.loads(said)["models"] if said else []:
            if model["rollout"] and model["trial"]["new"]["all"]:
                trials[model["rollout"]["began"]] = {
                    it: model["trial"][it] for it in ["old", "new"]
                }
            if not model["rollout"] and (reason := (model["outcome"] or {}).get("reason")):
                reasons[model["epoch"]] = reason
    return list(trials.values()), list(reasons.values())


def main(workload: str, *flags: str):
    rollouts = ", ".join(f'{{ at_s = {at}, to = "{to}" }}' for at, to in ROLLOUTS)
    command = [TAILCUT, "bench", workload, "--json", "--set", f"rollouts=[{rollouts}]"]
    with tempfile.TemporaryDirectory() as out:
        command += ["--set", "duration_s=64", f"--out={out}", *flags]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as bench:
            trials, reasons = watch(bench)
            summary = json.load(bench.stdout)
    run = {"workload": Path(workload).stem, "flags": flags}
    run |= {it: summary[it] for it in ["missed", "violations", "rollouts_finished"]}
    print(json.dumps(run | {"canaries": trials, "rolled_back": reasons}))


if __name__ == "__main__":
    main(*sys.argv[1:])
