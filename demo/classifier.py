"""Trains a classifier for tailcut to serve. A user would bring their own, as an ONNX file."""

import argparse
from pathlib import Path

import numpy as np
import torch
import torch.nn.functional as F

from tailcut.train.images import Images
from tailcut.train.scratch.groups import augment
from tailcut.train.scratch.networks import Classifier, to_onnx
from tailcut.train.scratch.optimiser import Optimiser

BATCH = 128
TASKS = {
    "fashion": ((1, 28, 28), [(16, 2), (32, 2), (64, 2), (64, 1)]),
    "cifar": (
        (3, 32, 32),
        [(16, 1), (32, 2), (32, 1), (64, 2), (64, 1), (64, 1), (128, 2), (128, 1)],
    ),
}

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("task", choices=TASKS)
parser.add_argument("--data", type=Path, required=True)
parser.add_argument("--out", type=Path, required=True)
parser.add_argument("--steps", type=int, default=8000)
parser.add_argument("--seed", type=int, default=0)
args = parser.parse_args()

torch.set_num_threads(4)
torch.set_flush_denormal(True)
torch.manual_seed(args.seed)
random = np.random.default_rng(args.seed)

shape, layers = TASKS[args.task]
images = Images(args.data, shape)
network = Classifier(shape, layers, classes=10).to(memory_format=torch.channels_last)
optimiser = Optimiser(network, adam_rate=3e-3, muon_rate=0.04)
for step in range(args.steps):
    pixels, indices = images.read(random.integers(len(images), size=BATCH))
    scores = network(torch.from_numpy(augment(pixels, random)))
    loss = F.cross_entropy(scores, torch.from_numpy(images.labels[indices]))
    optimiser.step(loss, step / args.steps)
args.out.write_bytes(to_onnx(network, {"image": pixels}, "scores"))
