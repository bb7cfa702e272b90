"""Frontends at Kestrel's 600 queries a second share one core, whose host takes a quarter of it.

Results are in journal/162. Each count is a run of `tailcut bench`, so every answer is checked.
Needs `make build`, six cores, and root for the thief's priority:

    PYTHONPATH=harness .venv/bin/python benchmarks/starved_host.py FRONTENDS...
"""

import json
import os
import random
import subprocess
import sys
import time

from cost import TAILCUT, nodes
from gauges import pin

WARMUP_S, SECONDS = 4, 8
SHOWN = "seed missed refused late late_answers work frontend_cpu_us violations"


def steal(core: int, seconds: float):
    """As a hypervisor does: whatever runs there stops, for a millisecond at a time on average."""
    os.sched_setaffinity(0, [core])
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    end = time.monotonic() + seconds
    while (now := time.monotonic()) < end:
        until = now + random.expovariate(1000)
        while time.monotonic() < until:
            pass
        time.sleep(random.expovariate(1000 / 3))


def run(count: int) -> dict:
    changes = {"warmup_s": WARMUP_S, "duration_s": SECONDS}
    changes |= {"fleet.frontends": count, "fleet.servers": 3 * count}
    changes |= {"traffic.qps": [[0, 600 * count]], "seed": random.getrandbits(24)}
    command = [TAILCUT, "bench", "workloads/slice.toml", "--json"]
    command += [f"--set={key}={value}" for key, value in changes.items()]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as bench:
        bench.stderr.readline()
        while len(frontends := nodes(bench.pid, "frontend")) < count:
            assert bench.poll() is None, bench.stderr.read()
            time.sleep(0.1)
        time.sleep(1.5)
        *others, core = sorted(os.sched_getaffinity(0))
        for pid in [bench.pid, *nodes(bench.pid, "server"), *frontends]:
            pin(pid, [core] if pid in frontends else others)
        time.sleep(WARMUP_S - 2)
        if not (thief := os.fork()):
            steal(core, SECONDS + 1)
            os._exit(0)
        output, errors = bench.communicate()
        os.waitpid(thief, 0)
    assert output, errors
    report = json.loads(output)
    return {"frontends": count} | {key: report[key] for key in SHOWN.split()}


if __name__ == "__main__":
    for count in sys.argv[1:]:
        print(json.dumps(run(int(count))), flush=True)
