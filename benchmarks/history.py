"""Simulates the options of journal entries 15, 20 to 22 and 27 again, on the code of their day.

    python3 benchmarks/history.py > benchmarks/results/history.jsonl

Their first rows were not kept, and most losers were edits that were never committed. So an option
here is a commit, and at most one edit to its `crates/core/src/frontend`. It needs git's history.
"""

import json
import os
import subprocess
import tempfile
from pathlib import Path

SEEDS = [12201, 12202, 12203]
MAIN = """
#[derive(clap::Parser)]
struct Sim { #[command(flatten)] args: tailcut_sim::command::Args }
fn main() { tailcut_sim::command::run(<Sim as clap::Parser>::parse().args).unwrap() }
"""
KEPT = [
    "offered",
    "reconstructed",
    "violations",
    "missed",
    "worst_frontend_missed",
    "p999_ms",
    "work",
]

ROUTING = "plain:slice auto:slice auto:uneven"
SUBSETS = "auto:storm auto:uneven"
HEARTBEATS = "auto:slice auto:storm auto:night"
HOLDING = "auto:fast-model auto:calm auto:slice"
WEIGHT = "routing.rs", "OWN_JOBS_WEIGHT: f32 = 3.0"
SMALLEST = "subset.rs", "SMALLEST: usize = 16"
INTERVAL = "rescue.rs", "affordable.max(schedule.slack / 4)"
RESEND = "rescue.rs", "Resend => schedule.slack / 8"

# The entry, the option, its commit, each POLICY:WORKLOAD to play, and the edit.
OPTIONS = [
    (20, "reports fade", "d464444", ROUTING, None),
    (20, "own jobs count four times", "79a457c", ROUTING, None),
    (20, "once", "79a457c", ROUTING, (*WEIGHT, "OWN_JOBS_WEIGHT: f32 = 0.0")),
    (20, "eleven times", "79a457c", ROUTING, (*WEIGHT, "OWN_JOBS_WEIGHT: f32 = 10.0")),
    (15, "baseline", "f8a2ef6", f"{HOLDING} auto:storm plain:slice parm:slice", None),
    (20, "least size 16", "ec8f750", SUBSETS, None),
    *[
        (20, f"least size {size}", "ec8f750", SUBSETS, (*SMALLEST, f"SMALLEST: usize = {size}"))
        for size in [8, 12, 30]
    ],
    (21, "1,000 a second", "ec8f750", HEARTBEATS, None),
    (21, "never", "ec8f750", HEARTBEATS, (*INTERVAL, "return None")),
    (21, "2 slacks", "ec8f750", HEARTBEATS, (*INTERVAL, "schedule.slack * 2")),
    (21, "1 slack", "ec8f750", HEARTBEATS, (*INTERVAL, "schedule.slack")),
    (21, "1/4 slack", "ec8f750", HEARTBEATS, (*INTERVAL, "schedule.slack / 4")),
    (22, "held until in trouble", "ec8f750", f"{HOLDING} coded:fast-model parm:calm", None),
    (27, "as first committed", "ec8f750", "hedge:slice resend:slice", None),
    (27, "every 7.7 ms", "ec8f750", "resend:slice", (*RESEND, "Resend => schedule.slack / 2")),
    (27, "copies stop sooner", "f2a3436", "hedge:slice", None),
]


def build(folder: Path, target: Path, commit: str, edit) -> Path:
    archive = subprocess.check_output(["git", "archive", commit])
    subprocess.run(["tar", "-xm", "-C", folder], input=archive, check=True)
    if edit:
        name, old, new = edit
        file = folder / "crates/core/src/frontend" / name
        assert old in file.read_text()
        file.write_text(file.read_text().replace(old, new))
    (folder / "crates/sim/src/main.rs").write_text(MAIN)
    settings = {"CARGO_TARGET_DIR": str(target), "CARGO_PROFILE_RELEASE_LTO": "off"}
    command = ["cargo", "build", "--quiet", "--release", "--package=tailcut-sim"]
    subprocess.run(command, cwd=folder, env=os.environ | settings, check=True)
    return target / "release/tailcut-sim"


def main():
    with tempfile.TemporaryDirectory() as target:
        for entry, option, commit, runs, edit in OPTIONS:
            with tempfile.TemporaryDirectory() as folder:
                program = build(Path(folder), Path(target), commit, edit)
                for policy, workload in (run.split(":") for run in runs.split()):
                    for seed in SEEDS:
                        flags = [f"--policy={policy}", f"--seed={seed}", "--json"]
                        command = [program, f"workloads/{workload}.toml", *flags]
                        summary = json.loads(subprocess.check_output(command, cwd=folder))
                        row = {"entry": entry, "option": option, "commit": commit}
                        row |= {"policy": policy, "workload": workload, "seed": seed}
                        row |= {key: summary[key] for key in KEPT}
                        print(json.dumps(row, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
