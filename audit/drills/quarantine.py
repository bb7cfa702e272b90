"""PROMISES.md, "Inputs": what a harmful input may cost, and that no good one is banned."""

import asyncio
import itertools
import json
import shutil
import signal
import time

import numpy as np
import onnx
from aiohttp import web

from ..releases import sha256
from .fleet import IMAGES, Fleet, tally

SHADE = 251
HARMFUL = np.full((1, 28, 28), SHADE, np.uint8)
SENT_FOR_S = 300
AT_FIRST_S = 10
FAULT_S = 150
FORGIVEN_S = 60


async def crash_backend(fleet: Fleet, proxied=False):
    """The input kills the backend that sees it."""

    async def harm(backend):
        fleet.meanwhile(backend.crash())

    await _harm_backends(fleet, harm, proxied)


async def crash_behind_a_proxy(fleet: Fleet):
    await crash_backend(fleet, proxied=True)


async def hang(fleet: Fleet):
    """Its inference never ends."""

    async def harm(_):
        pass

    await _harm_backends(fleet, harm)


async def gateway_error(fleet: Fleet):
    """It draws a 503, which is what a gateway says when its worker has died."""

    async def harm(_):
        raise web.HTTPServiceUnavailable

    await _harm_backends(fleet, harm)


async def heavy(fleet: Fleet):
    """The embedded model's time depends on its data, in an operator that cannot be interrupted."""
    fleet.bundle = _with_heavy_branch(fleet.bundle, fleet.folder / "bundles/1")
    await fleet.start()

    harms: list[float] = []

    async def watch_logs():
        while True:
            stopped = sum(it.log.read_text().count("was stopped at") for it in fleet.servers)
            harms.extend([time.monotonic()] * (stopped - len(harms)))
            await asyncio.sleep(0.1)

    watching = fleet.meanwhile(watch_logs())
    outcomes = await _send_every_second(fleet, fleet.frontends, harms, most_later=4)
    watching.cancel()
    fleet.expect(all(each.kind != "exact" for each in outcomes), f"it got {tally(outcomes)}")
    fleet.check_answers()


async def _harm_backends(fleet: Fleet, harm, proxied=False):
    await fleet.start(backends=True)
    harms, tile = [], fleet.version.tiles(HARMFUL[None], fleet.version.sizes[0])[0]

    async def flaw(backend, pixels, outputs):
        carried = tile if pixels.ndim == 5 else HARMFUL
        if (pixels == carried).all((-1, -2)).any():
            harms.append(time.monotonic())
            await harm(backend)
            await fleet.over.wait()
        return outputs

    for backend in fleet.backends:
        backend.flaw = flaw
    doors = [await fleet.add_proxy()] if proxied else fleet.frontends
    outcomes = await _send_every_second(fleet, doors, harms, most_later=0)
    # The model itself takes it, so servers answer it from their CPUs.
    answered = sum(each.scores is not None for each in outcomes)
    is_blamed = any(each.kind in ("quarantined", "model_failed") for each in outcomes)
    fleet.expect(answered >= 0.9 * SENT_FOR_S and not is_blamed, f"it got {tally(outcomes)}")
    fleet.outcomes += outcomes
    fleet.check_answers()


async def _send_every_second(fleet: Fleet, doors: list, harms: list[float], most_later: int):
    traffic = fleet.meanwhile(fleet.traffic(40, doors, fleet.new_image))
    await asyncio.sleep(10)
    began, sent = time.monotonic(), []
    for second, door in zip(range(SENT_FOR_S), itertools.cycle(doors)):
        await asyncio.sleep(began + second - time.monotonic())
        sent.append(fleet.meanwhile(fleet.ask(door, HARMFUL, keep=False)))
    await asyncio.sleep(3)
    traffic.cancel()
    times = [round(at - began, 1) for at in harms]
    at_first = sum(at < AT_FIRST_S for at in times)
    fleet.expect(
        0 < at_first <= 4 and len(times) - at_first <= most_later,
        f"it harmed {at_first} servers at first and {len(times) - at_first} more, at {times} s",
    )
    fleet.expect(not any(server.exits for server in fleet.servers), "it must end no server")
    return await asyncio.gather(*sent)


