"""The processes that decode photos: their signals, their limits and their CPU time."""

import contextlib
import os
import resource
import signal
import struct
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from PIL import Image

import debian
from clients import request
from fleets import DEMO_BUNDLE
from monitoring import metric
from nodes import ANY_PORT
from test_heif import PHOTO, children, heic, heif_enc  # noqa: F401
from test_heif_layouts import SCENE, box, coded, container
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


def test_a_decoder_that_hangs_is_killed_and_the_photo_is_not_blamed(nodes, tmp_path):
    # Opening a pipe that has no writer never ends, and takes no CPU.
    os.mkfifo(tmp_path / "libheif.so.1")
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    nodes.environment["LD_LIBRARY_PATH"] = str(tmp_path)
    fleet = nodes.frontend(deadline_ms=55_000)
    status, refusal = request(fleet, "/classify", saved("AVIF"))
    assert status == 503 and "decoder hung" in refusal["error"], refusal
    assert not children(*fleet.pids("frontends"))


def test_a_tiled_heic_is_decoded_under_a_large_limit_on_stacks(heic, nodes):  # noqa: F811
    size = 2048, 1536
    grid = (
        b"grid",
        [box(b"ispe", struct.pack(">II", *size))],
        struct.pack(">2x2B2H", 2, 3, *size),
    )
    tiles = [coded(heic(SCENE.resize((512, 512))))] * 12
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    fleet = nodes.frontend(deadline_ms=55_000)
    resource.prlimit(*fleet.pids("frontends"), resource.RLIMIT_STACK, (1 << 30, 1 << 30))
    file = container([grid, *tiles], [(b"dimg", 1, range(2, 14))])
    status, body = request(fleet, "/classify", file)
    assert status == 200, body


def demand_of_avifs(nodes, route: str, *flags: str) -> tuple[float, float]:
    """By how much two large ones raise a frontend's demand, and their decoders' CPU time."""
    nodes.environment["LD_LIBRARY_PATH"] = debian.heif_encoder()[1]
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    fleet = nodes.frontend(flags=[*flags, f"--metrics={ANY_PORT}"])
    [frontend] = fleet.description["frontends"]

    def demand() -> float:
        return metric(frontend["metrics"], "tailcut_frontend_demand_seconds_total")

    file, before = saved("AVIF", SCENE.resize((4000, 3000)), speed=10), demand()
    assert [request(fleet, route, file)[0] for _ in range(2)] == [200, 200]
    ticks = Path(f"/proc/{frontend['pid']}/stat").read_text().rsplit(")")[1].split()[13:15]
    return demand() - before, sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


def test_a_decoders_time_counts_as_its_frontends_demand(nodes):
    demand, seconds = demand_of_avifs(nodes, "/classify", "--decode-threads=1")
    assert seconds > 0.1 and demand >= 0.99 * seconds


def test_a_frontend_with_memory_for_one_photo_is_full_while_it_decodes_one(nodes):
    demand, seconds = demand_of_avifs(nodes, "/classify", "--max-heif-mb=220", "--decode-threads=8")
    assert seconds > 0.1 and demand >= 0.7 * seconds
