"""Images with the model's outputs for them, and which are kept out of training to measure on."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from .errors import Unusable
from .images import Images
from .model import Model

FEWEST_IMAGES = 50
MOST_IMAGES = 5000
MOST_BYTES = 1 << 28
ENOUGH_TO_CALIBRATE = 1000


def split(images: Images) -> tuple[np.ndarray, np.ndarray]:
    """The indices to hold out and those to train on. They are the same in every run."""
    if len(images) < FEWEST_IMAGES:
        raise Unusable(
            f"`{images.folder}` holds {len(images)} images, and training needs {FEWEST_IMAGES}",
            "pass a folder of JPEG or PNG files like those you serve, ideally 4,000 or more",
        )
    count = max(len(images) // 10, min(len(images) // 4, ENOUGH_TO_CALIBRATE), 20)
    count = min(count, MOST_IMAGES, MOST_BYTES // np.prod(images.shape))
    order = np.random.default_rng(0).permutation(len(images))
    return order[:count], order[count:]


class Sample:
    def __init__(
        self, model: Model, images: Images, indices: np.ndarray, threads: int, seconds: float
    ):
        """Reads and classifies as many of `indices` as it can in about `seconds`."""
        end = time.monotonic() + seconds

        def classify(start: int) -> tuple[np.ndarray, ...] | None:
            if start >= FEWEST_IMAGES and time.monotonic() > end:
                return None
            pixels, found = images.read(indices[start : start + 16])
            return (pixels, found, model.run(pixels)) if len(found) else None

        with ThreadPoolExecutor(threads) as pool:
            parts = [part for part in pool.map(classify, range(0, len(indices), 16)) if part]
        if len(images.unreadable) >= sum(len(part[0]) for part in parts):
            raise Unusable(
                f"most images in `{images.folder}` cannot be read, such as "
                f"`{min(images.unreadable)}`",
                "pass whole JPEG or PNG files",
            )
        self.pixels, found, self.exact = (np.concatenate(x) for x in zip(*parts, strict=True))
        if not np.isfinite(self.exact).all() or (self.exact == self.exact[0]).all():
            raise Unusable(
                f"`{model.path}` gives NaN, infinity or the same scores for every image",
                "check the images, and that `--mean` and `--std` are those it was trained with",
            )
        self.labels = self.exact.argmax(1)

        # Folders may be albums or dates. They are classes only if the model mostly agrees.
        self.truth: np.ndarray | None = None
        has_classes = images.labels is not None and not model.form.is_tags
        if has_classes and images.labels.max() < model.classes:
            truth = images.labels[found]
            if (truth == self.labels).mean() > 0.5:
                self.truth = truth

    def __len__(self) -> int:
        return len(self.pixels)

    def top1(self, labels: np.ndarray, images: np.ndarray | slice = slice(None)) -> float | None:
        return None if self.truth is None else float((labels == self.truth[images]).mean())

    def random_groups(self, members: int) -> np.ndarray:
        return np.arange(len(self) // members * members).reshape(-1, members)

    def one_class_groups(self, k: int) -> np.ndarray:
        classes = self.labels if self.truth is None else self.truth
        albums = (np.flatnonzero(classes == name) for name in np.unique(classes))
        return np.concatenate([album[: len(album) // k * k] for album in albums]).reshape(-1, k)
