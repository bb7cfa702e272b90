"""docs/planning.md, "When servers are busy": overload, and answers rebuilt for want of room."""

import asyncio
import json
import signal
import time
from collections import Counter
from pathlib import Path

import aiohttp
import numpy as np

from ..plan import MEDIAN_MS
from ..reference import Version
from ..responses import REFUSALS, TOLERANCE
from .fleet import IMAGES, Fleet, tally

SERVERS, LANES = 5, 6
CAPACITY = SERVERS * LANES * 1000 / MEDIAN_MS
WINDOW_S = 5
FLOOD_S, FLOODERS = 15, 1000
FOR_ROOM = "tailcut_rebuilt_for_room_total"


async def want_of_room(fleet: Fleet):
    """Calm, then half as much again as the servers can run, under each limit."""
    await fleet.start(SERVERS, frontends=1, lanes=LANES)
    [frontend] = fleet.frontends
    for most in (0.05, 0, 1):
        if most != 0.05:
            await fleet.run("configure", "fashion", f"--most-rebuilt={most}")
        await _offer(fleet, 0.5, 8, [frontend])
        samples = []
        traffic = fleet.meanwhile(_offer(fleet, 1.5, 20, [frontend]))
        while not traffic.done():
            samples.append((time.monotonic(), await fleet.metric(frontend, FOR_ROOM)))
            await asyncio.sleep(0.1)
        (began, before), (ended, after) = samples[0], samples[-1]
        outcomes = [each for each in fleet.outcomes if began <= each.sent < ended]
        answered = np.array([each.ended for each in fleet.outcomes if each.scores is not None])
        # The count is read only ten times a second, so each window is given two in hand.
        worst = max(
            (then - count - 2) / ((at < answered) & (answered <= at + WINDOW_S)).sum()
            for at, count in samples
            if at + WINDOW_S < ended
            for then in [max(it for when, it in samples if when <= at + WINDOW_S)]
        )
        fleet.expect(
            worst <= most and (after > before) == (most > 0) and (most < 1 or worst > 0.05),
            f"--most-rebuilt {most}: {after - before:.0f} for want of room, {max(worst, 0):.1%} of"
            f" the answers in the worst {WINDOW_S} s; clients got {tally(outcomes)}",
        )
    _check(fleet)


async def room_behind_a_proxy(fleet: Fleet):
    """Frontends freeze in turn, so that what ran in a query's place may be collected."""
    await fleet.start(SERVERS, frontends=3, lanes=LANES)
    await fleet.run("configure", "fashion", "--most-rebuilt=1")
    traffic = fleet.meanwhile(_offer(fleet, 1.3, 50, [await fleet.add_proxy()]))
    while not traffic.done():
        for number in (signal.SIGSTOP, signal.SIGCONT):
            fleet.frontends[0].process.send_signal(number)
            await asyncio.sleep(0.6)
        fleet.frontends.append(fleet.frontends.pop(0))
    for name in (FOR_ROOM, "tailcut_collected_total"):
        count = sum([await fleet.metric(frontend, name) for frontend in fleet.frontends])
        fleet.expect(count > 0, f"{name} is {count:.0f}")
    _check(fleet)


async def flood(fleet: Fleet):
    """docs/api.md, "Overload": a frontend is sent far more than it can read, beside a trickle."""
    await fleet.start(SERVERS, frontends=1)
    [frontend], statuses = fleet.frontends, Counter()
    # A long row of JSON costs a frontend much more than it costs its sender.
    tensor = {"name": "image", "datatype": "UINT8", "shape": [64, 1, 28, 28]}
    body = json.dumps({"inputs": [tensor | {"data": IMAGES[:64].ravel().tolist()}]}).encode()
    url, ends = f"http://{frontend.http}/v2/models/fashion/infer", time.monotonic() + FLOOD_S

    async def insist():
        while time.monotonic() < ends:
            try:
                async with fleet.session.post(url, data=body) as response:
                    await response.read()
                    statuses[response.headers.get("reason", "answered")] += 1
            except aiohttp.ClientError:
                statuses["no response"] += 1

    trickle = fleet.meanwhile(fleet.traffic(20, [frontend], fleet.new_image))
    await asyncio.gather(*(insist() for _ in range(FLOODERS)))
    await asyncio.sleep(1)
    trickle.cancel()
    fleet.expect(set(statuses) <= {"answered", *REFUSALS}, f"the flood got {dict(statuses)}")
    after = await asyncio.gather(*(fleet.ask(frontend, fleet.new_image()) for _ in range(20)))
    answered = sum(each.scores is not None for each in after)
    fleet.expect(answered > 10 and not frontend.exits, f"a second after it came {tally(after)}")
    fleet.check_answers()


async def _offer(fleet: Fleet, load: float, seconds: float, doors: list):
    def options():
        return fleet.random.choice([{}] * 6 + [{"exact_only": True}, {"min_confidence": 0.99}])

    traffic = fleet.meanwhile(fleet.traffic(load * CAPACITY, doors, fleet.new_image, options))
    await asyncio.sleep(seconds)
    traffic.cancel()
    await asyncio.sleep(1)


def _check(fleet: Fleet):
    fleet.check_answers()
    if not check_reconstructions(fleet):
        fleet.breaches.append("the overload brought no reconstruction")


def check_reconstructions(fleet: Fleet, bundle: Path | None = None) -> int:
    """Computes each one again, or each of one `bundle`, and returns how many there were."""
    logs = (log.read_text().splitlines() for log in fleet.folder.glob("groups-*"))
    lines = {line["group"]: line for log in logs for line in map(json.loads, log)}
    numbers = {each.id: number for number, each in enumerate(fleet.outcomes)}

    class OfWhatWasSent(Version):
        images = np.array([each.image for each in fleet.outcomes])

    version, wrong, unwanted = OfWhatWasSent(bundle or fleet.bundle), 0, 0
    rebuilt = [each for each in fleet.outcomes if each.kind == "reconstructed"]
    rebuilt = [each for each in rebuilt if not bundle or each.marks["digest"] == version.digest]
    for each in rebuilt:
        line, confidence = lines[each.marks["group"]], each.marks["confidence"]
        size, members = version.sizes[line["size"]], [it["id"] for it in line["members"]]
        right = version.rebuild(np.array([[numbers[it] for it in members]]), line["slot"], size)
        wrong += not (
            members[line["slot"]] == each.id
            and (line["version"], line["digest"]) == (version.name, version.digest)
            and all(it["arrived"] or it["id"] == each.id for it in line["members"])
            and np.abs(np.exp(each.scores) - right).max() <= TOLERANCE
            and abs(confidence - version.confidence(right, size)[0]) <= 10 * TOLERANCE
        )
        least = each.options.get("min_confidence", 0)
        unwanted += "exact_only" in each.options or confidence < least
    fleet.expect(
        not wrong and not unwanted,
        f"of {len(rebuilt):,} reconstructions, {wrong} were wrong and {unwanted} had been declined",
    )
    return len(rebuilt)


DRILLS = [want_of_room, room_behind_a_proxy, flood]
