"""A job's time and CPU beside the bare runtime's, in short turns on one core.

PYTHONPATH=harness taskset -c A,B python journal/1341-overhead.py MODEL SECONDS PROGRAM...

The servers may also use any cores after the first two.
"""

import json
import os
import sys
import tempfile
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import numpy as np
import onnxruntime

from nodes import ANY_PORT, Nodes
from processes import cpu_s, named

TURN_S = 0.02
MODEL, SECONDS, *PROGRAMS = sys.argv[1:]
OURS, OTHER, *SPARE = sorted(os.sched_getaffinity(0))


def get(url: str, body: bytes | None = None, **headers: str) -> bytes:
    return bytes(
        urllib.request.urlopen(urllib.request.Request(f"http://{url}", body, headers)).read()
    )


class Served:
    def __init__(self, nodes: Nodes, program: str):
        nodes.run("deploy", MODEL, program=program)
        [self.manifest] = nodes.folder.glob("store/bundles/*/manifest.json")
        os.sched_setaffinity(0, {OURS, *SPARE})
        server = nodes.start("server", f"--listen={ANY_PORT}", "--lanes=1", program=program)
        os.sched_setaffinity(0, {OTHER})
        flags = [f"--http={ANY_PORT}", f"--grpc={ANY_PORT}", "--deadline-ms=20000"]
        self.metrics, self.pid = server.ready()["metrics"], server.process.pid
        print(f"{program} (pid {self.pid}) loaded in {self.other_cpu_s():.2f} s of CPU", flush=True)
        self.http = nodes.start("frontend", "--policy=plain", *flags, program=program).ready()[
            "http"
        ]
        manifest = json.loads(self.manifest.read_text())
        self.name, self.spec = manifest["model"], manifest["input"]
        mean, std = (np.array(self.spec[it], np.float32)[:, None, None] for it in ("mean", "std"))
        self.row = (np.float32(np.random.randint(256, size=(1, *self.spec["shape"]))) - mean) / std

    def counts(self) -> np.ndarray:
        lines = get(f"{self.metrics}/metrics").decode().splitlines()
        ran = next(it for it in lines if it.startswith("tailcut_server_run_seconds_sum"))
        return np.array([float(ran.split()[-1]), self.job_cpu_s()])

    def job_cpu_s(self) -> float:
        nanoseconds = 0
        for thread in Path(f"/proc/{self.pid}/task").iterdir():
            with suppress(OSError):
                if (thread / "comm").read_text().startswith(("worker", "serving", "seal")):
                    nanoseconds += int((thread / "schedstat").read_text().split()[0])
        workers = [it for it in named("worker", self.pid) if not os.sched_getscheduler(it)]
        return nanoseconds / 1e9 + sum(map(cpu_s, workers))

    def other_cpu_s(self) -> float:
        """That is mostly self-checks, which go by the clock and not by the jobs."""
        return cpu_s(self.pid) - self.job_cpu_s()

    def run(self) -> None:
        tensor = {"name": self.spec["name"], "shape": self.row.shape, "datatype": "FP32"}
        head = json.dumps(
            {"inputs": [tensor | {"parameters": {"binary_data_size": self.row.nbytes}}]}
        )
        get(
            f"{self.http}/v2/models/{self.name}/infer",
            head.encode() + self.row.tobytes(),
            **{
                "Inference-Header-Content-Length": str(len(head)),
                "Content-Type": "application/octet-stream",
            },
        )


def turn(run: Callable[[], object], counts: Callable[[], np.ndarray]) -> np.ndarray:
    run()
    before, end, jobs = counts(), time.monotonic() + TURN_S, 0
    while time.monotonic() < end:
        run()
        jobs += 1
    return np.asarray(1e3 * (counts() - before) / jobs)


with tempfile.TemporaryDirectory() as folder, Nodes(Path(folder)) as stack:
    fleets = (stack.enter_context(Nodes(Path(tempfile.mkdtemp(dir=folder)))) for _ in PROGRAMS)
    served = {program: Served(next(fleets), program) for program in PROGRAMS}
    first, options = served[PROGRAMS[0]], onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    bare = onnxruntime.InferenceSession(first.manifest.with_name("model.onnx"), options)
    time.sleep(1)
    before = {program: server.other_cpu_s() for program, server in served.items()}
    turns, end = defaultdict(list), time.monotonic() + float(SECONDS)
    while time.monotonic() < end:
        os.sched_setaffinity(0, {OURS})
        turns["bare"].append(
            turn(
                lambda: bare.run(None, {first.spec["name"]: first.row}),
                lambda: np.array([time.monotonic(), time.thread_time()]),
            )
        )
        os.sched_setaffinity(0, {OTHER})
        for program, server in served.items():
            turns[program].append(turn(server.run, server.counts))
    for name, ours in turns.items():
        (ms, cpu_ms), (job, cpu) = np.median(ours, 0), np.median(np.divide(ours, turns["bare"]), 0)
        print(
            f"{name}: a job {ms:.2f} ms, {job:.3f} times; its CPU {cpu_ms:.2f} ms, {cpu:.3f} times"
        )
    for program, server in served.items():
        share = (server.other_cpu_s() - before[program]) / float(SECONDS)
        print(f"{program}: its other threads took {share:.1%} of a core")
