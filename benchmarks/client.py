"""The Python client while frontends freeze and die. Prints one JSON line for each run.

    PYTHONPATH=harness .venv/bin/python benchmarks/client.py --seeds 1 2 3

`pings` is the client as it comes, and `timeouts` is the same with `patience=None`. `pinned` keeps
each query to the frontend that it drew, as a client with one address would.
"""

import argparse
import asyncio
import gc
import json
import random
import time
from contextlib import AsyncExitStack
from pathlib import Path

from stage import fleet_of, judge, playing, read_workload, schedule

from fleets import ROOT, sample_images
from tailcut.client import AsyncClient, Refused


async def play(workload: dict, fleet, mode: str, seed: int) -> dict:
    draw, images, record = random.Random(seed), sample_images(), []
    deadline, seconds = workload["deadline_ms"] / 1e3, workload["duration_s"]
    [[_, qps]] = workload["traffic"]["qps"]
    addresses = [frontend["http"] for frontend in fleet.description["frontends"]]
    options = {"deadline": deadline} | ({} if mode == "pings" else {"patience": None})

    async def ask(client, image: int, due: float):
        try:
            answer = await client.infer(images[image][None], since=due)
        except Refused:
            answer = None
        if due >= start:
            record.append((image, time.monotonic() - due, answer))

    async with AsyncExitStack() as stack:
        clients = [
            await stack.enter_async_context(AsyncClient(frontends, "fashion", **options))
            for frontends in (addresses if mode == "pinned" else [addresses])
        ]
        due, cpu, sent = time.monotonic(), time.process_time(), []
        start = due + workload["warmup_s"]
        with playing(schedule(workload, fleet, seconds, seed), start):
            async with asyncio.TaskGroup() as calls:
                while (due := due + draw.expovariate(qps)) < start + seconds:
                    await asyncio.sleep(due - time.monotonic())
                    calls.create_task(ask(draw.choice(clients), draw.randrange(len(images)), due))
                    sent.append(due)
        cpu_us = round((time.process_time() - cpu) / len(sent) * 1e6)
    assert len(record) == sum(due >= start for due in sent), "not one outcome for each query"
    return judge(record, images, deadline) | {"client_cpu_us": cpu_us}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", type=Path, default=ROOT / "workloads/frontend-faults.toml")
    modes = ["pings", "timeouts", "pinned"]
    parser.add_argument("--modes", nargs="+", choices=modes, default=modes)
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    args = parser.parse_args()
    # A full collection of the growing record would stop the client for longer than a deadline.
    gc.disable()
    for seed in args.seeds:
        for mode in args.modes:
            with fleet_of(args.workload, "auto") as fleet:
                result = asyncio.run(play(read_workload(args.workload), fleet, mode, seed))
            print(json.dumps({"mode": mode, "seed": seed} | result), flush=True)
            gc.collect()


if __name__ == "__main__":
    main()
