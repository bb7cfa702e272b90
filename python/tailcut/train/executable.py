"""Flags, configurations, labels and photos are read by the `tailcut` executable, with the code that
`deploy` and a frontend use. Its side is `crates/runtime/src/bare/training.rs`."""

import json
import math
import os
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np

from ..client.proxy import program
from .errors import Unusable

Fields = dict[str, Any]


def find_model(
    model: str | Path, labels: Path | None = None, prompt: str | None = None
) -> tuple[Path, str]:
    """Its ONNX file, and the name that `deploy` gives it."""
    found = json.loads(
        _run("find-model", *words({"labels": labels, "prompt": prompt}), "--", model)
    )
    return (Path(found["file"]), found["name"]) if found else (Path(model), "model")


def read_manifest(bundle: Path) -> Fields:
    """With every default filled in. It fails for a damaged bundle."""
    manifest: Fields = json.loads(_run("read-manifest", bundle.absolute()))
    return manifest


def read_model(path: Path, output: str | None, form: str | None) -> tuple[bytes, list[str]]:
    """The model as one file, with ports that a bundle can have, and notes for the user."""
    said = _run("read-model", *words({"output": output, "form": form}), path.absolute())
    notes, _, content = said.partition(b"\n")
    return content, json.loads(notes)


def with_exact_sums(model: bytes) -> bytes | None:
    """Already optimised, as a server runs it where int8 sums can saturate. None if its cannot."""
    return _run("mend-sums", input=model) or None


def read_input(model: Path, port: Fields, flags: Fields) -> tuple[Fields, int, list[str]]:
    """The manifest's `input` and `format`, and notes for the user."""
    given = words(flags | {"port": json.dumps(port)})
    return tuple(json.loads(_run("read-input", *given, model.absolute())))


def read_outputs(path: Path, model: bytes, spec: Fields, flags: Fields) -> tuple[Fields, list[str]]:
    """The model's `scores`, its `others` and any `doubt` about them, and notes for the user."""
    given = words(flags | {"input": json.dumps(spec)})
    return tuple(json.loads(_run("read-outputs", *given, path.absolute(), input=model)))


def read_labels(model: Path, classes: int, file: Path | None, flags: Fields) -> list[str] | None:
    """The names in `file`, or else those in the model's configuration."""
    given = words(flags | {"classes": classes, "labels": file})
    names: list[str] | None = json.loads(_run("read-labels", *given, model.absolute()))
    return names


def read_column(file: Path, column: str, are_counted: bool) -> list[str]:
    flags = ["--counted"] if are_counted else []
    names: list[str] = json.loads(_run("read-column", *flags, "--", file, column))
    return names


def read_photos(
    files: Sequence[Path], shape: tuple[int, int, int], spec: Fields
) -> Iterator[np.ndarray | None]:
    """Each one's UINT8 pixels, [C, H, W], under the manifest's `input` in `spec`. It is None for a
    file that a frontend would refuse."""
    pixels = {"name": "", "datatype": "UINT8", "shape": shape, "layout": "CHW"}
    spec = spec | pixels | {"mean": [0], "std": [1]}
    output = _run("read-photos", f"--input={json.dumps(spec)}", *(x.absolute() for x in files))
    rest = np.frombuffer(output, np.uint8)
    for _ in files:
        end = 1 + math.prod(shape) * bool(rest[0])
        yield rest[1:end].reshape(shape) if rest[0] else None
        rest = rest[end:]


def time_bundles(folders: Sequence[Path], seconds: float) -> tuple[list[str | None], list[Fields]]:
    """Why a server's own kernels would not run each one's model. If they run any, also each one's
    `seconds` on a server, and the time of each of its `sizes` over that."""
    return tuple(json.loads(_run("time-bundles", str(round(1000 * seconds)), *folders)))


def words(flags: Fields) -> Iterator[str]:
    for name, value in flags.items():
        flag, separator = f"--{name.replace('_', '-')}", "x" if name == "size" else ","
        if value is True:
            yield flag
        elif value is not None and value is not False:
            yield f"{flag}={separator.join(map(str, np.ravel(value)))}"


def _run(step: str, *arguments: str | Path, input: bytes = b"") -> bytes:
    return run("train", step, *arguments, input=input)


def run(*arguments: str | Path, input: bytes = b"") -> bytes:
    command = [os.environ.get("TAILCUT") or program(), *arguments]
    environment = os.environ | {"TAILCUT_LOG_FORMAT": "text"}
    # In a session of its own, it is spared the Ctrl-C after which training saves its work.
    done = subprocess.run(
        command, input=input, capture_output=True, env=environment, start_new_session=True
    )
    if done.returncode:
        said = done.stderr.decode(errors="replace").strip().removeprefix("error: ")
        problem, _, hint = said.split("\n\n")[0].partition("\nhint: ")
        problem = problem or f"`{command[0]}` ended with status {done.returncode}"
        raise Unusable(problem, hint or f"see `tailcut {arguments[0]} --help`")
    return done.stdout
