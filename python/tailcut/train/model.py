"""The user's model: what it takes, what it gives and what it costs, read from the ONNX file."""

import copy
import re
import tempfile
from collections.abc import Sequence
from dataclasses import replace
from functools import cache
from pathlib import Path

import numpy as np
import onnxruntime as ort
from onnx import TensorProto, helper, numpy_helper

from . import executable, outputs
from .errors import Unusable
from .forms import Form

Feed = dict[str, np.ndarray]
"""A model's inputs, by name."""

DATATYPES = {"tensor(uint8)": "UINT8", "tensor(float)": "FP32"}


IN_BYTES = re.compile(rb"uantize|QLinear|Integer|QGemm|QAttention")
"""Some operator's name has one of these, if a model multiplies bytes."""


@cache
def _sums_saturate() -> bool:
    """On AVX2 without VNNI, the runtime adds each pair of products in 16 bits."""
    x, y = (
        helper.make_tensor_value_info(*it, None)
        for it in [("x", TensorProto.UINT8), ("y", TensorProto.INT32)]
    )
    weights = numpy_helper.from_array(np.full((64, 16), 127, np.int8), "weights")
    product = helper.make_node("MatMulInteger", ["x", "weights"], ["y"])
    graph = helper.make_graph([product], "product", [x], [y], [weights])
    model = helper.make_model(graph, ir_version=8, opset_imports=[helper.make_opsetid("", 17)])
    session = open_session(model.SerializeToString(), optimise=False)
    [sums] = session.run(None, {"x": np.full((1, 64), 255, np.uint8)})
    return bool((sums != 64 * 255 * 127).any())


def open_session(model: bytes, gpu: bool = False, optimise: bool = True) -> ort.InferenceSession:
    """A single-threaded session, as a model server runs. Many threads may call it at once."""
    may_saturate = optimise and _sums_saturate() and IN_BYTES.search(model)
    if may_saturate and (mended := executable.with_exact_sums(model)):
        model, gpu, optimise = mended, False, False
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
        *,
        output: str | None = None,
        form: str | None = None,
        threshold: float | None = None,
        labels: Sequence[str] | str | Path | None = None,
        **input_flags: object,
    ):
        """The keywords are the flags of `tailcut train` for what the file does not say."""
        self.path, self._input_flags = path, input_flags
        try:
            self.bytes, port_notes = executable.read_model(path, output, form)
            self.runnable, self.session = self.bytes, open_session(self.bytes, gpu=True)
        except Exception as error:
            raise Unusable(
                f"cannot load `{path}`: {error}",
                "pass an ONNX model of under 2 GB that onnxruntime can run",
            ) from None
        self._read_input()
        flags = input_flags | {"output": output, "form": form, "threshold": threshold}
        with tempfile.TemporaryDirectory() as folder:
            if labels is not None and not isinstance(labels, str | Path):
                (file := Path(folder, "labels")).write_text("\n".join(map(str, labels)), "utf-8")
                labels = file
            flags["labels"] = labels
            self.outputs = found = outputs.read(path, self.bytes, self.input, flags)
        self.output_name, self.classes, self.form = found.name, found.classes, found.form
        self.notes += port_notes + found.notes

    def __str__(self) -> str:
        colour = "colour" if self.channels == 3 else "grey"
        gives = f"{self.classes} classes as {self.form}" if self.form else "no class scores"
        return (
            f"{self.path.name}: {self.datatype} {self.layout} images of {self.height}x{self.width} "
            f"in {colour}, {gives}"
        )

    def replaced_by(self, content: bytes, imitation: bytes | None = None) -> "Model":
        """Another file with the same input and outputs. If only tailcut's kernels run it in a fair
        time, this process runs an `imitation`."""
        other = copy.copy(self)
        other.bytes, other.runnable = content, imitation or content
        other.session = open_session(other.runnable)
        return other

    def take_as_classifier(self) -> None:
        self.form = Form("logits")
        self.outputs = replace(self.outputs, form=self.form)

    def has_one_vector(self) -> bool:
        others = self.outputs.others
        return len(others) == 1 and others[0]["name"] in self._sample_scores()

    def with_embedding_as_scores(self) -> "Model":
        """A model that gives only an embedding, as if that were logits: a row of plain numbers."""
        others = self.outputs.others
        if not self.has_one_vector():
            names = ", ".join(f"`{x['name']}` {x['datatype']} {x['shape']}" for x in others)
            raise Unusable(
                f"`--serve int8` keeps one output of FP32 [N, width], and the model gives {names}",
                "name that one with `--output NAME --form embedding`, or leave out `--serve`",
            )
        other = copy.copy(self)
        other.output_name, other.form = others[0]["name"], Form("logits")
        other.classes = self._sample_scores()[other.output_name].shape[1]
        return other

    def read_labels(self, given: Sequence[str] | str | Path | None) -> list[str] | None:
        """The names given, those in the file given, or else those in the model's configuration."""
        if given is None or isinstance(given, str | Path):
            return executable.read_labels(self.path, self.classes, given, self._input_flags)
        if len(given) != self.classes:
            raise Unusable(
                f"`labels` has {len(given)} names, and the model has {self.classes} classes",
                "give one name for each, in the order of the model's scores",
            )
        return list(given)

    def _read_input(self) -> None:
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
        sides = [side if isinstance(side, int) else -1 for side in shape]
        port = {"name": self.input_name, "datatype": self.datatype, "shape": sides}
        self.input, self.format, self.notes = executable.read_input(
            self.path, port, self._input_flags
        )
        if self.input["tensors_only"]:
            raise Unusable(
                f"`{self.path}` takes floats, and nothing says how pixels are scaled",
                "put its config.json (timm) or preprocessor_config.json (Hugging Face) beside it, "
                "or pass `--mean` and `--std` on the 0-255 scale (`--mean 0 --std 255` for 0 to 1, "
                "`--mean 123.675,116.28,103.53 --std 58.395,57.12,57.375` for ImageNet's) and its "
                "`--resize`",
            )
        self.layout = self.input["layout"]
        self.channels, self.height, self.width = (
            self.input["shape"][self.layout.index(axis)] for axis in "CHW"
        )
        self.mean, self.std = (
            np.broadcast_to(self.input[field], self.channels).tolist() for field in ("mean", "std")
        )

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
