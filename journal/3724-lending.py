"""Latency at a steady rate of random arrivals, with and without the lending patch, in turns.

PYTHONPATH=harness python journal/3724-lending.py BUNDLE PHOTOS PROGRAM BUSY...

Each server has a lane on all cores but the last. BUSY is their load without lending.
"""

import http.client
import os
import random
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from nodes import ANY_PORT, Nodes
from processes import cpu_s

BUNDLE, PHOTOS, PROGRAM, *BUSY = sys.argv[1:]
*OURS, OTHER = sorted(os.sched_getaffinity(0))
BODIES = [it.read_bytes() for it in sorted(Path(PHOTOS).rglob("*.[jJ][pP]*[gG]"))[:500]]
TURN_S, TURNS, ANSWERS = 3, 4, {}


class Served:
    def __init__(self, nodes: Nodes, **settings: str):
        nodes.run("deploy", BUNDLE, program=PROGRAM)
        os.sched_setaffinity(0, OURS)
        server = nodes.start("server", f"--listen={ANY_PORT}", program=PROGRAM, **settings)
        os.sched_setaffinity(0, {OTHER})
        server.ready()
        flags = [f"--http={ANY_PORT}", f"--grpc={ANY_PORT}", "--deadline-ms=2000"]
        frontend = nodes.start("frontend", "--policy=resend", *flags, program=PROGRAM)
        self.address, self.pid = frontend.ready()["http"], server.process.pid

    def ask(self, photo: int) -> float:
        began, link = time.monotonic(), http.client.HTTPConnection(self.address)
        link.request("POST", "/classify", BODIES[photo])
        if b'"exact"' not in (said := link.getresponse().read()):
            return 2000
        assert ANSWERS.setdefault(photo, said) == said, (ANSWERS[photo], said)
        return 1e3 * (time.monotonic() - began)

    def turn(self, rate: float, seed: int) -> tuple[list[float], float]:
        draws, asked, before = random.Random(seed), [], cpu_s(self.pid)
        with ThreadPoolExecutor(64) as pool:
            for _ in range(int(rate * TURN_S)):
                time.sleep(draws.expovariate(rate))
                asked.append(pool.submit(self.ask, draws.randrange(len(BODIES))))
        return [it.result() for it in asked], 1e3 * (cpu_s(self.pid) - before) / len(asked)


with tempfile.TemporaryDirectory() as folder, Nodes(Path(folder)) as stack:
    fleets = [stack.enter_context(Nodes(Path(tempfile.mkdtemp(dir=folder)))) for _ in range(2)]
    served = {"alone": Served(fleets[0]), "lent": Served(fleets[1], LEND="1")}
    for name, it in served.items():
        print(f"{name}: {np.median([it.ask(photo) for photo in range(30)]):.1f} ms, one at a time")
    alone = np.median([served["alone"].ask(photo) for photo in range(30)])
    for busy in BUSY:
        rate = float(busy) * len(OURS) * 1e3 / alone
        turns = [[it.turn(rate, seed) for it in served.values()] for seed in range(TURNS)]
        for name, ours in zip(served, zip(*turns, strict=True), strict=True):
            ms, cpu = np.concatenate([it[0] for it in ours]), np.mean([it[1] for it in ours])
            quantiles = np.quantile(ms, [0.5, 0.9, 0.99]).round()
            print(f"{busy} {name}: {len(ms)} at {rate:.0f}/s, p50 p90 p99 {quantiles} ms,", end=" ")
            print(f"{np.mean(ms > 60):.1%} over 60, {cpu:.1f} ms of CPU", flush=True)
