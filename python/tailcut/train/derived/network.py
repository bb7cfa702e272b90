"""The user's graph as a *network*: `pixels` in, UINT8 [M, C, h, w], and `logits` out."""

import math
import tempfile
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import onnx
import onnxruntime as ort
from onnx import TensorProto, version_converter

from ..cost import trace
from ..graphs import OPSET, Graph, attributes, opset
from ..model import Model, open_session

NORMALISED = "tailcut/normalised"
"""The name of `(pixels - mean) * scale`, in a network that takes floats."""

CACHED_VALUES = 1 << 18
"""If a whole image's map has this many, a group's tiles' maps about fit in a core's own cache."""


class Cannot(Exception):
    """A step that this graph does not allow. The run goes on without it, and says why."""

    def __init__(self, problem: object):
        super().__init__(str(problem).strip().splitlines()[0][:200])


def finish(graph: Graph, logits: str = "logits") -> onnx.ModelProto:
    return graph.finish(("pixels", ["M", "C", "h", "w"]), (logits, "logits", ["M", "classes"]))


def opened(proto: onnx.ModelProto, model: Model) -> tuple[Graph, str, str]:
    """A graph with the model's ports, and the names of its image and its logits."""
    if opset(proto) < OPSET:
        proto = version_converter.convert_version(proto, OPSET)
    graph = Graph(proto)
    for name in ("pixels", "logits", "parity"):
        graph.rename(name, f"theirs/{name}")
    image, scores = (
        f"theirs/{name}" if name in ("pixels", "logits", "parity") else name
        for name in (model.input_name, model.output_name)
    )
    return graph, image, _logits(graph, model, scores)


def from_model(model: Model) -> onnx.ModelProto:
    graph, image, logits = opened(onnx.load_from_string(model.bytes), model)
    tensor = "pixels"
    if model.datatype == "FP32":
        mean, std = (np.float32(x).reshape(1, -1, 1, 1) for x in (model.mean, model.std))
        centred = graph.add("Sub", graph.add("Cast", tensor, to=TensorProto.FLOAT), mean)
        tensor = graph.add("Mul", centred, 1 / std)
        graph.rename(tensor, tensor := NORMALISED)
    if model.layout == "HWC":
        tensor = graph.add("Transpose", tensor, perm=[0, 2, 3, 1])
    graph.replace(image, tensor)
    return finish(Graph(simplified(finish(graph, logits))))


def _logits(graph: Graph, model: Model, scores: str) -> str:
    """Before the activation, if the graph ends in one, since int8 has too few steps for shares."""
    if model.form.is_logits:
        return scores
    last = graph.maker(scores)
    while last.op_type in ("Identity", "QuantizeLinear", "DequantizeLinear"):
        last = graph.maker(last.input[0])
    if last.op_type == model.form.activation:
        return graph.add("Reshape", last.input[0], [-1, model.classes])

    def log(shares: str) -> str:
        return graph.add("Log", graph.add("Max", shares, np.float32(1e-12)))

    if not model.form.is_tags:
        return log(scores)
    return graph.add("Sub", log(scores), log(graph.add("Sub", np.float32(1), scores)))


def simplified(network: onnx.ModelProto) -> onnx.ModelProto:
    """With constants, padding and batch norm folded in. Only standard operators result."""
    with tempfile.TemporaryDirectory() as folder:
        options = ort.SessionOptions()
        options.intra_op_num_threads, options.log_severity_level = 1, 4
        options.graph_optimization_level = ort.GraphOptimizationLevel.ORT_ENABLE_BASIC
        options.optimized_model_filepath = str(Path(folder, "network.onnx"))
        ort.InferenceSession(network.SerializeToString(), options, ["CPUExecutionProvider"])
        return onnx.load(options.optimized_model_filepath)


def first_stride(network: onnx.ModelProto) -> int:
    convolutions = (attributes(node) for node in network.graph.node if node.op_type == "Conv")
    return next(convolutions, {}).get("strides", [1])[0]


def run(network: onnx.ModelProto, pixels: np.ndarray) -> np.ndarray:
    """One image at a time."""
    session = open_session(network.SerializeToString())
    return np.concatenate([session.run(None, {"pixels": x[None]})[0] for x in pixels])


