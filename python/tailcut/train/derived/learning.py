"""Trains some of a network's constants, on every core.

PyTorch's own threads do little for small batches of a mobile network, and Python's wait for each
other. So each core has a process, which prepares some photos or works out their gradient.
"""

import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from statistics import fmean

import numpy as np
import onnx
import torch
from onnx import numpy_helper
from torch import Tensor

from ..fit import Checkpoint, fit
from ..graphs import Graph
from ..images import shared
from ..job import Job
from .network import finish
from .workers import workers

PIECE = 1 << 18
"""Of the gradients, for one thread to add up."""

MOST_AXES = 384
"""Finding the principal axes of a matrix's longer side would take more time than it saves."""


@dataclass(frozen=True)
class Lesson:
    network: onnx.ModelProto
    scales: dict[str, Tensor]
    """The constants to train. The optimiser works on their changes, in these units."""
    draw: Callable[[int, np.random.Generator], tuple]
    """One worker's batch for this step, with the model's answers."""
    loss: Callable[..., Tensor]
    """Of those constants, on such a batch."""
    rate: float


def learn(job: Job, lesson: Lesson, name: str, seconds: float) -> tuple[onnx.ModelProto, int]:
    """The trained network, and the steps taken. It resumes a run of the same `name`."""
    global _learner
    torch.set_num_threads(1)
    checkpoint = Checkpoint(job.out / f"{name}.pt", job.settings)
    _learner = _Learner(job, lesson)
    with _learner.pool, _learner.threads:
        _learner.pool.submit(int).result()  # They are forked now, before we have other threads.
        steps = fit(_learner, None, checkpoint, steps=job.steps, seconds=seconds)
    graph = Graph(lesson.network)
    for key, value in _learner.by_name(_learner.weights).items():
        graph.constants[key] = numpy_helper.from_array(value.numpy(), key)
    return finish(graph), steps


class _Learner:
    workers = 1

    def __init__(self, job: Job, lesson: Lesson):
        self.job, self.lesson = job, lesson
        graph = Graph(lesson.network)
        values = {name: torch.tensor(graph.value(name)) for name in lesson.scales}

        # All that is trained is one vector, so that it passes between processes in one piece.
        self.shapes = {name: value.shape for name, value in values.items()}
        self.start = torch.cat([value.flatten() for value in values.values()])
        scales = (lesson.scales[name].expand_as(value) for name, value in values.items())
        self.scales = torch.cat([scale.flatten() for scale in scales])
        self.changes, self.total = torch.zeros(2, len(self.start))
        changes, totals = (list(self.by_name(x).values()) for x in (self.changes, self.total))
        for change, total in zip(changes, totals, strict=True):
            change.grad = total
        # A new thread would start a team of its own for each product.
        self.threads = ThreadPoolExecutor(min(job.threads, 4), "", torch.set_num_threads, [1])
        self.optimiser = Soap(changes, self._each)

        places = torch.from_numpy(shared((1 + job.threads, len(self.start)), np.float32))
        self.weights, self.gradients = places[0], places[1:]
        self._publish()
        # bfloat16 is twice as fast on some CPUs, and far slower on others.
        batch = self.draw(0, 0)
        self.in_bfloat16 = min((False, True, False, True), key=lambda x: self._time(batch, x))
        self.drawn: list[Future] = []
        self.pool = workers(job.threads)

    def by_name(self, vector: Tensor) -> dict[str, Tensor]:
        parts = vector.split([shape.numel() for shape in self.shapes.values()])
        return {
            name: x.view(shape) for (name, shape), x in zip(self.shapes.items(), parts, strict=True)
        }

    def _each(self, function: Callable, items: Iterable) -> None:
        list(self.threads.map(function, items))

    def _publish(self) -> None:
        torch.addcmul(self.start, self.changes, self.scales, out=self.weights)

    def _loss(self, weights: dict[str, Tensor], batch: tuple, in_bfloat16: bool) -> Tensor:
        with torch.autocast("cpu", enabled=in_bfloat16, cache_enabled=False):
            return self.lesson.loss(weights, *batch)

    def _time(self, batch: tuple, in_bfloat16: bool) -> float:
        start = time.thread_time()
        self._loss(self.by_name(self.weights), batch, in_bfloat16)
        return time.thread_time() - start

    def prepare(self, number: int) -> int:
        """The workers draw the batches, in `learn`."""
        return number

    def draw(self, step: int, part: int) -> tuple:
        return self.lesson.draw(step, np.random.default_rng([self.job.seed, step, part]))

    def work(self, batch: tuple, part: int) -> float:
        weights = self.by_name(self.weights)
        weights = {name: x.detach().requires_grad_() for name, x in weights.items()}
        loss = self._loss(weights, batch, self.in_bfloat16)
        gradients = torch.autograd.grad(loss, list(weights.values()))
        torch.cat([x.flatten() for x in gradients], out=self.gradients[part])
        return loss.item()

    def learn(self, batches: Iterator[int], progress: float) -> float:
        step, parts = next(batches), self.job.threads

        def draw(step: int) -> list[Future]:
            return [self.pool.submit(_draw, step, part) for part in range(parts)]

        losses = self.pool.map(_work, (x.result() for x in self.drawn or draw(step)), range(parts))
        # Workers draw while the optimiser runs. They take no gradient ahead: on weights that were
        # two steps old, a stem learned nothing.
        self.drawn = draw(step + 1)
        loss = fmean(losses)
        pieces = zip(self.gradients.split(PIECE, 1), self.total.split(PIECE), strict=True)
        self._each(lambda piece: torch.sum(piece[0], 0, out=piece[1]), pieces)
        self.total.mul_(self.scales).nan_to_num_(0, 0, 0)
        rate = self.lesson.rate * min(parts, 16) ** 0.5
        self.optimiser.param_groups[0]["lr"] = rate * min(
            0.1 + 30 * progress, 1, 1.5 - 1.5 * progress
        )
        self.optimiser.step()
        self._publish()
        return loss

    def state_dict(self) -> dict:
        return {"changes": self.changes.clone(), "optimiser": self.optimiser.state_dict()}

    def load_state_dict(self, state: dict) -> None:
        self.changes.copy_(state["changes"])
        self.optimiser.load_state_dict(state["optimiser"])
        self._publish()


