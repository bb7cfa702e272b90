"""A training run, start to finish."""

import sys
from pathlib import Path

import numpy as np
import torch

from . import bundle
from .codes import CODES
from .groups import Groups
from .images import Images
from .model import Model
from .optimiser import Optimiser

LAYERS = [(16, 2), (32, 2), (64, 2), (64, 1)]


def train(
    model, data, out, *, code, k, mean, std, name, version, labels, steps, threads, seed
) -> None:
    torch.set_num_threads(threads)
    torch.set_flush_denormal(True)
    torch.manual_seed(seed)
    model = Model(Path(model), mean, std)
    images = Images(Path(data), model.image_shape)
    order = np.random.default_rng(0).permutation(len(images))
    held_out, rest = np.split(order, [min(4000, len(order) // 10) // k * k])

    code = CODES[code](model, k, LAYERS)
    optimiser = Optimiser(code)
    stream = Groups(model, images, rest, k, seed).stream(0, threads)
    for step, batch in zip(range(steps), stream, strict=False):
        optimiser.step(code.loss(*batch), step / steps)
        if step % 500 == 0:
            print(f"step {step} of {steps}", file=sys.stderr)

    pixels, _ = images.read(held_out)
    exact = torch.from_numpy(model.run(pixels)).unflatten(0, (-1, k))
    present = torch.ones(exact.shape[:2])
    with torch.no_grad():
        parity = code.eval().encode(torch.from_numpy(pixels).unflatten(0, (-1, k)), present)
        rebuilt = code.decode(code(parity, present), exact, present)
    agreement = round((rebuilt.argmax(-1) == exact.argmax(-1)).float().mean().item(), 4)
    measured = {"base_top1": None, "agreement": agreement}
    bundle.write(Path(out), name or model.path.stem, version, labels, model, code, measured)
    print(f"wrote {out}: agreement {agreement:.1%} on held-out images", file=sys.stderr)
