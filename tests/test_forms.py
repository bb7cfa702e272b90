"""Forms as other languages' clients write them."""

import pytest

from clients import request
from test_pixels import picture, saved
from test_uploads import FORM, PATIENT, form

PHOTOS = [saved("JPEG"), saved("PNG", picture((90, 70))), saved("WEBP", picture((40, 70)))]
NAMED = 'name="photo"; filename="a"'


def post(fleet, parts: list[tuple[str, bytes]], kind="multipart/form-data; boundary=b", mark="b"):
    start = f"--{mark}\r\nContent-Disposition: form-data; "
    body = b"".join(
        f"{start}{head}\r\n\r\n".encode() + content + b"\r\n" for head, content in parts
    )
    status, said = request(fleet, PATIENT, body + f"--{mark}--".encode(), {"Content-Type": kind})
    assert status == 200, said
    return [it.get("scores") or it["reason"] for it in said["photos"]]


def alone(fleet) -> list:
    return [request(fleet, PATIENT, photo)[1]["scores"] for photo in PHOTOS]


@pytest.mark.parametrize(
    "heads",
    [
        ['name="photo"\r\nContent-Type: image/jpeg', NAMED, NAMED],
        [NAMED, 'name="other"', NAMED],
        ["name=a", "name=b\r\nContent-Type: application/octet-stream", NAMED],
    ],
)
def test_a_photo_keeps_its_place_in_an_album_without_a_filename(fleet, heads):
    text = [("name=user", "José".encode("latin-1")), ("name=about", b"{}")]
    assert post(fleet, [text[0], *zip(heads, PHOTOS, strict=True), text[1]]) == alone(fleet)


@pytest.mark.parametrize(
    ("head", "content"),
    [
        ('name="photo"', b"Not Found"),
        ("name=other\r\nContent-Type: IMAGE/png", b"Not Found"),
        ("name=other\r\nContent-Type: application/octet-stream", b""),
    ],
)
def test_what_is_sent_in_a_photos_place_gets_a_refusal_there(fleet, head, content):
    parts = [(head, content), *((NAMED, photo) for photo in PHOTOS)]
    assert post(fleet, parts) == ["bad_input", *alone(fleet)]


def test_the_empty_field_that_rails_puts_before_its_files_takes_no_place(fleet):
    assert post(fleet, [('name="photo"', b""), *((NAMED, it) for it in PHOTOS)]) == alone(fleet)


def test_a_form_with_no_filename_is_refused_if_a_part_may_be_a_missing_photo(fleet):
    parts = [(f"name=photos{at}", it) for at, it in enumerate(PHOTOS)]
    assert post(fleet, parts) == alone(fleet)
    status, said = request(fleet, PATIENT, form(*parts, ("name=photos3", b"Not Found")), FORM)
    assert status == 400 and "`photos3` may be a photo or not" in said["error"]


@pytest.mark.parametrize(
    "kind",
    [
        "multipart/form-data; boundary====1/2===",
        'multipart/form-data ; charset=UTF-8; Boundary="===1/2===" ;',
    ],
)
def test_a_boundary_is_read_as_clients_write_it(fleet, kind):
    assert post(fleet, [(NAMED, photo) for photo in PHOTOS], kind, "===1/2===") == alone(fleet)
