"""`--serve int8`: the quantised model takes the place of the user's."""

import math
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np
import onnx

from ..bundle import sha256
from ..console import say
from ..cost import Stopwatch, on_a_server
from ..errors import Unusable
from ..graphs import Graph
from ..held_out import MOST_BYTES, Sample
from ..images import Images
from ..model import Model
from . import network as networks
from . import quantising, transformer
from .fidelity import Agreement, Similarity
from .network import Cannot
from .resizing import with_global_pools

WORTHWHILE = 0.8
"""Of the original's time."""

MOST_COMPARED = 2000

STATIC = (
    "note: it has static int8, which is slower and less accurate than tailcut's form for "
    "transformers. That could not be used"
)


@dataclass(frozen=True)
class Served:
    """The model in int8, and how it compares with the original."""

    model: Model
    fidelity: Agreement | Similarity
    time: float
    original: str
    """Its SHA-256."""
    notes: list[str]
    encoder: transformer.Quantised | None
    """If it has the form for transformers."""

    def spec(self) -> dict:
        """The manifest's `measured.original`."""
        return {"sha256": self.original, **self.fidelity.spec(), "time": round(self.time, 3)}

    def doubts(self) -> list[str]:
        slow = "warning: int8 saves little time on this processor\nhint: leave out `--serve`"
        return self.notes + self.fidelity.doubts() + [slow] * (self.time >= WORTHWHILE)

    def __str__(self) -> str:
        return (
            f"The model is served in int8, and `exact` means that model. It takes {self.time:.2f} "
            f"of the original's time.\n{self.fidelity}"
        )


def in_int8(
    model: Model,
    images: Images,
    held_out: Sample,
    others: np.ndarray,
    threads: int,
    seed: int,
    minutes: float,
    may_need_kernels: bool = True,
) -> Served:
    """Some of the `others` images set its ranges, `held_out` chooses what to quantise, and it is
    measured on the remaining ones, which cannot flatter it."""
    is_embedding = model.outputs.form is None
    if model.outputs.others and not is_embedding:
        raise Unusable(
            f"`--serve int8` keeps only class scores, and `{model.path}` has other outputs too",
            "export it with that one output, or quantise it yourself and pass that file",
        )

    def each(function: Callable, items: Iterable) -> list:
        with ThreadPoolExecutor(threads) as pool:
            return list(pool.map(function, items))

    def compare(other: Model, sample: Sample) -> Agreement | Similarity:
        found = np.concatenate(each(other.run, sample.pixels[:, None]))
        return Similarity(sample, found) if is_embedding else Agreement(sample, found, model.form)

    say("quantising the model that will be served")
    others = np.random.default_rng(seed).permutation(others)
    for_ranges, unseen = np.split(others, [min(quantising.PHOTOS, len(others) // 2)])
    photos, _ = images.read(for_ranges)
    if not is_embedding:
        photos = quantising.with_rare_classes(photos, held_out, model.form)
    encoder, notes = None, []
    if may_need_kernels and transformer.is_one(proto := onnx.load_from_string(model.bytes)):
        try:
            encoder, times = _as_encoder(model, proto, photos)
        except Exception as error:  # ONNX's tools raise every type.
            notes.append(f"{STATIC}: {Cannot(error)}")
    if not encoder:
        times = _times(model, _candidates(model, photos, each))
    [best, *rivals] = times
    if rivals:
        best = max(times, key=lambda x: (times[x] < WORTHWHILE, compare(x, held_out).mean))

    unseen = unseen[: min(MOST_COMPARED, MOST_BYTES // math.prod(model.image_shape))]
    sample = Sample(model, images, unseen, threads, seconds=6 * minutes)
    if held_out.truth is None:
        sample.truth = None
    return Served(best, compare(best, sample), times[best], sha256(model.bytes), notes, encoder)


def _as_encoder(
    model: Model, proto: onnx.ModelProto, photos: np.ndarray
) -> tuple[transformer.Quantised, dict[Model, float]]:
    encoder = transformer.in_int8(proto, model.tensor(photos[-transformer.PHOTOS :]))
    served = model.replaced_by(encoder.model().SerializeToString())
    [_, why_not], times = on_a_server([model, served], seconds=2)
    if why_not:
        raise Cannot(f"tailcut's kernels do not run it here, since {why_not}")
    return encoder, {served: times[1]["seconds"] / times[0]["seconds"]}


def _times(model: Model, others: list[Model]) -> dict[Model, float]:
    """Over the model's, as a server runs each."""
    if times := on_a_server([model, *others], seconds=2 * len(others))[1]:
        original, *seconds = (x["seconds"] for x in times)
        return {other: x / original for other, x in zip(others, seconds, strict=True)}
    stopwatch = Stopwatch(model)
    return {x: stopwatch.ratios([(x.session, x.sample_feed())], seconds=2)[0] for x in others}


def _candidates(model: Model, photos: np.ndarray, each: Callable) -> list[Model]:
    try:
        network = with_global_pools(networks.from_model(model), photos[0])
        if quantising.is_quantised(network):
            raise Cannot("it is quantised already")
        unrounded, few = model.replaced_by(_in_place_of(model, network)), photos[:8]
        own = model.run(few)
        if not np.allclose(unrounded.run(few), own, rtol=0, atol=0.02 * np.abs(own).max()):
            raise Cannot(f"taken as {model.form}, its scores change even before any rounding")
        return [
            model.replaced_by(_in_place_of(model, quantising.quantised(network, x, photos, each)))
            for x in quantising.recipes(network)
        ]
    except Exception as error:  # ONNX's tools raise every type.
        problem = f"`{model.path}` cannot be served in int8: {Cannot(error)}"
        raise Unusable(problem, "leave out `--serve`") from None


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
