"""A training run, start to finish: check, make candidates, measure them, write the best."""

import time
from dataclasses import replace
from importlib.util import find_spec
from pathlib import Path

import numpy as np
import onnx

from . import bundle, folder, report
from .balance import Classes
from .codes import CODES, GRIDS, Stacked
from .console import say
from .cost import Stopwatch, multiply_adds
from .derived import FAITHFUL, Cannot, Derived, Served
from .derived.transformer import Quantised
from .errors import Unusable, check_positive
from .flags import command
from .job import Candidate, Job
from .measure import UNCOMMON_FLOOR, Measured, Rebuilt, measure
from .model import Model
from .report import ExactOnly, Report
from .subject import PRECISIONS, WHICH_FORM, Subject
from .timing import beside_deadline

PARITY_COST = 1.2
STEPS = 12_000
MINUTES = 15.0
MINUTES_WITHOUT_PARITY = 1.0

MORE_HELD_OUT = 2.5
"""The most images that are held out later, over those held out at first."""

MOST_ADDED = 1e30
"""Under a code that adds scores up, frontends take a larger one for a failure."""

SERVE = ("original", *PRECISIONS)
WEIGHTS = ("best", "own", "new", "none")


def train(
    model: str | Path,
    data: str | Path,
    out: str | Path,
    *,
    code: str | None = None,
    k: int = 4,
    name: str | None = None,
    version: str = "1",
    weights: str = "best",
    quantise: bool = True,
    serve: str = "original",
    parity_cost: float = PARITY_COST,
    minutes: float | None = None,
    steps: int = STEPS,
    threads: int | None = None,
    seed: int = 0,
    **model_flags: object,
) -> Report | ExactOnly:
    """Trains a parity model for the ONNX classifier `model`, and writes a bundle to `out`.

    The arguments are the flags of `tailcut train`. A model, data set or setting that cannot be
    used raises `Unusable` before training starts. After an interruption, call it again to resume.
    """
    started, out, version = time.monotonic(), Path(out), str(version)
    _check_settings(code, k, weights, serve, seed=seed, steps=steps)
    check_positive(parity_cost=parity_cost)
    bundle.check_name("--version", version)
    folder.check_free(out)

    subject = Subject(model, name, threads, **model_flags)
    has_parity = weights != "none" and subject.has_scores
    if minutes is None:
        minutes = MINUTES if has_parity else MINUTES_WITHOUT_PARITY
    check_positive(minutes=minutes)
    if subject.has_scores:
        _check_fit(subject.model, k)
    else:
        for_parity = {
            "--code": code not in (None, "parity"),
            "--k": k != 4,
            "--weights": weights not in ("best", "none"),
            "--no-quantise": not quantise,
            "--parity-cost": parity_cost != PARITY_COST,
            "--steps": steps not in (0, STEPS),
        }
        for flag in filter(for_parity.get, for_parity):
            say(f"warning: `{flag}` does nothing, since there will be no parity model")
    if subject.has_scores or serve != "original":
        subject.open_photos(data)
        subject.hold_out(seconds=3 * minutes)
    code = _choose_code(code, subject) if has_parity else None
    served = None if serve == "original" else subject.served_in(serve, seed, minutes)

    flags = {"data": data, "out": f"{out}-tuned", "name": name} | model_flags
    tuning = command("tune", model, **flags)
    if not has_parity:
        return _without_parity(subject, served, out, version, tuning)
    return with_parity(
        subject,
        served,
        out,
        version,
        started=started,
        minutes=minutes,
        code=code,
        k=k,
        weights=weights,
        quantise=quantise,
        serve=serve,
        parity_cost=parity_cost,
        steps=steps,
        seed=seed,
        tuning=tuning,
    )


