"""Whole JPEGs as phones and scanners write them get the answer of the same file written cleanly."""

import re
import struct
import subprocess

import numpy as np
import pytest
from PIL import Image

import debian
from clients import request
from open_bugs import final_check, open_bug
from test_heif import prepared
from test_pixels import exif, picture, saved

END = b"\xff\xd9"


def scores(fleet, file):
    status, body = request(fleet, "/classify?timeout=60000000&exact_only=true", file)
    assert status == 200, body
    return dict(zip(body["classes"], body["scores"], strict=True))


def is_refused(fleet, file):
    status, body = request(fleet, "/classify?timeout=60000000", file)
    return status == 400 and "damaged" in body["error"]


def scene(sky=None):
    grain = np.random.default_rng(0).normal(0, 6, (768, 1024, 1))
    photo = Image.fromarray((picture((1024, 768)) + grain).clip(0, 255).astype(np.uint8))
    if sky:
        photo.paste(sky, (0, 0, 1024, 250))
    return photo


def with_height(file, height):
    at = file.index(b"\xff\xc0") + 5
    return file[:at] + struct.pack(">H", height) + file[at + 2 :]


def samsungs_records():
    record = struct.pack("<HHI", 0, 0x8E0, 8) + b"Panorama" + np.random.default_rng(0).bytes(50_000)
    directory = b"SEFH" + struct.pack("<IIHHII", 106, 1, 0, 0x8E0, len(record), len(record))
    return record + directory + struct.pack("<I", len(directory)) + b"SEFT"


CODINGS = [{}, {"optimize": True}, {"progressive": True}, {"restart_marker_rows": 1}]


@pytest.mark.parametrize("options", CODINGS)
def test_a_makers_records_may_follow_the_last_row_with_no_end_marker(fleet, options):
    whole = saved("JPEG", scene(), **options)
    for records in [b"", b"\0\0maker's records" * 8, samsungs_records()]:
        assert scores(fleet, whole[:-2] + records) == scores(fleet, whole)
    for lost in [3, 20, 300, 5000]:
        assert is_refused(fleet, whole[: -2 - lost]), lost
    for lost in [300, 5000]:
        assert is_refused(fleet, whole[:-lost] + bytes(20 * lost)), lost


