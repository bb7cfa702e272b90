"""A small fleet for one drill, with its backends, its supervisor and its clients on one loop."""

import asyncio
import gzip
import itertools
import json
import os
import pickle
import random
import subprocess
import time
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import aiohttp
import numpy as np
from aiohttp import web

from .. import backend
from ..fleet import ETCD
from ..models import DEMO
from ..plan import DEADLINE_MS, FIXED_SHARE, MEDIAN_MS, PATIENCE_S
from ..processes import PIPES, Unmet, spawn
from ..reference import Version
from ..responses import TOLERANCE

RESTART_S = 1
_IDX = gzip.decompress((DEMO / "images/t10k-images-idx3-ubyte.gz").read_bytes())
IMAGES = np.frombuffer(_IDX, np.uint8, offset=16).reshape(-1, 1, 28, 28)


@dataclass
class Outcome:
    id: str
    door: str
    image: np.ndarray
    options: dict
    sent: float
    ended: float = 0.0
    # The answer's kind, or the refusal's reason.
    kind: str = "no response"
    marks: dict | None = None
    scores: np.ndarray | None = None
    version: str | None = None


class Node:
    def __init__(self, name: str, folder: Path, command: list):
        self.name, self.command, self.log = name, command, folder / f"{name}.log"
        self.exits: list[float] = []
        self.kills = 0

    def start(self):
        with self.log.open("a") as log:
            self.process = spawn(self.command, stdin=subprocess.PIPE, stdout=log, stderr=log)

    async def supervise(self):
        while True:
            await asyncio.sleep(0.05)
            if self.process.poll() is not None:
                self.exits.append(time.monotonic())
                await asyncio.sleep(RESTART_S)
                self.start()


class Backend(backend.Backend):
    """`flaw` sees each request's pixels first. It may wait, raise a status, or give a response."""

    def __init__(self, bundles: Path, address: str, server: Node):
        super().__init__(bundles, batches=False)
        self.address, self.server, self.flaw, self.is_up = address, server, None, False

    async def start(self):
        self.runner = web.AppRunner(self.application(), access_log=None, shutdown_timeout=0.01)
        await self.runner.setup()
        host, port = self.address.split(":")
        await web.TCPSite(self.runner, host, int(port)).start()
        self.is_up = True

    async def crash(self):
        if self.is_up:
            self.is_up = False
            for connection in self.runner.server.connections:
                if connection.transport:
                    connection.transport.abort()
            await self.runner.cleanup()
            await asyncio.sleep(RESTART_S)
            await self.start()

    async def _run(self, session, inputs):
        outputs = await super()._run(session, inputs)
        return await self.flaw(self, *inputs.values(), outputs) if self.flaw else outputs


