"""docs/planning.md, "On CPUs": a model that takes real time, so that its queries wait for a lane.

Every response is held to its deadline by the kernel's clock, as in the full audit.
"""

import asyncio
import hashlib
import io
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from urllib.parse import urlencode

import numpy as np
import onnx
from PIL import Image

from .. import pauses, wire
from ..models import DEMO
from ..plan import DEADLINE_MS, FULL
from ..processes import spawn
from ..record import Exchange, Life
from ..reference import Version
from ..responses import REFUSALS, TOLERANCE
from ..timing import Deadlines, Pauses
from .fleet import IMAGES, Fleet, Node, Outcome, tally
from .room import check_reconstructions

SERVERS, MODEL_MS, SCENE_S = 5, 30, 40
CAPACITY = SERVERS * 1000 / MODEL_MS
SLOW, QUICK = "fashion", "quick"
PATIENT_US, BACKGROUND_US = 10_000_000, 60_000_000
TIMEOUTS_US = [None] * 5 + [60_000, 60_000, 100_000, 5000, PATIENT_US]


class Client:
    """Sends photos of the models' own size, so that their pixels are known."""

    def __init__(self, fleet: Fleet, doors: list[Node], versions: dict[str, Version]) -> None:
        self.fleet, self.doors, self.versions = fleet, doors, versions
        self.exchanges: list[tuple[Exchange, Node]] = []
        self.idle: dict[Node, list[wire.Http]] = {door: [] for door in doors}
        self.offered: list[asyncio.Task] = []

    async def ask(self, models: list[str], **options: object) -> list[Outcome]:
        """An outcome for each model, which its `options` name."""
        door, image = self.fleet.random.choice(self.doors), self.fleet.new_image()
        usual = BACKGROUND_US if "priority" in options else None
        name, timeout_us = f"photo-{len(self.exchanges)}", options.get("timeout") or usual
        exchange = Exchange(name, door.name, "png", [], "", timeout_us, options)
        self.exchanges.append((exchange, door))
        query = {"models": ",".join(models), "id": name, "top": 10}
        query |= {key: value for key, value in options.items() if value}
        Image.fromarray(image[0]).save(file := io.BytesIO(), "PNG")
        exchange.sent, body = time.monotonic(), {"reason": "no response"}
        with suppress(OSError):
            body = await self._post(exchange, door, urlencode(query), file.getvalue())
        exchange.ended, outcomes = time.monotonic(), []
        for model in models:
            marks = body.get("results", {}).get(model, body)
            outcome = Outcome(name, door.name, image, options | {"model": model}, exchange.sent)
            outcome.kind, outcome.marks = marks.get("reason") or marks["kind"], marks
            if "scores" in marks:
                outcome.scores = np.log(marks["scores"])[np.argsort(marks["classes"])]
            outcome.ended = exchange.ended
            outcomes.append(outcome)
        self.fleet.outcomes += outcomes
        return outcomes

    async def _post(self, exchange: Exchange, door: Node, query: str, photo: bytes) -> dict:
        if self.idle[door]:
            line = self.idle[door].pop()
        else:
            await (line := wire.Http()).connect(door.http, None)
        line.begin(wire.post(f"/classify?{query}", {}, photo))
        async with asyncio.timeout(BACKGROUND_US / 1e6 + FULL.grace_s):
            *_, body = await line.response()
        exchange.stamps = line.stamps()
        self.idle[door] += [line] * line.reusable
        return json.loads(body)

    async def offer(self, per_s: float, models: list[str]) -> None:
        """Open-loop, for one scene."""
        due = began = time.monotonic()
        while due < began + SCENE_S:
            due = max(due, time.monotonic() - 0.1) + self.fleet.random.expovariate(per_s)
            await asyncio.sleep(due - time.monotonic())
            asking = self.ask(models, timeout=self.fleet.random.choice(TIMEOUTS_US))
            self.offered.append(self.fleet.meanwhile(asking))

    def check_answers(self) -> None:
        def is_wrong(each: Outcome) -> bool:
            version = self.versions[each.options["model"]]
            if each.scores is None:
                # Every input is good, and its server's stall or death must not count against it.
                return each.kind not in REFUSALS or each.kind == "quarantined"
            marks = [each.marks.get(it) for it in ("model_name", "model_version", "digest", "id")]
            if marks != [version.model, version.name, version.digest, each.id]:
                return True
            if each.kind != "exact":
                return each.kind != "reconstructed"
            right = np.log(version.probabilities(version.run(each.image[None])[0]))
            return not np.abs(each.scores - right).max() <= 2 * TOLERANCE

        wrong = [each for each in self.fleet.outcomes if is_wrong(each)]
        self.fleet.expect(not wrong, f"{len(wrong)} outcomes were wrong or missing {tally(wrong)}")
        if not sum(check_reconstructions(self.fleet, it.bundle) for it in self.versions.values()):
            self.fleet.breaches.append("the scene brought no reconstruction")
        for model in sorted({each.options["model"] for each in self.fleet.outcomes}):
            usual = self.outcomes(model=model, timeout=None)
            answered = sum(each.scores is not None for each in usual)
            what = f"{model} with {DEADLINE_MS} ms got {tally(usual)}"
            self.fleet.expect(answered > 0.9 * len(usual), what)
            patient = self.outcomes(model=model, timeout=PATIENT_US)
            is_answered = all(each.scores is not None for each in patient)
            self.fleet.expect(is_answered, f"{model} with 10 s got {tally(patient)}")

    def outcomes(self, **options: object) -> list[Outcome]:
        return [each for each in self.fleet.outcomes if each.options == options]

    def check_nodes(self) -> None:
        ended = [node.name for node in self.fleet.nodes if len(node.exits) > node.kills]
        self.fleet.expect(not ended, f"{len(ended)} nodes ended by themselves {ended or ''}")

    def check_deadlines(self) -> None:
        deadlines = Deadlines(Pauses(self.fleet.folder), FULL, counts := Counter(), [])
        late = [
            f"{exchange.id} to {door.name} at {exchange.sent:.3f} {what}"
            for exchange, door in self.exchanges
            for _, what in deadlines.breaches(exchange, Life(0, door.process.pid, 0.0025), [])
        ]
        timed = counts["requests timed closely"]
        self.fleet.expect(
            not late and timed > 0.9 * len(self.exchanges),
            f"of {timed:,} requests that the kernel timed, {len(late)} were late {late[:5] or ''}",
        )


