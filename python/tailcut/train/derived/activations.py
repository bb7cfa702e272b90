"""What follows a tensor and takes each of its values by itself, however the graph spells that."""

from dataclasses import dataclass

import onnx
from torch import Tensor

from ..graphs import Graph, attributes
from .equalising import RECTIFIERS
from .interpreter import apply, tensor

ELEMENTWISE = {"Add", "Clip", "Div", "Erf", "Gelu", "HardSigmoid", "HardSwish", "LeakyRelu", "Mul"}
ELEMENTWISE |= {"Pow", "Relu", "Sigmoid", "Sub", "Tanh"}


@dataclass
class Activation:
    input: str
    output: str
    nodes: list[onnx.NodeProto]
    constants: dict[str, Tensor]

    @classmethod
    def after(cls, graph: Graph, name: str) -> "Activation":
        """It has no nodes unless all that reads the tensor leads to one other."""
        made, nodes, constants, leaving = [name], [], {}, set()
        for node in graph.nodes:
            if not (read := set(made).intersection(node.input)):
                continue
            others = {x: graph.constants.get(x) for x in node.input if x and x not in read}
            if node.op_type in ELEMENTWISE and all(
                x and set(x.dims) <= {1} for x in others.values()
            ):
                constants |= {key: tensor(x).squeeze() for key, x in others.items() if x}
                made += node.output
                nodes.append(node)
            else:
                leaving |= read
        return (
            cls(name, made[-1], nodes, constants)
            if leaving <= {made[-1]}
            else cls(name, name, [], {})
        )

    @property
    def is_curved(self) -> bool:
        """Whether it is more than a rectifier, across which channels are equalised exactly."""
        return any(node.op_type not in RECTIFIERS for node in self.nodes)

    def __call__(self, x: Tensor) -> Tensor:
        values = self.constants | {"": None, self.input: x}
        for node in self.nodes:
            apply(node, attributes(node), values)
        return values[self.output]
