"""A signal to a photo's decoder says nothing about the photo."""

import contextlib
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from PIL import Image

import debian
from clients import request
from fleets import DEMO_BUNDLE
from test_heif import PHOTO, children
from test_pixels import saved


@pytest.mark.parametrize("stop", [signal.SIGTERM, signal.SIGINT])
def test_a_photo_is_answered_though_a_stop_reaches_its_decoder(nodes, stop):
    nodes.environment["LD_LIBRARY_PATH"] = debian.heif_encoder()[1]
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    fleet = nodes.frontend(deadline_ms=55_000)
    [pid] = fleet.pids("frontends")
    file = saved("AVIF", Image.open(PHOTO).convert("RGB").resize((3000, 2000)), speed=10)
    with ThreadPoolExecutor() as pool:
        response, decoders = pool.submit(request, fleet, "/classify", file), []
        while not decoders and not response.done():
            decoders = children(pid)
        assert decoders
        for decoder in decoders:
            with contextlib.suppress(ProcessLookupError):
                os.kill(decoder, stop)
        status, body = response.result()
    assert status == 200 and body["kind"] == "exact", body
