"""Training and serving make the same pixels of a photo, and turn it as Pillow does."""

import io
import json
import struct
import zlib
from itertools import product

import numpy as np
import pytest
from PIL import Image, ImageOps
from PIL.PngImagePlugin import PngInfo

from clients import Triton, request
from fleets import running_fleet
from tailcut.train.executable import read_photos
from tailcut.train.images import Images
from test_photos import MEAN, SHAPE, STD, mirror

SHORT, LONG, RATIONAL = 3, 4, 5
XMP = b'<rdf:Description tiff:Orientation="6"/>'


def picture(size=(203, 151)) -> Image.Image:
    blobs = np.random.default_rng(0).integers(0, 256, (12, 16, 3), np.uint8)
    return Image.fromarray(blobs).resize(size)


def saved(kind: str, image: Image.Image | None = None, **options) -> bytes:
    (image or picture()).save(file := io.BytesIO(), kind, **options)
    return file.getvalue()


def tiff(orientation: int, kind=SHORT, order=">") -> bytes:
    value = struct.pack(order + ("Hxx" if kind == SHORT else "I"), orientation)
    head = (b"MM" if order == ">" else b"II") + struct.pack(order + "HIH", 42, 8, 1)
    return head + struct.pack(order + "HHI", 0x112, kind, 1) + value + bytes(4)


def exif(*args) -> bytes:
    return b"Exif\0\0" + tiff(*args)


def jpeg_with(*segments: bytes) -> bytes:
    framed = (b"\xff\xe1" + struct.pack(">H", len(it) + 2) + it for it in segments)
    return b"\xff\xd8" + b"".join(framed) + saved("JPEG")[2:]


def jpeg_with_a_scan_for_each_colour(image: Image.Image) -> bytes:
    """Pillow writes none, so this joins three grey ones, which have the same tables."""
    greys = [saved("JPEG", plane) for plane in image.convert("YCbCr").split()]
    frame, scan = greys[0].index(b"\xff\xc0"), greys[0].index(b"\xff\xda")
    size, components = greys[0][frame + 4 : frame + 9], b"\3\1\x11\0\2\x11\0\3\x11\0"
    head = greys[0][:frame] + b"\xff\xc0\0\x11" + size + components + greys[0][frame + 13 : scan]
    scans = (b"\xff\xda\0\x08\1%c" % n + it[scan + 6 : -2] for n, it in enumerate(greys, 1))
    return head + b"".join(scans) + b"\xff\xd9"


def png_ending_with(name: bytes, content: bytes, **options) -> bytes:
    file, chunk = saved("PNG", **options), name + content
    framed = struct.pack(">I", len(content)) + chunk + struct.pack(">I", zlib.crc32(chunk))
    return file[:-12] + framed + file[-12:]


def png_with_text(keyword: str, text: str, international=False, zip=False) -> bytes:
    info = PngInfo()
    (info.add_itxt if international else info.add_text)(keyword, text, zip=zip)
    return saved("PNG", pnginfo=info)


