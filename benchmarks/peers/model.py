"""What runs on every peer's servers: the real model, in lanes, with the injected delay."""

import json
import math
import os
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import onnxruntime

HEADER_LENGTH = "inference-header-content-length"
ROW = np.dtype([("pid", "i8"), ("port", "i8"), ("inferences", "i8"), ("slowdown", "f8")])


def open_board(fleet, mode="r+"):
    """A row of shared memory for each server, which can be used even while it is frozen."""
    return np.memmap(Path(fleet["dir"]) / "board", ROW, mode, shape=fleet["servers"])


def claim_index(fleet):
    """Ray does not number its replicas, so each server takes the first number that is free."""
    for index in range(fleet["servers"]):
        try:
            (Path(fleet["dir"]) / "claims" / str(index)).touch(exist_ok=False)
        except FileExistsError:
            continue
        return index
    raise RuntimeError("more servers were started than the workload has")


class Model:
    """Each lane is a thread, since the event loop's timers would round the delay to 1 ms."""

    def __init__(self, fleet, port=0):
        bundle = Path(fleet["bundle"])
        self.fleet = fleet
        self.manifest = json.loads((bundle / "manifest.json").read_text())
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads = options.inter_op_num_threads = 1
        self.session = onnxruntime.InferenceSession(
            bundle / "model.onnx", options, providers=["CPUExecutionProvider"]
        )
        self.lanes = ThreadPoolExecutor(fleet["lanes"])
        self.counting = threading.Lock()
        sys.setswitchinterval(0.0002)

        index = claim_index(fleet)
        self.random = random.Random(f"{fleet['seed']} {index}")
        self.row = open_board(fleet)[index]
        self.row["slowdown"], self.row["port"], self.row["pid"] = 1, port, os.getpid()

    def submit(self, body, header_length, deadline=math.inf):
        """Queues a request. Its future can be cancelled until it has a lane, and no longer."""
        return self.lanes.submit(self.infer, body, header_length, deadline)

    def infer(self, body, header_length, deadline):
        """Returns a status, a JSON header and the scores."""
        median_s, sigma = self.fleet["median_ms"] / 1e3, self.fleet["sigma"]
        if time.time() + median_s * math.exp(-2 * sigma) > deadline:
            return 504, b'{"reason": "too late to start"}', b""
        with self.counting:
            self.row["inferences"] += 1

        spec, output = self.manifest["input"], self.manifest["output"]
        dtype = np.uint8 if spec["datatype"] == "UINT8" else np.float32
        image = np.frombuffer(body, dtype, offset=header_length).reshape(1, *spec["shape"])
        scores = self.session.run([output["name"]], {spec["name"]: image})[0]
        header = {
            "id": json.loads(body[:header_length])["id"],
            "model_version": self.manifest["version"],
            "parameters": {"kind": "exact"},
        }
        reply = 200, json.dumps(header).encode(), scores.tobytes()
        time.sleep(median_s * self.row["slowdown"] * self.random.lognormvariate(0, sigma))
        return reply
