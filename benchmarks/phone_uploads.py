"""What each kind of upload costs a frontend, this release's beside another's, taking turns.

A file's kind is in its name, as in `00012-camera-heic.heic`. The model is trivial. With `--rate`,
random files arrive at random times, and the misses are counted. benchmarks/cost.md has the results.

    PYTHONPATH=harness .venv/bin/python benchmarks/phone_uploads.py MIX .venv/bin/tailcut-previous
"""

import argparse
import http.client
import os
import random
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

import numpy as np
from decoding import start

from fleets import TAILCUT
from nodes import Nodes

RECIPE = ["--resize=crop", "--crop-share=0.875", "--interpolation=bilinear"]
DEADLINES_MS = defaultdict(lambda: 60, {"camera-jpeg": 100, "camera-heic": 400})
# A decoder's process has ended by then, and its CPU time has become its parent's.
SETTLING_S = 1.2

Files = dict[str, list[bytes]]
Frontend = tuple[int, str]


def is_answered(address: str, file: bytes, deadline_ms: int = 20_000) -> bool:
    with closing(http.client.HTTPConnection(address)) as connection:
        connection.request("POST", f"/classify?timeout={1000 * deadline_ms}", file)
        return b'"exact"' in connection.getresponse().read()


def cpu_ms(pid: int) -> float:
    ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[13:15]
    # This is the clock that clock_getcpuclockid(3) gives. Only its children's time is in ticks.
    own = time.clock_gettime(~pid << 3 | 2)
    return 1e3 * (own + sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK"))


def cost(frontend: Frontend, files: list[bytes]) -> list[float]:
    """The mean CPU and wall time in ms."""
    (pid, address), before, began = frontend, cpu_ms(frontend[0]), time.monotonic()
    assert all(is_answered(address, file) for file in files)
    wall = 1e3 * (time.monotonic() - began)
    time.sleep(0 if files[0].startswith(b"\xff\xd8") else SETTLING_S)
    return [(cpu_ms(pid) - before) / len(files), wall / len(files)]


def print_costs(frontends: list[Frontend], kinds: Files) -> None:
    whole = np.zeros((3, 2))
    for kind, files in kinds.items():
        rounds = np.array([[cost(it, files) for it in frontends] for _ in range(3)])
        whole += len(files) * rounds[..., 0]
        cpu, wall = np.median(rounds, 0).T.round(1)
        ratios = (rounds[:, 1] / rounds[:, 0]).T.round(2)
        print(f"{kind}: CPU {cpu} ms {ratios[0]}, wall {wall} ms {ratios[1]}", flush=True)
    print("the mix: CPU", (whole[:, 1] / whole[:, 0]).round(2))


def misses(address: str, kinds: Files, rate: float, seconds: float) -> str:
    rng, due = random.Random(0), time.monotonic()
    uploads = [(kind, file) for kind, files in kinds.items() for file in files]
    sent = []
    with ThreadPoolExecutor(64) as pool:
        for kind, file in rng.choices(uploads, k=round(rate * seconds)):
            due += rng.expovariate(rate)
            time.sleep(max(0, due - time.monotonic()))
            sent.append((kind, pool.submit(is_answered, address, file, DEADLINES_MS[kind])))
    missed = Counter(kind for kind, outcome in sent if not outcome.result())
    return ", ".join(
        f"{it} {missed[it]}/{n}" for it, n in sorted(Counter(x[0] for x in sent).items())
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("mix", type=Path)
    parser.add_argument("other", help="the other release's executable")
    parser.add_argument("--rate", type=float, help="uploads a second")
    parser.add_argument("--seconds", type=float, default=20)
    args = parser.parse_args()
    kinds: Files = defaultdict(list)
    for path in sorted(args.mix.iterdir()):
        kinds[path.stem.partition("-")[2]].append(path.read_bytes())

    with ExitStack() as stack:
        frontends = []
        for program in (args.other, TAILCUT):
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            nodes = stack.enter_context(Nodes(folder))
            # Or the smaller JPEGs would go to lanes, and seem to cost nothing.
            nodes.environment["TAILCUT_SEND_ROWS"] = "true"
            frontends.append(start(nodes, program, RECIPE))
        if not args.rate:
            return print_costs(frontends, kinds)
        for name, (_, address) in 3 * [*zip(["before", "now"], frontends, strict=True)]:
            print(f"{name}: {misses(address, kinds, args.rate, args.seconds)}", flush=True)


if __name__ == "__main__":
    main()
