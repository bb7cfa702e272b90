"""Fine-tunes a network to give, from one view of a photo, the model's scores for all of it.

PyTorch's own threads do little for small batches of a mobile network. So each worker has one core,
and alone alters some photos, has the model label them and works out their gradient.
"""

import time
from collections.abc import Iterator
from dataclasses import astuple
from itertools import islice

import numpy as np
import onnx
import torch
import torch.nn.functional as F
from onnx import numpy_helper
from torch import Tensor

from ..fit import Checkpoint, fit
from ..graphs import attributes
from ..job import Job
from . import network as networks
from .interpreter import Interpreter
from .network import Cannot
from .quantising import PRODUCTS
from .search import Trial
from .views import View

BATCH = 16
"""Photos in one worker's turn."""

RATE = 5e-4
"""Of each weight's own scale, for a step of 16 photos that are shrunk."""

Gradient = tuple[float, Tensor]
"""The loss, and its gradient."""


def tune(
    job: Job, network: onnx.ModelProto, trial: Trial, batches: bool, seconds: float
) -> tuple[onnx.ModelProto, View, int]:
    """The tuned network, the view that it is for and the steps taken."""
    torch.set_num_threads(1)
    checkpoint = Checkpoint(job.out / "tuning.pt", job.settings)
    plan = checkpoint.plan or (astuple(trial.view), (trial.temperature, trial.shift))
    tuner = _Tuner(job, network, View(*plan[0]), plan[1], batches)
    steps = fit(tuner, plan, checkpoint, steps=job.steps, seconds=seconds)

    tuned = onnx.ModelProto()
    tuned.CopyFrom(network)
    weights = tuner.by_name(tuner.weights.detach())
    for tensor in tuned.graph.initializer:
        if tensor.name in weights:
            tensor.CopyFrom(numpy_helper.from_array(weights[tensor.name].numpy(), tensor.name))
    return tuned, tuner.view, steps


