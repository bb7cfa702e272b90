"""`train` measures a model with the exact sums that a server gives it, on any processor."""

import os
import subprocess
import sys

import numpy as np
import pytest
from onnx import TensorProto, helper

import processors
from handmade import export
from variants import constant, node

RUN = """
import sys, numpy as np
from tailcut.train.model import open_session
session = open_session(sys.stdin.buffer.read())
print(*set(session.run(None, {"x": np.full((1, 64), 255, np.uint8)})[0].ravel()))
"""


def test_no_sum_saturates_on_avx2(tmp_path):
    if not (environment := processors.preload(processors.AVX2, tmp_path / "avx2.so")):
        pytest.skip("this machine cannot imitate another processor")
    weights = constant("weights", np.full((64, 16), 127, np.int8))
    nodes = [weights, node("MatMulInteger", ["x", "weights"], ["y"])]
    x = helper.make_tensor_value_info("x", TensorProto.UINT8, [1, 64])
    y = helper.make_tensor_value_info("y", TensorProto.INT32, [1, 16])
    model = export(helper.make_graph(nodes, "product", [x], [y]), {})
    command = [sys.executable, "-c", RUN]
    printed = subprocess.check_output(command, input=model, env=os.environ | environment)
    assert int(printed) == 64 * 255 * 127
