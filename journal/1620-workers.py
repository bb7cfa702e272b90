"""An idle server's CPU, and what a query loses if it must stop a job or gets a fresh worker.

PYTHONPATH=harness python journal/1620-workers.py PHOTO BUNDLE...

The last bundle takes the queries.
"""

import os
import signal
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from monitoring import metric
from nodes import Nodes
from processes import cpu_s, named

PHOTO, *BUNDLES = sys.argv[1:]
IDLE_S = 120


def ask(options: str = "") -> float:
    url, began = f"http://{http}/classify?exact_only=true{options}", time.monotonic()
    urllib.request.urlopen(url, Path(PHOTO).read_bytes()).read()
    return 1e3 * (time.monotonic() - began)


def ask_over_a_job() -> float:
    background = pool.submit(ask, "&priority=background")
    time.sleep(0.005)
    took = ask()
    background.result()
    return took


def ask_a_fresh_worker() -> float:
    for pid in named("worker", named("loader", server.process.pid)[0]):
        os.kill(pid, signal.SIGKILL)
    time.sleep(0.1)
    took = ask()
    for _ in range(3):
        ask_over_a_job()
    return took


with (
    tempfile.TemporaryDirectory() as folder,
    Nodes(Path(folder)) as nodes,
    ThreadPoolExecutor() as pool,
):
    nodes.run("deploy", BUNDLES[-1])
    server = nodes.server(lanes=1)
    metrics, http = server.ready()["metrics"], nodes.frontend(policy="resend").http
    for way in ask_over_a_job, ask_a_fresh_worker:
        usual, other = np.transpose([(ask(), way()) for _ in range(50)])
        more = np.percentile(other - usual, [50, 90]).round(2)
        print(f"{way.__name__}: {more} ms more than {np.median(usual):.1f} (median, 9 in 10)")
        print(metric(metrics, "tailcut_server_dropped_jobs_total", reason="cancelled"), "stopped")

    server.process.terminate()
    for bundle in BUNDLES[:-1]:
        nodes.run("deploy", bundle)
    (server := nodes.server(lanes=4)).ready()
    before = cpu_s(server.process.pid)
    time.sleep(IDLE_S)
    print(f"idle: {(cpu_s(server.process.pid) - before) / IDLE_S:.2%} of a core")
