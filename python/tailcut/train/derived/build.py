"""From the user's file to candidates, with a note of every step that it did not allow."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from functools import cache

import numpy as np
import onnx

from ..console import say
from ..cost import Stopwatch, multiply_adds
from ..errors import Unusable
from ..held_out import Sample
from ..job import Candidate, Job, Size
from . import network as networks
from . import quantising
from .network import Cannot
from .resizing import resizable
from .search import Search, Trial
from .views import View, Views

HURRIES = (0.55, 0.38)
"""For each number of members we also offer the best size within each of these times."""

HURRIES_ALONE = (0.3, 0.55)
"""Parity that is sent late is mostly for one member, and has the least time to spare. So it gets
every useful size between these times, and a noisy stopwatch cannot leave out the one it needs."""

SEARCH_PHOTOS = 384
SEARCH_RUNS = 40
"""Roughly how many of the model's inferences the whole search costs for each photo."""

RANGE_PHOTOS = 96


@dataclass(frozen=True, eq=False)
class Precision:
    name: str
    network: onnx.ModelProto
    operators: set[str] | None = None
    """Those that we quantise."""


class Derived:
    """Constructing it searches. It raises `Cannot` if the graph is of no use at all."""

    def __init__(self, job: Job, stopwatch: Stopwatch, quantise: bool, notes: list[str]):
        self.job, self.notes = job, notes
        affordable = job.seconds_left() / 4 * job.threads / SEARCH_RUNS / stopwatch.model_seconds
        count = int(np.clip(affordable, 16, SEARCH_PHOTOS))
        indices = np.random.default_rng(job.seed).permutation(job.training)[:count]
        self.sample = Sample(job.model, job.images, indices, job.threads, job.seconds_left() / 10)
        self.network = self._open()
        self.views = Views((job.model.height, job.model.width), networks.first_stride(self.network))
        self.takes_batches = networks.takes_batches(self.network, self.sample.pixels[:3])

        searches = {}
        for precision in self._precisions(quantise):
            with self._attempt(f"the model's graph could not be used in {precision.name}"):
                network = self._for_groups(self._in(precision, precision.network), precision)
                search = Search(job, network, self.views, self.sample)
                search.time_tiles(stopwatch)
                searches[search] = precision
        if not searches:
            raise Cannot("it runs in no precision")
        self.search = min(searches, key=self._shortfall)
        self.precision = searches[self.search]
        if len(self.search.times) == 1:
            notes.append("the model's graph takes no other image size, so it was not resized")
        if self.precision.operators is None and any(p.operators for p in searches.values()):
            notes.append("int8 was tried, and did no better in the same time on this machine")
        self.plan = self._plan()
        photo = self.sample.pixels[:1]
        self._work = cache(lambda view: multiply_adds(self.network, {"pixels": view(photo)}))

    def _checked(self, network: onnx.ModelProto, tolerance: float = 0.05) -> onnx.ModelProto:
        form, pixels = self.job.model.form, self.sample.pixels[:4]
        found = form.as_logits.probabilities(networks.run(network, pixels))
        if not np.allclose(found, form.probabilities(self.sample.exact[:4]), 0, tolerance):
            raise Cannot("its answers changed")
        return network

    def _open(self) -> onnx.ModelProto:
        try:
            network = self._checked(networks.from_model(self.job.model))
        except Exception as error:
            raise Cannot(error) from error
        with self._attempt("the model's graph could not be freed from its image size"):
            network = self._checked(resizable(network, self.sample.pixels[0]))
        return network

    @contextmanager
    def _attempt(self, failure: str) -> Iterator[None]:
        """ONNX's tools raise errors of every type on a graph that they do not know."""
        try:
            yield
        except Unusable:
            raise
        except Exception as error:
            self.notes.append(f"{failure}: {Cannot(error)}")
            say(self.notes[-1])

    def _precisions(self, quantise: bool) -> list[Precision]:
        network = self.network
        if not quantising.is_quantised(network):
            recipes = quantising.recipes(network) if quantise else []
            own = Precision("its own precision", network)
            return [own, *(Precision("int8", network, recipe) for recipe in recipes)]

        self.notes.append("the model is quantised already, so only fewer pixels can save time")
        with self._attempt("its weights could not be turned back into floats"):
            floats = self._checked(quantising.in_floats(network), tolerance=0.3)
            if not quantising.is_quantised(floats):
                return [Precision("int8", floats, recipe) for recipe in quantising.recipes(floats)]
        return [Precision("its own int8", network)]

    def _in(
        self, precision: Precision, network: onnx.ModelProto, view: View | None = None
    ) -> onnx.ModelProto:
        """Without `view`, it is quantised for the whole image."""
        if not precision.operators:
            return network
        # Ranges that have never seen a rare class would clip the very features that mark it.
        rare = self.job.held_out.rarest(self.job.model.form, RANGE_PHOTOS // 8)
        photos = np.concatenate([rare, self.sample.pixels[:RANGE_PHOTOS]])
        tiles = (view or self.views.whole)(photos)
        return quantising.quantised(network, precision.operators, list(tiles))

    def _for_groups(self, network: onnx.ModelProto, precision: Precision) -> onnx.ModelProto:
        if not self.takes_batches:
            return networks.one_by_one(network)
        if quantising.is_quantised(precision.network):
            return network
        return networks.large_maps_one_by_one(network, self.sample.pixels[0])

    def _shortfall(self, search: Search) -> tuple:
        """Lower is better: first a full group in time, and failing that a quick one."""
        k = self.job.code.k
        if trial := search.best(k, self.job.most_time):
            return 0, trial.divergence
        return 1, search.time(k, search.quickest().view.tile)

    def _plan(self) -> list[tuple[int, Trial]]:
        """Members and their view, for each size. The first is a full group's best."""
        plan, most = [], self.job.most_time
        for members in range(self.job.code.k, 0, -1):
            limits = [most, *(limit for limit in HURRIES if limit < most)]
            trials = [trial for limit in limits if (trial := self.search.best(members, limit))]
            trials = trials or [self.search.quickest()]
            if members == 1:
                trials += self.search.ladder(HURRIES_ALONE[0], min(HURRIES_ALONE[1], most))
            plan += [(members, trial) for trial in dict.fromkeys(trials)]
        return plan

    @property
    def gains_by_int8(self) -> bool:
        """Whether int8 is ours, and so buys pixels that the model's own precision would not."""
        return bool(self.precision.operators) and not quantising.is_quantised(self.network)

    def untuned(self) -> Candidate:
        return self._candidate(self.search.network, self.plan, "not fine-tuned")

    def tuned(self, seconds: float) -> Candidate | None:
        """The weights are fine-tuned on a full group's view, and used for the sizes they help."""
        job, full, network = self.job, self.plan[0][1], None
        if full.view == self.views.whole:
            return None
        with self._attempt("the parity model could not be fine-tuned"):
            from .tuning import tune

            say(f"fine-tuning on {full.view}")
            tuned, view, steps = tune(
                job, self.precision.network, full, self.takes_batches, seconds
            )
            tuned = self._in(self.precision, tuned, view)
            network = self._for_groups(tuned, self.precision)
        if network is None:
            return None

        search, plain = (
            Search(job, network, self.views, job.held_out),
            Search(job, self.search.network, self.views, job.held_out),
        )
        helped = {}
        for view in {trial.view for _, trial in self.plan}:
            trial = search.trial(view, len(job.held_out))
            if trial.divergence < plain.trial(view, len(job.held_out)).divergence:
                helped[view] = trial
        if not helped:
            self.notes.append("fine-tuning did not help")
            return None
        heights, has_loop = {view.tile[0] for view in helped}, network is not tuned
        network = networks.either(heights, network, self.search.network)
        if has_loop and self.precision.operators:
            # The loop would add 6% to a lone member's time, and int8 weights are cheap to copy.
            network = networks.either(heights, tuned, network, if_alone=True)
        plan = [(members, helped.get(trial.view, trial)) for members, trial in self.plan]
        return replace(self._candidate(network, plan, f"fine-tuned for {steps} steps"), steps=steps)

    def _candidate(
        self, network: onnx.ModelProto, plan: list[tuple[int, Trial]], tuning: str
    ) -> Candidate:
        model = self.job.model
        corrections = {x.view.tile[0]: (x.temperature, x.shift) for _, x in plan}
        parity = self.job.code.parity_model(
            networks.softened(network, corrections), (model.channels, "h", "w")
        )
        sizes = [self._size(members, trial.view) for members, trial in plan]
        whole = (self._size(members + 1, self.views.whole) for members in range(self.job.code.k))
        sizes += [replace(size, is_last_resort=True) for size in whole]
        return Candidate(
            f"the model's own weights in {self.precision.name}, {tuning}", parity, sizes
        )

    def _size(self, members: int, view: View) -> Size:
        each = self._work(view)
        return Size(members, lambda pixels: {"parity": view(pixels)}, view.spec(), members * each)