def with_parity(
    subject: Subject,
    served: Served | None,
    out: Path,
    version: str,
    *,
    started: float,
    minutes: float,
    code: str | None = None,
    k: int = 4,
    weights: str = "best",
    quantise: bool = True,
    serve: str = "original",
    parity_cost: float = PARITY_COST,
    steps: int = STEPS,
    seed: int = 0,
    tuning: str = "tailcut tune",
) -> Report | ExactOnly:
    """Makes the parity model and writes the bundle. `tuning` is the hint for a slow model."""
    model, code = subject.model, _choose_code(code, subject)
    _check_fit(model, k)
    settings = {
        "model": bundle.sha256(model.bytes),
        "preprocessing": [model.input, model.output_name],
        "form": model.form.spec(),
        "data": subject.images.fingerprint(),
        "code": code,
        "k": k,
        "quantise": quantise,
        "serve": serve,
        "parity cost": parity_cost,
        "seed": seed,
    }
    held_out = subject.held_out
    job = Job(
        model=served.model if served else model,
        code=CODES[code](k, model.classes, model.form),
        images=subject.images,
        training=subject.training,
        held_out=held_out.labelled_by(served.model, subject.map) if served else held_out,
        out=out,
        settings=settings,
        most_time=parity_cost,
        seed=seed,
        steps=steps,
        threads=subject.threads,
        started=started,
        minutes=minutes,
    )
    doubts = subject.doubts + (served.doubts() if served else [])
    for doubt in doubts:
        say(doubt)

    with folder.claimed(out):
        contest = _Contest(job)
        if weights != "new" and isinstance(job.code, Stacked):
            contest.try_own_weights(model, quantise, served and served.encoder)
        if weights != "own":
            contest.try_new_weights()
        return _conclude(contest, subject.name, version, subject.labels, doubts, served, tuning)


def _choose_code(wanted: str | None, subject: Subject) -> str:
    model, largest = subject.model, np.abs(subject.held_out.exact).max()
    if wanted not in (None, "parity", "slots") and largest > MOST_ADDED:
        raise Unusable(
            f"the code `{wanted}` adds scores up, and the model gives some too large for that",
            "leave out `--code`",
        )
    if not model.form.may_be_tags:
        return wanted or "parity"
    if wanted == "parity":
        raise Unusable(
            f"the code `parity` adds up probabilities, and nothing shows whether those of "
            f"`{model.output_name}` come from a softmax or from sigmoids",
            f"{WHICH_FORM}, or leave out `--code`",
        )
    return wanted or "slots"


def _without_parity(
    subject: Subject, served: Served | None, out: Path, version: str, tuning: str
) -> ExactOnly:
    model, original = served.model if served else subject.model, served and served.spec()
    with folder.claimed(out):
        bundle.write_exact_only(
            out, model, subject.name, version, subject.labels, original=original
        )
    timing = beside_deadline(1e3 * Stopwatch(model).model_seconds, tuning)
    remarks = [str(served), *subject.doubts, *served.doubts()] if served else subject.doubts
    return ExactOnly(out, timing, remarks)


def _conclude(
    contest: "_Contest",
    name: str,
    version: str,
    labels: list[str] | None,
    doubts: list[str],
    served: Served | None,
    tuning: str,
) -> Report | ExactOnly:
    """Says what is doubtful about the winner, and writes a bundle with it or without it."""
    job, winner = contest.job, contest.winner()
    model = job.model
    if winner.full.size.is_last_resort and not winner.erasing:
        contest.notes.append("smaller tiles may erase rare classes, so a full group is sent whole")
    if winner.full.size.is_last_resort or not winner.is_in_time:
        doubts.append(
            f"warning: nothing useful fits a full group in {job.most_time} times the model's time\n"
            "hint: a smaller `--k` is quicker, and a busy machine measures longer times"
        )
    alone = winner.best(1)
    is_whole = alone.size.geometry.get("tile") == [model.height, model.width]
    if contest.quantised_it and is_whole and alone.agreement < FAITHFUL:
        doubts.append(
            f"warning: the model quantises badly: in int8 it changes {1 - alone.agreement:.1%} of "
            "its answers even on whole photos, so no reconstruction does better than that\n"
            "hint: a request's `min_confidence` turns away the doubtful ones"
        )
    if len(unseen := Classes(model.form, job.held_out.exact).unseen):
        first = labels[unseen[0]] if labels else unseen[0]
        doubts.append(
            f"warning: no photo was found for {len(unseen)} of the classes, such as `{first}`, so "
            "any size that may erase them is left out\nhint: add some to `--data`"
        )
    job.images.warn_of_unreadable()

    timing = beside_deadline(1e3 * contest.stopwatch.model_seconds, tuning)

    if winner.erasing:
        why = _erasure(winner.erasing, labels)
        measured = {"why_exact_only": why, "original": served and served.spec()}
        bundle.write_exact_only(job.out, model, name, version, labels, **measured)
        hint = "add photos of the rare classes to `--data`, or try `--no-quantise`"
        doubts.append(f"warning: {why}\nhint: {hint}")
        return ExactOnly(job.out, timing, [str(served), *doubts] if served else doubts)
    return _finish(contest, winner, name, version, labels, doubts, served, timing)


