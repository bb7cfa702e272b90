"""A JPEG that is about as small as its pixels travels as it is, and a lane decodes it."""

import struct
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import onnxruntime
import pytest
import tritonclient.http
from PIL import Image
from tritonclient.utils import InferenceServerException

from bit_flips import flip, flip_in
from clients import Triton
from fleets import ROOT, TAILCUT, frozen, wait_until
from freezing import SLOW_MODEL, while_freezing
from monitoring import metric
from processors import AVX2, SSE, preload
from test_bench import checked, workload
from test_photos import VALUES, mirror
from test_pixels import exif, picture, saved
from test_upgrade import previous  # noqa: F401
from wrong_servers import checks, frontend_metric, runs, start, wait_for_links

SMALL = picture((131, 97))
SOUND = saved("JPEG", SMALL)
TRAVELLING = {
    "baseline": SOUND,
    "progressive": saved("JPEG", SMALL, progressive=True),
    "grey": saved("JPEG", SMALL.convert("L")),
    "4:4:4": saved("JPEG", SMALL, subsampling=0),
    "4:2:2": saved("JPEG", SMALL, subsampling=1),
    "turned": saved("JPEG", SMALL, exif=exif(6)),
    "restarts": saved("JPEG", SMALL, restart_marker_rows=1),
    "a little longer than its pixels": SOUND.ljust(VALUES + 1, b"\0"),
    "smaller than the model": saved("JPEG", picture((31, 17))),
}
STAYING = {
    "as long as its pixels": SOUND.ljust(VALUES, b"\0"),
    "as long as pixels and a palette": SOUND.ljust(VALUES + 3 * 256 * 4, b"\0"),
    "far longer than its pixels": saved("JPEG", picture((400, 300)), quality=95),
    "CMYK": saved("JPEG", picture((40, 30)).convert("CMYK")),
    "PNG": saved("PNG", picture((20, 15))),
}


def with_a_hole(file: bytes) -> bytes:
    """Only decoding shows this damage."""
    return (file[:-900] + file[-600:]).replace(b"\xff\x00", b"\xfe")


def declaring(side: int) -> bytes:
    at = SOUND.index(b"\xff\xc0") + 5
    return SOUND[:at] + struct.pack(">HH", side, side) + SOUND[at + 4 :]


DAMAGED = with_a_hole(SOUND)


@pytest.fixture
def deployed(nodes, tmp_path):
    nodes.run("deploy", mirror(tmp_path / "bundle"))
    return nodes


def outcome(frontend, *files: bytes) -> bytes | str:
    """The model's very input, or the error."""
    tensor = tritonclient.http.InferInput("image", [len(files)], "BYTES")
    tensor.set_data_from_numpy(np.array(files, object))
    with Triton(frontend, "http") as triton:
        try:
            return triton.client.infer("mirror", [tensor]).as_numpy("scores").tobytes()
        except InferenceServerException as error:
            return str(error)


def sent(frontend) -> float:
    return frontend_metric(frontend, "tailcut_link_bytes_total", direction="sent")


def dropped(server, reason: str) -> float:
    return metric(server.ready()["metrics"], "tailcut_server_dropped_jobs_total", reason=reason)


def frontends(nodes, servers=1, **options):
    """One with the default settings, and one that decodes every photo itself."""
    both = nodes.frontend(**options), nodes.frontend(flags=["--send-rows"])
    for frontend in both:
        wait_for_links(frontend, servers)
    return both


@pytest.mark.parametrize("hiding", [None, AVX2, SSE], ids=["native", "AVX2", "SSE"])
def test_a_lane_makes_the_same_bits_of_a_file_as_a_frontend(deployed, tmp_path, hiding):
    environment = preload(hiding, tmp_path / "processor.so") if hiding else {}
    if environment is None:
        pytest.skip("this machine cannot hide its processor's features")
    start(deployed, "a", **environment)
    usual, decoding = frontends(deployed)
    for name, file in (TRAVELLING | STAYING).items():
        expected, before = outcome(decoding, file), sent(usual)
        assert len(expected) == 4 * VALUES and outcome(usual, file) == expected, name
        carried = len(file) if name in TRAVELLING else VALUES
        assert carried < sent(usual) - before < carried + 500, name
    album = [*STAYING.values(), *TRAVELLING.values(), STAYING["PNG"]]
    assert outcome(usual, *album) == outcome(decoding, *album)


def test_a_damaged_file_gets_the_frontends_error_and_is_held_against_nobody(deployed):
    servers = [start(deployed, machine) for machine in "ab"]
    usual, decoding = frontends(deployed, servers=2, policy="auto")
    others = [with_a_hole(TRAVELLING["progressive"]), SOUND[:-200], declaring(8000)]
    albums = [[SOUND, STAYING["PNG"], DAMAGED, DAMAGED], [SOUND, SOUND[:-200]]]
    for files in [[DAMAGED]] * 20 + [[it] for it in others] + albums:
        error = outcome(usual, *files)
        assert "bad_input" in error and error == outcome(decoding, *files)
    assert "too_large" in outcome(usual, declaring(60_000))
    assert outcome(usual, SOUND) == outcome(decoding, SOUND)
    assert sum(dropped(server, "undecodable") for server in servers) >= 20
    for server in servers:
        assert dropped(server, "failed") + dropped(server, "lost") == 0
        assert "failed" not in server.log.read_text()


def test_a_small_file_of_a_large_image_reaches_no_lane(deployed):
    start(deployed, "a")
    usual, decoding = frontends(deployed)
    flat = saved("JPEG", Image.new("L", (1400, 1400), 99), optimize=True)
    assert len(flat) < VALUES
    before = sent(usual)
    assert outcome(usual, flat) == outcome(decoding, flat)
    assert sent(usual) - before > len(flat)


