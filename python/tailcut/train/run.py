"""A training run, start to finish: check, size, fit, measure, write."""

import os
import re
import time
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

import torch

from . import bundle, report
from .codes import CODES, GRIDS, Code, Task, tile_size
from .confidence import calibrate
from .errors import Unusable
from .fit import Checkpoint, fit, say
from .groups import Groups
from .held_out import HeldOut, split
from .images import Images
from .model import Model, multiply_adds, time_ratio
from .report import ExactOnly, Report
from .sizing import choose_layers

STEPS = 12_000
MINUTES = 15.0


def train(
    model: str | Path,
    data: str | Path,
    out: str | Path,
    *,
    code: str = "parity",
    k: int = 4,
    mean: float | Sequence[float] | None = None,
    std: float | Sequence[float] | None = None,
    size: tuple[int, int] | None = None,
    resize: str = "squeeze",
    output: str | None = None,
    form: str | None = None,
    threshold: float | None = None,
    name: str | None = None,
    version: str = "1",
    labels: Sequence[str] | None = None,
    minutes: float = MINUTES,
    steps: int = STEPS,
    threads: int | None = None,
    seed: int = 0,
) -> Report | ExactOnly:
    """Trains a parity model for the ONNX classifier `model`, and writes a bundle to `out`.

    The arguments are the flags of `tailcut train`. A model, data set or setting that cannot be
    used raises `Unusable` before training starts. After an interruption, call it again to resume.
    """
    started, out, version = time.monotonic(), Path(out), str(version)
    name = name or re.sub(r"[^A-Za-z0-9_-]+", "-", Path(model).stem)
    threads = len(os.sched_getaffinity(0)) if threads is None else threads
    _check_settings(code, k, seed, minutes=minutes, steps=steps, threads=threads)
    bundle.check_name("--name", name)
    bundle.check_name("--version", version)
    bundle.check_free(out)

    device = torch.device("cuda" if torch.cuda.is_available() else "cpu")
    model = Model(
        Path(model), mean, std, size, output, resize, device.type == "cuda", form, threshold
    )
    for note in model.outputs.notes:
        say(f"note: {note}")
    if model.form is None:
        bundle.make_folder(out)
        bundle.write_exact_only(out, model, name, version)
        return ExactOnly(out)
    task = Task(model.image_shape, model.classes, model.form)
    _check_fit(model, task, k, labels)
    images = Images(Path(data), model.image_shape, resize)
    kept, training = split(images)
    say(f"{model}; {len(images)} images")

    reading = time.monotonic()
    held_out = HeldOut(model, images, kept, threads, seconds=3 * minutes)
    # Measuring at the end runs these images through a network a few more times.
    reserve = 2 + 3 * (time.monotonic() - reading)
    if model.form.same_answer(held_out.exact, held_out.exact[0]).all():
        say("warning: the model gives every image the same answer; check `--mean` and `--std`")
    if labels is None and held_out.truth is not None:
        labels = images.class_names if len(images.class_names or ()) == model.classes else None

    settings = {
        "model": bundle.sha256(model.bytes),
        "preprocessing": [model.mean, model.std, model.image_shape, resize, model.output_name],
        "form": model.form.spec(),
        "data": images.fingerprint(),
        "code": code,
        "k": k,
        "seed": seed,
    }
    checkpoint = Checkpoint(out / "checkpoint.pt", settings)
    bundle.make_folder(out)

    # A small network gains nothing from more threads. The others read and label its images.
    torch.set_num_threads(min(max(1, 2 * threads // 3), 8 if model.is_small else 24))
    torch.set_flush_denormal(True)
    task = replace(task, temperature=model.form.temperature(held_out.exact))
    saved = checkpoint.saved
    layers = saved["layers"] if saved else choose_layers(model, CODES[code], task, k)
    torch.manual_seed(seed)
    code = CODES[code](task, k, layers)
    say(f"training `{code.name}` for k={k} on {device.type}: channels {[c for c, _ in layers]}")
    taken = fit(
        code,
        layers,
        Groups(model, images, training, k, seed),
        checkpoint,
        steps=steps,
        seconds=max(60 * minutes - (time.monotonic() - started) - reserve, 15 * minutes),
        device=device,
        workers=max(1, threads - torch.get_num_threads()),
    )
    if taken < steps / 10:
        say(f"warning: time ran out after {taken} of {steps} steps; more `--minutes` would help")
    if images.unreadable:
        count, first = len(images.unreadable), min(images.unreadable)
        say(f"warning: skipped {count} images that cannot be read, such as `{first}`")

    result = _finish(out, model, code, held_out, taken, name, version, labels and list(labels))
    checkpoint.path.unlink()
    return result


def _check_settings(code: str, k: int, seed: int, **positive: float) -> None:
    if code not in CODES:
        raise Unusable(f"there is no code `{code}`", f"pass one of {', '.join(CODES)}")
    if k not in GRIDS:
        raise Unusable(f"groups of {k} are not supported", f"pass `--k` from {list(GRIDS)}")
    if seed < 0:
        raise Unusable(f"`--seed` is {seed}", "pass 0 or more")
    for flag, value in positive.items():
        if not value > 0:
            raise Unusable(f"`--{flag}` is {value}", "pass a number above 0")


def _check_fit(model: Model, task: Task, k: int, labels: Sequence[str] | None) -> None:
    if min(tile_size(task, k)) < 2:
        raise Unusable(
            f"images of {model.height}x{model.width} are too small to fit {k} in one",
            "pass a smaller `--k`",
        )
    if labels is not None and len(labels) != model.classes:
        raise Unusable(
            f"`--labels` has {len(labels)} names, and the model has {model.classes} classes",
            "give one name a line, in the order of the model's scores",
        )


def _finish(
    out: Path,
    model: Model,
    code: Code,
    held_out: HeldOut,
    steps: int,
    name: str,
    version: str,
    labels: list[str] | None,
) -> Report:
    """Measures and calibrates the trained code, and writes the picture and the bundle."""
    by_size = [held_out.rebuild(code, held_out.random_groups(n + 1)) for n in range(code.k)]
    albums = held_out.one_class_groups(code.k)
    one_class = held_out.rebuild(code, albums) if len(albums) else None
    curves = [calibrate(rebuilt.gap.numpy(), rebuilt.agrees.numpy()) for rebuilt in by_size]

    base = model.bytes, model.sample_feed()
    parity = bundle.parity_onnx(code), bundle.parity_feed(code)
    result = Report(
        bundle=out,
        images=len(held_out),
        steps=steps,
        base_top1=held_out.top1(held_out.labels),
        rebuilt_top1=held_out.top1(by_size[-1].labels, by_size[-1].images),
        agreement=by_size[-1].agreement,
        agreement_partial=min(rebuilt.agreement for rebuilt in by_size[:-1]),
        agreement_one_class=one_class and one_class.agreement,
        parity_work=multiply_adds(*parity) / max(1, multiply_adds(*base)),
        parity_cost=time_ratio(*parity, *base),
    )

    title = f"{name} version {version}: code {code.name}, k = {code.k}, on held-out images"
    names = labels or [f"class {number}" for number in range(model.classes)]
    report.draw(out / report.PICTURE_FILE, title, code, held_out, names, by_size, one_class, curves)
    measured = {
        "base_top1": result.base_top1 and round(result.base_top1, 4),
        "agreement": round(result.agreement, 4),
    }
    bundle.write(
        out,
        model,
        code,
        name=name,
        version=version,
        labels=labels,
        curves=curves,
        measured=measured,
    )
    return result
