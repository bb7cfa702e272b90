"""What a parity model learns from the model: first its stem, and then all of it together."""

import numpy as np
import onnx
import torch
import torch.nn.functional as F
from torch import Tensor

from ..forms import Form
from ..graphs import Graph
from ..job import Job
from . import network as networks
from .interpreter import Interpreter
from .layers import Layer, tap
from .learning import Lesson
from .network import Cannot
from .search import Trial
from .stem import Stem
from .views import View

STEM_BATCH, BATCH = 16, 8
"""Photos in one worker's turn. With many workers, more steps do more good than larger ones."""

PATCH = 64
"""The side of the part of a photo from which a stem learns."""

MOST_SHRUNK = 1.4
"""A stem learns on shrunken parts too, as a full group's tiles are."""

STEM_RATE = 4e-3
RATE = 1.5e-4
"""Of each weight's own scale, for a step of one batch."""


def imitate(job: Job, stem: Stem, teacher: onnx.ModelProto) -> Lesson:
    """The stem learns to leave the later maps as they were. Every place in a photo is an example,
    so a few thousand photos are plenty."""
    student = Interpreter.checked(networks.up_to(stem.network, stem.probe), job.held_out.pixels[:1])
    run = tap(networks.up_to(teacher, stem.probe), ["maps"])
    sides = np.array(job.model.image_shape[1:])
    patch = np.minimum(sides, PATCH)

    def maps(pixels: np.ndarray) -> np.ndarray:
        return np.concatenate([run(x[None])["maps"] for x in pixels])

    def draw(step: int, random: np.random.Generator) -> tuple:
        def part(photo: np.ndarray) -> np.ndarray:
            window = np.minimum(patch * random.uniform(1, MOST_SHRUNK), sides).astype(int)
            (top, left), (height, width) = random.integers(sides - window + 1), window
            view = View(tuple(patch), (0, 0), (height, width))
            return view(photo[:, top : top + height, left : left + width])

        pixels = np.stack([part(photo) for photo in _photos(job, STEM_BATCH, random)])
        pixels[::2] = pixels[::2, ..., ::-1]
        return pixels, maps(pixels)

    def loss(weights: dict[str, Tensor], pixels: np.ndarray, wanted: np.ndarray) -> Tensor:
        found = student(torch.from_numpy(pixels), weights)["maps"]
        # A network that does not pad has slightly smaller maps than the stem makes.
        found = found[..., : wanted.shape[2], : wanted.shape[3]]
        return (found.float() - torch.from_numpy(wanted)).square().mean() / spread

    spread = float(maps(job.held_out.pixels[:STEM_BATCH]).var((0, 2, 3)).mean())
    scales = {name: torch.from_numpy(scale) for name, scale in stem.scales.items()}
    return Lesson(stem.network, scales, draw, loss, STEM_RATE)


def distil(job: Job, network: onnx.ModelProto, trials: list[Trial], batches: bool) -> Lesson:
    """The network learns to give, from a view of a photo, the model's scores for all of it. One
    step in eight is on the second of `trials`, so that it does not forget larger tiles."""
    form, tiles = job.model.form, trials[0].view(job.held_out.pixels[: BATCH if batches else 1])
    student, spread = (
        Interpreter.checked(network, tiles),
        float(form.logits(job.held_out.exact).var()),
    )

    def draw(step: int, random: np.random.Generator) -> tuple:
        trial = trials[step % 8 == 7]
        pixels = altered(_photos(job, BATCH, random), random)
        # One photo's maps stay in the core's cache, and a batch's do not.
        exact = np.concatenate([job.model.run(photo[None]) for photo in pixels])
        # One image that the model fails on must not turn every weight to NaN.
        return trial, trial.view(pixels), np.nan_to_num(exact, posinf=0, neginf=0)

    def loss(weights: dict, trial: Trial, pixels: np.ndarray, exact: np.ndarray) -> Tensor:
        parts = torch.from_numpy(pixels).split(BATCH if batches else 1)
        logits = torch.cat([student(part, weights)["logits"] for part in parts])
        return score_loss(form, logits.float() / trial.temperature + trial.shift, exact, 1 / spread)

    scales = _scales(network, student(torch.from_numpy(tiles), {}))
    return Lesson(network, scales, draw, loss, RATE)


def score_loss(form: Form, logits: Tensor, exact: np.ndarray, weight: float) -> Tensor:
    """With few photos to learn from, the scores of the unlikely classes are worth having too."""
    error = (logits - torch.from_numpy(form.logits(exact))).var(1, correction=0).mean()
    return form.loss(logits, torch.from_numpy(exact), 1.0) + weight * error


def _scales(network: onnx.ModelProto, values: dict[str, Tensor]) -> dict[str, Tensor]:
    """For each tensor to train, the size of a step. Folding batch norm leaves channels of very
    different scales, so a weight's is its channel's weights', and a bias's its output's."""
    graph, scales = Graph(network), {}
    for layer in filter(None, (Layer.of(graph, node) for node in graph.nodes)):
        _, weights, *bias = layer.node.input
        # Training depthwise weights gained nothing, and took a third of the time.
        if not (len(layer.matrix) > 1 and layer.shape[1] == 1):
            axes = tuple(range(1, len(layer.shape))) if layer.is_by_row else 0
            scales[weights] = values[weights].square().mean(axes, keepdim=True).sqrt()
        if bias and values[bias[0]].ndim == 1:
            output = values[layer.node.output[0]].transpose(0, 1).flatten(1)
            scales[bias[0]] = output.std(1, correction=0)
    if not scales:
        raise Cannot("it has no weights to train")
    return scales


def _photos(job: Job, count: int, random: np.random.Generator) -> np.ndarray:
    photos = ()
    while not len(photos):
        photos, _ = job.images.read(random.choice(job.training, count))
    return np.resize(photos, (count, *photos.shape[1:]))


def altered(photos: np.ndarray, random: np.random.Generator) -> np.ndarray:
    """Cropped, mirrored, patched, blended and tinted. The model labels the result, so none can
    mislead."""
    sides = np.array(photos.shape[2:])

    def box(shares: np.ndarray) -> tuple:
        height, width = np.clip(sides * shares, 1, sides).astype(int)
        top, left = random.integers(sides - (height, width) + 1)
        return ..., slice(top, top + height), slice(left, left + width)

    def crop(photo: np.ndarray) -> Tensor:
        shape = np.exp(random.uniform(-0.25, 0.25) * np.array([1, -1]))
        part = torch.from_numpy(photo[None][box(np.sqrt(random.uniform(0.25, 1.3) * shape))])
        part = part.contiguous(memory_format=torch.channels_last)
        part = F.interpolate(part, sides.tolist(), mode="bicubic", antialias=True)[0]
        return (part.flip(2) if random.random() < 0.5 else part).float()

    def alter(photo: np.ndarray) -> Tensor:
        pixels = crop(photo)
        if random.random() < 0.35:
            patch = box(random.uniform(0.25, 0.75, 2))
            pixels[patch] = crop(random.choice(photos))[patch]
        if random.random() < 0.5:
            pixels = pixels.lerp(crop(random.choice(photos)), random.uniform(0, 0.5))
        if random.random() < 0.3:
            gain = random.uniform(0.75, 1.25) * random.uniform(0.85, 1.15, (len(pixels), 1, 1))
            pixels = pixels * torch.from_numpy(gain).float() + random.uniform(-20, 20)
        return pixels.clamp(0, 255).byte()

    return torch.stack([alter(photo) for photo in photos]).contiguous().numpy()