async def late_binding(fleet: Fleet) -> None:
    async with _scene(fleet) as client:
        fleet.meanwhile(_faults(fleet))
        await client.offer(0.4 * CAPACITY, [SLOW])


async def background_work(fleet: Fleet) -> None:
    """It would fill every lane several times over."""
    async with _scene(fleet) as client:
        fleet.meanwhile(_faults(fleet))
        live = fleet.meanwhile(client.offer(0.25 * CAPACITY, [SLOW]))

        async def backfill() -> None:
            while not live.done():
                await client.ask([SLOW], priority="background")

        await asyncio.gather(live, *(backfill() for _ in range(6 * SERVERS)))
    done = client.outcomes(model=SLOW, priority="background")
    is_enough = len(done) > 0.1 * CAPACITY * SCENE_S
    fleet.expect(
        is_enough and all(each.kind == "exact" for each in done),
        f"background work got {tally(done)}",
    )


async def two_models(fleet: Fleet) -> None:
    async with _scene(fleet) as client:
        fleet.meanwhile(_faults(fleet))
        loads = (0.15, [SLOW]), (0.15, [QUICK, SLOW]), (0.5, [QUICK])
        await asyncio.gather(*(client.offer(load * CAPACITY, models) for load, models in loads))


@asynccontextmanager
async def _scene(fleet: Fleet) -> AsyncIterator[Client]:
    versions = {SLOW: slow_model(fleet.folder / SLOW), QUICK: _bundle("2", fleet.folder / QUICK)}
    fleet.bundle = versions[SLOW].bundle
    await fleet.start(SERVERS, frontends=2, lanes=1, injected=False)
    await fleet.run("deploy", versions[QUICK].bundle, f"--bundle-store={fleet.folder / 'store'}")
    doors = [*fleet.frontends, await fleet.add_proxy()]
    for door in doors:

        async def has_both(door: Node = door) -> bool:
            outcomes = await Client(fleet, [door], versions).ask([SLOW, QUICK])
            return all(each.kind == "exact" for each in outcomes)

        await fleet.until(has_both, f"{door.name} to have both models")
    fleet.outcomes.clear()

    (folder := fleet.folder / "pauses").mkdir()
    watcher = [sys.executable, "-IS", pauses.__file__]
    watchers = [spawn([*watcher, folder / "threads"], stdin=subprocess.PIPE, bufsize=0)]
    watchers += [spawn([*watcher, folder / f"core-{it}", it]) for it in os.sched_getaffinity(0)]
    watchers[0].stdin.write(b"".join(b"%10d" % door.process.pid for door in doors))
    try:
        await asyncio.sleep(2)
        yield (client := Client(fleet, doors, versions))
        await asyncio.gather(*client.offered)
    finally:
        for process in watchers:
            process.kill()
            process.communicate()
    client.check_nodes()
    client.check_answers()
    client.check_deadlines()


