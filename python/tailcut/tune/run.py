"""A tuning run: make a bundle in each precision, size a fleet for each, and keep the cheapest."""

import json
import math
import os
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from ..train import bundle, folder
from ..train.console import say
from ..train.copies import is_url
from ..train.derived import Served
from ..train.derived.fidelity import FAITHFUL, FAITHFUL_COSINE
from ..train.errors import Unusable, check_positive
from ..train.run import with_parity
from ..train.subject import Subject
from ..train.timing import DEFAULT_DEADLINE_MS
from .options import ORIGINAL, Goal, Option
from .progress import progress
from .report import Report

PRECISIONS = ("int8", "bf16")
"""Those of `train.subject.PRECISIONS` that are tried."""

RATE = 100.0
MISSED = 0.001
MINUTES = 4.0
LEAST_FOR_PARITY_S = 90

WORTHWHILE = 0.9
"""An option that changes more answers must cost at most this share of one that changes fewer."""


def tune(
    model: str | Path,
    data: str | Path,
    out: str | Path,
    *,
    rate: float = RATE,
    deadline_ms: int = DEFAULT_DEADLINE_MS,
    agreement: float | None = None,
    mean_only: bool = False,
    missed: float = MISSED,
    version: str | None = None,
    store: str | None = None,
    minutes: float = MINUTES,
    threads: int | None = None,
    name: str | None = None,
    **model_flags: Any,
) -> Report:
    """Writes the cheapest bundle that meets the goal to `out`, or nothing if none does.

    The arguments are the flags of `tailcut tune`. A model, data set or setting that cannot be used
    raises `Unusable`.
    """
    given: dict[str, Any] = {"data": data, "out": out, "rate": rate, "deadline_ms": deadline_ms}
    given |= {"agreement": agreement, "version": version, "store": store, "name": name}
    given |= {"missed": None if missed == MISSED else missed, "threads": threads} | model_flags
    given |= {"minutes": None if minutes == MINUTES else minutes, "mean_only": mean_only}
    _check_settings(rate, deadline_ms, agreement, missed)
    check_positive(minutes=minutes)
    if version is not None:
        bundle.check_name("--version", version)

    warn_if_busy()
    out, end = Path(out), time.monotonic() + 60 * minutes
    with (
        _claimed(out),
        tempfile.TemporaryDirectory(prefix="tailcut-tune-") as scratch,
        progress(steps=4 + len(PRECISIONS)) as begin,
    ):
        begin("reading the model")
        if not is_url(data) and not Path(data).is_dir():
            raise Unusable(f"`{data}` is not a folder", "pass a folder of your photos as `--data`")
        subject = Subject(model, name, threads, **model_flags)
        subject.open_photos(data)
        if agreement is None:
            agreement = FAITHFUL if subject.has_scores else FAITHFUL_COSINE
        goal = Goal(rate, deadline_ms, missed, agreement, mean_only)
        search = _Search(subject, goal, Path(scratch), begin)
        search.try_precisions(minutes)
        search.try_parity(end)
        subject.images.warn_of_unreadable()
        if chosen := _cheapest(search.options, search.goal):
            version = _publish(chosen, out, version)
    return Report(
        subject, search.goal, search.options, search.skipped, chosen, version, model, given
    )


