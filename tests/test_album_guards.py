"""An album is held to what a batch is: its turns, its memory and its count in a trial."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from PIL import Image

from clients import connect, post_head, request
from fleets import DEMO_BUNDLE, wait_until
from test_albums import PATIENT, PHOTOS, album
from test_canaries import deploy_a_quick_and_a_slow_version, start_the_slow_canary
from test_commands import models
from test_mirrored_photos import agreement, mirror_a_crop_by_a_squeeze, photo_of
from test_pixels import saved
from test_recipes import saved_model
from test_request_memory import SCALE
from test_trials import failing_on_trousers
from test_uploads import FORM
from variants import constant, ending_in, node

BACKGROUND = "/classify?priority=background"


def has_thread(fleet, name: str) -> bool:
    with suppress(OSError):
        threads = Path(f"/proc/{fleet.pids('frontends')[0]}/task").glob("*/comm")
        return any(name in it.read_text() for it in threads)


def kinds(body: dict) -> list[str]:
    results = (it for photo in body["photos"] for it in photo.get("results", {"": photo}).values())
    return [it.get("kind") or it["reason"] for it in results]


def test_other_photos_do_not_wait_for_all_of_a_patient_albums(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server(lanes=2).ready()
    fleet = nodes.frontend(flags=["--decode-threads=1"])
    photo, path = saved("PNG", Image.new("RGB", (1400, 1400))), "/classify?timeout=60000000"
    with ThreadPoolExecutor() as pool:
        whole = pool.submit(request, fleet, path, album([photo] * 256), FORM)
        wait_until(lambda: has_thread(fleet, "photo"), "its first photo")
        assert [request(fleet, path, photo)[0] for _ in range(20)] == [200] * 20
        assert not whole.done()
        assert kinds(whole.result()[1]) == ["exact"] * 256


@pytest.mark.parametrize(
    "route, form", [("embed?", "embedding"), ("classify?top=50000&", "logits")]
)
def test_an_album_whose_answers_cannot_fit_is_told_how_many_would(nodes, tmp_path, route, form):
    steps = [constant("copies", [1, 5000]), node("Tile", ["raw", "copies"], ["wide"])]
    wide = ending_in(tmp_path / "m.onnx", steps, ["wide"])
    nodes.run("deploy", wide, f"--form={form}")
    nodes.server(lanes=2).ready()
    fleet, path = nodes.frontend(flags=["--max-buffered-mb=16"]), f"/{route}timeout=60000000"
    status, body = request(fleet, path, album(PHOTOS), FORM)
    assert status == 413
    fits = int(re.search(r"at most (\d+) rows", body["error"])[1])
    assert kinds(request(fleet, path, album(PHOTOS[:fits]), FORM)[1]) == ["exact"] * fits


@pytest.mark.parametrize("count, padding, names", [(256, 0, "a"), (5, 3 << 20, "abcd")])
def test_no_photo_of_an_album_is_refused_for_the_others(nodes, tmp_path, count, padding, names):
    for name in names:
        model = saved_model(tmp_path / name, {}, (3, 260, 260))
        nodes.run("deploy", model, f"--name={name}", "--resize=squeeze", *SCALE)
    nodes.server(lanes=2).ready()
    fleet, path = nodes.frontend(), f"{BACKGROUND}&models={','.join(names)}"
    photo = saved("PNG", Image.new("RGB", (900, 900))) + bytes(padding)
    _, body = request(fleet, path, album([photo] * count), FORM)
    assert kinds(body) == ["exact"] * count * len(names)


def test_background_work_beyond_its_memory_is_put_down_to_its_client(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    fleet = nodes.frontend(flags=["--read-timeout-ms=600000"])
    with ExitStack() as stack:
        for _ in range(3):
            stack.enter_context(connect(fleet.http)).sendall(post_head(15 << 20) + bytes(14 << 20))
        cause = wait_until(
            lambda: request(fleet, BACKGROUND, PHOTOS[0])[1].get("cause"), "a refusal"
        )
        assert cause == "client"


def counted(nodes) -> tuple[int, int]:
    canary = models(nodes)[0]["trial"]["new"]
    return canary["all"], canary["missed"]


def test_an_album_is_a_canarys_miss_whichever_photo_it_fails_on(nodes, images, oracle, tmp_path):
    for bundle in [DEMO_BUNDLE, failing_on_trousers(tmp_path / "3")]:
        nodes.run("deploy", bundle)
    nodes.server(lanes=2).ready()
    fleet = nodes.frontend()
    nodes.run("rollout", "start", "3", "--canary=1", "--manual")
    trousers = oracle.scores(images[:200])[:, 1]
    sound, failing = (photo_of(images[it], 28) for it in (trousers.argmin(), trousers.argmax()))
    assert kinds(request(fleet, PATIENT, album([sound, sound]), FORM)[1]) == ["exact"] * 2
    assert kinds(request(fleet, PATIENT, album([sound, failing]), FORM)[1])[0] == "exact"
    wait_until(lambda: counted(nodes)[0] == 2, "the counts")
    assert counted(nodes) == (2, 1)


def test_a_photo_that_leaves_only_the_canary_no_time_is_its_miss(nodes, tmp_path):
    deploy_a_quick_and_a_slow_version(nodes, tmp_path, is_alike=True)
    nodes.server().ready()
    fleet, large = nodes.frontend(), saved("PNG", Image.new("RGB", (7000, 7000)))
    start_the_slow_canary(nodes, 1)

    def seconds() -> float:
        began = time.monotonic()
        assert request(fleet, f"/v2/models/fashion/versions/2{PATIENT}", PHOTOS[0])[0] == 200
        return time.monotonic() - began

    def refusal(timeout: float) -> dict:
        return request(fleet, f"/classify?exact_only=true&timeout={timeout * 1e6:.0f}", large)[1]

    model = min(seconds() for _ in range(8))
    # Neither version could answer this one, so it is not counted.
    decoding = wait_until(lambda: re.search(r"spend ([\d.]+)", refusal(0.05)["error"]), "advice")
    times = sorted([model, float(decoding[1]) / 1000])
    with ThreadPoolExecutor(12) as pool:
        refusals = list(pool.map(refusal, [times[1] + times[0] * 0.8] * 12))
    missed = sum("reason" in it for it in refusals)
    assert missed > 6
    wait_until(lambda: counted(nodes) == (12, missed), "the counts")


def test_a_mirror_sees_every_photo_of_an_album(nodes, images):
    fleet = mirror_a_crop_by_a_squeeze(nodes)
    assert request(fleet, PATIENT, album([photo_of(it) for it in images[:6]]), FORM)[0] == 200
    wait_until(lambda: agreement(nodes)[1] == 6, "the comparisons")


def test_a_slow_model_holds_up_none_of_an_albums_photos_for_another(nodes, tmp_path):
    slow = ["--inject-median-ms=200"]
    for name, side, flags, deadline in [("a", 640, slow, 30_000), ("b", 32, [], 8000)]:
        model = saved_model(tmp_path / name, {}, (3, side, side))
        nodes.run("deploy", model, f"--name={name}", "--resize=squeeze", *SCALE)
        nodes.server(f"--label={name}", *flags, lanes=1).ready()
        nodes.run("configure", name, f"--place-on={name}", f"--deadline-ms={deadline}")
    fleet, photo = nodes.frontend(), saved("PNG", Image.new("RGB", (320, 240)))

    def answers(count: int) -> list[str]:
        return kinds(request(fleet, "/classify?models=a,b", album([photo] * count), FORM)[1])

    wait_until(lambda: answers(2) == ["exact"] * 4, "both models")
    assert answers(80)[1::2] == ["exact"] * 80


def test_a_bad_file_makes_no_album_the_miss_of_a_canary_with_another_input(nodes, images):
    for version, resize in [("1", "crop"), ("2", "squeeze")]:
        names = ["--name=fashion", f"--version={version}", "--form=logits"]
        nodes.run("deploy", DEMO_BUNDLE / "model.onnx", *names, f"--resize={resize}")
    nodes.server(lanes=2).ready()
    fleet = nodes.frontend()
    nodes.run("rollout", "start", "2", "--canary=1", "--manual", "--new-tensors")
    _, body = request(fleet, PATIENT, album([photo_of(images[0]), b"no photo"]), FORM)
    assert kinds(body) == ["exact", "bad_input"]
    wait_until(lambda: counted(nodes)[0] == 1, "the count")
    assert counted(nodes) == (1, 0)
