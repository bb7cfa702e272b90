"""Chooses the parity model's layers, so that a server can run it in place of the user's model."""

import math
from collections.abc import Iterator

import numpy as np
import onnx

from ..cost import Stopwatch, multiply_adds
from ..model import Model, open_session
from .networks import Layers, classifier_multiply_adds
from .students import Student, Task

MOST_WORK = 1.25
"""The parity model's multiply-adds, over the model's."""

MARGIN = 0.94
"""Of its time limit. A few microseconds are hard to measure, so this leaves room."""

WIDEST_UNIT = 48
"""A wider network could not be trained in any reasonable time, however large the model."""


def choose_layers(
    model: Model, student: type[Student], task: Task, stopwatch: Stopwatch, most_time: float
) -> Layers:
    """The largest network within both limits, or else the smallest there is."""
    images, shape = student.view(task, task.code.k)
    budget = (
        MOST_WORK
        * multiply_adds(onnx.load_from_string(model.runnable), model.sample_feed())
        / images
    )
    group = np.zeros((1, task.code.k, *task.shape), np.uint8)
    candidates = list(_candidates(max(shape[1:])))
    too_slow = budget
    for layers in candidates[:-1]:
        work = classifier_multiply_adds(shape, layers, task.code.classes)
        if work > too_slow:
            continue
        trial = student(task, layers)
        [ratio] = stopwatch.ratios([(open_session(trial.onnx()), trial.encode(group))], seconds=1)
        if ratio <= MARGIN * most_time:
            return layers
        too_slow = work * min(0.97, 1.1 * MARGIN * most_time / ratio)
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
