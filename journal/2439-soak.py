"""Freezes a fleet's processes and flips its servers' bits, and reports nodes that end or stay out.

PYTHONPATH=harness python journal/2439-soak.py SECONDS SEED
"""

import os
import random
import re
import signal
import sys
import tempfile
import threading
import time
from collections import Counter
from contextlib import suppress
from datetime import datetime
from pathlib import Path

import numpy as np

from bit_flips import flip_a_bias
from clients import INFER, json_request, request
from etcd import ALLOW_ETCD, Etcd
from fleets import DEMO_BUNDLE, Oracle
from nodes import Node, Nodes
from processes import is_alive, with_descendants

END, DRAW = time.monotonic() + float(sys.argv[1]), random.Random(sys.argv[2])
seen: Counter[str] = Counter()


def torment(pid: int, flips: int) -> None:
    while time.monotonic() < END:
        family = with_descendants(pid)
        victims = DRAW.choice([family, [pid], [DRAW.choice(family)]])
        for number, then_s in [
            (signal.SIGSTOP, DRAW.choice([0.02, 0.2, 0.2, 0.2, 1, 1, 3, 12, 25])),
            (signal.SIGCONT, DRAW.choice([0.005, 0.1, 2, 6])),
        ]:
            for victim in victims:
                with suppress(ProcessLookupError):
                    os.kill(victim, number)
            time.sleep(then_s)
        seen["freezes"] += 1
        if flips and DRAW.random() < 0.1:
            flips -= bool(flip_a_bias(pid, DEMO_BUNDLE, bit=22))


def ask() -> None:
    oracle = Oracle(DEMO_BUNDLE)
    while time.monotonic() < END:
        image = np.random.randint(0, 256, (1, 1, 28, 28), np.uint8)
        code, body = request(DRAW.choice(frontends), INFER, json_request(image))
        is_wrong = (
            code == 200 and abs(oracle.scores(image) - body["outputs"][0]["data"]).max() > 1e-4
        )
        seen["wrong" if is_wrong else body.get("reason", "right")] += 1
        time.sleep(0.05)


def report(server: Node) -> None:
    print(server.log.name, "alive" if is_alive(server.process.pid) else "ENDED")
    for line in server.log.read_text().splitlines():
        if re.search("out of service|serves again|exiting|must pass", line):
            print(" ", datetime.fromisoformat(line.split()[0]).strftime("%M:%S"), line[28:190])


with tempfile.TemporaryDirectory() as folder, Nodes(Path(folder)) as nodes:
    nodes.environment |= ALLOW_ETCD
    nodes.environment["TAILCUT_STORE"] = nodes.enter_context(Etcd(nodes.folder)).address
    nodes.run("deploy", DEMO_BUNDLE, f"--bundle-store={folder}/bundles")
    servers = [
        nodes.server(*["--inference-threads=2"] * (it % 4 == 3), lanes=2) for it in range(12)
    ]
    assert all(server.ready() for server in servers)
    frontends = [nodes.frontend(policy="resend", deadline_ms=300) for _ in range(3)]
    doors = [it.description["frontends"][0]["pid"] for it in frontends]
    targets = [(it.process.pid, 2) for it in servers] + [(it, 0) for it in doors[1:]]
    threads = [threading.Thread(target=torment, args=it) for it in targets]
    threads += [threading.Thread(target=ask) for _ in range(16)]
    for step in [threading.Thread.start, threading.Thread.join]:
        for thread in threads:
            step(thread)
    time.sleep(70)
    for server in servers:
        report(server)
    print(seen, "frontends alive:", [is_alive(it) for it in doors])
    print(nodes.run("status").stdout)
