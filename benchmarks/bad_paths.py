"""One of four frontends drops packets, or is cut off. Prints one JSON line for each phase.

    PYTHONPATH=harness unshare --net .venv/bin/python benchmarks/bad_paths.py

It needs root and nftables, and a network namespace of its own, whose rules it replaces.
"""

import asyncio
import gc
import json
import random
import socket
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

from fleets import DEMO_BUNDLE, TAILCUT, Oracle, sample_images
from nodes import Nodes
from tailcut.client import AsyncClient, Refused

QPS, SECONDS = 400, 10
FRONTENDS = [f"127.0.0.1:{8000 + index}" for index in range(4)]
# The first frontend's packets are known by its group.
FROM_IT, TO_IT = "meta skgid 500", "tcp dport 8000"
DROPPED = {
    "5% lost": [f"{way} numgen random mod 100 < 5" for way in (FROM_IT, TO_IT)],
    "20% lost": [f"{way} numgen random mod 100 < 20" for way in (FROM_IT, TO_IT)],
    "cut off from its servers": [f"{FROM_IT} tcp dport 7000-7005"],
    "cut off": [FROM_IT, TO_IT],
}


def drop(packets: list[str]):
    rules = "".join(f"{match} drop\n" for match in packets)
    chain = f"chain out {{\ntype filter hook output priority 0\n{rules}}}"
    script = f"flush ruleset\ntable inet faults {{\n{chain}\n}}\n"
    subprocess.run(["nft", "--file", "-"], input=script, text=True, check=True)


async def play(client: AsyncClient) -> Counter:
    images, outcomes, answers = sample_images(), Counter(), []

    async def ask(batch):
        try:
            answers.append((batch, await client.infer(batch)))
        except Refused as refusal:
            outcomes[refusal.reason] += 1

    async with asyncio.TaskGroup() as calls:
        due = start = time.monotonic()
        while (due := due + random.expovariate(QPS)) < start + SECONDS:
            await asyncio.sleep(due - time.monotonic())
            calls.create_task(ask(random.choice(images)[None]))
    oracle = Oracle(DEMO_BUNDLE)
    for batch, answer in answers:
        outcomes.update({answer.kind: 1, "by that frontend": int(answer.frontend == FRONTENDS[0])})
        if answer.kind == "exact":
            oracle.check_exact(batch, answer.scores)
    return outcomes


async def play_phases():
    async with AsyncClient(FRONTENDS, "fashion") as client:
        for fault, packets in DROPPED.items():
            for phase, dropped in [("calm", []), (fault, packets)]:
                drop(dropped)
                print(json.dumps({"phase": phase} | await play(client)), flush=True)


def main():
    assert not any(name.startswith(("e", "w")) for _, name in socket.if_nameindex()), __doc__
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    gc.disable()
    with tempfile.TemporaryDirectory() as folder, Nodes(Path(folder)) as nodes:
        nodes.run("deploy", DEMO_BUNDLE)
        for rack in range(6):
            flags = [f"--listen=127.0.0.1:{7000 + rack}", f"--rack={rack}", "--lanes=10"]
            nodes.start("server", *flags, "--inject-median-ms=32", "--inject-sigma=0.1").ready()
        for group, address in enumerate(FRONTENDS, 500):
            command = [TAILCUT, "frontend", f"--http={address}", "--grpc=127.0.0.1:0"]
            nodes.start(f"--regid={group}", "--clear-groups", *command, program="setpriv").ready()
        asyncio.run(play_phases())


if __name__ == "__main__":
    main()
