"""How many wrong answers a server gives before it finds itself out. Prints one JSON line a run.

    PYTHONPATH=harness .venv/bin/python benchmarks/liar.py FAULT --seeds 1 2 3

Five servers take 200 queries a second each, and at a random moment one of them goes wrong. FAULT
is `bit`, which flips one bit of a bias in its memory; `weights`, which gives its backend another
version's weights; or a share, such as 0.02, of its backend's requests that are answered so.
"""

import argparse
import json
import tempfile
import threading
import time
from pathlib import Path

import numpy as np

from backends.stand_in import StandIn
from bit_flips import flip_a_bias
from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE, Oracle, sample_images
from nodes import Nodes

SERVERS, ROWS, QPS = 5, 20, 1000
# The mantissa's highest, so that the bias changes by a half at most.
BIT = 22


class Liar(StandIn):
    def __init__(self, seed: int):
        super().__init__(DEMO_BUNDLE)
        self.other = StandIn(DEMO_BUNDLE.with_name("2"))
        self.random, self.share = np.random.default_rng([seed, 1]), 0.0

    def scores(self, name, inputs):
        lies = name == "model" and self.random.random() < self.share
        return (self.other if lies else super()).scores(name, inputs)


def run(nodes: Nodes, fault: str, seed: int, seconds: float) -> dict:
    nodes.run("deploy", DEMO_BUNDLE)
    liar = nodes.enter_context(Liar(seed))
    servers = [nodes.server(*([] if fault == "bit" else liar.flags))]
    servers += [nodes.server() for _ in range(SERVERS - 1)]
    assert all(server.ready() for server in servers)
    fleet, random, images = nodes.frontend(), np.random.default_rng(seed), sample_images()
    truths = np.concatenate([Oracle(DEMO_BUNDLE).scores(rows) for rows in np.split(images, 10)])
    result = {"exact": 0, "refused": 0, "wrong": 0, "last_wrong_s": None, "out_after_s": None}
    began = time.monotonic() + 2 + 2 * random.random()

    def go_wrong():
        nonlocal began
        if fault == "bit":
            assert flip_a_bias(servers[0].process.pid, DEMO_BUNDLE, BIT)
        else:
            liar.share = 1 if fault == "weights" else float(fault)
        began = time.monotonic()

    threading.Timer(began - time.monotonic(), go_wrong).start()
    due = time.monotonic()
    while (due := due + ROWS / QPS) < began + seconds:
        time.sleep(max(0, due - time.monotonic()))
        rows = random.integers(len(images), size=ROWS)
        status, body = request(fleet, INFER, json_request(images[rows]))
        result["exact" if status == 200 else "refused"] += ROWS
        since = round(time.monotonic() - began, 2)
        if status == 200:
            off = np.abs(np.reshape(body["outputs"][0]["data"], (ROWS, -1)) - truths[rows])
            if wrong := int((off.max(1) > 1e-4).sum()):
                result |= {"wrong": result["wrong"] + wrong, "last_wrong_s": since}
        if result["out_after_s"] is None and "out of service" in servers[0].log.read_text():
            result["out_after_s"] = since
    in_service = json.loads(nodes.run("status", "--json").stdout)["models"][0]["loaded_on"]["1"]
    return result | {"in_service_at_the_end": in_service}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fault")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--seconds", type=float, default=60)
    args = parser.parse_args()
    for seed in args.seeds:
        with tempfile.TemporaryDirectory() as folder, Nodes(Path(folder)) as nodes:
            result = run(nodes, args.fault, seed, args.seconds)
        print(json.dumps({"fault": args.fault, "seed": seed} | result), flush=True)
