"""JPEG uploads to a frontend on two cores, for a 224x224 colour model. Results are in cost.md.

Latency is the whole round trip from when an upload was due, which overstates the frontend's part.
Every answer is checked against Pillow. Needs `make test` to have run, and eight cores:

    PYTHONPATH=tests .venv/bin/python benchmarks/photos.py [--policy coded] [SCENARIO...]
"""

import json
import os
import re
import select
import socket
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import cache
from pathlib import Path

import numpy as np
import photo_model
from gauges import cpu_s, peak_mb, pin, run_scenarios

from fleets import running_fleet

WARMUP_S, SECONDS = 1, 5
TOLERANCE = 0.005
# `select` is the only precise wait that Python has, and it stops at 1,024 descriptors.
MOST_OPEN = 900
CAMERA = (4032, 3024)

# Streams of uploads, as size and rate. The first is the one that is reported.
SCENARIOS = {
    "256": [((256, 256), 600)],
    "500": [((500, 375), 600)],
    "640": [((640, 480), 600)],
    "1080p": [((1920, 1080), 60)],
    "camera": [(CAMERA, 8)],
    # More camera photos than two cores can decode.
    "500-in-flood": [((500, 375), 600), (CAMERA, 60)],
}


@dataclass
class Upload:
    due: float
    photo: int
    unsent: memoryview
    response: bytes = b""

    def is_answered(self) -> bool:
        head, _, body = self.response.partition(b"\r\n\r\n")
        length = re.search(rb"content-length: (\d+)", head)
        return length is not None and len(body) == int(length[1])


def play(address: str, photos: list[bytes], rate: float) -> list[tuple[Upload, float]]:
    """Sends Poisson arrivals, never waiting for a response. Returns each with its latency."""
    host, port = address.split(":")
    head = b"POST /classify HTTP/1.1\r\nhost: tailcut\r\ncontent-length: %d\r\n\r\n"
    requests = [memoryview(head % len(photo) + photo) for photo in photos]
    idle = [socket.create_connection((host, port)) for _ in range(32)]
    busy, done, rng = {}, [], np.random.default_rng()
    due = start = time.monotonic()
    while (more := due < start + WARMUP_S + SECONDS) or busy:
        if more and due <= time.monotonic() and len(busy) < MOST_OPEN:
            photo = rng.integers(len(photos))
            link = idle.pop() if idle else socket.create_connection((host, port))
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            busy[link] = Upload(due, photo, requests[photo])
            due += rng.exponential(1 / rate)
        sending = [link for link, upload in busy.items() if upload.unsent]
        wait = max(0, due - time.monotonic()) if more and len(busy) < MOST_OPEN else None
        readable, writable, _ = select.select(busy, sending, [], wait)
        for link in writable:
            upload = busy[link]
            upload.unsent = upload.unsent[link.send(upload.unsent, socket.MSG_DONTWAIT) :]
        for link in readable:
            upload, received = busy[link], link.recv(4096)
            assert received, "the frontend hung up"
            upload.response += received
            if upload.is_answered():
                done.append((busy.pop(link), time.monotonic() - upload.due))
                idle.append(link) if b"scores" in upload.response else link.close()
    return [(upload, latency) for upload, latency in done if upload.due > start + WARMUP_S]


def stream(address: str, photos: list[bytes], rate: float) -> np.ndarray:
    """Latencies in ms, infinite for a refusal."""
    expected, latencies = [photo_model.probabilities(photo) for photo in photos], []
    for upload, latency in play(address, photos, rate):
        body = json.loads(upload.response.partition(b"\r\n\r\n")[2])
        if "scores" in body:
            right = expected[upload.photo][body["classes"]]
            assert np.abs(body["scores"] - right).max() < TOLERANCE, (body, right)
        else:
            assert body["reason"] in ("overloaded", "deadline"), body
        latencies.append(latency * 1000 if "scores" in body else np.inf)
    return np.array(latencies)


@cache
def album(size: tuple[int, int]) -> list[bytes]:
    return [photo_model.photo(*size, seed) for seed in range(16 if size[0] < 1000 else 2)]


def run(name: str, policy: str, folder: Path):
    bundle = photo_model.write_bundle(folder / "bundle")
    streams = [(album(size), rate) for size, rate in SCENARIOS[name]]
    with running_fleet(folder, policy=policy, bundle=bundle, median_ms=0, deadline_ms=60) as fleet:
        [frontend], cores = fleet.pids("frontends"), sorted(os.sched_getaffinity(0))
        pin(frontend, cores[:2])
        for server in fleet.pids("servers"):
            pin(server, cores[4:])
        before, start = cpu_s([frontend]), time.monotonic()
        with ProcessPoolExecutor(2, initializer=pin, initargs=("self", cores[2:4])) as clients:
            playing = [clients.submit(stream, fleet.http, *one) for one in streams]
            latencies, *others = [one.result() for one in playing]
        used = (cpu_s([frontend]) - before) / (time.monotonic() - start)
        memory = peak_mb(frontend)

    p50, p99 = np.percentile(latencies, [50, 99], method="higher")
    beside = "".join(f", beside {np.isfinite(big).sum() / SECONDS:.0f}/s large" for big in others)
    print(
        f"{name}: {len(latencies) / SECONDS:.0f}/s of {len(streams[0][0][0]) // 1000} kB, "
        f"p50 {p50:.1f} ms, p99 {p99:.1f} ms, refused {np.isinf(latencies).mean():.2%}, "
        f"{used:.2f} cores, {memory} MB{beside}",
        flush=True,
    )


if __name__ == "__main__":
    run_scenarios(__doc__, SCENARIOS, run)
