"""Static int8. Every scale is fixed here, so no member's pixels can affect another's scores."""

import logging
import math
import os
import tempfile
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from importlib.util import find_spec
from itertools import takewhile
from pathlib import Path
from unittest import mock

import numpy as np
import onnx
import onnxruntime
from onnxruntime.quantization import CalibrationDataReader, QuantType, quantize_static

from ..forms import Form
from ..graphs import Graph, attributes, walk
from ..held_out import Sample
from ..job import Job
from .equalising import equalised
from .layers import PRODUCTS, Layer
from .network import NORMALISED, Cannot, finish, run
from .rounding import round_again

PHOTOS = 128
NARROW = 32

_BETWEEN = {"Relu", "Clip", "Add", "Concat", "MaxPool", "AveragePool", "GlobalAveragePool"}
_BETWEEN |= {"Reshape", "Flatten", "Transpose"}
_GATES = {"Sigmoid", "Mul", "LeakyRelu"}


def is_quantised(network: onnx.ModelProto) -> bool:
    operators = {inner.op_type for node in network.graph.node for inner in walk(node)}
    return any("Quantize" in name or name.startswith("QLinear") for name in operators)


def in_floats(network: onnx.ModelProto) -> onnx.ModelProto:
    """Undoes static quantisation in the QDQ form, so that the weights can be fine-tuned."""
    graph = Graph(network)
    for node in [node for node in graph.nodes if node.op_type == "DequantizeLinear"]:
        values, scale, zero = (graph.value(name) for name in [*node.input, ""][:3])
        rounding = graph.maker(node.input[0])
        if scale is None or zero is None:
            continue
        if values is not None:
            shape = np.where(np.arange(values.ndim) == attributes(node).get("axis", 1), -1, 1)
            scale, zero = (x.reshape(shape) if x.size > 1 else x for x in (scale, zero))
            source = graph.constant((np.float32(values) - np.float32(zero)) * scale)
        elif rounding and rounding.op_type == "QuantizeLinear":
            source, limits = rounding.input[0], np.iinfo(zero.dtype)
            # A quantiser drops a ReLU, and leaves its work to the range.
            if zero.max() == limits.min and graph.maker(source).op_type in {*PRODUCTS, "Add"}:
                top = np.float32(scale.item() * (limits.max - limits.min))
                source = graph.add("Clip", source, np.float32(0), top)
        else:
            continue
        graph.replace(node.output[0], source)
        node.CopyFrom(onnx.helper.make_node("Identity", [source], node.output))
    return finish(graph)


def recipes(network: onnx.ModelProto) -> list[set[str]]:
    """The sets of operators that are worth quantising. More is faster, and may be less exact."""
    operators = {node.op_type for node in network.graph.node}
    if operators & {"Softmax", "LayerNormalization"}:
        # Among norms a convolution reads a stream with huge peaks, and errs the most.
        return [
            PRODUCTS - {"Conv"}
            if _weights(network, "Conv") < _weights(network, "MatMul") / 6
            else PRODUCTS
        ]
    return [PRODUCTS | _BETWEEN] + [PRODUCTS | _BETWEEN | _GATES] * ("Sigmoid" in operators)


def _weights(network: onnx.ModelProto, operator: str) -> int:
    names = {node.input[1] for node in network.graph.node if node.op_type == operator}
    return sum(math.prod(x.dims) for x in network.graph.initializer if x.name in names)


def photos(job: Job) -> np.ndarray:
    """To quantise on."""
    usual, _ = job.images.read(np.random.default_rng(job.seed).permutation(job.training)[:PHOTOS])
    return with_rare_classes(usual, job.held_out, job.model.form)