def takes_batches(network: onnx.ModelProto, pixels: np.ndarray) -> bool:
    """Whether it runs on several images at once, with none affecting another."""
    try:
        [together] = open_session(network.SerializeToString()).run(None, {"pixels": pixels})
    except Exception:
        return False
    alone = run(network, pixels)
    return together.shape == alone.shape and np.allclose(together, alone, 0, 1e-4 * np.ptp(alone))


def up_to(network: onnx.ModelProto, tensor: str, rank: int = 4) -> onnx.ModelProto:
    """Its first layers, which give `tensor` as `maps`."""
    sides = [f"side {axis}" for axis in range(rank)]
    return Graph(network).finish(("pixels", ["M", "C", "h", "w"]), (tensor, "maps", sides))


def _after_pixels(network: onnx.ModelProto) -> Iterator[onnx.NodeProto]:
    """The nodes that depend on the image, and do not just prepare weights."""
    reached = {"pixels"}
    for node in network.graph.node:
        if not reached.isdisjoint(node.input):
            reached.update(node.output)
            yield node


def joints(network: onnx.ModelProto) -> list[str]:
    """The tensors that are all that the later layers need of the image, in order."""
    nodes, live, found = list(_after_pixels(network)), {"pixels"}, []
    last_read = {name: number for number, node in enumerate(nodes) for name in node.input}
    for number, node in enumerate(nodes):
        live = {name for name in (*live, *node.output) if last_read.get(name, 0) > number}
        if live == {node.output[0]}:
            found.append(node.output[0])
    return found


def one_by_one(network: onnx.ModelProto) -> onnx.ModelProto:
    """Loops over the members, for a network that does not take batches."""
    graph = Graph(network)
    return finish(graph, _each_member(graph, network))


def large_maps_one_by_one(network: onnx.ModelProto, image: np.ndarray) -> onnx.ModelProto:
    """Loops over the members in the first layers of a network, and batches the rest.

    A whole group's first maps spill into the cache that all cores share, where a busy machine is
    slow. Later the maps are small and the weights large, and a batch reads those only once.
    """
    shapes, nodes = trace(network, {"pixels": image[None]}), network.graph.node
    # A cut anywhere else would part operators that the runtime fuses.
    rounded = {node.output[0] for node in nodes if node.op_type == "QuantizeLinear"}
    places = set(joints(network)) & (rounded or {x.input[0] for x in nodes if x.op_type == "Conv"})
    cut, is_due = None, False
    for node in _after_pixels(network):
        if any(math.prod(shapes.get(name, ())) > CACHED_VALUES for name in node.output):
            cut, is_due = None, True
        elif is_due and node.output[0] in places:
            cut, is_due = node.output[0], False
    if cut is None:
        return network

    first_layers = up_to(network, cut, len(shapes[cut]))
    if rounded:
        first_layers.graph.output[0].type.tensor_type.elem_type = TensorProto.UINT8
    graph = Graph(network)
    graph.replace(cut, _each_member(graph, first_layers))
    return finish(graph)


def _each_member(graph: Graph, network: onnx.ModelProto) -> str:
    body = onnx.compose.add_prefix_graph(network.graph, "member/")
    rows = graph.add("Scan", graph.add("Unsqueeze", "pixels", [1]), body=body, num_scan_inputs=1)
    return graph.add("Squeeze", rows, [1])


def softened(
    network: onnx.ModelProto, by_height: dict[int, tuple[float, float]]
) -> onnx.ModelProto:
    """Divides the logits by the temperature for the tiles' height, and then adds its shift."""
    graph = Graph(network)
    table = [by_height.get(height, (1, 0)) for height in range(max(by_height) + 2)]
    temperatures, shifts = np.float32(table).T
    logits = graph.add("Div", "logits", _by_height(graph, temperatures))
    if shifts.any():
        logits = graph.add("Add", logits, _by_height(graph, shifts))
    return finish(graph, logits)


def _by_height(graph: Graph, table: np.ndarray) -> str:
    """The last entry serves all greater heights."""
    height = graph.add("Min", graph.add("Shape", "pixels", start=2, end=3), [len(table) - 1])
    return graph.add("Gather", table, height)
