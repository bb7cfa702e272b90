"""HEIC and AVIF photos, which libheif decodes in a child of the frontend."""

import ctypes.util
import io
import json
import os
import re
import secrets
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from PIL import Image, ImageOps

import debian
from clients import request
from containers import compose_command, run
from fleets import DEMO_BUNDLE, ROOT, TAILCUT, wait_until
from tailcut.train.executable import read_photos
from test_pixels import exif, picture, saved

SIDE = 48
PHOTO = ROOT / "demo/photo.jpg"
for_new_and_stored_bundles = pytest.mark.parametrize("colours", ["planes", "libheif"])


@pytest.fixture(autouse=True)
def heif_enc(monkeypatch) -> Path:
    program, libraries = debian.heif_encoder()
    monkeypatch.setenv("LD_LIBRARY_PATH", libraries)
    return program


@pytest.fixture
def heic(heif_enc, tmp_path):
    def heic(image: Image.Image, *flags: str) -> bytes:
        image.save(png := tmp_path / "source.png", compress_level=0)
        quickly = ["-p", "preset=ultrafast", "-q", "90"]
        command = [heif_enc, png, "-o", file := tmp_path / "made.heic", *quickly, *flags]
        subprocess.run(command, check=True, capture_output=True)
        return file.read_bytes()

    return heic


def prepared(tmp_path, files: list[bytes], colours="planes") -> list:
    """`colours` is "planes" in a new bundle, and "libheif" in one that release 0.5 made."""
    paths = [tmp_path / str(number) for number in range(len(files))]
    for path, file in zip(paths, files, strict=True):
        path.write_bytes(file)
    return list(read_photos(paths, (3, SIDE, SIDE), {"resize": "squeeze", "heif_colours": colours}))


