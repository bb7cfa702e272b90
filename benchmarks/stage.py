"""A workload's fleet and faults, for benchmarks whose traffic comes from a Python program."""

import math
import random
import signal
import tempfile
import time
import tomllib
from collections import Counter
from contextlib import contextmanager, suppress
from pathlib import Path
from subprocess import DEVNULL
from threading import Event, Thread

import numpy as np

from fleets import DEMO_BUNDLE, Fleet, Oracle, fleet_up
from processes import signal_all


def read_workload(path: Path) -> dict:
    return {"warmup_s": 5, "faults": []} | tomllib.loads(path.read_text())


@contextmanager
def fleet_of(path: Path, policy: str):
    with (
        tempfile.TemporaryDirectory() as state,
        fleet_up(path.resolve(), Path(state), "--policy", policy, stderr=DEVNULL) as fleet,
    ):
        yield fleet


def schedule(workload: dict, fleet: Fleet, seconds: float, seed: int) -> list[tuple]:
    """(second, pid, signal). Only faults that signals can make: stalls, pauses, lasting kills."""
    draw, events = random.Random(seed), []

    def pause(pid, at, length):
        events.extend([(at, pid, signal.SIGSTOP), (at + length, pid, signal.SIGCONT)])

    for fault in workload["faults"]:
        match fault:
            case {"kind": "stalls", "share": share, "median_ms": median_ms, "sigma": sigma}:
                mean = median_ms / 1e3 * math.exp(sigma**2 / 2)
                for pid in fleet.pids("servers"):
                    at = 0
                    while (at := at + draw.expovariate(share / (1 - share) / mean)) < seconds:
                        length = draw.lognormvariate(math.log(median_ms / 1e3), sigma)
                        pause(pid, at, length)
                        at += length
            case {"kind": "pause", "target": "frontend", "at_s": at, "for_s": length}:
                pause(draw.choice(fleet.pids("frontends")), at, length)
            case {"kind": "kill", "target": "frontend", "at_s": at} if "for_s" not in fault:
                events.append((at, draw.choice(fleet.pids("frontends")), signal.SIGKILL))
            case _:
                raise SystemExit(f"only `tailcut bench` can play {fault}")
    return sorted(events)


@contextmanager
def playing(events: list[tuple], start: float):
    """Plays `events` from the monotonic time `start`, and leaves nothing frozen."""
    done = Event()

    def play():
        for at, pid, number in events:
            is_over = done.wait(max(0, start + at - time.monotonic()))
            if not is_over or number == signal.SIGCONT:
                with suppress(ProcessLookupError):
                    signal_all(pid, number)

    player = Thread(target=play)
    player.start()
    try:
        yield
    finally:
        done.set()
        player.join()


def judge(record: list[tuple], images: np.ndarray, deadline: float) -> dict:
    """Checks and sums up a list of (image's index, seconds taken, answer or None)."""
    truth, counts = Oracle(DEMO_BUNDLE).scores(images), Counter()
    for image, seconds, answer in record:
        if answer and answer.kind == "exact":
            np.testing.assert_allclose(answer.scores[0], truth[image], rtol=0, atol=1e-4)
        counts["refused" if not answer else answer.kind if seconds <= deadline else "late"] += 1
        if answer and seconds <= deadline:
            counts["good"] += int(answer.scores.argmax() == truth[image].argmax())
    return {
        "offered": len(record),
        **{key: counts[key] for key in ["exact", "reconstructed", "refused", "late"]},
        "missed": round((counts["refused"] + counts["late"]) / len(record), 6),
        "good": round(counts["good"] / len(record), 6),
        "slowest_outcome_ms": round(max(seconds for _, seconds, _ in record) * 1e3, 1),
    }
