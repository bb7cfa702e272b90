"""Stands in for Triton's ONNX Runtime backend, which the Triton on PyPI does not include."""

import json
import os
import random
import signal
import time
from pathlib import Path

import numpy as np
import onnxruntime
import triton_python_backend_utils as triton

TYPES = {"float": "FP32", "float16": "FP16"}


def load():
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    return onnxruntime.InferenceSession(next(Path(triton.get_model_dir()).rglob("*.onnx")), options)


def describe(port, batches: bool):
    """If Triton batches, the rows are its business and are left out."""
    dims = [side if isinstance(side, int) else -1 for side in port.shape[batches:]]
    element = port.type.removeprefix("tensor(")[:-1]
    return {
        "name": port.name,
        "data_type": f"TYPE_{TYPES.get(element, element.upper())}",
        "dims": dims,
    }


class TritonPythonModel:
    @staticmethod
    def auto_complete_config(config):
        session, batches = load(), config.as_dict().get("max_batch_size", 0) > 0
        for port in session.get_inputs():
            config.add_input(describe(port, batches))
        for port in session.get_outputs():
            config.add_output(describe(port, batches))
        return config

    def initialize(self, arguments):
        self.session = load()
        # For benchmarks: the median of a lognormal delay, which stands in for a bigger model.
        parameters = json.loads(arguments["model_config"]).get("parameters", {})
        self.delay_s = float(parameters.get("delay_ms", {}).get("string_value", 0)) / 1e3
        self.dies_of_bright_images = "dies_of_bright_images" in parameters

    def execute(self, requests):
        """As Triton's own backend does, it runs a batch's requests as one tensor."""
        time.sleep(self.delay_s * random.lognormvariate(0, 0.1))
        given = [{x.name(): x.as_numpy() for x in request.inputs()} for request in requests]
        inputs = {name: np.concatenate([x[name] for x in given]) for name in given[0]}
        if self.dies_of_bright_images and np.min(inputs.get("image", 0)) >= 250:
            os.killpg(0, signal.SIGKILL)
        names = requests[0].requested_output_names()
        ends = np.cumsum([len(next(iter(x.values()))) for x in given[:-1]], dtype=int)
        outputs = (np.split(x, ends) for x in self.session.run(names, inputs))
        return [
            triton.InferenceResponse(list(map(triton.Tensor, names, rows)))
            for rows in zip(*outputs, strict=True)
        ]
