"""Each model is exported once, so its bundle keeps its digest when the libraries are upgraded."""

import hashlib
import os
import tempfile
from pathlib import Path

from . import CannotExport

WEIGHTS = "model*.safetensors"
PROCESSORS = ["preprocessor_config.json", "processor_config.json"]
FILES = ["config.json", *PROCESSORS, "model.safetensors.index.json", WEIGHTS]
"""All that is read of a model. None of them can hold code, as a pickle of weights can."""

MODEL = "model.onnx"


def exported(source: Path) -> Path:
    """The ONNX file of the model in this folder, with its configuration beside it."""
    if not (source / "config.json").is_file():
        raise CannotExport("it has no config.json, so it is not timm's or transformers'")
    if not any(source.glob(WEIGHTS)):
        raise CannotExport(
            "it has no model.safetensors, and weights in other forms can run code as they load",
            "save it with safetensors, or export it to ONNX and pass that file",
        )
    files = sorted(file for pattern in FILES for file in source.glob(pattern))
    cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "tailcut/exports"
    kept = cache / _digest(files)
    if not kept.exists():
        cache.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=cache) as scratch:
            _export(files, Path(scratch), kept)
    return kept / MODEL


def _export(files: list[Path], scratch: Path, kept: Path) -> None:
    print(f"note: exporting it to `{kept}`, which is done only once", flush=True)
    # PyTorch takes seconds to import, and a model in the cache does not need it.
    from .libraries import export

    # The libraries see only these files, so nothing else in the folder can change what they load.
    source, draft = scratch / "source", scratch / "draft"
    source.mkdir()
    draft.mkdir()
    for file in files:
        (source / file.name).symlink_to(file.resolve())
    export(source, draft / MODEL)
    if _digest(files) != kept.name:
        raise CannotExport("its files changed while it was exported", "run the command again")
    for file in draft.iterdir():
        with file.open("rb") as written:
            os.fsync(written)
    try:
        draft.rename(kept)
    except OSError:
        # Another command may have exported it meanwhile.
        if not kept.exists():
            raise


def _digest(files: list[Path]) -> str:
    whole = hashlib.sha256()
    for file in files:
        with file.open("rb") as content:
            whole.update(file.name.encode() + hashlib.file_digest(content, "sha256").digest())
    return whole.hexdigest()[:24]
