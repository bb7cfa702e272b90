"""Finds, with confidence, the highest rate at which a system misses at most a given share."""

import itertools
import math
from dataclasses import dataclass, field

# How much of the time each share deserves. The headline compares 0.1% with 0.5%.
TARGETS = {0.01: 0.5, 0.005: 1.0, 0.001: 1.0, 0.0001: 0.5}
STANDARD_ERRORS = 2
# One freeze costs several queries, which a run with few misses cannot show.
LEAST_CLUSTER = 2
# Rates this close are not told apart.
RESOLUTION = 0.03
MOST_RUNS = 6
# Of the ceiling.
FIRST_SHARES = (0.6, 0.72, 0.84)
# A target that fails below this share is given up.
LEAST_SHARE = 0.35


@dataclass
class Step:
    """All the runs at one rate."""

    runs: int = 0
    seconds: list[tuple[int, int]] = field(default_factory=list)
    """The queries offered in each, and those missed."""

    @property
    def offered(self) -> int:
        return sum(offered for offered, _ in self.seconds)

    @property
    def missed(self) -> int:
        return sum(missed for _, missed in self.seconds)

    def interval(self) -> tuple[float, float]:
        """Wilson's, for the share missed. Misses come in clusters, and each counts as one event."""
        if not self.offered:
            return 0, 1
        share = self.missed / self.offered
        spread = sum((missed - share * offered) ** 2 for offered, missed in self.seconds)
        cluster = max(LEAST_CLUSTER, spread / max(self.missed, 1))
        slack = STANDARD_ERRORS**2 * cluster / self.offered
        reach = math.sqrt(slack * share * (1 - share) + slack**2 / 4)
        middle = share + slack / 2
        return max(0, middle - reach) / (1 + slack), (middle + reach) / (1 + slack)


@dataclass
class Search:
    """A bisection for every target at once, since a run speaks to each of them."""

    ceiling: float
    """A rate that the cores should not reach. It is raised if they come near."""
    steps: dict[float, Step] = field(default_factory=dict)

    def add(self, rate: float, seconds: list[tuple[int, int]]) -> None:
        step = self.steps.setdefault(rate, Step())
        step.runs += 1
        step.seconds += seconds
        if rate > 0.9 * self.ceiling and step.interval()[0] <= max(TARGETS):
            self.ceiling *= 1.25

    def bounds(self, target: float) -> tuple[float, float]:
        """The highest rate that surely held below the lowest that surely did not, and that one."""
        intervals = {rate: step.interval() for rate, step in self.steps.items()}
        failed = [rate for rate, (least, _) in intervals.items() if least > target]
        high = min(failed, default=self.ceiling)
        held = [rate for rate, (_, most) in intervals.items() if most <= target and rate < high]
        return max(held, default=0), high

    def proposal(self, target: float) -> tuple[float, float]:
        """What another run is worth for this target, and its rate."""
        low, high = self.bounds(target)
        if high < LEAST_SHARE * self.ceiling:
            return 0, 0
        unsettled = sorted(rate for rate in self.steps if low < rate < high)
        ends = [low, *unsettled, high]
        gaps = list(itertools.pairwise(ends))
        start, end = max(gaps[0], gaps[-1], key=lambda gap: gap[1] - gap[0])
        if end - start <= RESOLUTION * max(high, self.ceiling / 2):
            start = end
        # A target that no rate has held may be out of reach, and so gets fewer of the runs.
        weight = TARGETS[target] / (1 if low else 3)
        young = [rate for rate in unsettled if self.steps[rate].runs < MOST_RUNS]
        if young and high - low > RESOLUTION * high:
            rate = min(young, key=lambda it: abs(it - (low + high) / 2))
            return weight * (high - low) / (1 + self.steps[rate].runs), rate
        return weight * (end - start), (start + end) / 2

    def next_rates(self) -> list[float]:
        """For one run, which starts a fleet once and plays them in rising order."""
        if not self.steps:
            return [share * self.ceiling for share in FIRST_SHARES]
        best = sorted(map(self.proposal, TARGETS), reverse=True)[: len(FIRST_SHARES)]
        return sorted(rate for worth, rate in best if worth)

    def result(self, target: float, cores: int) -> str:
        low, high = self.bounds(target)
        held = f"{low / cores:.1f}" if low else "none shown"
        return f"{held} (not {high / cores:.1f})" if high in self.steps else f"{held} (none failed)"
