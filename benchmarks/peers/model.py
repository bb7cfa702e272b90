"""What runs on Envoy's and Ray's servers: requests of the inference protocol, in lanes."""

import json
import math
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from inference import Inference

HEADER_LENGTH = "inference-header-content-length"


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

    def __init__(self, fleet, index):
        self.inference = Inference(fleet, index)
        self.lanes = ThreadPoolExecutor(fleet["lanes"])
        sys.setswitchinterval(0.0002)
        row = self.inference.row
        row["slowdown"], row["pid"] = 1, os.getpid()

    def submit(self, body, header_length, arrived_us=math.inf):
        """Queues a request. Its future can be cancelled until it has a lane, and no longer."""
        return self.lanes.submit(self.infer, body, header_length, arrived_us)

    def infer(self, body, header_length, arrived_us):
        """Returns a status, a JSON header and the scores."""
        if self.inference.is_too_late(arrived_us):
            return 504, b'{"reason": "too late to start"}', b""
        request = json.loads(body[:header_length])
        is_photo = request["inputs"][0]["datatype"] == "BYTES"
        # A photo follows four bytes that give its length.
        scores = self.inference.run(memoryview(body)[header_length + 4 * is_photo :], is_photo)
        header = {
            "id": request["id"],
            "model_version": self.inference.manifest["version"],
            "parameters": {"kind": "exact"},
        }
        return 200, json.dumps(header).encode(), scores.tobytes()
