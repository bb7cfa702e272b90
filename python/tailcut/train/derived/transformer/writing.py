"""The quantised encoder, as a graph in the arithmetic of `exact.py`.

This graph is the definition, and `crates/kernels/src/transformer` knows it by its fingerprint.
Stored bundles depend on that, so a change here needs a second fingerprint and kernels for both.
"""

from collections.abc import Iterable

import onnx
from onnx import TensorProto, helper

from ...graphs import walk
from . import exact, merging
from .encoder import Encoder
from .exact import Block, Parameters

STEM, TILES, NORM, LAYER, MERGING = KINDS = [
    f"tailcut/{kind}" for kind in ("stem", "tiles", "norm", "layer", "merging")
]

MOST_PIXEL = 2047
MOST_HALF = 4095
"""Of a query or a key, so that a score fits 32 bits."""
MOST_SHARE = 4096

# A share is `(((u + a) * u + b) * u + c)^16`, where `u` is SHARPNESS times its score less the top
# score, and no less than FLOOR. That is `4095 * exp(score - top)`.
SHARPNESS, FLOOR = 0.03782448, -0.348
CUBIC = 2.251613, 2.77653, 1.681767


def write(encoder: Encoder, blocks: Iterable[tuple[str, Parameters]]) -> onnx.ModelProto:
    """`blocks` are the encoder's by kind, and then the head's by the tensor that each gives."""
    original = encoder.model
    graph = helper.make_graph([], "tailcut", original.graph.input[:1], original.graph.output)
    x, counts, in_head = graph.input[0].name, "", {}
    for number, (kind, parameters) in enumerate(blocks):
        b = Block(graph, f"tailcut/{'encoder' if kind in KINDS else 'head'}/{number}/", parameters)
        if kind == STEM:
            _stem(b, x)
        elif kind == TILES:
            counts = _tiles(b, x)
        elif kind == NORM:
            exact.norm(b, "norm", x)
        elif kind in (LAYER, MERGING):
            counts = _layer(b, x, counts, kind == MERGING)
        else:
            in_head[kind] = b
            continue
        x = b.end(b["output"])
    graph.node.append(helper.make_node("Identity", [x], [encoder.output]))
    for node in encoder.head:
        if node.output[0] in in_head:
            _in_head(b := in_head[node.output[0]], node)
            b.end(node.output[0])
        else:
            graph.node.append(node)
    read = {name for node in graph.node for inner in walk(node) for name in inner.input}
    for unread in [x for x in graph.initializer if x.name not in read]:
        graph.initializer.remove(unread)
    graph.initializer.extend(x for x in original.graph.initializer if x.name in read)
    domains = {node.domain for node in graph.node}
    opsets = [opset for opset in original.opset_import if opset.domain in domains]
    return helper.make_model(graph, ir_version=max(8, original.ir_version), opset_imports=opsets)


def _stem(b: Block, image: str) -> None:
    _embed(b, image, b["covered"], b["cuts"], b["rows"], b["places"])


def _tiles(b: Block, pixels: str) -> str:
    """A parity model's stem, for bytes in several sizes. It returns a count of 1 for each token."""
    image = b("Mul", b("Sub", exact.to_floats(b, pixels), b["means"]), b["gains"])
    grid = b("Div", b("Shape", pixels, start=2), b["side"])
    down, across = (b("Gather", grid, [axis]) for axis in (0, 1))
    channels, patches = b("Shape", pixels, start=1, end=2), b("Mul", down, across)
    cuts = b("Concat", [-1], channels, down, b["side"], across, b["side"], axis=0)
    tokens, start = (
        b("Add", patches, b("Gather", b["padding"], [1])),
        b("Gather", b["starts"], down),
    )
    places = b("Slice", b["places"], start, b("Add", start, tokens))
    b("Expand", 1.0, b("Concat", b("Shape", pixels, end=1), tokens, axis=0))
    counts = b.end(b["counts"])
    _embed(
        b, image, b("Mul", grid, b["side"]), cuts, b("Concat", [0], patches, [-1], axis=0), places
    )
    return counts


