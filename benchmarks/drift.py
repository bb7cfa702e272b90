"""Shifts a fleet's inputs in mid-run, and times how long it takes to stop reconstructing.

    PYTHONPATH=harness .venv/bin/python benchmarks/drift.py [--qps 600] [--runs 3] [SHIFT ...]

It needs the test dependencies, which `make lint` installs.
"""

import argparse
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

import numpy as np

from clients import INFER, json_request, request
from fleets import running_fleet, sample_images
from monitoring import metric

SHIFTS = {
    "none": lambda images: images,
    "darker": lambda images: images // 2,
    "noisy": lambda images: np.clip(
        images + np.random.default_rng().normal(0, 40, images.shape), 0, 255
    ).astype(np.uint8),
    "sideways": lambda images: np.rot90(images, axes=(2, 3)),
    "inverted": lambda images: 255 - images,
}
ROWS = 12
SETTLE_S = 12


def run(shift: str, qps: float) -> str:
    images, random, done = sample_images(), np.random.default_rng(), Event()
    source = [images]

    def send(fleet):
        due = time.monotonic()
        while not done.wait(max(0, due - time.monotonic())):
            request(fleet, INFER, json_request(random.choice(source[0], ROWS)))
            due += ROWS / qps

    def follow(inputs, withheld: bool) -> tuple[str, float]:
        """How long until `withheld` holds, and the agreement that these inputs settle at."""
        source[0], start, reaction = inputs, time.monotonic(), None
        queries = metric(fleet.http, "tailcut_queries_total")
        while (elapsed := time.monotonic() - start) < SETTLE_S:
            if not reaction and metric(fleet.http, "tailcut_reconstructions_withheld") == withheld:
                sent = metric(fleet.http, "tailcut_queries_total") - queries
                reaction = f"{elapsed:.1f} s, {sent:.0f} queries"
            time.sleep(0.05)
        return reaction or "never", metric(fleet.http, "tailcut_agreement_ratio")

    with (
        tempfile.TemporaryDirectory() as folder,
        running_fleet(Path(folder), policy="coded", servers=8) as fleet,
        ThreadPoolExecutor() as pool,
    ):
        sending = pool.submit(send, fleet)
        try:
            false_alarm, before = follow(images, withheld=True)
            stopped, after = follow(SHIFTS[shift](images), withheld=True)
            resumed, _ = follow(images, withheld=False)
            floor = metric(fleet.http, "tailcut_agreement_floor_ratio")
        finally:
            done.set()
        sending.result()
    resumed = "" if stopped == "never" else resumed
    cells = [shift, f"{floor:.3f}", f"{before:.3f}", false_alarm, f"{after:.3f}", stopped, resumed]
    return f"| {' | '.join(cells)} |"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("shifts", nargs="*", default=list(SHIFTS), help=", ".join(SHIFTS))
    parser.add_argument("--qps", type=float, default=600, help="one frontend's share at Kestrel")
    parser.add_argument("--runs", type=int, default=3)
    args = parser.parse_args()
    print("| shift | floor | before | false alarm | after | stopped | resumed |")
    print("|---" * 7 + "|")
    for shift in args.shifts:
        for _ in range(args.runs):
            print(run(shift, args.qps), flush=True)
