"""docs/planning.md, "After a fault": ten seconds on, a fleet answers as well as it did before."""

import asyncio
import signal
import time

from ..plan import MEDIAN_MS
from .fleet import Fleet, tally

SERVERS, LANES = 6, 8
RATE = 0.6 * SERVERS * LANES * 1000 / MEDIAN_MS
FAULT_S, HEALS_WITHIN_S, JUDGED_S = 4, 10, 10


async def healing(fleet: Fleet) -> None:
    """There is no traffic while it heals, so that only time can undo what the frontend learnt."""
    await fleet.start(SERVERS, frontends=1, lanes=LANES, relayed=True)

    async def delay() -> None:
        fleet.delay_s = 0.1
        await asyncio.sleep(FAULT_S)
        fleet.delay_s = 0.0

    async def slow_servers() -> None:
        ends = time.monotonic() + FAULT_S
        while time.monotonic() < ends:
            for sign, seconds in (signal.SIGSTOP, 0.03), (signal.SIGCONT, 0.01):
                for server in fleet.servers:
                    server.process.send_signal(sign)
                await asyncio.sleep(seconds)

    before, _ = await _inexact_share(fleet)
    for fault in delay, slow_servers:
        traffic = fleet.meanwhile(fleet.traffic(RATE, fleet.frontends, fleet.new_image))
        await fault()
        traffic.cancel()
        await asyncio.sleep(HEALS_WITHIN_S)
        after, said = await _inexact_share(fleet)
        what = f"after {fault.__name__} came {said}, and {before:.1%} had not been exact before"
        fleet.expect(after <= 2 * before + 0.01, what)
    fleet.check_answers()


async def _inexact_share(fleet: Fleet) -> tuple[float, str]:
    began = time.monotonic()
    traffic = fleet.meanwhile(fleet.traffic(RATE, fleet.frontends, fleet.new_image))
    await asyncio.sleep(JUDGED_S)
    traffic.cancel()
    await asyncio.sleep(1)
    outcomes = [each for each in fleet.outcomes if each.sent >= began]
    return sum(each.kind != "exact" for each in outcomes) / len(outcomes), tally(outcomes)


DRILLS = [healing]
