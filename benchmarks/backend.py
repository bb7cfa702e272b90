"""What a backend adds to a query, whether a frozen one is covered, and what the probes notice.

Needs `make test` to have run:

    PYTHONPATH=harness .venv/bin/python benchmarks/backend.py
"""

import json
import signal
import statistics
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import onnx
from onnx import numpy_helper
from stage import judge, playing

from backends import MlServer, Triton
from fleets import DEMO_BUNDLE, Oracle, sample_images, wait_until
from nodes import Nodes
from tailcut.client import Client

IMAGES = sample_images()


@contextmanager
def deployed():
    with tempfile.TemporaryDirectory() as folder, Nodes(Path(folder)) as nodes:
        nodes.run("deploy", DEMO_BUNDLE)
        yield nodes


def triton(nodes, name="triton") -> tuple[Triton, list[str]]:
    backend = nodes.enter_context(Triton(nodes.folder / name))
    backend.start()
    return backend, [f"--backend={backend.url}", "--backend-upload"]


def mlserver(nodes, model=DEMO_BUNDLE / "model.onnx") -> tuple[MlServer, list[str]]:
    backend = nodes.enter_context(MlServer(nodes.folder / "mlserver"))
    backend.put("model", "1", model)
    backend.put("parity", "1", DEMO_BUNDLE / "parity.onnx")
    backend.start()
    return backend, [f"--backend={backend.url}", "--backend-model=model", "--backend-parity=parity"]


def round_trip(start_backend) -> dict:
    """One query at a time, from the Python client and back."""
    with deployed() as nodes:
        nodes.server(*(start_backend(nodes)[1] if start_backend else [])).ready()
        record = []
        with Client(nodes.frontend().http, "fashion", deadline=5) as client:
            for index, image in enumerate(IMAGES):
                start = time.monotonic()
                answer = client.infer(image[None])
                record.append((index, time.monotonic() - start, answer))
    assert judge(record, IMAGES, 5)["exact"] == len(IMAGES)
    return {"median_ms": round(statistics.median(took for _, took, _ in record) * 1e3, 2)}


def frozen_backends(policy: str) -> dict:
    """Six servers of 32 ms at 500 queries a second. Each second one Triton freezes for 200 ms."""
    with deployed() as nodes:
        backends = [triton(nodes, f"triton-{index}") for index in range(6)]
        delay = ["--inject-median-ms=32", "--inject-sigma=0.1"]
        servers = [nodes.server(*flags, *delay, f"--rack={b.port}") for b, flags in backends]
        for server in servers:
            server.ready()
        address = nodes.frontend(policy=policy, deadline_ms=60).http
        events = [
            (second + offset, backends[second % 6][0].process.pid, number)
            for second in range(12)
            for offset, number in [(0.4, signal.SIGSTOP), (0.6, signal.SIGCONT)]
        ]
        record, start = [], time.monotonic() + 2

        def note(index, due, call):
            if due >= start:
                answer = None if call.exception() else call.result()
                record.append((index, time.monotonic() - due, answer))

        with playing(events, start), Client(address, "fashion") as client:
            for number, due in enumerate(np.arange(start - 2, start + 12, 1 / 500)):
                time.sleep(max(0, due - time.monotonic()))
                call = client.submit(IMAGES[(index := number % len(IMAGES))][None], since=due)
                call.add_done_callback(lambda call, i=index, due=due: note(i, due, call))
    return judge(record, IMAGES, 0.06)


def changed_weights(share: float) -> dict:
    """Moves each weight at random by about `share` of itself."""
    model, noise = onnx.load(DEMO_BUNDLE / "model.onnx"), np.random.default_rng()
    for tensor in model.graph.initializer:
        if (weights := numpy_helper.to_array(tensor)).dtype == np.float32:
            moved = weights * noise.normal(1, share, weights.shape)
            tensor.CopyFrom(numpy_helper.from_array(np.asarray(moved, np.float32), tensor.name))
    with deployed() as nodes:
        onnx.save(model, nodes.folder / "model.onnx")
        log = nodes.server(*mlserver(nodes, nodes.folder / "model.onnx")[1]).log
        wait_until(lambda: "load" in log.read_text(), "a verdict")
        ours, theirs = (Oracle(f).scores(IMAGES).argmax(1) for f in (DEMO_BUNDLE, nodes.folder))
        return {"noticed": "cannot" in log.read_text(), "labels_changed": int(sum(ours != theirs))}


def main():
    for name, start in [("embedded", None), ("triton", triton), ("mlserver", mlserver)]:
        print(json.dumps({"backend": name} | round_trip(start)), flush=True)
    for policy in ["auto", "plain"]:
        print(json.dumps({"frozen": policy} | frozen_backends(policy)), flush=True)
    for share in [1e-5, 1e-4, 1e-3, 1e-2]:
        print(json.dumps({"weights_moved": share} | changed_weights(share)), flush=True)


if __name__ == "__main__":
    main()
