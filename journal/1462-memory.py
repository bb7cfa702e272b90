"""A server's memory with six busy lanes, beside the bare runtime's, and its peak in a rollout.

PYTHONPATH=harness python journal/1462-memory.py MODEL PHOTO PROGRAM

MODEL is whatever `deploy` takes, and must have its recipe for photos. It needs six cores.
"""

import json
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Thread

import numpy as np
import onnxruntime

from nodes import ANY_PORT, Nodes
from processes import cpu_s, memory_mb

MODEL, PHOTO, PROGRAM = sys.argv[1:]
LANES, JOBS = 6, 24


def megabytes(pid: int | str, field: str) -> int:
    status = Path(f"/proc/{pid}/status").read_text()
    return round(int(status.split(f"{field}:")[1].split()[0]) * 1024 / 1e6)


def ask(_: int) -> None:
    url = f"http://{http}/classify?timeout=20000000"
    urllib.request.urlopen(urllib.request.Request(url, Path(PHOTO).read_bytes())).read()


def report(when: str) -> None:
    list(pool.map(ask, range(JOBS)))
    time.sleep(5)
    pid = server.process.pid
    print(f"{when}: {memory_mb(pid):.0f} MB, at most {max(samples):.0f}; {cpu_s(pid)=:.1f}")


def sample() -> None:
    while server.process.poll() is None:
        samples.append(memory_mb(server.process.pid))
        time.sleep(0.01)


with (
    tempfile.TemporaryDirectory() as folder,
    Nodes(Path(folder)) as nodes,
    ThreadPoolExecutor(LANES) as pool,
):
    nodes.run("deploy", MODEL, "--name=m", "--version=1", program=PROGRAM)
    [path] = nodes.folder.glob("store/bundles/*/model.onnx")
    server = nodes.start("server", f"--listen={ANY_PORT}", f"--lanes={LANES}", program=PROGRAM)
    samples: list[float] = []
    Thread(target=sample, daemon=True).start()
    server.ready()
    flags = [f"--http={ANY_PORT}", f"--grpc={ANY_PORT}", "--deadline-ms=20000"]
    http = nodes.start("frontend", *flags, program=PROGRAM).ready()["http"]
    report("serving")
    for version in "23":
        nodes.run("deploy", MODEL, "--name=m", f"--version={version}", program=PROGRAM)
        nodes.run("rollout", "start", version, "--hold-s=0", program=PROGRAM)
        report(f"after the rollout of {version}")

    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    bare = onnxruntime.InferenceSession(path, options)
    spec = json.loads(path.with_name("manifest.json").read_text())["input"]
    row = {spec["name"]: np.zeros((1, *spec["shape"]), np.float32)}
    list(pool.map(lambda _: bare.run(None, row), range(JOBS)))
    print(f"bare: {megabytes('self', 'VmRSS')} MB; the file has {path.stat().st_size / 1e6:.0f}")
