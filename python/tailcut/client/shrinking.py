"""Shrinks a photo before it is sent, as its model's metadata advises."""

import io
import json
from dataclasses import dataclass
from typing import TYPE_CHECKING

from .connection import Response

if TYPE_CHECKING:
    from PIL.Image import Image


@dataclass(frozen=True, order=True)
class Advice:
    short_side: int
    filter: str
    quality: int
    subsampling: str

    def jpeg_of(self, image: "Image") -> bytes | None:
        """None if the image is small enough already, or has more than 8 bits."""
        from PIL import Image, ImageOps

        scale = self.short_side / min(image.size)
        if scale >= 1 or image.mode.startswith(("I", "F")):
            return None
        upright = ImageOps.exif_transpose(image).convert("RGB")
        width, height = (round(side * scale) for side in upright.size)
        small = upright.resize((width, height), Image.Resampling[self.filter.upper()])
        small.save(file := io.BytesIO(), "JPEG", quality=self.quality, subsampling=self.subsampling)
        return file.getvalue()

    def shrunk(self, file: bytes) -> bytes:
        """A file that Pillow cannot read stays as it is, for the frontend to read or refuse."""
        from PIL import Image

        try:
            small = self.jpeg_of(Image.open(io.BytesIO(file)))
        except (OSError, SyntaxError, ValueError, Image.DecompressionBombError):
            return file
        return min(file, small or file, key=len)


def advice_in(response: Response, _frontend: str) -> Advice | None:
    """None for a model that needs a photo's own pixels, and from a frontend too old to say."""
    said = json.loads(response.body).get("properties", {})
    if "photo_short_side" not in said:
        return None
    side, quality = int(said["photo_short_side"]), int(said["photo_quality"])
    return Advice(side, said["photo_filter"], quality, said["photo_subsampling"])
