"""Editing ONNX graphs."""

from collections.abc import Iterator, Sequence
from itertools import count
from secrets import token_hex

import numpy as np
import onnx
from numpy.typing import ArrayLike
from onnx import TensorProto, helper, numpy_helper

OPSET = 17
"""The oldest that the nodes we add are written for."""

_names = map(f"tailcut/{token_hex(3)}/{{}}".format, count())
"""No name is used twice, since one graph may be put inside another, even in a later run."""

Sides = Sequence[int | str]


class Graph:
    """A copy of a model's graph. Add nodes in any order: `finish` sorts them and drops the dead."""

    def __init__(self, model: onnx.ModelProto):
        self._model = onnx.ModelProto()
        self._model.CopyFrom(model)
        self.nodes = list(self._model.graph.node)
        self.constants = {tensor.name: tensor for tensor in self._model.graph.initializer}

    def add(self, operator: str, *inputs: str | ArrayLike, **attributes) -> str:
        """Adds a node and returns its output. An input is a tensor's name, or a constant."""
        names = [x if isinstance(x, str) else self.constant(x) for x in inputs]
        output = next(_names)
        self.nodes.append(helper.make_node(operator, names, [output], output, **attributes))
        return output

    def concat(self, *parts: str | ArrayLike, axis: int = 0) -> str:
        return self.add("Concat", *parts, axis=axis)

    def constant(self, value: ArrayLike) -> str:
        name = next(_names)
        self.constants[name] = numpy_helper.from_array(np.asarray(value), name)
        return name

    def value(self, name: str) -> np.ndarray | None:
        return numpy_helper.to_array(self.constants[name]) if name in self.constants else None

    def maker(self, name: str) -> onnx.NodeProto | None:
        return next((node for node in self.nodes if name in node.output), None)

    def replace(self, name: str, source: str) -> None:
        """Whatever reads the input `name` gets `source` in its place."""
        for node in self.nodes:
            for inner in walk(node):
                inner.input[:] = [source if x == name else x for x in inner.input]

    def finish(
        self,
        input: tuple[str, Sides],
        output: tuple[str, str, Sides],
        input_type: int = TensorProto.UINT8,
    ) -> onnx.ModelProto:
        """The model from `input` to `output`, which is a tensor, its new name and its shape."""
        source, name, shape = output
        if source != name:
            self.rename(name, next(_names))
            self.rename(source, name)
        nodes, read = self._needed_for(name)
        graph = helper.make_graph(
            nodes,
            "tailcut",
            [helper.make_tensor_value_info(input[0], input_type, input[1])],
            [helper.make_tensor_value_info(name, TensorProto.FLOAT, shape)],
            [tensor for key, tensor in self.constants.items() if key in read],
        )
        domains = {"", *(inner.domain for node in nodes for inner in walk(node))}
        return helper.make_model(
            graph,
            ir_version=max(8, self._model.ir_version),
            opset_imports=[opset for opset in self._model.opset_import if opset.domain in domains],
            functions=self._model.functions,
        )

    def rename(self, name: str, to: str) -> None:
        self.replace(name, to)
        if maker := self.maker(name):
            maker.output[:] = [to if x == name else x for x in maker.output]

    def _needed_for(self, output: str) -> tuple[list[onnx.NodeProto], set[str]]:
        """The nodes that `output` depends on, each after its inputs, and all that they read."""
        makers = {name: node for node in self.nodes for name in node.output if name}
        ordered, read, stack = {}, set(), [(output, False)]
        while stack:
            name, is_ready = stack.pop()
            if is_ready:
                ordered.setdefault(id(makers[name]), makers[name])
            elif name not in read:
                read.add(name)
                if name in makers:
                    inputs = [x for inner in walk(makers[name]) for x in inner.input]
                    stack += [(name, True), *((x, False) for x in reversed(inputs))]
        return list(ordered.values()), read


def walk(node: onnx.NodeProto) -> Iterator[onnx.NodeProto]:
    """A node, and every node of its subgraphs."""
    yield node
    for attribute in node.attribute:
        for inner in attribute.g.node:
            yield from walk(inner)


def attributes(node: onnx.NodeProto) -> dict:
    return {attribute.name: helper.get_attribute_value(attribute) for attribute in node.attribute}


def set_attributes(node: onnx.NodeProto, values: dict) -> None:
    del node.attribute[:]
    node.attribute.extend(helper.make_attribute(*item) for item in values.items())


def opset(model: onnx.ModelProto) -> int:
    return next(x.version for x in model.opset_import if x.domain in ("", "ai.onnx"))
