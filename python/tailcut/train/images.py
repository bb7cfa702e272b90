"""Data sets: a folder of IDX files or of images, read a batch at a time."""

import gzip
import hashlib
import math
import mmap
import os
import struct
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from PIL import ExifTags, Image, ImageOps

from .errors import Unusable

SUFFIXES = (".jpg", ".jpeg", ".png", ".webp")
RESIZES = ("squeeze", "crop")
# For each EXIF orientation, whether the upright photo runs backwards across and down.
BACKWARDS = {2: (1, 0), 3: (1, 1), 4: (0, 1), 6: (1, 0), 7: (1, 1), 8: (0, 1)}
CACHE_BYTES = 1 << 30
"""Decoded images are kept up to this size. The rest are read from disk each time."""


def shared(shape: tuple[int, ...], dtype: type) -> np.ndarray:
    """Zeros, which processes that are forked later will have in common."""
    count = math.prod(shape)
    memory = mmap.mmap(-1, max(1, count * np.dtype(dtype).itemsize))
    return np.frombuffer(memory, dtype, count).reshape(shape)


class Images:
    """Images of one shape, as UINT8 [C, H, W], with their classes if the data set gives them."""

    def __init__(
        self, folder: Path, shape: tuple[int, int, int], resize: str = "squeeze", bgr: bool = False
    ):
        if resize not in RESIZES:
            raise Unusable(f"`--resize` is `{resize}`", f"pass {' or '.join(RESIZES)}")
        if not folder.is_dir():
            raise Unusable(f"`{folder}` is not a folder", "pass a folder of images or IDX files")
        self.folder, self.shape, self.resize, self.bgr = folder, shape, resize, bgr
        self.labels: np.ndarray | None = None
        self.class_names: list[str] | None = None
        """The folders' names, for as long as their alphabetical order is taken for the classes'."""
        self.unreadable: set[Path] = set()
        self._sources = self._open_idx() if any(folder.glob("*idx3-ubyte*")) else self._list_files()
        cached = min(len(self), CACHE_BYTES // int(np.prod(shape)))
        self._cache = shared((cached, *shape), np.uint8)
        self._is_cached = shared((len(self),), np.bool_)

    def __len__(self) -> int:
        return len(self._sources)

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
        # A data set that is already split keeps its test images for `tailcut eval`.
        root = self.folder / "train" if (self.folder / "train").is_dir() else self.folder
        if root != self.folder and not any((self.folder / s).is_dir() for s in ("test", "val")):
            root = self.folder  # `train` is just a class, of the kind that runs on rails
        files = sorted(
            Path(parent, name)
            for parent, _, names in os.walk(root, followlinks=True)
            for name in names
            if name.lower().endswith(SUFFIXES) and not name.startswith(".")
        )
        places = [file.relative_to(root).parts for file in files]
        if files and all(len(place) > 1 for place in places):
            names, self.labels = np.unique([place[0] for place in places], return_inverse=True)
            self.class_names = names.tolist()
        return files

    def match_folders(self, labels: Sequence[str]) -> None:
        """If every folder is named after one of the model's labels, that is its class."""
        if self.class_names and set(self.class_names) <= set(labels):
            self.labels = np.array([labels.index(name) for name in self.class_names])[self.labels]
            self.class_names = None

    def fingerprint(self) -> str:
        """Changes when images are added, removed or renamed."""
        if isinstance(self._sources, np.ndarray):
            return hashlib.sha256(self._sources).hexdigest()
        names = (os.fsencode(file.relative_to(self.folder)) for file in self._sources)
        return hashlib.sha256(b"\0".join(names)).hexdigest()

    def read(self, indices: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """The images that could be read, and their indices. Safe to call from many threads."""
        pixels = np.empty((len(indices), *self.shape), np.uint8)
        found = self._is_cached[indices]
        pixels[found] = self._cache[indices[found]]
        for row in np.flatnonzero(~found):
            index = indices[row]
            try:
                pixels[row] = self._decode(self._sources[index])
            except (OSError, SyntaxError, ValueError, struct.error, Image.DecompressionBombError):
                self.unreadable.add(self._sources[index])
                continue
            found[row] = True
            if index < len(self._cache):
                self._cache[index] = pixels[row]
                self._is_cached[index] = True
        return pixels[found], indices[found]

    def _decode(self, source: Path | np.ndarray) -> np.ndarray:
        """Does what the frontend does to a photo: turn it upright and bring it to size."""
        channels, height, width = self.shape
        if isinstance(source, np.ndarray):
            if (1, *source.shape) == self.shape and self.resize == "squeeze":
                return source[None]
            image = Image.fromarray(source)
            size, reduction, corner = image.size, 1, (0.0, 0.0)
        else:
            image, size, reduction, corner = read_upright(source, reduce_to(self.shape))
        image = image.convert("L" if channels == 1 else "RGB")
        kept = middle(size, (width, height)) if self.resize == "crop" else (0, 0, *size)
        box = [start + edge / reduction for start, edge in zip(2 * corner, kept, strict=True)]
        image = image.resize((width, height), Image.Resampling.BILINEAR, box)
        return np.atleast_3d(image).transpose(2, 0, 1)[:: -1 if self.bgr else 1]


def reduce_to(shape: tuple[int, int, int]) -> int:
    """The fewest pixels that decoding a large JPEG may leave on a side: never below what a crop is
    cut from, and with room to spare for a small model."""
    return max(max(shape[1:]) * 8 // 7, 256)


def read_upright(
    path: Path, least: int
) -> tuple[Image.Image, tuple[int, int], float, tuple[float, float]]:
    """A photo, its upright size in the file, how many times smaller it was decoded, and where in
    the result it begins: a reduced side is rounded up, and turning can bring that end first."""
    with Image.open(path) as file:
        if file.mode.startswith("I"):
            raise ValueError("frontends refuse 16-bit greys, which Pillow would clip")
        size = file.size
        # A frontend never decodes at a half, which would be no quicker.
        drafted = file.draft(None, (least, least)) if min(size) >= 4 * least else None
        reduction = size[0] / drafted[1][2] if drafted else 1
        file.load()
        orientation = file.getexif().get(ExifTags.Base.Orientation)
        image = ImageOps.exif_transpose(file)
    size = size[::-1] if orientation in (5, 6, 7, 8) else size
    spare = np.subtract(image.size, np.divide(size, reduction))
    return image, size, reduction, tuple(spare * BACKWARDS.get(orientation, (0, 0)))


def middle(size: tuple[int, int], target: tuple[int, int]) -> tuple[float, float, float, float]:
    """The box that is left after resizing an image to cover 8/7 of `target` and cutting out the
    middle. All of the rounding is torchvision's."""
    cover = [side * 8 // 7 for side in target]
    tightest = int(cover[0] * size[1] < cover[1] * size[0])
    edges = []
    for whole, kept in zip(size, target, strict=True):
        resized = cover[tightest] * whole // size[tightest]
        margin = round((resized - kept) / 2)
        edges.append((margin * whole / resized, (margin + kept) * whole / resized))
    (left, right), (top, bottom) = edges
    return left, top, right, bottom


def read_idx(path: Path) -> np.ndarray:
    try:
        raw = path.read_bytes()
        raw = gzip.decompress(raw) if path.suffix == ".gz" else raw
        shape = np.frombuffer(raw, ">u4", raw[3], offset=4)
        return np.frombuffer(raw, np.uint8, offset=4 + 4 * raw[3]).reshape(shape)
    except (OSError, EOFError, IndexError, ValueError) as error:
        raise Unusable(f"`{path}` is not a whole IDX file: {error}", "fetch it again") from None
