"""Rolling upgrades under load, beside rolling restarts. Prints one JSON line for each roll.

    make build previous .venv/test.installed
    PYTHONPATH=harness .venv/bin/python benchmarks/upgrade.py --seeds 1 2 3

A fleet on etcd goes through `--releases` in turn. In each roll every node gets SIGTERM, and comes
back on the next release at the same address. Half way, both releases' frontends use both releases'
servers. Every exact answer is checked, and so is each node's log for a link that was cut.

With `--photos`, JPEGs are uploaded through the first release's proxy, and must keep the answers
that they got before the first roll. With `--bundle`, its model takes the place of the delay.
"""

import argparse
import asyncio
import gc
import gzip
import itertools
import json
import random
import re
import tempfile
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from pathlib import Path

import numpy as np
import onnxruntime

from clients import request
from etcd import ALLOW_ETCD, Etcd, own_host
from fleets import PATIENCE_S, wait_until
from monitoring import is_ready
from nodes import Nodes
from proxies import running_proxy
from tailcut.client import AsyncClient, Refused

VENV = Path(__file__).parent.parent / ".venv"
PROGRAMS = {"old": VENV / "bin/tailcut-0.6", "new": VENV / "bin/tailcut"}
# Release 0.5's own, as it may not read a newer one's.
DEMO = VENV / "previous/demo"
SERVERS, FRONTENDS = 10, 2
CUT_LINK = re.compile("cut off a server|dropped a frontend's connection")


