"""JPEG uploads to a frontend on two cores, for a 224x224 colour model. Results are in cost.md.

Each scenario gives three latencies:

- `round trip`: from when an upload was due until Python had read its answer.
- `at the socket`: from its first byte leaving until the kernel had its answer. This leaves out the
  client's own lag. The model server is still in it, so the frontend adds no more than this.
- `floor`: the same at the socket, for uploads to a wrong path. The frontend reads them and turns
  them away, so this is what the machine, TCP and HTTP cost. It is never subtracted.

Every answer is checked against Pillow. Needs `make test` to have run, and eight cores:

    PYTHONPATH=harness .venv/bin/python benchmarks/photos.py [--policy parm] [SCENARIO...]
"""

import json
import os
import re
import select
import socket
import struct
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import cache
from pathlib import Path

import numpy as np
import photo_model
from gauges import cpu_s, peak_mb, pin, run_scenarios

from fleets import Fleet, running_fleet
from monitoring import metric, metrics_addresses

WARMUP_S, SECONDS, FLOOR_SECONDS = 1, 10, 3
TOLERANCE = 0.005
# `select` is the only precise wait that Python has, and it stops at 1,024 descriptors.
MOST_OPEN = 900
CAMERA = (4032, 3024)
# Linux's number, which Python has no name for.
SO_TIMESTAMPNS = 35

