"""600 servers and 200 frontends as processes on one machine, through faults. Prints JSON lines.

    PYTHONPATH=harness .venv/bin/python benchmarks/full_size.py

The fleet has two small models, and a tenth of the second's inputs fail, each for the first time. It
goes through a rollout, the loss and replacement of a third of its servers, a restart of etcd and a
rollback. Every exact answer is checked. Each step counts its queries, and then those of the ten
seconds that begin ten seconds after it has ended, by when the fleet should have recovered.
"""

import argparse
import json
import os
import random
import resource
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from large_fleet import Etcd, Figures, cpu_s, wait
from onnx import GraphProto

from clients import INFER, json_request, request
from direct import run_directly
from fleets import DEMO_BUNDLE, SECOND, TAILCUT, Fleet, Oracle, sample_images
from nodes import Node, Nodes
from odd_models import INFER as INFER_OTHER
from odd_models import Failing, dim_pixels

RECOVERY_S = 10
STARTED_AT_ONCE = 50
FAILING_SHARE = 0.1
BRIGHT = 200


class FailingOnMany(Failing):
    """Gives NaN for any image with no pixel darker than `BRIGHT`."""

    def _model(self, shape: tuple[int, ...]) -> GraphProto:
        graph = super()._model(shape)
        [bound] = (it for it in graph.node if it.output == ["nearly_white"])
        bound.attribute[0].f = BRIGHT - 0.5
        return graph


class Load(threading.Thread):
    """Poisson queries to all frontends, which are never tried again."""

    def __init__(self, frontends: list[Fleet], rate: float, other: Path):
        super().__init__(daemon=True)
        self.frontends, self.rate, self.stop = frontends, rate, threading.Event()
        self.outcomes: list[tuple[float, str]] = []
        self.images = {INFER: sample_images()[:256], INFER_OTHER: dim_pixels(256)}
        self.expected = {
            (INFER, "1"): Oracle(DEMO_BUNDLE).scores(self.images[INFER]),
            (INFER, "2"): Oracle(SECOND).scores(self.images[INFER]),
            (INFER_OTHER, "1"): run_directly(other / "model.onnx", self.images[INFER_OTHER]),
        }

    def run(self) -> None:
        due = time.monotonic()
        with ThreadPoolExecutor(256) as pool:
            while not self.stop.wait(max(due - time.monotonic(), 0)):
                due += random.expovariate(self.rate)
                pool.submit(self.note, time.monotonic())

    def note(self, sent_at: float) -> None:
        try:
            self.outcomes.append((sent_at, self.ask(random.choice(list(self.images)))))
        except Exception as error:
            self.outcomes.append((sent_at, f"broken: {error!r}"))

    def ask(self, path: str) -> str:
        index = random.randrange(len(self.images[path]))
        image = self.images[path][index][None]
        if fails := path == INFER_OTHER and random.random() < FAILING_SHARE:
            image = np.random.default_rng().integers(BRIGHT, 256, image.shape, np.uint8)
        status, answer = request(random.choice(self.frontends), path, json_request(image))
        if status != 200:
            why = f"{answer['reason']}, {answer.get('cause')}"
            return "failing, and refused" if fails else f"refused: {why}"
        if answer["parameters"]["kind"] != "exact":
            return "reconstructed"
        scores = self.expected[path, answer["model_version"]][index]
        is_right = np.allclose(answer["outputs"][0]["data"], scores, rtol=0, atol=1e-4)
        return "exact" if is_right and not fails else "wrong"

    def between(self, first: float, last: float) -> Counter[str]:
        return Counter(outcome for at, outcome in self.outcomes if first <= at < last)


def machine_ticks() -> tuple[int, int, int]:
    """In all, idle, and stolen."""
    ticks = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
    return sum(ticks), ticks[3] + ticks[4], ticks[7]


