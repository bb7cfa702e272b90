"""Rollouts, restarts and a failing control plane, under load and under the checker.

The deadline is so long that only a real outage can miss it, however busy the machine is.
"""

import json
import subprocess
from pathlib import Path

from fleets import TAILCUT


def bench(folder: Path, duration_s: int, world: str, *flags) -> dict:
    (folder / "workload.toml").write_text(f"""
        duration_s = {duration_s}
        warmup_s = 1
        deadline_ms = 10000
        fleet = {{ servers = 8, spare = 0.25, frontends = 2, racks = 5 }}
        service = {{ lanes = 10, median_ms = 30, sigma = 0.3 }}
        traffic = {{ qps = [[0, 150]] }}
        {world}
    """)
    command = [TAILCUT, "bench", "workload.toml", "--json", "--out=.", *flags]
    result = subprocess.run(command, cwd=folder, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    summary = json.loads(result.stdout)
    assert (summary["violations"], summary["crashes"]) == (0, [])
    return summary


def test_a_rollout_finishes_through_crashes_and_no_group_mixes_versions(tmp_path):
    world = """
        rollouts = [{ at_s = 1, to = "2" }]
        faults = [
            { kind = "stalls", share = 0.05, median_ms = 200, sigma = 0.8 },
            { kind = "kill", target = "rack", at_s = 0.9, for_s = 4, wipe = true },
            { kind = "kill", target = "control", at_s = 1, for_s = 6, wipe = true },
            { kind = "kill", target = "frontend", count = "all", at_s = 8, for_s = 1, wipe = true },
        ]
    """
    summary = bench(tmp_path, 45, world, "--policy=parm")
    assert summary["rollouts_finished"] == len(summary["rollout_s"]) == 1
    audits = "".join(log.read_text() for log in tmp_path.glob("logs/*.audit.jsonl"))
    assert {json.loads(line)["version"] for line in audits.splitlines()} == {"1", "2"}


def test_serving_carries_on_with_all_of_etcd_down_for_a_minute(tmp_path):
    """Frozen and not dead, it wakes to find every lease overdue."""
    world = 'faults = [{ kind = "pause", target = "control", count = "all", at_s = 1, for_s = 60 }]'
    assert bench(tmp_path, 72, world)["missed"] == 0


def test_a_rollout_does_not_wait_for_nodes_that_are_cut_off(tmp_path):
    world = """
        rollouts = [{ at_s = 1, to = "2" }]
        faults = [
            { kind = "cut", target = "rack", at_s = 0 },
            { kind = "cut", target = "frontend", at_s = 0 },
        ]
    """
    assert bench(tmp_path, 45, world)["rollouts_finished"] == 1


def test_a_rolling_restart_of_the_whole_fleet_misses_nothing(tmp_path):
    """Under `plain` no parity or second copy can hide a job that a server dropped."""
    summary = bench(tmp_path, 20, "", "--rolling-restart", "--policy=plain")
    assert summary["missed"] == 0
    logs = [log.read_text() for log in tmp_path.glob("logs/*.log")]
    assert [log.count("loaded version 1") for log in logs] == [2] * 12
