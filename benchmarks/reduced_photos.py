"""How many labels change when large JPEGs are decoded at a reduced size. Journal 165 has results.

Photos that are already large are used as they are. The first 1,000 are also enlarged to 1080p and
to 12 megapixels. Needs `make train-deps`, and a model that takes 3x224x224 floats:

    .venv/bin/python benchmarks/reduced_photos.py MODEL.onnx PHOTOS MEAN STD
"""

import io
import sys
from pathlib import Path

import numpy as np
import onnxruntime
from PIL import Image

from tailcut.train.images import SUFFIXES, middle

SIDE, ENLARGED = 224, 1000
# The first never reduces.
LEAST = [1 << 16, 448, 256]


def label(session, file: bytes, least: int, mean: float, std: float) -> int:
    image = Image.open(io.BytesIO(file))
    size, drafted = image.size, image.draft(None, (least, least))
    box = np.multiply(middle(size, (SIDE, SIDE)), drafted[1][2] / size[0] if drafted else 1)
    image = image.convert("RGB").resize((SIDE, SIDE), Image.Resampling.BILINEAR, tuple(box))
    row = (np.float32(image).transpose(2, 0, 1)[None] - mean) / std
    return session.run(None, {session.get_inputs()[0].name: row})[0].argmax()


def enlarged(path: Path, short_side: int) -> bytes:
    image = Image.open(path).convert("RGB")
    size = [side * short_side // min(image.size) for side in image.size]
    image.resize(size, Image.Resampling.BICUBIC).save(file := io.BytesIO(), "JPEG", quality=85)
    return file.getvalue()


if __name__ == "__main__":
    model, folder, mean, std = sys.argv[1:]
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(model, options)
    paths = sorted(it for it in Path(folder).rglob("*") if it.suffix.lower() in SUFFIXES)
    albums = {
        "as they are": (it.read_bytes() for it in paths if min(Image.open(it).size) >= 512),
        "1080p": (enlarged(path, 1080) for path in paths[:ENLARGED]),
        "12 megapixels": (enlarged(path, 3024) for path in paths[:ENLARGED]),
    }
    for name, files in albums.items():
        scale = float(mean), float(std)
        labels = np.array([[label(session, file, it, *scale) for it in LEAST] for file in files])
        kept = (labels[:, 1:] == labels[:, :1]).mean(axis=0)
        print(f"{name}, {len(labels)} photos: {kept[0]:.1%} kept at 448, {kept[1]:.1%} at 256")