def with_rare_classes(usual: np.ndarray, held_out: Sample, form: Form) -> np.ndarray:
    """Ranges that had not seen a rare class would clip what marks it."""
    return np.concatenate([held_out.rarest(form, PHOTOS // 8), usual])


def quantised(
    network: onnx.ModelProto, operators: set[str], tiles: Sequence[np.ndarray], threads: int
) -> onnx.ModelProto:
    """`tiles` show what each tensor holds."""

    def each(function: Callable, items: Iterable) -> list:
        with ThreadPoolExecutor(threads) as pool:
            return list(pool.map(function, items))

    even = equalised(network, tiles, each)
    before, after = (run(x, np.stack(tiles[:2])) for x in (network, even))
    if np.allclose(before, after, 0, 1e-3 * np.ptp(before)):
        network = even
    if has_pytorch := find_spec("torch"):
        from .amplifying import amplified
        from .clipping import narrow_ranges
        from .splitting import split

        network = amplified(network, tiles, each, threads)
    graph = Graph(network)
    if skipped := _narrow_first_layers(graph):
        _take_in_scale(graph)
    elif "Conv" in operators:
        _read_patches(graph)
        _fourth_channel(graph)
    network = finish(graph)
    if has_pytorch and "Conv" in operators:
        network = split(network, skipped, tiles, each)
    for number, node in enumerate(network.graph.node):
        node.name = f"node/{number}"
    # What comes before the first product only normalises pixels, which are 8 bits already.
    products = [n for n, x in enumerate(network.graph.node) if x.op_type in PRODUCTS]
    first = products[skipped] if products else 0

    with tempfile.TemporaryDirectory() as folder, _quiet(), _on_few_threads():
        path = Path(folder, "network.onnx")
        onnx.save(network, path)
        quantize_static(
            path,
            path,
            _Tiles(tiles),
            op_types_to_quantize=list(operators),
            nodes_to_exclude=[
                node.name for node in [*network.graph.node[:first], *_clamps(network)]
            ],
            per_channel=True,
            # A server without VNNI adds pairs of products in 16 bits, so weights get only 7.
            reduce_range=True,
            activation_type=QuantType.QUInt8,
            weight_type=QuantType.QInt8,
            extra_options={
                "MatMulConstBOnly": True,
                # Where floats follow anyway, rounding a product only costs time and exactness.
                "OpTypesToExcludeOutputQuantization": ["MatMul"] * (operators <= PRODUCTS),
            },
        )
        graph = Graph(onnx.load(path))
    if has_pytorch:
        with suppress(Cannot):
            narrow_ranges(graph, network, tiles, threads)
    round_again(graph, network, tiles, 63, each)
    return finish(graph, _clipped_as(Graph(network), "logits", graph, _unrounded(graph, "logits")))


def _clamps(network: onnx.ModelProto) -> Iterator[onnx.NodeProto]:
    """The Clips that leave out 0. No rounding can do their work, since its range always has 0."""
    graph = Graph(network)
    for node in (node for node in network.graph.node if node.op_type == "Clip"):
        low, high = map(graph.value, [*node.input, "", ""][1:3])
        if (low is not None and low > 0) or (high is not None and high < 0):
            yield node


def _narrow_first_layers(graph: Graph) -> int:
    """How many to leave in floats. On so few channels int8 is no quicker, and errs the most."""
    layers = [Layer.of(graph, node) for node in graph.nodes if node.op_type in PRODUCTS]
    convolutions = takewhile(lambda x: x and x.node.op_type == "Conv", layers[:4])
    return next((n for n, layer in enumerate(convolutions) if layer.shape[0] > NARROW), 0)


def _take_in_scale(graph: Graph) -> None:
    """The first layer divides by `std` in its weights, which saves a pass over the pixels."""
    first = next(node for node in graph.nodes if node.op_type == "Conv")
    if first.input[0] == NORMALISED and attributes(first).get("group", 1) == 1:
        centred, scale = graph.maker(NORMALISED).input
        first.input[:2] = centred, graph.constant(graph.value(first.input[1]) * graph.value(scale))


def _read_patches(graph: Graph) -> None:
    """A stem treats all colours alike, so its first layer can read their bytes as they are."""
    scaling = graph.maker(NORMALISED)
    if scaling and (scale := graph.value(scaling.input[1])).ndim == 0:
        centring = graph.maker(scaling.input[0])
        patches, grey = graph.maker(centring.input[0]).input[0], graph.value(centring.input[1])
        graph.replace(NORMALISED, graph.add("DequantizeLinear", patches, scale, np.uint8(grey)))


def _fourth_channel(graph: Graph) -> None:
    """ONNX Runtime's fast int8 convolution takes channels in fours. A blank one saves a tenth of a
    mobile network's whole time."""
    first = next((node for node in graph.nodes if node.op_type == "Conv"), None)
    weights = graph.value(first.input[1]) if first else None
    if weights is None or weights.shape[1:2] != (3,) or attributes(first).get("group", 1) != 1:
        return
    one_more, fourth = [0, 0, 0, 0, 0, 1, 0, 0], np.zeros_like(weights[:, :1])
    if first.input[0] == NORMALISED:
        # The layer now reads pixels as they are, less one mean for all channels. The fourth is
        # constant within the image and 0 in the padding, so it can make up the difference.
        scaling = graph.maker(NORMALISED)
        mean, scale = (graph.value(x.input[1]) for x in (graph.maker(scaling.input[0]), scaling))
        weights, zero = weights * scale, int(mean.mean().round().clip(0, 255))
        fill = 255 if zero < 128 else 0
        fourth = (weights * (zero - mean)).sum(1, keepdims=True) / (fill - zero)
        padded = graph.add("Pad", "pixels", one_more, np.uint8(fill))
        first.input[0] = graph.add("DequantizeLinear", padded, np.float32(1), np.uint8(zero))
    else:
        first.input[0] = graph.add("Pad", first.input[0], one_more)
    first.input[1] = graph.constant(np.concatenate([weights, fourth], 1))


def _unrounded(graph: Graph, logits: str) -> str:
    """The logits as they were before being rounded to 256 steps, which makes ties at the top."""
    node = graph.maker(logits)
    if node.op_type == "DequantizeLinear":
        return _unrounded(graph, graph.maker(node.input[0]).input[0])
    if node.op_type in ("Reshape", "Flatten", "Identity"):
        node.input[0] = _unrounded(graph, node.input[0])
    return logits


def _clipped_as(floats: Graph, source: str, graph: Graph, logits: str) -> str:
    """The quantiser drops a last ReLU or Clip, and leaves its work to the rounding that we drop."""
    node = floats.maker(source)
    if node is None or node.op_type not in ("Relu", "Clip", "Reshape", "Flatten", "Identity"):
        return logits
    logits = _clipped_as(floats, node.input[0], graph, logits)
    if node.op_type == "Clip":
        for operator, name in zip(("Max", "Min"), node.input[1:], strict=False):
            if (bound := floats.value(name)) is not None:
                logits = graph.add(operator, logits, bound)
    return graph.add("Relu", logits) if node.op_type == "Relu" else logits


class _Tiles(CalibrationDataReader):
    def __init__(self, tiles: Sequence[np.ndarray]):
        self._feeds = ({"pixels": tile[None]} for tile in tiles)

    def get_next(self) -> dict | None:
        return next(self._feeds, None)


@contextmanager
def _quiet() -> Iterator[None]:
    """The quantiser advises, through the root logger, steps that we have taken our own way."""
    logging.disable(logging.WARNING)
    try:
        yield
    finally:
        logging.disable(logging.NOTSET)


@contextmanager
def _on_few_threads() -> Iterator[None]:
    """The quantiser takes no options for its session, which would spin on every core of the
    machine, even those that this process may not use."""
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = min(4, len(os.sched_getaffinity(0)))
    options.add_session_config_entry("session.intra_op.allow_spinning", "0")
    with mock.patch.object(onnxruntime, "SessionOptions", lambda: options):
        yield
