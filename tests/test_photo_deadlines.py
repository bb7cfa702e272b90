"""A photo has one deadline, from its last byte, and its decoding comes out of it."""

import io
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from PIL import Image

from clients import connect, read_response, request
from fleets import ROOT, frozen, running_fleet
from monitoring import metric

PHOTO = (ROOT / "demo/photo.jpg").read_bytes()
DEADLINE_S = 2


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    with running_fleet(tmp_path_factory.mktemp("fleet"), deadline_ms=1000 * DEADLINE_S) as fleet:
        yield fleet


def blank(side: int) -> bytes:
    Image.new("L", (side, side)).save(file := io.BytesIO(), "PNG")
    return file.getvalue()


def upload(photo: bytes, path="/classify") -> bytes:
    return f"POST {path} HTTP/1.1\r\ncontent-length: {len(photo)}\r\n\r\n".encode() + photo


def test_a_slow_upload_does_not_spend_the_deadline(fleet):
    whole = upload(PHOTO, f"/classify?timeout={DEADLINE_S}000000")
    with connect(fleet.http) as connection:
        connection.sendall(whole[:-100])
        time.sleep(DEADLINE_S + 0.2)
        connection.sendall(whole[-100:])
        assert read_response(connection)[0] == 200


@pytest.mark.parametrize("padding", [0, 15 << 20])
def test_a_photo_that_waited_for_a_frozen_frontend_is_refused(fleet, padding):
    # The padded one is too long for the sockets' buffers, so its last byte comes after the thaw.
    with connect(fleet.http) as connection, ThreadPoolExecutor() as pool:
        with frozen(*fleet.pids("frontends")):
            pool.submit(connection.sendall, upload(PHOTO + bytes(padding)))
            time.sleep(DEADLINE_S + 0.2)
        assert read_response(connection)[0] == 504


def test_a_photo_too_large_for_its_deadline_is_told_the_timeout_that_would_do(fleet):
    def refused() -> float:
        return metric(fleet.http, "tailcut_queries_total", kind="refused")

    # Only its header can have been read, since the rest is missing.
    photo, before = blank(7000), refused()
    status, body = request(fleet, "/classify?timeout=50000", photo[:100])
    assert (status, body["reason"], refused()) == (504, "deadline", before + 1)
    [timeout] = re.findall(r"`(timeout=\d+)`", body["error"])
    assert request(fleet, f"/classify?{timeout}", photo)[0] == 200


def test_the_timeout_that_would_do_allows_for_two_decodings_on_a_slow_core(fleet):
    error = request(fleet, "/classify?timeout=50000", blank(7000)[:100])[1]["error"]
    [(decoding_ms, timeout_us)] = re.findall(r"spend ([\d.]+) ms.*`timeout=(\d+)`", error)
    assert int(timeout_us) / 1000 >= 2 * 3 * (float(decoding_ms) - 0.1) + 1000 * DEADLINE_S


def test_the_model_keeps_its_share_of_the_deadline(start_fleet):
    # Its header forecasts 440 ms, so the model may measure anything from 460 to 896.
    Image.new("L", (9, 9)).save(file := io.BytesIO(), "JPEG", progressive=True)
    photo = file.getvalue().replace(2 * (9).to_bytes(2), 2 * (13_930).to_bytes(2))
    fleet = start_fleet(median_ms=500)
    with ThreadPoolExecutor(32) as pool:
        assert {*pool.map(lambda _: request(fleet, "/classify", PHOTO)[0], range(96))} == {200}
    # There is time to decode it, or to run the model, but not for both.
    path = "/classify?timeout=900000&exact_only=true"
    assert "`timeout=" in request(fleet, path, photo)[1]["error"]
    # A deadline that no photo could meet is not blamed on this one.
    assert "decoded" not in request(fleet, "/classify?timeout=400000", PHOTO)[1]["error"]


@pytest.mark.parametrize(
    ("kind", "mode", "options"),
    [
        ("PNG", "RGB", {}),
        ("PNG", "L", {"transparency": 0}),
        ("WEBP", "RGB", {"method": 0}),
        ("WEBP", "RGBA", {"lossless": True, "method": 0}),
        ("JPEG", "RGB", {"progressive": True}),
    ],
)
def test_no_photo_takes_more_memory_than_the_limit_says(start_fleet, kind, mode, options):
    def ask(side: int, times: int) -> list:
        Image.new(mode, (side, side)).save(file := io.BytesIO(), kind, **options)
        with ThreadPoolExecutor(times) as pool:
            path, photos = "/classify?timeout=60000000", [file.getvalue()] * times
            return list(pool.map(lambda photo: request(fleet, path, photo), photos))

    fleet = start_fleet()
    assert ask(6000, 1)[0][0] == 200
    assert {status for status, _ in ask(2800, 6)} == {200}
    [frontend] = fleet.pids("frontends")
    kb = dict(re.findall(r"(\w+):\s+(\d+) kB", Path(f"/proc/{frontend}/status").read_text()))
    # How much of the program's file is resident depends on the kernel, and on a right to lock it.
    assert int(kb["VmHWM"]) - int(kb["RssFile"]) < 110_000


def test_a_photo_that_was_held_up_is_not_refused_while_it_may_be_answered(start_fleet):
    fleet = start_fleet(median_ms=1000)
    with ThreadPoolExecutor(32) as pool:
        assert {*pool.map(lambda _: request(fleet, "/classify", PHOTO)[0], range(96))} == {200}
    with connect(fleet.http) as connection:
        with frozen(*fleet.pids("frontends")):
            sent = time.monotonic()
            connection.sendall(upload(PHOTO, "/classify?timeout=3000000&exact_only=true"))
            time.sleep(2.15)
        status, body = read_response(connection)
    assert status == 200 or time.monotonic() - sent > 2.8, body