def photos() -> dict[str, bytes]:
    element, xmp = "<tiff:Orientation>8</tiff:Orientation>", "XML:com.adobe.xmp"
    profile = f"\nexif\n{len(exif(6)):8}\n{exif(6).hex()}\n"
    files = {
        "XMP": saved("JPEG", xmp=XMP),
        "XMP as an element": saved("JPEG", xmp=element.encode()),
        "EXIF against XMP": saved("JPEG", exif=exif(1), xmp=XMP),
        "a long": jpeg_with(exif(6, LONG)),
        "a little-endian long": jpeg_with(exif(8, LONG, "<")),
        "an unknown orientation": jpeg_with(exif(262)),
        "two EXIF segments": jpeg_with(exif(6), exif(3)),
        "EXIF in two parts": jpeg_with(exif(6)[:20], b"Exif\0\0" + exif(6)[20:]),
        **{
            f"EXIF that starts with {start}": jpeg_with(
                b"Exif\0\0" + start + tiff(6, SHORT, "<" if b"II" in start else ">")[4:]
            )
            for start in [b"II\0\0", b"MM\0\0", b"II\0*", b"MM*\0", b"II+\0", b"MM\0+"]
        },
        "XMP behind unreadable EXIF": saved("JPEG", exif=b"Exif\0\0II" + bytes(20), xmp=XMP),
        "XMP behind short EXIF": saved("JPEG", exif=b"Exif\0\0MM\0*\0\0", xmp=XMP),
        "early eXIf": saved("PNG", exif=exif(5)),
        "late eXIf": png_ending_with(b"eXIf", tiff(6)),
        "both eXIf": png_ending_with(b"eXIf", tiff(6), exif=exif(3)),
        "PNG with XMP": png_with_text(xmp, element, international=True),
        "PNG with compressed XMP": png_with_text(xmp, element, international=True, zip=True),
        "PNG with late XMP": png_ending_with(b"tEXt", xmp.encode() + b"\0" + XMP),
        "ImageMagick's PNG": png_with_text("Raw profile type exif", profile, zip=True),
        "WebP": saved("WEBP"),
        "lossless WebP": saved("WEBP", lossless=True, exif=exif(7)),
        "WebP with alpha and XMP": saved("WEBP", picture().convert("RGBA"), xmp=XMP),
        "large PNG": saved("PNG", picture((1100, 600))),
    }
    moving = {"save_all": True, "append_images": [picture().rotate(90)]}
    (sticker := Image.new("RGBA", picture().size)).paste(picture((61, 50)), (40, 30))
    files |= {
        "PNG with alpha": saved("PNG", sticker),
        "GIF": saved("GIF"),
        "animated GIF": saved("GIF", interlace=False, **moving),
        "GIF with clear margins": saved("GIF", sticker, **moving),
        "animated WebP": saved("WEBP", exif=exif(6), **moving),
        "animated WebP with clear margins": saved("WEBP", sticker, lossless=True, **moving),
    }
    # Decoded in full, at a quarter and at an eighth, with sides that leave a remainder.
    for size in [(701, 515), (1027, 1501), (2049, 2305)]:
        large = picture(size)
        files |= {f"{size} turned {n}": saved("JPEG", large, exif=exif(n)) for n in range(1, 9)}
        files |= {f"{size} {mode}": saved("JPEG", large.convert(mode)) for mode in ("L", "CMYK")}
        files |= {f"{size} a scan for each colour": jpeg_with_a_scan_for_each_colour(large)}
        files |= {f"{size} progressive": saved("JPEG", large, progressive=True)}
        files |= {f"{size} chroma {n}": saved("JPEG", large, subsampling=n) for n in (0, 1)}
    return files


SQUEEZE = {"resize": "squeeze", "reduce_to": 256}
RECIPE = {"resize_to": [50, 67], "interpolation": "bicubic", "rounding": "down"}
PAD = {"resize": "pad", "recipe": RECIPE | {"pad_colour": [1, 2, 3]}}


