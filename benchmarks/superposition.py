"""Trains a code whose members share computation, as MIMONets do, beside one whose members do not.

    .venv/bin/python benchmarks/superposition.py fashion /usr/share/datasets/fashion-mnist
    .venv/bin/python benchmarks/superposition.py lite0 runs/real      # see real_models.py

Each of four members runs the first layers alone and is bound to its slot by a matrix. They are then
added together, the rest of the network runs once, and each slot has a head of its own.
"""

import sys
from pathlib import Path

import numpy as np
import torch
import torch.nn.functional as F
from torch import Tensor, nn
from torch.utils.flop_counter import FlopCounterMode

from tailcut.train.derived import network as networks
from tailcut.train.derived.interpreter import Interpreter
from tailcut.train.derived.lessons import altered
from tailcut.train.graphs import Graph
from tailcut.train.held_out import Sample, split
from tailcut.train.images import Images
from tailcut.train.model import Model
from tailcut.train.scratch.networks import Block, Classifier
from tailcut.train.scratch.optimiser import Optimiser

K = 4


class Binding(nn.Module):
    """Adds each K maps together, each turned by a matrix of its own."""

    def __init__(self, matrices: Tensor):
        super().__init__()
        self.matrices = nn.Parameter(matrices)

    def forward(self, x: Tensor) -> Tensor:
        return torch.einsum("gkchw,kcd->gdhw", x.unflatten(0, (-1, K)), self.matrices)


def rotations(channels: int, wider: int) -> Tensor:
    return torch.stack([nn.init.orthogonal_(torch.empty(channels, wider)) for _ in range(K)])


class Shared(nn.Module):
    def __init__(self, alone: list[int], together: list[tuple[int, int]]):
        super().__init__()
        widths = [1, *alone]
        self.alone = nn.Sequential(*map(Block, widths, alone, [2] * len(alone)))
        self.binding = Binding(rotations(alone[-1], together[0][0]) / K**0.5)
        widths = [width for width, _ in together]
        self.together = nn.Sequential(
            *(Block(n, *x) for n, x in zip(widths, together[1:], strict=False))
        )
        self.heads = nn.LazyLinear(K * 10)

    def forward(self, pixels: Tensor) -> Tensor:
        x = self.together(self.binding(self.alone((pixels.float() - 128) / 64)))
        return self.heads(x.flatten(1)).view(-1, 10)


def multiply_adds(network: nn.Module, pixels: Tensor) -> int:
    with FlopCounterMode(display=False) as counter:
        network(pixels)
    return counter.get_total_flops() // 2


def agreement(network, held_out: Sample) -> float:
    with torch.no_grad():
        parts = torch.from_numpy(held_out.pixels[: len(held_out) // K * K]).split(16)
        labels = torch.cat([network(part).argmax(1) for part in parts]).numpy()
    return 100 * (labels == held_out.labels[: len(labels)]).mean()


def fashion(data: Path, steps: int = 2000) -> None:
    model = Model(Path("demo/bundles/1/model.onnx"))
    images = Images(data, model.image_shape)
    held_out, training = (Sample(model, images, part, 1, 600) for part in split(images))
    apart = Classifier((1, 14, 14), [(32, 2), (32, 2), (32, 2)], 10)
    apart.register_forward_pre_hook(lambda _, x: F.avg_pool2d(x[0].float(), 2))
    designs = {
        "apart, at 14x14": apart,
        "added after one layer": Shared([8], [(32, 1), (32, 2), (48, 2), (64, 2)]),
        "added after two layers": Shared([8, 16], [(32, 1), (48, 2), (96, 2)]),
    }
    for name, network in designs.items():
        work = multiply_adds(network, torch.from_numpy(held_out.pixels[:K]))
        optimiser, random = Optimiser(network), np.random.default_rng(0)
        for step in range(steps):
            batch = random.integers(len(training), size=256)
            pixels, exact = (torch.from_numpy(x[batch]) for x in (training.pixels, training.exact))
            optimiser.step(model.form.loss(network(pixels), exact, 2.0), step / steps)
        print(
            f"{name}: {work} multiply-adds, {agreement(network.eval(), held_out):.1f}%", flush=True
        )


def lite0(folder: Path, steps: int = 300) -> None:
    """Starts from the model's weights, and adds the members up after its fifth block of sixteen."""
    model = Model(folder / "models/lite0.onnx", 127, 128)
    images = Images(folder / "data/train", model.image_shape)
    kept, training = split(images)
    held_out = Sample(model, images, kept[:500], 1, 600)
    whole = networks.from_model(model)
    join = [node.output[0] for node in whole.graph.node if node.op_type == "Add"][1]
    first = Interpreter(networks.finish(Graph(whole), join))
    graph = Graph(whole)
    graph.replace(join, "pixels")
    *_, head = graph.nodes
    rest = Interpreter(networks.finish(graph, head.input[0]))

    with torch.no_grad():
        mean = first(torch.from_numpy(held_out.pixels[:16]), {})["logits"].mean((0, 2, 3), True)
    # The first slot starts as the model has it, and the others turned away from it.
    channels = mean.shape[1]
    binding = Binding(torch.cat([torch.eye(channels)[None], rotations(channels, channels)[1:]]) / 2)
    weights, bias = (torch.tensor(graph.value(name)) for name in head.input[1:])
    # As in fine-tuning, each weight moves in units of its own channel's.
    start = {name: x for name, x in rest.constants.items() if x.ndim == 4 and x.shape[1] > 1}
    start["heads"] = weights.repeat(K, 1)
    scales = {name: x.square().mean([*range(1, x.ndim)], True).sqrt() for name, x in start.items()}
    changes = {name: torch.zeros_like(x, requires_grad=True) for name, x in start.items()}
    adam = torch.optim.Adam([*changes.values(), binding.matrices])

    def network(pixels: Tensor) -> Tensor:
        trained = {name: x + changes[name] * scales[name] for name, x in start.items()}
        with torch.autocast("cpu"):
            with torch.no_grad():
                early = first(pixels, {})["logits"] - mean
            features = rest(binding(early) + mean, trained)["logits"]
        return (features.float() @ trained["heads"].T).view(-1, len(bias)) + bias

    random = np.random.default_rng(0)
    for step in range(steps + 1):
        if step % 100 == 0:
            print(f"after {32 * step} photos: {agreement(network, held_out):.1f}%", flush=True)
        pixels = altered(images.read(random.choice(training, 32))[0], random)
        exact = torch.from_numpy(model.run(pixels))
        adam.zero_grad()
        model.form.loss(network(torch.from_numpy(pixels)), exact, 1.0).backward()
        adam.param_groups[0]["lr"] = 0.002 * min((step + 1) / 20, 1 - step / steps)
        adam.step()


torch.manual_seed(0)
torch.set_num_threads(1)
{"fashion": fashion, "lite0": lite0}[sys.argv[1]](Path(sys.argv[2]))
