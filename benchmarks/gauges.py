"""What the benchmarks of CPU and memory share."""

import argparse
import os
import re
import shutil
import subprocess
import tempfile
from contextlib import suppress
from pathlib import Path

import processes


def pin(pid: int, cores: list[int]):
    for process in processes.with_descendants(pid):
        for thread in Path(f"/proc/{process}/task").glob("*"):
            # An idle worker may have just ended.
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cores)


def cpu_s(pids: list[int]) -> float:
    return sum(map(processes.cpu_s, pids))


def peak_mb(pid: int) -> int:
    """Or what it now holds with its descendants, if that is more."""
    own = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) // 1024
    return max(own, int(processes.memory_mb(pid) * 1e6) >> 20)


def model_share(servers: list[int], folder: Path) -> float:
    """The share of the servers' CPU that is spent inside ONNX Runtime, sampled for two seconds."""
    if not shutil.which("perf"):
        return float("nan")
    servers = [it for server in servers for it in processes.with_descendants(server)]
    data, pids = folder / "perf.data", ",".join(map(str, servers))
    record = ["perf", "record", "-qNB", "-F997", "-o", data, "-p", pids, "--", "sleep", "2"]
    subprocess.run(record, check=True)
    script = ["perf", "script", "-i", data, "-F", "ip,dso"]
    samples = subprocess.run(script, capture_output=True, text=True).stdout.splitlines()
    return sum("onnxruntime" in sample for sample in samples) / max(len(samples), 1)


def run_scenarios(description: str, scenarios: dict, run, policy="coded"):
    """Calls `run(name, policy, folder)` for each scenario on the command line, or for all."""
    parser = argparse.ArgumentParser(description=description.splitlines()[0])
    parser.add_argument("--policy", default=policy)
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO", help=", ".join(scenarios))
    arguments = parser.parse_args()
    for name in arguments.scenarios or scenarios:
        with tempfile.TemporaryDirectory() as folder:
            run(name, arguments.policy, Path(folder))
