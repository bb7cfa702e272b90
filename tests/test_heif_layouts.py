"""HEICs and AVIFs as phones and cameras lay them out get their own pixels."""

import re
import struct
import subprocess
import zlib
from pathlib import Path

import numpy as np
import pytest
from PIL import Image, ImageOps

from clients import request
from fleets import DEMO_BUNDLE
from tailcut.train import Unusable
from tailcut.train.executable import read_photos
from test_heif import SIDE, for_new_and_stored_bundles, heic, heif_enc, prepared  # noqa: F401
from test_pixels import picture, saved

SCENE = ImageOps.autocontrast(picture((4, 3))).resize((320, 256))


def box(name: bytes, content: bytes, is_versioned=True) -> bytes:
    content = bytes(4 * is_versioned) + content
    return (len(content) + 8).to_bytes(4) + name + content


def coded(file: bytes, *more: bytes) -> tuple:
    """The only image of a file, as an item with `more` properties."""
    kind, configuration = (b"av01", b"av1C") if file[8:12] == b"avif" else (b"hvc1", b"hvcC")
    starts = [file.index(name) - 4 for name in (configuration, b"ispe", b"mdat")]
    *properties, data = (file[at:][: int.from_bytes(file[at : at + 4])] for at in starts)
    return kind, [*properties, *more], data[8:]


def container(items: list[tuple], references=()) -> bytes:
    """Each item is a type, properties and data. Their ids count from 1, which is the photo."""
    start = box(b"ftyp", b"heic\0\0\0\0mif1heic", False)
    count, properties, names, owners = len(items).to_bytes(2), [], b"", b""
    for id, (kind, own, _) in enumerate(items, 1):
        properties += [it for it in own if it not in properties]
        names += box(b"infe", struct.pack(">B3xH2x4sx", 2, id, kind), False)
        owners += struct.pack(">HB", id, len(own)) + bytes(properties.index(it) + 1 for it in own)
    links = b"".join(
        box(name, struct.pack(f">{2 + len(to)}H", source, len(to), *to), False)
        for name, source, to in references
    )

    def meta(offset: int) -> bytes:
        places = b""
        for id, (*_, data) in enumerate(items, 1):
            places += struct.pack(">H2xHII", id, 1, offset, len(data))
            offset += len(data)
        lists = box(b"ipco", b"".join(properties), False) + box(b"ipma", bytes(2) + count + owners)
        parts = [box(b"hdlr", struct.pack("4x4s13x", b"pict")), box(b"pitm", b"\0\1")]
        parts += [box(b"iinf", count + names), box(b"iref", links), box(b"iprp", lists, False)]
        return box(b"meta", b"".join([*parts, box(b"iloc", b"\x44\0" + count + places)]))

    data = box(b"mdat", b"".join(item[2] for item in items), False)
    return start + meta(len(start + meta(0)) + 8) + data


def distance(tmp_path, file: bytes, image: Image.Image, colours: str) -> float:
    [row] = prepared(tmp_path, [file], colours)
    expected = image.convert("RGB").resize((SIDE, SIDE), Image.Resampling.BILINEAR)
    return np.abs(row.transpose(1, 2, 0) - np.array(expected, int)).mean()


@for_new_and_stored_bundles
def test_a_gain_map_may_be_for_two_images(heic, tmp_path, colours):  # noqa: F811
    kind = box(b"auxC", b"urn:com:apple:photo:2020:aux:hdrgainmap\0")
    photo, gains = coded(heic(SCENE)), coded(heic(SCENE.rotate(90)), kind)
    items = [photo, gains, (b"tmap", photo[1][1:], bytes(62)), (b"Exif", [], bytes(20))]
    links = [(b"auxl", 2, [1, 3]), (b"dimg", 3, [1, 2]), (b"cdsc", 4, [1, 3])]
    assert distance(tmp_path, container(items, links), SCENE, colours) < 2


def test_a_deep_thumbnail_does_not_make_a_photo_too_large(heic, nodes):  # noqa: F811
    size = 8192, 6144
    grid = (
        b"grid",
        [box(b"ispe", struct.pack(">II", *size))],
        struct.pack(">2x2B2H", 5, 7, *size),
    )
    tiles = [coded(heic(SCENE.resize((1024, 1024))))] * 48
    thumbnail = coded(heic(SCENE), box(b"pixi", bytes([3, 10, 10, 10])))
    file = container([grid, *tiles, thumbnail], [(b"dimg", 1, range(2, 50)), (b"thmb", 50, [1])])
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    status, body = request(nodes.frontend(), "/classify?timeout=60000000", file)
    assert status == 200, body


