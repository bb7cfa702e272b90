"""The user's model: what it takes, what it gives and what it costs, read from the ONNX file."""

import copy
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import onnx
import onnxruntime as ort

from . import outputs
from .errors import Unusable
from .weights import as_one_file

Feed = dict[str, np.ndarray]
"""A model's inputs, by name."""

DATATYPES = {"tensor(uint8)": "UINT8", "tensor(float)": "FP32"}
CHANNELS = ("rgb", "bgr")


def open_session(model: bytes, gpu: bool = False, optimise: bool = True) -> ort.InferenceSession:
    """A single-threaded session, as a model server runs. Many threads may call it at once."""
    options = ort.SessionOptions()
    options.intra_op_num_threads = options.inter_op_num_threads = 1
    options.log_severity_level = 4
    if not optimise:
        options.graph_optimization_level = ort.GraphOptimizationLevel.ORT_DISABLE_ALL
    wanted = ["CUDAExecutionProvider"] * gpu + ["CPUExecutionProvider"]
    providers = [name for name in wanted if name in ort.get_available_providers()]
    return ort.InferenceSession(model, options, providers=providers)


class Model:
    """An ONNX image model. Its callers deal only in UINT8 pixels, [N, C, H, W], whose colours
    are in the model's order."""

    def __init__(
        self,
        path: Path,
        mean: Sequence[float] | None = None,
        std: Sequence[float] | None = None,
        size: tuple[int, int] | None = None,
        output: str | None = None,
        resize: str = "squeeze",
        form: str | None = None,
        threshold: float | None = None,
        channels: str = "rgb",
    ):
        if channels not in CHANNELS:
            raise Unusable(f"`--channels` is `{channels}`", f"pass {' or '.join(CHANNELS)}")
        self.path, self.resize, self.is_bgr = path, resize, channels == "bgr"
        try:
            self.bytes = as_one_file(path)
            self.session = open_session(self.bytes, gpu=True)
        except Exception as error:
            raise Unusable(
                f"cannot load `{path}`: {error}",
                "pass an ONNX model of under 2 GB that onnxruntime can run",
            ) from None
        self._read_input(size)
        self._read_normalisation(mean, std)
        graph, samples = onnx.load_from_string(self.bytes).graph, self._sample_scores()
        self.outputs = found = outputs.read(
            graph, self.session, samples, output=output, form=form, threshold=threshold
        )
        self.output_name, self.classes, self.form = found.name, found.classes, found.form

    def __str__(self) -> str:
        colour = "colour" if self.channels == 3 else "grey"
        gives = f"{self.classes} classes as {self.form}" if self.form else "no class scores"
        return (
            f"{self.path.name}: {self.datatype} {self.layout} images of {self.height}x{self.width} "
            f"in {colour}, {gives}"
        )

    def replaced_by(self, content: bytes) -> "Model":
        """Another file with the same input and outputs."""
        other = copy.copy(self)
        other.bytes, other.session = content, open_session(content)
        return other

    def _read_input(self, size: tuple[int, int] | None) -> None:
        inputs = self.session.get_inputs()
        if len(inputs) != 1:
            raise Unusable(
                f"`{self.path}` has {len(inputs)} inputs",
                "export it with one input, a batch of images",
            )
        self.input_name, kind, shape = inputs[0].name, inputs[0].type, inputs[0].shape
        if kind not in DATATYPES:
            raise Unusable(f"`{self.path}` takes {kind}", "export it with float32 or uint8 input")
        self.datatype = DATATYPES[kind]
        if len(shape) != 4 or (shape[1] not in (1, 3) and shape[3] not in (1, 3)):
            raise Unusable(
                f"`{self.path}` takes shape {shape}, which is not a batch of images",
                "export it with input [N, C, H, W] or [N, H, W, C], where C is 1 or 3",
            )
        if isinstance(shape[0], int) and shape[0] != 1:
            raise Unusable(
                f"`{self.path}` only takes batches of {shape[0]}",
                "export it with a dynamic batch size, or a batch size of 1",
            )
        self.layout = "CHW" if shape[1] in (1, 3) else "HWC"
        self.channels, *sides = shape[1:] if self.layout == "CHW" else (shape[3], *shape[1:3])
        if not all(isinstance(side, int) for side in sides):
            if size is None:
                raise Unusable(
                    f"`{self.path}` takes images of any size",
                    "say which size it will be served at, such as `--size 224x224`",
                )
            sides = size
        elif size is not None and tuple(size) != tuple(sides):
            raise Unusable(
                f"`{self.path}` takes {sides[0]}x{sides[1]} images, not {size[0]}x{size[1]}",
                "leave out `--size`",
            )
        self.height, self.width = sides

    def _read_normalisation(self, mean: Sequence[float] | None, std: Sequence[float] | None):
        if self.datatype == "UINT8" and (mean is not None or std is not None):
            raise Unusable(
                f"`{self.path}` takes uint8 pixels, which are not normalised",
                "leave out `--mean` and `--std`",
            )
        if self.datatype == "FP32" and mean is None and std is None:
            raise Unusable(
                f"`{self.path}` takes floats, and its file does not say how pixels are scaled",
                "pass `--mean` and `--std` on the 0-255 scale: `--mean 0 --std 255` for 0 to 1, "
                "`--mean 123.7,116.3,103.5 --std 58.4,57.1,57.4` for ImageNet's",
            )
        self.mean = self._per_channel("--mean", 0 if mean is None else mean)
        self.std = self._per_channel("--std", 1 if std is None else std)
        if min(self.std) < 1:
            raise Unusable(
                f"`--std` is {self.std}, too small for pixels of 0-255",
                "if `--mean` and `--std` are for pixels of 0-1, multiply both by 255",
            )

    def _per_channel(self, flag: str, values: float | Sequence[float]) -> list[float]:
        values = np.atleast_1d(np.array(values, float))
        if len(values) not in (1, self.channels) or not np.isfinite(values).all():
            raise Unusable(
                f"`{flag}` is {values.tolist()}, and the model takes {self.channels} channel(s)",
                "pass one number, or one for each channel",
            )
        return np.broadcast_to(values, self.channels).tolist()

    def _sample_scores(self) -> dict[str, np.ndarray]:
        """A few rows of each output that has the type and shape of class scores."""
        noise = np.random.default_rng(0).integers(256, size=(4, *self.image_shape), dtype=np.uint8)
        names = [port.name for port in self.session.get_outputs() if port.type == "tensor(float)"]
        try:
            runs = [self.session.run(names, {self.input_name: self.tensor(x[None])}) for x in noise]
        except Exception as error:
            raise Unusable(
                f"`{self.path}` fails on an image: {error}",
                "check that it runs in onnxruntime on a batch of one",
            ) from None
        return {
            name: np.concatenate(rows)
            for name, *rows in zip(names, *runs, strict=False)
            if all(row.shape == (1, rows[0].size) and row.size for row in rows)
        }

    @property
    def image_shape(self) -> tuple[int, int, int]:
        return self.channels, self.height, self.width

    @property
    def is_small(self) -> bool:
        return self.height * self.width <= 64 * 64

    def tensor(self, pixels: np.ndarray) -> np.ndarray:
        """The pixels as the model takes them."""
        if self.datatype == "FP32":
            mean, std = (np.float32(values)[:, None, None] for values in (self.mean, self.std))
            pixels = (pixels - mean) / std
        return np.ascontiguousarray(np.moveaxis(pixels, 1, 3) if self.layout == "HWC" else pixels)

    def run(self, pixels: np.ndarray) -> np.ndarray:
        # One image a call: in a batch, a dynamically quantised model lets each affect the others.
        parts = map(self.tensor, pixels[:, None])
        outputs = (self.session.run([self.output_name], {self.input_name: x}) for x in parts)
        return np.concatenate([scores for (scores,) in outputs])

    def sample_feed(self) -> Feed:
        return {self.input_name: self.tensor(np.zeros((1, *self.image_shape), np.uint8))}
