"""Trains the parity model for an ONNX image classifier, and writes a bundle.

    from tailcut.train import train
    report = train("model.onnx", "photos/", "bundle/", minutes=5)

Start reading at `run.py`. The codes are in `codes.py`.
"""

from .errors import Unusable
from .report import Report
from .run import train

__all__ = ["Report", "Unusable", "train"]
