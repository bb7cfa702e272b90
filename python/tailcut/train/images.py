"""Data sets: a folder of IDX files or of images, read a batch at a time."""

import gzip
import hashlib
import math
import mmap
import os
import re
import tempfile
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from PIL import Image

from .console import say
from .copies import local
from .errors import Unusable
from .executable import read_photos

SUFFIXES = (".jpg", ".jpeg", ".png", ".webp", ".gif", ".heic", ".heif", ".avif")
FEWEST_IMAGES = 50
TO_LEARN_FROM = "train", "training"
TO_MEASURE_ON = "validation", "valid", "val", "testing", "test"
PART = re.compile(rf"(.*?)(?<![a-z])({'|'.join(TO_LEARN_FROM + TO_MEASURE_ON)})(?![a-z])(.*)")
"""A data set's parts have names that differ only in that word, like `train2017` and `val2017`."""
UNLABELLED = -1
FILES_AT_ONCE = 64
CACHE_BYTES = 1 << 30
"""Decoded images are kept up to this size. The rest are read from disk each time."""


def shared(shape: tuple[int, ...], dtype: type) -> np.ndarray:
    """Zeros, which processes that are forked later will have in common."""
    count = math.prod(shape)
    memory = mmap.mmap(-1, max(1, count * np.dtype(dtype).itemsize))
    return np.frombuffer(memory, dtype, count).reshape(shape)


