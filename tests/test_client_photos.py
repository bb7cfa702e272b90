"""The Python client sends a photo by its path, its bytes or as a PIL image."""

import asyncio
import io
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from PIL import Image, ImageOps

from clients import request
from fleets import DEMO_BUNDLE, ROOT, frozen
from tailcut.client import AsyncClient, BadRequest, Client, Refused
from tailcut.client.photos import file_of
from test_client import SLOW
from test_pixels import exif
from variants import SIGMOID, ending_in, widened

PHOTO = ROOT / "demo/photo.jpg"


def test_each_form_of_a_photo_gets_the_frontends_answer(fleet, tmp_path):
    Image.open(PHOTO).rotate(90, expand=True).save(path := tmp_path / "turned.png", exif=exif(6))
    _, expected = request(fleet, "/classify?top=3", path.read_bytes())
    forms = [path, str(path), path.read_bytes(), Image.open(path), Image.open(path).convert("RGBA")]

    async def ask():
        async with AsyncClient(fleet.http, "fashion", **SLOW) as client:
            return await asyncio.gather(*(client.classify(photo, top=3) for photo in forms))

    with Client(fleet.http, "fashion", **SLOW) as client:
        answers = [client.classify(photo, top=3, exact_only=True, version="1") for photo in forms]
    for answer in answers + asyncio.run(ask()):
        assert answer.labels == expected["labels"] and answer.labels[0] == "Ankle boot"
        assert (answer.classes, answer.tags) == (expected["classes"], None)
        np.testing.assert_allclose(answer.scores, expected["scores"], atol=1e-3)
        assert (answer.kind, answer.version, answer.digest) == ("exact", "1", expected["digest"])


def test_a_pil_image_is_sent_as_its_file_until_it_is_changed_and_then_as_its_pixels(tmp_path):
    Image.open(PHOTO).convert("RGB").resize((90, 60)).save(path := tmp_path / "a.jpg", exif=exif(6))
    assert file_of(Image.open(path)) == path.read_bytes()
    drafted, drawn, turned = (Image.open(path) for _ in range(3))
    drafted.draft("L", (45, 30))
    drawn.paste("red", (0, 0, 9, 9))
    turned.getexif()[0x112] = 3
    for image in (drafted, drawn, turned):
        sent = Image.open(io.BytesIO(file_of(image)))
        assert sent.format == "PNG" and np.array_equal(sent, ImageOps.exif_transpose(image))


def test_a_pil_image_of_a_cameras_size_is_answered(nodes):
    """Its grain alone takes 16.5 MiB in any lossless form."""
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    fleet = nodes.frontend(flags=["--max-body-mb=32"])
    large = Image.open(PHOTO).convert("RGB").resize((3400, 3400)).rotate(90)
    grain = np.random.default_rng(0).integers(0, 16, (3400, 3400, 3), np.uint8)
    large = Image.fromarray(np.asarray(large) // 16 * 15 + grain)
    large.getexif()[0x112] = 6
    with Client(fleet.http, "fashion", **SLOW) as client:
        assert client.classify(large).labels[0] == "Ankle boot"


@pytest.mark.parametrize("is_blocking", [True, False])
def test_a_photo_that_cannot_be_read_spoils_no_other_in_its_album(fleet, tmp_path, is_blocking):
    Image.open(PHOTO).save(png := io.BytesIO(), "PNG")
    cut, missing = Image.open(io.BytesIO(png.getvalue()[:200])), tmp_path / "missing"

    async def ask(photos):
        async with AsyncClient(fleet.http, "fashion", deadline=30) as client:
            return await client.classify(photos)

    with Client(fleet.http, "fashion", deadline=30) as client:
        classify = client.classify if is_blocking else lambda it: asyncio.run(ask(it))
        outcomes = classify([cut, PHOTO, missing, Image.new("I;16", (8, 8)), PHOTO])
        assert [isinstance(it, BadRequest) for it in outcomes] == [True, False, True, True, False]
        assert "missing" in str(outcomes[2]) and classify([missing, PHOTO])[1].labels
        for photos in cut, [cut, missing]:
            with pytest.raises(BadRequest, match="cannot be read"):
                classify(photos)


def test_a_bad_photo_or_parameter_says_why(fleet):
    with Client(fleet.http, "fashion", **SLOW) as client:
        for photo, options, phrase in [
            (PHOTO.read_bytes()[:-200], {}, "damaged"),
            (np.zeros((8, 8), np.uint8), {}, "PIL image"),
            (Image.new("I;16", (8, 8)), {}, "8 bits"),
            (PHOTO, {"timeout": 5}, "pass `deadline`"),
            (PHOTO, {"exactonly": True}, "no parameter"),
            (PHOTO, {"version": "9"}, "version"),
        ]:
            with pytest.raises(BadRequest, match=phrase):
                client.classify(photo, **options)
        with pytest.raises(FileNotFoundError):
            client.classify("missing.jpg")


def test_tags_and_an_embedding_come_by_the_deadline_or_are_refused(nodes, tmp_path):
    steps = [*SIGMOID, *widened("raw", "embedding", 32)]
    nodes.run("deploy", ending_in(tmp_path / "m.onnx", steps, ["scores", "embedding"]))
    nodes.server().ready()
    fleet = nodes.frontend()
    tagged, embedded = (request(fleet, x, PHOTO.read_bytes())[1] for x in ("/classify", "/embed"))
    with Client(fleet.http, "m", **SLOW) as client:
        assert client.classify(PHOTO).tags == tagged["tags"] != []
        assert (client.embed(PHOTO).embedding == np.float32(embedded["embedding"])).all()
        with frozen(*fleet.pids("frontends")), pytest.raises(Refused):
            client.classify(PHOTO, deadline=0.2)


@pytest.mark.parametrize("kind", ["GIF", "PNG", "JPEG"])
def test_calls_may_share_an_image_that_has_only_been_opened(kind):
    class SlowDisk(io.BytesIO):
        def read(self, *size):
            time.sleep(0.001)
            return super().read(*size)

    pixels = np.random.default_rng(0).integers(0, 256, (200, 200), np.uint8)
    Image.fromarray(pixels).save(file := io.BytesIO(), kind)
    image = Image.open(SlowDisk(file.getvalue()))
    with ThreadPoolExecutor(4) as pool:
        assert set(pool.map(file_of, [image] * 4)) == {file_of(Image.open(file))}
