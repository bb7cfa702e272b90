"""Chooses the parity model's layers, so that a server can run it in place of the user's model."""

import math
from collections.abc import Iterator

from .bundle import parity_feed, parity_onnx
from .codes import Code, Task
from .model import Model, multiply_adds, time_ratio
from .networks import Layers, classifier_multiply_adds

MOST_WORK = 1.25
"""The parity model's multiply-adds, over the model's."""

MOST_TIME = 1.45
"""Its time over the model's. We promise 1.5, and leave room for noise in measuring it."""

WIDEST_UNIT = 48
"""A wider network could not be trained in any reasonable time, however large the model."""


def choose_layers(model: Model, code: type[Code], task: Task, k: int) -> Layers:
    """The largest network within both limits, or else the smallest there is."""
    images, shape = code.view(task, k)
    feed = model.sample_feed()
    budget = MOST_WORK * multiply_adds(model.bytes, feed) / images
    candidates = list(_candidates(max(shape[1:])))
    too_slow = budget
    for layers in candidates[:-1]:
        work = classifier_multiply_adds(shape, layers, task.classes)
        if work > too_slow:
            continue
        trial = code(task, k, layers)
        ratio = time_ratio(parity_onnx(trial), parity_feed(trial), model.bytes, feed)
        if ratio <= MOST_TIME:
            return layers
        too_slow = work * min(0.95, 1.1 * MOST_TIME / ratio)
    return candidates[-1]


def _candidates(side: int) -> Iterator[Layers]:
    """From large to small. Depth pays only once the layers are wide enough."""
    for quarters in range(4 * WIDEST_UNIT, 4 * 12, -1):
        yield [(_round_channels(quarters / 4 * units), stride) for units, stride in _deep(side)]
    for quarters in range(4 * 64, 0, -1):
        yield [(_round_channels(quarters / 4 * units), stride) for units, stride in _shallow(side)]


def _deep(side: int) -> Iterator[tuple[float, int]]:
    """Each layer's relative width and its stride: two layers at each size down to 4."""
    while side > 32:
        yield 1, 2
        side = math.ceil(side / 2)
    yield 2, 1
    for stage in range(max(1, _halvings(side, down_to=4))):
        yield from [(3 * (5 / 3) ** stage, stride) for stride in (2, 1)]


def _shallow(side: int) -> Iterator[tuple[float, int]]:
    """Few layers that each halve the image. At this scale a layer's fixed cost is what counts."""
    count = max(2, _halvings(side, down_to=2))
    for layer in range(count):
        yield 3 * (2 / 3) ** max(0, count - 2 - layer), 2


def _halvings(side: int, down_to: int) -> int:
    return math.ceil(math.log2(side / down_to))


def _round_channels(width: float) -> int:
    # CPUs work on 8 or 16 channels at once, so a width in between costs as much as the next.
    step = 16 if width > 24 else 8 if width > 6 else 2
    return max(2, round(width / step) * step)
