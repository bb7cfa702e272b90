"""One query's work on any peer: preparing it, the real model, and the injected delay."""

import json
import math
import random
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
from engines import Form, for_pixels, for_tensors
from numpy.typing import NDArray
from photo import decode, prepare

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
        spec, threads = self.manifest["input"], fleet.get("threads", 1)
        self.on_photo: Callable[[bytes], NDArray[Any]]
        if fleet["tuned"]:
            # Triton's environment lacks it.
            from resizing import resize

            form = Form(**fleet["tuned"]["best"]["form"])
            on_pixels = for_pixels(form, self.manifest, fleet["lanes"], threads)
            # The first run compiles kernels, and a server is not healthy until that is done.
            on_pixels(np.zeros([spec["shape"][spec["layout"].index(it)] for it in "HWC"], np.uint8))
            self.on_photo = lambda file: on_pixels(decode(file, spec, resize))
        else:
            self.on_tensor = for_tensors(str(bundle / "model.onnx"), self.manifest, threads)
            self.on_photo = lambda file: self.on_tensor(prepare(file, spec))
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
        spec = self.manifest["input"]
        if is_photo:
            scores: NDArray[Any] = self.on_photo(data)
        elif self.fleet["tuned"]:
            raise ValueError("a tuned peer takes only photos; pass `--photos`")
        else:
            dtype = np.uint8 if spec["datatype"] == "UINT8" else np.float32
            scores = self.on_tensor(np.frombuffer(data, dtype).reshape(1, *spec["shape"]))
        if median_s := self.fleet["median_ms"] / 1e3 * self.row["slowdown"]:
            time.sleep(median_s * self.random.lognormvariate(0, self.fleet["sigma"]))
        return scores
