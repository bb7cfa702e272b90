"""What a sidecar costs: `tailcut proxy` and Envoy side by side. Prints one JSON line for each run.

    PYTHONPATH=harness .venv/bin/python benchmarks/sidecars.py [latency] [saturation]

`latency` is 600 queries a second through one sidecar, beside the same with none. `saturation` gives
a sidecar one core and more than it can carry. Needs `make peer-deps`, and 20 quiet cores.
"""

import json
import os
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from gauges import cpu_s, peak_mb, pin, run_scenarios
from saturation import SECONDS, check, client

from fleets import ROOT, TAILCUT, free_ports, running_fleet, wait_until
from monitoring import is_ready
from proxies import addresses

# Without its probes, so that only the hop is counted.
ENVOY = [sys.executable, str(ROOT / "benchmarks/envoy_sidecar.py"), "--probes=none"]
CLIENTS = 4


def latency(policy: str, _: Path):
    shape = ["fleet.frontends=1", "traffic.qps=[[0,600]]", "duration_s=10", "warmup_s=2"]
    # Inference takes the same time always, or its spread would hide the sidecar's.
    shape += ["service.sigma=0", "fleet.servers=5"]
    command = [TAILCUT, "bench", ROOT / "workloads/calm.toml", f"--policy={policy}", "--json"]
    command += [f"--set={setting}" for setting in shape]
    proxied = ["--client=tailcut"]
    sidecars = {"none": [], "proxy": proxied, "envoy": [*proxied, f"--proxy={' '.join(ENVOY)}"]}
    for sidecar, flags in sidecars.items():
        summary = json.loads(subprocess.check_output(command + flags, stderr=subprocess.DEVNULL))
        keys = ["p50_ms", "p99_ms", "proxy_cpu_us", "frontend_cpu_us", "proxy_rss_mb", "violations"]
        report("latency", sidecar, {key: round(summary[key], 2) for key in keys})


def saturation(policy: str, folder: Path):
    shape = {"frontends": 3, "servers": 8, "median_ms": 0, "deadline_ms": 60}
    with running_fleet(folder, policy=policy, **shape) as fleet:
        cores = sorted(os.sched_getaffinity(0))
        for pid in fleet.pids("frontends") + fleet.pids("servers"):
            pin(pid, [cores.pop()])
        for sidecar, command in {"proxy": [TAILCUT, "proxy"], "envoy": ENVOY}.items():
            report("saturation", sidecar, saturate(fleet, command, cores.copy()))


def saturate(fleet, command: list, cores: list[int]) -> dict:
    address = f"127.0.0.1:{free_ports(1)[0]}"
    settings = {"TAILCUT_HTTP": address, "TAILCUT_FRONTENDS": ",".join(addresses(fleet))}
    with (
        subprocess.Popen(command, env=os.environ | settings, stdout=subprocess.DEVNULL) as sidecar,
        ProcessPoolExecutor(CLIENTS) as pool,
    ):
        try:
            wait_until(lambda: is_ready(address), "the sidecar")
            pin(sidecar.pid, [cores.pop()])
            roles = [[sidecar.pid], fleet.pids("frontends")]
            before, start = list(map(cpu_s, roles)), time.monotonic() + 1
            playing = [pool.submit(client, address, cores.pop(), start) for _ in range(CLIENTS)]
            answers = sum((one.result() for one in playing), Counter())
            used = [cpu_s(pids) - was for pids, was in zip(roles, before, strict=True)]
            memory = peak_mb(sidecar.pid)
        finally:
            sidecar.kill()
    kinds = check(answers)
    own, frontends = (round(cpu / kinds.total() * 1e6, 1) for cpu in used)
    figures = {"qps": round(kinds.total() / SECONDS), "refused": kinds["refused"]}
    return figures | {"proxy_cpu_us": own, "frontend_cpu_us": frontends, "proxy_rss_mb": memory}


def report(scenario: str, sidecar: str, figures: dict):
    print(json.dumps({"scenario": scenario, "sidecar": sidecar} | figures), flush=True)


if __name__ == "__main__":
    scenarios = {"latency": latency, "saturation": saturation}
    run_scenarios(__doc__, scenarios, lambda name, *rest: scenarios[name](*rest), policy="plain")
