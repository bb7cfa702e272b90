"""Writes bundles whose models are built by hand, and not trained."""

import hashlib
import json
from pathlib import Path

from onnx import GraphProto, helper


def write_bundle(folder: Path, model: GraphProto, parity: GraphProto, tensor: dict, code: dict):
    """Version 1 of a model that is named after its graph. Its parity model must be exact."""
    files = {"model.onnx": export(model, {})}
    files["parity.onnx"] = export(parity, {"tailcut.trained_for": sha256(files["model.onnx"])})
    [scores] = model.output
    classes = scores.type.tensor_type.shape.dim[-1].dim_value
    manifest = {
        "format": 2 if "sizes" in code else 1,
        "model": model.name,
        "version": "1",
        "input": {"name": model.input[0].name} | tensor,
        "output": {"name": scores.name, "classes": classes, "form": "logits", "labels": None},
        "code": code | {"losses_covered": 1},
        "files": {name: sha256(content) for name, content in files.items()},
        "measured": {"base_top1": None, "agreement": 1.0},
    }
    folder.mkdir()
    for name, content in {**files, "manifest.json": json.dumps(manifest).encode()}.items():
        (folder / name).write_bytes(content)


def export(graph: GraphProto, metadata: dict) -> bytes:
    model = helper.make_model(graph, ir_version=8, opset_imports=[helper.make_opsetid("", 17)])
    helper.set_model_props(model, metadata)
    return model.SerializeToString()


def sha256(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()
