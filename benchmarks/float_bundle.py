"""Copies a bundle whose model takes UINT8 into one that takes the same pixels as floats.

    .venv/bin/python benchmarks/float_bundle.py demo/bundles/1 runs/float

The `hostile_input` example uses it to show what values outside 0-255 can do.
"""

import hashlib
import json
import shutil
import sys
from pathlib import Path

import onnx

folder = Path(shutil.copytree(*sys.argv[1:]))
manifest = json.loads((folder / "manifest.json").read_text())
model, parity = (onnx.load(folder / name) for name in ["model.onnx", "parity.onnx"])


def save(graph: onnx.ModelProto, name: str) -> str:
    onnx.save(graph, folder / name)
    manifest["files"][name] = hashlib.sha256((folder / name).read_bytes()).hexdigest()
    return manifest["files"][name]


model.graph.input[0].type.tensor_type.elem_type = onnx.TensorProto.FLOAT
onnx.helper.set_model_props(parity, {"tailcut.trained_for": save(model, "model.onnx")})
save(parity, "parity.onnx")
manifest["input"]["datatype"] = "FP32"
(folder / "manifest.json").write_text(json.dumps(manifest))
