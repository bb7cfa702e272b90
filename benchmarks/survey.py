"""Checks `tailcut survey` against real runs. Needs `make test` to have run, and ten minutes:

    PYTHONPATH=harness .venv/bin/python benchmarks/survey.py --seed 1 --stalls model

Ten Tritons freeze at random. The survey watches them behind a round-robin balancer and makes its
forecast. Then each policy really runs on the same Tritons, with new traffic and new stalls.
"""

import argparse
import asyncio
import gc
import json
import shutil
import signal
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from stage import judge, playing, schedule
from tritonclient.http.aio import InferenceServerClient, InferInput
from tritonclient.utils import InferenceServerException

from backends import Triton
from fleets import DEMO_BUNDLE, sample_images
from nodes import ANY_PORT, Nodes

IMAGES = sample_images()
SERVERS, LANES, QPS, WARMUP_S = 10, 2, 280, 5
STALLS = {"faults": [{"kind": "stalls", "share": 0.03, "median_ms": 100, "sigma": 0.8}]}
# Inside Triton, where the survey cannot read it. A parity query takes as long.
CONFIG = {
    "backend": "onnxruntime",
    "instance_group": [{"kind": "KIND_CPU", "count": LANES}],
    "parameters": {"delay_ms": {"string_value": "30"}},
}


async def send(addresses: list[str], start: float, seconds: float, seed: int) -> list[tuple]:
    """Poisson traffic from NVIDIA's own client, to each address in turn."""
    clients = [InferenceServerClient(address, conn_limit=0) for address in addresses]

    async def ask(number, due):
        tensor = InferInput("image", [1, *IMAGES.shape[1:]], "UINT8")
        tensor.set_data_from_numpy(IMAGES[(image := number % len(IMAGES))][None])
        try:
            result = await clients[number % len(clients)].infer("fashion", [tensor])
            kind = result.get_response().get("parameters", {}).get("kind", "exact")
            answer = SimpleNamespace(kind=kind, scores=result.as_numpy("scores"))
        except InferenceServerException:
            answer = None
        return image, time.monotonic() - due, answer

    draw, span = np.random.default_rng(seed), WARMUP_S + seconds
    dues = start + np.sort(draw.uniform(-WARMUP_S, seconds, draw.poisson(QPS * span)))
    calls = []
    for number, due in enumerate(dues):
        await asyncio.sleep(due - time.monotonic())
        calls.append(asyncio.create_task(ask(number, due)))
    record = [await call for call in calls]
    for client in clients:
        await client.close()
    return record[np.searchsorted(dues, start) :]


def play(addresses: list[str], machines: list[list[int]], seed: int, args) -> dict:
    """Each of `machines` is the processes that freeze together."""
    stalls = schedule(STALLS, SimpleNamespace(pids=lambda _: machines), args.seconds, seed)
    events = [(at, pid, number) for at, pids, number in stalls for pid in pids]
    start = time.monotonic() + WARMUP_S
    with playing(events, start):
        record = asyncio.run(send(addresses, start, args.seconds, seed))
    return judge(record, IMAGES, args.deadline_ms / 1e3)


def survey(folder: Path, tritons: list[Triton], args) -> tuple[dict, dict]:
    """Returns what the clients saw, and the report."""
    for triton in tritons:
        (version := triton.folder / "models/fashion/1").mkdir(parents=True)
        shutil.copy(DEMO_BUNDLE / "model.onnx", version)
        load = {"parameters": {"config": json.dumps(CONFIG)}}
        triton.call("/v2/repository/models/fashion/load", load)
    with Nodes(folder) as nodes:
        flags = [f"--deadline-ms={args.deadline_ms}", f"--lanes={LANES}"]
        flags += ["--set=service.parity_cost=1", f"--out={args.out or folder}", "--json"]
        taps = [f"--watch={ANY_PORT}=127.0.0.1:{triton.port}" for triton in tritons]
        watch = nodes.start("survey", *flags, *taps)
        machines = [[-triton.process.pid] for triton in tritons]
        seen = play(watch.ready()["listening"], machines, args.seed, args)
        watch.process.send_signal(signal.SIGINT)
        assert watch.process.wait() == 0, watch.log.read_text()
    for triton in tritons:
        triton.call("/v2/repository/models/fashion/unload", {})
    return seen, json.loads(watch.log.with_suffix(".out").read_text().splitlines()[-1])


def adopt(folder: Path, tritons: list[Triton], policies: list[str], args):
    """Puts a tailcut server beside each Triton. Yields each policy's real run."""
    (config := folder / "config.json").write_text(json.dumps(CONFIG))
    with Nodes(folder) as nodes:
        nodes.run("deploy", DEMO_BUNDLE)
        machines = []
        for triton in tritons:
            backend = [f"--backend={triton.url}", "--backend-upload", f"--backend-config={config}"]
            place = [f"--listen={ANY_PORT}", f"--rack={triton.port}", f"--lanes={LANES}"]
            (server := nodes.start("server", *place, *backend)).ready()
            beside = [server.process.pid] if args.stalls == "machine" else []
            machines.append([-triton.process.pid, *beside])
        for policy in policies:
            (folder / policy).mkdir()
            with Nodes(folder / policy) as frontends:
                frontends.environment = nodes.environment
                settings = {
                    "policy": policy,
                    "deadline_ms": args.deadline_ms,
                    "flags": ["--spare=0"],
                }
                addresses = [frontends.frontend(**settings).http for _ in range(2)]
                yield play(addresses, machines, args.seed + 1_000_000, args)


def main():
    raw = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=raw)
    parser.add_argument("--seed", type=int, required=True)
    what = "what freezes once tailcut runs: Triton alone, or the server beside it too"
    parser.add_argument("--stalls", choices=["model", "machine"], default="model", help=what)
    parser.add_argument("--deadline-ms", type=int, default=60)
    parser.add_argument("--seconds", type=float, default=90, help="of each run")
    parser.add_argument("--policies", default="plain,hedge,resend,auto")
    parser.add_argument("--out", type=Path, help="keeps the survey's files here")
    args = parser.parse_args()
    # A collection would stall every query that is on its way.
    gc.disable()

    def show(policy, forecast, real):
        run = {"seed": args.seed, "deadline_ms": args.deadline_ms, "stalls": args.stalls}
        print(
            json.dumps(run | {"policy": policy, "forecast": round(forecast, 6)} | real), flush=True
        )

    with tempfile.TemporaryDirectory() as scratch, Nodes(folder := Path(scratch)) as owner:
        tritons = [owner.enter_context(Triton(folder / f"triton-{n}")) for n in range(SERVERS)]
        for triton in tritons:
            triton.start()
        seen, report = survey(folder, tritons, args)
        show("today", report["missed_today"], seen)
        key = {"model": "missed", "machine": "missed_if_machines_stall"}[args.stalls]
        forecasts = {found["need"]["policy"]: found[key] for found in report["forecasts"]}
        policies = args.policies.split(",")
        for policy, real in zip(policies, adopt(folder, tritons, policies, args), strict=True):
            show(policy, forecasts[policy], real)


if __name__ == "__main__":
    main()
