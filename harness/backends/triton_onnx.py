"""Stands in for Triton's ONNX Runtime backend, which the Triton on PyPI does not include."""

import json
import random
import time
from pathlib import Path

import onnxruntime
import triton_python_backend_utils as triton

TYPES = {"float": "FP32", "float16": "FP16"}


def load():
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    return onnxruntime.InferenceSession(next(Path(triton.get_model_dir()).rglob("*.onnx")), options)


def describe(port):
    dims = [side if isinstance(side, int) else -1 for side in port.shape]
    element = port.type.removeprefix("tensor(")[:-1]
    return {
        "name": port.name,
        "data_type": f"TYPE_{TYPES.get(element, element.upper())}",
        "dims": dims,
    }


class TritonPythonModel:
    @staticmethod
    def auto_complete_config(config):
        session = load()
        for port in session.get_inputs():
            config.add_input(describe(port))
        for port in session.get_outputs():
            config.add_output(describe(port))
        return config

    def initialize(self, arguments):
        self.session = load()
        # For benchmarks: the median of a lognormal delay, which stands in for a bigger model.
        delay = json.loads(arguments["model_config"]).get("parameters", {}).get("delay_ms", {})
        self.delay_s = float(delay.get("string_value", 0)) / 1e3

    def execute(self, requests):
        time.sleep(self.delay_s * random.lognormvariate(0, 0.1))
        return [self.answer(request) for request in requests]

    def answer(self, request):
        inputs = {tensor.name(): tensor.as_numpy() for tensor in request.inputs()}
        names = request.requested_output_names()
        outputs = self.session.run(names, inputs)
        return triton.InferenceResponse(list(map(triton.Tensor, names, outputs)))
