"""Starts real fleets with `tailcut up`, and knows what they should answer."""

import gzip
import hashlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import time
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import onnxruntime

from processes import signal_all

ROOT = Path(__file__).parent.parent
TAILCUT = os.environ.get("TAILCUT", str(ROOT / ".venv/bin/tailcut"))
DEMO_BUNDLE = ROOT / "demo/bundles/1"
SECOND = DEMO_BUNDLE.with_name("2")
PATIENCE_S = 60

WORKLOAD = """
seed = 1
duration_s = 60
deadline_ms = {deadline_ms}

[fleet]
servers = {servers}
spare = 0.25
frontends = {frontends}
racks = {racks}

[service]
lanes = {lanes}
median_ms = {median_ms}
sigma = 0.01
parity_cost = 1

[traffic]
qps = [[0, 10]]
"""


@dataclass
class Fleet:
    """A running fleet. `http` and `grpc` are its first frontend's addresses."""

    state: Path
    description: dict

    @property
    def http(self) -> str:
        return self.description["frontends"][0]["http"]

    @property
    def grpc(self) -> str:
        return self.description["frontends"][0]["grpc"]

    def pids(self, role: str) -> list[int]:
        """The process ids of the "servers" or the "frontends"."""
        return [node["pid"] for node in self.description[role]]


@contextmanager
def running_fleet(
    folder: Path,
    *,
    policy="auto",
    bundle=DEMO_BUNDLE,
    deadline_ms=20_000,
    median_ms=1,
    servers=4,
    frontends=1,
    racks=5,
    lanes=16,
    **settings,
):
    """Runs `tailcut up`. Further `settings` are the frontend's flags, such as `max_batch=8`."""
    workload, state = folder / "workload.toml", folder / "state"
    workload.write_text(
        WORKLOAD.format(
            deadline_ms=deadline_ms,
            median_ms=median_ms,
            servers=servers,
            frontends=frontends,
            racks=racks,
            lanes=lanes,
        )
    )
    flags = {f"TAILCUT_{name.upper()}": str(value) for name, value in settings.items()}
    arguments = ["--policy", policy] + (["--bundle", bundle] if bundle else [])
    with fleet_up(workload, state, *arguments, flags=flags) as fleet:
        yield fleet


@contextmanager
def fleet_up(workload: Path, state: Path, *arguments, flags=None, stderr=None):
    """Runs `tailcut up` on a workload file. `flags` are added to its environment."""
    command = [TAILCUT, "up", workload, "--state", state, *arguments]
    environment = os.environ | (flags or {})
    with subprocess.Popen(command, cwd=ROOT, env=environment, stderr=stderr) as up:
        try:
            ready = state / "fleet.json"
            wait_until(lambda: ready.exists() or up.poll() is not None, "the fleet to start")
            assert up.poll() is None, "`tailcut up` failed"
            yield Fleet(state, json.loads(ready.read_text()))
        finally:
            up.terminate()


@contextmanager
def frozen(*pids: int):
    for pid in pids:
        signal_all(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            signal_all(pid, signal.SIGCONT)


def wait_until(condition, what: str):
    """Returns the first true value of `condition()`."""
    give_up = time.monotonic() + PATIENCE_S
    while not (value := condition()):
        assert time.monotonic() < give_up, f"waited {PATIENCE_S} s for {what}"
        time.sleep(0.02)
    return value


def copy_of(bundle: Path, folder: Path, **changes) -> Path:
    """A copy with `changes` to its manifest, which also names its files as they now are."""
    shutil.copytree(bundle, folder)
    rewrite_manifest(folder, **changes)
    return folder


def rewrite_manifest(folder: Path, **changes):
    manifest = json.loads((folder / "manifest.json").read_text()) | changes
    for name in manifest["files"]:
        manifest["files"][name] = hashlib.sha256((folder / name).read_bytes()).hexdigest()
    (folder / "manifest.json").write_text(json.dumps(manifest))


def free_ports(count: int) -> list[str]:
    """From below the range that Linux gives to outgoing connections, which could take one first."""
    ports: set[str] = set()
    while len(ports) < count:
        port = random.randrange(10_000, 20_000)
        with suppress(OSError), socket.create_server(("127.0.0.1", port)):
            ports.add(str(port))
    return list(ports)


def digest_of(bundle: Path) -> str:
    return hashlib.sha256((bundle / "manifest.json").read_bytes()).hexdigest()


def sample_images() -> np.ndarray:
    idx = gzip.decompress((ROOT / "demo/images/t10k-images-idx3-ubyte.gz").read_bytes())
    return np.frombuffer(idx, np.uint8, offset=16).reshape(-1, 1, 28, 28)


class Oracle:
    """A bundle's model, run by Python's onnxruntime with none of our code in between."""

    def __init__(self, bundle: Path):
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads = 1
        self.session = onnxruntime.InferenceSession(bundle / "model.onnx", options)

    def scores(self, batch: np.ndarray) -> np.ndarray:
        return self.session.run(None, {self.session.get_inputs()[0].name: batch})[0]

    def check_exact(self, batch: np.ndarray, scores):
        expected = self.scores(batch)
        np.testing.assert_allclose(np.reshape(scores, expected.shape), expected, rtol=0, atol=1e-4)
