"""From the user's file to candidates, with a note of every step that it did not allow."""

import time
from collections.abc import Iterator
from concurrent.futures import BrokenExecutor
from contextlib import contextmanager
from dataclasses import dataclass, replace
from functools import cache

import numpy as np
import onnx

from ..console import say
from ..cost import Stopwatch, multiply_adds
from ..errors import Unusable
from ..folder import OF_OWN_WEIGHTS, adopt, is_checkpoint, keep_checkpoints
from ..held_out import Sample
from ..job import Candidate, Job, Size
from ..model import Feed, Model
from . import network as networks
from . import quantising
from .network import Cannot
from .resizing import resizable
from .search import Search, Trial
from .stem import with_stem
from .transformer import Quantised
from .views import View, Views

HURRIES = (0.55, 0.38)
"""For each number of members we also offer the best size within each of these times."""

HURRIES_ALONE = (0.3, 0.55)
"""Parity that is sent late is mostly for one member, and has the least time to spare. So it gets
every useful size between these times, and a noisy stopwatch cannot leave out the one it needs."""

SEARCH_PHOTOS = 384
SEARCH_RUNS = 40
"""Roughly how many of the model's inferences the whole search costs for each photo."""

STEM_SHARE = 0.3
"""Of the time for learning."""


@dataclass(frozen=True, eq=False)
class Precision:
    name: str
    network: onnx.ModelProto
    operators: set[str] | None = None
    """Those that we quantise."""


Plan = list[tuple[int, Trial]]
"""Members and their view, for each size. The first is a full group's best."""


