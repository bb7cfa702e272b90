"""A client that uploads good photos, and the album that it takes them from."""

import io
from functools import cache

import aiohttp
from PIL import ExifTags, Image, ImageOps

from .load import Client
from .record import Exchange
from .reference import images

# Already the model's size, so its pixels are known and any group that it joins can be computed
# again. The documents give the others' only to a grey level, so those are sent `exact_only`.
LOSSLESS = "png of 28x28"
# For each form: its share in a hundred uploads, how many images come in it, and how it is saved.
FORMS = {
    LOSSLESS: (48, 1000, "L", (28, 28), {"format": "PNG"}),
    "small png": (10, 20, "RGBA", (200, 150), {"format": "PNG"}),
    "small jpeg": (30, 20, "RGB", (640, 480), {"format": "JPEG"}),
    "sideways jpeg": (10, 20, "RGB", (375, 500), {"format": "JPEG", "progressive": True}),
    "large png": (1, 2, "RGB", (1600, 1200), {"format": "PNG", "compress_level": 1}),
    "large jpeg": (1, 2, "RGB", (4000, 3000), {"format": "JPEG", "quality": 95}),
}


@cache
def photo(form: str, image: int) -> bytes:
    *_, mode, size, options = FORMS[form]
    picture = Image.fromarray(images()[image, 0])
    if form != LOSSLESS:
        # In colour, so that a wrong way to make it grey shows.
        picture = ImageOps.colorize(picture, "black", (255, 240, 150))
        picture = picture.resize(size, Image.Resampling.BICUBIC).convert(mode)
    exif, file = Image.Exif(), io.BytesIO()
    if form == "sideways jpeg":
        picture, exif[ExifTags.Base.Orientation] = picture.rotate(90, expand=True), 6
    picture.save(file, exif=exif, **options)
    return file.getvalue()


@cache
def pixels(form: str, image: int) -> bytes:
    """What docs/bundles.md says that the model is given."""
    upright = ImageOps.exif_transpose(Image.open(io.BytesIO(photo(form, image))))
    return upright.convert("L").resize((28, 28), Image.Resampling.BILINEAR).tobytes()


class Photographer(Client):
    rows_per_request = 1

    async def run(self, *arguments):
        for form, (_, count, *_) in FORMS.items():
            for image in range(count):
                photo(form, image)
        await super().run(*arguments)

    def _compose(self, request_id, door) -> Exchange:
        exchange = super()._compose(request_id, door)
        [form] = self.random.choices(list(FORMS), [share for share, *_ in FORMS.values()])
        exchange.transport, exchange.images = form, [self.random.randrange(FORMS[form][1])]
        if form != LOSSLESS:
            exchange.options["exact_only"] = True
        return exchange

    async def _ask(self, exchange: Exchange, door):
        key = door.name, door.boots.value
        if key not in self.connections:
            connector = aiohttp.TCPConnector(limit=0, ssl=door.tls or False)
            self.connections[key] = aiohttp.ClientSession(connector=connector)
        pin = f"/v2/models/fashion/versions/{exchange.pinned}" if exchange.pinned else ""
        flags = {"id": exchange.id, "top": 10, "timeout": exchange.timeout_us, **exchange.options}
        async with self.connections[key].post(
            f"{door.url}{pin}/classify",
            params={name: str(value).lower() for name, value in flags.items() if value},
            data=io.BytesIO(photo(exchange.transport, *exchange.images)),
        ) as response:
            answer = await response.json()
        if response.status == 200:
            exchange.echoed_id, exchange.version = answer.get("id"), answer.get("model_version")
            exchange.marks = answer
        else:
            exchange.status, exchange.error = str(response.status), answer.get("error")
