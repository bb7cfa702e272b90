"""Trains the parity model for an ONNX image classifier, and writes a bundle."""

from .errors import Unusable
from .run import train

__all__ = ["Unusable", "train"]
