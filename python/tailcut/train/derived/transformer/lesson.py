"""What an encoder's parity network learns from the model (journal 4252).

Only its norms and its tokens' places change. They are floats, so nothing is quantised again.
"""

import math
import time

import numpy as np
import onnx
import torch
from torch import Tensor

from ...images import shared
from ...job import Job
from ...model import Model
from .. import network as networks
from ..interpreter import Interpreter
from ..learning import Lesson
from ..lessons import BATCH, score_loss
from ..views import View
from . import Quantised, parity
from .student import Student

RATE = 1.2e-3
UNLIKELY_CLASSES = 6.0
"""The weight of all scores' squared error."""
USES = 3
"""Of each photo, since the model takes longer for it than a step of learning does."""
RECENT = 768
"""A batch is drawn from so many photos."""


def adapt(
    job: Job, quantised: Quantised, source: Model, network: onnx.ModelProto, views: list[View]
) -> Lesson:
    """`network` is made of `quantised`, and that of `source`. The first of the `views` is a full
    group's, and gets the most batches."""
    encoder, order = quantised.encoder, np.random.default_rng(job.seed).permutation(job.training)
    student = Student(list(parity.blocks(encoder, quantised.blocks, source)), _quickest_precision())
    graph, _, logits = networks.opened(encoder.model, source)
    graph.replace(encoder.output, "pixels")
    head = Interpreter(networks.finish(graph, logits))
    assert source.form
    form = source.form.as_logits
    spread = float(source.form.logits(job.held_out.exact).var())
    labels = shared((len(order), source.classes), np.float32)
    is_labelled = shared((len(order),), np.bool_)

    def scores(pixels: np.ndarray, weights: dict[str, Tensor], merges: bool) -> Tensor:
        with torch.autocast("cpu", enabled=False):
            tokens = student(torch.from_numpy(pixels), weights, merges)
            return torch.cat([head(x[None], {})["logits"] for x in tokens])

    def draw(step: int, random: np.random.Generator) -> tuple[np.ndarray, np.ndarray]:
        view = views[random.integers(1, len(views)) if views[1:] and random.random() < 0.6 else 0]
        count = max(2, round(BATCH * math.prod(views[0].tile) / math.prod(view.tile)))
        newest = (1 + step) * job.threads * BATCH // USES
        places = np.unique(random.integers(max(0, newest - RECENT), newest, count) % len(order))
        photos, found = job.images.read(order[places])
        places = places[np.isin(order[places], found)]
        if not len(places):
            return draw(step + 1, random)
        if (is_new := ~is_labelled[places]).any():
            labels[places[is_new]] = scores(photos[is_new], {}, merges=False).nan_to_num(0, 0, 0)
            is_labelled[places] = True
        return view(photos), labels[places]

    def loss(weights: dict[str, Tensor], tiles: np.ndarray, exact: np.ndarray) -> Tensor:
        found = scores(tiles, weights, merges=True)
        return score_loss(form, found, exact, UNLIKELY_CLASSES / spread)

    return Lesson(network, student.scales(), draw, loss, RATE)


def _quickest_precision() -> torch.dtype:
    """bfloat16 is three times as quick on some CPUs, and far slower on others."""

    def seconds(precision: torch.dtype) -> float:
        x, start = torch.ones(512, 512, dtype=precision), time.process_time()
        torch.mm(x, x)
        return time.process_time() - start

    return min(3 * [torch.float32, torch.bfloat16], key=seconds)
