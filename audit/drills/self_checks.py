"""docs/trust.md: a server finds out that it is wrong, and nothing else takes it out of service."""

import asyncio
import time
from contextlib import suppress
from pathlib import Path

import onnx
from aiohttp import web

from .fleet import Fleet, tally
from .room import check_reconstructions

# Several periods of a server's checks, so that a flip that it missed would reach many answers.
AFTER_A_FLIP_S = 15


async def flipped_bit(fleet: Fleet):
    """A bit of the last bias flips in one server after another: a large one, then smaller ones."""
    await fleet.start(servers=5, frontends=2)
    traffic = fleet.meanwhile(fleet.traffic(200, fleet.frontends, fleet.new_image))
    flips = []
    for server, bit in zip(fleet.servers, (30, 22, 20, 18), strict=False):
        places = await asyncio.to_thread(_flip, server.process.pid, fleet.bundle, bit)
        fleet.expect(places > 0, f"the bit was flipped in {places} places")
        flips.append(time.monotonic())
        await asyncio.sleep(AFTER_A_FLIP_S)
        await fleet.until(lambda: fleet.has_in_service(5), f"{server.name} to serve again")
        warnings = " ".join((await fleet.status())["warnings"])
        # It names three, and counts the rest.
        is_named = server.name in warnings or len(flips) == 4 and "and 1 more" in warnings
        fleet.expect(is_named, f"status {'named' if is_named else 'left out'} {server.name}")
    traffic.cancel()
    await asyncio.sleep(1)
    fleet.check_answers()
    check_reconstructions(fleet)


def _flip(pid: int, bundle: Path, bit: int) -> int:
    """Wherever the server's processes hold the bias. It returns how many places that is."""
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    count = 0
    with suppress(OSError):
        count += _flip_in(pid, bundle, bit)
        for child in " ".join(it.read_text() for it in lists).split():
            count += _flip(int(child), bundle, bit)
    return count


def _flip_in(pid: int, bundle: Path, bit: int) -> int:
    graph = onnx.load(bundle / "model.onnx").graph
    name = next(node.input[2] for node in reversed(graph.node) if len(node.input) == 3)
    [bias] = (onnx.numpy_helper.to_array(it) for it in graph.initializer if it.name == name)
    flipped = (bias[:1].view("u4") ^ 1 << bit).tobytes()
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        places = []
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            span, mode, *_ = line.split()
            start, end = (int(address, 16) for address in span.split("-"))
            with suppress(OSError, OverflowError):
                memory.seek(start)
                data, at = memory.read(end - start) if mode == "rw-p" else b"", -1
                while (at := data.find(bias.tobytes(), at + 1)) >= 0:
                    places.append(start + at)
        for place in places:
            memory.seek(place)
            memory.write(flipped)
    return len(places)


async def touchy_backends(fleet: Fleet):
    """Requests that draw an empty output or a 503 come twice a second, and are new each time."""
    await fleet.start(backends=True)

    async def flaw(_, pixels, outputs):
        mark = pixels[0, 0, -1].tobytes() if pixels.ndim == 4 else None
        if mark == bytes([251] * 28):
            raise web.HTTPServiceUnavailable
        return [each[:, :0] for each in outputs] if mark == bytes([247] * 28) else outputs

    for backend in fleet.backends:
        backend.flaw = flaw
    traffic = fleet.meanwhile(fleet.traffic(40, fleet.frontends, fleet.new_image))
    for shade, draws in ((247, "an empty output"), (251, "a 503")):
        asks = []
        for _ in range(40):
            image, door = fleet.new_image(), fleet.random.choice(fleet.frontends)
            image[0, -1] = shade
            asks.append(fleet.meanwhile(fleet.ask(door, image)))
            await asyncio.sleep(0.5)
        outcomes = await asyncio.gather(*asks)
        said = f"requests that draw {draws} got {tally(outcomes)}"
        fleet.expect(sum(each.scores is not None for each in outcomes) >= 0.9 * len(asks), said)
    traffic.cancel()
    out = [it.name for it in fleet.servers if it.exits or "out of service" in it.log.read_text()]
    fleet.expect(not out, f"{len(out)} servers were taken out of service")
    blamed = {"quarantined", "model_failed", "unavailable"} & {it.kind for it in fleet.outcomes}
    fleet.expect(not blamed, f"good inputs were refused for {len(blamed)} reasons but time")
    fleet.check_answers()


DRILLS = [flipped_bit, touchy_backends]
