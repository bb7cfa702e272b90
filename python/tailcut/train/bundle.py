"""Writes a bundle. `docs/bundles.md` describes the format."""

import hashlib
import io
import json
import warnings
from pathlib import Path

import numpy as np
import onnx
import torch

from .codes import Code
from .model import Model


def parity_feed(code: Code) -> dict[str, np.ndarray]:
    return {
        "parity": np.zeros((1, *code.shape), np.uint8),
        "present": np.ones((1, code.k), np.uint8),
    }


def to_onnx(network: torch.nn.Module, feed: dict[str, np.ndarray], output: str) -> bytes:
    """Exports `network` with a dynamic batch size."""
    file = io.BytesIO()
    with warnings.catch_warnings():
        # The tracing exporter is deprecated, but it is fast and needs no further packages.
        warnings.simplefilter("ignore")
        torch.onnx.export(
            network.eval(),
            tuple(torch.from_numpy(tensor) for tensor in feed.values()),
            file,
            input_names=list(feed),
            output_names=[output],
            dynamic_axes={name: {0: "N"} for name in (*feed, output)},
            opset_version=17,
            dynamo=False,
        )
    return file.getvalue()


def write(
    out: Path,
    name: str,
    version: str,
    labels: list[str] | None,
    model: Model,
    code: Code,
    measured: dict,
) -> None:
    parity = onnx.load_from_string(to_onnx(code, parity_feed(code), "sum"))
    onnx.helper.set_model_props(parity, {"tailcut.trained_for": sha256(model.bytes)})
    files = {"model.onnx": model.bytes, "parity.onnx": parity.SerializeToString()}
    shape = model.sample_feed()[model.input_name].shape[1:]
    manifest = {
        "format": 1,
        "model": name,
        "version": version,
        "input": {
            "name": model.input_name,
            "datatype": model.datatype,
            "shape": shape,
            "layout": model.layout,
            "mean": model.mean,
            "std": model.std,
        },
        "output": {
            "name": model.output_name,
            "classes": model.classes,
            "form": model.form,
            "labels": labels,
        },
        "code": {"name": code.name, "k": code.k, "losses_covered": 1},
        "files": {file: sha256(content) for file, content in files.items()},
        "measured": measured,
    }
    out.mkdir(parents=True, exist_ok=True)
    for file, content in files.items():
        (out / file).write_bytes(content)
    (out / "manifest.json").write_text(json.dumps(manifest, indent=2) + "\n")


def sha256(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()
