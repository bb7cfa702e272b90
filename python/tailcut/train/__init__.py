"""Trains the parity model for an ONNX image classifier, and writes a bundle.

    from tailcut.train import train
    report = train("model.onnx", "photos/", "bundle/", minutes=5)

Start reading at `run.py`. A parity model is `derived` from the user's own weights or trained from
`scratch`, and `codes.py` says what its output holds.
"""

import os

# PyTorch's threads spin while they wait for each other, by default for so long that on a busy
# machine a step can take a minute. This is read when PyTorch is first imported.
os.environ.setdefault("GOMP_SPINCOUNT", "10000")
# We give each core a matrix of its own, so NumPy's threads would only get in the way.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

from .errors import Unusable
from .report import ExactOnly, Report
from .run import train

__all__ = ["ExactOnly", "Report", "Unusable", "train"]
