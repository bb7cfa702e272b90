"""A running fleet computes what Python's onnxruntime does, for every kind of model export."""

import io

import numpy as np
import pytest
from PIL import Image, ImageOps

from clients import Triton, request
from fleets import ROOT, Oracle
from linear_bundle import CLASSES, EXPORTS, HEIGHT, WIDTH, Entangled, random_pixels
from odd_models import Quantised, dim_pixels

EXACT = {"exact_only": True}
EXIF_ORIENTATION = 0x0112


@pytest.mark.parametrize("version", ["1", "2"])
def test_the_demo_models(start_fleet, images, version):
    bundle = ROOT / "demo/bundles" / version
    oracle = Oracle(bundle)
    with Triton(start_fleet(bundle=bundle), "http") as triton:
        for batch in np.split(images[:512], 32):
            oracle.check_exact(batch, triton.infer(batch, parameters=EXACT).scores)


@pytest.mark.parametrize("export", EXPORTS, ids=str)
def test_tensors_and_photos_for_each_export(start_fleet, export, tmp_path):
    bundle = export.write(tmp_path / "bundle")
    fleet, oracle = start_fleet(bundle=bundle), Oracle(bundle)

    rows = export.rows(random_pixels(8))
    with Triton(fleet, "grpc") as triton:
        answer = triton.infer(rows, model="linear", parameters=EXACT)
    for row, scores in zip(rows, answer.scores, strict=True):
        oracle.check_exact(row[None], scores)

    for orientation in range(1, 9):
        photo = jpeg(orientation)
        status, body = request(fleet, f"/classify?top={CLASSES}&exact_only=true", photo)
        assert status == 200, body
        weights = np.exp(oracle.scores(export.rows(as_pillow_would(photo)))[0])
        expected = (weights / weights.sum())[body["classes"]]
        np.testing.assert_allclose(body["scores"], expected, atol=0.02)


@pytest.mark.parametrize(
    "model, rows",
    [(Entangled("UINT8", "CHW", "N"), random_pixels(64)), (Quantised(), dim_pixels(64))],
    ids=["always", "when dim"],
)
def test_a_model_whose_rows_affect_each_other_is_never_batched(start_fleet, tmp_path, model, rows):
    bundle = model.write(tmp_path / "bundle")
    oracle = Oracle(bundle)
    with Triton(start_fleet(bundle=bundle), "http") as triton:
        answer = triton.infer(rows, model="linear", parameters=EXACT)
    for row, scores in zip(rows, answer.scores, strict=True):
        oracle.check_exact(row[None], scores)


def jpeg(orientation: int) -> bytes:
    """Blobs of colour, which look different from every side."""
    exif, file = Image.Exif(), io.BytesIO()
    exif[EXIF_ORIENTATION] = orientation
    blobs = Image.fromarray(np.moveaxis(random_pixels(1)[0], 0, 2)).resize((403, 301))
    blobs.save(file, "JPEG", exif=exif)
    return file.getvalue()


def as_pillow_would(photo: bytes) -> np.ndarray:
    upright = ImageOps.exif_transpose(Image.open(io.BytesIO(photo)))
    pixels = np.array(upright.resize((WIDTH, HEIGHT), Image.Resampling.BILINEAR))
    return np.moveaxis(pixels, 2, 0)[None]
