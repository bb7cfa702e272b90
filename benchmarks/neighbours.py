"""One client loops a 16 kB gzip bomb while another sends queries. Results are in journal/95.

The queries are five rows for a model of 1,000 classes that takes 32 ms, so their JSON answers are
written by a worker. The frontend has two cores, and every answer is checked. Needs four cores:

    PYTHONPATH=harness .venv/bin/python benchmarks/neighbours.py [SCENARIO...]
"""

import gzip
import http.client
import json
import os
import time
from collections import Counter
from multiprocessing import Event, Process
from pathlib import Path

import numpy as np
from gauges import pin, run_scenarios
from onnx import TensorProto, helper, numpy_helper

from clients import json_request
from fleets import running_fleet
from handmade import write_bundle

DEADLINE_MS, REQUESTS, ROWS, CLASSES, SHAPE = 60, 150, 5, 1000, (1, 4, 4)
INFER = "/v2/models/wide/infer"
BOMB = gzip.compress(bytes(17 << 20))
TOKENS = {"ann": "a" * 16, "bo": "b" * 16}
WEIGHTS = np.random.default_rng(0).normal(0, 0.01, (16, CLASSES)).astype(np.float32)

# The bombs' tenant and connections, and the `timeout` in ms with which Bo's queries are compressed.
SCENARIOS = {
    "quiet": ("ann", 0, None),
    "other-tenant": ("ann", 2, None),
    "other-tenant-16": ("ann", 16, None),
    "same-tenant-16": ("bo", 16, None),
    "same-tenant-16-patient": ("bo", 16, 5000),
}


def wide_bundle(folder: Path) -> Path:
    def graph(inputs: dict, output: str):
        nodes = [
            helper.make_node("Cast", [next(iter(inputs))], ["values"], to=TensorProto.FLOAT),
            helper.make_node("Flatten", ["values"], ["flat"]),
            helper.make_node("MatMul", ["flat", "weights"], [output]),
        ]
        port = helper.make_tensor_value_info
        ports = [port(name, TensorProto.UINT8, ["N", *shape]) for name, shape in inputs.items()]
        scores = port(output, TensorProto.FLOAT, ["N", CLASSES])
        weights = numpy_helper.from_array(WEIGHTS, "weights")
        return helper.make_graph(nodes, "wide", ports, [scores], [weights])

    model = graph({"image": SHAPE}, "scores")
    unused_parity = graph({"parity": SHAPE, "present": (4,)}, "sum")
    tensor = {"datatype": "UINT8", "shape": SHAPE, "layout": "CHW", "mean": [0], "std": [1]}
    write_bundle(folder, model, unused_parity, tensor, {"name": "sum", "k": 4})
    return folder


def post(connection, tenant: str, body: bytes, compressed: bool) -> tuple[int, bytes]:
    headers = {"Authorization": f"Bearer {TOKENS[tenant]}"}
    headers["Content-Encoding"] = "gzip" if compressed else "identity"
    connection.request("POST", INFER, body, headers)
    response = connection.getresponse()
    return response.status, response.read()


def bomb(address: str, tenant: str, done):
    connection = http.client.HTTPConnection(address)
    while not done.is_set():
        post(connection, tenant, BOMB, compressed=True)


def ask(address: str, timeout_ms: int | None) -> tuple[Counter, list[float]]:
    connection, endings, times = http.client.HTTPConnection(address), Counter(), []
    for rows in np.random.default_rng().integers(0, 256, (REQUESTS, ROWS, *SHAPE), np.uint8):
        body = json.dumps(json_request(rows, {"timeout": 1000 * (timeout_ms or 0)})).encode()
        body = gzip.compress(body) if timeout_ms else body
        start = time.monotonic()
        status, answer = post(connection, "bo", body, compressed=bool(timeout_ms))
        times.append(1000 * (time.monotonic() - start))
        if status == 200:
            scores = np.reshape(json.loads(answer)["outputs"][0]["data"], (ROWS, CLASSES))
            np.testing.assert_allclose(scores, rows.reshape(ROWS, -1) @ WEIGHTS, atol=1e-4)
        is_late = times[-1] > (timeout_ms or DEADLINE_MS)
        endings["refused" if status != 200 else "late" if is_late else "answered"] += 1
    return endings, times


def run(name: str, policy: str, folder: Path):
    tenant, connections, timeout_ms = SCENARIOS[name]
    tokens, done = folder / "tokens", Event()
    tokens.write_text("".join(f"{tenant} {token}\n" for tenant, token in TOKENS.items()))
    options = {"median_ms": 32, "deadline_ms": DEADLINE_MS, "tokens": tokens}
    bundle = wide_bundle(folder / "bundle")
    with running_fleet(folder, policy=policy, bundle=bundle, **options) as fleet:
        pin(fleet.pids("frontends")[0], sorted(os.sched_getaffinity(0))[:2])
        bombers = [
            Process(target=bomb, args=(fleet.http, tenant, done)) for _ in range(connections)
        ]
        try:
            for bomber in bombers:
                bomber.start()
            time.sleep(0.5)
            endings, times = ask(fleet.http, timeout_ms)
        finally:
            done.set()
            for bomber in bombers:
                bomber.join()
    print(
        f"{name}: {endings['late']} late and {endings['refused']} refused of {REQUESTS}, "
        f"p50 {np.median(times):.1f} ms, slowest {max(times):.1f} ms",
        flush=True,
    )


if __name__ == "__main__":
    run_scenarios(__doc__, SCENARIOS, run, policy="plain")
