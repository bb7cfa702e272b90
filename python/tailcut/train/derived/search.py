"""Which views keep the model's answers best, on the user's own photos, within a time limit."""

import math
from dataclasses import dataclass
from functools import cache

import numpy as np
import onnx

from ..balance import Classes
from ..cost import Stopwatch
from ..held_out import Sample
from ..job import Job
from ..model import open_session
from .network import Cannot
from .views import Sides, View, Views

MARGIN = 0.98
"""Of a time limit, leaving the rest for noise in measuring it."""

CLOSE = 1.12
"""A full group whose first time is within this factor of the limit is timed again, at length."""

MOST_BYTES = 15 << 20
"""No message to a server may be much larger."""

TILES_TRIED = 3
"""The largest tile that fits is not always the best, since it may suit the strides less."""

WIDER = 1.2
FINALISTS = 3
CLEARLY = 0.93
TEMPERATURES = 2 ** np.linspace(-0.5, 1.5, 17, dtype=np.float32)


@dataclass(frozen=True)
class Trial:
    view: View
    divergence: float
    """From the model's scores. It tells views apart on far fewer photos than agreement does."""
    temperature: float
    """A network is too sure of what it sees in a smaller map, and this makes up for that."""
    shift: float
    """Added to a tagger's logits after that."""


class Search:
    """The times and the best views of one network."""

    def __init__(self, job: Job, network: onnx.ModelProto, views: Views, sample: Sample):
        self.job, self.network, self.views, self.sample = job, network, views, sample
        self.session = open_session(network.SerializeToString())
        self.times: dict[Sides, tuple[float, float]] = {}
        """For each tile that the network takes: one member's, and each of a full group's."""
        self.logits, self.best_view = cache(self._logits), cache(self._best_view)

    def time_tiles(self, stopwatch: Stopwatch) -> None:
        job, k = self.job, self.job.code.k
        parity = job.code.parity_model(self.network, (job.model.channels, "h", "w"))
        session = open_session(parity)

        def query(members: int, tile: Sides) -> tuple:
            return session, {"parity": np.zeros((1, members, job.model.channels, *tile), np.uint8)}

        def ratios(members: int, tiles: list[Sides], seconds: float) -> list[float]:
            specs = ({"members": members} | View(x, (0, 0), x).spec() for x in tiles)
            sizes = [(spec, query(members, spec["tile"])) for spec in specs]
            return stopwatch.of_sizes(parity, job.code.spec(), sizes, seconds)

        def is_taken(tile: Sides) -> bool:
            try:
                return self._run(query(1, tile)[1]["parity"][0]).shape == (1, job.model.classes)
            except Exception:
                return False

        tiles = list(filter(is_taken, self.views.tiles()))
        if not tiles:
            raise Cannot("it does not run")
        alone = ratios(1, tiles, seconds=1.5)
        self.times = {tile: (time, time) for tile, time in zip(tiles, alone, strict=True)}

        def time_groups(tiles: list[Sides], seconds: float) -> None:
            times = ratios(k, tiles, seconds * bool(tiles))
            for tile, time in zip(tiles, times, strict=True):
                self.times[tile] = self.times[tile][0], time / k

        # Much of a lone member's time is fixed, so it says little about a group's.
        time_groups([tile for tile in tiles if self.time(1, tile) < 0.75 * job.most_time], 1.5)
        # One step down can cost ten points of agreement, and one step up breaks the limit.
        time_groups([x for x in tiles if 1 / CLOSE < self.time(k, x) / job.most_time < CLOSE], 8)

    def time(self, members: int, tile: Sides) -> float:
        alone, together = self.times[tile]
        return float(np.interp(members, [1, self.job.code.k], [alone, self.job.code.k * together]))

    def can_send(self, members: int, tile: Sides) -> bool:
        return members * self.job.model.channels * math.prod(tile) <= MOST_BYTES

    def best(self, members: int, limit: float) -> Trial | None:
        """The best view for a group that may take `limit` times the model's time."""
        timely = (tile for tile in self.times if self.time(members, tile) <= MARGIN * limit)
        fitting = [tile for tile in timely if self.can_send(members, tile)]
        if self.views.image in fitting:
            return self.best_view(self.views.image)
        return _least(map(self.best_view, fitting[:TILES_TRIED]))

    def ladder(self, low: float, high: float) -> list[Trial]:
        """For a lone member within these times: each view that no smaller tile's is as good as."""
        ladder: list[Trial] = []
        for tile in sorted(self.times, key=math.prod):
            if low <= self.time(1, tile) <= high:
                trial = self.best_view(tile)
                if not ladder or trial.divergence < ladder[-1].divergence:
                    ladder.append(trial)
        return ladder[::-1]

    def to_learn(self, trial: Trial) -> Trial:
        """The best view of the same tile that holds clearly more of the photo. Learning mends much
        of what shrinking does, and nothing of what a crop leaves out."""
        tile = trial.view.tile
        views = [x for x in self.views.central(tile) if x.window[0] >= WIDER * tile[0]]
        return _least(self.trial(view, len(self.sample)) for view in views) or trial

    def quickest(self) -> Trial:
        return self.best_view(min(self.times, key=math.prod))

    def _best_view(self, tile: Sides) -> Trial:
        """Tries every view on a quarter of the photos, and the best few on all."""
        few = max(len(self.sample) // 4, min(len(self.sample), 24))
        trials = {view: self.trial(view, few) for view in self.views.central(tile)}
        finalists = sorted(trials, key=lambda view: trials[view].divergence)[:FINALISTS]
        # Subjects may lie to one side, so walk that way for as long as it helps.
        while new := [
            x for x in self.views.beside(_least(trials.values()).view) if x not in trials
        ]:
            trials |= {view: self.trial(view, few) for view in new}
        walked = _least(trials.values()).view
        best = _least(self.trial(view, len(self.sample)) for view in finalists)
        # A walk among noisy figures always finds something.
        other = self.trial(walked, len(self.sample))
        return other if other.divergence < CLEARLY * best.divergence else best

    def trial(self, view: View, photos: int) -> Trial:
        logits, exact = self.logits(view, photos), self.sample.exact[:photos]
        form = self.job.model.form
        corrections = np.stack([TEMPERATURES, form.shifts(logits, exact, TEMPERATURES)], 1).tolist()
        errors = self.job.map(lambda x: form.divergence(logits / x[0] + x[1], exact), corrections)
        errors = np.nan_to_num((errors * Classes(form, exact).weights).mean(1), nan=np.inf)
        return Trial(view, float(errors.min()), *corrections[errors.argmin()])

    def _logits(self, view: View, photos: int) -> np.ndarray:
        return self.run(view, self.sample.pixels[:photos])

    def run(self, view: View, pixels: np.ndarray) -> np.ndarray:
        parts = np.array_split(
            pixels, max(1, len(pixels) // (32 if self.job.model.is_small else 2))
        )
        return np.concatenate(self.job.map(lambda part: self._run(view(part)), parts))

    def _run(self, tiles: np.ndarray) -> np.ndarray:
        return self.session.run(None, {"pixels": tiles})[0]


def _least(trials) -> Trial | None:
    return min(trials, key=lambda trial: trial.divergence, default=None)
