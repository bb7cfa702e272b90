"""Finding a transformer encoder's weights in an ONNX graph, however its exporter spelled them.

Only the norms, the softmaxes and the products are looked for. What lies between two of those is
measured, by running that part of the graph. So fused projections, layer scales and every spelling
of an activation read alike. A layer is accepted only if its weights reproduce the graph's output.
"""

from contextlib import suppress

import numpy as np
import onnx
from onnx import version_converter

from ...graphs import attributes, opset
from ..network import Cannot, simplified
from .encoder import Activation, Encoder, Layer, Norm, Stem, merged
from .probe import Probe

OPSET = 18
PANEL = 64
"""The kernels make so many channels together."""
HEADS = range(16, 129, 8)
PRODUCTS = {"MatMul", "Gemm"}
MOST_LEADING_TOKENS = 8


def probe_of(model: onnx.ModelProto, image: np.ndarray) -> Probe:
    if image.dtype != np.float32:
        raise Cannot("its input is not in floats")
    if opset(model) < OPSET:
        model = version_converter.convert_version(model, OPSET)
    return Probe(simplified(model), image[None])


def read(probe: Probe) -> Encoder:
    softmaxes = [node for node in probe.graph.nodes if node.op_type == "Softmax"]
    parts: list[Norm | Layer] = []
    first = last = ""
    for softmax in softmaxes:
        try:
            layer, before, after = _layer(probe, softmax)
            if parts and before != last:
                raise Cannot("something lies between two of its layers")
        except (Cannot, ValueError) as error:  # NumPy's, for shapes that no plain layer has.
            # A head may have attention of its own, and a last softmax.
            if len(parts) < max(1, len(softmaxes) - 2):
                raise Cannot(error) from None
            break
        parts.append(layer)
        first, last = first or before, after
    if not parts:
        raise Cannot("it has no attention")
    if is_norm(probe, node := next(probe.earlier(first))):
        parts, first = [norm(probe, node), *parts], node.input[0]
    outputs = [port.name for port in probe.model.graph.output]
    if (
        last not in outputs
        and len(nodes := list(probe.later(last))) == 1
        and is_norm(probe, *nodes)
    ):
        parts, last = [*parts, norm(probe, *nodes)], nodes[0].output[0]

    head = probe.between([last], outputs)
    if any(first in node.output or _reads_pixels(probe, node) for node in head):
        raise Cannot("its head reads more than the last layer")
    return Encoder(probe.model, _stem(probe, first), parts, last, _kept(probe, last, head), head)


def _reads_pixels(probe: Probe, node: onnx.NodeProto) -> bool:
    return probe.input in node.input and node.op_type != "Shape"


def _stem(probe: Probe, tokens: str) -> Stem:
    image = probe.values[probe.input]
    patches = probe.graph.value(probe.nearest(tokens, {"Conv"}, probe.earlier).input[1])
    if patches is None or patches.shape[1:] != (image.shape[1], *patches.shape[-1:] * 2):
        raise Cannot("it does not begin with square patches")
    stem = Stem(patches, probe.part(probe.input, [tokens])(np.zeros_like(image))[0][0])
    _confirm(stem(image), probe.values[tokens], "its first tokens")
    return stem


def _kept(probe: Probe, tokens: str, head: list[onnx.NodeProto]) -> int:
    """The fewest with which the head gives the same, and which leave it no use for the others."""
    rest, whole = (
        probe.part(tokens, [x.name for x in probe.model.graph.output]),
        probe.values[tokens],
    )
    is_measured = any(node.op_type == "Shape" and probe.input not in node.input for node in head)
    for count in range(1, min(whole.shape[1], 1 if is_measured else MOST_LEADING_TOKENS)):
        spoiled = np.concatenate([whole[:, :count], np.full_like(whole[:, count:], np.nan)], 1)
        with suppress(Exception):  # The runtime's, for a token that is not there.
            if all(
                all(map(np.array_equal, rest(whole), rest(x))) for x in (spoiled, whole[:, :count])
            ):
                return count
    return int(whole.shape[1])