def test_an_avifs_colours_are_enlarged_as_pillow_does_it(tmp_path):
    patches = np.random.default_rng(0).integers(256, size=(SIDE // 4, SIDE // 4, 3), dtype=np.uint8)
    photo = Image.fromarray(patches).resize((SIDE, SIDE), Image.Resampling.NEAREST)
    files = [saved("AVIF", photo, quality=95, subsampling=it) for it in ("4:4:4", "4:2:0")]
    whole, halved = (
        np.abs(row.transpose(1, 2, 0) - np.array(Image.open(io.BytesIO(file)), int)).mean()
        for row, file in zip(prepared(tmp_path, files), files, strict=True)
    )
    assert whole < 1
    assert halved < 1, halved


def children(pid: int) -> list[int]:
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    return [
        int(child) for path in lists for child in subprocess.getoutput(f"cat {path} 2>&-").split()
    ]


@for_new_and_stored_bundles
def test_a_photo_gets_its_own_pixels_and_is_turned_upright(heic, tmp_path, colours):
    photo = picture((4, 3)).resize((333, 251))
    cases = [
        (heic(photo), photo),
        (heic(photo, "--thumb=64"), photo),
        (heic(photo.convert("RGBA")), photo),
        (heic(photo.convert("L")), photo.convert("L")),
        (saved("AVIF", photo, quality=95), photo),
        (
            saved("AVIF", photo, quality=95, save_all=True, append_images=[ImageOps.flip(photo)]),
            photo,
        ),
        (saved("AVIF", photo, quality=95, exif=exif(6)), photo.rotate(-90, expand=True)),
    ]
    rows = prepared(tmp_path, [file for file, _ in cases], colours)
    for number, (row, (_, image)) in enumerate(zip(rows, cases, strict=True)):
        expected = np.array(
            image.convert("RGB").resize((SIDE, SIDE), Image.Resampling.BILINEAR), int
        )
        assert np.abs(row.transpose(1, 2, 0) - expected).mean() < 2, number


@for_new_and_stored_bundles
def test_a_file_that_is_cut_off_is_refused_and_no_mangled_one_ends_the_caller(
    heic, tmp_path, colours
):
    draw, photo = np.random.default_rng(0), picture((90, 70))
    for whole in (heic(photo), saved("AVIF", photo)):
        cut = [whole[:length] for length in (20, 200, len(whole) // 2, len(whole) - 40)]
        cut += [start + bytes(len(whole) - len(start)) for start in cut[2:3]]
        cut.append(whole[:-900] + bytes(512) + whole[-388:])
        mangled = [bytearray(whole) for _ in range(30)]
        for file in mangled:
            file[draw.integers(500)] = draw.integers(256)
        rows = prepared(tmp_path, [*cut, *mangled, whole], colours)
        assert [row is None for row in rows[: len(cut)]] == [True] * len(cut) and rows[
            -1
        ] is not None


@for_new_and_stored_bundles
def test_a_file_whose_data_does_not_end_with_its_picture_is_refused(heic, tmp_path, colours):
    pixels = np.random.default_rng(0).integers(0, 256, (192, 256, 3), np.uint8)
    Image.fromarray(pixels).save(avif := io.BytesIO(), "AVIF", speed=10)
    for whole in (heic(Image.fromarray(pixels)), avif.getvalue()):
        half = len(whole) // 2
        text = whole[:half] + (b"<html>Bad gateway</html>\n" * half)[: len(whole) - half]
        sound, damaged = prepared(tmp_path, [whole, text], colours)
        assert sound is not None and damaged is None


def test_a_slow_one_holds_up_no_other_photo_and_its_crash_is_its_own(heic, nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    fleet = nodes.frontend(deadline_ms=55_000, flags=["--decode-threads=1", "--max-heif-mb=120"])
    [pid], photo = fleet.pids("frontends"), Image.open(PHOTO).resize((2000, 2000))
    file = heic(photo)

    wait_until(
        lambda: re.search(
            r"timeout=\d{7}", request(fleet, "/classify?timeout=80000", file)[1]["error"]
        ),
        "a refusal that names a timeout of some seconds",
    )
    assert request(fleet, "/classify", file)[1]["labels"][0] == "Ankle boot"

    def caught() -> int | None:
        for child in children(pid):
            try:
                os.kill(child, signal.SIGSTOP)
                while (state := Path(f"/proc/{child}/stat").read_text().split()[2]) not in "TZ":
                    pass
                return child if state == "T" else None
            except (ProcessLookupError, FileNotFoundError):
                pass

    with ThreadPoolExecutor() as pool:
        child = None
        while child is None:
            slow = pool.submit(request, fleet, "/classify", file)
            while not slow.done() and (child := caught()) is None:
                pass
        for other in (
            PHOTO.read_bytes(),
            saved("JPEG", photo),
            saved("JPEG", photo, progressive=True),
        ):
            assert request(fleet, "/classify", other)[0] == 200
        os.kill(child, signal.SIGKILL)
        status, refusal = slow.result()
    assert status == 503 and "decoder crashed" in refusal["error"]

    status, refusal = request(fleet, "/classify", heic(photo.resize((4096, 4096))))
    assert status == 413 and "--max-heif-mb" in refusal["error"]


def test_a_motion_photos_video_changes_nothing(heic, nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    fleet, still = nodes.frontend(), heic(Image.open(PHOTO))
    motion = still + (12 << 20).to_bytes(4) + b"mpvd" + bytes((12 << 20) - 8)
    assert request(fleet, "/classify", motion) == request(fleet, "/classify", still)
    # Its video would be forecast at over a second.
    wait_until(lambda: request(fleet, "/classify?timeout=1000000", motion)[0] == 200, "an answer")


def test_without_the_library_the_refusal_says_what_to_install(nodes, tmp_path):
    (tmp_path / "libheif.so.1").write_bytes(b"not a library")
    nodes.environment["LD_LIBRARY_PATH"] = str(tmp_path)
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    status, refusal = request(nodes.frontend(), "/classify", saved("AVIF"))
    assert status == 503 and "`libheif1`" in refusal["error"], refusal


@pytest.mark.parametrize("without", ["", "heif"])
def test_the_container_image_decodes_them_unless_told_not_to(heic, tmp_path, monkeypatch, without):
    compose_command()
    monkeypatch.delenv("LD_LIBRARY_PATH")
    if not ctypes.util.find_library("heif"):
        pytest.skip("the image takes this machine's libheif, and it has none")
    monkeypatch.setenv("WITHOUT", without)
    image = f"tailcut-test-{secrets.token_hex(4)}"
    spec = json.loads((DEMO_BUNDLE / "manifest.json").read_text())["input"]
    spec |= {"shape": [3, SIDE, SIDE], "heif_colours": "planes"}
    files = [heic(picture()), saved("AVIF")]
    run(ROOT / "deploy/image/build", image, TAILCUT, sys.executable)
    try:
        command = ["docker", "run", "--rm", "-i", "--network=none", image, "decode-heif"]
        for file, row in zip(files, prepared(tmp_path, files), strict=True):
            parts = [
                len(it).to_bytes(8, "little") + it for it in (json.dumps([spec]).encode(), file)
            ]
            said = subprocess.run(command, input=b"".join(parts), capture_output=True).stdout
            assert (said[1:] == row.tobytes()) == (not without)
    finally:
        run("docker", "image", "rm", image)
