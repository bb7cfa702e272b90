"""Photos that lie about their cost or are damaged are refused, and harm no other tenant."""

import gzip
import itertools
import json
import re
import struct
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from select import select

import matplotlib.cbook
import numpy as np
import pytest
from PIL import Image

from clients import INFER, connect, post_head, request
from fleets import DEMO_BUNDLE, PATIENCE_S, wait_until
from test_as_given import model_giving, serving
from test_neighbours import TOKENS, tokens  # noqa: F401
from test_photo_deadlines import blank
from test_pixels import picture, saved

PATIENT = "/classify?timeout=60000000"


def webp_with(groups: int, as_alpha=False) -> bytes:
    """A valid photo of one pixel. A decoder makes each group's few bytes into 6 kB of tables."""

    def bits(*fields: tuple[int, int]) -> str:
        return "".join(format(value, f"0{width}b")[::-1] for value, width in fields)

    def only(symbol: int) -> str:
        return bits((1, 1), (0, 1), (1, 1), (symbol, 8))

    def chunk(name: bytes, content: bytes) -> bytes:
        return name + struct.pack("<I", len(content)) + content + bytes(len(content) % 2)

    header = bits((0, 8)) if as_alpha else bits((0x2F, 8), (0, 32))
    has_cache_and_groups = bits((0, 1), (1, 1), (11, 4), (1, 1), (0, 3), (0, 1))
    last_group = only((groups - 1) % 256) + only((groups - 1) // 256) + only(0) * 3
    many_greens = bits((0, 1), (11, 4), (0, 42), (1, 3), (1, 1), (5, 3), (2046, 12))
    stream = header + has_cache_and_groups + last_group + (many_greens + only(0) * 4) * groups
    data = int(stream[::-1], 2).to_bytes(len(stream) // 8 + 9, "little")
    if as_alpha:
        colours = saved("WEBP", Image.new("RGB", (1, 1)))[12:]
        chunks = chunk(b"VP8X", b"\x10" + bytes(9)) + chunk(b"ALPH", b"\1" + data[1:]) + colours
    else:
        chunks = chunk(b"VP8L", data)
    return chunk(b"RIFF", b"WEBP" + chunks)


def jpeg_with_a_decoy(side: int) -> bytes:
    """A progressive photo, with a baseline header where the decoder does not look."""

    def segment(marker: int, content: bytes) -> bytes:
        return struct.pack(">BBH", 0xFF, marker, len(content) + 2) + content

    frame = struct.pack(">BHHB", 8, side, side, 4) + b"\1\x11\0\2\x11\0\3\x11\0\4\x11\0"
    frames = segment(0x02, segment(0xC0, frame)) + segment(0xC2, frame)
    tables = segment(0xDB, b"\0" + b"\1" * 64) + segment(0xC4, b"\0\1" + bytes(16))
    scan = segment(0xDA, b"\4\1\0\2\0\3\0\4\0\0\0\0") + bytes(side * side // 128)
    return b"\xff\xd8" + frames + tables + scan + b"\xff\xd9"


@pytest.mark.parametrize("trick", ["codes", "codes of the alpha", "decoy"])
def test_a_photo_gets_no_more_memory_than_its_header_asked_for(nodes, trick):
    fleet = serving(nodes, DEMO_BUNDLE / "model.onnx")
    if trick == "decoy":
        bomb = jpeg_with_a_decoy(8000)
    else:
        assert request(fleet, PATIENT, webp_with(2, "alpha" in trick))[0] == 200
        bomb = webp_with(65536, "alpha" in trick)
    status, body = request(fleet, PATIENT, bomb)
    [frontend] = fleet.pids("frontends")
    peak_kb = re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{frontend}/status").read_text())[1]
    assert int(peak_kb) < 150_000
    assert status == (400 if trick == "decoy" else 413), body


def test_a_webp_gets_no_room_for_partitions_that_it_lacks(fleet):
    frame = bytes.fromhex(
        "d001009d012a0400254000260104a00274ba01f80003b000fef2eb7ffcd815cd73eff7ff"
    )
    chunk = b"WEBPVP8 " + struct.pack("<I", len(frame)) + frame
    status, body = request(fleet, PATIENT, b"RIFF" + struct.pack("<I", len(chunk)) + chunk)
    # It would be `too_large` if the decoder had taken that memory.
    assert (status, body["reason"]) == (400, "bad_input")


def test_odd_but_sound_photos_are_answered(nodes, tmp_path):
    model = model_giving(tmp_path / "colour.onnx", np.float32([1, 2]), (3, 32, 32))
    fleet = serving(nodes, model, "--form=logits")
    noise = np.random.default_rng(0).integers(0, 256, (300, 400, 4), np.uint8)
    noisy, jpeg, profile = Image.fromarray(noise), saved("JPEG"), noise.tobytes()
    tables, progressive = jpeg.index(b"\xff\xdb"), saved("JPEG", progressive=True)
    restarts = saved("JPEG", restart_marker_blocks=3)
    next_restart = 0xD0 + len(re.findall(rb"\xff[\xd0-\xd7]", restarts)) % 8
    files = {
        "lossless noise": saved("WEBP", noisy, lossless=True),
        "lossless and large": saved("WEBP", picture((2000, 1500)), lossless=True, method=0),
        "noisy alpha": saved("WEBP", noisy),
        "a PNG's large profile": saved("PNG", icc_profile=profile),
        "a JPEG's large profile": saved("JPEG", icc_profile=profile),
        "a wide PNG": saved("PNG", picture((65_000, 9)).convert("RGBA")),
        "a wide JPEG": saved("JPEG", picture((65_000, 17))),
        "a wide progressive JPEG": saved("JPEG", picture((65_000, 17)), progressive=True),
        "a panorama": saved("JPEG", picture((16_000, 1100))),
        "large and progressive": saved("JPEG", picture((4000, 3000)), progressive=True),
        "restarts": restarts,
        "a restart after the last": restarts[:-2] + b"\xff%c" % next_restart + restarts[-2:],
        "bytes between headers": jpeg[:tables] + bytes(9) + jpeg[tables:],
        "bytes before the end": jpeg[:-2] + bytes(40) + jpeg[-2:],
        "bytes before a progressive end": progressive[:-2] + bytes(40) + progressive[-2:],
        "progressive restarts": saved("JPEG", progressive=True, restart_marker_blocks=1),
        "a second photo after the end": jpeg + jpeg,
    }
    answers = {name: request(fleet, PATIENT, file) for name, file in files.items()}
    assert {name: body for name, (status, body) in answers.items() if status != 200} == {}


@pytest.mark.parametrize("size", [(203, 151), (2100, 2100)])
@pytest.mark.parametrize("options", [{}, {"progressive": True}, {"restart_marker_rows": 1}])
def test_a_jpeg_that_was_cut_off_is_refused_whatever_follows(fleet, size, options):
    whole = saved("JPEG", picture(size), **options)
    last_scan = whole.rindex(b"\xff\xda")
    for cut in (whole[: len(whole) // 3], whole[: (last_scan + len(whole)) // 2]):
        for ending in (whole, b"\xff\xd9", whole[-40:]):
            status, body = request(fleet, PATIENT, cut + ending)
            assert status == 400 and "damaged" in body["error"], (len(cut), len(ending), body)


@pytest.mark.parametrize("mode", ["L", "RGB", "CMYK"])
@pytest.mark.parametrize("restarts", [{}, {"restart_marker_rows": 1}, {"restart_marker_blocks": 7}])
def test_a_progressive_jpeg_that_was_cut_off_at_a_marker_is_refused(fleet, mode, restarts):
    whole = saved("JPEG", picture((203, 151)).convert(mode), progressive=True, **restarts)
    assert request(fleet, PATIENT, whole)[0] == 200
    cuts = [marker.start() for marker in re.finditer(rb"\xff[\xd0\xda]", whole)]
    answered = [at for at in cuts if request(fleet, PATIENT, whole[:at] + b"\xff\xd9")[0] != 400]
    assert answered == []


def test_a_webp_that_was_cut_off_is_not_made_up_by_its_retry(fleet):
    noise = np.random.default_rng(0).integers(0, 256, (99, 99, 3), np.uint8)
    whole = saved("WEBP", Image.fromarray(noise))
    for length in range(len(whole) // 2, len(whole), 97):
        assert request(fleet, PATIENT, whole[:length] + whole)[0] == 400
    assert request(fleet, PATIENT, whole + whole)[0] == 200


def test_one_tenants_photos_leave_another_room_to_decode(start_fleet, tokens):  # noqa: F811
    fleet, bomb = start_fleet(tokens=tokens, policy="plain"), blank(7900)
    photo, as_bo = blank(2500), {"Authorization": f"Bearer {TOKENS['bo']}"}
    head = post_head(len(bomb), f"Authorization: Bearer {TOKENS['ann']}")
    with ExitStack() as stack:
        bombs = [stack.enter_context(connect(fleet.http)) for _ in range(200)]
        for connection in bombs:
            connection.sendall(head.replace(INFER.encode(), PATIENT.encode()) + bomb)
        assert select(bombs, [], [], PATIENCE_S)[0]
        assert request(fleet, PATIENT, photo, as_bo)[0] == 200
        assert len(select(bombs, [], [], 0)[0]) < len(bombs) / 2


def test_a_batchs_headers_are_not_read_where_queries_are_served(start_fleet):
    def ticks() -> dict[Path, int]:
        """The CPU time of the process, and of each thread that it has now."""
        found = {}
        for folder in [process, *process.glob("task/*")]:
            with suppress(OSError):
                found[folder] = int((folder / "stat").read_text().rpartition(")")[2].split()[11])
        return found

    fleet = start_fleet(policy="plain")
    padded = b"\xff\xd8" + b"\xff" * 9900 + saved("JPEG", picture((8, 8)))[2:]
    raw = b"".join(struct.pack("<I", len(file)) + file for file in [padded] * 255 + [b"no photo"])
    tensor = {"name": "image", "datatype": "BYTES", "shape": [256]}
    head = json.dumps({"inputs": [tensor | {"parameters": {"binary_data_size": len(raw)}}]})
    headers = {"Inference-Header-Content-Length": str(len(head)), "Content-Encoding": "gzip"}
    body, process = gzip.compress(head.encode() + raw), Path(f"/proc/{fleet.pids('frontends')[0]}")
    before = ticks()
    for _ in range(60):
        assert "in row 255" in request(fleet, INFER, body, headers)[1]["error"]
    # Workers start when they are needed, so none of them is among these threads.
    spent = {folder: now - before[folder] for folder, now in ticks().items() if folder in before}
    whole = spent.pop(process)
    assert sum(spent.values()) < whole / 2


def test_photos_are_answered_once_a_slow_model_is_quick_again(nodes):
    nodes.run("deploy", DEMO_BUNDLE / "model.onnx", "--name=fashion")
    service = {"lanes": 32, "median_ms": 3000, "sigma": 0}
    slow = nodes.start(
        "server", "--listen=127.0.0.1:0", "--lanes=32", f"--inject-service={json.dumps(service)}"
    )
    slow.ready()
    fleet = nodes.frontend()
    shades = [saved("PNG", Image.new("L", (28, 28), shade)) for shade in range(20)]
    with ThreadPoolExecutor(20) as pool:
        assert {*pool.map(lambda photo: request(fleet, "/classify", photo)[0], shades)} == {200}
    slow.process.kill()
    nodes.server().ready()
    # It takes about 100 ms to decode, which leaves the model less than it used to take.
    photo = blank(7000)
    wait_until(lambda: request(fleet, "/classify?timeout=3080000", photo)[0] == 200, "an answer")


def test_a_jpeg_that_was_cut_off_and_made_up_with_zeros_is_refused(fleet):
    whole = saved("JPEG", picture((203, 151)))
    assert request(fleet, PATIENT, whole[:-500] + bytes(8 * len(whole)) + b"\xff\xd9")[0] == 400


KINDS = {
    "JPEG": ("JPEG", {}),
    "optimised JPEG": ("JPEG", {"optimize": True}),
    "progressive JPEG": ("JPEG", {"progressive": True}),
    "WebP": ("WEBP", {}),
    "lossless WebP": ("WEBP", {"lossless": True}),
    "hasty lossless WebP": ("WEBP", {"lossless": True, "method": 0}),
    "WebP with a profile": ("WEBP", {"icc_profile": b"profile"}),
    "PNG": ("PNG", {}),
}


@pytest.mark.parametrize(("kind", "options"), KINDS.values(), ids=KINDS)
def test_zeros_do_not_stand_in_for_the_end_of_a_photo(fleet, kind, options):
    grain = np.random.default_rng(0).normal(0, 9, (300, 400, 3))
    photo = (picture((400, 300)) + grain).clip(0, 255).astype(np.uint8)
    whole = saved(kind, Image.fromarray(photo), quality=90, **options)
    end = b"\xff\xd9" if kind == "JPEG" else b""
    for lost in range(4096, len(whole) // 2, 4096):
        filled = whole[:-lost] + bytes(lost - len(end)) + end
        assert request(fleet, PATIENT, filled)[0] == 400, lost


@pytest.mark.parametrize(("kind", "options"), KINDS.values(), ids=KINDS)
def test_a_photo_may_have_zeros_for_a_flat_area_or_as_padding(fleet, kind, options):
    for shade in [0, 128, 255]:
        photo = Image.new("RGB", (900, 1500), (shade,) * 3)
        for height in [0, 100, 1000]:
            photo.paste(picture((900, height or 1)))
            whole = saved(kind, photo, **options)
            assert request(fleet, PATIENT, whole)[0] == 200
            padded = (
                whole[:-2] + bytes(5000) + whole[-2:] if kind == "JPEG" else whole + bytes(5000)
            )
            assert request(fleet, PATIENT, padded)[0] == 200


def test_zeros_do_not_stand_in_for_the_middle_of_a_webp(fleet):
    noise = np.random.default_rng(0).integers(0, 256, (300, 400, 3), np.uint8)
    holed = bytearray(saved("WEBP", Image.fromarray(noise)))
    holed[20_000:24_096] = bytes(4096)
    assert request(fleet, PATIENT, bytes(holed))[0] == 400


def smooth_jpeg() -> bytes:
    """Most of its blocks end early, so its own tables make zeros mean a flat area."""
    patches = np.random.default_rng(0).integers(0, 256, (30, 40, 3), np.uint8)
    return saved("JPEG", Image.fromarray(patches).resize((1600, 1200)), quality=30, optimize=True)


def test_zeros_that_mean_a_flat_area_do_not_stand_in_for_the_middle_of_a_jpeg(fleet):
    whole = smooth_jpeg()
    for at in range(4096, len(whole) - 8192, 4096):
        assert request(fleet, PATIENT, whole[:at] + bytes(4096) + whole[at + 4096 :])[0] == 400, at


@pytest.mark.parametrize("stray", [1, 30, 200])
def test_a_jpeg_with_a_flat_area_may_have_stray_bytes_before_its_end(fleet, stray):
    boxed = Image.new("RGB", (800, 1200))
    boxed.paste(picture().resize((800, 400)), (0, 400))
    whole = saved("JPEG", boxed, optimize=True)
    assert request(fleet, PATIENT, whole[:-2] + b"x" * stray + whole[-2:])[0] == 200


@pytest.mark.parametrize(
    "options", [{}, {"optimize": True}, *({"restart_marker_rows": n} for n in (1, 8))]
)
def test_a_jpeg_in_which_a_part_came_twice_is_refused(fleet, options):
    patches = np.random.default_rng(0).integers(0, 256, (150, 200, 3), np.uint8)
    whole = saved("JPEG", Image.fromarray(patches).resize((800, 600)), **options)
    assert request(fleet, PATIENT, whole)[0] == 200
    for at in range(1000, len(whole) - 8192, 5000):
        assert request(fleet, PATIENT, whole[: at + 4096] + whole[at:])[0] == 400, at


def test_a_jpeg_whose_flat_area_came_twice_is_refused(fleet):
    sky = picture().resize((4000, 3000))
    sky.paste("white", (0, 0, 4000, 1200))
    whole = saved("JPEG", sky)
    assert request(fleet, PATIENT, whole)[0] == 200
    for at in (8192, 16384, 32768):
        assert request(fleet, PATIENT, whole[: at + 4096] + whole[at:])[0] == 400, at


def test_a_flat_area_hides_no_repeat_after_a_later_restart(fleet):
    patches = np.random.default_rng(0).integers(0, 256, (375, 500, 3), np.uint8)
    sky = Image.fromarray(patches).resize((4000, 3000))
    sky.paste("white", (0, 0, 4000, 600))
    whole = saved("JPEG", sky, restart_marker_rows=8)
    assert request(fleet, PATIENT, whole)[0] == 200
    for at in range(len(whole) // 4, len(whole) - 8192, len(whole) // 12):
        assert request(fleet, PATIENT, whole[: at + 4096] + whole[at:])[0] == 400, at


def test_a_jpeg_in_which_a_short_part_came_twice_is_refused(fleet):
    patches = np.random.default_rng(0).integers(0, 256, (150, 200, 3), np.uint8)
    whole = saved("JPEG", Image.fromarray(patches).resize((800, 600)))
    for at in range(1000, len(whole) - 8192, 5000):
        assert request(fleet, PATIENT, whole[: at + 100] + whole[at:])[0] == 400, at


@pytest.mark.parametrize("options", [{}, {"optimize": True}, {"progressive": True}])
def test_a_jpeg_may_repeat_itself_where_its_picture_does(fleet, options):
    tile = np.random.default_rng(0).integers(0, 256, (32, 32, 3), np.uint8)
    whole = saved("JPEG", Image.fromarray(np.tile(tile, (20, 20, 1))), **options)
    for stray in [b"", b"x" * 200, bytes(5000)]:
        assert request(fleet, PATIENT, whole[:-2] + stray + whole[-2:])[0] == 200


def test_a_progressive_jpeg_with_restarts_amid_its_rows_may_repeat_itself(fleet):
    path = matplotlib.cbook.get_sample_data("grace_hopper.jpg", asfileobj=False)
    photo = Image.open(path).resize((3000, 2000))
    options = {"quality": 95, "subsampling": 1, "progressive": True, "restart_marker_blocks": 500}
    for top, bottom in itertools.product(["white", "black", "gray", "red", "skyblue"], repeat=2):
        photo.paste(top, (0, 0, 3000, 666))
        photo.paste(bottom, (0, 1333, 3000, 2000))
        assert request(fleet, PATIENT, saved("JPEG", photo, **options))[0] == 200


def test_each_scan_of_a_progressive_jpeg_must_be_whole(fleet):
    noise = np.random.default_rng(0).integers(0, 256, (300, 400, 3), np.uint8)
    whole = saved("JPEG", Image.fromarray(noise), progressive=True)
    second = whole.index(b"\xff\xda", whole.index(b"\xff\xda") + 2)
    end = whole.index(b"\xff\xc4", second)
    assert request(fleet, PATIENT, whole[: end - 500] + whole[end:])[0] == 400
    for padding in [b"\xff" * 3, bytes(300)]:
        assert request(fleet, PATIENT, whole[:end] + padding + whole[end:])[0] == 200


def test_zeros_that_mean_a_flat_area_do_not_stand_in_for_the_end_of_a_jpeg(fleet):
    assert request(fleet, PATIENT, smooth_jpeg()[:-8192] + bytes(8190) + b"\xff\xd9")[0] == 400


@pytest.mark.parametrize("more", [{}, {"exif": b"Exif\0\0II*\0\x08" + bytes(9)}, {"xmp": b"<x/>"}])
def test_what_follows_a_webps_pixels_does_not_hide_a_hole_in_them(fleet, more):
    noise = np.random.default_rng(0).integers(0, 256, (200, 300, 3), np.uint8)
    whole = saved("WEBP", Image.fromarray(noise), **more)
    holed = whole[: len(whole) // 2] + bytes(512) + whole[len(whole) // 2 + 512 :]
    assert [request(fleet, "/classify", it)[0] for it in (whole, holed)] == [200, 400]


def test_a_progressive_jpeg_with_a_field_out_of_range_is_refused(fleet):
    whole = saved("JPEG", progressive=True)
    # The tables that the first scan names, and the name of the last table.
    for at in (whole.index(b"\xff\xda") + 6, whole.rindex(b"\xff\xc4") + 4):
        file = whole[:at] + bytes([whole[at] | 0x80]) + whole[at + 1 :]
        assert request(fleet, PATIENT, file)[0] == 400, at
