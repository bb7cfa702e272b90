"""What one shared queue with perfect knowledge would miss, and how much must leave a small zone.

Jobs are lognormal, arrivals are Poisson, and nothing is hedged or rebuilt. Times are in ms.
"""

import heapq
import math
import random

JOBS = 1_000_000


def play(
    lanes: int, busy: float, median: float, sigma: float, longest_wait: float, allowed: float
) -> str:
    """A job that would wait longer than `longest_wait` is turned away."""
    rng, now, free = random.Random(1), 0.0, [0.0] * lanes
    rate = busy * lanes / (median * math.exp(sigma**2 / 2))
    away, late, waits = 0, 0, []
    for _ in range(JOBS):
        now += rng.expovariate(rate)
        wait = max(0.0, free[0] - now)
        if wait > longest_wait:
            away += 1
            continue
        run = median * rng.lognormvariate(0, sigma)
        heapq.heapreplace(free, now + wait + run)
        late += wait + run > allowed
        waits.append(wait)
    median_wait = sorted(waits)[len(waits) // 2]
    return f"away {away / JOBS:.3%}, late {late / JOBS:.3%}, median wait {median_wait:.1f}"


if __name__ == "__main__":
    for busy in (0.7, 0.8, 0.87):
        print(f"{busy} busy, 12 lanes:", play(12, busy, 16.3, 0.25, 30, 52))
        for wait in (8, 16, 24):
            print(f"  a zone of 4, up to {wait} ms:", play(4, busy, 16.3, 0.25, wait, 52))
