"""Bundles with known answers. Under the `sum` code a linear model has an exact parity model, so
any disagreement beyond rounding is a fault in the encoder, the decoder or the runtime."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np
from onnx import GraphProto, TensorProto, helper, numpy_helper

from handmade import write_bundle

CHANNELS, HEIGHT, WIDTH, CLASSES, K = 3, 6, 8, 5, 3
MEAN = np.array([120, 110, 100], np.float32)[:, None, None]
STD = np.array([60, 50, 70], np.float32)[:, None, None]
WEIGHTS = np.random.default_rng(0).normal(0, 0.1, (CHANNELS * HEIGHT * WIDTH, CLASSES))


@dataclass(frozen=True)
class Linear:
    """The same model, exported in one of the ways that users' models come."""

    datatype: str
    layout: str
    batch: int | str

    def __str__(self) -> str:
        return f"{self.datatype}-{self.layout}-batch-{self.batch}"

    def rows(self, pixels: np.ndarray) -> np.ndarray:
        """UINT8 [N, C, H, W] as the model takes it."""
        values = (pixels - MEAN) / STD if self.datatype == "FP32" else pixels
        return np.ascontiguousarray(np.moveaxis(values, 1, 3) if self.layout == "HWC" else values)

    def write(self, folder: Path) -> Path:
        shape = self.rows(np.zeros((1, CHANNELS, HEIGHT, WIDTH), np.uint8)).shape[1:]
        tensor = {
            "datatype": self.datatype,
            "shape": shape,
            "layout": self.layout,
            "mean": MEAN.ravel().tolist(),
            "std": STD.ravel().tolist(),
        }
        write_bundle(folder, self._model(shape), self._parity(), tensor, {"name": "sum", "k": K})
        return folder

    def _model(self, shape: tuple[int, ...]) -> GraphProto:
        order = [0, 3, 1, 2] if self.layout == "HWC" else [0, 1, 2, 3]
        takes_pixels = self.datatype == "UINT8"
        nodes = [
            helper.make_node("Transpose", ["image"], ["chw"], perm=order),
            *score_nodes("chw", "scores", takes_pixels),
        ]
        element = TensorProto.UINT8 if takes_pixels else TensorProto.FLOAT
        return self._graph(nodes, {"image": (element, shape)}, "scores")

    def _parity(self) -> GraphProto:
        nodes = [
            *score_nodes("parity", "of_mean", takes_pixels=True),
            helper.make_node("Cast", ["present"], ["flags"], to=TensorProto.FLOAT),
            helper.make_node("ReduceL1", ["flags"], ["members"], axes=[1]),
            helper.make_node("Mul", ["of_mean", "members"], ["sum"]),
        ]
        inputs = {
            "parity": (TensorProto.UINT8, (CHANNELS, HEIGHT, WIDTH)),
            "present": (TensorProto.UINT8, (K,)),
        }
        return self._graph(nodes, inputs, "sum")

    def _graph(self, nodes: list, inputs: dict, output: str) -> GraphProto:
        def port(name, element, shape):
            return helper.make_tensor_value_info(name, element, [self.batch, *shape])

        ports = [port(name, *kind) for name, kind in inputs.items()]
        return helper.make_graph(
            nodes, "linear", ports, [port(output, TensorProto.FLOAT, [CLASSES])]
        )


class Entangled(Linear):
    """Each row's scores depend on the rest of its batch, as under dynamic quantisation."""

    def _model(self, shape: tuple[int, ...]) -> GraphProto:
        nodes = [
            *score_nodes("image", "own", takes_pixels=True),
            helper.make_node("ReduceMax", ["own"], ["largest"]),
            helper.make_node("Sub", ["own", "largest"], ["scores"]),
        ]
        return self._graph(nodes, {"image": (TensorProto.UINT8, shape)}, "scores")


def score_nodes(image: str, scores: str, takes_pixels: bool) -> list:
    def constant(name, value):
        return helper.make_node(
            "Constant", [], [name], value=numpy_helper.from_array(np.float32(value))
        )

    return [
        constant("mean", MEAN if takes_pixels else 0),
        constant("std", STD if takes_pixels else 1),
        constant("weights", WEIGHTS),
        helper.make_node("Cast", [image], ["values"], to=TensorProto.FLOAT),
        helper.make_node("Sub", ["values", "mean"], ["centred"]),
        helper.make_node("Div", ["centred", "std"], ["normalised"]),
        helper.make_node("Flatten", ["normalised"], ["flat"]),
        helper.make_node("MatMul", ["flat", "weights"], [scores]),
    ]


def random_pixels(count: int) -> np.ndarray:
    return np.random.default_rng(1).integers(0, 256, (count, CHANNELS, HEIGHT, WIDTH), np.uint8)


def true_labels(pixels: np.ndarray) -> np.ndarray:
    return (((pixels - MEAN) / STD).reshape(len(pixels), -1) @ WEIGHTS).argmax(1)


EXPORTS = [
    Linear("UINT8", "CHW", "N"),
    Linear("UINT8", "HWC", 1),
    Linear("FP32", "CHW", 1),
    Linear("FP32", "HWC", "N"),
]
