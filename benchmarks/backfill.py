"""Live photos beside other work: what the live ones miss, and how much the servers do.

    PYTHONPATH=harness .venv/bin/python benchmarks/backfill.py --bundle BUNDLE --photos PHOTOS

A backfill runs alone first, which gives the most that the servers can do. Live traffic is then
half of that, with a deadline of 2.5 inferences and 6 ms: alone, and beside an endless backfill.

With `--neighbours QUICK SLOW`, a second fleet serves one model at 60 ms, beside another at 1 s.
Each takes a stated share of the servers. `untrained:NAME` is one of timm's architectures with
random weights, which costs as much as the real model.
"""

import argparse
import asyncio
import itertools
import random
import re
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import urlopen

from fleets import ROOT, TAILCUT, Fleet, fleet_up, wait_until
from monitoring import metric, metrics_addresses
from tailcut.client import AsyncClient, Refused
from tailcut.train.executable import find_model

# Sends a photo, and says what came of it.
Upload = Callable[[], Awaitable[str]]
ANSWERS = ("exact", "reconstructed")


def uploader(call: Callable[..., Awaitable[Any]], folder: Path, **options: Any) -> Upload:
    photos = itertools.cycle([path.read_bytes() for path in sorted(folder.iterdir())])

    async def upload() -> str:
        start = time.monotonic()
        try:
            kind: str = (await call(next(photos), **options)).kind
        except Refused as refusal:
            return refusal.reason
        return kind if time.monotonic() - start <= options["deadline"] else "late"

    return upload


async def endlessly(upload: Upload, callers: int, seconds: float) -> float:
    """Answers a second."""
    end = time.monotonic() + seconds

    async def caller() -> int:
        answers = 0
        while time.monotonic() < end:
            if await upload() in ANSWERS:
                answers += time.monotonic() < end
            else:
                await asyncio.sleep(0.01)
        return answers

    return sum(await asyncio.gather(*(caller() for _ in range(callers)))) / seconds


async def at_random(upload: Upload, rate: float, seconds: float) -> Counter[str]:
    due, calls = time.monotonic(), []
    end = due + seconds
    while rate and (due := due + random.expovariate(rate)) < end:
        await asyncio.sleep(due - time.monotonic())
        calls.append(asyncio.ensure_future(upload()))
    return Counter([await call for call in calls])


def misses(outcomes: Counter[str]) -> str:
    missed = {why: count for why, count in outcomes.items() if why not in ANSWERS}
    rebuilt, causes = outcomes["reconstructed"], f" {missed}" if missed else ""
    return f"{sum(missed.values())} of {outcomes.total()} missed{causes}, {rebuilt} rebuilt"


def client_of(fleet: dict[str, Any], model: str) -> AsyncClient:
    return AsyncClient([it["http"] for it in fleet["frontends"]], model)


async def beside_a_backfill(fleet: dict[str, Any], args: argparse.Namespace) -> None:
    callers = 4 * args.servers
    async with client_of(fleet, fleet["model"]) as client:
        patient = uploader(client.classify, args.photos, deadline=60)
        background = uploader(client.classify, args.photos, deadline=60, priority="background")
        await endlessly(patient, callers, 3)
        most = await endlessly(patient, callers, 10)
        deadline = 2.5 * args.servers / most + 0.006
        live = uploader(client.classify, args.photos, deadline=deadline)
        print(f"The servers can do {most:.0f} a second. The deadline is {1e3 * deadline:.0f} ms.")
        print(f"Background work alone: {await endlessly(background, callers, 10) / most:.1%} done")
        for name, backfill, beside in [
            ("alone", patient, 0),
            ("beside background work", background, callers),
            ("beside patient requests", patient, callers),
        ]:
            outcomes, done = await asyncio.gather(
                at_random(live, most / 2, args.seconds), endlessly(backfill, beside, args.seconds)
            )
            done += sum(outcomes[kind] for kind in ANSWERS) / args.seconds
            print(f"Live {name}: {misses(outcomes)}, {done / most:.1%} done")


async def seconds_worked(fleet: Fleet) -> float:
    # Metrics lag a little behind the work.
    await asyncio.sleep(1.5)
    servers = metrics_addresses(fleet, "server")
    return sum(float(metric(it, "tailcut_server_demand_seconds_total")) for it in servers)


