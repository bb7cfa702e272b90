"""More JPEG uploads than a frontend on one core can decode. Results are in cost.md.

A steady stream runs at a third of the frontend's capacity, and for a few seconds a flood joins it.
Each line gives the answers a second that came in time during the flood, those that came late, when
the last upload was missed after the flood had ended, and the frontend's most memory. An upload's
time runs from its last byte leaving until the kernel has its answer.

Every answer is checked against Pillow. Needs `make test` to have run, and four cores:

    PYTHONPATH=harness .venv/bin/python benchmarks/photo_overload.py [SCENARIO...]
"""

import json
import os
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import photo_model
from gauges import peak_mb, pin, run_scenarios
from photos import CAMERA, TOLERANCE, WARMUP_S, album, play

from fleets import running_fleet
from proxies import running_proxy

# Answers are counted in the flood's last seconds, when the queue is as long as it will get.
FLOOD_S, COUNTED_S, AFTER_S = 5, 3, 2
LOADS = [0.7, 1, 2, 5]
DEADLINE_MS, MODEL_MS = 60, 15
# A photo's size, about how many a core can decode in a second, and a `timeout` in ms, if any.
SCENARIOS = {
    "640": ((640, 480), 600, 0),
    "1080p": ((1920, 1080), 160, 0),
    "camera": (CAMERA, 36, 0),
    "640-proxy": ((640, 480), 600, 0),
    "1080p-proxy": ((1920, 1080), 160, 0),
    "640-patient": ((640, 480), 600, 2000),
    "camera-patient": (CAMERA, 36, 2000),
}


def stream(address: str, photos: list[bytes], rate: float, seconds: int, timeout_ms: int):
    """For each upload, when it was sent and the ms that its answer took, or infinity."""
    expected, outcomes = [photo_model.probabilities(photo) for photo in photos], []
    path = b"/classify?timeout=%d" % (1000 * timeout_ms)
    for upload in play(address, path, photos, rate, seconds):
        body, took = json.loads(upload.response.partition(b"\r\n\r\n")[2]), np.inf
        if "scores" in body:
            right = expected[upload.photo][body["classes"]]
            assert np.abs(body["scores"] - right).max() < TOLERANCE, (body, right)
            took = 1000 * (upload.arrived - upload.uploaded)
        else:
            assert body["reason"] in ("overloaded", "deadline"), body
        # With too many open, the client sends later than it meant to.
        outcomes.append((upload.uploaded, took))
    return outcomes


def run(name: str, policy: str, folder: Path):
    size, capacity, timeout_ms = SCENARIOS[name]
    bundle = photo_model.write_bundle(folder / "bundle", floats=False)
    settings = {"bundle": bundle, "median_ms": MODEL_MS, "deadline_ms": DEADLINE_MS}
    with running_fleet(folder, policy=policy, **settings) as fleet, ExitStack() as stack:
        [frontend], cores = fleet.pids("frontends"), sorted(os.sched_getaffinity(0))
        pin(frontend, cores[:1])
        door, others = fleet, fleet.pids("servers")
        if name.endswith("proxy"):
            door = stack.enter_context(running_proxy([fleet.http]))
            others.append(door.process.pid)
        for other in others:
            pin(other, cores[1:2])
        with ProcessPoolExecutor(2, initializer=pin, initargs=("self", cores[2:4])) as clients:
            for load in LOADS:
                streams = [(1 / 3, FLOOD_S + AFTER_S), (load - 1 / 3, FLOOD_S)]
                playing = [
                    clients.submit(stream, door.http, album(size), share * capacity, s, timeout_ms)
                    for share, s in streams
                ]
                end = time.monotonic() + WARMUP_S + FLOOD_S
                sent, took = np.transpose([it for one in playing for it in one.result()])
                in_time = took <= (timeout_ms or DEADLINE_MS)
                before_end = end - sent - took / 1000
                counted = in_time & (before_end > 0) & (before_end < COUNTED_S)
                print(
                    f"{name}: {(sent < end).sum() / FLOOD_S:.0f}/s offered, "
                    f"{counted.sum() / COUNTED_S:.0f}/s in time, "
                    f"{(np.isfinite(took) & ~in_time).sum()} late, "
                    f"last miss {sent[~in_time].max(initial=end) - end:.1f} s after, "
                    f"{peak_mb(frontend)} MB",
                    flush=True,
                )


if __name__ == "__main__":
    run_scenarios(__doc__, SCENARIOS, run, policy="auto")