class Derived:
    """Constructing it searches. It raises `Cannot` if the graph is of no use at all.

    The weights come from `source`: the job's model, or the one that we quantised to make that.
    """

    def __init__(
        self,
        job: Job,
        source: Model,
        stopwatch: Stopwatch,
        quantise: bool,
        notes: list[str],
        encoder: Quantised | None = None,
    ):
        self.job, self.source, self.stopwatch, self.notes = job, source, stopwatch, notes
        self.resumes = any(is_checkpoint(job.out / name) for name in OF_OWN_WEIGHTS)
        """An earlier run chose to learn, by a stopwatch that may say otherwise now."""
        start = time.monotonic()
        affordable = job.seconds_left() / 4 * job.threads / SEARCH_RUNS / stopwatch.own_seconds
        count = int(np.clip(affordable, 16, SEARCH_PHOTOS))
        indices = np.random.default_rng(job.seed).permutation(job.training)[:count]
        self.sample = Sample(job.model, job.images, indices, job.threads, job.seconds_left() / 10)
        merging = encoder and encoder.network(source)
        self.merges_tokens, self.network = bool(merging), merging or self._open()
        self._encoder = encoder
        patch = encoder.encoder.stem.side if merging else networks.first_stride(self.network)
        self.views = Views((job.model.height, job.model.width), patch)
        self.takes_batches = networks.takes_batches(self.network, self.sample.pixels[:3])

        searches = {}
        for precision in self._precisions(quantise):
            with self._attempt(f"the model's graph could not be used in {precision.name}"):
                search = self._search(precision, self.views.whole)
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
        self.plan = self._plan(self.search)
        self._search_seconds = time.monotonic() - start

    def _checked(self, network: onnx.ModelProto, tolerance: float = 0.05) -> onnx.ModelProto:
        form, pixels = self.job.model.form, self.sample.pixels[:4]
        found = form.as_logits.probabilities(networks.run(network, pixels))
        if not np.allclose(found, form.probabilities(self.source.run(pixels)), 0, tolerance):
            raise Cannot("its answers changed")
        return network

    def _open(self) -> onnx.ModelProto:
        try:
            network = self._checked(networks.from_model(self.source))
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
        except (BrokenExecutor, MemoryError, OSError) as error:
            raise Unusable(
                f"the machine interrupted training: {str(error) or 'it ran out of memory'}",
                "run the same command to carry on; fewer `--threads` take less memory",
            ) from None
        except Exception as error:
            self.notes.append(f"{failure}: {Cannot(error)}")
            say(self.notes[-1])

    def _precisions(self, quantise: bool) -> list[Precision]:
        network = self.network
        if self.merges_tokens:
            return [Precision("int8 with merged tokens", network)]
        if self.source is not self.job.model:
            return [Precision("int8", network, recipe) for recipe in quantising.recipes(network)]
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

    def _search(self, precision: Precision, view: View, *others: View) -> Search:
        """Of the network as it will be served. It is quantised on tiles of `view`, and on fewer of
        each of the `others`."""
        network = precision.network
        if precision.operators:
            photos = quantising.photos(self.job)
            few = photos[: quantising.PHOTOS // 4]
            tiles = [*view(photos), *(tile for other in others for tile in other(few))]
            network = quantising.quantised(network, precision.operators, tiles, self.job.threads)
        if not self.takes_batches:
            network = networks.one_by_one(network)
        elif not quantising.is_quantised(precision.network):
            network = networks.large_maps_one_by_one(network, self.sample.pixels[0])
        return Search(self.job, network, self.views, self.sample)

    def _shortfall(self, search: Search) -> tuple:
        """Lower is better: first a full group in time, and failing that a quick one."""
        k = self.job.code.k
        if trial := search.best(k, self.job.most_time):
            return 0, trial.divergence
        return 1, search.time(k, search.quickest().view.tile)

    def _plan(self, search: Search) -> Plan:
        plan, most = [], self.job.most_time
        for members in range(self.job.code.k, 0, -1):
            limits = [most, *(limit for limit in HURRIES if limit < most)]
            trials = [trial for limit in limits if (trial := search.best(members, limit))]
            trials = trials or [search.quickest()]
            if members == 1:
                trials += search.ladder(HURRIES_ALONE[0], min(HURRIES_ALONE[1], most))
            plan += [(members, trial) for trial in dict.fromkeys(trials)]
        return plan

    @property
    def gains_by_int8(self) -> bool:
        """Whether the parity model is in int8, and the model that is served is not."""
        is_in_floats = self.source is self.job.model and not quantising.is_quantised(self.network)
        return is_in_floats and bool(self.precision.operators)

    def unlearned(self) -> Candidate:
        return self._candidate(self.precision, self.search, self.plan, "with nothing learned")

    def learned(self, seconds: float) -> Candidate | None:
        """With a learned stem if that pays, and then fine-tuned. It takes about `seconds`."""
        job, end = self.job, time.monotonic() + seconds - self._search_seconds
        if self.plan[0][1].view == self.views.whole and not self.resumes:
            return None
        if end < time.monotonic() + self._search_seconds and not self.resumes:
            self.notes.append("there was no time left to learn; allow more `--minutes`")
            return None
        with self._attempt("the parity model could not be fine-tuned"):
            if self._encoder and self.merges_tokens:
                return self._adapted(self._encoder, end + self._search_seconds / 2)
            from .learning import learn
            from .lessons import distil

            precision, search = self._with_stem(STEM_SHARE * (end - time.monotonic()))
            has_stem = precision is not self.precision
            best = [search.best(n, job.most_time) or search.quickest() for n in (job.code.k, 1)]
            trials = [search.to_learn(best[0]), best[1]]
            say(f"fine-tuning, mostly on {trials[0].view}")
            lesson = distil(job, precision.network, trials, self.takes_batches)
            name, seconds = "stem-" * has_stem + "tuning", max(end - time.monotonic(), 1)
            network, steps = learn(job, lesson, name, seconds)

            precision = replace(precision, network=network)
            tuned = self._search(precision, trials[0].view)
            tuned.times = search.times
            plan = self._plan(tuned)
            if precision.operators:
                # A stem's ranges from one size of tile clip the others.
                tuned = self._search(precision, *dict.fromkeys(trial.view for _, trial in plan))
                plan = [(members, tuned.trial(x.view, len(self.sample))) for members, x in plan]
            how = "with a learned stem, " * has_stem + f"fine-tuned for {steps} steps"
            return self._candidate(precision, tuned, plan, how, steps)
        keep_checkpoints(job.out)
        return None

    def _adapted(self, encoder: Quantised, end: float) -> Candidate:
        """It keeps the views that it learns, so it needs no second search."""
        from .learning import learn
        from .transformer.lesson import adapt

        views = {x.view.tile: self.search.to_learn(x).view for _, x in self.plan}
        # Smaller tiles err so much that the norms would suit them alone.
        taught = [view for tile, view in views.items() if tile >= self.plan[0][1].view.tile]
        say(f"fine-tuning, mostly on {taught[0]}")
        lesson = adapt(self.job, encoder, self.source, self.network, taught)
        network, steps = learn(self.job, lesson, "tuning", max(end - time.monotonic(), 1))
        precision = replace(self.precision, network=network)
        tuned = self._search(precision, self.views.whole)
        plan = [(n, tuned.trial(views[x.view.tile], len(self.sample))) for n, x in self.plan]
        return self._candidate(precision, tuned, plan, f"fine-tuned for {steps} steps", steps)

    def _with_stem(self, seconds: float) -> tuple[Precision, Search]:
        """The network with a learned stem, if that beats the one without. That goes by a
        stopwatch, so a run whose fine-tuning has begun keeps its choice."""
        from .learning import learn
        from .lessons import imitate

        is_chosen = (self.job.out / "stem-tuning.pt").exists()
        if (self.job.out / "tuning.pt").exists() and not is_chosen:
            adopt(self.job.out / "stem.pt")
        elif stem := with_stem(self.precision.network, self.sample.pixels):
            say("learning a cheaper stem")
            lesson = imitate(self.job, stem, self.precision.network)
            precision = replace(self.precision, network=learn(self.job, lesson, "stem", seconds)[0])
            search = self._search(precision, self.views.whole)
            search.time_tiles(self.stopwatch)
            if is_chosen or self._shortfall(search) < self._shortfall(self.search):
                return precision, search
            self.notes.append("a learned stem did not help")
        return self.precision, self.search

    def _candidate(
        self, precision: Precision, search: Search, plan: Plan, how: str, steps: int = 0
    ) -> Candidate:
        job, photo = self.job, self.sample.pixels[:1]
        corrections = {x.view.tile[0]: (x.temperature, x.shift) for _, x in plan}
        parity = job.code.parity_model(
            networks.softened(search.network, corrections), (job.model.channels, "h", "w")
        )
        work = cache(lambda view: multiply_adds(precision.network, {"pixels": view(photo)}))

        def size(members: int, view: View, is_last_resort: bool = False) -> Size:
            def encode(pixels: np.ndarray) -> Feed:
                return {"parity": view(pixels)}

            is_copy = not (steps or self.merges_tokens) and view == self.views.whole
            return Size(members, encode, view.spec(), members * work(view), is_last_resort, is_copy)

        sizes = [size(members, trial.view) for members, trial in plan]
        counts = (n for n in range(1, job.code.k + 1) if search.can_send(n, self.views.image))
        sizes += [size(members, self.views.whole, is_last_resort=True) for members in counts]
        description = f"the model's own weights in {precision.name}, {how}"
        return Candidate(description, parity, sizes, steps=steps)
