"""Audits tailcut's promises from outside. audit/promises.md lists them."""

import argparse
import random
import sys
import time
from dataclasses import replace
from pathlib import Path

from .plan import FULL, MEDIUM, SHORT
from .processes import TAILCUT
from .run import play
from .verdict import describe, judge


def main() -> bool:
    parser = argparse.ArgumentParser(prog="python -m audit", description=__doc__)
    size = parser.add_mutually_exclusive_group()
    # These two save cores or time, as their help says. Off, as they play fewer queries and faults.
    # Use them on a small machine, or between full runs (journal 060).
    size.add_argument("--medium", action="store_true", help="every scene, on 16 cores")
    size.add_argument("--short", action="store_true", help="two minutes, in place of fifteen")
    # Finds late responses in two minutes. Off, as the short form is part of `make test`, which must
    # pass on a busy machine. Use it on a quiet one. Nothing was measured (journal 116).
    parser.add_argument(
        "--timed", action="store_true", help="hold the short form to the full one's deadlines"
    )
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 31))
    parser.add_argument("--out", type=Path, help="a new folder for the record and the logs")
    parser.add_argument("--check", type=Path, metavar="DIR", help="only check a record again")
    parser.add_argument(
        "--also",
        nargs=2,
        type=Path,
        metavar=("BUNDLE", "PHOTOS"),
        help="a classifier's bundle of your own to serve too, and a folder of JPEGs for it",
    )
    arguments = parser.parse_args()

    folder = arguments.check or arguments.out or Path(time.strftime("runs/audit-%Y%m%d-%H%M%S"))
    if not arguments.check:
        if folder.exists():
            parser.error(f"{folder} exists; pass another --out, or --check to check it again")
        print(f"seed {arguments.seed}, recording in {folder}", flush=True)
        plan = SHORT if arguments.short else MEDIUM if arguments.medium else FULL
        if arguments.timed:
            plan = replace(plan, late_ms=FULL.late_ms, grace_s=FULL.grace_s)
        play(plan, TAILCUT, folder.resolve(), arguments.seed, arguments.also)
    found = judge(folder)
    print(describe(found))
    return not found.breaches


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
