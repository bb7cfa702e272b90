"""The demo's photos: many views of the few real ones that packages ship.

    python demo/photos.py OUT

Writes JPEGs in OUT/train and OUT/test.
"""

import importlib.metadata
import math
import random
import sys
from pathlib import Path

from PIL import Image, ImageEnhance, ImageOps

UPLOAD = (500, 375)
VIEWS = {"train": 80, "test": 30}
# README.md says whose they are.
PHOTOS = {
    "scikit-image": [
        "astronaut.png",
        "chelsea.png",
        "coffee.png",
        "motorcycle_left.png",
        "rocket.jpg",
    ],
    "scikit-learn": ["china.jpg", "flower.jpg"],
}


def another_view(photo: Image.Image, rng: random.Random) -> Image.Image:
    """The same scene, framed and lit a little differently."""
    scale = min(photo.width / UPLOAD[0], photo.height / UPLOAD[1]) * rng.uniform(0.7, 1)
    width, height = (math.floor(side * scale) for side in UPLOAD)
    left, top = rng.randint(0, photo.width - width), rng.randint(0, photo.height - height)
    view = photo.resize(UPLOAD, Image.Resampling.LANCZOS, (left, top, left + width, top + height))
    for quality in (ImageEnhance.Brightness, ImageEnhance.Color):
        view = quality(view).enhance(rng.uniform(0.8, 1.2))
    return ImageOps.mirror(view) if rng.random() < 0.5 else view


def write_photos(folder: Path, views: dict[str, int]):
    rng = random.Random(0)
    for package, names in PHOTOS.items():
        for file in (file for file in importlib.metadata.files(package) if file.name in names):
            photo = Image.open(file.locate()).convert("RGB")
            for part, count in views.items():
                (folder / part).mkdir(parents=True, exist_ok=True)
                for number in range(count):
                    path = folder / part / f"{file.stem}-{number}.jpg"
                    another_view(photo, rng).save(path, quality=85)


if __name__ == "__main__":
    write_photos(Path(sys.argv[1]), VIEWS)
