"""Each model is exported once, so its bundle keeps its digest when the libraries are upgraded."""

import hashlib
import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from . import CannotExport

WEIGHTS = "model*.safetensors"
PROCESSORS = ["preprocessor_config.json", "processor_config.json"]
FILES = ["config.json", *PROCESSORS, "model.safetensors.index.json", WEIGHTS]
"""All that is read of a model. None of them can hold code, as a pickle of weights can."""

TOKENIZER = ["tokenizer_config.json", "tokenizer.json", "special_tokens_map.json"]
TOKENIZER += ["added_tokens.json", "vocab.json", "merges.txt", "spiece.model", "tokenizer.model"]
"""Read only for a model that takes any labels. These hold no code either."""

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
    files = files_of(source)
    cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "tailcut/exports"
    kept = cache / digest(files)
    if not kept.exists():
        print(f"note: exporting it to `{kept}`, which is done only once", flush=True)
        # PyTorch takes seconds to import, and a model in the cache does not need it.
        from .libraries import export

        with drafted(kept) as draft, linked(files) as folder:
            export(folder, draft / MODEL)
            if digest(files) != kept.name:
                problem = "its files changed while it was exported"
                raise CannotExport(problem, "run the command again")
    return kept / MODEL


def files_of(source: Path, patterns: list[str] = FILES) -> list[Path]:
    return sorted(file for pattern in patterns for file in source.glob(pattern))


@contextmanager
def linked(files: list[Path]) -> Iterator[Path]:
    """A folder of only these files, so that nothing else can change what a library loads."""
    with tempfile.TemporaryDirectory() as folder:
        for file in files:
            Path(folder, file.name).symlink_to(file.resolve())
        yield Path(folder)


@contextmanager
def drafted(kept: Path) -> Iterator[Path]:
    """A folder to fill, which then becomes `kept` all at once."""
    kept.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=kept.parent) as scratch:
        (draft := Path(scratch, "draft")).mkdir()
        yield draft
        _keep(draft, kept)


def _keep(draft: Path, kept: Path) -> None:
    for file in draft.iterdir():
        with file.open("rb") as written:
            os.fsync(written)
    try:
        draft.rename(kept)
    except OSError:
        # Another command may have exported it meanwhile.
        if not kept.exists():
            raise


def digest(files: list[Path]) -> str:
    whole = hashlib.sha256()
    for file in files:
        with file.open("rb") as content:
            whole.update(file.name.encode() + hashlib.file_digest(content, "sha256").digest())
    return whole.hexdigest()[:24]
