"""A model's file in ONNX Runtime alone, with sums in int8 that are exact on every processor."""

import os
import pickle
import subprocess
import sys
from pathlib import Path

import numpy as np
import onnxruntime


def run_directly(path: Path, images: np.ndarray) -> np.ndarray:
    """Its first output for each image."""
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    # It changes no exact sum, but fails to load a file whose products share weights.
    options.add_session_config_entry("session.x64quantprecision", "1")
    session = onnxruntime.InferenceSession(path, options)
    return np.concatenate([session.run(None, {"image": it[None]})[0] for it in images])


def run_directly_on(processor: dict[str, str], path: Path, images: np.ndarray) -> np.ndarray:
    """In a process with that environment from `processors.preload`."""
    command, given = [sys.executable, __file__], pickle.dumps((path, images))
    output = subprocess.check_output(command, input=given, env=os.environ | processor)
    return np.asarray(pickle.loads(output))


if __name__ == "__main__":
    pickle.dump(run_directly(*pickle.load(sys.stdin.buffer)), sys.stdout.buffer)
