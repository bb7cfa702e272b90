"""The cores that a frontend needs for 99.9% of each kind of upload to be decoded in time, alone and
when several share their cores. Each photo takes the cores that are free first, in order of arrival
within its class, and smaller photos are taken to push originals aside at no cost."""

import heapq
import random
import sys

# Each kind's share, its CPU in ms, the cores that one photo can use, and its deadline less 12 ms.
KINDS = [
    (0.70, 5.5, 1, 48),
    (0.15, 13, 1, 48),
    (0.05, 29, 1, 48),
    (0.05, 42, 2, 88),
    (0.05, 580, 3, 388),
]
SMALL_MS = sum(share * ms for share, ms, *_ in KINDS[:3])


def worst_miss(cores: int, rate: float, album: float) -> float:
    worst = 0.0
    for kinds, own in [(KINDS[:3], cores), (KINDS[3:], cores - round(rate * SMALL_MS / 1e3))]:
        rng, now, free = random.Random(0), 0.0, [0.0] * max(3, own)
        sent, missed = [0] * len(kinds), [0] * len(kinds)
        shares = [kind[0] for kind in kinds]
        while sum(sent) < 100_000:
            now += rng.expovariate(rate * sum(shares) / album / 1e3)
            [index] = rng.choices(range(len(kinds)), shares)
            _, ms, width, deadline = kinds[index]
            while True:
                taken = [heapq.heappop(free) for _ in range(width)]
                end = max(now, taken[-1]) + ms / width
                sent[index], missed[index] = sent[index] + 1, missed[index] + (end > now + deadline)
                for until in taken:
                    heapq.heappush(free, until if end > now + deadline else end)
                if rng.random() < 1 / album:
                    break
        worst = max(worst, *(late / count for late, count in zip(missed, sent, strict=True)))
    return worst


def cores_needed(rate: float, album: float) -> int:
    low, high = 3, 2000
    while high - low > 1:
        middle = (low + high) // 2
        low, high = (low, middle) if worst_miss(middle, rate, album) <= 0.001 else (middle, high)
    return high


rate = float(sys.argv[1])
print("busy cores", rate * sum(share * ms for share, ms, *_ in KINDS) / 1e3)
for album in (1, 2, 5):
    print(album, [round(cores_needed(rate * many, album) / many, 1) for many in (1, 4, 20)])