class Fleet:
    def __init__(self, tailcut: Path, folder: Path, seed: int):
        self.tailcut, self.folder, self.random = tailcut, folder, random.Random(seed)
        self.bundle = DEMO / "bundles/1"
        self.frontend_flags: list[str] = []
        # What the relays add to each message, either way.
        self.delay_s = 0.0
        self.nodes: list[Node] = []
        self.outcomes: list[Outcome] = []
        self.breaches: list[str] = []
        self.notes: list[str] = []
        self.links: set[asyncio.StreamWriter] = set()
        # What hangs waits for this.
        self.over = asyncio.Event()
        self._host = "127." + ".".join(str(2 + byte % 250) for byte in os.urandom(3))
        self._ports, self._ids = itertools.count(21_000), itertools.count()
        self._tasks: set[asyncio.Task] = set()

    async def start(
        self, servers=10, frontends=4, lanes=32, backends=False, relayed=False, injected=True
    ) -> None:
        self._is_injected = injected
        self.version = Version(self.bundle)
        self.session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0))
        clients, peers = (f"http://{self.address()}" for _ in range(2))
        etcd = [ETCD / "etcd", f"--data-dir={self.folder / 'etcd'}", f"--listen-peer-urls={peers}"]
        etcd += [f"--{verb}-client-urls={clients}" for verb in ("listen", "advertise")]
        self.etcd = self.add("etcd", [*etcd, "--log-level=warn"])
        self.store = f"--store={clients.replace('http', 'etcd')}"
        await self.run("deploy", self.bundle, f"--bundle-store={self.folder / 'store'}")
        self.backends: list[Backend] = []
        self.servers = [await self._server(at, lanes, backends, relayed) for at in range(servers)]
        self.frontends = [self._frontend(index) for index in range(frontends)]
        await self.until(lambda: self.has_in_service(servers), "every server")
        for frontend in self.frontends:
            await self.until(lambda it=frontend: self.answers(it), frontend.name)

    async def stop(self):
        for task in self._tasks:
            task.cancel()
        for node in self.nodes:
            node.process.kill()
            node.process.wait()
        await self.session.close()
        (self.folder / "outcomes").write_bytes(pickle.dumps(self.outcomes))

    def address(self) -> str:
        return f"{self._host}:{next(self._ports)}"

    def add(self, name: str, command: list) -> Node:
        self.nodes.append(node := Node(name, self.folder, command))
        node.start()
        self.meanwhile(node.supervise())
        return node

    def meanwhile(self, coroutine) -> asyncio.Task:
        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._tasks.discard)
        return task

    async def _server(self, index: int, lanes: int, has_backend: bool, is_relayed: bool) -> Node:
        listen, behind = self.address(), self.address()
        flags = [f"--listen={listen}", f"--rack=rack-{index % 5}", f"--lanes={lanes}"]
        if self._is_injected:
            flags += [f"--inject-median-ms={MEDIAN_MS}", "--inject-sigma=0.1"]
            flags += [f"--inject-fixed-share={FIXED_SHARE}"]
            flags += [f"--seed={self.random.getrandbits(32)}"]
        if has_backend:
            flags += [f"--backend=http://{behind}", "--backend-never-batches"]
        if is_relayed:
            flags.append(f"--advertise={await self._relay(listen)}")
        server = self._member("server", index, flags)
        if has_backend:
            self.backends.append(Backend(self.bundle.parent, behind, server))
            await self.backends[-1].start()
        return server

    def _frontend(self, index: int) -> Node:
        http, grpc, metrics = (self.address() for _ in range(3))
        flags = [f"--http={http}", f"--grpc={grpc}", f"--metrics={metrics}"]
        flags += [f"--deadline-ms={DEADLINE_MS}", f"--audit-log={self.folder}/groups-{index}"]
        frontend = self._member("frontend", index, flags + self.frontend_flags)
        frontend.http, frontend.grpc, frontend.metrics = http, grpc, metrics
        return frontend

    def _member(self, kind: str, index: int, flags: list) -> Node:
        name, cache = f"{kind}-{index}", f"--cache={self.folder / 'cache'}"
        return self.add(name, [self.tailcut, kind, f"--name={name}", self.store, cache, *flags])

    async def add_proxy(self) -> Node:
        http, grpc = self.address(), self.address()
        flags = [f"--frontends={','.join(each.http for each in self.frontends)}"]
        proxy = self.add(
            "proxy", [self.tailcut, "proxy", f"--http={http}", f"--grpc={grpc}", *flags]
        )
        proxy.http, proxy.grpc = http, grpc
        await self.until(lambda: self.answers(proxy), "the proxy")
        return proxy

    async def _relay(self, target: str) -> str:
        async def carry(reader, writer):
            self.links.add(writer)
            with suppress(OSError):
                while data := await reader.read(1 << 16):
                    if self.delay_s:
                        await asyncio.sleep(self.delay_s)
                    writer.write(data)
            self.links.discard(writer)
            writer.close()

        async def join(reader, writer):
            try:
                far_reader, far_writer = await asyncio.open_connection(*target.split(":"))
            except OSError:
                return writer.close()
            self.meanwhile(carry(reader, far_writer))
            self.meanwhile(carry(far_reader, writer))

        address = self.address()
        await asyncio.start_server(join, *address.split(":"))
        return address

    async def run(self, *words) -> str:
        async def attempt():
            command = spawn([self.tailcut, *words, self.store], **PIPES)
            said = (await asyncio.to_thread(command.communicate))[0]
            return command.returncode == 0 and (said or "done")

        return await self.until(attempt, f"tailcut {words[0]}")

    async def status(self) -> dict:
        said = await self.run("status", "--json")
        return json.loads(said[said.index('{"') :].splitlines()[0])

    async def has_in_service(self, servers: int) -> bool:
        return (await self.status())["models"][0]["loaded_on"].get("1") == servers

    async def metric(self, frontend: Node, name: str) -> float:
        async with self.session.get(f"http://{frontend.metrics}/metrics") as page:
            lines = (await page.text()).splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(name))

    async def answers(self, door: Node) -> bool:
        return (await self.ask(door, IMAGES[0], keep=False)).kind == "exact"

    async def until(self, condition, what: str):
        give_up = time.monotonic() + PATIENCE_S
        while not (value := await condition()):
            if time.monotonic() > give_up:
                raise Unmet(f"waited {PATIENCE_S} s for {what}")
            await asyncio.sleep(0.3)
        return value

    async def ask(self, door: Node, image: np.ndarray, keep=True, **options) -> Outcome:
        outcome = Outcome(str(next(self._ids)), door.name, image, options, time.monotonic())
        tensor = {"name": "image", "datatype": "UINT8", "shape": [1, *image.shape]}
        tensor["parameters"] = {"binary_data_size": image.size}
        head = json.dumps({"id": outcome.id, "inputs": [tensor], "parameters": options}).encode()
        with suppress(aiohttp.ClientError, OSError):
            async with self.session.post(
                f"http://{door.http}/v2/models/fashion/infer",
                data=head + image.tobytes(),
                headers={backend.HEAD_LENGTH: str(len(head))},
            ) as response:
                body = await response.json()
            outcome.marks = body.get("parameters", body)
            outcome.version = body.get("model_version")
            outcome.kind = body.get("reason") or outcome.marks["kind"]
            outcome.scores = np.array(body["outputs"][0]["data"]) if response.ok else None
        outcome.ended = time.monotonic()
        if keep:
            self.outcomes.append(outcome)
        return outcome

    async def traffic(self, per_s: float, doors: list, image, options=dict):
        """Open-loop, until it is cancelled."""
        due = time.monotonic()
        while True:
            due = max(due, time.monotonic() - 0.1) + self.random.expovariate(per_s)
            await asyncio.sleep(due - time.monotonic())
            self.meanwhile(self.ask(self.random.choice(doors), image(), **options()))

    def new_image(self) -> np.ndarray:
        """One that has never been sent."""
        image = self.random.choice(IMAGES).copy()
        image[0, 0, :16] = list(self.random.randbytes(16))
        return image

    def wrong_answers(self) -> list[Outcome]:
        return [
            each
            for each in self.outcomes
            if each.kind == "exact"
            and not np.abs(self.version.run(each.image[None])[0] - each.scores).max() <= TOLERANCE
        ]

    def check_answers(self) -> None:
        wrong, lost = self.wrong_answers(), [it for it in self.outcomes if it.marks is None]
        said = f"good inputs got {tally(self.outcomes)}, and {len(wrong)} were wrong"
        self.expect(not wrong and not lost, said)

    def expect(self, holds, what: str):
        """Reports what was seen, as a breach unless the promise holds."""
        (self.notes if holds else self.breaches).append(what)


def tally(outcomes) -> str:
    counts = Counter(each.kind for each in outcomes)
    return ", ".join(f"{count:,} {kind}" for kind, count in counts.most_common())
