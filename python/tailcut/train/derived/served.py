"""`--serve int8`: the quantised model takes the place of the user's."""

from dataclasses import dataclass

import numpy as np
import onnx

from ..balance import Classes
from ..bundle import sha256
from ..cost import Stopwatch
from ..errors import Unusable
from ..graphs import Graph
from ..job import Job
from ..model import Model
from . import network as networks
from . import quantising
from .network import Cannot
from .resizing import with_global_pools

WORTHWHILE = 0.8
"""Of the original's time."""


@dataclass(frozen=True)
class Served:
    """The model in int8, and how it compares with the original on the held-out images."""

    model: Model
    agreement: float
    uncommon_kept: float
    time: float
    top1_lost: float | None
    original: str
    """Its SHA-256."""

    @property
    def is_quicker(self) -> bool:
        return self.time < WORTHWHILE

    def spec(self) -> dict:
        """The manifest's `measured.original`."""
        figures = {"agreement": round(self.agreement, 4), "time": round(self.time, 3)}
        return {"sha256": self.original} | figures

    def __str__(self) -> str:
        lost = "" if self.top1_lost is None else f", and loses {100 * self.top1_lost:.1f} points"
        return (
            f"The model is served in int8, and `exact` means that model. It takes {self.time:.2f} "
            f"of the original's time.\nIt has the original's answer for {self.agreement:.1%} of "
            f"the held-out images{lost}.\nA rollout with `--mirror` compares them on your traffic."
        )


def in_int8(job: Job) -> Served:
    model, held_out, stopwatch = job.model, job.held_out, Stopwatch(job.model)
    if model.outputs.others:
        raise Unusable(
            f"`--serve int8` keeps only class scores, and `{model.path}` has other outputs too",
            "export it with that one output, or quantise it yourself and pass that file",
        )
    try:
        network = with_global_pools(networks.from_model(model), held_out.pixels[0])
        if quantising.is_quantised(network):
            raise Cannot("it is quantised already")
        photos = quantising.photos(job)
        models = [
            model.replaced_by(
                _in_place_of(model, quantising.quantised(network, x, photos, job.map))
            )
            for x in quantising.recipes(network)
        ]
    except Exception as error:  # ONNX's tools raise every type.
        problem = f"`{model.path}` cannot be served in int8: {Cannot(error)}"
        raise Unusable(problem, "leave out `--serve`") from None

    original = sha256(model.bytes)

    def compare(other: Model) -> Served:
        [time] = stopwatch.ratios([(other.session, other.sample_feed())], seconds=2)
        scores = np.concatenate(job.map(other.run, held_out.pixels[:, None]))
        agreement = float(model.form.same_answer(scores, held_out.exact)[held_out.is_random].mean())
        kept = Classes(model.form, held_out.exact).uncommon_kept(scores)
        before, after = (held_out.top1(x.argmax(1)) for x in (held_out.exact, scores))
        return Served(other, agreement, kept, time, before and before - after, original)

    return max(map(compare, models), key=lambda x: (x.is_quicker, x.agreement))


def _in_place_of(model: Model, network: onnx.ModelProto) -> bytes:
    """With the model's own input and output, so that no client can tell them apart by form."""
    graph, x = Graph(network), model.input_name
    graph.rename("pixels", pixels := "tailcut/pixels")
    if model.datatype == "FP32":
        shape = (-1, 1, 1) if model.layout == "CHW" else (-1,)
        mean, std = (np.float32(values).reshape(shape) for values in (model.mean, model.std))
        x = graph.add("Add", graph.add("Mul", x, std), mean)
        x = graph.add("QuantizeLinear", x, np.float32(1), np.uint8(0))
    if model.layout == "HWC":
        x = graph.add("Transpose", x, perm=[0, 3, 1, 2])
    graph.replace(pixels, x)
    scores = "logits" if model.form.is_logits else graph.add(model.form.activation, "logits")

    port = model.session.get_inputs()[0]
    rows, *sides = port.shape[0] or "N", *model.sample_feed()[port.name].shape[1:]
    kind = onnx.TensorProto.FLOAT if model.datatype == "FP32" else onnx.TensorProto.UINT8
    output = scores, model.output_name, [rows, model.classes]
    return graph.finish((port.name, [rows, *sides]), output, kind).SerializeToString()