@for_new_and_stored_bundles
def test_a_large_avif_with_all_of_its_colour_has_the_memory_that_it_needs(tmp_path, colours):
    file = saved("AVIF", SCENE.resize((8000, 5500)), speed=10, subsampling="4:4:4")
    assert distance(tmp_path, file, SCENE, colours) < 2


@pytest.mark.parametrize("range", ["limited", "full"])
@pytest.mark.parametrize("description", [b"colrnclx", b"colrprof"])
@for_new_and_stored_bundles
def test_a_grey_avif_is_not_washed_out(tmp_path, colours, range, description):
    file = saved("AVIF", grey := SCENE.convert("L"), range=range, subsampling="4:0:0", quality=95)
    assert distance(tmp_path, file.replace(b"colrnclx", description), grey, colours) < 1


@pytest.mark.parametrize("mode", ["L", "RGB"])
@pytest.mark.parametrize("flag", [None, 0, 0x80])
@for_new_and_stored_bundles
def test_a_heic_whose_stream_says_that_its_range_is_limited_is_not_washed_out(
    heic,  # noqa: F811
    tmp_path,
    colours,
    mode,
    flag,
):
    limited = SCENE.convert(mode).point(lambda value: round(16 + value * 219 / 255))
    file = heic(limited, "-p", "x265:range=limited", "-p", "x265:colormatrix=6")
    description = box(b"colr", struct.pack(">4s3HB", b"nclx", 1, 13, 6, flag or 0), False)
    item = coded(file) if flag is None else coded(file, description)
    assert distance(tmp_path, container([item]), SCENE.convert(mode), colours) < 1


@for_new_and_stored_bundles
def test_a_heic_whose_picture_ends_before_its_data_is_refused(heic, tmp_path, colours):  # noqa: F811
    kind, properties, data = coded(heic(SCENE))
    assert int.from_bytes(data[:4]) == len(data) - 4
    longer = data[4:] + b"what the picture lacks" * 9
    files = [container([(kind, properties, len(it).to_bytes(4) + it)]) for it in (data[4:], longer)]
    assert [row is None for row in prepared(tmp_path, files, colours)] == [False, True]


@for_new_and_stored_bundles
def test_colours_that_were_multiplied_by_alpha_are_not_darkened(tmp_path, colours):
    clear = SCENE.copy()
    clear.putalpha(128)
    assert (
        distance(
            tmp_path, saved("AVIF", clear, quality=95, alpha_premultiplied=True), SCENE, colours
        )
        < 2
    )


