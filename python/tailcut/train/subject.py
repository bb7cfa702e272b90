"""The user's model and photos, as `train` and `tune` both read them."""

import json
import os
import tempfile
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from . import bundle, executable, normalisation
from .console import say
from .copies import is_url, local
from .derived import Served, in_bf16, in_int8
from .errors import Unusable, check_positive
from .folder import MANIFEST_FILE
from .held_out import Sample, hold_out, split
from .images import UNLABELLED, Images
from .labels import first_misnamed
from .model import Model
from .outputs import EMBEDDING

PRECISIONS: dict[str, Callable[..., Served]] = {
    "int8": in_int8,
    "static-int8": partial(in_int8, may_need_kernels=False),
    "bf16": in_bf16,
}
"""Each takes the first arguments of `in_int8`, and raises `Unusable` for a model that it does not
suit."""

WHICH_FORM = "pass `--form logits` for one class a photo, or `--form tag-logits` for any tags"
UNKNOWN_FORM = (
    "warning: nothing shows whether the model is a classifier or a tagger, so its logits are "
    "rebuilt as they are, which the code `parity` cannot do, and its labels have no "
    f"probabilities\nhint: {WHICH_FORM}"
)
LEARNED = (
    "warning: the model is right on nearly all of these photos. If it was trained on them, every "
    "agreement and confidence is too high\n"
    "hint: pass photos that it has never seen as `--data`, or put those in `val` beside `train`"
)
NO_TAGS = (
    "warning: the model gives no photo a tag, so its agreement shows nothing\n"
    "hint: pass a lower `--threshold`, add photos that have tags, or check `--mean` and `--std`"
)


class Subject:
    """`flags` are those that say what the model's file does not."""

    def __init__(self, source: str | Path, name: str | None, threads: int | None, **flags: Any):
        self.threads = len(os.sched_getaffinity(0)) if threads is None else threads
        check_positive(threads=self.threads)
        # Our own export has just the normalisation that its configuration states.
        is_given = flags.get("mean") is not None or flags.get("std") is not None
        self._is_scale_known = str(source).startswith("hf://") and not is_given
        source, manifest = local(source, "model") if is_url(source) else source, None
        if (Path(source) / MANIFEST_FILE).is_file():
            manifest = _read_manifest(Path(source), flags)
            file, own_name = Path(source, "model.onnx"), manifest["model"]
            flags, self._is_scale_known = _flags_of(manifest), True
        else:
            if column := flags.pop("labels_column", None):
                # Only a model that is exported here can take any number of labels.
                are_counted = Path(source).is_file()
                flags["labels"] = _read_column(flags.get("labels"), str(column), are_counted)
            file, own_name = _find(source, flags.get("labels"), flags.pop("prompt", None))
        self.name = name or own_name
        bundle.check_name("--name", self.name)
        if self.name == "stats":
            raise Unusable("the protocol keeps /v2/models/stats for statistics", "pass `--name`")

        self.model = Model(file, **flags)
        if manifest:
            self.model.input, self.model.format = manifest["input"], manifest["format"]
            self.model.notes = []
        for note in self.model.notes:
            say(f"note: {note}")
        self.has_scores = self.model.form is not None
        self.doubts: list[str] = []
        self.labels: list[str] | None = None
        labels: Sequence[str] | str | Path | None = flags.get("labels")
        if self.has_scores:
            self.labels = self.model.read_labels(labels)
        elif labels is not None or flags.get("threshold") is not None:
            raise Unusable(
                "`--labels` and `--threshold` are for class scores, and the model gives none",
                "leave them out, or name its scores with `--output` and `--form`",
            )

    def open_photos(self, data: str | Path) -> None:
        self.images = Images(data, self.model.image_shape, self.model.input)
        self.images.match_folders(self.labels or [])
        say(f"{self.model}; {len(self.images)} images")

    def hold_out(self, seconds: float) -> None:
        """Runs the model on some photos, and learns from them what no flag has said."""
        model, images = self.model, self.images
        if model.form is None:
            self.model = model.with_embedding_as_scores()
            kept, self.training = split(images)
            self.held_out = Sample(self.model, images, kept, self.threads, seconds)
            return
        self.held_out, self.training = hold_out(model, images, self.threads, seconds)
        held_out = self.held_out
        if not model.form.answer(held_out.exact).any():
            self.doubts.append(NO_TAGS)
        elif model.form.same_answer(held_out.exact, held_out.exact[0]).all():
            say("warning: the model gives every image the same answer; check `--mean` and `--std`")
        if model.form.may_be_tags and held_out.shows_classes():
            model.take_as_classifier()
        self.doubts += [UNKNOWN_FORM] * model.form.may_be_tags
        if held_out.seems_learned() and not len(images.unseen):
            self.doubts.append(LEARNED)
        is_unsorted = images.labels is not None and UNLABELLED in images.labels[held_out.indices]
        if (held_out.truth is not None or is_unsorted) and images.class_names:
            could_name_them = self.labels is None and len(images.class_names) == model.classes
            if misnamed := first_misnamed(model, images, self.threads):
                held_out.truth = None
                self.doubts += [_unnamed(misnamed)] * could_name_them
            elif could_name_them:
                self.labels = images.class_names
        if not self._is_scale_known and (doubt := normalisation.check(self)):
            self.doubts.append(doubt)

    def served_in(self, precision: str, seed: int, minutes: float) -> Served:
        return PRECISIONS[precision](
            self.model, self.images, self.held_out, self.training, self.threads, seed, minutes
        )

    def map(self, function: Callable[[Any], Any], items: Iterable[Any]) -> list[Any]:
        with ThreadPoolExecutor(self.threads) as pool:
            return list(pool.map(function, items))


