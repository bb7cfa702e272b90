"""A camera's largest photos are answered by default, from all of their pixels."""

import numpy as np
import pytest
from PIL import Image

from clients import request
from fleets import DEMO_BUNDLE, ROOT
from tailcut.train.executable import read_photos
from test_pixels import saved

PATIENT = "/classify?timeout=60000000"


@pytest.mark.parametrize("options", [{}, {"progressive": True, "subsampling": 0}])
def test_a_jpeg_of_50_megapixels_is_answered_unless_the_limit_is_lowered(nodes, options):
    nodes.run("deploy", DEMO_BUNDLE / "model.onnx")
    nodes.server().ready()
    boot = Image.open(ROOT / "demo/photo.jpg").convert("RGB").resize((8160, 6120))
    file = saved("JPEG", boot, **options)
    status, body = request(nodes.frontend(), PATIENT, file)
    assert status == 200 and body["classes"][0] == 9, body
    status, body = request(nodes.frontend(flags=["--max-heif-mb=100"]), PATIENT, file)
    assert status == 413 and "raise `--max-heif-mb` to " in body["error"]


def test_it_gets_pillows_pixels_and_is_refused_if_it_is_cut_off(tmp_path):
    noise = np.random.default_rng(0).integers(0, 256, (50, 70, 3), np.uint8)
    Image.fromarray(noise).resize((7000, 5000)).save(whole := tmp_path / "whole.jpg")
    (cut := tmp_path / "cut.jpg").write_bytes(whole.read_bytes()[:-5000])
    row, none = read_photos([whole, cut], (3, 64, 64), {"resize": "squeeze"})
    expected = np.array(Image.open(whole).resize((64, 64), Image.Resampling.BILINEAR), int)
    assert none is None and np.abs(row.transpose(1, 2, 0) - expected).max() <= 2
