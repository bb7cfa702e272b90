"""What a query costs a frontend and a server at a given rate. Results are in cost.md.

Each scenario is a run of `tailcut bench`, so every answer is checked, with nodes pinned to cores.
Needs `make build` and eight cores. With `perf` installed it also splits off the model's share.

    python3 benchmarks/cost.py [--policy coded] [SCENARIO...]
"""

import argparse
import json
import os
import random
import re
import shutil
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

TAILCUT = os.environ.get("TAILCUT", ".venv/bin/tailcut")
WARMUP_S, SECONDS = 5, 6


@dataclass
class Scenario:
    qps: float
    frontends: int = 1
    # A quarter as many again are added as spares.
    servers: int = 4
    lanes: int = 16
    median_ms: float = 0

    def workload(self) -> str:
        return f"""
            seed = {random.getrandbits(31)}
            warmup_s = {WARMUP_S}
            duration_s = {SECONDS}
            deadline_ms = 60
            traffic = {{ qps = [[0, {self.qps}]] }}
            service = {{ lanes = {self.lanes}, median_ms = {self.median_ms}, sigma = 0.1 }}
            [fleet]
            servers = {self.servers}
            spare = 0.25
            frontends = {self.frontends}
            racks = 5
        """


SCENARIOS = {
    "25k": Scenario(25_000),
    # Kestrel's rate for each frontend and each server, and its model's speed.
    "sparse": Scenario(4800, frontends=8, servers=24, lanes=10, median_ms=32),
    "idle": Scenario(0, servers=12),
}


def nodes(bench: int, role: str) -> list[int]:
    children = Path(f"/proc/{bench}/task").glob("*/children")
    pids = [int(pid) for file in children for pid in file.read_text().split()]
    return [pid for pid in pids if role in Path(f"/proc/{pid}/cmdline").read_text().split("\0")]


def pin(pid: int, cores: list[int]):
    for thread in os.listdir(f"/proc/{pid}/task"):
        os.sched_setaffinity(int(thread), cores)


def give_out_cores(bench: int, frontends: list[int], servers: list[int]):
    """Each frontend gets one core. The servers share what the clients leave."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 2 * len(frontends) + 1:
        return
    for pid in frontends:
        pin(pid, [cores.pop()])
    pin(bench, [cores.pop() for _ in frontends])
    for index, pid in enumerate(servers):
        pin(pid, [cores[index]] if len(cores) >= len(servers) else cores)


def cpu_s(pids: list[int]) -> float:
    # These are the clocks of `clock_getcpuclockid`, which count threads that have ended too.
    return sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)


def peak_mb(pid: int) -> int:
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) // 1024


def model_share(servers: list[int], folder: Path) -> float:
    """The share of the servers' CPU that is spent inside ONNX Runtime, sampled for two seconds."""
    if not shutil.which("perf"):
        return float("nan")
    data, pids = folder / "perf.data", ",".join(map(str, servers))
    record = ["perf", "record", "-qNB", "-F997", "-o", data, "-p", pids, "--", "sleep", "2"]
    subprocess.run(record, check=True)
    script = ["perf", "script", "-i", data, "-F", "ip,dso"]
    samples = subprocess.run(script, capture_output=True, text=True).stdout.splitlines()
    return sum("onnxruntime" in sample for sample in samples) / max(len(samples), 1)


def run(name: str, policy: str, folder: Path):
    scenario, workload = SCENARIOS[name], folder / "workload.toml"
    workload.write_text(scenario.workload())
    command = [TAILCUT, "bench", workload, "--policy", policy, "--json"]
    bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    bench.stderr.readline()
    while len(frontends := nodes(bench.pid, "--deadline-ms=60")) < scenario.frontends:
        assert bench.poll() is None, bench.stderr.read()
        time.sleep(0.2)
    time.sleep(1)
    servers = nodes(bench.pid, f"--lanes={scenario.lanes}")
    give_out_cores(bench.pid, frontends, servers)
    # This is the last progress line of the warm-up.
    assert any("warming up" in line for line in bench.stderr), "the run ended early"

    if scenario.qps == 0:
        before, seconds = [cpu_s(frontends), cpu_s(servers)], SECONDS - 1
        time.sleep(seconds)
        frontend = (cpu_s(frontends) - before[0]) / seconds
        server = (cpu_s(servers) - before[1]) / seconds / len(servers)
    else:
        share = model_share(servers, folder)
    output, errors = bench.communicate()
    assert bench.returncode == 0, errors
    report = json.loads(output)

    if scenario.qps == 0:
        cost = f"frontend {frontend:.3%} of a core, server {server:.3%}"
    else:
        cost = (
            f"frontend {report['frontend_cpu_us']:.1f} us, server {report['server_cpu_us']:.1f} us "
            f"({report['server_cpu_us'] * (1 - share):.1f} outside the model), "
            f"missed {report['missed']:.3%}, p50 {report['p50_ms'] or float('inf'):.2f} ms, "
            f"p99 {report['p99_ms'] or float('inf'):.2f} ms, work {report['work']:.2f}, "
            f"generator lag {report['generator_lag_p999_ms']:.1f} ms"
        )
    memory = f"{report['frontend_rss_mb']:.0f} and {report['server_rss_mb']:.0f} MB"
    print(f"{name}: {cost}, {memory}, {report['violations']} violations", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--policy", default="coded")
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO", help=", ".join(SCENARIOS))
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        for name in arguments.scenarios or SCENARIOS:
            run(name, arguments.policy, Path(folder))
