"""Sizes a network, and trains it."""

from collections.abc import Iterator

import torch

from ..console import say
from ..cost import Stopwatch
from ..fit import Checkpoint, fit
from ..folder import FROM_SCRATCH
from ..job import Candidate, Job
from .groups import Batch, Groups
from .optimiser import Optimiser
from .sizing import choose_layers
from .students import STUDENTS, Student, Task


def from_scratch(job: Job, stopwatch: Stopwatch, seconds: float) -> Candidate:
    model, kind = job.model, STUDENTS[job.code.name]
    # A small network gains nothing from more threads. The others read and label its images.
    torch.set_num_threads(min(max(1, 2 * job.threads // 3), 8 if model.is_small else 24))
    torch.set_flush_denormal(True)
    task = Task(job.code, model.image_shape, model.form.temperature(job.held_out.exact))
    checkpoint = Checkpoint(job.out / FROM_SCRATCH, job.settings)
    layers = checkpoint.plan or choose_layers(model, kind, task, stopwatch, job.most_time)
    torch.manual_seed(job.seed)
    student = kind(task, layers)

    learner = _Learner(job, student)
    channels = [width for width, _ in layers]
    say(f"training a new network on {learner.device.type}: channels {channels}")
    steps = fit(learner, layers, checkpoint, steps=job.steps, seconds=seconds)
    if steps < job.steps / 10:
        say(
            f"warning: time ran out after {steps} of {job.steps} steps; more `--minutes` would help"
        )
    student.to("cpu", memory_format=torch.contiguous_format).eval()
    description = f"a new network, trained for {steps} steps"
    return Candidate(description, student.onnx(), student.sizes(), student.spec(), steps)


class _Learner:
    def __init__(self, job: Job, student: Student):
        self.device = torch.device("cuda" if torch.cuda.is_available() else "cpu")
        self.student = student.to(self.device, memory_format=torch.channels_last).train()
        self.optimiser = Optimiser(student)
        self.groups = Groups(job.model, job.images, job.training, job.code.k, job.seed)
        self.workers = max(1, job.threads - torch.get_num_threads())

    def prepare(self, number: int) -> Batch:
        return self.groups.batch(number)

    def learn(self, batches: Iterator[Batch], progress: float) -> float:
        loss = self.student.loss(*(tensor.to(self.device) for tensor in next(batches)))
        self.optimiser.step(loss, progress)
        return loss.item()

    def state_dict(self) -> dict:
        return {"student": self.student.state_dict(), "optimiser": self.optimiser.state_dict()}

    def load_state_dict(self, state: dict) -> None:
        self.student.load_state_dict(state["student"])
        self.optimiser.load_state_dict(state["optimiser"])
