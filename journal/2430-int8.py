"""How far apart kinds of processor are on quantised models, with some settings of the runtime.

PYTHONPATH=harness python journal/2430-int8.py PHOTOS FOLDER TIMM_MODEL_OR_ONNX...
"""

import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import onnxruntime

SETTINGS = ["default", "unsaturated", "unsaturated, no layouts"]
COUNT = 24


def run(model: str, inputs: str, out: str) -> None:
    results = {}
    for setting in SETTINGS:
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads, options.log_severity_level = 1, 3
        if "unsaturated" in setting:
            options.add_session_config_entry("session.x64quantprecision", "1")
        disabled = ["NchwcTransformer"] * ("layouts" in setting)
        session = onnxruntime.InferenceSession(model, options, disabled_optimizers=disabled)
        port = session.get_inputs()[0]
        border = [(0, 0)] * 2 + [(0, side - 224) for side in port.shape[2:]]
        images, began = np.pad(np.load(inputs), border, "reflect"), time.process_time()
        results[setting] = [session.run(None, {port.name: it[None]})[0][0] for it in images]
        results[f"{setting} ms"] = 1e3 * (time.process_time() - began) / COUNT
    np.savez(out, **results)


def variants(name: str, folder: Path, images: np.ndarray) -> list[Path]:
    import timm
    import torch
    import transformers
    from onnxruntime import quantization as q

    class Samples(q.CalibrationDataReader):
        def __init__(self) -> None:
            self.rows = iter({"x": it[None]} for it in images[:8])

        def get_next(self) -> dict | None:
            return next(self.rows, None)

    kinds = ["floats", "8 bits", "7 bits", "convolutions only", "dynamic"]
    paths = [folder / f"{Path(name).name} {it}.onnx" for it in kinds]
    floats, full, reduced, partly, dynamic = paths
    if "/" in name:
        network = transformers.AutoModelForImageClassification.from_pretrained(name)
    else:
        network = timm.create_model(name, pretrained=True)
    torch.onnx.export(
        network.eval(), torch.tensor(images[:1]), floats, input_names=["x"], dynamo=False
    )
    types = {"activation_type": q.QuantType.QUInt8, "per_channel": True}
    q.quantize_static(floats, full, Samples(), **types)
    q.quantize_static(floats, reduced, Samples(), reduce_range=True, **types)
    q.quantize_static(floats, partly, Samples(), op_types_to_quantize=["Conv"], **types)
    q.quantize_dynamic(floats, dynamic, weight_type=q.QuantType.QUInt8)
    return paths


def main(photos: str, folder: Path, *names: str) -> None:
    from PIL import Image

    import processors

    files = sorted(it for it in Path(photos).rglob("*") if it.is_file())[::10][:COUNT]
    images = np.float32([Image.open(it).convert("RGB").resize((224, 224)) for it in files])
    np.save(inputs := folder / "inputs.npy", images := (images.transpose(0, 3, 1, 2) - 115) / 58)
    kinds = [{}]
    kinds += [processors.preload(getattr(processors, it), folder / it) for it in ["AVX2", "SSE"]]
    for name in names:
        for model in [Path(name)] if name.endswith(".onnx") else variants(name, folder, images):
            results = []
            for kind in kinds:
                command = [sys.executable, __file__, "run", model, inputs, folder / "out.npz"]
                subprocess.run(command, env=os.environ | kind, check=True)
                results.append(dict(np.load(folder / "out.npz")))
            for setting in SETTINGS:
                first, times = results[0][setting], [f"{it[f'{setting} ms']:.0f}" for it in results]
                print(f"{model.stem}, {setting}: {'/'.join(times)} ms", end="")
                for kind, result in zip(["AVX2", "SSE"], results[1:], strict=True):
                    gaps = np.abs(result[setting] - first).max(1)
                    print(f"; {kind} {(gaps > 1e-4).sum()} differ, by {gaps.max():.1g}", end="")
                print(flush=True)


if sys.argv[1] == "run":
    run(*sys.argv[2:])
else:
    main(sys.argv[1], Path(sys.argv[2]), *sys.argv[3:])
