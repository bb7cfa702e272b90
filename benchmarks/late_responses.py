"""How late a response is in the four cases in which nothing can keep it in time.

PROMISES.md lists the cases. It starts a fleet with the demo's model, and times each.
Responses are timed by the kernel. Needs `make build` to have run, and `ulimit -n` of over 3,000:

    .venv/bin/python benchmarks/late_responses.py
"""

import gzip
import json
import os
import random
import signal
import socket
import struct
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from threading import Event

ROOT = Path(__file__).parent.parent
TAILCUT = os.environ.get("TAILCUT", str(ROOT / ".venv/bin/tailcut"))
# Linux's number, which Python has no name for.
SO_TIMESTAMPNS = 35
PAUSES, CLIENTS, REPEATS = 1000, 8, 5
WORKLOAD = """
    seed = 1
    duration_s = 60
    deadline_ms = 60
    fleet = { servers = 4, spare = 0.25, frontends = 1, racks = 5 }
    service = { lanes = 16, median_ms = 1, sigma = 0.01 }
    traffic = { qps = [[0, 10]] }
"""


def connect(address: str) -> socket.socket:
    host, port = address.split(":")
    link = socket.create_connection((host, int(port)), 60)
    link.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return link


def post(body: bytes, headers: bytes = b"") -> bytes:
    head = b"POST /v2/models/fashion/infer HTTP/1.1\r\nhost: a\r\ncontent-length: %d\r\n%s\r\n"
    return head % (len(body), headers) + body


def query(timeout_ms: int) -> bytes:
    tensor = {"name": "image", "datatype": "UINT8", "shape": [1, 1, 28, 28], "data": [0] * 784}
    body = {"parameters": {"timeout": 1000 * timeout_ms}, "inputs": [tensor]}
    return post(json.dumps(body).encode())


def receive(link: socket.socket, count: int = 1) -> tuple[bytes, float]:
    """So many responses, and the time of day at which the kernel had the last."""
    responses, came = b"", 0.0
    while responses.count(b"HTTP/1.1 ") < count or not responses.rstrip().endswith(b"}"):
        more, stamps, _, _ = link.recvmsg(1 << 16, 64)
        assert more, "the frontend hung up"
        seconds, nanoseconds = struct.unpack("qq", stamps[0][2])
        responses, came = responses + more, seconds + nanoseconds / 1e9
    return responses, came


@contextmanager
def frozen(*pids: int) -> Iterator[None]:
    with ExitStack() as stack:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
            stack.callback(os.kill, pid, signal.SIGCONT)
        yield


def answers_amid_pauses(address: str, frontend: int) -> list[float]:
    """The seconds that each answer took, with a timeout of 20 ms and pauses of 30 ms."""

    def ask() -> list[float]:
        times, request = [], query(20)
        with connect(address) as link:
            while not over.is_set():
                link.sendall(request)
                sent = time.time()
                response, came = receive(link)
                if response.startswith(b"HTTP/1.1 200"):
                    times.append(came - sent)
        return times

    over = Event()
    with ThreadPoolExecutor(CLIENTS) as pool, ExitStack() as stack:
        stack.callback(over.set)
        clients = [pool.submit(ask) for _ in range(CLIENTS)]
        for _ in range(PAUSES):
            time.sleep(random.uniform(0.01, 0.03))
            with frozen(frontend):
                time.sleep(0.03)
    return [took for client in clients for took in client.result()]


def backlog(address: str, frontend: int, connections: int, each: int) -> float:
    """From a frontend's waking until its last refusal."""
    with ExitStack() as stack:
        crowd = [stack.enter_context(connect(address)) for _ in range(connections)]
        requests = query(60) * each
        with frozen(frontend):
            for link in crowd:
                link.sendall(requests)
            time.sleep(0.1)
            woke = time.time()
        return max(receive(link, each)[1] for link in crowd) - woke


def timeout_at_the_end(address: str) -> float:
    """From the last byte of 15 MiB of compressed JSON, which end in a timeout of 1 ms."""
    text = json.dumps({"id": os.urandom(15 << 19).hex(), "parameters": {"timeout": 1000}})
    with connect(address) as link:
        link.sendall(post(gzip.compress(text.encode(), 1), b"content-encoding: gzip\r\n"))
        sent = time.time()
        return receive(link)[1] - sent


def pipelined(address: str, servers: list[int]) -> float:
    """A request with a timeout of 60 ms, behind one with 500 ms that no server answers."""
    with connect(address) as link, frozen(*servers):
        sent = time.time()
        link.sendall(query(500) + query(60))
        return receive(link, 2)[1] - sent


def measure(address: str, frontend: int, servers: list[int]) -> None:
    times = answers_amid_pauses(address, frontend)
    late = sorted(round(1000 * took - 20, 1) for took in times if took > 0.02)
    print(f"{PAUSES} pauses: {len(late)} of {len(times)} answers were late, by {late} ms")
    cases: dict[str, Callable[[], float]] = {
        "backlog of 300": lambda: backlog(address, frontend, 300, 1),
        "backlog of 3,000": lambda: backlog(address, frontend, 3000, 1),
        "backlog of 10,000, pipelined": lambda: backlog(address, frontend, 500, 20),
        "timeout at the end": lambda: timeout_at_the_end(address),
        "behind a patient request": lambda: pipelined(address, servers),
    }
    for name, case in cases.items():
        print(f"{name}: refused after {[round(1000 * case()) for _ in range(REPEATS)]} ms")


def main() -> None:
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        (workload := folder / "workload.toml").write_text(WORKLOAD)
        command = [TAILCUT, "up", str(workload), f"--state={folder}/state", "--policy=plain"]
        up = stack.enter_context(subprocess.Popen([*command, f"--bundle={ROOT}/demo/bundles/1"]))
        stack.callback(up.terminate)
        while not (ready := folder / "state/fleet.json").exists():
            assert up.poll() is None, "`tailcut up` failed"
            time.sleep(0.1)
        fleet = json.loads(ready.read_text())
        [frontend] = fleet["frontends"]
        measure(frontend["http"], frontend["pid"], [server["pid"] for server in fleet["servers"]])


if __name__ == "__main__":
    main()
