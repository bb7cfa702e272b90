"""Runs a candidate as a fleet would, on the held-out images, and calibrates each of its sizes."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
import onnxruntime as ort

from .balance import Classes
from .confidence import Curve, calibrate
from .cost import Stopwatch
from .job import Candidate, Job, Size
from .model import open_session

AGREEMENT_FLOOR = 0.6
"""A frontend's default `--agreement-floor`."""

UNCOMMON_FLOOR = 0.8
"""A size must keep the uncommon classes this often, as a share of its agreement."""

MOST_COMMON_TO_DISCOUNT = 0.1
"""A discount mutes whichever class shares a place with a sibling's. If a class has more than this
share of the photos, the same one is muted every time, and it may be too rare to show in any."""

NOISE = 1.15
"""How far a second measurement of a time may exceed the first."""

SLACK_S = 10e-6
"""Beside a model of a few microseconds, an excess this small is not worth any agreement."""


@dataclass(frozen=True)
class Rebuilt:
    """Groups of held-out images at one size, each member rebuilt in turn."""

    size: Size
    time: float
    discount: float
    images: np.ndarray
    """[G, members], as are the next three."""
    is_random: np.ndarray
    agrees: np.ndarray
    gap: np.ndarray
    """How far the rebuilt scores are from giving another answer."""
    scores: np.ndarray
    classes: Classes
    """Those that the model gave."""
    agreement: float
    """With classes as common as they are in the data."""

    @cached_property
    def worth(self) -> float:
        """Its agreement if a rare class counts as much as a common one. All choices go by this."""
        return float(np.average(self.agrees.ravel(), weights=self.classes.weights))

    @cached_property
    def uncommon_kept(self) -> float:
        return self.classes.uncommon_kept(self.scores, self.is_random, self.size.is_copy)

    @property
    def erases(self) -> bool:
        """Whether it would be served on the strength of the commonest class alone."""
        return AGREEMENT_FLOOR <= self.agreement > self.uncommon_kept / UNCOMMON_FLOOR

    @property
    def is_good(self) -> bool:
        return self.agreement >= AGREEMENT_FLOOR and not self.erases

    @property
    def curve(self) -> Curve:
        """For traffic whose classes are as common as they are in the data."""
        return calibrate(self.gap[self.is_random], self.agrees[self.is_random])

    def is_worth_offering_after(self, better: "Rebuilt") -> bool:
        """By work and not by time, so that every run comes to the same choice."""
        is_cheaper = self.size.multiply_adds < 0.95 * better.size.multiply_adds
        return is_cheaper and self.is_good


@dataclass(frozen=True)
class Measured:
    candidate: Candidate
    sizes: list[Rebuilt]
    """Those worth offering: full groups first, and for each number of members the best first."""
    one_class: Rebuilt | None
    is_in_time: bool
    """Whether it can run a full group in time, even if only at a size that is not offered."""

    def best(self, members: int) -> Rebuilt:
        return next(rebuilt for rebuilt in self.sizes if rebuilt.size.members == members)

    @property
    def full(self) -> Rebuilt:
        return self.sizes[0]

    @property
    def erasing(self) -> Rebuilt | None:
        """A size that erases rare classes, and is the best that its number of members has."""
        return next((rebuilt for rebuilt in reversed(self.sizes) if rebuilt.erases), None)

    @property
    def merit(self) -> tuple:
        """A slow parity model is of some use, and one that is never served is of none."""
        is_served = self.full.is_good and not self.erasing
        return is_served, self.is_in_time and not self.full.size.is_last_resort, self.full.worth

    def spec(self) -> dict:
        """Its part of the manifest's `code`."""
        sizes = [
            {
                "members": rebuilt.size.members,
                "time": _ratio(rebuilt.time),
                "work": _ratio(rebuilt.size.multiply_adds / self.full.size.multiply_adds),
                "agreement": round(rebuilt.agreement, 4),
                **rebuilt.size.geometry,
                "discount": rebuilt.discount,
                "confidence": rebuilt.curve,
            }
            for rebuilt in self.sizes
        ]
        return self.candidate.spec | {"sizes": sizes}


def _ratio(value: float) -> float:
    """Within what a manifest may state."""
    return float(np.clip(round(value, 3), 0.002, 999))


def measure(job: Job, candidate: Candidate, stopwatch: Stopwatch) -> Measured:
    session, held_out = open_session(candidate.onnx), job.held_out
    commonest = Classes(job.model.form, held_out.exact).counts.max() / len(held_out)
    discounts = job.code.discounts if commonest <= MOST_COMMON_TO_DISCOUNT else (0,)

    def rebuild(sizes: list[Size]) -> list[Rebuilt]:
        specs = ({"members": size.members} | size.geometry for size in sizes)
        runs = ((session, size.encode(held_out.pixels[None, : size.members])) for size in sizes)
        code, timed = job.code.spec() | candidate.spec, list(zip(specs, runs, strict=True))
        times = stopwatch.of_sizes(candidate.onnx, code, timed, seconds=0.5 * len(sizes))
        return [
            _rebuild(job, session, size, time, held_out.random_groups(size.members), discounts)
            for size, time in zip(sizes, times, strict=True)
        ]

    sizes = rebuild([size for size in candidate.sizes if not size.is_last_resort])
    quickest = min(rebuilt.time for rebuilt in sizes if rebuilt.size.members == job.code.k)
    lacking = {x.size.members for x in sizes if x.erases}
    lacking -= {x.size.members for x in sizes if x.is_good}
    sizes += rebuild([x for x in candidate.sizes if x.is_last_resort and x.members in lacking])

    offered = []
    sizes.sort(
        key=lambda x: (-x.size.members, -x.is_good, -x.erases, -x.worth, x.size.multiply_adds)
    )
    for rebuilt in sizes:
        last = offered[-1] if offered else None
        is_best = last is None or last.size.members != rebuilt.size.members
        if is_best or rebuilt.is_worth_offering_after(last):
            offered.append(rebuilt)

    full, albums = offered[0], held_out.one_class_groups(job.code.k)
    one_class = None
    if len(albums):
        one_class = _rebuild(job, session, full.size, full.time, albums, (full.discount,))
    allowed = max(NOISE * job.most_time, job.most_time + SLACK_S / stopwatch.model_seconds)
    time = quickest if full.size.is_last_resort else full.time
    return Measured(candidate, offered, one_class, time <= allowed)


def _rebuild(
    job: Job,
    session: ort.InferenceSession,
    size: Size,
    time: float,
    groups: np.ndarray,
    discounts: tuple[float, ...],
) -> Rebuilt:
    """With whichever of `discounts` agrees most often."""
    form, pixels, exact = job.model.form, job.held_out.pixels, job.held_out.exact[groups]
    parts = np.array_split(
        groups, max(1, groups.size // (64 if job.model.is_small else size.members * 2))
    )
    output = np.concatenate(
        job.map(lambda part: session.run(None, size.encode(pixels[part]))[0], parts)
    )

    def decode(discount: float) -> Rebuilt:
        scores = job.code.decode(output, exact, discount)
        agrees = form.same_answer(scores, exact)
        agreement = float(agrees[is_random].mean())
        gap = form.gap(scores)
        return Rebuilt(
            size, time, discount, groups, is_random, agrees, gap, scores, classes, agreement
        )

    classes, is_random = Classes(form, exact), job.held_out.is_random[groups]
    return max(map(decode, discounts), key=lambda rebuilt: rebuilt.worth)
