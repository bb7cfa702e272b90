"""A baseline JPEG goes to a decoder of our own, which also reduces and crops it."""

import hashlib
import io
import re

import numpy as np
import pytest
from PIL import Image

from fleets import ROOT
from tailcut.train.executable import read_photos
from test_pixels import jpeg_with_a_scan_for_each_colour, picture, saved
from test_whole_jpegs import END, scene

SIDE = 48
RECIPE = {"resize_to": [SIDE] * 2, "interpolation": "bicubic", "rounding": "even"}
SPEC = {"resize": "squeeze", "recipe": RECIPE | {"pad_colour": [0] * 3}}
CODINGS = [{}, {"optimize": True}, {"restart_marker_rows": 1}, {"restart_marker_blocks": 50}]


@pytest.fixture
def prepared(tmp_path):
    """Each file's pixels, or None if it is refused. By default these are decoded at a quarter."""

    def prepared(*files: bytes, reduce_to=100) -> list[np.ndarray | None]:
        paths = [tmp_path / f"{number}.jpg" for number in range(len(files))]
        for path, file in zip(paths, files, strict=True):
            path.write_bytes(file)
        return list(read_photos(paths, (3, SIDE, SIDE), SPEC | {"reduce_to": reduce_to}))

    return prepared


def sampled_downwards(file: bytes) -> bytes:
    """Pillow writes no 4:4:0. A square 4:2:2 has as many blocks, and makes a shuffled picture."""
    at = file.index(b"\xff\xc0") + 11
    return file[:at] + b"\x12" + file[at + 1 :]


@pytest.mark.parametrize(("reduce_to", "worst", "mean"), [(100, 3, 0.35), (50, 6, 0.8)])
def test_its_pixels_are_close_to_those_of_pillows_full_decoding(prepared, reduce_to, worst, mean):
    photo = scene().crop((0, 0, 1013, 757))
    square = saved("JPEG", picture((4, 4)).resize((768, 768)), subsampling=1)
    files = {
        **{f"chroma {n}": saved("JPEG", photo, subsampling=n) for n in range(3)},
        **{f"quality {n}": saved("JPEG", photo, quality=n) for n in (50, 100)},
        **{f"{options}": saved("JPEG", photo, **options) for options in CODINGS},
        "a restart for each unit": saved("JPEG", photo, restart_marker_blocks=1),
        "quantisers of 16 bits": saved("JPEG", photo, qtables=[[3] * 40 + [300] * 24]),
        "chroma halved downwards": sampled_downwards(square),
        "grey": saved("JPEG", photo.convert("L")),
        # These go to the general decoder.
        "RGB": saved("JPEG", photo, keep_rgb=True),
        "CMYK": saved("JPEG", photo.convert("CMYK")),
        "three scans": jpeg_with_a_scan_for_each_colour(photo),
    }
    for name, found in zip(files, prepared(*files.values(), reduce_to=reduce_to), strict=True):
        full = Image.open(io.BytesIO(files[name])).convert("RGB").resize((SIDE, SIDE))
        levels = np.abs(found.transpose(1, 2, 0) - np.array(full, int))
        assert levels.max() <= worst and levels.mean() < mean, (name, levels.max(), levels.mean())


