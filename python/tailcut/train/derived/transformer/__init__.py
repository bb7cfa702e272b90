"""Transformer encoders in int8, as a graph that `crates/kernels` can run with the same bits."""

from dataclasses import dataclass

import numpy as np
import onnx

from ...model import Model
from . import head, parity, quantising, reading, writing
from .encoder import Encoder
from .exact import Parameters

PHOTOS = 32
TOKENS = 8192
"""Larger images need fewer photos, since ranges and covariances are of tokens."""


def is_one(model: onnx.ModelProto) -> bool:
    """Whether it has attention of any kind, between norms."""
    operators = [node.op_type for node in model.graph.node]
    return operators.count("Softmax") > 1 or "Attention" in operators


@dataclass
class Quantised:
    encoder: Encoder
    blocks: list[tuple[str, Parameters]]

    def model(self) -> onnx.ModelProto:
        return writing.write(self.encoder, self.blocks)

    def network(self, model: Model) -> onnx.ModelProto | None:
        """For a parity model, if the head allows tokens to merge."""
        is_possible = parity.is_possible(self.encoder, model)
        return parity.network(self.encoder, self.blocks, model) if is_possible else None


def in_int8(model: onnx.ModelProto, images: np.ndarray) -> Quantised:
    """`images` are as the model takes them, and show what each tensor holds. It raises `Cannot` if
    the model is no encoder of the kind that the kernels know."""
    probe = reading.probe_of(model, images[0])
    encoder = reading.read(probe)
    images = images[-max(8, TOKENS // len(encoder.stem.places)) :]
    blocks, tokens = quantising.quantise(encoder, images)
    return Quantised(encoder, [*blocks, *head.quantise(probe, encoder, tokens)])