def _embed(b: Block, image: str, covered: str, cuts: str, rows: str, places: str) -> None:
    image = b("Slice", image, [0, 0], covered, [2, 3])
    pixels = exact.to_whole(b, b("Mul", image, b["gain"]), float(MOST_PIXEL))
    patches = b(
        "Reshape", b("Transpose", b("Reshape", pixels, cuts), perm=[0, 2, 4, 1, 3, 5]), rows
    )
    sums = exact.whole_product(b, b("Pad", patches, b["padding"]), b["weights"])
    b("Add", b("Mul", sums, b["scale"]), places)


def _layer(b: Block, x: str, counts: str, merges: bool) -> str:
    """A token that stands for several patches gets the attention of all. It returns the new
    `counts` of those, which only a parity model has."""

    def heads(name: str, most: str | float, order: list[int]) -> str:
        whole = exact.to_whole(b, exact.product(b, name, normed), most)
        return b("Transpose", b("Reshape", whole, b["heads"]), perm=order)

    def by(name: str, tokens: str) -> str:
        return exact.product(b, name, exact.rounded(b, name, tokens))

    normed = exact.rounded(b, "first", exact.norm(b, "first", x))
    query = b("Slice", heads("query", float(MOST_HALF), [0, 2, 1, 3]), [0], b["kept"], [2])
    key = heads("key", float(MOST_HALF), [0, 2, 3, 1])
    value = heads("value", b["most_value"], [0, 2, 1, 3])
    shares = b(
        "Cast", _shares(b, exact.whole_product(b, query, key), counts), to=TensorProto.DOUBLE
    )
    total = exact.to_floats(b, b("ReduceSum", shares, [-1]))
    mixed = exact.to_floats(b, b("MatMul", shares, b("Cast", value, to=TensorProto.DOUBLE)))
    attended = b("Mul", mixed, gains := b("Div", float(MOST_SHARE), total))
    attended = b("Reshape", b("Transpose", attended, perm=[0, 2, 1, 3]), [0, 0, -1])
    x = b("Add", b("Slice", x, [0], b["kept"], [1]), by("mix", b("Mul", attended, b["attended"])))
    if merges:
        x, counts = merging.merge(b, (x, counts), (shares, gains), normed)
    hidden = _activation(b, by("expand", exact.norm(b, "second", x)))
    b("Add", x, by("project", b("Mul", hidden, b["hidden"])))
    return counts


def _in_head(b: Block, node: onnx.NodeProto) -> None:
    x = b("Reshape", node.input[0], b["tokens"])
    if node.op_type == "LayerNormalization":
        x = exact.norm(b, "norm", x)
    elif node.op_type == "ReduceMean":
        x = b("Div", exact.add_up(b, x, 1), b["count"])
    else:
        x = exact.product(
            b, "linear", exact.rounded(b, "linear", b("Mul", b("Sub", x, b["mean"]), b["gain"]))
        )
    b("Reshape", x, b["shape"])


def _shares(b: Block, scores: str, counts: str) -> str:
    if counts:
        biases = b("Gather", b["biases"], b("Cast", counts, to=TensorProto.INT64))
        scores = b("Add", b("Mul", scores, b["heat"]), b("Unsqueeze", biases, [1, 2]))
    below = b("Sub", scores, b("ReduceMax", scores, [-1]))
    u = b("Max", below if counts else b("Mul", below, b["heat"]), FLOOR)
    x = b("Add", u, CUBIC[0])
    for term in CUBIC[1:]:
        x = b("Add", b("Mul", x, u), term)
    for _ in range(4):
        x = b("Mul", x, x)
    return b("Round", x)


def _activation(b: Block, x: str) -> str:
    size, root = b("Min", b("Abs", x), b["reach"]), b["term0"]
    for number in range(1, 5):
        root = b("Add", b("Mul", root, size), b[f"term{number}"])
    square = b("Mul", root, root)
    return b("Sub", b("Max", x, 0.0), b("Mul", b("Mul", square, square), size))
