"""An ONNX file may keep any of its tensors in another file, as PyTorch's do by default. A bundle
needs them all inside. `crates/bundle/src/weights.rs` is the twin that deploys."""

import codecs
from collections.abc import Iterator
from pathlib import Path

import onnx
from google.protobuf.message import Message

from .console import say

MOST_BYTES = 2**31 - 1
"""Protobuf reads no larger message."""

MOST_SNIFFED, FEWEST_LETTERS = 16 << 10, 9
"""A file is judged to be text by this many bytes, if it has this many different ones."""

ODD_ONE_IN = 12
"""One in so many may be of any kind, if it begins or ends as text does."""

SECRETS = [
    "der",
    "key",
    "p8",
    "p12",
    "pfx",
    "pk8",
    "jks",
    "keystore",
    "keytab",
    "gpg",
    "kdbx",
    "db",
]
"""How the names of binary keys and stores of secrets end."""


def as_one_file(path: Path) -> bytes:
    """The model with all its weights inside. One that has them there comes back unchanged."""
    content = path.read_bytes()
    model, room, files = onnx.load_from_string(content), MOST_BYTES - len(content), set()
    for tensor in list(_tensors(model)):
        if tensor.data_location == onnx.TensorProto.EXTERNAL:
            place = {entry.key: entry.value for entry in tensor.external_data}
            tensor.raw_data = values = _read(path, place, room)
            tensor.data_location = onnx.TensorProto.DEFAULT
            del tensor.external_data[:]
            room -= len(values)
            files.add(place["location"])
    if files:
        say(f"note: took in the weights in {', '.join(map(repr, sorted(files)))}")
        content = model.SerializeToString()
    # ONNX Runtime would read these bytes as its own format, and so not as we do.
    if content[4:8] == b"ORTM":
        raise ValueError("it is in ONNX Runtime's own format, and not ONNX")
    return content


def _tensors(part: Message) -> Iterator[onnx.TensorProto]:
    """All of them, whichever subgraph, function or attribute they are in."""
    if isinstance(part, onnx.TensorProto):
        yield part
        return
    for field, value in part.ListFields():
        if field.message_type:
            for inner in [value] if isinstance(value, Message) else value:
                yield from _tensors(inner)


def _read(model: Path, place: dict[str, str], room: int) -> bytes:
    if not (name := place.get("location")):
        raise ValueError("a weight does not say which file it is in")
    # Otherwise a model could have any file on this machine copied into its bundle.
    file = (model.parent / name).resolve()
    # Hugging Face's cache keeps all of a model's files in one such folder, and links to them.
    is_cached = file.parent.name == "blobs" and file.parent == model.resolve().parent
    is_inside = file.is_relative_to(folder := model.parent.resolve())
    if not (is_inside or is_cached):
        raise ValueError(
            f"its weights are outside its folder, since {name!r} leads to `{file}`. If those are "
            "its weights, copy them in place of the link, as `cp -rL` does"
        )
    if is_inside and _is_named_as_secret(file.relative_to(folder)):
        raise ValueError(
            f"it takes `{file}` for weights, but that is hidden or named as a key, and may be a "
            "secret. Distrust the model. If those are its weights, save it as one file with "
            "`onnx.save`"
        )
    if not file.is_file():
        raise ValueError(f"its weights in {name!r} are missing, or are not a plain file")
    if _is_text(file):
        raise ValueError(
            f"it takes {name!r} for weights, but that file is text, and may be a secret of yours. "
            "If it is Git LFS's pointer, run `git lfs pull`. Otherwise distrust the model"
        )
    offset = int(place.get("offset", 0))
    rest = file.stat().st_size - offset
    length = int(place.get("length", rest))
    if offset < 0 or not 0 <= length <= rest:
        raise ValueError(f"its weights in {name!r} are cut off")
    if length > room:
        raise ValueError("with its weights it is over 2 GB")
    with file.open("rb") as handle:
        handle.seek(offset)
        return handle.read(length)


def _is_named_as_secret(path: Path) -> bool:
    return path.suffix[1:].lower() in SECRETS or any(part.startswith(".") for part in path.parts)


def _is_text(file: Path) -> bool:
    """A download often lands beside tokens and keys. Most are text, which no run of weights is."""
    with file.open("rb") as handle:
        start = handle.read(MOST_SNIFFED)
    # A long file's end says nothing of its start, and weights of 7 bits are mostly letters.
    ends_a_line = len(start) < MOST_SNIFFED and start.endswith((b"\n", b"\n\0"))
    # But so many weights, if they go as low as a line's end, have other low values too.
    is_plain = all(map(_is_plain, start.decode("latin-1")))
    has_lines = len(start) == MOST_SNIFFED and b"\n" in start and is_plain
    has_mark = ends_a_line or has_lines or start.startswith((b"\xff\xfe", b"\xfe\xff"))
    try:
        # The last letter may have been cut in two.
        text = codecs.getincrementaldecoder("utf-8")().decode(start)
        is_text = all(map(_is_plain, text))
    except UnicodeDecodeError:
        is_text = False
    # In another encoding, or with a few odd bytes, it still begins or ends as text does.
    start = start.replace(b"\0", b"")
    odd = sum(byte > 127 or not _is_plain(chr(byte)) for byte in start)
    is_text |= has_mark and odd <= len(start) // ODD_ONE_IN
    # A few numbers, or many that are much the same, may look like text by chance.
    return is_text and len(set(start)) >= FEWEST_LETTERS


def _is_plain(letter: str) -> bool:
    return letter >= " " or letter in "\t\n\r\x1b"