# Streams of uploads, as size and rate. The first is the one that is reported.
SCENARIOS = {
    "256": [((256, 256), 600)],
    "500": [((500, 375), 600)],
    "640": [((640, 480), 600)],
    # For a model that takes floats, whose rows are four times as long.
    "500-floats": [((500, 375), 600)],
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
    sent: float | None = None
    uploaded: float | None = None
    arrived: float | None = None
    read: float | None = None

    def send(self, link: socket.socket):
        self.sent = self.sent or time.monotonic()
        self.unsent = self.unsent[link.send(self.unsent, socket.MSG_DONTWAIT) :]
        self.uploaded = time.monotonic()

    def receive(self, link: socket.socket):
        received, stamps, _, _ = link.recvmsg(4096, 64)
        assert received, "the frontend hung up"
        self.response += received
        # The kernel stamps by the wall clock, and only from a moment after it is first asked to.
        now_ns = time.time_ns()
        self.arrived = self.read = time.monotonic()
        for _, _, stamp in stamps:
            seconds, nanoseconds = struct.unpack("ll", stamp)
            self.arrived -= (now_ns - seconds * 10**9 - nanoseconds) / 1e9

    def is_answered(self) -> bool:
        head, _, body = self.response.partition(b"\r\n\r\n")
        length = re.search(rb"content-length: (\d+)", head)
        return length is not None and len(body) == int(length[1])


def connect(address: str) -> socket.socket:
    link = socket.create_connection(address.split(":"))
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    link.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    return link


def play(address: str, path: bytes, photos: list[bytes], rate: float, seconds: int) -> list[Upload]:
    """Sends Poisson arrivals, never waiting for a response."""
    head = b"POST %s HTTP/1.1\r\nhost: tailcut\r\ncontent-length: %d\r\n\r\n"
    requests = [memoryview(head % (path, len(photo)) + photo) for photo in photos]
    idle = [connect(address) for _ in range(32)]
    busy, done, rng = {}, [], np.random.default_rng()
    due = start = time.monotonic()
    while (more := due < start + WARMUP_S + seconds) or busy:
        if more and due <= time.monotonic() and len(busy) < MOST_OPEN:
            photo = rng.integers(len(photos))
            busy[idle.pop() if idle else connect(address)] = Upload(due, photo, requests[photo])
            due += rng.exponential(1 / rate)
        sending = [link for link, upload in busy.items() if upload.unsent]
        wait = max(0, due - time.monotonic()) if more and len(busy) < MOST_OPEN else None
        readable, writable, _ = select.select(busy, sending, [], wait)
        for link in writable:
            busy[link].send(link)
        for link in readable:
            upload = busy[link]
            upload.receive(link)
            if upload.is_answered():
                done.append(busy.pop(link))
                link.close() if b"connection: close" in upload.response else idle.append(link)
    return [upload for upload in done if upload.due > start + WARMUP_S]


def stream(address: str, photos: list[bytes], rate: float) -> np.ndarray:
    """Two rows of latencies in ms, infinite for a refusal: the round trip, and at the socket."""
    expected, latencies = [photo_model.probabilities(photo) for photo in photos], []
    for upload in play(address, b"/classify", photos, rate, SECONDS):
        body = json.loads(upload.response.partition(b"\r\n\r\n")[2])
        if "scores" in body:
            right = expected[upload.photo][body["classes"]]
            assert np.abs(body["scores"] - right).max() < TOLERANCE, (body, right)
            latencies.append((upload.read - upload.due, upload.arrived - upload.sent))
        else:
            assert body["reason"] in ("overloaded", "deadline"), body
            latencies.append((np.inf, np.inf))
    return 1000 * np.transpose(latencies)


def floor(address: str, photos: list[bytes], rate: float) -> np.ndarray:
    uploads = play(address, b"/nowhere", photos, rate, FLOOR_SECONDS)
    return 1000 * np.array([upload.arrived - upload.sent for upload in uploads])


def mean_server_ms(fleet: Fleet) -> float:
    """How long a job queued and ran, by the servers' own clocks."""
    servers = metrics_addresses(fleet, "server")
    queued, ran, jobs = (
        sum(metric(server, f"tailcut_server_{name}") for server in servers)
        for name in ("queue_seconds_sum", "run_seconds_sum", "run_seconds_count")
    )
    return 1000 * (queued + ran) / jobs


def quantiles(latencies: np.ndarray) -> str:
    return "{:.1f}/{:.1f}".format(*np.percentile(latencies, [50, 99], method="higher"))


@cache
def album(size: tuple[int, int]) -> list[bytes]:
    return [photo_model.photo(*size, seed) for seed in range(16 if size[0] < 1000 else 2)]


def run(name: str, policy: str, folder: Path):
    bundle = photo_model.write_bundle(folder / "bundle", floats=name.endswith("floats"))
    streams = [(album(size), rate) for size, rate in SCENARIOS[name]]
    with running_fleet(folder, policy=policy, bundle=bundle, median_ms=0, deadline_ms=60) as fleet:
        [frontend], cores = fleet.pids("frontends"), sorted(os.sched_getaffinity(0))
        pin(frontend, cores[:2])
        for server in fleet.pids("servers"):
            pin(server, cores[4:])
        with ProcessPoolExecutor(2, initializer=pin, initargs=("self", cores[2:4])) as clients:
            least = clients.submit(floor, fleet.http, *streams[0]).result()
            before, start = cpu_s([frontend]), time.monotonic()
            playing = [clients.submit(stream, fleet.http, *one) for one in streams]
            (round_trip, at_socket), *others = [one.result() for one in playing]
            used = (cpu_s([frontend]) - before) / (time.monotonic() - start)
        memory, server_ms = peak_mb(frontend), mean_server_ms(fleet)
        groups = metric(fleet.http, "tailcut_groups_total") / (WARMUP_S + SECONDS)

    beside = "".join(
        f", beside {np.isfinite(big).sum() / SECONDS:.0f}/s large" for big, _ in others
    )
    print(
        f"{name}: {len(round_trip) / SECONDS:.0f}/s of {len(streams[0][0][0]) // 1000} kB, "
        f"{groups:.0f} groups/s, refused {np.isinf(round_trip).mean():.2%}, "
        f"{used:.2f} cores, {memory} MB{beside}\n"
        f"  p50/p99 ms: round trip {quantiles(round_trip)}, at the socket {quantiles(at_socket)}, "
        f"floor {quantiles(least)}; the server's mean {server_ms:.2f}",
        flush=True,
    )


if __name__ == "__main__":
    # This model answers before a group has filled, and the other policies then skip the encoding
    # that a real model would need.
    run_scenarios(__doc__, SCENARIOS, run, policy="parm")
