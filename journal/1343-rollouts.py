"""What a rollout costs three one-core servers at 80% busy, and how long a rollback takes.

PYTHONPATH=harness taskset -c A,B,C,D python journal/1343-rollouts.py MODEL.onnx PHOTOS PROGRAM
"""

import json
import os
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle
from pathlib import Path

from monitoring import metric
from nodes import ANY_PORT, Node, Nodes

MODEL, PHOTOS, PROGRAM = sys.argv[1:]
*SERVER_CORES, OTHER = sorted(os.sched_getaffinity(0))
photos = cycle([it.read_bytes() for it in Path(PHOTOS).iterdir()])
record: list[tuple[float, bool]] = []
traffic: dict[str, float] = {"qps": 15, "timeout_s": 1}


def ask(photo: bytes) -> None:
    row = len(photo).to_bytes(4, "little") + photo
    tensor = {"name": input_name, "shape": [1], "datatype": "BYTES"}
    tensor["parameters"] = {"binary_data_size": len(row)}
    parameters = {"timeout": round(1e6 * traffic["timeout_s"])}
    head = json.dumps({"inputs": [tensor], "parameters": parameters}).encode()
    headers, sent = {"Inference-Header-Content-Length": str(len(head))}, time.monotonic()
    try:
        urllib.request.urlopen(urllib.request.Request(f"{url}/infer", head + row, headers)).read()
        record.append((sent, False))
    except urllib.error.HTTPError:
        record.append((sent, True))


def keep_asking() -> None:
    with ThreadPoolExecutor(64) as pool:
        while qps := traffic["qps"]:
            pool.submit(ask, next(photos))
            time.sleep(1 / qps)


def missed(start: float, end: float) -> float:
    within = [is_missed for sent, is_missed in record if start <= sent < end]
    return sum(within) / len(within)


def watch(name: str, action: Callable[[], None]) -> None:
    start = time.monotonic()
    action()
    took = time.monotonic() - start
    worst = max(missed(start + it, start + it + 5) for it in range(max(1, int(took) - 3)))
    whole = missed(start, start + took)
    print(f"{name}: {took:.1f} s, {whole:.2%} missed, {worst:.2%} in the worst 5 s", flush=True)


with tempfile.TemporaryDirectory() as folder, Nodes(Path(folder)) as nodes:

    def rollout(*order: str) -> None:
        assert nodes.start("rollout", *order, program=PROGRAM).process.wait() == 0

    def start_server(core: int) -> Node:
        os.sched_setaffinity(0, {core})
        flags = [f"--listen={ANY_PORT}", f"--cache={folder}/{core}", f"--rack={core}"]
        server = nodes.start("server", *flags, program=PROGRAM)
        os.sched_setaffinity(0, {OTHER})
        return server

    for version in "12":
        nodes.run("deploy", MODEL, "--name=m", f"--version={version}", program=PROGRAM)
    servers = [start_server(core) for core in SERVER_CORES]
    pages = [server.ready()["metrics"] for server in servers]
    flags = [f"--http={ANY_PORT}", f"--grpc={ANY_PORT}", "--deadline-ms=1000"]
    http = nodes.start("frontend", *flags, program=PROGRAM).ready()["http"]
    url = f"http://{http}/v2/models/m"
    input_name = json.load(urllib.request.urlopen(url))["inputs"][0]["name"]
    threading.Thread(target=keep_asking).start()
    nodes.callback(traffic.update, qps=0)
    time.sleep(4)
    total, jobs = (
        sum(metric(page, f"tailcut_server_run_seconds_{it}") for page in pages)
        for it in ("sum", "count")
    )
    print(f"a job takes {1e3 * total / jobs:.0f} ms")
    traffic.update(qps=0.8 * len(pages) * jobs / total, timeout_s=2.3 * total / jobs)
    time.sleep(2)
    watch("no order", lambda: time.sleep(8))
    watch("rollout", lambda: rollout("start", "2", "--hold-s=2"))
    traffic.update(qps=traffic["qps"] * 2.5, timeout_s=0.4)
    time.sleep(4)
    watch("rollback soon after, in overload", lambda: rollout("rollback"))

    busy, traffic["qps"] = traffic["qps"], 1
    rollout("start", "2", "--hold-s=0")
    for server in servers:
        server.process.terminate()
    began = time.monotonic()
    assert all(server.ready() for server in [start_server(core) for core in SERVER_CORES])
    print(f"a start and its load: {time.monotonic() - began:.1f} s")
    traffic["qps"] = busy
    time.sleep(3)
    watch("rollback after a restart, in overload", lambda: rollout("rollback"))
