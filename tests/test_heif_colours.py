"""A new bundle gives an AVIF Pillow's colours, and a stored one keeps those that libheif gave."""

import io
import struct

import numpy as np
import pytest
from PIL import Image

from clients import request
from fleets import TAILCUT, Fleet
from nodes import ANY_PORT
from tailcut.train.executable import read_photos
from test_heif import SIDE, heic, heif_enc, prepared  # noqa: F401
from test_heif_layouts import box, coded, container, deep
from test_pixels import saved
from test_recipes import saved_model
from test_upgrade import previous  # noqa: F401

RANDOM = np.random.default_rng(0).integers(256, size=(32, 32, 3), dtype=np.uint8)
PATCHES = Image.fromarray(RANDOM).resize((128, 128), Image.Resampling.NEAREST)


def levels_from_pillow(tmp_path, file: bytes) -> np.ndarray:
    expected = np.array(Image.open(io.BytesIO(file)).convert("RGB"), int).transpose(2, 0, 1)
    (path := tmp_path / "photo.avif").write_bytes(file)
    [found] = read_photos([path], expected.shape, {"heif_colours": "planes"})
    return np.abs(found - expected)


@pytest.mark.parametrize("subsampling", ["4:2:0", "4:2:2", "4:4:4"])
@pytest.mark.parametrize("range", ["full", "limited"])
def test_an_avif_of_odd_sides_has_pillows_colours_under_each_matrix(tmp_path, subsampling, range):
    file = saved("AVIF", PATCHES.crop((2, 2, 65, 49)), subsampling=subsampling, range=range)
    at = file.index(b"colrnclx") + 12
    for matrix in [1, 2, 4, 6, 7, 9, 12] + [8] * (range == "full"):
        levels = levels_from_pillow(tmp_path, file[:at] + matrix.to_bytes(2) + file[at + 2 :])
        assert levels.max() <= 2, matrix


@pytest.mark.parametrize(("bits", "chroma"), [("10", "chroma=422"), ("12", "chroma=420")])
def test_a_deep_avif_has_pillows_colours(heif_enc, tmp_path, bits, chroma):  # noqa: F811
    file = deep(heif_enc, tmp_path, PATCHES, "--avif", "-b", bits, "-p", chroma)
    assert levels_from_pillow(tmp_path, file).max() <= 2


def test_no_seam_shows_between_an_avifs_tiles(tmp_path):
    quarters = [PATCHES.crop((x, y, x + 64, y + 64)) for y in (0, 64) for x in (0, 64)]
    size = box(b"ispe", struct.pack(">II", 120, 110))
    grid = b"grid", [size], struct.pack(">2x2B2H", 1, 1, 120, 110)
    tiles = [coded(saved("AVIF", it, quality=90)) for it in quarters]
    file = container([grid, *tiles], [(b"dimg", 1, range(2, 6))]).replace(b"heic", b"avif", 2)
    assert levels_from_pillow(tmp_path, file).max() <= 2


def test_a_heics_colours_are_within_a_level_of_libheifs(heic, tmp_path):  # noqa: F811
    file = heic(PATCHES.crop((1, 1, 1 + SIDE, 1 + SIDE)))
    [[ours], [theirs]] = (prepared(tmp_path, [file], it) for it in ("planes", "libheif"))
    assert np.abs(ours.astype(int) - theirs).max() <= 1


def test_only_a_new_version_gets_new_colours_and_release_0_5_serves_both(
    nodes,
    previous,  # noqa: F811
    tmp_path,
):
    model = saved_model(tmp_path / "model", {}, (3, SIDE, SIDE))
    flags = "--mean=0", "--std=1", "--form=logits"
    nodes.run("deploy", model, *flags, "--name=stored", program=previous)
    assert "stored already" in nodes.run("deploy", model, *flags, "--name=stored").stderr
    nodes.run("deploy", model, *flags, "--name=new")
    nodes.start("server", f"--listen={ANY_PORT}", program=previous).ready()
    file = saved("AVIF", PATCHES.crop((1, 1, 1 + SIDE, 1 + SIDE)))

    def scores(program) -> list:
        addresses = f"--http={ANY_PORT}", f"--grpc={ANY_PORT}"
        node = nodes.start("frontend", *addresses, "--deadline-ms=20000", program=program)
        fleet = Fleet(tmp_path, {"frontends": [node.ready()]})
        results = request(fleet, "/classify?models=stored,new", file)[1]["results"]
        return [results[name]["scores"] for name in ("stored", "new")]

    before, (stored, new) = scores(previous), scores(TAILCUT)
    assert before == [stored, stored] and new != stored
