"""What a rollout costs one-core servers that are 80% busy, with a deadline of 2.3 jobs and 6 ms.

PYTHONPATH=harness taskset -c CORES python journal/1461-rollouts.py MODEL.onnx PHOTOS PROGRAM

One core in five is for the frontend and the client. Photos come evenly.
"""

import json
import os
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle
from pathlib import Path

import numpy as np

from monitoring import metric
from nodes import ANY_PORT, Node, Nodes

MODEL, PHOTOS, PROGRAM = sys.argv[1:]
CORES = sorted(os.sched_getaffinity(0))
SERVER_CORES, OTHERS = CORES[: -len(CORES) // 5], CORES[-len(CORES) // 5 :]
photos = cycle([it.read_bytes() for it in Path(PHOTOS).iterdir() if it.stat().st_size < 200_000])
record: list[tuple[float, str]] = []
traffic = {"qps": 5.0 * len(SERVER_CORES), "timeout_s": 1.0}


def ask(photo: bytes) -> None:
    query = f"{url}/classify?timeout={round(1e6 * traffic['timeout_s'])}"
    sent = time.monotonic()
    try:
        urllib.request.urlopen(urllib.request.Request(query, photo)).read()
        record.append((sent, ""))
    except urllib.error.HTTPError as error:
        record.append((sent, json.load(error)["reason"]))


def keep_asking() -> None:
    with ThreadPoolExecutor(128) as pool:
        due = time.monotonic()
        while qps := traffic["qps"]:
            pool.submit(ask, next(photos))
            due += 1 / qps
            time.sleep(max(0, due - time.monotonic()))


def job_totals() -> np.ndarray:
    names = [f"tailcut_server_run_seconds_{it}" for it in ("sum", "count")]
    return np.array([sum(metric(page, name) for page in pages) for name in names])


def watch(name: str, seconds: float = 0, order: tuple[str, ...] = ()) -> float:
    """Returns a job's mean time."""
    start, before = time.monotonic(), job_totals()
    time.sleep(seconds)
    assert not order or nodes.start(*order, program=PROGRAM).process.wait() == 0
    took, (total, jobs) = time.monotonic() - start, job_totals() - before
    time.sleep(0.5)
    seen = [(int(sent - start), why) for sent, why in record if start <= sent < start + took]
    fives = [[why for at, why in seen if 0 <= at - it < 5] for it in range(max(1, int(took) - 3))]
    worst = max(np.mean([bool(why) for why in five]) for five in fives)
    misses = [(at, why) for at, why in seen if why]
    print(
        f"{name}: {took:.0f} s, a job {1e3 * total / jobs:.1f} ms, {len(misses)} of {len(seen)}",
        f"missed, {worst:.2%} in the worst 5 s, by second {dict(Counter(at for at, _ in misses))}",
        flush=True,
    )
    return float(total / jobs)


with tempfile.TemporaryDirectory() as folder, Nodes(Path(folder)) as nodes:

    def start_server(core: int) -> Node:
        os.sched_setaffinity(0, {core})
        flags = [f"--listen={ANY_PORT}", f"--cache={folder}/{core}", f"--rack={core}"]
        server = nodes.start("server", *flags, program=PROGRAM)
        os.sched_setaffinity(0, OTHERS)
        return server

    for version in "12":
        nodes.run(
            "deploy",
            MODEL,
            "--name=m",
            f"--version={version}",
            "--mean=127",
            "--std=128",
            "--resize=crop",
            program=PROGRAM,
        )
    pages = [server.ready()["metrics"] for server in [start_server(it) for it in SERVER_CORES]]
    flags = [f"--http={ANY_PORT}", f"--grpc={ANY_PORT}", "--deadline-ms=1000"]
    url = f"http://{nodes.start('frontend', *flags, program=PROGRAM).ready()['http']}/v2/models/m"
    threading.Thread(target=keep_asking).start()
    nodes.callback(traffic.update, qps=0)
    for _ in range(3):
        job_s = watch("warming up", 2)
        traffic.update(qps=0.8 * len(pages) / job_s, timeout_s=2.3 * job_s + 0.006)
    watch("no order", 12)
    watch("rollout", order=("rollout", "start", "2", "--hold-s=5"))
    watch("afterwards", 6)