class Images:
    """Images of one shape, as UINT8 [C, H, W], with their classes if the data set gives them."""

    def __init__(self, folder: str | Path, shape: tuple[int, int, int], spec: dict | None = None):
        """`spec` is a manifest's `input`. Without it, photos are squeezed."""
        folder = local(folder, "photos", owner=self)
        if not folder.is_dir():
            raise Unusable(f"`{folder}` is not a folder", "pass a folder of images or IDX files")
        self.folder, self.shape, self._spec = folder, shape, spec or {}
        self.labels: np.ndarray | None = None
        self.class_names: list[str] | None = None
        """The folders' names, for as long as their alphabetical order is taken for the classes'."""
        self.unreadable: set[Path] = set()
        self.unseen = np.arange(0)
        """The last indices, if they are a part that the model did not learn from."""
        self._sources = self._open_idx() if any(folder.glob("*idx3-ubyte*")) else self._list_files()
        cached = min(len(self), CACHE_BYTES // int(np.prod(shape)))
        self._cache = shared((cached, *shape), np.uint8)
        self._is_cached = shared((len(self),), np.bool_)

    def __len__(self) -> int:
        return len(self._sources)

    @property
    def is_idx(self) -> bool:
        return isinstance(self._sources, np.ndarray)

    def _open_idx(self) -> np.ndarray:
        images = next(self.folder.glob("train-images*idx3-ubyte*"), None)
        if images is None:
            raise Unusable(
                f"`{self.folder}` holds IDX files but no training set",
                "add `train-images-idx3-ubyte.gz`; the test set is kept for `tailcut eval`",
            )
        pixels = read_idx(images)
        if labels := next(self.folder.glob("train-labels*idx1-ubyte*"), None):
            self.labels = read_idx(labels).astype(np.int64)
            if len(self.labels) != len(pixels):
                raise Unusable(
                    f"`{labels}` has {len(self.labels)} labels for {len(pixels)} images",
                    "fetch the files again, or remove the labels: training does not need them",
                )
        return pixels

    def _list_files(self) -> list[Path]:
        root, unseen_root = _parts(self.folder)
        files = _photos_in(root)
        places = [file.relative_to(root).parts for file in files]
        if files and all(len(place) > 1 for place in places):
            self.class_names = sorted({place[0] for place in places})
        if unseen_root and len(unseen := _photos_in(unseen_root)) >= FEWEST_IMAGES:
            self.unseen = len(files) + np.arange(len(unseen))
            files += unseen
            places += [file.relative_to(unseen_root).parts for file in unseen]
        if self.class_names:
            classes = {name: number for number, name in enumerate(self.class_names)}
            self.labels = np.array([classes.get(place[0], UNLABELLED) for place in places])
        return files

    def match_folders(self, labels: Sequence[str]) -> None:
        """If every folder is named after one of the model's labels, that is its class."""
        if self.class_names and set(self.class_names) <= set(labels):
            classes = np.array([labels.index(name) for name in self.class_names])
            self.labels = np.where(self.labels == UNLABELLED, UNLABELLED, classes[self.labels])
            self.class_names = None

    def fingerprint(self) -> str:
        """Changes when images to learn from are added, removed or renamed."""
        if isinstance(self._sources, np.ndarray):
            return hashlib.sha256(self._sources).hexdigest()
        learned = self._sources[: len(self) - len(self.unseen)]
        names = (os.fsencode(file.relative_to(self.folder)) for file in learned)
        return hashlib.sha256(b"\0".join(names)).hexdigest()

    def read(self, indices: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """The images that could be read, and their indices. Safe to call from many threads."""
        pixels = np.empty((len(indices), *self.shape), np.uint8)
        found = self._is_cached[indices]
        pixels[found] = self._cache[indices[found]]
        missing = np.flatnonzero(~found)
        for start in range(0, len(missing), FILES_AT_ONCE):
            rows = missing[start : start + FILES_AT_ONCE]
            for row, image in zip(rows, self._decode(indices[rows]), strict=True):
                index = indices[row]
                if image is None:
                    self.unreadable.add(self._sources[index])
                    continue
                pixels[row], found[row] = image, True
                if index < len(self._cache):
                    self._cache[index] = image
                    self._is_cached[index] = True
        return pixels[found], indices[found]

    def warn_of_unreadable(self) -> None:
        if self.unreadable:
            count, first = len(self.unreadable), min(self.unreadable)
            say(f"warning: skipped {count} images that cannot be read, such as `{first}`")

    def _decode(self, indices: np.ndarray) -> list[np.ndarray | None]:
        sources = [self._sources[index] for index in indices]
        if not isinstance(self._sources, np.ndarray):
            return list(read_photos(sources, self.shape, self._spec))
        is_squeezed = self._spec.get("resize") != "crop" and "recipe" not in self._spec
        if is_squeezed and (1, *sources[0].shape) == self.shape:
            return sources
        with tempfile.TemporaryDirectory() as folder:
            files = [Path(folder, f"{number}.png") for number in range(len(sources))]
            for file, source in zip(files, sources, strict=True):
                Image.fromarray(source).save(file)
            return list(read_photos(files, self.shape, self._spec))


def _photos_in(root: Path) -> list[Path]:
    return sorted(
        Path(parent, name)
        for parent, _, names in os.walk(root, followlinks=True)
        for name in names
        if name.lower().endswith(SUFFIXES) and not name.startswith(".")
    )


def _parts(folder: Path) -> tuple[Path, Path | None]:
    """The part to learn from, and one to measure on if the model may have learned the first."""
    sets: dict[tuple[str, str], dict[str, Path]] = {}
    for path in sorted(folder.iterdir()):
        if path.is_dir() and (found := PART.fullmatch(path.name.lower())):
            before, part, after = found.groups()
            sets.setdefault((before, after), {})[part] = path
    # By itself, `train` is just a class, of the kind that runs on rails.
    divided = {name: parts for name, parts in sets.items() if len(parts) > 1}
    if not divided:
        return folder, None
    parts = divided.get(("", "")) or divided[max(divided)]
    learned = [parts[name] for name in TO_LEARN_FROM if name in parts]
    others = [parts[name] for name in TO_MEASURE_ON if name in parts]
    return (learned + others)[0], others[0] if learned and others else None


def read_idx(path: Path) -> np.ndarray:
    try:
        raw = path.read_bytes()
        raw = gzip.decompress(raw) if path.suffix == ".gz" else raw
        shape = np.frombuffer(raw, ">u4", raw[3], offset=4)
        return np.frombuffer(raw, np.uint8, offset=4 + 4 * raw[3]).reshape(shape)
    except (OSError, EOFError, IndexError, ValueError) as error:
        raise Unusable(f"`{path}` is not a whole IDX file: {error}", "fetch it again") from None
