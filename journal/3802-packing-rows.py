"""Packs the rows of those photos in a folder that are longer. Needs `lz4` and `zstandard`."""

import sys
import time
from pathlib import Path

import lz4.block
import numpy as np
import zstandard
from PIL import Image, ImageOps

SIDE = 260


def row_of(file):
    image = ImageOps.fit(Image.open(file).convert("RGB"), (297, 297), Image.Resampling.BILINEAR)
    return np.array(image)[18 : 18 + SIDE, 18 : 18 + SIDE].transpose(2, 0, 1).copy()


def residues(row):
    """Takes green from the other colours, and then the neighbours above and before each pixel."""
    row = row.copy()
    row[[0, 2]] -= row[1]
    return np.diff(np.diff(row, axis=1, prepend=np.uint8(0)), axis=2, prepend=np.uint8(0))


def zstd(**options):
    parameters = zstandard.ZstdCompressionParameters.from_level(1, **options)
    return zstandard.ZstdCompressor(compression_params=parameters).compress, unzstd


def quickest(work, inputs):
    times = []
    for _ in range(5):
        start = time.thread_time()
        outputs = [work(it) for it in inputs]
        times.append(time.thread_time() - start)
    return outputs, 1e3 * min(times) / len(inputs)


unzstd = zstandard.ZstdDecompressor().decompress
files = [it for it in sorted(Path(sys.argv[1]).rglob("*.*")) if it.stat().st_size > 3 * SIDE**2]
rows = [row_of(it) for it in files[:200]]
codecs = {"LZ4": (lz4.block.compress, lz4.block.decompress), "zstd 1": zstd()}
codecs["zstd 1, few matches"] = zstd(min_match=7, hash_log=8)
print(len(rows), "rows")
for form, inputs in [("pixels", rows), ("residues", map(residues, rows))]:
    inputs = [it.tobytes() for it in inputs]
    for name, (pack, unpack) in codecs.items():
        packed, packing = quickest(pack, inputs)
        unpacked, unpacking = quickest(unpack, packed)
        assert unpacked == inputs
        share = sum(map(len, packed)) / sum(map(len, inputs))
        print(f"| {name} on {form} | {share:.2f} | {packing:.2f} | {unpacking:.2f} |")
