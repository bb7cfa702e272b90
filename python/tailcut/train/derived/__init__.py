"""A parity model made of the user's own weights: the same network, in int8, on fewer pixels.

`resizing` frees the graph from its image size and `quantising` makes it cheaper. `search` spends
what that saves on the windows of a photo that keep the model's answers best. Only `tuning`, which
adapts the weights to a full group's window, needs PyTorch.
"""

from .build import Derived
from .network import Cannot

__all__ = ["Cannot", "Derived"]