def is_norm(probe: Probe, node: onnx.NodeProto) -> bool:
    """Of each token's channels, with fixed factors."""
    if node.op_type != "LayerNormalization" or len(node.output) > 1:
        return False
    shape, factors = probe.values[node.input[0]].shape, map(probe.graph.value, node.input[1:])
    is_of_channels = attributes(node).get("axis", -1) in (-1, len(shape) - 1)
    return is_of_channels and all(x is not None and x.shape == shape[-1:] for x in factors)


def _layer(probe: Probe, softmax: onnx.NodeProto) -> tuple[Layer, str, str]:
    """With the names of its input and its output."""
    shares, norms = softmax.output[0], {"LayerNormalization"}
    first, second = (probe.nearest(shares, norms, way) for way in (probe.earlier, probe.later))
    scoring, mixing = (probe.nearest(shares, PRODUCTS, way) for way in (probe.earlier, probe.later))
    expanding = probe.nearest(second.output[0], PRODUCTS, probe.later)
    projecting = probe.nearest(expanding.output[0], PRODUCTS, probe.later)
    before, between = first.input[0], second.input[0]
    mixed, _ = probe.branch(before)
    projected, after = probe.branch(between)
    queries = probe.values[scoring.input[0]]
    if queries.ndim != 4 or probe.values[before].ndim != 3:
        raise Cannot("its attention is not over one row of tokens")
    if (head := queries.shape[3]) not in HEADS:
        raise Cannot(f"its heads have {head} channels, and not a multiple of 8 from 16 to 128")

    query = probe.linear(first.output[0], scoring.input[0], merged)
    key = probe.linear(first.output[0], scoring.input[1], lambda x: merged(x.swapaxes(2, 3)))
    value = probe.linear(first.output[0], mixing.input[1], merged)
    raw, scaled = (probe.values[name] for name in (scoring.output[0], softmax.input[0]))
    mix = probe.linear(probe.nearest(mixing.output[0], PRODUCTS, probe.later).input[0], mixed)
    # An exporter may add the bias apart from the product.
    readers = list(probe.later(expanding.output[0]))
    has_bias = len(readers) == 1 and readers[0].op_type == "Add"
    expanded = (readers[0] if has_bias else expanding).output[0]
    layer = Layer(
        norm(probe, first),
        query.times(float(np.vdot(raw, scaled) / np.vdot(raw, raw))),
        key,
        value,
        mix,
        norm(probe, second),
        probe.linear(second.output[0], expanded),
        _activation(probe, expanded, projecting.input[0]),
        probe.linear(projecting.input[0], projected),
        head,
    )
    x = probe.values[before]
    if layer.query.bias.size != x.shape[2] or x.shape[2] % PANEL:
        raise Cannot(f"its tokens and its attention do not have one width that {PANEL} divides")
    _confirm(layer.run(x)["output"] - x, probe.values[after] - x, "a layer")
    return layer, before, after


def norm(probe: Probe, node: onnx.NodeProto) -> Norm:
    scale, shift = map(probe.graph.value, [*node.input, ""][1:3])
    if scale is None:
        raise Cannot("a norm has no fixed scale")
    return Norm(scale, 0 * scale if shift is None else shift, attributes(node).get("epsilon", 1e-5))


def _activation(probe: Probe, source: str, target: str) -> Activation:
    sizes = np.linspace(0.01, 16, 1600)
    given = np.resize(np.float32(-sizes), probe.values[source].shape)
    dips = -probe.part(source, [target])(given)[0].ravel()[: len(sizes)]
    count = max(8, np.flatnonzero(dips > 2e-4).max(initial=0))
    sizes, roots = sizes[:count], (dips[:count].clip(0) / sizes[:count]) ** 0.25
    # The weights make it fit the activation itself, and not the fourth root.
    fitted = np.polyfit(sizes, roots, 4, w=sizes * roots**3 + 1e-3)
    return Activation(float(sizes[-1]), fitted.astype(np.float32))


def _confirm(ours: np.ndarray, theirs: np.ndarray, what: str) -> None:
    is_close = np.linalg.norm(ours - theirs) <= 0.01 * np.linalg.norm(theirs)
    if not is_close:
        raise Cannot(f"{what} cannot be read as a plain transformer's")
