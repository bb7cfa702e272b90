"""A parity model trained from scratch: a small network of our own, distilled from the user's.

It suits tiny models, and is the only way for ParM's codes. All of it needs PyTorch.
"""

from .build import from_scratch

__all__ = ["from_scratch"]