def test_files_under_way_are_decoded_for_a_server_of_the_previous_release(deployed, previous):  # noqa: F811
    new = start(deployed, "new")
    usual, decoding = frontends(deployed, policy="resend")
    expected = [outcome(decoding, file) for file in (SOUND, DAMAGED)]
    with ThreadPoolExecutor() as pool, frozen(new.process.pid):
        before = sent(usual)
        answers = [pool.submit(outcome, usual, file) for file in (SOUND, DAMAGED)]
        wait_until(lambda: sent(usual) - before > len(SOUND + DAMAGED), "the files to leave")
        old = start(deployed, "old", program=previous)
        assert [answer.result() for answer in answers] == expected
    assert runs(old) == 1 and dropped(old, "failed") == 0

    before = sent(usual)
    assert outcome(usual, SOUND) == expected[0]
    assert sent(usual) - before > VALUES
    old.process.terminate()

    def a_file_travels() -> bool:
        before = sent(usual)
        assert outcome(usual, SOUND) == expected[0]
        return sent(usual) - before < VALUES

    wait_until(a_file_travels, "files to travel again")


def test_spot_checks_run_files_again(deployed):
    start(deployed, "a"), start(deployed, "b")
    usual, _ = frontends(deployed, servers=2)
    album = list(TRAVELLING.values())
    wait_until(lambda: outcome(usual, *album) and checks(usual, "agreed") >= 3, "spot checks")
    assert checks(usual, "differed") == 0


def test_a_change_to_a_workers_decoder_is_found(deployed):
    server = start(deployed, "a")
    usual, decoding = frontends(deployed)
    expected = outcome(decoding, SOUND)
    assert outcome(usual, SOUND) == expected
    # The start of the decoder's own copy of JPEG's usual Huffman tables.
    table = bytes([0, 0, 1, 5, 1, 1, 1, 1, 1, 1, *[0] * 7, *range(12)])
    assert flip(server.process.pid, table, 31, library=Path(TAILCUT).name)
    outcome(usual, SOUND)
    server.wait_for_log("code has changed in memory")


KNOWN = (ROOT / "crates/server/src/known_photos/baseline.jpg").read_bytes()
# A change to this makes other pixels of it, as a faulty decoder would.
QUANTISERS = KNOWN[KNOWN.index(b"\xff\xdb") + 5 :][:64]


def test_a_server_that_misreads_a_known_photo_is_sent_rows(deployed, tmp_path):
    misread = KNOWN.replace(QUANTISERS, bytes([QUANTISERS[0] + 9]) + QUANTISERS[1:], 1)
    (faulty := tmp_path / "tailcut").write_bytes(Path(TAILCUT).read_bytes().replace(KNOWN, misread))
    faulty.chmod(0o755)
    [library] = Path(onnxruntime.__file__).parent.glob("capi/libonnxruntime.so*")
    start(deployed, "a", program=faulty, ORT_DYLIB_PATH=str(library)).wait_for_log("takes no files")
    usual, decoding = frontends(deployed)
    before = sent(usual)
    assert outcome(usual, SOUND) == outcome(decoding, SOUND)
    assert sent(usual) - before > VALUES
    faulty.unlink()


def test_a_probe_finds_that_workers_have_begun_to_misread_files(deployed):
    server = deployed.server(lanes=1)
    server.ready()
    assert flip_in([server.process.pid], QUANTISERS, 4)
    server.wait_for_log("its output for a known input")


def test_files_keep_every_promise_under_stalls(tmp_path):
    """The checker computes any reconstruction again from the photos."""
    (tmp_path / "photos").mkdir()
    for number, file in enumerate([*TRAVELLING.values(), STAYING["far longer than its pixels"]]):
        (tmp_path / f"photos/{number}.jpg").write_bytes(file)
    stalls = '{ kind = "stalls", share = 0.1, median_ms = 300, sigma = 0.1 }'
    file = workload(tmp_path, stalls, duration_s=4, deadline_ms=360, median_ms=200)
    flags = ["--bundle", mirror(tmp_path / "bundle"), "--photos", "--data", tmp_path / "photos"]
    assert checked("bench", file, *flags, "--set", "traffic.qps=[[0, 150]]")["exact"] > 0


def test_groups_of_files_are_rebuilt_as_their_rows_would_be(start_fleet, tmp_path):
    """The code is a sum, so a group's answers add up to the same whichever of them is rebuilt."""
    bundle, names = mirror(tmp_path / "bundle"), ["baseline", "grey", "turned"]
    files = [*map(TRAVELLING.get, names), STAYING["far longer than its pixels"]]
    tensor = tritonclient.http.InferInput("image", [len(files)], "BYTES")
    tensor.set_data_from_numpy(np.array(files, object))

    def rebuilt_sum(**flags) -> tuple[np.ndarray, float]:
        fleet = start_fleet(**SLOW_MODEL, bundle=bundle, **flags)

        def ask():
            with Triton(fleet, "http") as triton:
                return triton.client.infer("mirror", [tensor])

        answer = while_freezing(fleet, ask, len(files))
        assert answer.get_response()["parameters"]["row_kinds"].count("reconstructed") == 1
        carried = metric(fleet.http, "tailcut_link_bytes_total", direction="sent")
        return answer.as_numpy("scores").sum(0), carried

    (of_files, fewer_bytes), (of_rows, more_bytes) = rebuilt_sum(), rebuilt_sum(send_rows="true")
    assert fewer_bytes < more_bytes
    np.testing.assert_allclose(of_files, of_rows, rtol=0, atol=1e-3)
