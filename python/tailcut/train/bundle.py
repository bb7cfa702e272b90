"""Writes a bundle. `docs/bundles.md` describes the format."""

import hashlib
import io
import json
import os
import re
import warnings
from pathlib import Path

import numpy as np
import onnx
import torch

from .codes import Code
from .confidence import Curve
from .errors import Unusable
from .model import Model

MANIFEST_FILE = "manifest.json"


def check_name(flag: str, name: str) -> None:
    if not re.fullmatch(r"[A-Za-z0-9_-][A-Za-z0-9._-]{0,127}", name):
        raise Unusable(
            f"`{name}` cannot be part of a URL",
            f"pass `{flag}` with only letters, digits, `.`, `_` and `-`",
        )


def check_free(out: Path) -> None:
    if (out / MANIFEST_FILE).exists():
        raise Unusable(
            f"`{out}` already holds a bundle, and a bundle never changes",
            "pass another `--out`, or delete that folder",
        )


def make_folder(out: Path) -> None:
    try:
        out.mkdir(parents=True, exist_ok=True)
        if not os.access(out, os.W_OK):
            raise PermissionError("permission denied")
    except OSError as error:
        raise Unusable(f"cannot write to `{out}`: {error}", "pass another `--out`") from None


def parity_feed(code: Code) -> dict[str, np.ndarray]:
    return {
        "parity": np.zeros((1, *code.task.shape), np.uint8),
        "present": np.ones((1, code.k), np.uint8),
    }


def parity_onnx(code: Code) -> bytes:
    return to_onnx(code, parity_feed(code), code.output_name)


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
    model: Model,
    code: Code,
    *,
    name: str,
    version: str,
    labels: list[str] | None,
    curves: list[Curve],
    measured: dict,
) -> None:
    parity = onnx.load_from_string(parity_onnx(code))
    onnx.helper.set_model_props(parity, {"tailcut.trained_for": sha256(model.bytes)})
    files = {"model.onnx": model.bytes, "parity.onnx": parity.SerializeToString()}
    coding = {"code": code.spec() | {"confidence": curves}, "measured": measured}
    _write(out, model, name, version, labels, files, coding)


def write_exact_only(out: Path, model: Model, name: str, version: str) -> None:
    _write(out, model, name, version, None, {"model.onnx": model.bytes}, {})


def _write(
    out: Path,
    model: Model,
    name: str,
    version: str,
    labels: list[str] | None,
    files: dict[str, bytes],
    coding: dict,
) -> None:
    manifest = {
        "format": 2 if model.outputs.others else 1,
        "model": name,
        "version": version,
        "input": {
            "name": model.input_name,
            "datatype": model.datatype,
            "shape": model.sample_feed()[model.input_name].shape[1:],
            "layout": model.layout,
            "mean": model.mean,
            "std": model.std,
            "resize": model.resize,
        },
        **model.outputs.spec(labels),
        "files": {file: sha256(content) for file, content in files.items()},
        **coding,
    }
    # The manifest goes last: a folder that has one is a whole bundle.
    for file, content in (files | {MANIFEST_FILE: readable_json(manifest).encode()}).items():
        draft = out / f"{file}.draft"
        with draft.open("wb") as handle:
            handle.write(content)
            handle.flush()
            os.fsync(handle.fileno())
        draft.replace(out / file)


def readable_json(value: object, indent: str = "") -> str:
    """JSON with a line for each field, but not for each number."""
    inner = indent + "  "
    if isinstance(value, dict):
        lines = (f'{inner}"{key}": {readable_json(item, inner)}' for key, item in value.items())
        text = "{\n" + ",\n".join(lines) + f"\n{indent}}}"
    else:
        text = json.dumps(value)
    return text if indent else text + "\n"


def sha256(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()