async def _faults(fleet: Fleet) -> None:
    """One server at a time is frozen, or now and then killed."""
    while True:
        await asyncio.sleep(1)
        server = fleet.random.choice(fleet.servers)
        if fleet.random.random() < 0.1:
            server.process.kill()
            server.kills += 1
            await asyncio.sleep(5)
        else:
            server.process.send_signal(signal.SIGSTOP)
            await asyncio.sleep(fleet.random.choice((0.05, 0.2, 1)))
            server.process.send_signal(signal.SIGCONT)


def _bundle(version: str, folder: Path, model: onnx.ModelProto | None = None) -> Version:
    """One of the demo's, named after its folder."""
    shutil.copytree(DEMO / "bundles" / version, folder, dirs_exist_ok=True)
    manifest = json.loads((folder / "manifest.json").read_text()) | {"model": folder.name}
    if model:
        (folder / "model.onnx").write_bytes(weights := model.SerializeToString())
        files, parity = manifest["files"], folder / "parity.onnx"
        old, files["model.onnx"] = files["model.onnx"], hashlib.sha256(weights).hexdigest()
        # A parity model names the model that it was trained for.
        parity.write_bytes(parity.read_bytes().replace(old.encode(), files["model.onnx"].encode()))
        files[parity.name] = hashlib.sha256(parity.read_bytes()).hexdigest()
    (folder / "manifest.json").write_text(json.dumps(manifest))
    return Version(folder)


def slow_model(folder: Path) -> Version:
    """The demo's model, with a product of matrices that takes this machine about `MODEL_MS`."""

    def with_product(side: int) -> Version:
        model = onnx.load(DEMO / "bundles/1/model.onnx")
        model.graph.node[-1].output[0] = "plain"
        ballast = onnx.parser.parse_graph(f"""g (float[N, 10] plain) => (float[N, 10] scores) {{
            top = ReduceMax <keepdims = 0> (plain)
            size = Constant <value = int64[2] {{{side}, {side}}}> ()
            wide = Expand (top, size)
            square = MatMul (wide, wide)
            high = ReduceMax <keepdims = 0> (square)
            above = Max (plain, high)
            scores = Min (plain, above)
        }}""")
        model.graph.node.extend(ballast.node)
        return _bundle("1", folder, model)

    trial, times = with_product(side := 600), []
    for _ in range(20):
        began = time.thread_time()
        trial.run(IMAGES[:1])
        times.append(time.thread_time() - began)
    slow = with_product(round(side * (MODEL_MS / 1000 / np.median(times)) ** (1 / 3)))
    # The product changes no score, and would make the check take longer than the drill.
    slow.run = Version(DEMO / "bundles/1").run
    return slow


DRILLS = [late_binding, background_work, two_models]
