"""What each transport costs a frontend, and what photos cost the queries beside them.

Needs `make test` to have run, h2load (Debian: nghttp2-client) and at least four cores:

    PYTHONPATH=harness .venv/bin/python benchmarks/edge.py
"""

import json
import os
import struct
import subprocess
import tempfile
from pathlib import Path

import numpy as np
from gauges import cpu_s, pin
from PIL import Image
from tritonclient.grpc import service_pb2

from clients import INFER, good_traffic, json_request
from fleets import DEMO_BUNDLE, Oracle, running_fleet, sample_images

RUNS = 3
SECONDS = 3


def requests(fleet, folder: Path, image: np.ndarray) -> dict[str, list]:
    """h2load's arguments for each kind of request."""
    tensor = {"name": "image", "datatype": "UINT8", "shape": image.shape}
    head = json.dumps(
        {
            "inputs": [tensor | {"parameters": {"binary_data_size": image.size}}],
            "parameters": {"binary_data_output": True},
        }
    ).encode()
    message = service_pb2.ModelInferRequest(
        model_name="fashion", inputs=[tensor], raw_input_contents=[image.tobytes()]
    ).SerializeToString()
    (folder / "binary").write_bytes(head + image.tobytes())
    (folder / "json").write_text(json.dumps(json_request(image)))
    (folder / "grpc").write_bytes(struct.pack(">BI", 0, len(message)) + message)
    noise = np.random.default_rng().integers(0, 256, (750, 1000, 3), np.uint8)
    Image.fromarray(noise).resize((4000, 3000)).save(folder / "photo", "JPEG")

    http, grpc = f"http://{fleet.http}", f"http://{fleet.grpc}"
    arguments = {
        "binary": ["--h1", f"-Hinference-header-content-length: {len(head)}", http + INFER],
        "json": ["--h1", http + INFER],
        "grpc": [
            "-Hcontent-type: application/grpc",
            f"{grpc}/inference.GRPCInferenceService/ModelInfer",
        ],
        "photo": ["--h1", f"{http}/classify"],
    }
    return {kind: ["--data", folder / kind, *rest] for kind, rest in arguments.items()}


class Load:
    """One run of h2load."""

    def __init__(self, log: Path, *arguments):
        self.log = log
        log.unlink(missing_ok=True)
        command = ["h2load", f"--duration={SECONDS}", f"--log-file={log}", *arguments]
        self.process = subprocess.Popen(command, stdout=subprocess.DEVNULL)

    def latencies_ms(self) -> np.ndarray:
        assert self.process.wait() == 0
        _, statuses, microseconds = np.loadtxt(self.log, ndmin=2).T
        assert (statuses == 200).all(), np.unique(statuses)
        return microseconds / 1000


def give_own_core(frontend: int, others: list[int]):
    own, *rest = sorted(os.sched_getaffinity(0))
    pin(frontend, [own])
    for pid in others:
        pin(pid, rest)


def measure(fleet, folder: Path, images: np.ndarray):
    [frontend], log = fleet.pids("frontends"), folder / "log"
    give_own_core(frontend, [os.getpid(), *fleet.pids("servers")])
    kinds = requests(fleet, folder, images[:1])

    for kind in ("binary", "json", "grpc"):
        for _ in range(RUNS):
            before = cpu_s([frontend])
            count = len(Load(log, "--clients=64", *kinds[kind]).latencies_ms())
            cost = (cpu_s([frontend]) - before) / count * 1e6
            print(f"{kind:8}{count / SECONDS:8.0f} queries/s{cost:6.1f} us of CPU each")

    for flood in [False, True] * RUNS:
        # h2load looks only at statuses, so answers are checked on the side.
        with good_traffic(fleet, images, Oracle(DEMO_BUNDLE)):
            photos = [Load(folder / "photo-log", "--clients=2", *kinds["photo"])] if flood else []
            beside = Load(log, "--clients=4", "--rps=250", *kinds["binary"]).latencies_ms()
            rate = sum(len(load.latencies_ms()) for load in photos) / SECONDS
        p99, p999 = np.percentile(beside, [99, 99.9])
        print(f"beside {rate:.1f} photos/s: p99 {p99:.1f} ms, p99.9 {p999:.1f} ms")


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as folder,
        running_fleet(Path(folder), policy="plain", median_ms=0) as fleet,
    ):
        measure(fleet, Path(folder), sample_images())
