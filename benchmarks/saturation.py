"""The most that a frontend's core and a server's core can do. Results are in cost.md.

Clients send binary tensors over HTTP as fast as they are answered, with no injected delay. Every
exact answer is checked against Python's onnxruntime. Needs `make test` to have run, and 16 cores:

    PYTHONPATH=harness .venv/bin/python benchmarks/saturation.py [--policy coded] [SCENARIO...]
"""

import json
import os
import select
import socket
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from gauges import cpu_s, model_share, peak_mb, pin, run_scenarios

from fleets import DEMO_BUNDLE, Oracle, running_fleet, sample_images

SECONDS = 4
CONNECTIONS_PER_CLIENT = 64

# Frontends, servers before their 25% of spares, and client processes.
SCENARIOS = {"frontend": (1, 8, 3), "servers": (5, 4, 5)}


def request(image: np.ndarray) -> bytes:
    tensor = {"name": "image", "datatype": "UINT8", "shape": [1, *image.shape]}
    tensor["parameters"] = {"binary_data_size": image.size}
    text = json.dumps({"inputs": [tensor], "parameters": {"binary_data_output": True}})
    head = (
        f"POST /v2/models/fashion/infer HTTP/1.1\r\nhost: tailcut\r\n"
        f"content-length: {len(text) + image.size}\r\n"
        f"inference-header-content-length: {len(text)}\r\n\r\n"
    )
    return (head + text).encode() + image.tobytes()


def client(address: str, core: int, start: float) -> Counter:
    """Keeps one request on each connection. Counts each distinct image and response."""
    os.sched_setaffinity(0, [core])
    requests, (host, port) = [request(image) for image in sample_images()], address.split(":")
    links = [socket.create_connection((host, port)) for _ in range(CONNECTIONS_PER_CLIENT)]
    poll, asked, answers = select.epoll(), {}, []
    time.sleep(start - time.monotonic())

    def ask(fd: int):
        asked[fd] = image = (len(answers) + fd) % len(requests)
        os.write(fd, requests[image])

    for link in links:
        poll.register(link, select.EPOLLIN)
        ask(link.fileno())
    while time.monotonic() < start + SECONDS:
        for fd, _ in poll.poll(1):
            # A response this small arrives whole. One that did not would fail the check.
            answers.append((asked[fd], os.read(fd, 4096)))
            ask(fd)
    return Counter(answers)


def check(answers: Counter) -> Counter:
    """Counts the kinds of answer. `tailcut bench` is what checks reconstructions in full."""
    expected, kinds = Oracle(DEMO_BUNDLE).scores(sample_images()), Counter()
    for (image, response), count in answers.items():
        if not response.startswith(b"HTTP/1.1 200"):
            assert b'"reason"' in response, response
            kinds["refused"] += count
            continue
        scores = np.frombuffer(response[-expected[image].nbytes :], np.float32)
        is_exact = b'"kind":"exact"' in response
        assert np.abs(scores - expected[image]).max() <= (1e-4 if is_exact else np.inf), response
        kinds["exact" if is_exact else "reconstructed"] += count
    return kinds


def run(name: str, policy: str, folder: Path):
    frontends, servers, clients = SCENARIOS[name]
    shape = {"frontends": frontends, "servers": servers, "median_ms": 0, "deadline_ms": 60}
    with (
        running_fleet(folder, policy=policy, **shape) as fleet,
        ProcessPoolExecutor(clients) as pool,
    ):
        cores, roles = sorted(os.sched_getaffinity(0)), ("frontends", "servers")
        for pid in [pid for role in roles for pid in fleet.pids(role)]:
            pin(pid, [cores.pop()])
        addresses = [frontend["http"] for frontend in fleet.description["frontends"]] * clients
        before, start = [cpu_s(fleet.pids(role)) for role in roles], time.monotonic() + 1
        playing = [pool.submit(client, addresses[i], cores.pop(), start) for i in range(clients)]
        time.sleep(2)
        share = model_share(fleet.pids("servers"), folder)
        answers = sum((one.result() for one in playing), Counter())
        used = [cpu_s(fleet.pids(role)) - was for role, was in zip(roles, before, strict=True)]
        memory = [max(map(peak_mb, fleet.pids(role))) for role in roles]

    kinds = check(answers)
    answered = kinds["exact"] + kinds["reconstructed"]
    frontend, server = (cpu / answered * 1e6 for cpu in used)
    print(
        f"{name}: {answered / SECONDS:.0f} queries/s, frontend {frontend:.1f} us, "
        f"server {server:.1f} us ({server * (1 - share):.1f} outside the model), "
        f"{memory[0]} and {memory[1]} MB, "
        f"{kinds['reconstructed']} reconstructed, {kinds['refused']} refused",
        flush=True,
    )


if __name__ == "__main__":
    run_scenarios(__doc__, SCENARIOS, run)
