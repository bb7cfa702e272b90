"""A model in one library and precision, behind one call."""

import threading
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

import numpy as np
import onnxruntime
from numpy.typing import NDArray
from photo import normalise

Run = Callable[[NDArray[Any]], NDArray[Any]]


@dataclass
class Form:
    name: str
    library: str
    """`onnxruntime` or `openvino`."""
    file: str
    settings: dict[str, Any] = field(default_factory=dict)


def output_of(manifest: dict[str, Any]) -> dict[str, Any]:
    """The class scores, or the first output of a model that has none."""
    return dict(manifest.get("output") or manifest["other_outputs"][0])


def for_tensors(file: str, manifest: dict[str, Any], threads: int = 1) -> Run:
    """ONNX Runtime, given the model's own input."""
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads, options.inter_op_num_threads = threads, 1
    options.add_session_config_entry("session.force_spinning_stop", "1")
    session = onnxruntime.InferenceSession(file, options, providers=["CPUExecutionProvider"])
    source, result = manifest["input"]["name"], output_of(manifest)["name"]
    return lambda row: session.run([result], {source: row})[0]


def for_pixels(form: Form, manifest: dict[str, Any], lanes: int = 1, threads: int = 1) -> Run:
    """The result takes what `photo.decode` gives, from `lanes` callers at once."""
    if form.library == "openvino":
        return on_openvino(form, manifest, lanes, threads)
    run = for_tensors(form.file, manifest, threads)
    return lambda pixels: run(normalise(pixels, manifest["input"]))


def read_graph(file: str, manifest: dict[str, Any]) -> Any:
    """With a fixed shape and one output, for which OpenVINO makes its best code."""
    # Triton's environment has no OpenVINO.
    import openvino

    graph = openvino.Core().read_model(file)
    graph.reshape([1, *manifest["input"]["shape"]])
    return openvino.Model([graph.output(output_of(manifest)["name"])], graph.get_parameters())


def on_openvino(form: Form, manifest: dict[str, Any], lanes: int, threads: int) -> Run:
    import openvino

    spec = manifest["input"]
    steps = openvino.preprocess.PrePostProcessor(read_graph(form.file, manifest))
    steps.input().tensor().set_element_type(openvino.Type.u8).set_layout(openvino.Layout("NHWC"))
    steps.input().model().set_layout(openvino.Layout("N" + spec["layout"]))
    if spec["datatype"] == "FP32":
        mean, std = (it if len(it) > 1 else it[0] for it in (spec["mean"], spec["std"]))
        steps.input().preprocess().convert_element_type(openvino.Type.f32).mean(mean).scale(std)
    cores = {"NUM_STREAMS": lanes, "INFERENCE_NUM_THREADS": lanes * threads}
    # Each process would otherwise pin its threads to the same first cores.
    settings = cores | {"ENABLE_CPU_PINNING": False} | form.settings
    compiled = openvino.Core().compile_model(steps.build(), "CPU", settings)
    lane = threading.local()

    def run(pixels: NDArray[Any]) -> NDArray[Any]:
        if not hasattr(lane, "request"):
            lane.request = compiled.create_infer_request()
            lane.input = lane.request.get_input_tensor().data
        lane.input[0] = pixels
        lane.request.infer(share_outputs=True)
        return np.array(lane.request.get_output_tensor().data)

    return run
