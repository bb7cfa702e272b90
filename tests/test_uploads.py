"""A photo gets the same answer however it is wrapped, and whichever phone took it."""

import base64
import json
import re
import subprocess

import numpy as np
import pytest
from PIL import Image

from clients import INFER, request
from fleets import wait_until
from proxies import running_proxy
from test_pixels import picture, saved
from test_recipes import saved_model, timm

PHOTO = saved("JPEG")
PATIENT = "/classify?timeout=60000000"
FORM = {"Content-Type": 'Multipart/Form-Data; boundary="a b"'}
FILE = 'name="photo"; filename="é.jpg"'


def form(*fields: tuple[str, bytes]) -> bytes:
    part = b"--a b\r\ncontent-disposition: form-data; %b\r\n\r\n%b\r\n"
    return b"".join(part % (head.encode(), content) for head, content in fields) + b"--a b--"


@pytest.mark.parametrize("photo", [PHOTO, saved("PNG", picture((900, 700)))], ids=len)
def test_curls_form_gets_the_bare_photos_answer(fleet, tmp_path, photo):
    (path := tmp_path / "photo").write_bytes(photo)
    with running_proxy([fleet.http]) as proxy:
        for address in (fleet.http, proxy.http):
            command = ["curl", "-s", "-Fuser=ann", f"-Ffile=@{path}", address + PATIENT]
            assert json.loads(subprocess.check_output(command)) == request(fleet, PATIENT, photo)[1]


def test_a_form_must_hold_a_photo_and_none_of_our_parameters(fleet):
    for body in [form((FILE, PHOTO)), form(("name=x", PHOTO)), b"hi\r\n" + form((FILE, PHOTO))]:
        assert request(fleet, PATIENT, body, FORM) == request(fleet, PATIENT, PHOTO)
    for body, phrase in [
        (form(), "has 0 files"),
        (form((FILE, PHOTO))[:-9], "not a whole form"),
        (form((FILE, PHOTO), *[("name=x", b"")] * 64), "up to 64 fields"),
        (form((FILE, PHOTO), ('name="exact_only"', b"true")), "is not read in a form"),
        (form((FILE, PHOTO), ("name=top", b"1")), "is not read in a form"),
    ]:
        status, refusal = request(fleet, PATIENT, body, FORM)
        assert status == 400 and phrase in refusal["error"], refusal


def test_base64_is_read_as_people_write_it(fleet):
    def answer(text: bytes):
        photo = {"name": "image", "datatype": "BYTES", "shape": [1, 1], "data": [[text.decode()]]}
        return request(fleet, INFER, {"inputs": [photo]})

    photo = PHOTO + bytes(4 - len(PHOTO) % 3)
    plain, lines = base64.b64encode(photo), base64.encodebytes(photo)
    url_safe, data_url = base64.urlsafe_b64encode(photo), b"data:image/jpeg;base64," + plain
    assert answer(plain)[0] == 200
    for text in [lines, lines.replace(b"\n", b"\r\n"), plain[:-2], url_safe[:-2], data_url]:
        assert answer(text) == answer(plain)
    # That is what a URL's decoding makes of base64, and dropping the spaces would lose bits.
    assert "base64" in answer(plain.replace(b"+", b" "))[1]["error"]


def test_a_motion_photos_video_does_not_count_as_decoding_time(fleet):
    def forecast(file: bytes) -> list[str]:
        error = request(fleet, "/classify?timeout=10000", file)[1]["error"]
        return re.findall(r"would spend ([\d.]+) ms", error)

    photo, video = saved("JPEG", Image.new("L", (7000, 7000))), b"\0\0\0\x18ftypmp42" * 100_000
    # A request that is held up for its 10 ms is refused for that instead.
    alone = wait_until(lambda: forecast(photo), "a forecast")
    assert wait_until(lambda: forecast(photo + video), "a forecast") == alone


def test_default_memory_holds_what_phones_make(nodes, tmp_path):
    nodes.run("deploy", saved_model(tmp_path / "model", timm()))
    nodes.server().ready()
    fleet = nodes.frontend()
    for kind, mode, size, options in [
        ("JPEG", "RGB", (9248, 6936), {}),
        ("JPEG", "RGB", (16320, 12240), {}),
        ("JPEG", "RGB", (4032, 3024), {"progressive": True, "subsampling": 0}),
        ("PNG", "RGBA", (4032, 3024), {"compress_level": 1}),
    ]:
        _, answer = request(fleet, PATIENT, saved(kind, Image.new(mode, size, "lime"), **options))
        assert answer.get("classes", [None])[0] == 1, (kind, size, answer)


@pytest.mark.parametrize("kind", ["GIF", "WEBP"])
def test_an_animation_whose_first_frame_is_cut_off_is_refused(fleet, kind):
    noise = Image.fromarray(np.random.default_rng(0).integers(0, 256, (90, 90, 3), np.uint8))
    whole = saved(kind, noise, save_all=True, append_images=[Image.new("RGB", noise.size)])
    assert request(fleet, PATIENT, whole)[0] == 200
    for length in range(6, len(whole) // 2, 211):
        assert request(fleet, PATIENT, whole[:length])[0] == 400, length


def test_a_gifs_frame_gets_no_more_memory_than_its_picture_asked_for(fleet):
    whole = saved("GIF", Image.new("L", (7, 7)))
    bomb = whole.replace(b",\0\0\0\0\7\0\7\0", b",\0\0\0\0\xff\xff\xff\xff")
    assert (request(fleet, PATIENT, whole)[0], request(fleet, PATIENT, bomb)[0]) == (200, 413)
