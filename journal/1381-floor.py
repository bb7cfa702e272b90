"""The share of queries that one ideal queue misses at each point of the real job."""

import heapq
import math
import random

# A deadline in inferences besides 6 ms, the share of 20 lanes that is busy, and photos to an album.
POINTS = {
    "tight": (1.9, 0.5, 1),
    "tight-busy": (1.9, 0.7, 1),
    "usual": (2.5, 0.8, 1),
    "peak": (2.5, 0.9, 1),
    "albums": (2.5, 0.7, 2),
}
BARE_MS = 33.0
QUERIES = 300_000
# Measured: decoding and the margin take 8 ms, and the smaller job 0.68 of the model's time.
LOST_MS, SMALLER, SIGMA = 8.0, 0.68, 0.17


def missed(point: tuple[float, float, int], overhead: float, most_rebuilt: float) -> float:
    """It foresees each job's time and each stall, so it starts no job that would be late."""
    inferences, busy, album = point
    rng, lanes = random.Random(1), [0.0] * 20
    now, saved, misses = 0.0, 0.0, 0
    rate = busy * len(lanes) / BARE_MS
    for _ in range(QUERIES):
        if rng.random() < 1 / album:
            now += rng.expovariate(rate / album)
        saved = min(saved + most_rebuilt, most_rebuilt * rate * 5000)
        start = max(now, lanes[0])
        left = now + inferences * BARE_MS + 6 - LOST_MS - start
        takes = BARE_MS * overhead * math.exp(rng.gauss(0, SIGMA))
        if SMALLER * takes <= left < takes and saved >= 1:
            takes, saved = SMALLER * takes, saved - 1
        if takes > left:
            misses += 1
        else:
            # Stalls cost only the 1% of the lanes' time that they take.
            heapq.heapreplace(lanes, start + takes / 0.99)
    return misses / QUERIES


if __name__ == "__main__":
    print("overhead", "most rebuilt", *POINTS, sep=" | ")
    for overhead in (1.0, 1.1, 1.24):
        for most_rebuilt in (0.0, 0.05):
            shares = (missed(point, overhead, most_rebuilt) for point in POINTS.values())
            print(overhead, most_rebuilt, *(f"{100 * it:.3f}" for it in shares), sep=" | ")
