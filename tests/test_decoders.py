"""The quick ways to decode a photo give the pixels and the refusals of the plain ones."""

import io
import json
import os
import signal
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import product
from pathlib import Path
from subprocess import PIPE

import numpy as np
import pytest
from PIL import Image

from clients import request
from fleets import DEMO_BUNDLE, TAILCUT, wait_until
from nodes import Nodes
from test_heif import (  # noqa: F401
    PHOTO,
    children,
    for_new_and_stored_bundles,
    heic,
    heif_enc,
    prepared,
)
from test_heif_layouts import box, coded, container
from test_pixels import picture, saved
from test_recipes import saved_model, timm

PATIENT = "/classify?timeout=60000000&top=1000"
PATCHES = np.random.default_rng(0).integers(60, 200, (6, 8, 3), np.uint8)
SMOOTH = Image.fromarray(PATCHES).resize((256, 192), Image.Resampling.BICUBIC)
FULL_COLOUR = ["-q", "60", "-p", "chroma=444", "-p", "preset=fast"]
PLANES = ["LUMA", "CHROMAU", "CHROMAV"]


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    folder = tmp_path_factory.mktemp("decoders")
    with Nodes(folder) as nodes:
        nodes.run("deploy", saved_model(folder / "crop", timm()), "--name=crop")
        nodes.server().ready()
        yield nodes.frontend(flags=["--decode-threads=1"])


