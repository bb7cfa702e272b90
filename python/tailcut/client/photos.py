"""A photo's request and its response, as at a frontend's `/classify` and `/embed`."""

import io
import json
import os
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeAlias, Union
from urllib.parse import urlencode

import numpy as np

from .connection import Response
from .messages import failure, head, microseconds
from .outcomes import BadRequest, Classified, Embedded, Results

if TYPE_CHECKING:
    from PIL.Image import Image

Photo: TypeAlias = Union[str, os.PathLike[str], bytes, bytearray, memoryview, "Image"]


def file_of(photo: Photo) -> bytes:
    if isinstance(photo, bytes | bytearray | memoryview):
        return bytes(photo)
    if isinstance(photo, str | os.PathLike):
        return Path(photo).read_bytes()
    if not hasattr(photo, "getexif"):
        raise BadRequest("bad_input", "pass a photo's path, its file's bytes, or a PIL image")
    from PIL import ImageOps

    # A JPEG would change the pixels, and so some labels.
    upright, file = ImageOps.exif_transpose(photo), io.BytesIO()
    if upright.mode.startswith(("I", "F")):
        raise BadRequest("bad_input", f"the image's mode is {upright.mode}; scale it to 8 bits")
    upright.convert("L" if upright.mode == "L" else "RGB").save(file, "PNG", compress_level=1)
    return file.getvalue()


@dataclass
class Upload:
    path: str
    token: str | None
    parameters: dict[str, Any]
    file: bytes
    has_deadline: bool
    """If not, each model has its own."""

    def encode(self, seconds_left: float) -> bytes:
        given = self.parameters | {
            "timeout": microseconds(seconds_left) if self.has_deadline else None
        }
        query = urlencode({name: value for name, value in given.items() if value is not None})
        return head(f"{self.path}?{query}", self.token, len(self.file)) + self.file


def one_answer(response: Response, frontend: str) -> Classified | Embedded:
    return _answer(json.loads(response.body), frontend)


def results(response: Response, frontend: str) -> Results:
    return {
        model: failure(marks) if "error" in marks else _answer(marks, frontend)
        for model, marks in json.loads(response.body)["results"].items()
    }


def _answer(marks: dict[str, Any], frontend: str) -> Classified | Embedded:
    name = "embedding" if "embedding" in marks else "scores"
    outputs = {name: np.array(marks.pop(name), np.float32)}
    common = outputs, marks["kind"], marks["model_version"], marks, frontend
    if name == "embedding":
        return Embedded(*common)
    return Classified(*common, marks.pop("labels"), marks.pop("classes"), marks.pop("tags", None))