class _Tuner:
    def __init__(
        self, job: Job, network: onnx.ModelProto, view: View, correction: tuple, batches: bool
    ):
        self.job, self.view, (self.temperature, self.shift) = job, view, correction
        self.interpreter, self.workers = Interpreter(network), job.threads
        self.takes_batches, self.in_bfloat16 = batches, False
        self.spread = float(job.model.form.logits(job.held_out.exact).var())

        tiles = view(job.held_out.pixels[: 16 if batches else 1])
        values = self.interpreter(torch.from_numpy(tiles), {})
        expected = networks.run(network, tiles)
        if not np.allclose(values["logits"], expected, 0, 0.01 * np.ptp(expected)):
            raise Cannot("PyTorch gives other scores for it than ONNX Runtime does")
        scales = self._scales(network, values)
        if not scales:
            raise Cannot("it has no weights to train")

        # All that is trained is one vector, so that a step is a few calls and holds up no worker.
        self.shapes = {name: values[name].shape for name in scales}
        self.start = torch.cat([values[name].flatten() for name in scales])
        self.scales = torch.cat([x.expand_as(values[name]).flatten() for name, x in scales.items()])
        # Adam moves each number by about its rate, so it works on changes in units of `scales`.
        self.changes = torch.zeros_like(self.start)
        self.adam = torch.optim.Adam([self.changes], betas=(0.9, 0.99), fused=True)
        self.per_step = max(1, self.workers // 4)
        # A crop differs little from the photo, and larger steps only add noise.
        self.rate = RATE * (0.4 if view.is_crop else 1) * (self.per_step * BATCH / 16) ** 0.5
        self._publish()
        self._choose_precision()

    def _scales(self, network: onnx.ModelProto, values: dict[str, Tensor]) -> dict[str, Tensor]:
        """For each tensor to train, the size of a step. Folding batch norm leaves channels of very
        different scales, so a weight's is its channel's weights', and a bias's its output's."""
        constants, scales = self.interpreter.constants, {}
        products = [
            node
            for node in network.graph.node
            if node.op_type in PRODUCTS and node.input[1] in constants
        ]
        # The early layers see the same pixels in a crop as in the photo.
        for node in products[len(products) * 3 // 10 if self.view.is_crop else 0 :]:
            settings, (_, weights, *bias) = attributes(node), node.input
            by_row = node.op_type == "Conv" or settings.get("transB")
            axes = tuple(range(1, constants[weights].ndim)) if by_row else 0
            # Training depthwise weights gained nothing, and took a third of the time.
            if not (settings.get("group", 1) > 1 and constants[weights].shape[1] == 1):
                scales[weights] = constants[weights].square().mean(axes, keepdim=True).sqrt()
            if bias and bias[0] in constants and constants[bias[0]].ndim == 1:
                output = values[node.output[0]].transpose(0, 1).flatten(1)
                scales[bias[0]] = output.std(1, correction=0)
        return scales

    def _choose_precision(self) -> None:
        """bfloat16 is twice as fast on some CPUs, and far slower on others."""

        def seconds(in_bfloat16: bool) -> float:
            self.in_bfloat16 = in_bfloat16
            tiles, exact = (x[:2] for x in (self.job.held_out.pixels, self.job.held_out.exact))
            start = time.perf_counter()
            self._gradient(self.view(tiles), exact)
            return time.perf_counter() - start

        self.in_bfloat16 = min((False, True), key=lambda x: min(seconds(x) for _ in range(3)))

    def _publish(self) -> None:
        """Workers take the newest weights. They are a few steps old when their gradient is used,
        which at these rates does no harm, and nobody waits for anybody."""
        self.weights = self.start.addcmul(self.changes, self.scales).requires_grad_()

    def by_name(self, weights: Tensor) -> dict[str, Tensor]:
        parts = weights.split([shape.numel() for shape in self.shapes.values()])
        return {
            name: x.view(shape) for (name, shape), x in zip(self.shapes.items(), parts, strict=True)
        }

    def prepare(self, number: int) -> Gradient:
        torch.set_flush_denormal(True)
        job, random = self.job, np.random.default_rng([self.job.seed, number])
        photos = ()
        while not len(photos):
            photos, _ = job.images.read(random.choice(job.training, BATCH))
        pixels = altered(photos, random)
        # One image that the model fails on must not turn every weight to NaN.
        exact = np.nan_to_num(job.model.run(pixels), posinf=0, neginf=0)
        return self._gradient(self.view(pixels), exact)

    def _gradient(self, tiles: np.ndarray, exact: np.ndarray) -> Gradient:
        form, weights = self.job.model.form, self.weights
        changed = self.by_name(weights)
        parts = torch.from_numpy(tiles).split(len(tiles) if self.takes_batches else 1)
        with torch.autocast("cpu", enabled=self.in_bfloat16, cache_enabled=False):
            logits = torch.cat([self.interpreter(part, changed)["logits"] for part in parts])
        logits = logits.float() / self.temperature + self.shift
        # With few photos to learn from, the scores of the unlikely classes are worth having too.
        error = (logits - torch.from_numpy(form.logits(exact))).var(1, correction=0).mean()
        loss = form.loss(logits, torch.from_numpy(exact), 1.0) + error / self.spread
        return loss.item(), torch.autograd.grad(loss, weights)[0]

    def learn(self, batches: Iterator[Gradient], progress: float) -> float:
        losses, (total, *rest) = zip(*islice(batches, self.per_step), strict=True)
        for gradient in rest:
            total += gradient
        self.changes.grad = total.mul_(self.scales).nan_to_num_(0, 0, 0)
        self.adam.param_groups[0]["lr"] = self.rate * min(0.1 + 30 * progress, 1 - progress)
        self.adam.step()
        self._publish()
        return sum(losses) / len(losses)

    def state_dict(self) -> dict:
        return {"changes": self.changes, "adam": self.adam.state_dict()}

    def load_state_dict(self, state: dict) -> None:
        self.changes.copy_(state["changes"])
        self.adam.load_state_dict(state["adam"])
        self._publish()


def altered(photos: np.ndarray, random: np.random.Generator) -> np.ndarray:
    """Cropped, mirrored, blended and tinted. The model labels the result, so none can mislead."""
    sides = np.array(photos.shape[2:])

    def crop(photo: np.ndarray) -> Tensor:
        shares = np.sqrt(
            random.uniform(0.3, 1.3) * np.exp(random.uniform(-0.25, 0.25) * np.array([1, -1]))
        )
        height, width = np.clip(sides * shares, 1, sides).astype(int)
        top, left = random.integers(sides - (height, width) + 1)
        part = torch.from_numpy(photo[None, :, top : top + height, left : left + width])
        part = part.contiguous(memory_format=torch.channels_last)
        part = F.interpolate(part, sides.tolist(), mode="bicubic", antialias=True)[0]
        return (part.flip(2) if random.random() < 0.5 else part).float()

    def alter(photo: np.ndarray) -> Tensor:
        pixels = crop(photo)
        if random.random() < 0.3:
            pixels = pixels.lerp(crop(random.choice(photos)), random.uniform(0, 0.5))
        if random.random() < 0.3:
            gain = random.uniform(0.75, 1.25) * random.uniform(0.85, 1.15, (len(pixels), 1, 1))
            pixels = pixels * torch.from_numpy(gain).float() + random.uniform(-20, 20)
        return pixels.clamp(0, 255).byte()

    return torch.stack([alter(photo) for photo in photos]).contiguous().numpy()
