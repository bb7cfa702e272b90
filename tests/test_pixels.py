"""Training and serving make the same pixels of a photo, and turn it as Pillow does."""

import io
import json
import struct
import zlib

import numpy as np
import pytest
from PIL import Image, ImageOps
from PIL.PngImagePlugin import PngInfo

from clients import Triton, request
from fleets import running_fleet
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
    grey = saved("PNG", Image.fromarray(np.full((9, 9), 30_000, np.uint16)))
    for file, fix in [
        (grey, "send it with 8 bits"),
        (gif_at((40, 30), (61, 50)), "does not fit its picture"),
        (jpeg_with(exif(6, RATIONAL)), "turn it upright"),
        (b"\0\0\0\x18ftypisom\0\0\0\0isommp41", "send a photo"),
    ]:
        status, body = request(served[0], "/classify", file)
        assert status == 400 and fix in body["error"], body
    assert len(trained_on(grey, SQUEEZE, tmp_path)) == 0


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


@pytest.mark.parametrize(("greens", "expected"), [((9, 200), 200), ((9, 9), 400), ((200, 9), 400)])
def test_a_lossless_webp_is_refused_if_decoders_differ_on_a_code(fleet, greens, expected):
    def only(symbol: int) -> list[tuple[int, int]]:
        return [(1, 1), (0, 1), (1, 1), (symbol, 8)]

    # Each field is a value and its bits. The odd code is in the second group, after two images.
    size, predictors = [(0x2F, 8), (3, 14), (3, 14), (0, 4)], [(1, 3), (0, 3), (0, 1), *only(0) * 5]
    groups = [(0, 2), (1, 1), (0, 3), (0, 1), *only(1), *only(0) * 4, *only(0) * 5]
    second = [(7, 3), (greens[0], 8), (greens[1], 8), *only(0) * 4]
    fields = [*size, *predictors, *groups, *second, (0x5A5A, 16)]
    bits = "".join(format(value, f"0{width}b") for value, width in reversed(fields))
    data = int(bits, 2).to_bytes(len(bits) // 16 * 2 + 2, "little")
    chunk = b"WEBPVP8L" + len(data).to_bytes(4, "little") + data
    file = b"RIFF" + len(chunk).to_bytes(4, "little") + chunk
    status, body = request(fleet, "/classify?timeout=60000000", file)
    assert status == expected and (status == 200 or "read differently" in body["error"]), body


def test_a_png_may_have_unknown_chunks_and_trailing_bytes_and_apples_own_format_is_named(fleet):
    route, clean = "/classify?timeout=60000000", saved("PNG")
    assert request(fleet, route, png_ending_with(b"iDOT", bytes(28)) + b"trailer")[0] == 200
    status, body = request(fleet, route, clean[:8] + b"\0\0\0\4CgBI" + bytes(8) + clean[8:])
    assert status == 400 and "iOS" in body["error"]