_learner: _Learner
"""A forked worker finds its own copy here."""


def _draw(step: int, part: int) -> tuple:
    return _learner.draw(step, part)


def _work(batch: tuple, part: int) -> float:
    return _learner.work(batch, part)


class Soap(torch.optim.Optimizer):
    """Adam along the principal axes of each matrix's gradients (Vyas and others, 2024). Pixels are
    so alike that along their own axes a first layer learns slowly."""

    def __init__(self, tensors: list[Tensor], each: Callable):
        super().__init__(tensors, {"lr": 0.0})
        self._each = each

    def step(self) -> None:
        [group] = self.param_groups
        self._each(lambda x: self._move(x, self.state[x], group["lr"]), group["params"])

    @staticmethod
    def _move(tensor: Tensor, state: dict, rate: float) -> None:
        gradient = tensor.grad.view(len(tensor), -1)
        # The channels of a bias or a depthwise layer have nothing to do with each other.
        is_matrix = tensor.ndim > 1 and tensor.shape[1] > 1
        sides = {"rows": gradient, "columns": gradient.T} if is_matrix else {}
        moments = {side: x @ x.T for side, x in sides.items() if len(x) <= MOST_AXES}
        if not state:
            # In single precision this often fails if many channels are dead.
            axes = {
                side: torch.linalg.eigh(x.double())[1].flip(1).float()
                for side, x in moments.items()
            }
            mean, square = torch.zeros(2, *gradient.shape)
            state.update(count=0, moments=moments, axes=axes, mean=mean, square=square)
        count = state["count"] = state["count"] + 1
        axes = state["axes"]
        for side, moment in moments.items():
            average = state["moments"][side].lerp_(moment, 0.03)
            if count % 10 == 0:
                axes[side] = torch.linalg.qr(average @ axes[side])[0]

        mean, gradient = (_along(x, **axes) for x in (state["mean"].lerp_(gradient, 0.1), gradient))
        change = mean / (state["square"].lerp_(gradient.square(), 0.03).sqrt() + 1e-12)
        change = _along(change, **{side: x.T for side, x in axes.items()})
        rate *= (1 - 0.97**count) ** 0.5 / (1 - 0.9**count)
        tensor.sub_(change.view_as(tensor), alpha=rate)


def _along(matrix: Tensor, rows: Tensor | None = None, columns: Tensor | None = None) -> Tensor:
    matrix = matrix if rows is None else rows.T @ matrix
    return matrix if columns is None else matrix @ columns
