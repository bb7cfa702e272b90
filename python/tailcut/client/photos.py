"""A photo's request and its response, as at a frontend's `/classify` and `/embed`."""

import io
import json
import os
import secrets
import struct
import threading
import zlib
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeAlias, Union
from urllib.parse import urlencode

import numpy as np

from .connection import Response
from .messages import A, digest_of, failure, microseconds_until, post
from .outcomes import Album, BadRequest, Classified, Embedded, Failure, Results
from .shrinking import ORIENTATION, Advice, upright

if TYPE_CHECKING:
    from PIL.Image import Image

Photo: TypeAlias = Union[str, os.PathLike[str], bytes, bytearray, memoryview, "Image"]
Photos: TypeAlias = list[Any] | tuple[Photo, ...]

# A frontend takes a little more by default. Compressing is slow, so it is only to get under this.
USUAL_MOST_BYTES = (16 << 20) - 1024
FORM_BYTES = 256
MOST_WEBP_SIDE = 16_383

_reading: list[threading.Lock] = []
"""Pillow reads an image's file when it is first used, which two threads must not do at once."""


def _renew_locks() -> None:
    _reading[:] = (threading.Lock() for _ in range(251))


_renew_locks()
os.register_at_fork(after_in_child=_renew_locks)


def file_of(photo: Photo, advice: Advice | None = None) -> bytes:
    """A path that cannot be read raises its own error."""
    if isinstance(photo, str | os.PathLike):
        photo = Path(photo).read_bytes()
    [file] = files_of([photo], advice)
    if isinstance(file, BadRequest):
        raise file
    return file


