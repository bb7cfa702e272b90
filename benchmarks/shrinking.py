"""How many labels change when an app shrinks its photos, and how many bytes that saves.

Each row compares a running frontend's labels for the shrunk photos with those for the originals.
docs/photos.md has the results.

    .venv/bin/python benchmarks/shrinking.py localhost:8000 PHOTOS --sides 297 446 594
"""

import argparse
import io
import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.request import urlopen

import numpy as np
from PIL import Image

from tailcut.client.shrinking import Advice

ENCODINGS = [(90, "4:2:0"), (95, "4:4:4"), (98, "4:4:4")]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("frontend")
    parser.add_argument("photos", type=Path)
    parser.add_argument("--sides", type=int, nargs="+", required=True)
    parser.add_argument("--filter", default="lanczos")
    args = parser.parse_args()
    ways = [Advice(side, args.filter, *encoding) for side in args.sides for encoding in ENCODINGS]

    def labels_and_sizes(path: Path) -> list[tuple[int, int]]:
        image = Image.open(io.BytesIO(original := path.read_bytes()))
        url = f"http://{args.frontend}/classify?top=1&exact_only=true&timeout=60000000"
        files = [original, *(way.jpeg_of(image) or original for way in ways)]
        return [(json.load(urlopen(url, file))["classes"][0], len(file)) for file in files]

    with ThreadPoolExecutor(3) as pool:
        labels, sizes = np.array([*pool.map(labels_and_sizes, args.photos.iterdir())]).T
    for way, own, size in zip(["the originals", *ways], labels, sizes, strict=True):
        print(f"| {way} | {size.mean() / 1e3:.0f} kB | {np.mean(own == labels[0]):.1%} |")


if __name__ == "__main__":
    main()