def _read_column(labels: object, column: str, are_counted: bool) -> list[str]:
    if not isinstance(labels, str | Path):
        raise Unusable("`--labels-column` is for a file of labels", "pass one as `--labels`")
    return executable.read_column(Path(labels), column, are_counted)


def _find(
    source: str | Path, labels: Sequence[str] | str | Path | None, prompt: str | None
) -> tuple[Path, str]:
    if labels is None or isinstance(labels, str | Path):
        return executable.find_model(source, Path(labels) if labels else None, prompt)
    with tempfile.TemporaryDirectory() as folder:
        (file := Path(folder, "labels.json")).write_text(json.dumps([*map(str, labels)]))
        return executable.find_model(source, file, prompt)


def _read_manifest(folder: Path, flags: dict[str, Any]) -> Any:
    if any(value is not None for value in flags.values()):
        raise Unusable(
            f"`{folder}` is a bundle, which says how it takes photos and what it gives",
            "leave out `--mean`, `--labels` and the like, or pass the model that it was made of",
        )
    return executable.read_manifest(folder)


def _flags_of(manifest: Any) -> dict[str, Any]:
    """Those under which a bundle's model is read as the bundle has it."""
    spec, output = manifest["input"], manifest.get("output")
    size = [spec["shape"][spec["layout"].index(axis)] for axis in "HW"]
    flags = {"no_model_config": True, "size": size, "channels": spec["channels"]}
    # Any recipe will do, since the manifest's then takes its place.
    flags["resize"] = None if spec["tensors_only"] else "squeeze"
    if spec["datatype"] == "FP32" and not spec["tensors_only"]:
        flags |= {"mean": spec["mean"], "std": spec["std"]}
    if not output:
        [first, *others] = manifest["other_outputs"]
        return flags | {"form": EMBEDDING, "output": None if others else first["name"]}
    flags |= {"output": output["name"], "threshold": output.get("threshold")}
    flags |= {"form": None if output.get("may_be_tags") else output["form"]}
    return flags | {"labels": output["labels"]}


def _unnamed(misnamed: str) -> str:
    return (
        f"warning: the classes get numbers and no names, since most photos in `{misnamed}` are not "
        "of the class that has that folder's place in the alphabet\n"
        "hint: pass `--labels`, with one name a line in the order of the model's scores"
    )
