"""The Python client changes nothing that it sends, and leaves its application room to work."""

import asyncio
import io
import os
import resource

import numpy as np
import pytest
import uvloop
from PIL import Image

from fleets import DEMO_BUNDLE, ROOT, frozen, wait_until
from tailcut.client import AsyncClient, BadRequest, Client, pool
from tailcut.client.connection import Connection
from tailcut.client.photos import USUAL_MOST_BYTES, file_of, files_of

PHOTO = ROOT / "demo/photo.jpg"


@pytest.mark.parametrize("levels", [2, 256])
def test_a_large_pil_image_keeps_its_pixels(levels):
    pixels = np.random.default_rng(0).integers(0, levels, (2000, 3000, 3), np.uint8)
    assert np.array_equal(Image.open(io.BytesIO(file_of(Image.fromarray(pixels)))), pixels)


def test_the_images_of_an_album_share_the_room_that_its_files_leave():
    pixels = np.random.default_rng(0).integers(0, 2, (1080, 1920, 3), np.uint8)
    image = Image.fromarray(pixels)
    for album in [image] * 3, [image, bytes(12 << 20)]:
        files = files_of(album, None)
        assert sum(map(len, files)) < USUAL_MOST_BYTES
        assert np.array_equal(Image.open(io.BytesIO(files[0])), pixels)


def test_only_the_frontends_limit_the_size_of_a_body(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    large = PHOTO.read_bytes() + bytes(20 << 20)
    with Client(nodes.frontend(flags=["--max-body-mb=32"]).http, "fashion", deadline=30) as client:
        assert client.classify(large).labels[0] == "Ankle boot"
        with pytest.raises(BadRequest, match="over 32 MiB"):
            client.classify(large + large)


def test_a_body_that_is_damaged_on_its_way_is_refused(fleet, images, monkeypatch):
    def flipping(self, parts: list[bytes], exchange=Connection.exchange):
        *first, last = parts
        return exchange(self, [*first, last[:-1] + bytes([last[-1] ^ 1])])

    monkeypatch.setattr(Connection, "exchange", flipping)
    with Client(fleet.http, "fashion", deadline=30) as client:
        with pytest.raises(BadRequest, match="Content-Digest"):
            client.infer(images[:1])
        with pytest.raises(BadRequest, match="Content-Digest"):
            client.classify(PHOTO.read_bytes() + b"trailer")


def test_a_burst_is_answered_and_leaves_the_application_its_descriptors(fleet, images):
    def held() -> int:
        return len(os.listdir("/proc/self/fd"))

    before, limits = held(), resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (2 * before + 256, limits[1]))
    try:
        with Client(fleet.http, "fashion", deadline=30) as client:
            outcomes = [client.submit(images[:1]) for _ in range(4 * before + 2000)]
            assert {outcome.exception() for outcome in outcomes} == {None}
            wait_until(lambda: held() < 1.2 * before + 32, "idle connections to close")
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def test_background_calls_leave_connections_for_live_ones(start_fleet, images, monkeypatch):
    monkeypatch.setattr(pool, "MOST_CONNECTIONS", 8)
    fleet = start_fleet(policy="plain")
    with Client(fleet.http, "fashion", deadline=30) as client, frozen(*fleet.pids("servers")):
        waiting = [client.submit(images[:1], priority="background") for _ in range(20)]
        with pytest.raises(BadRequest, match="not a JPEG"):
            client.classify(b"no photo")
        assert not any(outcome.done() for outcome in waiting)


def test_so_do_those_that_were_cancelled(start_fleet, images, monkeypatch):
    async def cancel_and_call():
        async with AsyncClient(fleet.http, "fashion", deadline=30) as client:
            for _ in range(20):
                with pytest.raises(TimeoutError):
                    await asyncio.wait_for(client.infer(images[:1], priority="background"), 0.05)
            with pytest.raises(BadRequest, match="not a JPEG"):
                await client.classify(b"no photo")

    monkeypatch.setattr(pool, "MOST_CONNECTIONS", 8)
    fleet = start_fleet(policy="plain")
    with frozen(*fleet.pids("servers")):
        asyncio.run(cancel_and_call())


def test_a_parameter_may_be_one_of_numpys_numbers(fleet, images):
    with Client(fleet.http, "fashion", deadline=30) as client:
        options = {"min_confidence": np.float32(0.5), "exact_only": np.True_}
        assert client.infer(images[:1], **options).kind == "exact"
        assert client.classify(PHOTO, **options).kind == "exact"


def test_it_works_on_uvloop(fleet):
    async def labels() -> set[str]:
        async with AsyncClient(fleet.http, "fashion", deadline=30) as client:
            answers = await asyncio.gather(*(client.classify(PHOTO) for _ in range(20)))
            return {answer.labels[0] for answer in answers}

    assert uvloop.run(labels()) == {"Ankle boot"}