async def inference_time(fleet: Fleet, upload: Upload, callers: int) -> float:
    """By the servers' own clocks, since one client cannot fill them with a quick model."""
    await endlessly(upload, callers, 5)
    before = await seconds_worked(fleet)
    answers = 0
    for _ in range(20):
        answers += sum(
            it in ANSWERS for it in await asyncio.gather(*(upload() for _ in range(callers)))
        )
    return (await seconds_worked(fleet) - before) / answers


async def beside_a_slow_model(fleet: Fleet, args: argparse.Namespace) -> None:
    about = fleet.description
    async with client_of(about, about["model"]) as first, client_of(about, "slow") as second:
        slow_s, quick_s = [
            await inference_time(fleet, uploader(call, args.photos, deadline=60), args.servers)
            for call in (second.embed, first.classify)
        ]
        quick = uploader(first.classify, args.photos, deadline=0.06)
        slow = uploader(second.embed, args.photos, deadline=1)
        rate = args.quick_share * args.servers / quick_s
        seconds = args.quick_queries / rate
        await at_random(quick, rate, 3)
        print(
            f"The quick model takes {1e3 * quick_s:.1f} ms, and at {rate:.0f} a second "
            f"{args.quick_share:.0%} of {args.servers} servers. "
            f"The slow one takes {1e3 * slow_s:.0f} ms."
        )
        for share in args.slow_shares:
            ours, theirs = await asyncio.gather(
                at_random(quick, rate, seconds),
                at_random(slow, share * args.servers / slow_s, seconds),
            )
            print(f"With it on {share:.0%}: quick {misses(ours)}; slow {misses(theirs)}")


def is_ready(fleet: dict[str, Any], model: str) -> bool:
    try:
        for frontend in fleet["frontends"]:
            urlopen(f"http://{frontend['http']}/v2/models/{model}/ready").close()
    except HTTPError:
        return False
    return True


@contextmanager
def serving(servers: int, model: str, slow: str | None = None) -> Iterator[Fleet]:
    """What the commands say is shown only if they fail, so that the figures stand together."""
    with tempfile.TemporaryDirectory() as folder, Path(folder, "log").open("w") as log:
        workload, state = Path(folder, "workload.toml"), Path(folder, "state")
        uploads = (ROOT / "workloads/uploads.toml").read_text()
        uploads = uploads.replace("racks = 5", f"racks = {min(5, servers)}")
        workload.write_text(re.sub(r"(?m)^servers = .*", f"servers = {servers}", uploads))
        try:
            with fleet_up(workload, state, "--bundle", model, stderr=log) as fleet:
                if slow:
                    store = f"--store={fleet.description['store']}"
                    deploy = [TAILCUT, "deploy", slow, "--name=slow", store]
                    subprocess.run(deploy, check=True, stdout=log, stderr=log)
                    wait_until(lambda: is_ready(fleet.description, "slow"), "the slow model")
                yield fleet
        except Exception:
            print(Path(log.name).read_text())
            raise


def untrained(architecture: str) -> str:
    import timm
    import torch

    folder = ROOT / "runs" / architecture
    torch.manual_seed(0)
    timm.models.save_for_hf(timm.create_model(architecture), str(folder), safe_serialization=True)
    return str(folder)


def source(name: str) -> str:
    if name.startswith("untrained:"):
        name = untrained(name.removeprefix("untrained:"))
    elif not name.startswith("hf://"):
        return str(Path(name).resolve())
    # A first export can take longer than a fleet has to start.
    find_model(name)
    return name


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bundle", type=source, help="for the backfill")
    parser.add_argument("--neighbours", type=source, nargs=2, help="a classifier and an embedder")
    parser.add_argument("--photos", type=Path, required=True, help="a folder of JPEGs")
    parser.add_argument("--servers", type=int, default=16, help="of one lane")
    parser.add_argument("--seconds", type=float, default=30, help="for each kind of backfill")
    parser.add_argument("--quick-queries", type=int, default=7500, help="beside each slow share")
    parser.add_argument("--quick-share", type=float, default=0.15, help="of the servers")
    parser.add_argument("--slow-shares", type=float, nargs="+", default=[0, 0.3, 0.6])
    args = parser.parse_args()
    if args.bundle:
        with serving(args.servers, args.bundle) as fleet:
            asyncio.run(beside_a_backfill(fleet.description, args))
    if args.neighbours:
        with serving(args.servers, *args.neighbours) as fleet:
            asyncio.run(beside_a_slow_model(fleet, args))


if __name__ == "__main__":
    main()
