"""Which of a head's nodes take the exact form, so that every processor gives the same outputs."""

from collections.abc import Iterator

import numpy as np
import onnx

from ...graphs import attributes
from . import quantising, reading
from .encoder import Encoder
from .exact import Parameters
from .probe import Probe

EXACT = {"Add", "Concat", "Div", "Flatten", "Gather", "Identity", "Mul", "ReduceMax", "Relu"}
EXACT |= {"Reshape", "Slice", "Split", "Squeeze", "Sub", "Transpose", "Unsqueeze"}


def quantise(
    probe: Probe, encoder: Encoder, tokens: np.ndarray
) -> Iterator[tuple[str, Parameters]]:
    """By the tensor that each node gives. `tokens` are the encoder's output for some images.

    A rounding would turn the last bit of an inexact operator into a step, so all that follows one,
    such as the softmax of an attention pool, stays in floats.
    """
    exact = {encoder.output}
    for node in encoder.head:
        if exact.isdisjoint(node.input):
            continue
        source = node.input[0]
        if source in exact and _has_exact_form(probe, node):
            given = _values(probe, encoder, source, tokens[:, : encoder.kept])
            yield node.output[0], _parameters(probe, node, given)
            exact.update(node.output)
        elif node.op_type in EXACT and all(
            x in exact or x in probe.graph.constants for x in node.input
        ):
            exact.update(node.output)


def _values(probe: Probe, encoder: Encoder, name: str, tokens: np.ndarray) -> np.ndarray:
    if name == encoder.output:
        return tokens
    part = probe.part(encoder.output, [name])
    return np.concatenate([part(x[None])[0] for x in tokens])


def _has_exact_form(probe: Probe, node: onnx.NodeProto) -> bool:
    shape = probe.values[node.input[0]].shape
    rest = [x for x in map(probe.graph.value, node.input[1:]) if x is not None]
    if len(shape) < 2 or shape[0] != 1 or shape[-1] % reading.PANEL or node.input[1 + len(rest) :]:
        return False
    if node.op_type == "ReduceMean":
        return len(shape) == 3 and np.ravel(rest).tolist() in ([1], [-2])
    if node.op_type in reading.PRODUCTS:
        return np.ndim(rest[0]) == 2 and not attributes(node).get("transA")
    return reading.is_norm(probe, node)


def _parameters(probe: Probe, node: onnx.NodeProto, given: np.ndarray) -> Parameters:
    source, target, width = node.input[0], node.output[0], given.shape[-1]
    sides = list(probe.values[target].shape[1:])
    if node.op_type == "ReduceMean":
        found = {"count": np.asarray(given.shape[1], np.float32)}
    else:
        # It may now have fewer tokens.
        sides[:-1] = given.shape[1:-1]
        if node.op_type == "LayerNormalization":
            found = quantising.norm("norm", reading.norm(probe, node))
        else:
            found = quantising.centred(probe.linear(source, target), given.reshape(-1, width))
    return found | {"tokens": np.array([0, -1, width]), "shape": np.array([0, *sides])}
