"""Writes a bundle. `docs/bundles.md` describes the format."""

import hashlib
import json
import re
from pathlib import Path

import onnx

from .errors import Unusable
from .folder import MANIFEST_FILE, publish
from .model import Model


def check_name(flag: str, name: str) -> None:
    if not re.fullmatch(r"[A-Za-z0-9_-][A-Za-z0-9._-]{0,127}", name):
        raise Unusable(
            f"`{name}` cannot be part of a URL",
            f"pass `{flag}` with only letters, digits, `.`, `_` and `-`",
        )


def write(
    out: Path,
    model: Model,
    parity: bytes,
    *,
    name: str,
    version: str,
    labels: list[str] | None,
    code: dict,
    measured: dict,
    extras: dict[str, bytes],
) -> None:
    files = _files(model, parity)
    coding = {"code": code, "measured": measured}
    _write(out, model, name, version, labels, files, coding, extras)


def write_exact_only(
    out: Path,
    model: Model,
    name: str,
    version: str,
    labels: list[str] | None = None,
    **measured: object,
) -> None:
    measured = {field: value for field, value in measured.items() if value}
    coding = {"measured": {"agreement": 0} | measured} if measured else {}
    _write(out, model, name, version, labels, {"model.onnx": model.bytes}, coding, {})


def write_for_timing(out: Path, model: Model, parity: bytes = b"", **code: object) -> None:
    files = _files(model, parity) if parity else {"model.onnx": model.bytes}
    coding = {"code": code, "measured": {"agreement": 1}} if parity else {}
    manifest = _manifest(model, "timed", "1", None, files) | coding
    for name, content in (files | {MANIFEST_FILE: json.dumps(manifest).encode()}).items():
        (out / name).write_bytes(content)


def _files(model: Model, parity: bytes) -> dict[str, bytes]:
    proto = onnx.load_from_string(parity)
    onnx.helper.set_model_props(proto, {"tailcut.trained_for": sha256(model.bytes)})
    return {"model.onnx": model.bytes, "parity.onnx": proto.SerializeToString()}


def _write(
    out: Path,
    model: Model,
    name: str,
    version: str,
    labels: list[str] | None,
    files: dict[str, bytes],
    coding: dict,
    extras: dict[str, bytes],
) -> None:
    """`extras` are files that lie beside the models, and that the manifest does not list."""
    manifest = _manifest(model, name, version, labels, files) | coding
    publish(out, files | extras, readable_json(manifest).encode())


def _manifest(
    model: Model, name: str, version: str, labels: list[str] | None, files: dict[str, bytes]
) -> dict:
    return {
        "format": model.format,
        "model": name,
        "version": version,
        "input": model.input,
        **model.outputs.spec(labels),
        "files": {file: sha256(content) for file, content in files.items()},
    }


def readable_json(value: object, indent: str = "") -> str:
    """JSON with a line for each field, but not for each number."""
    inner = indent + "  "
    if isinstance(value, dict):
        lines = (f'{inner}"{key}": {readable_json(item, inner)}' for key, item in value.items())
        text = "{\n" + ",\n".join(lines) + f"\n{indent}}}"
    elif isinstance(value, list) and value and isinstance(value[0], dict):
        items = (inner + readable_json(item, inner) for item in value)
        text = "[\n" + ",\n".join(items) + f"\n{indent}]"
    else:
        text = json.dumps(value)
    return text if indent else text + "\n"


def sha256(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()