def files_of(
    photos: Sequence[Photo | BadRequest], advice: Advice | None
) -> list[bytes | BadRequest]:
    """For one request. Images share the room in its body that the files leave, by their pixels."""
    files = [
        it if isinstance(it, BadRequest) else _tried(_file_or_image, it, advice) for it in photos
    ]
    room = USUAL_MOST_BYTES - sum(len(it) for it in files if isinstance(it, bytes))
    room -= FORM_BYTES * (len(files) - 1)
    pixels = sum(it.width * it.height for it in files if not isinstance(it, bytes | BadRequest))

    def encoded(image: "Image") -> bytes:
        with _lock_of(image):
            return _encoded(image, room * image.width * image.height // max(pixels, 1))

    return [it if isinstance(it, bytes | BadRequest) else _tried(encoded, it) for it in files]


def _tried(read: Callable[..., A], *arguments: object) -> A | BadRequest:
    try:
        return read(*arguments)
    except BadRequest as failure:
        return failure
    # Pillow's readers raise errors of many kinds.
    except Exception as error:
        return BadRequest("bad_input", f"the photo cannot be read: {error}")


def _lock_of(image: "Image") -> threading.Lock:
    return _reading[id(image) % len(_reading)]


def _file_or_image(photo: Photo, advice: Advice | None) -> "bytes | Image":
    if isinstance(photo, str | os.PathLike):
        photo = Path(photo).read_bytes()
    if isinstance(photo, bytes | bytearray | memoryview):
        return advice.shrunk(bytes(photo)) if advice else bytes(photo)
    if not hasattr(photo, "getexif"):
        raise BadRequest("bad_input", "pass a photo's path, its file's bytes, or a PIL image")
    with _lock_of(photo):
        if not (file := _unread_jpeg(photo)):
            return (advice.jpeg_of(photo) if advice else None) or photo
    return _file_or_image(file, advice)


def _unread_jpeg(image: "Image") -> bytes | None:
    """The file of an image that has only been opened."""
    from PIL import Image

    file = getattr(image, "fp", None)
    if image.format not in ("JPEG", "MPO") or file is None or file.closed or image.tell():
        return None
    # Pillow has tiles until it has decoded them, which any change to the pixels makes it do.
    if not getattr(image, "tile", None):
        return None
    file.seek(0)
    content: bytes = file.read()
    looks = [
        (it.size, it.mode, it.getexif().get(ORIENTATION))
        for it in (image, Image.open(io.BytesIO(content)))
    ]
    return content if looks[0] == looks[1] else None


def _encoded(image: "Image", most_bytes: int) -> bytes:
    """Its very pixels, in the quickest form that is small enough."""
    from PIL import features

    if image.mode.startswith(("I", "F")):
        raise BadRequest("bad_input", f"the image's mode is {image.mode}; scale it to 8 bits")
    image = upright(image)
    if image.mode not in ("L", "RGB"):
        image = image.convert("RGB")
    if (image.width * len(image.mode) + 1) * image.height <= 0.99 * most_bytes:
        return _stored_png(image)
    image.save(file := io.BytesIO(), "PNG", compress_type=zlib.Z_RLE, exif=b"")
    suits_webp = max(image.size) <= MOST_WEBP_SIDE and features.check("webp")
    if file.tell() > most_bytes and suits_webp:
        options = {"lossless": True, "method": 1, "quality": 25, "exif": b"", "xmp": b""}
        image.save(file := io.BytesIO(), "WEBP", **options)
    return file.getvalue()


def _stored_png(image: "Image") -> bytes:
    """Pillow takes ten times as long, even with no compression."""

    def chunk(named: bytes) -> bytes:
        return b"".join(
            [struct.pack(">I", len(named) - 4), named, struct.pack(">I", zlib.crc32(named))]
        )

    # Each row begins with the number of its filter, which is none.
    rows = np.pad(np.asarray(image).reshape(image.height, -1), [(0, 0), (1, 0)])
    head = struct.pack(">IIBB3x", *image.size, 8, 0 if image.mode == "L" else 2)
    parts = [b"IHDR" + head, b"IDAT" + zlib.compress(rows.data, 0), b"IEND"]
    return b"".join([b"\x89PNG\r\n\x1a\n", *map(chunk, parts)])


@dataclass
class Upload:
    path: str
    token: str | None
    parameters: dict[str, Any]
    files: list[bytes]
    has_deadline: bool
    """If not, each model has its own."""

    def encode(self, give_up_at: float) -> list[bytes]:
        body, headers = (self.files, "") if len(self.files) == 1 else _form(self.files)
        headers += digest_of(body)
        # This comes last, since the proxy counts from the request's first byte.
        parts = len(self.files) * (self.parameters.get("models", "").count(",") + 1)
        timeout = microseconds_until(give_up_at, parts) if self.has_deadline else None
        given = self.parameters | {"timeout": timeout}
        query = urlencode({name: value for name, value in given.items() if value is not None})
        return post(f"{self.path}?{query}", self.token, body, headers)


def _form(files: list[bytes]) -> tuple[list[bytes], str]:
    """Its parts, and the header that describes them."""
    boundary = secrets.token_hex(16)
    head = f'--{boundary}\r\ncontent-disposition: form-data; name="file"; filename="photo"\r\n\r\n'
    parts = [part for file in files for part in (head.encode(), file, b"\r\n")]
    kind = f"content-type: multipart/form-data; boundary={boundary}\r\n"
    return [*parts, f"--{boundary}--".encode()], kind


def outcome(response: Response, frontend: str) -> Classified | Embedded | Results | Failure:
    return _of_photo(json.loads(response.body), frontend)


def album(files: Sequence[bytes | BadRequest], response: Response, frontend: str) -> Album:
    """Those of the `files` that could not be read were not sent, and keep their places."""
    body = json.loads(response.body)
    outcomes: Album = [_of_photo(photo, frontend) for photo in body.get("photos", [body])]
    for place, file in enumerate(files):
        if isinstance(file, BadRequest):
            outcomes.insert(place, file)
    return outcomes


def _of_photo(body: dict[str, Any], frontend: str) -> Classified | Embedded | Results | Failure:
    if "error" in body:
        return failure(body)
    if "results" not in body:
        return _answer(body, frontend)
    return {
        model: failure(marks) if "error" in marks else _answer(marks, frontend)
        for model, marks in body["results"].items()
    }


def _answer(marks: dict[str, Any], frontend: str) -> Classified | Embedded:
    name = "embedding" if "embedding" in marks else "scores"
    values = marks.pop(name)
    outputs = {} if values is None else {name: np.array(values, np.float32)}
    common = outputs, marks["kind"], marks["model_version"], marks, frontend
    if name == "embedding":
        return Embedded(*common)
    return Classified(*common, marks.pop("labels"), marks.pop("classes"), marks.pop("tags", None))
