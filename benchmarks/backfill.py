"""Live photos beside other work: what the live ones miss, and how much the servers do.

    PYTHONPATH=harness .venv/bin/python benchmarks/backfill.py --bundle BUNDLE --photos PHOTOS

A backfill runs alone first, which gives the most that the servers can do. Live traffic is then
half of that, with a deadline of 2.5 inferences and 6 ms: alone, and beside an endless backfill.

With `--neighbours QUICK SLOW`, a second fleet serves one model at 60 ms, beside another at 1 s that
takes a share of the servers.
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

from fleets import ROOT, TAILCUT, fleet_up, wait_until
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


async def beside_a_slow_model(fleet: dict[str, Any], args: argparse.Namespace) -> None:
    async with client_of(fleet, fleet["model"]) as first, client_of(fleet, "slow") as second:
        quick = uploader(first.classify, args.photos, deadline=0.06)
        slow, patient = (uploader(second.embed, args.photos, deadline=it) for it in (1, 60))
        await endlessly(patient, 2 * args.servers, 10)
        most = await endlessly(patient, 2 * args.servers, 10)
        await at_random(quick, 15 * args.servers, 3)
        print(f"The slow model takes {1e3 * args.servers / most:.0f} ms.")
        for share in (0, 0.3, 0.6):
            ours, theirs = await asyncio.gather(
                at_random(quick, 15 * args.servers, args.seconds),
                at_random(slow, share * most, args.seconds),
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
def serving(servers: int, model: str, slow: str | None = None) -> Iterator[dict[str, Any]]:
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
                yield fleet.description
        except Exception:
            print(Path(log.name).read_text())
            raise


def source(name: str) -> str:
    if not name.startswith("hf://"):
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
    parser.add_argument("--seconds", type=float, default=30, help="for each mix of work")
    args = parser.parse_args()
    if args.bundle:
        with serving(args.servers, args.bundle) as fleet:
            asyncio.run(beside_a_backfill(fleet, args))
    if args.neighbours:
        with serving(args.servers, *args.neighbours) as fleet:
            asyncio.run(beside_a_slow_model(fleet, args))


if __name__ == "__main__":
    main()
