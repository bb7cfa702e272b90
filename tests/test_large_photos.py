"""A camera's largest photos are answered by default, from all of their pixels."""

import re
from pathlib import Path

import numpy as np
import pytest
from PIL import Image

from clients import request
from fleets import DEMO_BUNDLE, ROOT, wait_until
from open_bugs import final_check, open_bug
from tailcut.train.executable import read_photos
from test_pixels import exif, saved

PATIENT = "/classify?timeout=60000000"


def jpeg_of_50_megapixels(**options) -> bytes:
    boot = Image.open(ROOT / "demo/photo.jpg").convert("RGB").resize((8160, 6120))
    return saved("JPEG", boot, **options)


def test_a_baseline_jpeg_of_50_megapixels_is_answered_under_any_limit_for_processes(nodes):
    nodes.run("deploy", DEMO_BUNDLE / "model.onnx")
    nodes.server().ready()
    file = jpeg_of_50_megapixels()
    for flags in ([], ["--max-heif-mb=10"]):
        status, body = request(nodes.frontend(flags=flags), PATIENT, file)
        assert status == 200 and body["classes"][0] == 9, body


def test_a_progressive_jpeg_of_50_megapixels_is_answered_unless_the_limit_is_lowered(nodes):
    nodes.run("deploy", DEMO_BUNDLE / "model.onnx")
    nodes.server().ready()
    file = jpeg_of_50_megapixels(progressive=True, subsampling=0)
    status, body = request(nodes.frontend(), PATIENT, file)
    assert status == 200 and body["classes"][0] == 9, body
    status, body = request(nodes.frontend(flags=["--max-heif-mb=100"]), PATIENT, file)
    assert status == 413 and "raise `--max-heif-mb` to " in body["error"]


def test_a_large_jpeg_gets_pillows_pixels_and_is_refused_if_it_is_cut_off(tmp_path):
    noise = np.random.default_rng(0).integers(0, 256, (50, 70, 3), np.uint8)
    Image.fromarray(noise).resize((7000, 5000)).save(whole := tmp_path / "whole.jpg")
    (cut := tmp_path / "cut.jpg").write_bytes(whole.read_bytes()[:-5000])
    row, none = read_photos([whole, cut], (3, 64, 64), {"resize": "squeeze"})
    expected = np.array(Image.open(whole).resize((64, 64), Image.Resampling.BILINEAR), int)
    assert none is None and np.abs(row.transpose(1, 2, 0) - expected).max() <= 2


@pytest.mark.parametrize("orientation", [1, 6])
@pytest.mark.parametrize("flags", [[], ["--resize=crop", "--interpolation=bicubic"]])
def test_a_phones_first_jpeg_waits_for_few_new_pages(nodes, orientation, flags):
    def most_mib() -> int:
        status = Path(f"/proc/{fleet.pids('frontends')[0]}/status").read_text()
        return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10

    nodes.run("deploy", DEMO_BUNDLE / "model.onnx", *flags)
    nodes.server().ready()
    fleet = nodes.frontend()
    small, large = (
        saved("JPEG", Image.new("RGB", size), exif=exif(orientation))
        for size in [(400, 300), (4032, 3024)]
    )
    assert request(fleet, PATIENT, small)[0] == 200
    before = most_mib()
    assert request(fleet, PATIENT, large)[0] == 200
    # All of its pixels would take 35.
    assert most_mib() - before < 24


def test_the_refusal_of_a_phones_jpeg_for_time_advises_reduce_to(start_fleet):
    fleet, file = start_fleet(), saved("JPEG", Image.new("RGB", (4032, 3024)))
    hasty = "/classify?timeout=12000"
    wait_until(lambda: "`--reduce-to 512`" in request(fleet, hasty, file)[1]["error"], "advice")


@open_bug("it is decoded whole, which takes longer")
def test_a_whole_jpeg_leaves_the_model_as_much_time_as_a_reduced_one(nodes):
    """A forecast comes from the header alone, and no clock has a part in it."""

    def forecast(model: str) -> list[str]:
        error = request(fleet, f"/v2/models/{model}/classify?timeout=7000", file)[1]["error"]
        return re.findall(r"spend ([\d.]+) ms", error)

    file = saved("JPEG", Image.new("RGB", (4032, 4032)))[:1000]
    nodes.run("deploy", DEMO_BUNDLE / "model.onnx", "--name=whole")
    nodes.run("deploy", DEMO_BUNDLE / "model.onnx", "--name=reduced", "--reduce-to=512")
    nodes.server().ready()
    fleet = nodes.frontend()
    [whole] = wait_until(lambda: forecast("whole"), "a forecast")
    [reduced] = wait_until(lambda: forecast("reduced"), "a forecast")
    final_check(float(whole) <= float(reduced), (whole, reduced))
