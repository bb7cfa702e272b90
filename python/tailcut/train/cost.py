"""What running a model costs: its multiply-adds, and its time beside the user's model."""

import math
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import onnx
import onnxruntime as ort
from onnx import helper

from . import bundle, executable
from .graphs import attributes
from .model import Feed, Model, open_session

Run = tuple[ort.InferenceSession, Feed]


def trace(model: onnx.ModelProto, feed: Feed) -> dict[str, tuple[int, ...]]:
    """The shape of every tensor, by running the model."""
    traced = onnx.ModelProto()
    traced.CopyFrom(model)
    # NumPy has no bf16.
    nodes = (x for x in model.graph.node if attributes(x).get("to") != onnx.TensorProto.BFLOAT16)
    names = [name for node in nodes for name in node.output if name]
    del traced.graph.output[:]
    traced.graph.output.extend(onnx.ValueInfoProto(name=name) for name in names)
    values = open_session(traced.SerializeToString(), optimise=False).run(names, feed)
    tensors = feed | dict(zip(names, values, strict=True))
    shapes = {name: x.shape for name, x in tensors.items() if isinstance(x, np.ndarray)}
    return shapes | {tensor.name: tuple(tensor.dims) for tensor in model.graph.initializer}


def multiply_adds(model: onnx.ModelProto, feed: Feed) -> int:
    """Counts the convolutions' and matrix products' work on `feed`. It is at least 1."""
    shapes, total = trace(model, feed), 0
    for node in model.graph.node:
        kind = node.op_type.removeprefix("QLinear").removesuffix("Integer")
        if kind == "Conv":
            weights = node.input[3 if node.op_type.startswith("QLinear") else 1]
            total += math.prod(shapes[node.output[0]]) * math.prod(shapes[weights][1:])
        elif kind in ("Gemm", "QGemm", "MatMul"):
            total += math.prod(shapes[node.output[0]]) * shapes[node.input[0]][-1]
    return max(1, total)


def on_a_server(
    models: Sequence[Model], seconds: float, parity: bytes = b"", **code: object
) -> tuple[list[str | None], list[executable.Fields]]:
    """See `executable.time_bundles`. Each model gets that parity model, if there is one."""
    with tempfile.TemporaryDirectory() as scratch:
        folders = [Path(tempfile.mkdtemp(dir=scratch)) for _ in models]
        for folder, model in zip(folders, models, strict=True):
            bundle.write_for_timing(folder, model, parity, **code)
        return executable.time_bundles(folders, seconds)


class Stopwatch:
    """Times other models against the user's, so that a busy machine gives a quiet one's figures.

    Each run is compared with the model's just before it, which was slowed alike. The clock is the
    thread's own, so waiting for a core does not count. What other programs do to the caches slows
    small tiles most, so the figure is the one that a quarter of the runs beat.

    If a server would run the model on its own kernels, it is timed on those.
    """

    FEWEST_ROUNDS, MOST_ROUNDS = 2, 80
    TURNS, SETTLING = 5, 1
    """Runs of each in a round, and how many of those only bring its buffers back into the cache."""

    def __init__(self, model: Model):
        self._timed, (_, self._on_kernels) = model, on_a_server([model], seconds=0.1)
        self._model = open_session(model.runnable), model.sample_feed()
        self._nothing = _nothing()
        self.model_seconds = self._on_kernels[0]["seconds"] if self._on_kernels else 0.0
        """As of the last measurement."""
        self._own_seconds = 0.0
        self.ratios([], seconds=0.1)

    @property
    def own_seconds(self) -> float:
        """What the model takes in this process, which has no kernels."""
        return self._own_seconds or self.model_seconds

    def of_sizes(
        self, parity: bytes, code: dict, sizes: list[tuple[dict, Run]], seconds: float
    ) -> list[float]:
        """The `ratios` of a parity model's runs, each with its `members`, `tile` and `window`."""
        if not (self._on_kernels and sizes):
            return self.ratios([run for _, run in sizes], seconds)
        specs = [spec | {"time": 1, "work": 1, "agreement": 1} for spec, _ in sizes]
        # A manifest has a size for each number of members.
        missing = set(range(1, code["k"] + 1)) - {spec["members"] for spec in specs}
        specs += [specs[-1] | {"members": members} for members in missing]
        _, times = on_a_server([self._timed], seconds, parity, **code, sizes=specs)
        # A model that is about as quick on both may be left to the runtime this time.
        if not times:
            return self.ratios([run for _, run in sizes], seconds)
        return times[0]["sizes"][: len(sizes)]

    def ratios(self, runs: Sequence[Run], seconds: float) -> list[float]:
        """Each one's time over the model's, measured for about `seconds`."""
        rounds, end = [], time.monotonic() + seconds
        while len(rounds) < (self.MOST_ROUNDS if time.monotonic() < end else self.FEWEST_ROUNDS):
            rounds.append([self._take_turns(run) for run in (self._nothing, *runs)])
        model, others = np.concatenate(rounds, axis=1).T
        # A server does not pay for Python, which is a fifth of a tiny model's time.
        overhead = np.median(others[:, 0])
        model, others = (np.maximum(times - overhead, 1e-6) for times in (model, others))
        if self._on_kernels:
            self._own_seconds = float(np.median(model))
            model *= self.model_seconds / self._own_seconds
        self.model_seconds = float(np.median(model))
        return np.percentile(others / model, 25, axis=0)[1:].tolist()

    def _take_turns(self, run: Run) -> list[tuple[float, float]]:
        """As on a server, each run finds the caches as a query left them."""
        return [(_time(*self._model), _time(*run)) for _ in range(self.TURNS)][self.SETTLING :]


def _time(session: ort.InferenceSession, feed: Feed) -> float:
    start = time.thread_time()
    session.run(None, feed)
    return time.thread_time() - start


def _nothing() -> Run:
    ports = ([helper.make_tensor_value_info(name, onnx.TensorProto.UINT8, [1])] for name in "xy")
    graph = helper.make_graph([helper.make_node("Identity", ["x"], ["y"])], "nothing", *ports)
    model = helper.make_model(graph, ir_version=8, opset_imports=[helper.make_opsetid("", 17)])
    return open_session(model.SerializeToString()), {"x": np.zeros(1, np.uint8)}
