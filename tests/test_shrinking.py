"""`shrink=True` hides no damage from the frontend, and fails on no sound photo."""

import io
import struct

import numpy as np
import pytest
from PIL import Image, ImageOps

from tailcut.client.photos import file_of
from tailcut.client.shrinking import Advice
from test_pixels import exif, saved
from test_whole_jpegs import scene

ADVICE = Advice(96, "lanczos", 95, "4:4:4")


def opened(file: bytes) -> Image.Image:
    return Image.open(io.BytesIO(file))


@pytest.mark.parametrize(
    ("kind", "options"), [("JPEG", {}), ("JPEG", {"progressive": True}), ("WEBP", {"quality": 95})]
)
def test_a_damaged_photo_is_sent_as_it_is(kind, options):
    whole = saved(kind, scene(), **options)
    at = len(whole) // 2
    damaged = whole[:at] + bytes(4096) + whole[at + 4096 :]
    opened(damaged).load()
    assert opened(file_of(whole, ADVICE)).size == (128, 96)
    assert file_of(damaged, ADVICE) == damaged
    if kind == "JPEG":
        assert file_of(opened(damaged), ADVICE) == damaged
        assert file_of(opened(whole), ADVICE) == file_of(whole, ADVICE)


def test_a_format_that_no_frontend_reads_is_still_shrunk():
    assert opened(file_of(saved("BMP", scene()), ADVICE)).size == (128, 96)


@pytest.mark.parametrize("kind", ["JPEG", "PNG", "TIFF"])
@pytest.mark.parametrize("orientation", range(1, 9))
def test_it_is_turned_once_as_pillow_would(kind, orientation):
    file = saved(kind, scene(), exif=exif(orientation))
    sent = ImageOps.exif_transpose(opened(file_of(file, ADVICE)))
    expected = ImageOps.exif_transpose(opened(file)).resize(sent.size, Image.Resampling.LANCZOS)
    assert min(sent.size) == 96 and np.abs(np.array(sent, int) - expected).mean() < 3


def test_a_field_of_the_wrong_type_beside_the_orientation_does_no_harm():
    """Its GPS record has the altitude's reference as text, where a byte belongs."""
    main = struct.pack("<H2HII2HIII", 2, 0x112, 3, 1, 6, 0x8825, 4, 1, 38, 0)
    record = b"Exif\0\0II*\0\x08\0\0\0" + main + struct.pack("<3HI4sI", 1, 5, 2, 2, b"0", 0)
    file = saved("JPEG", scene(), exif=record)
    with pytest.raises((TypeError, struct.error)):
        ImageOps.exif_transpose(opened(file))
    (loaded := opened(file)).load()
    assert opened(file_of(file, ADVICE)).size == opened(file_of(loaded, ADVICE)).size == (96, 128)
    assert opened(file_of(loaded)).size == (768, 1024)