class Fleet(Nodes):
    """Nodes at fixed ports, on a loopback address of their own."""

    def __init__(self, folder: Path, args: argparse.Namespace):
        super().__init__(folder)
        self.args, self.processes, self.host = args, {}, own_host()
        self.frontends = [f"{self.host}:{18000 + index}" for index in range(FRONTENDS)]

    def boot(self, release: str):
        self.environment |= ALLOW_ETCD
        self.environment["TAILCUT_STORE"] = self.enter_context(Etcd(self.folder)).address
        for bundle in self.args.bundle or [DEMO / "bundles/1", DEMO / "bundles/2"]:
            self.order(release, "deploy", bundle, f"--bundle-store={self.folder}/bundles")
        for kind, count in [("server", SERVERS), ("frontend", FRONTENDS)]:
            for index in range(count):
                self.launch(release, kind, index)

    def roll(self, before: str, after: str) -> dict:
        """Returns what the fleet was like half way."""
        halves = [range(SERVERS // 2), range(SERVERS // 2, SERVERS)]
        for frontend, servers in enumerate(halves):
            for kind, index in [*(("server", index) for index in servers), ("frontend", frontend)]:
                process, log = self.processes[f"{kind}-{index}"]
                process.terminate()
                status = process.wait(PATIENCE_S)
                assert status == 0, f"{process.args} ended with {status}:\n{log.read_text()}"
                self.launch(after, kind, index)
                time.sleep(self.args.pause_s)
            if frontend == 0:
                half_way = self.use_the_store(before)
        return half_way

    def use_the_store(self, release: str) -> dict:
        """Both releases read it, and with `--rollouts` this one writes to it."""
        old, new = (json.loads(self.order(reader, "status", "--json")) for reader in PROGRAMS)
        assert len(old["nodes"]) == len(new["nodes"]) == SERVERS + FRONTENDS
        if self.args.rollouts:
            other = {"1": "2", "2": "1"}[new["models"][0]["current"]]
            self.order(release, "rollout", "start", other, "--hold-s=1")
        return {
            "releases": Counter(node["release"]["name"] for node in new["nodes"]),
            "warnings": new["warnings"],
        }

    def launch(self, release: str, kind: str, index: int):
        if kind == "server":
            metrics = f"{self.host}:{19000 + index}"
            flags = [f"--listen={self.host}:{17000 + index}", f"--metrics={metrics}"]
            delay = ["--lanes=10", "--inject-median-ms=32", "--inject-sigma=0.1"]
            flags += [f"--rack={index % 5}", *(["--lanes=1"] if self.args.bundle else delay)]
            ready = metrics, "/ready"
        else:
            flags = [f"--http={self.frontends[index]}", f"--grpc={self.host}:0"]
            flags += [f"--deadline-ms={self.args.deadline_ms}", f"--policy={self.args.policy}"]
            ready = self.frontends[index], "/v2/health/ready"
        name = f"{kind}-{index}"
        node = self.start(kind, f"--name={name}", *flags, program=PROGRAMS[release])
        self.processes[name] = node.process, node.log
        wait_until(lambda: is_ready(*ready), name)

    def order(self, release: str, *arguments) -> str:
        return self.run(*arguments, program=PROGRAMS[release]).stdout

    def cut_links(self) -> list[str]:
        lines = (line for log in self.folder.glob("*.log") for line in log.read_text().splitlines())
        return list(filter(CUT_LINK.search, lines))


def images_and_truths() -> tuple[np.ndarray, dict[str, np.ndarray]]:
    idx = gzip.decompress((DEMO / "images/t10k-images-idx3-ubyte.gz").read_bytes())
    images = np.frombuffer(idx, np.uint8, offset=16).reshape(-1, 1, 28, 28)
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    models = {
        v: onnxruntime.InferenceSession(DEMO / f"bundles/{v}/model.onnx", options) for v in "12"
    }
    return images, {v: model.run(None, {"image": images})[0] for v, model in models.items()}


# Sends one query that was due at this time, checks its answer, and returns that one's kind.
Ask = Callable[[random.Random, float], Awaitable[str]]


@asynccontextmanager
async def sending_tensors(fleet: Fleet, args: argparse.Namespace) -> AsyncIterator[Ask]:
    images, truths = images_and_truths()

    async def ask(draw: random.Random, due: float) -> str:
        image = draw.randrange(len(images))
        try:
            answer = await client.infer(images[image][None], since=due)
        except Refused:
            return "refused"
        if answer.kind == "exact":
            assert np.abs(answer.scores[0] - truths[answer.version][image]).max() <= 1e-4
        return answer.kind

    async with AsyncClient(fleet.frontends, "fashion", deadline=args.deadline_ms / 1e3) as client:
        yield ask


@asynccontextmanager
async def sending_photos(fleet: Fleet, args: argparse.Namespace) -> AsyncIterator[Ask]:
    files = [path.read_bytes() for path in sorted(args.photos.glob("*.jpg"))]

    async def ask(draw: random.Random, _: float) -> str:
        file, truth = draw.choice(truths)
        status, body = await asyncio.to_thread(request, proxy, "/classify", file)
        if status in (429, 503, 504):
            return "refused"
        if (body["kind"], body["digest"]) == ("exact", truth["digest"]):
            assert (body["classes"], body["scores"]) == (truth["classes"], truth["scores"])
        return body["kind"]

    with running_proxy(fleet.frontends, executable=PROGRAMS[args.releases[0]]) as proxy:
        patient = "/classify?exact_only=true&timeout=60000000"
        truths = [(file, request(proxy, patient, file)[1]) for file in files]
        yield ask


async def play(fleet: Fleet, args: argparse.Namespace, seed: int):
    draw, deadline = random.Random(seed), args.deadline_ms / 1e3

    async def count(due: float, counts: Counter) -> None:
        kind = await ask(draw, due)
        counts[kind if kind == "refused" or time.monotonic() - due <= deadline else "late"] += 1

    async def load_during(work, *arguments):
        task = asyncio.create_task(asyncio.to_thread(work, *arguments))
        counts, due = Counter(exact=0, reconstructed=0, refused=0, late=0), time.monotonic()
        async with asyncio.TaskGroup() as calls:
            while not task.done():
                due += draw.expovariate(args.qps)
                await asyncio.sleep(due - time.monotonic())
                calls.create_task(count(due, counts))
        return counts, task.result()

    async with (sending_photos if args.photos else sending_tensors)(fleet, args) as ask:
        await load_during(time.sleep, 2)
        for before, after in itertools.pairwise(args.releases):
            counts, half_way = await load_during(fleet.roll, before, after)
            totals = {"offered": counts.total(), "missed": counts["refused"] + counts["late"]}
            row = {"roll": f"{before} to {after}", "seed": seed} | totals | dict(counts) | half_way
            print(json.dumps(row), flush=True)
            assert not fleet.cut_links(), fleet.cut_links()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    releases = ["old", "old", "new", "new", "old"]
    parser.add_argument("--releases", nargs="+", choices=PROGRAMS, default=releases)
    parser.add_argument("--old", type=Path, default=PROGRAMS["old"], help="the older program")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--qps", type=float, default=1600, help="by default, Kestrel's load")
    parser.add_argument("--deadline-ms", type=int, default=60)
    parser.add_argument("--bundle", type=Path, nargs="+", help="versions 1 and 2 of a real model")
    parser.add_argument("--photos", type=Path, help="a folder of .jpg files")
    parser.add_argument("--policy", default="auto")
    parser.add_argument("--pause-s", type=float, default=1, help="between two nodes")
    # Tests a rollout on mixed releases too. Off, to measure the upgrade alone, as journal 112 did.
    # Use it before a release. It changes what is measured, and gains no speed.
    parser.add_argument("--rollouts", action="store_true", help="change the model half way")
    args = parser.parse_args()
    PROGRAMS["old"] = args.old
    if args.bundle and not args.photos:
        parser.error("--bundle needs --photos")
    # A full collection would stop the client for a good part of a deadline.
    gc.disable()
    for seed in args.seeds:
        with tempfile.TemporaryDirectory() as folder, Fleet(Path(folder), args) as fleet:
            fleet.boot(args.releases[0])
            asyncio.run(play(fleet, args, seed))
        gc.collect()


if __name__ == "__main__":
    main()
