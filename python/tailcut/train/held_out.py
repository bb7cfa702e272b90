"""Images with the model's outputs for them, and which are kept out of training to measure on."""

import copy
import math
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from numpy.typing import ArrayLike

from .balance import RARE, Classes
from .errors import Unusable
from .forms import Form
from .images import FEWEST_IMAGES, UNLABELLED, Images
from .model import Model

MOST_IMAGES = 5000
MOST_BYTES = 1 << 28
ENOUGH_TO_CALIBRATE = 1000

ALL_RIGHT = 0.99

ENOUGH_OF_A_RARE_CLASS = 40
MOST_SEARCHED = 50_000


def split(images: Images) -> tuple[np.ndarray, np.ndarray]:
    """The indices to hold out and those to train on. They are the same in every run."""
    if (usable := len(images) - len(images.unseen)) < FEWEST_IMAGES:
        raise Unusable(
            f"`{images.folder}` holds {usable} images, and training needs {FEWEST_IMAGES}",
            "pass a folder of photos like those you serve, ideally 4,000 or more",
        )
    count = max(len(images) // 10, min(len(images) // 4, ENOUGH_TO_CALIBRATE), 20)
    most = min(MOST_IMAGES, MOST_BYTES // np.prod(images.shape))
    order = np.random.default_rng(0).permutation(len(images))
    # A model is far surer of the photos that it was trained on than of any traffic.
    if (is_unseen := np.isin(order, images.unseen)).any():
        return order[is_unseen][: min(max(count, ENOUGH_TO_CALIBRATE), most)], order[~is_unseen]
    count = min(count, most)
    return order[:count], order[count:]


def hold_out(
    model: Model, images: Images, threads: int, seconds: float
) -> tuple["Sample", np.ndarray]:
    """A random sample, with more photos of any class that is rare in it; and the other indices."""
    kept, rest = split(images)
    sample = Sample(model, images, kept, threads, seconds)
    classes = Classes(model.form, sample.exact)
    counts = classes.counts
    wanted = (ENOUGH_OF_A_RARE_CLASS - counts) * (RARE * (counts + 1) < counts.max())
    wanted[classes.unseen] = wanted[classes.unseen].clip(1)
    more: list[int] = []
    if (wanted > 0).any():
        for _, found, exact in _classify(model, images, rest[:MOST_SEARCHED], threads, 4 * seconds):
            for index, given in zip(found, Classes(model.form, exact).given, strict=True):
                if (wanted[given] > 0).any() and len(more) < len(sample) // 4:
                    wanted -= given
                    more.append(index)
    if more:
        sample = sample.widened(model, images, more, threads)
        sample.is_random[-len(more) :] = False
    return sample, rest[~np.isin(rest, more)]


def _classify(
    model: Model, images: Images, indices: np.ndarray, threads: int, seconds: float
) -> Iterator[tuple[np.ndarray, ...]]:
    """Pixels, indices and scores, a few at a time, of as many images as about `seconds` allow."""
    end = time.monotonic() + seconds

    def classify(start: int) -> tuple[np.ndarray, ...] | None:
        if start >= FEWEST_IMAGES and time.monotonic() > end:
            return None
        pixels, found = images.read(indices[start : start + 16])
        return (pixels, found, model.run(pixels)) if len(found) else None

    with ThreadPoolExecutor(threads) as pool:
        yield from filter(None, pool.map(classify, range(0, len(indices), 16)))


class Sample:
    def __init__(
        self, model: Model, images: Images, indices: np.ndarray, threads: int, seconds: float
    ):
        """Reads and classifies as many of `indices` as it can in about `seconds`."""
        parts = list(_classify(model, images, indices, threads, seconds))
        if sum(len(part[0]) for part in parts) <= min(len(images.unreadable), len(indices) // 2):
            raise Unusable(
                f"most images in `{images.folder}` cannot be read, such as "
                f"`{min(images.unreadable)}`",
                "pass whole JPEG, PNG, WebP, GIF, HEIC or AVIF files",
            )
        self.pixels, found, self.exact = (np.concatenate(x) for x in zip(*parts, strict=True))
        if not np.isfinite(self.exact).all() or (self.exact == self.exact[0]).all():
            raise Unusable(
                f"`{model.path}` gives NaN, infinity or the same scores for every image",
                "check the images, and that `--mean` and `--std` are those it was trained with",
            )
        self.indices, self.labels = found, self.exact.argmax(1)
        self.is_random = np.ones(len(found), bool)
        """False for an image that was picked for its rare class."""

        # Folders may be albums or dates. They are classes only if the model mostly agrees.
        self.truth: np.ndarray | None = None
        has_classes = images.labels is not None and not model.form.is_tags
        if has_classes and images.labels.max() < model.classes:
            truth = images.labels[found]
            if UNLABELLED not in truth and (truth == self.labels).mean() > 0.5:
                self.truth = truth

    def __len__(self) -> int:
        return len(self.pixels)

    def widened(self, model: Model, images: Images, more: ArrayLike, threads: int) -> "Sample":
        wider = Sample(model, images, np.append(self.indices, more), threads, math.inf)
        wider.is_random[: len(self)] = self.is_random
        return wider

    def labelled_by(self, model: Model, each: Callable) -> "Sample":
        """The same images, with another model's outputs."""
        other = copy.copy(self)
        other.exact = np.concatenate(each(model.run, self.pixels[:, None]))
        other.labels = other.exact.argmax(1)
        return other

    def rarest(self, form: Form, most: int) -> np.ndarray:
        """The pixels of images whose class is far less common than the others."""
        weights = Classes(form, self.exact).weights
        order = np.argsort(-weights)[:most]
        return self.pixels[order[weights[order] > 2]]

    def shows_classes(self) -> bool:
        """Whether the images are sorted into several of the model's classes, with one for each.
        Two albums match two classes half of the time by chance, so this goes by Cohen's kappa."""
        if self.truth is None:
            return False
        given = np.bincount(self.labels, minlength=self.exact.shape[1]) / len(self)
        chance = given[self.truth].mean()
        return bool((self.truth == self.labels).mean() - chance > (1 - chance) / 2)

    def seems_learned(self) -> bool:
        """Whether the model is right as often as it would be on its own training set."""
        return (self.top1(self.labels) or 0) >= ALL_RIGHT

    def top1(self, labels: np.ndarray, images: np.ndarray | slice = slice(None)) -> float | None:
        return None if self.truth is None else float((labels == self.truth[images]).mean())

    def random_groups(self, members: int) -> np.ndarray:
        order = np.random.default_rng(0).permutation(len(self))
        return order[: len(self) // members * members].reshape(-1, members)

    def one_class_groups(self, k: int) -> np.ndarray:
        classes = self.labels if self.truth is None else self.truth
        albums = (np.flatnonzero(classes == name) for name in np.unique(classes))
        return np.concatenate([album[: len(album) // k * k] for album in albums]).reshape(-1, k)