class _Search:
    def __init__(self, subject: Subject, goal: Goal, scratch: Path, begin: Callable[[str], None]):
        self.subject, self.goal, self.scratch, self.begin = subject, goal, scratch, begin
        self.options: list[Option] = []
        self.skipped: dict[str, str] = {}
        """Why each of these could not be made."""

    def try_precisions(self, minutes: float) -> None:
        subject = self.subject
        can_compare = subject.has_scores or subject.model.has_one_vector()
        self.begin("running it on your photos")
        if can_compare:
            subject.hold_out(seconds=2 * minutes)
        self.begin("timing it as it is")
        self._enter_exact_only(ORIGINAL, None)
        for precision in PRECISIONS:
            self.begin(f"trying {precision}")
            if not can_compare:
                self.skipped[precision] = "it gives neither class scores nor one embedding"
                continue
            # Without it ViT-B took six times as long as in floats, and most of a minute to time.
            if precision == "bf16" and "amx_bf16" not in Path("/proc/cpuinfo").read_text():
                self.skipped[precision] = "this processor has no AMX"
                continue
            try:
                served = subject.served_in(precision, 0, minutes)
            except Unusable as reason:
                self.skipped[precision] = reason.problem
            else:
                self._enter_exact_only(precision, served)

    def try_parity(self, end: float) -> None:
        """It takes minutes, so it is made only for the option that it should help most."""
        self.begin("trying a parity model, if that would help")

        def hoped_for(option: Option) -> float:
            fleet = option.plan["fleet_with_parity"]
            is_possible = fleet and option.keeps(self.goal)
            return float(fleet["core_hours_per_million"]) if is_possible else math.inf

        base, rival = min(self.options, key=hoped_for), _cheapest(self.options, self.goal)
        if not hoped_for(base) < WORTHWHILE * (rival.price[0] if rival else math.inf):
            return
        draft, now = self.scratch / "parity", time.monotonic()
        minutes, name = max(1.0, (end - now) / 60 * 0.6), f"{base.precision} with parity"
        if rival and end - now < LEAST_FOR_PARITY_S:
            self.skipped[name] = "it may be cheaper, but needs more `--minutes`"
            return
        try:
            made = with_parity(
                self.subject, base.served, draft, "1", started=now, minutes=minutes, steps=0
            )
        except Unusable as reason:
            self.skipped[name] = reason.problem
            return
        if (made.bundle / "parity.onnx").exists():
            self._enter(base.precision, draft, base.served)
        else:
            self.skipped[name] = "reconstructions would erase its rare answers"

    def _enter_exact_only(self, precision: str, served: Served | None) -> None:
        subject, draft = self.subject, self.scratch / precision
        model, original = served.model if served else subject.model, served and served.spec()
        with folder.claimed(draft):
            bundle.write_exact_only(
                draft, model, subject.name, "1", subject.labels, original=original
            )
        self._enter(precision, draft, served)

    def _enter(self, precision: str, draft: Path, served: Served | None) -> None:
        images = self.subject.images
        photos = None if images.is_idx else images.folder
        self.options.append(option := Option.planned(precision, draft, served, self.goal, photos))
        say(f"{precision}: {option.plan['model_ms']:.1f} ms, {option.agreement:.1%} agreement")


def _cheapest(options: list[Option], goal: Goal) -> Option | None:
    chosen = None
    for option in sorted(options, key=lambda it: (-it.agreement, it.price)):
        if option.flaw(goal):
            continue
        (hours, cpu), (rivals_hours, rivals_cpu) = option.price, (chosen or option).price
        saves = hours < WORTHWHILE * rivals_hours
        if not chosen or saves or (hours <= rivals_hours and cpu < WORTHWHILE * rivals_cpu):
            chosen = option
    return chosen


def _publish(option: Option, out: Path, version: str | None) -> str:
    """Moves its bundle to `out`, and returns the version's name."""
    files = {it.name: it.read_bytes() for it in option.bundle.iterdir() if it.is_file()}
    manifest = json.loads(files.pop(folder.MANIFEST_FILE))
    manifest.setdefault("measured", {"agreement": 0})
    manifest["measured"]["model_ms"] = round(option.plan["one_core_ms"], 3)
    digest = bundle.sha256(json.dumps(manifest).encode())
    manifest["version"] = version = version or f"{option.precision}-{digest[:6]}"
    folder.publish(out, files, bundle.readable_json(manifest).encode())
    return version


@contextmanager
def _claimed(out: Path) -> Iterator[None]:
    """Leaves no new folder behind if nothing is written."""
    folder.check_free(out)
    is_new = not out.exists()
    try:
        with folder.claimed(out):
            yield
    finally:
        if is_new:
            with suppress(OSError):
                out.rmdir()


def warn_if_busy() -> None:
    """Other work made one model's time range from 11 to 25 ms, and the sizes follow that time."""
    if (load := os.getloadavg()[0]) > (cores := os.cpu_count() or 1):
        say(
            f"warning: this machine is busy, with a load of {load:.0f} on {cores} cores, so the "
            "times and sizes may be too large\nhint: tune on an idle one"
        )


def _check_settings(rate: float, deadline_ms: int, agreement: float | None, missed: float) -> None:
    ranges = {
        "rate": (rate, 1, 1e8, "photos a second, from 1 to 100000000"),
        "deadline-ms": (deadline_ms, 1, 60_000, "milliseconds, from 1 to 60000"),
        "agreement": (agreement or 0, 0, 1, "a share from 0 to 1, such as 0.97"),
        "missed": (missed, 0, 0.5, "a share from 0 to 0.5: 0.001 means 0.1%"),
    }
    for flag, (value, least, most, wanted) in ranges.items():
        if not least <= value <= most:
            raise Unusable(f"`--{flag}` is {value:g}", f"pass {wanted}")
