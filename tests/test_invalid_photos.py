"""A file that breaks its format's rules is refused, though a lenient decoder would read it."""

# ruff: noqa: F811

import base64
import io
import struct

import numpy as np
import pytest
from PIL import Image

from open_bugs import final_check, open_bug
from test_heif import SIDE, for_new_and_stored_bundles, heic, heif_enc, prepared  # noqa: F401
from test_heif_colours import PATCHES
from test_heif_layouts import SCENE, box, coded, container
from test_pixels import saved
from test_whole_jpegs import scene


def size(width: int, height: int) -> bytes:
    return box(b"ispe", struct.pack(">II", width, height))


def stating(file: bytes, width: int, height: int) -> tuple:
    kind, [configuration, _], data = coded(file)
    return kind, [configuration, size(width, height)], data


def are_answered(tmp_path, files, colours="planes") -> list[bool]:
    return [row is not None for row in prepared(tmp_path, files, colours)]


def grainy(width: int, height: int) -> Image.Image:
    return scene().resize((width, height), Image.Resampling.NEAREST)


@for_new_and_stored_bundles
def test_padding_beyond_the_stated_size_never_reaches_the_model(heic, tmp_path, colours):
    file, avif = heic(SCENE), saved("AVIF", SCENE)
    grid = b"grid", [size(600, 256)], struct.pack(">2x2B2H", 0, 1, 600, 256)

    def layouts(width: int) -> list[bytes]:
        tile = stating(file, width, 256)
        return [
            container([tile]),
            container([stating(avif, width, 256)]).replace(b"heic", b"avif", 2),
            container([grid, tile, tile], [(b"dimg", 1, [2, 3])]),
        ]

    assert are_answered(tmp_path, layouts(320), colours) == [True] * 3
    assert are_answered(tmp_path, layouts(300), colours) == [False] * 3


@for_new_and_stored_bundles
def test_the_size_may_be_stated_as_it_is_after_a_turn(heic, tmp_path, colours):
    kind, properties, data = stating(heic(SCENE), 256, 320)
    file = container([(kind, [*properties, box(b"irot", b"\1", False)], data)])
    assert are_answered(tmp_path, [file], colours) == [True]


def units_of(data: bytes) -> list[bytes]:
    end = 4 + int.from_bytes(data[:4])
    return [data[:end], *units_of(data[end:])] if data else []


@for_new_and_stored_bundles
def test_a_heic_that_lacks_a_slice_is_not_filled_from_memory(heic, tmp_path, colours):
    kind, properties, data = coded(heic(grainy(320, 256), "-p", "x265:slices=3"))
    first, middle, last = units_of(data)
    kept = [first, middle, last], [first, middle], [first, last]
    files = [container([(kind, properties, b"".join(it))]) for it in kept]
    assert are_answered(tmp_path, files, colours) == [True, False, False]


def test_a_photo_may_have_the_grey_that_memory_is_filled_with(heic, tmp_path):
    [row] = prepared(tmp_path, [heic(Image.new("L", (72, 72), 254), "-L")])
    assert (row == 254).all()