@for_new_and_stored_bundles
def test_tiles_that_repeat_their_grids_turn_are_turned_once(heic, tmp_path, colours):  # noqa: F811
    turn, (width, height) = box(b"irot", b"\2", False), SCENE.size
    size = box(b"ispe", struct.pack(">II", width, height))
    grid = b"grid", [size, turn], struct.pack(">2x2B2H", 0, 1, width, height)
    halves = (SCENE.crop((left, 0, left + width // 2, height)) for left in (0, width // 2))
    file = container([grid, *(coded(heic(it), turn) for it in halves)], [(b"dimg", 1, [2, 3])])
    assert distance(tmp_path, file, SCENE.rotate(180), colours) < 2


@pytest.mark.parametrize(("matrix", "range"), [(8, 0), (14, 0x80), (0, 0)])
def test_colours_that_libheif_would_convert_wrongly_are_refused(tmp_path, matrix, range):
    usual = saved("AVIF", SCENE, subsampling="4:4:4")
    at = usual.index(b"colrnclx") + 12
    odd = usual[:at] + struct.pack(">HB", matrix, range) + usual[at + 3 :]
    assert [row is None for row in prepared(tmp_path, [usual, odd])] == [False, True]


def test_training_stops_if_libheif_is_missing(tmp_path, monkeypatch):
    (tmp_path / "libheif.so.1").touch()
    monkeypatch.setenv("LD_LIBRARY_PATH", str(tmp_path))
    with pytest.raises(Unusable, match="`libheif1`"):
        prepared(tmp_path, [saved("JPEG", SCENE), saved("AVIF", SCENE)])


def test_no_avif_is_left_to_a_decoder_that_overlooks_damage(heif_enc, tmp_path, monkeypatch):  # noqa: F811
    linked = subprocess.check_output(["ldd", heif_enc], text=True)
    library = Path(re.search(r"libheif\S* => (\S+)", linked)[1]).read_bytes()
    # This hides libaom, whether it is built in or a plugin.
    (tmp_path / "libheif.so.1").write_bytes(library.replace(b"\0aom\0", b"\0odd\0"))
    monkeypatch.setenv("LIBHEIF_PLUGIN_PATH", str(tmp_path / "none"))
    monkeypatch.setenv("LD_LIBRARY_PATH", str(tmp_path), prepend=":")
    with pytest.raises(Unusable, match="libaom"):
        prepared(tmp_path, [saved("AVIF", SCENE)], "libheif")
    (tmp_path / "libaom.so.3").touch()
    with pytest.raises(Unusable, match="aomdec"):
        prepared(tmp_path, [saved("AVIF", SCENE)], "planes")


@pytest.mark.parametrize("kind", ["HEIC", "AVIF"])
@for_new_and_stored_bundles
def test_a_grid_is_refused_wherever_it_is_cut(heic, tmp_path, colours, kind):  # noqa: F811
    noise = np.random.default_rng(0).integers(0, 256, (4, 128, 128, 3), np.uint8)
    tiles = [
        coded(heic(it) if kind == "HEIC" else saved(kind, it)) for it in map(Image.fromarray, noise)
    ]
    grid = (
        b"grid",
        [box(b"ispe", struct.pack(">II", 256, 256))],
        struct.pack(">2x2B2H", 1, 1, 256, 256),
    )
    file = container([grid, *tiles], [(b"dimg", 1, range(2, 6))])
    places = [len(file) * share // 100 for share in range(21, 100, 8)]
    cut = [file[:at] + fill * (len(file) - at) for at in places for fill in (b"", b"\xaa")]
    whole, *others = prepared(tmp_path, [file, *cut], colours)
    assert whole is not None and [row is None for row in others] == [True] * len(cut)


@for_new_and_stored_bundles
def test_greys_in_a_limited_range_are_stretched_before_alpha_is_divided_out(tmp_path, colours):
    clear = SCENE.copy()
    clear.putalpha(128)
    file = saved(
        "AVIF", clear, quality=95, subsampling="4:0:0", range="limited", alpha_premultiplied=True
    )
    assert distance(tmp_path, file, SCENE.convert("L"), colours) < 3


def deep(heif_enc, tmp_path, image: Image.Image, *flags: str) -> bytes:  # noqa: F811
    """By default a HEIC of 10 bits, from a PNG of 16, which Pillow cannot write."""

    def chunk(content: bytes) -> bytes:
        return (len(content) - 4).to_bytes(4) + content + zlib.crc32(content).to_bytes(4)

    rows = b"".join(b"\0" + row.repeat(2).tobytes() for row in np.array(image))
    parts = b"IHDR" + struct.pack(">2I2B3x", *image.size, 16, 2), b"IDAT" + zlib.compress(rows)
    png, file = tmp_path / "deep.png", tmp_path / "deep.heic"
    png.write_bytes(b"\x89PNG\r\n\x1a\n" + b"".join(map(chunk, [*parts, b"IEND"])))
    subprocess.run([heif_enc, png, "-o", file, "-q", "90", *flags], check=True, capture_output=True)
    return file.read_bytes()


@pytest.mark.parametrize("kind", ["AVIF", "a HEIC of 10 bits"])
@for_new_and_stored_bundles
def test_a_photo_is_cropped_turned_and_mirrored_in_its_files_order(
    heif_enc,  # noqa: F811
    tmp_path,
    colours,
    kind,
):
    def crop(image):
        middle = 2 * 21 + 100 - image.width, 2, 2 * 10 + 75 - image.height, 2
        return b"clap", struct.pack(">8i", 100, 1, 75, 1, *middle), image.crop((21, 10, 121, 85))

    def turn(image):
        return b"irot", b"\1", image.rotate(90, expand=True)

    def mirror(image):
        return b"imir", b"\1", ImageOps.mirror(image)

    def flip(image):
        return b"imir", b"\0", ImageOps.flip(image)

    file = saved(kind, SCENE, quality=95) if kind == "AVIF" else deep(heif_enc, tmp_path, SCENE)
    for steps in [crop], [mirror], [flip], [crop, turn, mirror], [turn, crop]:
        image, properties = SCENE, []
        for step in steps:
            name, content, image = step(image)
            properties.append(box(name, content, False))
        assert distance(tmp_path, container([coded(file, *properties)]), image, colours) < 1.5, (
            steps
        )


def test_a_heic_whose_last_bytes_hold_only_colour_is_whole(heif_enc, tmp_path):  # noqa: F811
    """Other bytes there make a valid end about once in a hundred, so it has many images."""
    noise = np.random.default_rng(0).integers(0, 256, (400, 64, 64, 3), np.uint8)
    pngs, file = [tmp_path / f"{it}.png" for it in range(len(noise))], tmp_path / "all.heic"
    for pixels, png in zip(noise, pngs, strict=True):
        Image.fromarray(pixels).save(png)
    flags = ["-q", "100", "-p", "preset=ultrafast", "-p", "chroma=444"]
    subprocess.run([heif_enc, *pngs, "-o", file, *flags], check=True, capture_output=True)
    # Only for a stored bundle are all of its images checked.
    assert prepared(tmp_path, [file.read_bytes()], "libheif")[0] is not None


@for_new_and_stored_bundles
def test_a_crop_that_starts_between_pixels_moves_left_and_down(tmp_path, colours):
    file = saved("AVIF", SCENE, quality=95)
    crops = (struct.pack(">8i", 99, 1, 75, 1, x, 2, y, 2) for x, y in [(0, 0), (-1, 1)])
    files = [container([coded(file, box(b"clap", it, False))]) for it in crops]
    between, moved = prepared(tmp_path, files, colours)
    assert between is not None and np.array_equal(between, moved)


@for_new_and_stored_bundles
def test_a_heic_with_text_in_its_stream_is_refused_whatever_was_in_memory(heic, tmp_path, colours):  # noqa: F811
    grain = np.random.default_rng(0).normal(0, 6, (400, 600, 3))
    photo = Image.fromarray((SCENE.resize((600, 400)) + grain).clip(0, 255).astype(np.uint8))
    file = heic(photo, "-q", "55", "-p", "preset=slow")
    places = range(1000, len(file) // 2, len(file) // 300)
    files = [file[:at] + b"no picture here " * 32 + file[at + 512 :] for at in places]
    assert sum(row is not None for row in prepared(tmp_path, [file, *files], colours)) == 1


@pytest.mark.parametrize("kind", ["HEIC", "AVIF"])
def test_damage_counts_only_in_the_tiles_that_a_crop_keeps(heic, tmp_path, kind):  # noqa: F811
    noise = np.random.default_rng(0).integers(0, 256, (7, 128, 128, 3), np.uint8)
    tiles = [
        coded(heic(it) if kind == "HEIC" else saved(kind, it)) for it in map(Image.fromarray, noise)
    ]
    size, turn = box(b"ispe", struct.pack(">II", 896, 128)), box(b"irot", b"\1", False)
    # The photo is the second to the fourth tile, so the middle of it is the third.
    crop = box(b"clap", struct.pack(">8i", 384, 1, 128, 1, -128, 1, 0, 1), False)
    grid = (b"grid", [size, crop, turn], struct.pack(">2x2B2H", 0, 6, 896, 128))
    file = container([grid, *tiles], [(b"dimg", 1, range(2, 9))])
    files = [file, *(file.replace(tiles[it][2][-999:], b"\xaa" * 999) for it in (1, 3, 2))]
    files.append(container([(tiles[2][0], [*tiles[2][1], turn], tiles[2][2])]))
    paths = [tmp_path / str(number) for number in range(len(files))]
    for path, content in zip(paths, files, strict=True):
        path.write_bytes(content)
    fit = {"resize": "crop", "heif_colours": "planes"}
    whole, before, after, within, alone = read_photos(paths, (3, 56, 56), fit)
    assert within is None and whole is not None
    assert np.array_equal(whole, alone) and np.array_equal(whole, before)
    assert np.array_equal(whole, after)


def test_an_avif_with_text_after_its_frame_is_refused(tmp_path):
    kind, properties, data = coded(saved("AVIF", SCENE))
    files = [container([(kind, properties, it)]) for it in (data, data + b"more text here" * 9)]
    assert [row is None for row in prepared(tmp_path, files)] == [False, True]
