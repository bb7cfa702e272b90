"""Live photos beside an endless backfill: what the live ones miss, and how much the servers do.

    PYTHONPATH=harness .venv/bin/python benchmarks/backfill.py --bundle BUNDLE --photos PHOTOS

The backfill runs alone first, which gives the most that the servers can do. Live traffic is then
half of that, with a deadline of 2.5 inferences and 6 ms: alone, and beside the backfill.
"""

import argparse
import asyncio
import itertools
import random
import re
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

from fleets import ROOT, fleet_up
from tailcut.client import AsyncClient, Refused


async def play(
    client: AsyncClient,
    photos: list[bytes],
    seconds: float,
    callers: int,
    live_rate: float = 0,
    deadline: float = 0,
    priority: str | None = None,
) -> Counter[str]:
    counts: Counter[str] = Counter()
    end, uploads = time.monotonic() + seconds, itertools.cycle(photos)

    async def backfill() -> None:
        options = {"priority": priority} if priority else {}
        while time.monotonic() < end:
            try:
                await client.classify(next(uploads), deadline=60, **options)
                counts["backfill"] += time.monotonic() < end
            except Refused:
                await asyncio.sleep(0.01)

    async def live() -> None:
        try:
            counts[(await client.classify(next(uploads), deadline=deadline)).kind] += 1
        except Refused:
            counts["missed"] += 1

    async with asyncio.TaskGroup() as group:
        for _ in range(callers):
            group.create_task(backfill())
        due = time.monotonic()
        while live_rate and (due := due + random.expovariate(live_rate)) < end:
            await asyncio.sleep(due - time.monotonic())
            group.create_task(live())
    return counts


async def measure(listing: dict[str, Any], args: argparse.Namespace) -> None:
    photos = [path.read_bytes() for path in sorted(args.photos.iterdir())]
    frontends, callers = [it["http"] for it in listing["frontends"]], 4 * args.servers
    async with AsyncClient(frontends, listing["model"]) as client:
        await play(client, photos, 3, callers)
        most = (await play(client, photos, 5, callers))["backfill"] / 5
        deadline = 2.5 * args.servers / most + 0.006
        print(f"The servers can do {most:.0f} a second. The deadline is {1e3 * deadline:.0f} ms.")
        for name, beside, priority in [
            ("alone", 0, None),
            ("beside background work", callers, "background"),
            ("beside patient requests", callers, None),
        ]:
            counts = await play(client, photos, args.seconds, beside, most / 2, deadline, priority)
            offered = counts["exact"] + counts["reconstructed"] + counts["missed"]
            done = (counts.total() - counts["missed"]) / args.seconds / most
            print(
                f"Live {name}: {counts['missed']} of {offered} missed and",
                f"{counts['reconstructed']} rebuilt. The servers did {done:.0%} of what they can.",
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bundle", type=Path, required=True)
    parser.add_argument("--photos", type=Path, required=True, help="a folder of JPEGs")
    parser.add_argument("--servers", type=int, default=16, help="of one lane")
    parser.add_argument("--seconds", type=float, default=30, help="for each kind of backfill")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        workload = Path(folder, "workload.toml")
        uploads = (ROOT / "workloads/uploads.toml").read_text()
        workload.write_text(re.sub(r"(?m)^servers = .*", f"servers = {args.servers}", uploads))
        with fleet_up(workload, Path(folder, "state"), "--bundle", args.bundle.resolve()) as fleet:
            asyncio.run(measure(fleet.description, args))


if __name__ == "__main__":
    main()
