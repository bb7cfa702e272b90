"""What one shared queue would miss on five lanes, of which two lose 40% of their core in bursts.

Each lane chooses its job, and that job's size, as it comes free.
Nothing is hedged. Times are in ms.
"""

import heapq
import random
from itertools import accumulate

QUERIES, RATE, MEDIAN, ALLOWED = 100_000, 0.226 * 1.025, 15.0, 56.5
SLOWNESS = [1, 1, 1, 1.62, 1.62]
SMALLER, MOST_REBUILT = 0.35, 0.045


def run_time(rng: random.Random, work: float, is_slow: bool) -> float:
    took = work
    while is_slow and (work := work - rng.expovariate(1 / 4.95)) > 0:
        took += 2 * rng.lognormvariate(0, 1)
    return took


def play(sigma: float, shrinks_below: float, slow_take_newest: bool) -> str:
    rng = random.Random(1)
    arrivals = list(accumulate(rng.expovariate(RATE) for _ in range(QUERIES)))
    ends: list[tuple[float, int]] = []
    queue: list[float] = []
    idle, answered, rebuilt = set(range(len(SLOWNESS))), 0, 0

    def start(lane: int, now: float, seen: int) -> None:
        nonlocal answered, rebuilt
        usual, is_slow = MEDIAN * SLOWNESS[lane], SLOWNESS[lane] > 1
        idle.add(lane)
        while queue:
            if now - queue[0] + 0.9 * MEDIAN * SMALLER > ALLOWED:
                queue.pop(0)
                continue
            left = ALLOWED - (now - queue.pop(-1 if slow_take_newest and is_slow else 0))
            shrinks = left < usual * shrinks_below and rebuilt < MOST_REBUILT * (seen + 200)
            if shrinks or left >= 1.05 * usual:
                work = MEDIAN * (SMALLER if shrinks else 1) * rng.lognormvariate(0, sigma)
                took = run_time(rng, work, is_slow)
                answered += took <= left
                rebuilt += took <= left and shrinks
                idle.remove(lane)
                heapq.heappush(ends, (now + took, lane))
                return

    for seen, now in enumerate(arrivals):
        while ends and ends[0][0] < now:
            ended, lane = heapq.heappop(ends)
            start(lane, ended, seen)
        queue.append(now)
        if idle:
            start(min(idle), now, seen)
    return f"missed {1 - answered / QUERIES:.2%}, rebuilt {rebuilt / QUERIES:.1%}"


if __name__ == "__main__":
    for sigma in (0.25, 0.12):
        for newest in (False, True):
            for below in (1.6, 1.8):
                print(f"sigma {sigma}, newest {newest}, below {below}:", play(sigma, below, newest))
