"""Shrinks a photo before it is sent, as its model's metadata advises."""

import io
import json
import subprocess
from dataclasses import dataclass
from typing import TYPE_CHECKING

from .connection import Response
from .proxy import environment, program

if TYPE_CHECKING:
    from PIL.Image import Image

ORIENTATION = 0x112
TURNS = {
    2: "FLIP_LEFT_RIGHT",
    3: "ROTATE_180",
    4: "FLIP_TOP_BOTTOM",
    5: "TRANSPOSE",
    6: "ROTATE_270",
    7: "TRANSVERSE",
    8: "ROTATE_90",
}


def upright(image: "Image") -> "Image":
    """Pillow's `exif_transpose` also writes all of the EXIF again, and fails on any odd field."""
    from PIL import Image

    # Pillow turns a TIFF as it loads it.
    image.load()
    if not (turn := TURNS.get(image.getexif().get(ORIENTATION, 1))):
        return image
    turned = image.transpose(Image.Transpose[turn])
    turned.info = {name: it for name, it in image.info.items() if name == "transparency"}
    return turned


def is_sound(file: bytes) -> bool:
    """By a frontend's own decoder, since Pillow paints over much damage without a word."""
    command = [program(), "train", "check-photo"]
    return not subprocess.run(
        command, input=file, capture_output=True, env=environment()
    ).returncode


@dataclass(frozen=True, order=True)
class Advice:
    short_side: int
    filter: str
    quality: int
    subsampling: str

    def jpeg_of(self, image: "Image") -> bytes | None:
        """None if the image is small enough already, or has more than 8 bits."""
        from PIL import Image

        scale = self.short_side / min(image.size)
        if scale >= 1 or image.mode.startswith(("I", "F")):
            return None
        large = upright(image).convert("RGB")
        width, height = (round(side * scale) for side in large.size)
        small = large.resize((width, height), Image.Resampling[self.filter.upper()])
        small.save(file := io.BytesIO(), "JPEG", quality=self.quality, subsampling=self.subsampling)
        return file.getvalue()

    def shrunk(self, file: bytes) -> bytes:
        """A file that Pillow cannot read, or that may be damaged, stays as it is, for the frontend
        to read or refuse."""
        from PIL import Image

        try:
            small = self.jpeg_of(Image.open(io.BytesIO(file)))
            return small if small and len(small) < len(file) and is_sound(file) else file
        # Pillow's readers raise errors of many kinds.
        except Exception:
            return file


def advice_in(response: Response, _frontend: str) -> Advice | None:
    """None for a model that needs a photo's own pixels, and from a frontend too old to say."""
    said = json.loads(response.body).get("properties", {})
    if "photo_short_side" not in said:
        return None
    side, quality = int(said["photo_short_side"]), int(said["photo_quality"])
    return Advice(side, said["photo_filter"], quality, said["photo_subsampling"])