def _with_heavy_branch(bundle, folder):
    """Each pixel of the harmful shade adds eight rows and columns to a product of matrices."""
    shutil.copytree(bundle, folder)
    model = onnx.load(folder / "model.onnx")
    model.graph.node[-1].output[0] = "sound"
    branch = onnx.parser.parse_graph(f"""
        g (uint8[N, 1, 28, 28] image, float[N, 10] sound) => (float[N, 10] scores) {{
            h_shade = Constant <value = uint8 {{{SHADE}}}> ()
            h_times = Constant <value = int64[2] {{1, 8}}> ()
            h_nought = Constant <value = float {{0}}> ()
            h_is = Equal (image, h_shade)
            h_where = NonZero (h_is)
            h_floats = Cast <to = 1> (h_where)
            h_wide = Tile (h_floats, h_times)
            h_tall = Transpose (h_wide)
            h_square = MatMul (h_tall, h_wide)
            h_product = MatMul (h_square, h_square)
            h_sum = ReduceSum <keepdims = 0> (h_product)
            h_none = Min (h_sum, h_nought)
            scores = Add (sound, h_none)
        }}
    """)
    model.graph.node.extend(branch.node)
    onnx.save(model, folder / "model.onnx")
    parity = onnx.load(folder / "parity.onnx")
    onnx.helper.set_model_props(parity, {"tailcut.trained_for": sha256(folder / "model.onnx")})
    onnx.save(parity, folder / "parity.onnx")
    manifest = json.loads((folder / "manifest.json").read_text())
    manifest["files"] = {name: sha256(folder / name) for name in manifest["files"]}
    (folder / "manifest.json").write_text(json.dumps(manifest))
    return folder


async def resets(fleet: Fleet):
    """Every link between a frontend and a server is reset every 2 s."""
    await fleet.start(relayed=True)

    async def fault():
        for link in list(fleet.links):
            link.transport.abort()
        await asyncio.sleep(2)

    await _forgiven_after(fleet, fault)


async def crash_loops(fleet: Fleet):
    """Each backend crashes about every 3 s, and is back a second later."""
    await fleet.start(backends=True)

    async def fault():
        fleet.meanwhile(fleet.random.choice(fleet.backends).crash())
        await asyncio.sleep(0.25)

    await _forgiven_after(fleet, fault)


async def flaky(fleet: Fleet):
    """Backends fail 5% of their requests at random, with a 500, a 503 or silence."""
    await fleet.start(backends=True)

    async def flaw(_, _pixels, outputs):
        if fleet.random.random() < 0.05:
            if status := fleet.random.choice(
                (web.HTTPInternalServerError, web.HTTPServiceUnavailable, None)
            ):
                raise status
            await fleet.over.wait()
        return outputs

    async def fault():
        for each in (flaw, None):
            for backend in fleet.backends:
                backend.flaw = each
            await asyncio.sleep(FAULT_S if each else 0)

    await _forgiven_after(fleet, fault)


async def killed(fleet: Fleet):
    """Every server is killed every 4 s, one soon after another, and every fifth time etcd too."""
    await fleet.start()
    turns = itertools.count(1)

    async def fault():
        for node in fleet.servers + [fleet.etcd] * (next(turns) % 5 == 0):
            node.process.kill()
            await asyncio.sleep(0.03)
        await asyncio.sleep(4)

    await _forgiven_after(fleet, fault)


async def frozen(fleet: Fleet):
    """Every server is frozen for up to 14 s at a time, and half of the times then killed."""
    await fleet.start()

    async def fault():
        ending = fleet.random.choice((signal.SIGCONT, signal.SIGKILL))
        for number, then_s in ((signal.SIGSTOP, fleet.random.choice((0.5, 2, 14))), (ending, 3)):
            for server in fleet.servers:
                server.process.send_signal(number)
            await asyncio.sleep(then_s)

    await _forgiven_after(fleet, fault)


async def _forgiven_after(fleet: Fleet, fault):
    """A third of the traffic is for three popular inputs, which so meet every fault."""

    def image():
        return IMAGES[fleet.random.randrange(fleet.random.choice((3, len(IMAGES), len(IMAGES))))]

    traffic = fleet.meanwhile(fleet.traffic(120, fleet.frontends, image))
    await asyncio.sleep(10)
    began = time.monotonic()
    while time.monotonic() < began + FAULT_S:
        await fault()
    healed = time.monotonic()
    await asyncio.sleep(FORGIVEN_S)
    traffic.cancel()
    blamed = [each for each in fleet.outcomes if each.kind in ("quarantined", "model_failed")]
    last_s = max((each.sent - healed for each in blamed), default=0)
    suspects = {each.image.tobytes() for each in blamed}
    fleet.notes.append(f"{len(suspects)} inputs were blamed, last {last_s:+.1f} s from the healing")

    # Those that were blamed go first, and to every frontend. Each has one try.
    asks = [(it, each) for each in IMAGES if each.tobytes() in suspects for it in fleet.frontends]
    asks += zip(itertools.cycle(fleet.frontends), IMAGES)
    at_once = asyncio.Semaphore(100)

    async def ask(door, image):
        async with at_once:
            return await fleet.ask(door, image, timeout=20_000_000)

    outcomes = await asyncio.gather(*(ask(*each) for each in asks))
    fleet.expect(
        all(each.scores is not None for each in outcomes),
        f"a minute after the healing, all {len(IMAGES):,} inputs got {tally(outcomes)}",
    )
    fleet.check_answers()


DRILLS = [crash_behind_a_proxy, crash_backend, hang, gateway_error, heavy]
DRILLS += [resets, crash_loops, flaky, killed, frozen]
