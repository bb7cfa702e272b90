"""Writes the demo's images and photo, from the start of Fashion-MNIST's test set."""

import gzip
import sys
from pathlib import Path

import numpy as np
from PIL import Image

from tailcut.train.images import read_idx

COUNT = 2000
data, demo = Path(sys.argv[1]), Path(__file__).parent

(demo / "images").mkdir(exist_ok=True)
for name in ("t10k-images-idx3-ubyte.gz", "t10k-labels-idx1-ubyte.gz"):
    rows = read_idx(data / name)[:COUNT]
    header = bytes([0, 0, 8, rows.ndim]) + np.array(rows.shape, ">u4").tobytes()
    (demo / "images" / name).write_bytes(gzip.compress(header + rows.tobytes(), mtime=0))

boot = Image.fromarray(read_idx(data / "t10k-images-idx3-ubyte.gz")[0])
boot.resize((224, 224), Image.Resampling.BICUBIC).convert("RGB").save(demo / "photo.jpg")
