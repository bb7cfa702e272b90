"""What every way of making a parity model is given, and what it gives back."""

import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from .codes import Code
from .held_out import Sample
from .images import Images
from .model import Feed, Model


@dataclass(frozen=True)
class Job:
    model: Model
    code: Code
    images: Images
    training: np.ndarray
    """The indices of the images that are not held out."""
    held_out: Sample
    out: Path
    settings: dict
    """All that must be the same for a run to be resumed."""
    most_time: float
    """A parity query's time over the model's."""
    seed: int
    steps: int
    threads: int
    started: float
    minutes: float

    def seconds_left(self) -> float:
        return self.started + 60 * self.minutes - time.monotonic()

    def map(self, function: Callable, items: Iterable) -> list:
        with ThreadPoolExecutor(self.threads) as pool:
            return list(pool.map(function, items))


@dataclass(frozen=True)
class Size:
    """One way to run a parity model, for exactly this many members."""

    members: int
    encode: Callable[[np.ndarray], Feed]
    """From groups' pixels, [G, members, C, H, W]."""
    geometry: dict
    """Its `tile` and `window` in the manifest."""
    multiply_adds: int
    is_last_resort: bool = False
    """It takes too long, and is only for when every quicker one erases rare classes."""
    is_copy: bool = False
    """It runs the model's own weights on whole photos, and has learned nothing from the data."""


@dataclass(frozen=True)
class Candidate:
    """A parity model that has not been measured yet."""

    description: str
    onnx: bytes
    sizes: list[Size]
    spec: dict = field(default_factory=dict)
    """What it adds to the manifest's `code`."""
    steps: int = 0
