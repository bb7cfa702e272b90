#!/usr/bin/env python3
"""Makes a mix of phones' uploads from any folder of photos, for `tailcut bench --photos`.

Of every 50 JPEGs, one has 12 megapixels, as a camera saves it. The others are 1,600 pixels on their
longer side, as an app shrinks them, and five of those are progressive.
"""

import argparse
import math
import sys
from pathlib import Path

import numpy as np
from PIL import Image, ImageOps

SIDE = 1600
CAMERA_PIXELS = 4032 * 3024
# An enlarged photo is smoother than a real one, and so quicker to decode, unless it gets noise.
NOISE = 6


def save_as_upload(photo: Image.Image, number: int, path: Path) -> None:
    is_original = number % 50 == 1
    scale = (
        math.sqrt(CAMERA_PIXELS / math.prod(photo.size)) if is_original else SIDE / max(photo.size)
    )
    width, height = (max(1, round(side * scale)) for side in photo.size)
    photo = photo.resize((width, height), Image.Resampling.BICUBIC)
    if scale > 1:
        rng = np.random.default_rng(number)
        noise = rng.integers(-NOISE, NOISE + 1, (height, width, 1), np.int16)
        photo = Image.fromarray((np.asarray(photo) + noise).clip(0, 255).astype(np.uint8))
    photo.save(path, quality=90 if is_original else 80, progressive=number % 10 == 2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("photos", type=Path, help="a folder, which is searched to any depth")
    parser.add_argument("out", type=Path, help="a new folder")
    parser.add_argument("--count", type=int, default=250, help="the most to make")
    args = parser.parse_args()
    if args.out.exists():
        parser.error(f"{args.out} exists; name a new folder")
    paths = sorted(path for path in args.photos.rglob("*") if path.is_file())
    made = 0
    for index in np.random.default_rng(0).permutation(len(paths)):
        if made >= args.count:
            break
        try:
            with Image.open(paths[index]) as file:
                photo = ImageOps.exif_transpose(file).convert("RGB")
        except OSError as error:
            print(f"warning: left out {paths[index]}: {error}", file=sys.stderr)
            continue
        args.out.mkdir(parents=True, exist_ok=True)
        save_as_upload(photo, made, args.out / f"{made:05}.jpg")
        made += 1
    if not made:
        parser.error(f"{args.photos} holds no photos")
    print(f"wrote {made} photos to {args.out}")


if __name__ == "__main__":
    main()
