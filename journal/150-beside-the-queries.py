"""What checks and loads cost a one-lane server that is nearly always busy, on a core of its own.

    PYTHONPATH=harness .venv/bin/python journal/150-beside-the-queries.py BUNDLE CORE SECONDS

Each query comes shortly after the answer to the last, so that any wait is the server's own doing.
It is judged against the 40 around it, as a shared machine's speed drifts. After SECONDS the server
loads a second version under the same traffic.
"""

import json
import os
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import numpy as np

from clients import request
from fleets import ROOT, copy_of
from monitoring import metric
from nodes import Nodes

GAP_S = 0.001
PHOTO = (ROOT / "demo/photo.jpg").read_bytes()
bundle, core, seconds = Path(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3])


def waited_for_the_core_ms() -> float:
    """By the kernel's count, which a busy host does not disturb."""
    for thread in Path(f"/proc/{server.process.pid}/task").iterdir():
        with suppress(OSError):
            if (thread / "comm").read_text().startswith("worker"):
                return int((thread / "schedstat").read_text().split()[1]) / 1e6
    return 0


def play(goes_on) -> dict:
    began, ran, ms = time.monotonic(), metric(metrics, "tailcut_server_run_seconds_sum"), []
    waits = [waited_for_the_core_ms()]
    while goes_on():
        sent = time.monotonic()
        assert request(fleet, "/classify", PHOTO)[0] == 200
        ms.append(1e3 * (time.monotonic() - sent))
        waits.append(waited_for_the_core_ms())
        time.sleep(GAP_S)
    took, ran = time.monotonic() - began, metric(metrics, "tailcut_server_run_seconds_sum") - ran
    over = np.array([it - np.median(ms[max(0, i - 20) : i + 20]) for i, it in enumerate(ms)])
    return {
        "seconds": round(took, 1),
        "queries": len(ms),
        "busy": round(ran / took, 2),
        "p50": round(np.median(ms), 1),
        "held up 10 ms": int((over > 10).sum()),
        "longest wait for the core": round(np.diff(waits).max(), 1),
        "most": round(over.max(), 1),
    }


with tempfile.TemporaryDirectory() as folder, Nodes(Path(folder)) as nodes:
    nodes.run("deploy", bundle)
    nodes.run("deploy", copy_of(bundle, Path(folder, "2"), version="2"))
    ours = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {core})
    server = nodes.start("server", "--listen=127.0.0.1:0", "--lanes=1")
    os.sched_setaffinity(0, ours)
    metrics, fleet = server.ready()["metrics"], nodes.frontend()
    megabytes = round(metric(metrics, "process_resident_memory_bytes") / 2**20)

    end = time.monotonic() + seconds
    serving = play(lambda: time.monotonic() < end)
    nodes.run("rollout", "start", "2", "--manual", "--canary=0", "--detach")
    loading = play(lambda: "loaded version 2" not in server.log.read_text())
    print(json.dumps({"MB": megabytes, "serving": serving, "loading": loading}))