@for_new_and_stored_bundles
def test_a_heic_whose_picture_needs_more_than_its_data_is_refused(tmp_path, colours):
    """About one noise in 200 runs on past its end, and then ends just at the picture's last block.
    This one was found by trial, for 72 by 72 smooth random colours that x265 coded."""
    whole = base64.b64decode(
        "AAAAGGZ0eXBoZWljAAAAAG1pZjFoZWljAAABOW1ldGEAAAAAAAAAIWhkbHIAAAAAAAAAAHBpY3QAAAAAAAAAAAAA"
        "AAAAAAAADnBpdG0AAAAAAAEAAAAjaWluZgAAAAAAAQAAABVpbmZlAgAAAAABAABodmMxAAAAAAxpcmVmAAAAAAAA"
        "ALFpcHJwAAAAlGlwY28AAAB4aHZjQwEDcAAAAAAAAAAAAB7wAPz9+PgAAA8DIAABABhAAQwB//8DcAAAAwCQAAAD"
        "AAADAB66AkAhAAEALEIBAQNwAAADAJAAAAMAAAMAHqAogUcsuW6TkpLm4EBAwIAAAAMAgAAAAwCEIgABAAZEAcBx"
        "gRIAAAAUaXNwZQAAAAAAAABIAAAASAAAABVpcG1hAAAAAAAAAAEAAQIBAgAAAB5pbG9jAAAAAEQAAAEAAQAAAAEA"
        "AAFZAAAAzAAAANRtZGF0AAAAyCgBrCGAnEOjQLkFolaTr5L63tLzJsGBUlNZCDiKrc0yhAqVFrAhOkdPEl3+JezK"
        "THQpLmFQxeLZ5kYV9c+Vh9wYgse+Rq4Ok/2zx4lNRV/9l4pqxEWq41kiClDkmeS/ESVqoERLx97kp9poKJ3u2SDT"
        "AfPIfDYVX26/lvkjQsV///o+ctbM8ruWwqTOt5i3yUv0iiBR4VgLpTSvwsPxKEOvlpGbCUug7ibHXZHHgZK1t9S2"
        "UEahZwMygN8iqo5ZFyd8ZQgaqz/A"
    )
    noise = bytes.fromhex(
        "2395e4f1e5fb3722238166fbf682921660d0fce2485fc3895b073f91575d6f2df17dae24b78fa3ce33ab7c41"
        "c1cdc908067370761741e661ba5f8475"
    )
    assert are_answered(tmp_path, [whole, whole[: -len(noise)] + noise], colours) == [True, False]


def test_a_new_version_leaves_no_avifs_colours_to_libheif(tmp_path):
    overlay = b"iovl", [size(128, 128)], bytes(10) + struct.pack(">4H", 128, 128, 0, 0)
    file = container([overlay, coded(saved("AVIF", PATCHES))], [(b"dimg", 1, [2])])
    file = file.replace(b"heic", b"avif", 2)
    assert are_answered(tmp_path, [file], "libheif") == [True]
    assert are_answered(tmp_path, [file]) == [False]


@open_bug("its pixels may change only with a new version")
def test_a_version_of_release_0_5_gives_an_avif_pillows_colours(tmp_path):
    file = saved("AVIF", PATCHES.crop((1, 1, 1 + SIDE, 1 + SIDE)))
    [row] = prepared(tmp_path, [file], "libheif")
    levels = np.abs(row.transpose(1, 2, 0) - np.array(Image.open(io.BytesIO(file)), int))
    final_check(levels.max() <= 2, levels.max())


def test_stray_bytes_may_not_come_before_a_restart_marker(tmp_path):
    whole = saved("JPEG", scene(), restart_marker_rows=1)
    at = whole.index(b"\xff\xd3")
    files = [whole[:at] + stray + whole[at:] for stray in (b"", b"\xff", b"\0", b"\x5c\x17\x93")]
    assert are_answered(tmp_path, files) == [True, True, True, False]


def pillow_reads(file: bytes) -> bool:
    try:
        return bool(Image.open(io.BytesIO(file)).load())
    except OSError:
        return False


@pytest.mark.parametrize("last_byte", [0, 1])
@pytest.mark.parametrize("side", [64, 512])
def test_a_webp_whose_data_runs_past_an_end_is_refused_as_libwebp_does(tmp_path, side, last_byte):
    files = []
    for quality in range(40, 52):
        frame = saved("WEBP", grainy(side, side), quality=quality)[20:]
        tag = int.from_bytes(frame[:3], "little")
        first, last = frame[10:][: tag >> 5], frame[10:][tag >> 5 :]
        for lost in [(0, 0), *((n, 0) for n in (1, 2, 3)), *((0, n) for n in (1, 2, 3, 4))]:
            parts = [
                it[: len(it) - n - 1] + bytes([last_byte])
                for it, n in zip((first, last), lost, strict=True)
            ]
            new = (
                (len(parts[0]) << 5 | tag & 31).to_bytes(3, "little")
                + frame[3:10]
                + b"".join(parts)
            )
            chunk = b"WEBPVP8 " + struct.pack("<I", len(new)) + new + bytes(len(new) % 2)
            files.append(b"RIFF" + struct.pack("<I", len(chunk)) + chunk)
    expected = list(map(pillow_reads, files))
    assert all(expected[::8]) and not all(expected)
    assert are_answered(tmp_path, files) == expected
