"""What a query costs a frontend and a server at a given rate. Results are in cost.md.

Each scenario is a run of `tailcut bench`, so every answer is checked, with nodes pinned to cores.
Needs `make build` and eight cores. With `perf` installed it also splits off the model's share.

    PYTHONPATH=harness python3 benchmarks/cost.py [--policy coded] [SCENARIO...]
"""

import json
import os
import random
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from gauges import cpu_s, model_share, pin, run_scenarios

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
    run_scenarios(__doc__, SCENARIOS, run)
