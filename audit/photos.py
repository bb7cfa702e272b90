"""A client that uploads good photos, made from the models' albums."""

import io
import json
from functools import cache
from pathlib import Path
from urllib.parse import urlencode

import numpy as np
from PIL import ExifTags, Image, ImageOps

from .load import Client
from .models import SHADES
from .record import Exchange
from .reference import album, pixels_of

# Already the model's size, so its pixels are known and any group that it joins can be computed
# again. The documents give the others' only to a grey level, so those are sent `exact_only`.
LOSSLESS = "png of the model's size"
# For each form: its share in a hundred uploads, how many images come in it (0 if each is new), and
# how it is saved.
FORMS = {
    LOSSLESS: (48, 0, None, None, {"format": "PNG", "compress_level": 1}),
    "small png": (10, 10, "RGBA", (200, 150), {"format": "PNG"}),
    "small jpeg": (30, 10, "RGB", (640, 480), {"format": "JPEG"}),
    "sideways jpeg": (10, 10, "RGB", (375, 500), {"format": "JPEG", "progressive": True}),
    "large png": (1, 1, "RGB", (1600, 1200), {"format": "PNG", "compress_level": 1}),
    "large jpeg": (1, 1, "RGB", (4000, 3000), {"format": "JPEG", "quality": 95}),
}
TOP = 10


def photo(folder: Path, model: str, form: str, image: int) -> bytes:
    *_, mode, size, options = FORMS[form]
    [planes] = pixels_of(album(folder, model), [image])
    picture = Image.fromarray(planes.transpose(1, 2, 0).squeeze())
    if form != LOSSLESS:
        if picture.mode == "L":
            # In colour, so that a wrong way to make it grey shows.
            picture = ImageOps.colorize(picture, "black", (255, 240, 150))
        picture = picture.resize(size, Image.Resampling.BICUBIC).convert(mode)
    exif, file = Image.Exif(), io.BytesIO()
    if form == "sideways jpeg":
        picture, exif[ExifTags.Base.Orientation] = picture.rotate(90, expand=True), 6
    picture.save(file, exif=exif, **options)
    return file.getvalue()


# The others take too long to make while they are being sent.
prepared = cache(photo)


@cache
def pixels(folder: Path, model: str, form: str, image: int) -> np.ndarray:
    """What docs/bundles.md says that the model is given."""
    channels, height, width = album(folder, model).shape[1:]
    upright = ImageOps.exif_transpose(Image.open(io.BytesIO(photo(folder, model, form, image))))
    picture = upright.convert("L" if channels == 1 else "RGB")
    picture = picture.resize((width, height), Image.Resampling.BILINEAR)
    return np.atleast_3d(picture).transpose(2, 0, 1)


def _images_in(form: str) -> range:
    return range(len(SHADES), len(SHADES) + FORMS[form][1])


class Photographer(Client):
    rows = [1]

    async def run(self, *arguments):
        for model in ("fashion", *self.venue.models):
            for form in FORMS:
                for image in _images_in(form):
                    prepared(self.venue.folder, model, form, image)
        await super().run(*arguments)

    def _choose_model(self) -> str:
        return self.random.choice(["fashion", *self.venue.models * self.venue.models_open.value])

    def _compose(self, request_id, door) -> Exchange:
        exchange = super()._compose(request_id, door)
        [form] = self.random.choices(list(FORMS), [share for share, *_ in FORMS.values()])
        exchange.transport, exchange.wants_others = form, False
        if form != LOSSLESS:
            exchange.images = [self.random.choice(_images_in(form))]
            exchange.options["exact_only"] = True
        return exchange

    async def _ask(self, exchange: Exchange, door):
        flags = {"id": exchange.id, "top": TOP, "timeout": exchange.timeout_us, **exchange.options}
        query = urlencode(
            {key: str(each).lower() for key, each in flags.items() if each is not None}
        )
        make = photo if exchange.transport == LOSSLESS else prepared
        file = make(self.venue.folder, exchange.model, exchange.transport, *exchange.images)
        _, body = await self._post(exchange, door, f"classify?{query}", {}, file)
        exchange.marks = answer = json.loads(body)
        exchange.echoed_id, exchange.version = answer.get("id"), answer.get("model_version")