@pytest.mark.parametrize("options", CODINGS)
def test_text_does_not_stand_in_for_the_end_of_a_photo(fleet, options):
    whole = saved("JPEG", scene(), **options)
    for text in ["<p>502 Bad Gateway</p>\n", " ", "some text here ", "Шлюз не отвечает\r\n"]:
        for lost in [300, len(whole) // 2]:
            assert is_refused(fleet, whole[:-lost] + text.encode() * (20 * lost // len(text))), text


@pytest.mark.parametrize("options", CODINGS)
@pytest.mark.parametrize("sky", [None, "white"])
def test_padding_may_come_before_the_end_marker(fleet, sky, options):
    whole = saved("JPEG", scene(sky), quality=90, **options)
    for stray in [bytes(1), bytes(2), bytes(12_000), b"\xff" * 3, b"\xaa" * 608]:
        assert scores(fleet, whole[:-2] + stray + END) == scores(fleet, whole)


def test_so_may_the_rest_of_a_cameras_last_word(fleet):
    whole = saved("JPEG", scene())
    assert scores(fleet, whole[:-2] + b"\x5c\x17\x93" + END) == scores(fleet, whole)


def test_a_frame_of_motion_jpeg_may_leave_out_its_tables(fleet):
    whole = saved("JPEG", scene())
    frame = whole[: whole.index(b"\xff\xc4")] + whole[whole.index(b"\xff\xda") :]
    assert scores(fleet, frame.replace(b"JFIF", b"AVI1")) == scores(fleet, whole)


@pytest.mark.parametrize("options", CODINGS)
@pytest.mark.parametrize("end", [b"", END])
def test_no_other_data_stands_in_for_the_end_of_a_photo(fleet, options, end):
    whole, other = (saved("JPEG", it, **options) for it in (scene(), scene().rotate(90)))
    noise = np.random.default_rng(0).integers(0, 255, len(whole), np.uint8).tobytes()
    for fill in [b"\xaa" * len(whole), b"\x55\x33" * len(whole), noise, other[1000:-2]]:
        for lost in [10, 50, 300, len(whole) // 2]:
            assert is_refused(fleet, whole[:-lost] + fill + end), (lost, fill[:4])


@pytest.mark.parametrize("options", [{}, {"restart_marker_rows": 1}, {"restart_marker_blocks": 50}])
def test_a_height_that_has_lost_a_bit_does_not_hide_the_rest_of_a_photo(fleet, options):
    assert is_refused(fleet, with_height(saved("JPEG", scene(), **options), 768 - 512))


def test_whole_rows_may_not_come_twice(fleet):
    whole = saved("JPEG", scene(), restart_marker_rows=1)
    first, second, *_ = [marker.start() for marker in re.finditer(rb"\xff\xd3", whole)]
    assert is_refused(fleet, whole[:second] + whole[first:])


def test_colour_may_be_sampled_at_a_third(fleet):
    """Pillow writes no such file, so this codes stripes of flat blocks with the standard tables."""
    file = bytearray(saved("JPEG", Image.new("RGB", (192, 64)), subsampling=0))
    file[file.index(b"\xff\xc0") + 11] = 0x31
    lighter, same, darker = ("1110" + "1" * 6, "00", "1110" + "0" * 6)
    bits = ("".join(step + "1010" for step in (lighter, same, darker)) + "0000" * 2) * 64
    data = int(bits, 2).to_bytes(len(bits) // 8).replace(b"\xff", b"\xff\0")
    head = bytes(file[: file.index(b"\xff\xda") + 14])

    stripes = Image.fromarray(np.tile(np.uint8([191] * 16 + [128] * 8), (64, 8)))
    assert scores(fleet, head + data + END) == scores(fleet, saved("PNG", stripes))
    assert is_refused(fleet, head + data[:-40] + END)


def test_its_components_may_share_a_name(fleet):
    twins = bytearray(whole := saved("JPEG", scene()))
    frame, scan = twins.index(b"\xff\xc0") + 10, twins.index(b"\xff\xda") + 5
    twins[frame : frame + 9 : 3] = twins[scan : scan + 6 : 2] = bytes(3)
    assert scores(fleet, bytes(twins)) == pytest.approx(scores(fleet, whole), abs=0.01)


@open_bug("most flips leave a valid JPEG of another picture")
def test_a_flipped_bit_is_noticed_without_a_digest(fleet):
    whole = saved("JPEG", scene())
    flipped = (whole[:at] + bytes([whole[at] ^ 4]) + whole[at + 1 :] for at in range(9000, 9020))
    refused = [is_refused(fleet, file) for file in flipped]
    final_check(all(refused), refused)


@open_bug("a file that was cut and filled with other data looks the same")
def test_irregular_bytes_may_come_before_the_end_marker(fleet):
    whole, stray = saved("JPEG", scene()), bytes(range(1, 200, 7))
    assert not is_refused(fleet, whole)
    final_check(not is_refused(fleet, whole[:-2] + stray + END), "it was refused")


def arithmetic(file: bytes, *flags: str) -> bytes:
    root = debian.unpacked("libjpeg-turbo-progs")
    libraries = ":".join({str(path.parent) for path in root.rglob("*.so*")})
    command = [root / "usr/bin/jpegtran", "-arithmetic", "-copy", "all", *flags]
    return subprocess.check_output(command, input=file, env={"LD_LIBRARY_PATH": libraries})


@pytest.mark.parametrize("mode", ["RGB", "L"])
def test_a_jpeg_may_be_coded_arithmetically(tmp_path, mode):
    photos = scene(), scene("white").rotate(180), scene().resize((33, 17)), scene().resize((8, 8))
    for photo in photos:
        file = saved("JPEG", photo.convert(mode), exif=exif(6))
        plain, coded = prepared(tmp_path, [file, arithmetic(file)])
        assert np.abs(coded.astype(int) - plain).mean() < 1


def test_such_a_jpeg_is_refused_if_it_is_cut(tmp_path):
    file = arithmetic(saved("JPEG", scene().crop((0, 0, 320, 240))))
    damaged = [
        file[:at] + rest
        for at in range(400, len(file) - 600, len(file) // 12)
        for rest in (b"", END, b"\xaa" * len(file) + END, bytes(len(file)) + END)
    ]
    whole, *others = prepared(tmp_path, [file, *damaged])
    assert whole is not None and [row is None for row in others] == [True] * len(damaged)


def test_so_it_is_if_its_picture_ends_before_its_data(tmp_path):
    file = arithmetic(saved("JPEG", scene().crop((0, 0, 320, 240))))
    surplus = [b"\x55" * 7] + [b"\x55" * 20 + b"\xff\0" + b"\x55" * count for count in range(12)]
    rows = prepared(tmp_path, [file[:-2] + more + END for more in surplus])
    assert [row is None for row in rows] == [True] * len(surplus)


SEVERAL_PARTS = [["-progressive"], ["-restart", "1"], ["-progressive", "-restart", "2"]]


@pytest.mark.parametrize("flags", SEVERAL_PARTS)
def test_it_may_have_several_parts(tmp_path, flags):
    for photo in scene(), scene("white").rotate(180), scene().convert("L"), scene().resize((9, 17)):
        file = saved("JPEG", photo)
        plain, coded = prepared(tmp_path, [file, arithmetic(file, *flags)])
        assert np.abs(coded.astype(int) - plain).mean() < 1


@pytest.mark.parametrize("flags", SEVERAL_PARTS)
def test_each_of_its_parts_must_end_with_its_blocks(tmp_path, flags):
    file = arithmetic(saved("JPEG", scene(), quality=90), *flags)
    ends = [it.start() for it in re.finditer(rb"(?<=[^\xff]{60})\xff[\xcc\xd0-\xd7\xd9]", file)]
    ends = [at for at in ends if at > file.index(b"\xff\xda")][::3]
    longer = [file[:at] + b"\x55" * 9 + file[at:] for at in ends]
    cut = [file[:at] + END for at in ends if at < len(file) - 2]
    assert len(ends) > 1
    assert all(row is None for row in prepared(tmp_path, longer + cut))
