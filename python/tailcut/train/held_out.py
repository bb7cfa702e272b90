"""Images kept out of training, to check the model on before it and to measure the code after."""

import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np
import torch
from torch import Tensor

from .codes import Code
from .errors import Unusable
from .images import Images
from .model import Model

FEWEST_IMAGES = 50
MOST_IMAGES = 5000
MOST_BYTES = 1 << 28


def split(images: Images) -> tuple[np.ndarray, np.ndarray]:
    """The indices to hold out and those to train on. They are the same in every run."""
    if len(images) < FEWEST_IMAGES:
        raise Unusable(
            f"`{images.folder}` holds {len(images)} images, and training needs {FEWEST_IMAGES}",
            "pass a folder of JPEG or PNG files like those you serve, ideally 10,000 or more",
        )
    count = min(max(len(images) // 10, 20), MOST_IMAGES, MOST_BYTES // np.prod(images.shape))
    order = np.random.default_rng(0).permutation(len(images))
    return order[:count], order[count:]


@dataclass
class Rebuilt:
    """Groups of held-out images, each member rebuilt in turn. Every field is [G, members]."""

    images: Tensor
    labels: Tensor
    agrees: Tensor
    gap: Tensor
    """How far the rebuilt scores are from giving another answer."""

    @property
    def agreement(self) -> float:
        return self.agrees.float().mean().item()


class HeldOut:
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
        pixels, found, exact = (np.concatenate(field) for field in zip(*parts, strict=True))
        if not np.isfinite(exact).all() or (exact == exact[0]).all():
            raise Unusable(
                f"`{model.path}` gives NaN, infinity or the same scores for every image",
                "check the images, and that `--mean` and `--std` are those it was trained with",
            )
        self.pixels, self.exact = torch.from_numpy(pixels), torch.from_numpy(exact)
        self.labels = self.exact.argmax(1)

        # Folders may be albums or dates. They are classes only if the model mostly agrees.
        self.truth: Tensor | None = None
        has_classes = images.labels is not None and not model.form.is_tags
        if has_classes and images.labels.max() < model.classes:
            truth = torch.from_numpy(images.labels[found])
            if (truth == self.labels).float().mean() > 0.5:
                self.truth = truth

    def __len__(self) -> int:
        return len(self.pixels)

    def top1(self, labels: Tensor, images: Tensor | slice = slice(None)) -> float | None:
        return None if self.truth is None else (labels == self.truth[images]).float().mean().item()

    def random_groups(self, members: int) -> Tensor:
        return torch.arange(len(self) // members * members).view(-1, members)

    def one_class_groups(self, k: int) -> Tensor:
        classes = self.labels if self.truth is None else self.truth
        albums = (torch.where(classes == name)[0] for name in classes.unique())
        return torch.cat([album[: len(album) // k * k] for album in albums]).view(-1, k)

    @torch.no_grad()
    def rebuild(self, code: Code, groups: Tensor) -> Rebuilt:
        members, parts = groups.shape[1], []
        slots = torch.arange(code.k)
        for part in groups.split(16):
            part, present = part[:, slots % members], (slots < members).expand(len(part), -1)
            output = code(code.encode(self.pixels[part], present.float()), present)
            scores = code.decode(output, self.exact[part], present.float())[:, :members]
            parts.append(scores)
        scores, form = torch.cat(parts), code.task.form
        agrees, gap = form.same_answer(scores, self.exact[groups]), form.gap(scores)
        return Rebuilt(groups, scores.argmax(-1), torch.from_numpy(agrees), torch.from_numpy(gap))