def webp(size: tuple[int, int]) -> bytes:
    noise = np.random.default_rng(size).integers(0, 256, (size[1] // 3, size[0] // 3, 3), np.uint8)
    return saved("WEBP", Image.fromarray(noise).resize(size), method=0)


@pytest.mark.parametrize("size", [(640, 480), (701, 533), (90, 70)])
def test_a_webp_of_any_size_has_pillows_pixels(fleet, size):
    pixels = saved("PNG", Image.open(io.BytesIO(file := webp(size))).convert("RGB"))
    assert request(fleet, PATIENT, file) == (200, request(fleet, PATIENT, pixels)[1])


def test_a_damaged_webp_is_told_so_and_spoils_no_later_one(fleet):
    half = len(file := webp((640, 480))) // 2
    status, refusal = request(fleet, PATIENT, file[:half] + bytes(900) + file[half + 900 :])
    assert status == 400 and "damaged" in refusal["error"]
    assert request(fleet, PATIENT, file)[0] == 200


def test_no_decoders_process_outlives_its_photo(fleet):
    for _ in range(3):
        assert request(fleet, PATIENT, webp((640, 480)))[0] == 200
        assert not children(*fleet.pids("frontends"))


def test_a_decoders_process_can_open_no_file_and_takes_no_second_photo():
    spec = json.loads((DEMO_BUNDLE / "manifest.json").read_text())["input"]
    parts = [json.dumps([spec]).encode(), webp((640, 480))]
    asked = b"".join(struct.pack("<Q", len(it)) + it for it in parts)
    with subprocess.Popen([TAILCUT, "decode-heif"], stdin=PIPE, stdout=PIPE, bufsize=0) as decoder:
        with suppress(BrokenPipeError):
            decoder.stdin.write(2 * asked)
        decoder.stdin.close()
        assert len(decoder.stdout.readall()) == 1 + 28 * 28
        # A process keeps its limits until it has been waited for.
        limits = Path(f"/proc/{decoder.pid}/limits").read_text()
    lines = {it[:25].strip(): it[25:].split() for it in limits.splitlines()}
    assert lines["Max open files"][:2] == ["0", "0"]
    assert "unlimited" not in lines["Max cpu time"] + lines["Max data size"]


@pytest.mark.parametrize(
    "setting", ["wpp=0", "wpp=1", "scaling-list=default", "deblock=-2", "sao=1"]
)
def test_a_heic_of_whole_blocks_has_libheifs_pixels_and_must_end_with_them(heic, tmp_path, setting):  # noqa: F811
    file = heic(picture((256, 192)), "-p", f"x265:{setting}")
    other_end = file[:-300] + np.random.default_rng(0).integers(4, 256, 300, np.uint8).tobytes()
    ours, damaged = prepared(tmp_path, [file, other_end])
    [libheifs] = prepared(tmp_path, [file], "libheif")
    assert damaged is None and np.abs(ours.astype(int) - libheifs).max() <= 3


def test_a_decoder_is_ended_once_its_photo_has_been_refused(nodes, tmp_path):
    # Opening a pipe that has no writer never ends. A photo this large may hang for over a minute.
    os.mkfifo(tmp_path / "libheif.so.1")
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    nodes.environment["LD_LIBRARY_PATH"] = str(tmp_path)
    fleet, file = nodes.frontend(), saved("AVIF", Image.new("L", (7000, 6000)), speed=10)
    began = time.monotonic()
    assert request(fleet, "/classify?timeout=3000000", file)[0] == 504
    assert time.monotonic() - began > 2
    wait_until(lambda: not children(*fleet.pids("frontends")), "the decoder's end")


@pytest.fixture
def full_colour(heic):  # noqa: F811
    """A smooth photo and its HEIC, whose large blocks of colour use the default scaling lists."""
    return SMOOTH, heic(SMOOTH, *FULL_COLOUR, "-p", "x265:scaling-list=default")


@for_new_and_stored_bundles
def test_a_heic_in_full_colour_with_the_default_scaling_lists_has_its_own_colours(
    full_colour, tmp_path, colours
):
    photo, file = full_colour
    ours, source = prepared(tmp_path, [file, saved("PNG", photo)], colours)
    assert np.abs(ours.astype(int) - source).mean() < 2


def scaling_lists(path: Path, large_colours: int) -> list[str]:
    """Flags for lists whose factors are 20, but for those of large blocks of colour."""
    lines = []
    for side, use, plane in product([4, 8, 16, 32], ["INTRA", "INTER"], PLANES):
        name = f"{use}{side}X{side}_{plane}"
        factor = large_colours if side >= 16 and plane != "LUMA" else 20
        # x265 writes a wrong reference if its two largest lists are equal.
        factor += use == "INTER"
        lines += [f"{name} =", f"{factor}," * min(side, 8) ** 2, f"{name}_DC =", str(factor)]
    path.write_text("\n".join(lines) + "\n")
    return ["-p", f"x265:scaling-list={path}"]


@for_new_and_stored_bundles
def test_a_heic_with_scaling_lists_of_its_own_has_its_own_colours_or_none(heic, tmp_path, colours):  # noqa: F811
    even, odd = (scaling_lists(tmp_path / f"{it}.txt", it) for it in (20, 60))
    halved = [it.replace("444", "420") for it in FULL_COLOUR]
    flags = [FULL_COLOUR + odd, FULL_COLOUR + even, halved + odd]
    files = [saved("PNG", SMOOTH), *(heic(SMOOTH, *it) for it in flags)]
    source, misread, *others = prepared(tmp_path, files, colours)
    assert misread is None
    assert all(np.abs(it.astype(int) - source).mean() < 2 for it in others)


def test_an_overlay_that_libheif_would_misread_is_answered_rightly_or_refused(fleet, full_colour):
    size = struct.pack(">II", *SMOOTH.size)
    overlay = b"iovl", [box(b"ispe", size)], bytes(10) + struct.pack(">4H", *SMOOTH.size, 0, 0)
    file = container([overlay, coded(full_colour[1])], [(b"dimg", 1, [2])])
    status, body = request(fleet, PATIENT, file)
    if status == 200:
        # This release of libde265 has no such fault.
        plain = request(fleet, PATIENT, full_colour[1])[1]
        assert np.allclose(body["scores"], plain["scores"], atol=0.01)
    else:
        assert status == 400 and "save it in 4:2:0, or send a JPEG" in body["error"]


def test_a_heics_pixels_do_not_depend_on_the_photos_before_it(full_colour, heic, tmp_path):  # noqa: F811
    files = [full_colour[1], heic(Image.open(PHOTO).resize((300, 200)))] * 20
    assert len({row.tobytes() for row in prepared(tmp_path, files, "libheif")}) == 2


@pytest.mark.parametrize(("seconds", "policy"), [(8, os.SCHED_IDLE), (55, os.SCHED_OTHER)])
def test_an_original_keeps_off_busy_cores_unless_it_has_time_to_finish_on_them(
    nodes, tmp_path, seconds, policy
):
    # Its decoder waits for ever as it opens this pipe, by when it has been given the file.
    os.mkfifo(tmp_path / "libheif.so.1")
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    nodes.environment["LD_LIBRARY_PATH"] = str(tmp_path)
    fleet, file = nodes.frontend(), saved("AVIF", Image.new("L", (7000, 6000)), speed=10)

    def waiting() -> int | None:
        for child in children(*fleet.pids("frontends")):
            if Path(f"/proc/{child}/wchan").read_text() == "wait_for_partner":
                return child

    with ThreadPoolExecutor() as pool:
        pool.submit(request, fleet, f"/classify?timeout={seconds}000000", file)
        child = wait_until(waiting, "its decoder")
        found = os.sched_getscheduler(child)
        os.kill(child, signal.SIGKILL)
    assert found == policy
