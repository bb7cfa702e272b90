"""A parity model made of the user's own weights: the same network, in int8, on fewer pixels.

`resizing` frees the graph from its image size and `quantising` makes it cheaper. `search` spends
what that saves on the windows of a photo that keep the model's answers best. Where int8 saves
nothing, a cheaper `stem` and `lessons` from the model make up for it. Only those need PyTorch.
"""

from .build import Derived
from .fidelity import FAITHFUL
from .network import Cannot
from .served import Served, in_bf16, in_int8

__all__ = ["FAITHFUL", "Cannot", "Derived", "Served", "in_bf16", "in_int8"]
