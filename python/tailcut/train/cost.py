"""What running a model costs: its multiply-adds, and its time beside the user's model."""

import math
import time
from collections.abc import Sequence

import numpy as np
import onnx
import onnxruntime as ort
from onnx import helper

from .model import Feed, Model, open_session

Run = tuple[ort.InferenceSession, Feed]


def trace(model: onnx.ModelProto, feed: Feed) -> dict[str, tuple[int, ...]]:
    """The shape of every tensor, by running the model."""
    traced = onnx.ModelProto()
    traced.CopyFrom(model)
    names = [name for node in model.graph.node for name in node.output if name]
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


class Stopwatch:
    """Times other models against the user's, so that a busy machine gives a quiet one's figures.

    Each run is compared with the model's just before it, which was slowed alike. The clock is the
    thread's own, so waiting for a core does not count. What other programs do to the caches slows
    small tiles most, so the figure is the one that a quarter of the runs beat.
    """

    FEWEST_ROUNDS, MOST_ROUNDS = 2, 80
    TURNS, SETTLING = 5, 1
    """Runs of each in a round, and how many of those only bring its buffers back into the cache."""

    def __init__(self, model: Model):
        self._model = open_session(model.bytes), model.sample_feed()
        self._nothing = _nothing()
        self.model_seconds = 0.0
        """As of the last measurement."""
        self.ratios([], seconds=0.1)

    def ratios(self, runs: Sequence[Run], seconds: float) -> list[float]:
        """Each one's time over the model's, measured for about `seconds`."""
        rounds, end = [], time.monotonic() + seconds
        while len(rounds) < (self.MOST_ROUNDS if time.monotonic() < end else self.FEWEST_ROUNDS):
            rounds.append([self._take_turns(run) for run in (self._nothing, *runs)])
        model, others = np.concatenate(rounds, axis=1).T
        # A server does not pay for Python, which is a fifth of a tiny model's time.
        overhead = np.median(others[:, 0])
        model, others = (np.maximum(times - overhead, 1e-6) for times in (model, others))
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
