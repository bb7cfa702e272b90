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
from .messages import head, microseconds
from .outcomes import BadRequest, Classified, Embedded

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

    def encode(self, seconds_left: float) -> bytes:
        given = {name: value for name, value in self.parameters.items() if value is not None}
        query = urlencode(given | {"timeout": microseconds(seconds_left)})
        return head(f"{self.path}?{query}", self.token, len(self.file)) + self.file


def classified(response: Response, frontend: str) -> Classified:
    marks = json.loads(response.body)
    outputs = {"scores": np.array(marks.pop("scores"), np.float32)}
    named = marks.pop("labels"), marks.pop("classes"), marks.pop("tags", None)
    return Classified(outputs, marks["kind"], marks["model_version"], marks, frontend, *named)


def embedded(response: Response, frontend: str) -> Embedded:
    marks = json.loads(response.body)
    outputs = {"embedding": np.array(marks.pop("embedding"), np.float32)}
    return Embedded(outputs, marks["kind"], marks["model_version"], marks, frontend)
