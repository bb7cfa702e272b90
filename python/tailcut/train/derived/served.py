"""`--serve`: the model in int8 or bf16 takes the place of the user's."""

import math
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from importlib.util import find_spec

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
from . import bf16, quantising, transformer
from . import network as networks
from .fidelity import Agreement, Similarity
from .network import Cannot
from .resizing import with_global_pools

WORTHWHILE = 0.8
"""Of the original's time."""

BF16_GAINS = 0.9
"""Any slower, and it is refused: the runtime by itself takes many times as long for that form."""

MOST_COMPARED = 2000

WITHOUT_PYTORCH = (
    "note: its ranges hold every value, since PyTorch is not installed. With it, a mobile network "
    "changes about a third as many answers"
)

STATIC = (
    "note: it has static int8, which is slower and less accurate than tailcut's form for "
    "transformers. That could not be used"
)


@dataclass(frozen=True)
class Served:
    """The model in a lower precision, and how it compares with the original."""

    model: Model
    fidelity: Agreement | Similarity
    time: float
    original: str
    """Its SHA-256."""
    notes: list[str]
    encoder: transformer.Quantised | None
    """If it has the form for transformers."""
    precision: str = "int8"

    def spec(self) -> dict:
        """The manifest's `measured.original`."""
        return {"sha256": self.original, **self.fidelity.spec(), "time": round(self.time, 3)}

    def doubts(self) -> list[str]:
        slow = f"warning: {self.precision} saves little time on this processor"
        slow += "\nhint: leave out `--serve`"
        doubts = self.fidelity.doubts(self.precision)
        return self.notes + doubts + [slow] * (self.time >= WORTHWHILE)

    def __str__(self) -> str:
        return (
            f"The model is served in {self.precision}, and `exact` means that model. It takes "
            f"{self.time:.2f} of the original's time.\n{self.fidelity}"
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
    judge = _Judge(model, images, held_out, threads, "int8")
    say("quantising the model that will be served")
    others = np.random.default_rng(seed).permutation(others)
    for_ranges, unseen = np.split(others, [min(quantising.PHOTOS, len(others) // 2)])
    photos, _ = images.read(for_ranges)
    if model.outputs.form is not None:
        photos = quantising.with_rare_classes(photos, held_out, model.form)
    encoder, notes = None, []
    if may_need_kernels and transformer.is_one(proto := onnx.load_from_string(model.bytes)):
        try:
            encoder, times = _as_encoder(model, proto, photos)
        except Exception as error:  # ONNX's tools raise every type.
            notes.append(f"{STATIC}: {Cannot(error)}")
    if not encoder:
        notes += [WITHOUT_PYTORCH] * (not find_spec("torch"))
        times = _times(model, _candidates(model, photos, threads))
    [best, *rivals] = times
    if rivals:
        best = max(times, key=lambda x: (times[x] < WORTHWHILE, judge.compare(x, held_out).mean))
    fidelity = judge.measure(best, unseen, minutes)
    return Served(best, fidelity, times[best], sha256(model.bytes), notes, encoder)


def in_bf16(
    model: Model,
    images: Images,
    held_out: Sample,
    others: np.ndarray,
    threads: int,
    seed: int,
    minutes: float,
) -> Served:
    """It is measured on the `others` images. It raises `Unusable` if bf16 would save no time."""
    judge = _Judge(model, images, held_out, threads, "bf16")
    say("rounding the model that will be served to bf16")
    with _refusal(model, "bf16"):
        network = _network(model, held_out.pixels)
        exact, imitation = (
            _in_place_of(model, x) for x in bf16.rounded(network, held_out.pixels[0])
        )
        served = model.replaced_by(exact, imitation)
        [_, why_not], times = on_a_server([model, served], seconds=2)
        if why_not:
            raise Cannot(f"tailcut's kernels do not run it here, since {why_not}")
        if (time := times[1]["seconds"] / times[0]["seconds"]) >= BF16_GAINS:
            raise Cannot(
                f"it takes {time:.2f} of the time of floats here. It needs AMX, and a model that "
                "is mostly matrix products"
            )
    fidelity = judge.measure(served, np.random.default_rng(seed).permutation(others), minutes)
    return Served(served, fidelity, time, sha256(model.bytes), [], None, "bf16")


class _Judge:
    """Compares other models with the user's."""

    def __init__(
        self, model: Model, images: Images, held_out: Sample, threads: int, precision: str
    ):
        self.model, self.images, self.held_out, self.threads = model, images, held_out, threads
        if model.outputs.others and model.outputs.form is not None:
            raise Unusable(
                f"`--serve {precision}` keeps only class scores, and `{model.path}` has other "
                "outputs too",
                "export it with that one output, or quantise it yourself and pass that file",
            )

    def compare(self, other: Model, sample: Sample) -> Agreement | Similarity:
        with ThreadPoolExecutor(self.threads) as pool:
            found = np.concatenate(list(pool.map(other.run, sample.pixels[:, None])))
        if self.model.outputs.form is None:
            return Similarity(sample, found)
        return Agreement(sample, found, self.model.form)

    def measure(self, other: Model, unseen: np.ndarray, minutes: float) -> Agreement | Similarity:
        unseen = unseen[: min(MOST_COMPARED, MOST_BYTES // math.prod(self.model.image_shape))]
        sample = Sample(self.model, self.images, unseen, self.threads, seconds=6 * minutes)
        if self.held_out.truth is None:
            sample.truth = None
        return self.compare(other, sample)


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


def _candidates(model: Model, photos: np.ndarray, threads: int) -> list[Model]:
    with _refusal(model, "int8"):
        network = _network(model, photos)
        return [
            model.replaced_by(
                _in_place_of(model, quantising.quantised(network, x, photos, threads))
            )
            for x in quantising.recipes(network)
        ]


def _network(model: Model, photos: np.ndarray) -> onnx.ModelProto:
    network = with_global_pools(networks.from_model(model), photos[0])
    if quantising.is_quantised(network) or bf16.PREFIX.encode() in model.bytes:
        raise Cannot("it is quantised already")
    unrounded, few = model.replaced_by(_in_place_of(model, network)), photos[:8]
    own = model.run(few)
    if not np.allclose(unrounded.run(few), own, rtol=0, atol=0.02 * np.abs(own).max()):
        raise Cannot(f"taken as {model.form}, its scores change even before any rounding")
    return network


@contextmanager
def _refusal(model: Model, precision: str) -> Iterator[None]:
    try:
        yield
    except Exception as error:  # ONNX's tools raise every type.
        problem = f"the model cannot be served in {precision}: {Cannot(error)}"
        hint = "try `--serve int8`" if precision == "bf16" else "leave out `--serve`"
        raise Unusable(problem, hint) from None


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
