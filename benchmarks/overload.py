"""One frontend on one core, offered far more than it can do, and then little again.

Results are in cost.md. Each rate is a run of `tailcut bench`, so every answer is checked. Its
clients open a connection whenever none is free, and their times include their own lag, which in a
flood is long. So a probe asks as well, and is timed by the kernel.

Needs `make test` to have run, and seven cores:

    PYTHONPATH=harness .venv/bin/python benchmarks/overload.py [--proxy] RATE... [--FLAG=FOR_BENCH]
"""

import argparse
import json
import os
import random
import re
import subprocess
import tempfile
import time
from pathlib import Path

from cost import TAILCUT, nodes
from gauges import pin
from photos import play

FLOOD_S, AFTER_S = 5, 3
PROBES_PER_S = 300
CORES = sorted(os.sched_getaffinity(0))
WORKLOAD = """
    seed = {seed}
    warmup_s = 3
    duration_s = {seconds}
    deadline_ms = 60
    fleet = {{ servers = {servers}, spare = 0.25, frontends = 1, racks = 5 }}
    service = {{ lanes = {lanes}, median_ms = {median_ms}, sigma = 0.1 }}
    traffic = {{ qps = {qps} }}
"""


def probe(door: int, seconds: int) -> list[float]:
    """The ms that each answer took, from its request's last byte until the kernel had it."""
    settings = b"".join(Path(f"/proc/{door}/{it}").read_bytes() for it in ("cmdline", "environ"))
    address = re.search(rb"(?:--http|TAILCUT_HTTP)=([\d.:]+)", settings)[1].decode()
    tensor = {"name": "image", "datatype": "UINT8", "shape": [1, 1, 28, 28], "data": [0] * 784}
    body = json.dumps({"inputs": [tensor], "parameters": {"exact_only": True}}).encode()
    asked = play(address, b"/v2/models/fashion/infer", [body], PROBES_PER_S, seconds)
    return [1000 * (it.arrived - it.uploaded) for it in asked if b" 200 " in it.response[:13]]


def run(rate: int, arguments, flags: list[str], folder: Path) -> dict:
    calm, seed = arguments.calm, random.getrandbits(24)
    qps = [[0, calm], [0.001, rate], [FLOOD_S, rate], [FLOOD_S + 0.001, calm]]
    shape = vars(arguments) | {"seed": seed, "seconds": FLOOD_S + AFTER_S, "qps": qps}
    (workload := folder / "workload.toml").write_text(WORKLOAD.format(**shape))
    command = [TAILCUT, "bench", workload, "--json", *flags]
    command += ["--client=tailcut"] * arguments.proxy
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as bench:
        bench.stderr.readline()
        while not nodes(bench.pid, "proxy" if arguments.proxy else "--deadline-ms=60"):
            assert bench.poll() is None, bench.stderr.read()
            time.sleep(0.1)
        time.sleep(1.5)
        cores = list(CORES)
        for pid in [*nodes(bench.pid, "frontend"), *nodes(bench.pid, "proxy"), bench.pid]:
            pin(pid, [cores.pop()])
        pin("self", [cores.pop()])
        for pid in nodes(bench.pid, "server"):
            pin(pid, cores)
        [door] = nodes(bench.pid, "proxy" if arguments.proxy else "frontend")
        probes = probe(door, FLOOD_S + 1)
        time.sleep(AFTER_S)
        # The checker should have all cores again.
        for pid in ("self", bench.pid):
            pin(pid, CORES)
        output, errors = bench.communicate()
    assert output, errors
    report = json.loads(output)
    flood, after = report["seconds"][:FLOOD_S], report["seconds"][FLOOD_S:]
    return {
        "rate": rate,
        "seed": seed,
        "answered": [it["exact"] + it["reconstructed"] for it in flood],
        "refused_in_time": sum(it["refused"] for it in flood) // FLOOD_S,
        "missed_after": [it["refused"] + it["late"] + it["broken"] for it in after],
        "late_answers": [it["late_answers"] for it in report["seconds"]],
        "probes_answered": len(probes),
        "probes_late_by_ms": [round(ms - 60, 1) for ms in probes if ms > 60],
        "mb": [round(report[f"{role}_rss_mb"]) for role in ("frontend", "proxy")],
        "violations": report["violations"],
        "generator_lag_ms": round(report["generator_lag_p999_ms"], 1),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0], allow_abbrev=False)
    parser.add_argument("rates", type=int, nargs="+", metavar="RATE", help="queries a second")
    parser.add_argument("--calm", type=int, default=10_000, help="the rate before and after")
    # Counts the proxy in. Off, to measure a frontend alone. Use it if your clients have one. It
    # changes what is measured, and gains no speed (journal 102).
    parser.add_argument("--proxy", action="store_true", help="send through `tailcut proxy`")
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--lanes", type=int, default=16)
    parser.add_argument("--median-ms", type=float, default=0)
    arguments, for_bench = parser.parse_known_args()
    for rate in arguments.rates:
        with tempfile.TemporaryDirectory() as folder:
            print(json.dumps(run(rate, arguments, for_bench, Path(folder))), flush=True)


if __name__ == "__main__":
    main()
