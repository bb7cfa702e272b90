"""Plays searches on curves whose capacity is known, with misses in clusters of four on average.

PYTHONPATH=benchmarks python journal/3401-searches.py
"""

import itertools

import numpy as np
from search import TARGETS, Search, Step

# The full rate, the share that is missed at any load, and how gently the rest rises.
CURVES = {"quick": (3000, 1e-5, 0.03), "floor": (3000, 0.0025, 0.06), "slow": (400, 1e-5, 0.03)}
SEEDS = 100


class Pooled(Search):
    """Lets the runs at higher rates speak for a lower one. It lost."""

    def bounds(self, target: float) -> tuple[float, float]:
        high = super().bounds(target)[1]
        below = sorted(rate for rate in self.steps if rate < high)
        for at in reversed(range(len(below))):
            pools = itertools.accumulate(self.steps[rate].seconds for rate in below[at:])
            if any(Step(seconds=pool).interval()[1] <= target for pool in pools):
                return below[at], high
        return 0, high


def missed(curve: str, rate: float) -> float:
    full, floor, width = CURVES[curve]
    return min(1.0, floor + 0.2 * float(np.exp((rate / full - 1) / width)))


def play(curve: str, rate: float, chance: np.random.Generator) -> list[tuple[int, int]]:
    events = chance.poisson(rate * missed(curve, rate) / 4, 12)
    return [(round(rate), min(round(rate), int(chance.geometric(0.25, n).sum()))) for n in events]


def searched(kind: type[Search], curve: str, runs: int, seed: int) -> Search:
    found, chance = kind(CURVES[curve][0]), np.random.default_rng(seed)
    for _ in range(runs):
        if rate := found.next_rate():
            found.add(rate, play(curve, rate, chance))
    return found


def bisected(curve: str, target: float, seed: int) -> tuple[float, float]:
    """One run decides each of six steps."""
    low, high, chance = 0.0, float(CURVES[curve][0]), np.random.default_rng(seed)
    for _ in range(6):
        rate = (low + high) / 2
        step = Step(seconds=play(curve, rate, chance))
        low, high = (low, rate) if step.missed > target * step.offered else (rate, high)
    return low, high


def describe(curve: str, target: float, found: list[tuple[float, float]]) -> str:
    wrong = sum(
        (low > 0 and missed(curve, low) > target) or missed(curve, high) < target
        for low, high in found
    )
    low, high = np.median(found, axis=0) / CURVES[curve][0]
    return f"{low:.2f} to {high:.2f}; {wrong}"


for name, (rate, _, _) in CURVES.items():
    kinds = [(Search, 12), (Search, 36), (Pooled, 36)]
    all_found = [[searched(kind, name, runs, n) for n in range(SEEDS)] for kind, runs in kinds]
    for share in list(TARGETS)[1:]:
        true = max((it for it in range(rate) if missed(name, it) <= share), default=0) / rate
        columns = [[bisected(name, share, seed) for seed in range(SEEDS)]]
        columns += [[it.bounds(share) for it in found] for found in all_found]
        cells = " | ".join(describe(name, share, column) for column in columns)
        print(f"| {name} | {100 * share:g}% | {true:.2f} | {cells} |")
