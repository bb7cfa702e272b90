"""Writes a convolutional model of about 28 ms and 20 MB, with random weights: FILE.onnx"""

import sys

import numpy as np
import onnx
from onnx import TensorProto, helper, numpy_helper

LAYERS, WIDTH, CLASSES = 14, 64, 1000
random, weights, nodes = np.random.default_rng(0), [], []


def layer(operator: str, *shape: int, **attributes):
    inputs = [nodes[-1].output[0] if nodes else "image"]
    if shape:
        values = random.normal(0, np.sqrt(2 / np.prod(shape[1:])), shape).astype(np.float32)
        weights.append(numpy_helper.from_array(values, f"w{len(nodes)}"))
        inputs.append(weights[-1].name)
    nodes.append(helper.make_node(operator, inputs, [f"x{len(nodes)}"], **attributes))


layer("Conv", WIDTH, 3, 1, 1)
for _ in range(LAYERS):
    layer("Conv", WIDTH, WIDTH, 3, 3, pads=[1] * 4)
    layer("Relu")
layer("AveragePool", kernel_shape=[7, 7], strides=[7, 7])
layer("Flatten")
layer("Gemm", CLASSES, WIDTH * 8 * 8, transB=1)
layer("Softmax")
image = helper.make_tensor_value_info("image", TensorProto.FLOAT, [1, 3, 56, 56])
scores = helper.make_tensor_value_info(nodes[-1].output[0], TensorProto.FLOAT, [1, CLASSES])
graph = helper.make_graph(nodes, "slow", [image], [scores], weights)
onnx.save(
    helper.make_model(graph, ir_version=9, opset_imports=[helper.make_opsetid("", 17)]), sys.argv[1]
)
