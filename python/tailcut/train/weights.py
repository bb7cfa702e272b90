"""An ONNX file may keep any of its tensors in another file, as PyTorch's do by default. A bundle
needs them all inside. `crates/bundle/src/weights.rs` is the twin that deploys."""

from collections.abc import Iterator
from pathlib import Path

import onnx
from google.protobuf.message import Message

from .console import say

MOST_BYTES = 2**31 - 1
"""Protobuf reads no larger message."""


def as_one_file(path: Path) -> bytes:
    """The model with all its weights inside. One that has them there comes back unchanged."""
    content = path.read_bytes()
    model, room, files = onnx.load_from_string(content), MOST_BYTES - len(content), set()
    for tensor in list(_tensors(model)):
        if tensor.data_location == onnx.TensorProto.EXTERNAL:
            place = {entry.key: entry.value for entry in tensor.external_data}
            tensor.raw_data = values = _read(path.parent, place, room)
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


def _read(folder: Path, place: dict[str, str], room: int) -> bytes:
    if not (name := place.get("location")):
        raise ValueError("a weight does not say which file it is in")
    # Otherwise a model could have any file on this machine copied into its bundle.
    file = (folder / name).resolve()
    if not file.is_relative_to(folder.resolve()):
        raise ValueError(
            f"its weights are outside its folder, since {name!r} leads to `{file}`. If those are "
            "its weights, copy them in place of the link, as `cp -rL` does"
        )
    if not file.is_file():
        raise ValueError(f"its weights in {name!r} are missing, or are not a plain file")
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