class Run:
    def __init__(self, nodes: Nodes, args: argparse.Namespace):
        self.nodes, self.args, self.started = nodes, args, 0
        self.etcd = Etcd(nodes.folder)
        nodes.callback(self.etcd.kill)
        nodes.environment["TAILCUT_STORE"] = "etcd://" + ",".join(self.etcd.clients)
        wait(lambda: nodes.run("status", check=False).returncode == 0, "etcd")
        other = FailingOnMany().write(nodes.folder / "other")
        for bundle in (DEMO_BUNDLE, SECOND, other):
            nodes.run("deploy", bundle, f"--bundle-store={nodes.folder}/bundles")
        self.servers = self.start_servers(args.servers)
        flags = "--http=127.0.0.1:0", "--grpc=127.0.0.1:0", f"--deadline-ms={args.deadline_ms}"
        self.frontends = self.start(args.frontends, "frontend", *flags)
        doors = [Fleet(nodes.folder, {"frontends": [it.ready()]}) for it in self.frontends]
        self.load = Load(doors, args.rate, other)
        self.load.start()

    def start(self, count: int, kind: str, *flags: str) -> list[Node]:
        started: list[Node] = []
        for _ in range(count):
            number = self.started = self.started + 1
            own = [f"--name={kind}-{number}", f"--zone=zone-{number % 3}"]
            if kind == "server":
                own += [f"--machine=machine-{number}", f"--rack=rack-{number % 30}"]
            started.append(self.nodes.start(kind, *own, *flags))
            # The nodes stand for machines, and etcd would have cores of its own.
            os.setpriority(os.PRIO_PROCESS, started[-1].process.pid, 5)
            if len(started) >= STARTED_AT_ONCE:
                started[-STARTED_AT_ONCE].ready()
        for node in started:
            node.ready()
        return started

    def start_servers(self, count: int) -> list[Node]:
        return self.start(count, "server", "--listen=127.0.0.1:0", "--lanes=1")

    def order(self, *words: str) -> None:
        command = [TAILCUT, *words, "--model=fashion"]
        subprocess.run(command, env=self.nodes.environment, stdout=sys.stderr, check=True)

    def calm(self) -> None:
        time.sleep(20)

    def rollout(self) -> None:
        self.order("rollout", "start", "2", "--hold-s=10")

    def replacement(self) -> None:
        random.shuffle(self.servers)
        third = len(self.servers) // 3
        for server in self.servers[:third]:
            server.process.kill()
        self.servers[:third] = self.start_servers(third)

    def restart(self) -> None:
        self.etcd.kill()
        time.sleep(15)
        self.etcd.processes = [self.etcd.start(index) for index in range(3)]
        wait(lambda: self.listed() == len(self.servers + self.frontends), "all to be listed")

    def rollback(self) -> None:
        self.order("rollout", "rollback")

    def listed(self) -> int:
        return len(self.nodes.run("status", "--nodes", check=False).stdout.splitlines())

    def measure(self, step: Callable[[], None]) -> Figures:
        def frontends_cpu_s() -> float:
            return sum(cpu_s(it.process.pid) for it in self.frontends)

        began, ticks, used = time.monotonic(), machine_ticks(), frontends_cpu_s()
        step()
        ended, (total, idle, stolen) = time.monotonic(), np.subtract(machine_ticks(), ticks)
        used = frontends_cpu_s() - used
        time.sleep(2 * RECOVERY_S + self.args.deadline_ms / 1000)
        return {
            "step": step.__name__,
            "seconds": round(ended - began, 1),
            "busy": round(1 - idle / total, 2),
            "stolen": round(stolen / total, 3),
            "cores_a_frontend": round(used / (ended - began) / len(self.frontends), 3),
            "during": self.load.between(began, ended + RECOVERY_S),
            "after": self.load.between(ended + RECOVERY_S, ended + 2 * RECOVERY_S),
            "etcd_mb": round(max(self.etcd.metric("etcd_mvcc_db_total_size_in_bytes")) / 1e6),
            "leases_expired": max(self.etcd.metric("etcd_debugging_server_lease_expired_total")),
            "nodes_ended": sum(
                it.process.poll() is not None for it in self.servers + self.frontends
            ),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=600)
    parser.add_argument("--frontends", type=int, default=200)
    parser.add_argument("--rate", type=float, default=400, help="queries a second in all")
    parser.add_argument("--deadline-ms", type=int, default=500)
    parser.add_argument("--logs", type=Path, help="a folder in which to keep the nodes' logs")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as folder, Nodes(args.logs or Path(folder)) as nodes:
        run = Run(nodes, args)
        for step in (run.calm, run.rollout, run.replacement, run.restart, run.rollback):
            print(json.dumps(run.measure(step)), flush=True)
        run.load.stop.set()
        run.load.join()
        sys.exit(any(outcome == "wrong" for _, outcome in run.load.outcomes))


if __name__ == "__main__":
    main()