class _Contest:
    """Makes and measures the candidates that suit the model."""

    def __init__(self, job: Job):
        self.job, self.stopwatch = job, Stopwatch(job.model)
        self.entries: list[Measured] = []
        self.notes: list[str] = []
        self.quantised_it = False
        """Whether the parity model is an int8 copy of a model that is served in floats."""
        self.reserve = 2.0 + 3 * len(job.held_out) * self.stopwatch.own_seconds / job.threads
        """Seconds that measuring one more will take."""

    def try_own_weights(self, source: Model, quantise: bool, encoder: Quantised | None) -> None:
        say("searching sizes and crops for the model's own weights")
        try:
            derived = Derived(self.job, source, self.stopwatch, quantise, self.notes, encoder)
        except Cannot as reason:
            self.notes.append(f"the model's own weights could not be used: {reason}")
            return
        self.quantised_it, is_small = derived.gains_by_int8, self.job.model.is_small
        # Int8 buys so many pixels that learning adds nothing, and tiny images suit a new network.
        may_learn = derived.resumes or not (derived.gains_by_int8 or is_small)
        will_learn = may_learn and self._can_train("fine-tuned")
        if not (will_learn or is_small):
            self._hold_out_more(but=derived.sample.indices)
        self._enter(derived.unlearned())
        if will_learn and (learned := derived.learned(self.job.seconds_left() - 2 * self.reserve)):
            self._enter(learned)

    def _hold_out_more(self, but: np.ndarray) -> None:
        """Images that nothing will learn from are better spent on calibrating."""
        job = self.job
        affordable = len(job.held_out) * min(job.seconds_left() / 12 / self.reserve, MORE_HELD_OUT)
        unseen = np.random.default_rng(0).permutation(job.images.unseen)
        spare = unseen if len(unseen) else job.training
        more = spare[~np.isin(spare, [*but, *job.held_out.indices])][: max(0, int(affordable))]
        held_out = job.held_out.widened(job.model, job.images, more, job.threads)
        self.job = replace(job, held_out=held_out, training=np.setdiff1d(job.training, more))

    def try_new_weights(self) -> None:
        job = self.job
        is_needed = job.model.is_small or not any(entry.is_in_time for entry in self.entries)
        is_needed = is_needed or folder.is_checkpoint(job.out / folder.FROM_SCRATCH)
        if is_needed and self._can_train("trained from scratch"):
            from .scratch import from_scratch

            seconds = max(job.seconds_left() - self.reserve, 15 * job.minutes)
            self._enter(from_scratch(job, self.stopwatch, seconds))

    def _can_train(self, how: str) -> bool:
        if self.job.steps and not find_spec("torch"):
            self.notes.append(f"nothing was {how}, since PyTorch is not installed")
            return False
        return self.job.steps > 0

    def _enter(self, candidate: Candidate) -> None:
        start = time.monotonic()
        self.entries.append(measure(self.job, candidate, self.stopwatch))
        self.reserve = 2 + time.monotonic() - start
        say(_outcome(self.entries[-1]))

    def winner(self) -> Measured:
        if not self.entries:
            raise Unusable(
                "; ".join(["no parity model could be made", *self.notes]),
                "training one from scratch needs PyTorch (`make train-deps`, or the `train` "
                "extra), `--steps` above 0, and `--weights` other than `own`",
            )
        return max(self.entries, key=lambda entry: entry.merit)


def _outcome(entry: Measured) -> str:
    full = entry.full
    return (
        f"{entry.candidate.description}: {full.agreement:.1%} agreement in full groups, "
        f"in {full.time:.2f} times the model's time"
    )


