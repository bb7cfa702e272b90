"""One query's work on any peer: preparing it, the real model, and the injected delay."""

import json
import math
import random
import threading
import time
from pathlib import Path
from typing import Any

import numpy as np
import onnxruntime
from numpy.typing import NDArray
from photo import prepare

# The header in which Envoy says when a request reached it.
ARRIVED = "x-arrived-us"
ROW = np.dtype([("pid", "i8"), ("port", "i8"), ("inferences", "i8"), ("slowdown", "f8")])


def open_board(fleet: dict[str, Any], mode: Any = "r+") -> NDArray[Any]:
    """A row of shared memory for each server, which can be used even while it is frozen."""
    return np.memmap(Path(fleet["dir"]) / "board", ROW, mode, shape=fleet["servers"])


class Inference:
    def __init__(self, fleet: dict[str, Any], index: int, instance: str = "") -> None:
        bundle = Path(fleet["bundle"])
        self.fleet = fleet
        self.manifest = json.loads((bundle / "manifest.json").read_text())
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads = options.inter_op_num_threads = 1
        self.session = onnxruntime.InferenceSession(
            bundle / "model.onnx", options, providers=["CPUExecutionProvider"]
        )
        self.counting = threading.Lock()
        self.random = random.Random(f"{fleet['seed']} {index}{instance}")
        self.row = open_board(fleet)[index]

    def is_too_late(self, arrived_us: float) -> bool:
        fleet = self.fleet
        least_ms = fleet["median_ms"] * math.exp(-2 * fleet["sigma"]) + fleet.get("needs_ms", 0)
        return bool(time.time() * 1e3 + least_ms > arrived_us / 1e3 + fleet["deadline_ms"])

    def run(self, data: bytes, is_photo: bool) -> NDArray[Any]:
        with self.counting:
            self.row["inferences"] += 1
        spec, output = self.manifest["input"], self.manifest["output"]
        if is_photo:
            image = prepare(data, spec)
        else:
            dtype = np.uint8 if spec["datatype"] == "UINT8" else np.float32
            image = np.frombuffer(data, dtype).reshape(1, *spec["shape"])
        scores: NDArray[Any] = self.session.run([output["name"]], {spec["name"]: image})[0]
        median_s = self.fleet["median_ms"] / 1e3 * self.row["slowdown"]
        time.sleep(median_s * self.random.lognormvariate(0, self.fleet["sigma"]))
        return scores
