"""Finds the cheapest way to serve a model, writes its bundle, and sizes a fleet.

    from tailcut.tune import tune
    print(tune("hf://microsoft/resnet-50", "photos/", "bundle/", rate=500))

`tailcut.train` makes and measures each bundle, and `tailcut plan` sizes its fleet.
"""

from ..train import Unusable
from .report import Report
from .run import tune

__all__ = ["Report", "Unusable", "tune"]