def _erasure(rebuilt: Rebuilt, labels: list[str] | None) -> str:
    counts = rebuilt.classes.counts
    usual = counts.argmax()
    names = [*(labels or (f"class {n}" for n in range(rebuilt.scores.shape[-1]))), "no tags"]
    return (
        f"reconstructions would erase its rare answers: of {counts.sum() - counts[usual]} other "
        f"than `{names[usual]}`, they can be relied on to keep {rebuilt.uncommon_kept:.0%} in "
        f"groups of {rebuilt.size.members}, and must keep {UNCOMMON_FLOOR * rebuilt.agreement:.0%}"
    )


def _check_settings(code: str | None, k: int, weights: str, serve: str, **counts: int) -> None:
    if code is not None and code not in CODES:
        raise Unusable(f"there is no code `{code}`", f"pass one of {', '.join(CODES)}")
    if k not in GRIDS:
        raise Unusable(f"groups of {k} are not supported", f"pass `--k` from {list(GRIDS)}")
    if weights not in WEIGHTS:
        raise Unusable(f"`--weights` is `{weights}`", f"pass one of {', '.join(WEIGHTS)}")
    if serve not in SERVE:
        raise Unusable(f"`--serve` is `{serve}`", f"pass {' or '.join(SERVE)}")
    for flag, value in counts.items():
        if value < 0:
            raise Unusable(f"`--{flag}` is {value}", "pass 0 or more")


def _check_fit(model: Model, k: int) -> None:
    rows, columns = GRIDS[k]
    if min(model.height // rows, model.width // columns) < 2:
        raise Unusable(
            f"images of {model.height}x{model.width} are too small to fit {k} in one",
            "pass a smaller `--k`",
        )


def _finish(
    contest: _Contest,
    winner: Measured,
    name: str,
    version: str,
    labels: list[str] | None,
    doubts: list[str],
    served: Served | None,
    timing: str,
) -> Report:
    """Writes the picture and the bundle."""
    job = contest.job
    model, held_out, full, k = job.model, job.held_out, winner.full, job.code.k
    code = job.code.spec() | winner.spec()
    losers = [f"also tried {_outcome(entry)}" for entry in contest.entries if entry is not winner]
    model_work = multiply_adds(onnx.load_from_string(model.runnable), model.sample_feed())
    result = Report(
        bundle=job.out,
        images=len(held_out),
        steps=winner.candidate.steps,
        base_top1=held_out.top1(held_out.labels),
        rebuilt_top1=held_out.top1(full.scores.argmax(-1), full.images),
        agreement=full.agreement,
        agreement_balanced=full.classes.balanced(full.scores),
        agreement_partial=min(winner.best(members).agreement for members in range(1, k)),
        agreement_one_class=winner.one_class and winner.one_class.agreement,
        parity_work=full.size.multiply_adds / model_work,
        parity_cost=full.time,
        agreement_unlearned=next(
            (
                x.full.agreement
                for x in contest.entries
                if not x.candidate.steps and winner.candidate.steps
            ),
            None,
        ),
        method=winner.candidate.description,
        sizes=code["sizes"],
        notes=contest.notes + losers,
        doubts=doubts,
        served=served,
        timing=timing,
        photo_pixels=model.height * model.width,
    )

    title = f"{name} version {version}: code {job.code.name}, k = {k}, on held-out images"
    names = labels or [f"class {number}" for number in range(model.classes)]
    picture = report.draw(title, job, winner, names)
    measured = {
        "base_top1": result.base_top1 and round(result.base_top1, 4),
        "agreement": round(result.agreement, 4),
        "agreement_balanced": round(result.agreement_balanced, 4),
        "model_ms": round(1000 * contest.stopwatch.model_seconds, 3),
        "method": result.method,
        "notes": result.notes,
    } | ({"original": served.spec()} if served else {})
    bundle.write(
        job.out,
        model,
        winner.candidate.onnx,
        name=name,
        version=version,
        labels=labels,
        code=code,
        measured=measured,
        extras={report.PICTURE_FILE: picture},
    )
    return result
