"""Measuring what parts of a graph compute, by running them."""

from collections.abc import Callable, Iterable, Iterator, Sequence

import numpy as np
import onnx
from onnx import helper

from ...graphs import Graph
from ...model import open_session
from ..network import Cannot
from .encoder import Linear

Way = Callable[[str], Iterator[onnx.NodeProto]]


class Probe:
    """Runs parts of a graph, on tensors of the shapes that one image gives."""

    def __init__(self, model: onnx.ModelProto, image: np.ndarray):
        self.model, self.graph, self.input = model, Graph(model), model.graph.input[0].name
        self._makers = {name: node for node in self.graph.nodes for name in node.output}
        self._fixed: dict[str, np.ndarray] = {}
        self.values = {self.input: image}
        names = [name for name in self._makers if name]
        self.values |= zip(names, self.part(self.input, names)(image), strict=True)
        shapes = [node.output[0] for node in self.graph.nodes if node.op_type == "Shape"]
        self._fixed = {name: self.values[name] for name in shapes}

    def earlier(self, name: str) -> Iterator[onnx.NodeProto]:
        return (self._makers[x] for x in [name] if x in self._makers and x not in self._fixed)

    def later(self, name: str) -> Iterator[onnx.NodeProto]:
        return (x for x in self.graph.nodes if name in x.input and x.op_type != "Shape")

    def nearest(self, name: str, kinds: set[str], way: Way) -> onnx.NodeProto:
        names = [name]
        for name in names:
            for node in way(name):
                if node.op_type in kinds:
                    return node
                further = node.output if name in node.input else node.input
                names += [x for x in further if x not in names]
        raise Cannot(f"a layer has no {min(kinds)}")

    def branch(self, stream: str) -> tuple[str, str]:
        """What is added to the residual stream, and the sum."""
        for node in self.later(stream):
            if node.op_type == "Add":
                return node.input[node.input[0] == stream], node.output[0]
        raise Cannot("its norms do not come before their layers")

    def between(self, sources: Iterable[str], targets: Iterable[str]) -> list[onnx.NodeProto]:
        """The nodes that give the targets, in order."""
        read, nodes, sources = set(targets), [], set(sources)
        for node in reversed(self.graph.nodes):
            if read.intersection(node.output) - sources:
                nodes.append(node)
                read.update(node.input)
        return nodes[::-1]

    def part(self, source: str, targets: Sequence[str]) -> Callable[[np.ndarray], list[np.ndarray]]:
        nodes = self.between([source, *self._fixed], targets)
        read = {name for node in nodes for name in node.input}
        if self.input in read - {source}:
            raise Cannot("a part of a layer reads more than one tensor")
        constants = [self.graph.constants[x] for x in read if x in self.graph.constants]
        constants += [onnx.numpy_helper.from_array(x, name) for name, x in self._fixed.items()]
        port = helper.make_tensor_value_info(source, onnx.TensorProto.FLOAT, None)
        outputs = [helper.make_empty_tensor_value_info(name) for name in targets]
        part = helper.make_model(
            helper.make_graph(nodes, "part", [port], outputs, constants),
            ir_version=self.model.ir_version,
            opset_imports=self.model.opset_import,
        )
        session = open_session(part.SerializeToString(), optimise=False)
        return lambda x: session.run(None, {source: x})

    def linear(
        self, source: str, target: str, to_rows: Callable[[np.ndarray], np.ndarray] = np.asarray
    ) -> Linear:
        """Each token carries one large input. Division by a power of two loses nothing."""
        part, shape, large = self.part(source, [target]), self.values[source].shape, 2.0**16
        width = shape[-1]
        tokens = self.values[source].size // width
        runs = width // tokens + 1
        inputs = large * np.eye(runs * tokens, width, dtype=np.float32).reshape(runs, *shape)
        rows = np.concatenate([to_rows(part(x)[0]).reshape(tokens, -1) for x in inputs])
        return Linear((rows[:width] - rows[width]) / large, rows[width])