@pytest.fixture(scope="module", params=[SQUEEZE, SQUEEZE | {"resize": "crop"}, PAD])
def served(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp("pixels")
    path = mirror(folder / "bundle") / "manifest.json"
    manifest = json.loads(path.read_text()) | {"format": 4}
    manifest["input"] |= request.param
    path.write_text(json.dumps(manifest))
    with running_fleet(folder, policy="plain", bundle=path.parent) as fleet:
        yield fleet, request.param


def trained_on(file: bytes, spec: dict, folder) -> np.ndarray:
    (folder / "photo.webp").write_bytes(file)
    return Images(folder, SHAPE, spec).read(np.array([0]))[0]


def test_a_frontend_gives_the_model_the_pixels_that_training_did(served, tmp_path):
    fleet, spec = served
    differences = {}
    with Triton(fleet, "http") as triton:
        for name, file in photos().items():
            scores = triton.infer(np.array([file], object), model="mirror").scores.reshape(SHAPE)
            pixels = np.round(255 * (scores * STD[:, None, None] + MEAN[:, None, None]))
            differences[name] = np.abs(pixels - trained_on(file, spec, tmp_path)[0]).max()
    assert {name: levels for name, levels in differences.items() if levels} == {}


def test_every_kind_of_file_stays_close_to_pillow_decoding_in_full(tmp_path):
    for name, file in photos().items():
        upright = ImageOps.exif_transpose(Image.open(io.BytesIO(file))).convert("RGB")
        expected = np.array(upright.resize(SHAPE[:0:-1], Image.Resampling.BILINEAR), int)
        found = trained_on(file, SQUEEZE, tmp_path)[0].transpose(1, 2, 0)
        assert np.abs(found - expected).max() <= (1 if "(" not in name else 4), name


def gif_at(corner: tuple, canvas: tuple, **options) -> bytes:
    frame = picture((61, 50)).quantize(200)
    file, size = saved("GIF", frame, **options), struct.pack("<2H", *frame.size)
    file = file.replace(b",\0\0\0\0" + size, b"," + struct.pack("<2H", *corner) + size, 1)
    return file[:6] + struct.pack("<2H", *canvas) + file[10:]


@pytest.mark.parametrize(
    "options", [{}, {"transparency": 77}, {"transparency": 77, "include_color_table": True}]
)
def test_a_gifs_margins_have_the_colour_that_pillow_gives_them(tmp_path, options):
    for corner, canvas in [((40, 30), (203, 151)), ((0, 30), (61, 80)), ((0, 0), (99, 50))]:
        file = gif_at(corner, canvas, **options)
        whole = saved("PNG", Image.open(io.BytesIO(file)).convert("RGB"))
        [found], [expected] = (trained_on(it, SQUEEZE, tmp_path) for it in (file, whole))
        np.testing.assert_array_equal(found, expected)


def test_what_programs_disagree_on_is_refused_with_the_fix(served, tmp_path):
    for file, fix in [
        (gif_at((40, 30), (61, 50)), "does not fit its picture"),
        (jpeg_with(exif(6, RATIONAL)), "turn it upright"),
        (b"\0\0\0\x18ftypisom\0\0\0\0isommp41", "send a photo"),
    ]:
        status, body = request(served[0], "/classify", file)
        assert status == 400 and fix in body["error"], body
    assert len(trained_on(jpeg_with(exif(6, RATIONAL)), SQUEEZE, tmp_path)) == 0


def test_training_passes_over_a_photo_with_unreadable_exif_only_if_a_frontend_does(
    served, tmp_path
):
    (fleet, spec), file = served, saved("PNG", exif=b"Exif\0\0II+\0" + bytes(4))
    status, _ = request(fleet, "/classify", file)
    assert (status, len(trained_on(file, spec, tmp_path))) in [(200, 1), (400, 0)]


def test_a_png_is_refused_if_the_part_that_turns_it_is_damaged_or_cut_off(fleet):
    whole = png_ending_with(b"eXIf", tiff(6))
    start = whole.index(b"eXIf") - 4
    assert request(fleet, "/classify?timeout=60000000", whole)[0] == 200
    for at in range(start, len(whole) - 12):
        for file in [whole[:at], whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :]]:
            status, body = request(fleet, "/classify?timeout=60000000", file)
            assert status == 400 and "damaged" in body["error"], at - start


@pytest.mark.parametrize("segment", [exif(6), b"http://ns.adobe.com/xap/1.0/\0" + XMP])
def test_a_jpeg_is_refused_if_a_broken_marker_or_length_hides_which_way_up_it_is(fleet, segment):
    route, file = "/classify?timeout=60000000", saved("JPEG")
    whole = file[:20] + jpeg_with(segment)[2 : 6 + len(segment)] + file[20:]
    # The length of the segment before it, and both bytes of its own marker.
    for at, bit in [(5, 8), (20, 8), (21, 64)]:
        status, body = request(
            fleet, route, whole[:at] + bytes([whole[at] ^ bit]) + whole[at + 1 :]
        )
        assert status == 400 and "damaged" in body["error"], at
    assert request(fleet, route, whole[:20] + b"stray" + whole[20:])[0] == 200