@pytest.mark.parametrize("reduction", [1, 4, 8])
def test_without_a_recipe_the_part_that_is_kept_has_just_libjpegs_pixels(tmp_path, reduction):
    draw, paths = np.random.default_rng(reduction), []
    for number in range(60):
        width, height = draw.integers(SIDE, 60 + 400 // reduction, 2) * reduction
        photo = Image.fromarray(draw.integers(0, 256, (height // 3, width // 3, 3), np.uint8))
        photo = photo.resize((width, width if number % 5 == 3 else height))
        options = CODINGS[number % 4] | {"quality": [30, 80, 95][number % 3]}
        file = saved("JPEG", photo, subsampling=[0, 1, 2, 1, 0][number % 5], **options)
        file = {3: sampled_downwards(file), 4: saved("JPEG", photo.convert("L"))}.get(
            number % 5, file
        )
        decoded = Image.open(io.BytesIO(file))
        decoded.draft(None, (decoded.width // reduction, decoded.height // reduction))
        (jpeg := tmp_path / f"{number}.jpg").write_bytes(file)
        decoded.save(png := tmp_path / f"{number}.png", compress_level=0)
        paths.append((jpeg, png, min(decoded.size)))
    for jpeg, png, side in paths:
        # Of a reduced photo a crop falls between pixels, where that of its PNG does not.
        spec = {"resize": "crop" if reduction == 1 else "squeeze", "reduce_to": side}
        ours, pillows = read_photos([jpeg, png], (3, SIDE, SIDE), spec)
        assert np.array_equal(ours, pillows), jpeg.name


def test_a_large_cmyk_file_is_not_reduced_for_speed(tmp_path):
    inks = np.random.default_rng(0).integers(0, 256, (1100, 1100, 1), np.uint8).repeat(4, 2)
    Image.frombytes("CMYK", (1100, 1100), inks).resize((2200, 2200)).save(
        path := tmp_path / "a.jpg"
    )
    [found] = read_photos([path], (3, SIDE, SIDE), SPEC)
    full = Image.open(path).convert("RGB").resize((SIDE, SIDE))
    assert np.abs(found.transpose(1, 2, 0) - np.array(full, int)).max() <= 2


def test_its_pixels_never_change(prepared):
    """Stored bundles' answers depend on them."""
    photo = (ROOT / "demo/photo.jpg").read_bytes()
    side = min(Image.open(io.BytesIO(photo)).size)
    rows = [prepared(photo, reduce_to=side // times)[0] for times in (4, 8)]
    assert hashlib.sha256(np.stack(rows)).hexdigest()[:16] == "de03b780fb0b7c2f"


@pytest.mark.parametrize("options", CODINGS)
def test_a_whole_file_with_odd_bytes_gives_the_clean_ones_pixels(prepared, options):
    whole = saved("JPEG", scene("white"), quality=90, **options)
    ends = [b"", b"\0\0maker's records" * 8, bytes(5000) + END, b"\xff\xff" + END, END + whole]
    filled = re.sub(rb"\xff[\xd0-\xd7]", lambda marker: b"\xff" + marker[0], whole)
    clean, *others = prepared(whole, filled, *(whole[:-2] + end for end in ends))
    assert [np.array_equal(row, clean) for row in others] == [True] * len(others)


@pytest.mark.parametrize("options", CODINGS)
def test_a_damaged_file_is_refused(prepared, options):
    whole = saved("JPEG", scene(), quality=90, **options)
    files = [whole[: -2 - lost] + end for lost in (1, 3, 20, 300) for end in (b"", END)]
    for at in range(2000, len(whole) - 8192, 20_000):
        start, text = whole[:at], b"<p>502 Bad Gateway</p>\n" * 100_000
        files += [start, start + END, start + whole, start + text, start + bytes(len(text))]
        files += [start + bytes(4096) + whole[at + 4096 :], start + whole[at + 2048 :]]
        files += [whole[: at + 4096] + whole[at:]]
    assert [number for number, row in enumerate(prepared(*files)) if row is not None] == []


def test_no_mangled_file_ends_the_process(prepared):
    draw, files = np.random.default_rng(0), []
    for options in [{}, {"optimize": True, "subsampling": 1, "restart_marker_blocks": 2}]:
        whole = np.frombuffer(saved("JPEG", picture((45, 30)), **options), np.uint8)
        for count in draw.integers(1, 4, 1500):
            mangled = whole.copy()
            mangled[draw.integers(len(whole), size=count)] = draw.integers(256, size=count)
            files.append(mangled.tobytes())
    assert 0 < sum(row is None for row in prepared(*files, reduce_to=4)) < len(files)
