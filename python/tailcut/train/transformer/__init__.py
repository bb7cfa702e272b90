"""Transformer encoders in int8, as a graph that `crates/kernels` can run with the same bits."""

import numpy as np
import onnx

from . import head, quantising, reading, writing

PHOTOS = 32
TOKENS = 8192
"""Larger images need fewer photos, since ranges and covariances are of tokens."""


def is_one(model: onnx.ModelProto) -> bool:
    """Whether it has attention of any kind, between norms."""
    operators = [node.op_type for node in model.graph.node]
    return operators.count("Softmax") > 1 or "Attention" in operators


def in_int8(model: onnx.ModelProto, images: np.ndarray) -> onnx.ModelProto:
    """`images` are as the model takes them, and show what each tensor holds. It raises `Cannot` if
    the model is no encoder of the kind that the kernels know."""
    probe = reading.probe_of(model, images[0])
    encoder = reading.read(probe)
    images = images[-max(8, TOKENS // len(encoder.stem.places)) :]
    blocks, tokens = quantising.quantise(encoder, images)
    return writing.write(encoder, [*blocks, *head.quantise(probe, encoder, tokens)])
