"""The linear model, with a flaw that only some inputs bring out."""

import tempfile
from pathlib import Path

import numpy as np
import onnx
from onnx import GraphProto, TensorProto, helper, numpy_helper
from onnxruntime.quantization import quantize_dynamic

from handmade import export
from linear_bundle import CHANNELS, HEIGHT, WEIGHTS, WIDTH, Linear, score_nodes

INFER = "/v2/models/linear/infer"


class Odd(Linear):
    def __init__(self) -> None:
        super().__init__("UINT8", "CHW", "N")

    def graph(self, nodes: list, shape: tuple[int, ...], **constants) -> GraphProto:
        graph = self._graph(nodes, {"image": (TensorProto.UINT8, shape)}, "scores")
        graph.initializer.extend(numpy_helper.from_array(v, name) for name, v in constants.items())
        return graph


class Quantised(Odd):
    """A ReLU6 after `quantize_dynamic`. A batch shares one scale, which any bright image
    saturates, so that only dim ones show it."""

    def _model(self, shape: tuple[int, ...]) -> GraphProto:
        nodes = [
            helper.make_node("Cast", ["image"], ["values"], to=TensorProto.FLOAT),
            helper.make_node("Mul", ["values", "gain"], ["scaled"]),
            helper.make_node("Clip", ["scaled", "zero", "six"], ["clipped"]),
            helper.make_node("Flatten", ["clipped"], ["flat"]),
            helper.make_node("MatMul", ["flat", "weights"], ["scores"]),
        ]
        constants = {"gain": 0.31, "zero": 0, "six": 6, "weights": WEIGHTS}
        graph = self.graph(nodes, shape, **{k: np.array(v, "f") for k, v in constants.items()})
        with tempfile.TemporaryDirectory() as folder:
            plain, quantised = Path(folder, "plain.onnx"), Path(folder, "quantised.onnx")
            plain.write_bytes(export(graph, {}))
            quantize_dynamic(plain, quantised)
            return onnx.load(quantised).graph


class Failing(Odd):
    """Gives NaN for the `odd_pixels`."""

    def _model(self, shape: tuple[int, ...]) -> GraphProto:
        nodes = [
            *score_nodes("image", "sound", takes_pixels=True),
            *is_odd_nodes(),
            helper.make_node("Where", ["is_odd", "nan", "sound"], ["scores"]),
        ]
        return self.graph(nodes, shape, nan=np.array(np.nan, "f"))


class Hanging(Odd):
    """Loops for ever on the `odd_pixels`."""

    def _model(self, shape: tuple[int, ...]) -> GraphProto:
        def port(name, element=TensorProto.BOOL, shape=(1, 1)):
            return helper.make_tensor_value_info(name, element, shape)

        body = helper.make_graph(
            [helper.make_node("Identity", [name], [f"{name}_after"]) for name in ("go", "kept")],
            "body",
            [
                port("turn", TensorProto.INT64, ()),
                port("go"),
                port("kept", TensorProto.FLOAT, None),
            ],
            [port("go_after"), port("kept_after", TensorProto.FLOAT, None)],
        )
        nodes = [
            *score_nodes("image", "sound", takes_pixels=True),
            *is_odd_nodes(),
            helper.make_node("Loop", ["", "is_odd", "sound"], ["scores"], body=body),
        ]
        return self.graph(nodes, shape)


class Stuck(Odd):
    """Spends minutes in one operator on the `odd_pixels`."""

    def _model(self, shape: tuple[int, ...]) -> GraphProto:
        nodes = [
            *score_nodes("image", "sound", takes_pixels=True),
            *is_odd_nodes(),
            helper.make_node("Where", ["is_odd", "large", "small"], ["sizes"]),
            helper.make_node("Reshape", ["sizes", "flatten"], ["size"]),
            helper.make_node("ConstantOfShape", ["size"], ["zeros"]),
            helper.make_node("LpPool", ["zeros"], ["pooled"], kernel_shape=[500, 500]),
            helper.make_node("ReduceMax", ["pooled"], ["zero"], keepdims=0),
            helper.make_node("Add", ["sound", "zero"], ["scores"]),
        ]
        sizes = {"large": [1, 1, 1500, 1500], "small": [1, 1, 500, 500], "flatten": [-1]}
        return self.graph(nodes, shape, **{name: np.array(it) for name, it in sizes.items()})


def is_odd_nodes() -> list:
    return [
        helper.make_node("Flatten", ["values"], ["row"]),
        helper.make_node("ReduceMin", ["row"], ["darkest"], axes=[1]),
        helper.make_node("Constant", [], ["nearly_white"], value_float=254.5),
        helper.make_node("Greater", ["darkest", "nearly_white"], ["is_odd"]),
    ]


def odd_pixels(count: int = 1) -> np.ndarray:
    return np.full((count, CHANNELS, HEIGHT, WIDTH), 255, np.uint8)


def dim_pixels(count: int) -> np.ndarray:
    random = np.random.default_rng(1)
    brightest = random.integers(2, 19, (count, 1, 1, 1))
    return random.integers(0, brightest, (count, CHANNELS, HEIGHT, WIDTH)).astype(np.uint8)
