"""Drills: each tries one promise on a small fleet of its own. audit/promises.md lists them."""

import argparse
import os
import random
import sys
import time
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from ..processes import CONTEXT, TAILCUT, die_with_parent
from . import codes, healing, real_time
from .run import DRILLS, play


def main() -> bool:
    parser = argparse.ArgumentParser(prog="python -m audit.drills", description=__doc__)
    parser.add_argument("names", nargs="*", help=f"of {', '.join(DRILLS)}; all if none is given")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 31))
    parser.add_argument("--out", type=Path, help="a new folder for the records and the logs")
    arguments = parser.parse_args()
    if unknown := set(arguments.names) - set(DRILLS):
        parser.error(f"there is no drill {unknown.pop()}; --help lists them")
    folder = arguments.out or Path(time.strftime("runs/drills-%Y%m%d-%H%M%S"))
    if folder.exists():
        parser.error(f"{folder} exists; pass another --out")
    print(f"seed {arguments.seed}, recording in {folder}", flush=True)

    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    names, held = arguments.names or list(DRILLS), True
    # Those whose model takes real time, or that count misses, need the cores to themselves.
    need_cores = [*real_time.DRILLS, *codes.DRILLS, *healing.DRILLS]
    alone = [name for name in names if DRILLS[name] in need_cores]
    with ProcessPoolExecutor(len(names), CONTEXT, die_with_parent) as pool:
        for turn in [[name for name in names if name not in alone], *([name] for name in alone)]:
            drills = {
                pool.submit(play, name, TAILCUT, folder.resolve() / name, arguments.seed): name
                for name in turn
            }
            for drill in as_completed(drills):
                notes, breaches = drill.result()
                lines = [*notes, *(f"BROKEN: {each}" for each in breaches)]
                print(drills[drill], *lines, sep="\n  ", flush=True)
                held &= not breaches
    print("No promise was broken." if held else "A promise was broken.")
    return held


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