def test_a_webp_that_runs_past_its_end_is_refused_as_pillow_refuses_it(fleet):
    whole, refusals = saved("WEBP", picture((48, 48))), 0
    for at in range(len(whole) - 200, len(whole) - 1):
        file = whole[:at] + bytes([whole[at] ^ 4]) + whole[at + 1 :]
        try:
            expected = Image.open(io.BytesIO(file)).load() and 200
        except OSError:
            expected, refusals = 400, refusals + 1
        assert request(fleet, "/classify?timeout=60000000", file)[0] == expected, at
    assert refusals


@pytest.mark.parametrize("greens", [(9, 200), (9, 9), (200, 9)])
def test_a_lossless_webp_has_pillows_pixels_whatever_the_order_of_a_code(tmp_path, greens):
    def only(symbol: int) -> list[tuple[int, int]]:
        return [(1, 1), (0, 1), (1, 1), (symbol, 8)]

    # Each field is a value and its bits. The odd code is in the second group, after two images.
    size, predictors = [(0x2F, 8), (3, 14), (3, 14), (0, 4)], [(1, 3), (0, 3), (0, 1), *only(0) * 5]
    groups = [(0, 2), (1, 1), (0, 3), (0, 1), *only(1), *only(0) * 4, *only(0) * 5]
    second = [(7, 3), (greens[0], 8), (greens[1], 8)] * 3 + only(0) * 2
    fields = [*size, *predictors, *groups, *second, (0x5A3C_96E1_7B24, 48)]
    bits = "".join(format(value, f"0{width}b") for value, width in reversed(fields))
    data = int(bits, 2).to_bytes(len(bits) // 16 * 2 + 2, "little")
    chunk = b"WEBPVP8L" + len(data).to_bytes(4, "little") + data
    file = b"RIFF" + len(chunk).to_bytes(4, "little") + chunk
    expected = np.array(Image.open(io.BytesIO(file)).convert("RGB"))
    assert np.array_equal(pixels_of(file, expected, tmp_path), expected)


def pixels_of(file: bytes, like: np.ndarray, folder) -> np.ndarray | None:
    (path := folder / "photo").write_bytes(file)
    [row] = read_photos([path], (3, *like.shape[:2]), {})
    return None if row is None else row.transpose(1, 2, 0)


def test_a_png_may_have_unknown_chunks_and_trailing_bytes(fleet):
    file = png_ending_with(b"iDOT", bytes(28)) + b"trailer"
    assert request(fleet, "/classify?timeout=60000000", file)[0] == 200


def png_chunk(name: bytes, content: bytes, stale=False) -> bytes:
    checksum = struct.pack(">I", zlib.crc32(name + content) ^ stale)
    return struct.pack(">I", len(content)) + name + content + checksum


@pytest.mark.parametrize("at", [33, -12])
@pytest.mark.parametrize(
    "chunk",
    [
        (b"tEXt", b"Software\0an editor"),
        (b"iTXt", b"Comment\0\0\0\0\0sunset"),
        (b"zTXt", b"Title\0\0" + zlib.compress(b"dog")),
        (b"pHYs", bytes(9)),
    ],
    ids=lambda it: it[0].decode(),
)
def test_a_png_may_have_a_stale_checksum_where_nothing_depends_on_it(tmp_path, chunk, at):
    clean, expected = saved("PNG"), np.array(picture())
    file = clean[:at] + png_chunk(*chunk, stale=True) + clean[at:]
    assert np.array_equal(pixels_of(file, expected, tmp_path), expected)


@pytest.mark.parametrize(
    "chunk",
    [
        (b"tEXt", b"exif\0" + tiff(6)),
        (b"zTXt", b"XML:com.adobe.xmp\0\0" + zlib.compress(XMP)),
        (b"tEXt", b"Raw profile type exif\0\nexif\n26\n" + tiff(6).hex().encode()),
        (b"eXIf", tiff(6) + bytes(26)),
    ],
    ids=["exif", "xmp", "hex", "chunk"],
)
def test_no_flipped_bit_hides_the_text_that_turns_a_png(tmp_path, chunk):
    clean = saved("PNG", picture((6, 4)))
    # A flip in the first one's length can make it end just where the second does.
    chunks = png_chunk(b"tEXt", b"Title\0dog") + png_chunk(*chunk)
    whole, paths = clean[:33] + chunks + clean[33:], []
    for at, bit in [(0, 0), *product(range(33, 33 + len(chunks)), [1, 4, 32, 64])]:
        paths.append(tmp_path / f"{at}-{bit}")
        paths[-1].write_bytes(whole[:at] + bytes([whole[at] ^ bit]) + whole[at + 1 :])
    turned, *rows = read_photos(paths, (3, 6, 4), {})
    assert np.array_equal(turned.transpose(1, 2, 0), np.rot90(picture((6, 4)), -1))
    assert all(row is None or np.array_equal(row, turned) for row in rows)


def test_an_odd_exif_is_no_fault_if_it_has_one_meaning(tmp_path):
    def turned(segment: bytes):
        return pixels_of(jpeg_with(segment), np.zeros((64, 64)), tmp_path)

    def overcounted(orientation: int) -> bytes:
        return exif(orientation)[:14] + b"\0\x09" + exif(orientation)[16:]

    upright, signed_long = turned(exif(1)), 9
    assert upright is not None and np.array_equal(turned(exif(1, signed_long)), upright)
    assert np.array_equal(turned(exif(6, signed_long)), turned(exif(6)))
    assert np.array_equal(turned(overcounted(1)), upright) and turned(overcounted(6)) is None
    beside_xmp = jpeg_with(overcounted(1), b"http://ns.adobe.com/xap/1.0/\0" + XMP)
    assert pixels_of(beside_xmp, np.zeros((64, 64)), tmp_path) is None


def test_no_run_of_zeros_hides_the_keyword_of_the_text_that_turns_a_png(tmp_path):
    text = png_chunk(b"zTXt", b"XML:com.adobe.xmp\0\0" + zlib.compress(XMP))
    clean = saved("PNG")
    file = clean[:33] + text[:12] + bytes(12) + text[24:] + clean[33:]
    assert pixels_of(file, np.array(picture()), tmp_path) is None


def test_a_grey_png_of_16_bits_has_its_own_shades(tmp_path):
    shades = np.array(picture().convert("L"))
    file = saved("PNG", Image.fromarray(shades.astype(np.uint16) * 257))
    assert np.array_equal(pixels_of(file, shades, tmp_path), np.dstack([shades] * 3))


@pytest.mark.parametrize("alpha", [None, 255, 170])
def test_an_ios_apps_png_has_its_own_colours_unless_it_is_damaged(tmp_path, alpha):
    colours = np.array(picture()) // 3 * 3
    stored = (colours[..., ::-1].astype(int) * (alpha or 255) // 255).astype(np.uint8)
    if alpha:
        stored = np.dstack([stored, np.full(stored.shape[:2], alpha, np.uint8)])
    data = zlib.compress(np.pad(stored.reshape(151, -1), [(0, 0), (1, 0)]).data, wbits=-15)
    head = struct.pack(">IIBB3x", 203, 151, 8, 6 if alpha else 2)
    chunks = [(b"CgBI", b"P\0 \6"), (b"IHDR", head), (b"IDAT", data[:999]), (b"IDAT", data[999:])]
    file = b"\x89PNG\r\n\x1a\n" + b"".join(png_chunk(*it) for it in [*chunks, (b"IEND", b"")])
    assert np.array_equal(pixels_of(file, colours, tmp_path), colours)
    assert pixels_of(file[:5000] + b"?" + file[5001:], colours, tmp_path) is None
