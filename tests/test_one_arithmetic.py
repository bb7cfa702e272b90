"""A server that was away, or that runs an earlier release, gives a version no second answer."""

import shutil
import time

import numpy as np
import pytest

import processors
from fleets import wait_until
from nodes import ANY_PORT
from open_bugs import final_check, open_bug
from test_known_answers import on, scores
from test_mixed_processors import one_answer, steep_in_the_dark
from test_optimised_once import (
    ALTERED_BY_0_6,
    FLAGS,
    IMAGES,
    deploy,
    eight_bits,
    inputs_and_flags,
    only_answer,
)
from test_upgrade import PREVIOUS, RELEASE_0_6
from wrong_servers import runs, start, stop


@pytest.fixture(autouse=True)
def kernels_whatever_their_time(monkeypatch):
    monkeypatch.setenv("TAILCUT_KERNELS", "always")


def is_loaded_by_0_6(nodes, processor) -> bool:
    old = nodes.start("server", f"--listen={ANY_PORT}", program=RELEASE_0_6, **processor)
    log = old.log.read_text
    wait_until(lambda: "cannot load" in log() or "loaded version" in log(), "its load to end")
    return "loaded version" in log()


@pytest.mark.parametrize(
    ("build", "kind"), [*ALTERED_BY_0_6, pytest.param(eight_bits, processors.AVX2, id="unaltered")]
)
def test_0_6_joins_a_version_without_known_answers_unless_it_would_alter_it(nodes, build, kind):
    processor, flags = on(nodes, kind), inputs_and_flags(build)[1]
    nodes.run("deploy", build(nodes.folder / "net.onnx"), *flags, "--no-known-answers")
    start(nodes, "new", **processor)
    assert is_loaded_by_0_6(nodes, processor) == (build is eight_bits)


@pytest.mark.parametrize("flags", [[], ["--no-known-answers"]], ids=["answers", "none"])
def test_a_version_of_0_5_keeps_its_sums_while_no_old_server_is_in_sight(nodes, flags):
    processor, path = on(nodes, processors.AVX2), eight_bits(nodes.folder / "net.onnx")
    deploying = nodes.start("deploy", path, *FLAGS, *flags, program=PREVIOUS, **processor)
    assert not deploying.process.wait(), deploying.log.read_text()
    new, frontend = start(nodes, "new", **processor), nodes.frontend()
    before = only_answer(frontend, [new], IMAGES)
    old = start(nodes, "old", program=PREVIOUS, **processor)
    assert np.array_equal(only_answer(frontend, [new, old], IMAGES), before)
    assert not is_loaded_by_0_6(nodes, processor)


@pytest.mark.parametrize("flags", [[], ["--no-known-answers"]], ids=["answers", "none"])
def test_a_server_that_missed_record_answers_is_left_out_until_it_is_back(nodes, images, flags):
    on(nodes, processors.SSE)
    nodes.run("deploy", steep_in_the_dark(nodes.folder / "fashion.onnx"), *flags)
    (link := nodes.folder / "link").symlink_to(nodes.folder / "store")
    sound, away = start(nodes, "sound"), start(nodes, "away", TAILCUT_STORE=str(link))
    frontend, dark = nodes.frontend(), images // 32
    before = one_answer(frontend, [sound, away], dark)
    link.unlink()
    link.touch()
    nodes.run("record-answers", "fashion", "--compute-as=sse")
    wait_until(lambda: sound.log.read_text().count("loaded version") == 2, "a second load")
    wait_until(lambda: scores(frontend, dark[:100]) not in (None, before), "other scores")
    after = one_answer(frontend, [sound], dark)
    ran = runs(away)
    assert one_answer(frontend, [sound], dark) == after != before
    assert runs(away) == ran

    link.unlink()
    link.symlink_to(nodes.folder / "store")
    assert one_answer(frontend, [sound, away], dark) == after


def test_a_server_that_missed_record_answers_goes_on_if_no_score_has_changed(nodes, images):
    nodes.run("deploy", steep_in_the_dark(nodes.folder / "fashion.onnx"))
    (link := nodes.folder / "link").symlink_to(nodes.folder / "store")
    sound, away = start(nodes, "sound"), start(nodes, "away", TAILCUT_STORE=str(link))
    frontend, dark = nodes.frontend(), images // 32
    before = one_answer(frontend, [sound, away], dark)
    link.unlink()
    link.touch()
    nodes.run("record-answers", "fashion")
    wait_until(lambda: sound.log.read_text().count("loaded version") == 2, "a second load")
    assert one_answer(frontend, [sound, away], dark) == before


def test_a_server_that_missed_an_undeploy_is_left_out_when_the_version_comes_back(nodes, images):
    on(nodes, processors.SSE)
    path = steep_in_the_dark(nodes.folder / "fashion.onnx")
    nodes.run("deploy", path)
    (link := nodes.folder / "link").symlink_to(nodes.folder / "store")
    sound, away = start(nodes, "sound"), start(nodes, "away", TAILCUT_STORE=str(link))
    frontend, dark = nodes.frontend(), images // 32
    before = one_answer(frontend, [sound, away], dark)
    link.unlink()
    link.touch()
    nodes.run("undeploy", "fashion", "--force")
    nodes.run("deploy", path, "--compute-as=sse")
    wait_until(lambda: sound.log.read_text().count("loaded version") == 2, "a second load")
    ran = runs(away)
    # That is longer than a server takes to offer a version again.
    until = time.monotonic() + 8
    after = wait_until(lambda: scores(frontend, dark[:100]), "an answer")
    while time.monotonic() < until:
        assert one_answer(frontend, [sound], dark) == after != before
    assert runs(away) == ran


def test_a_server_that_cannot_fetch_new_answers_gives_up_the_old_scores(nodes, images):
    on(nodes, processors.SSE)
    nodes.run("deploy", steep_in_the_dark(nodes.folder / "fashion.onnx"))
    frontend, dark = nodes.frontend(), images // 32
    stop(start(nodes, "sound", TAILCUT_CACHE=str(nodes.folder / "other")))
    # It sees the store, with the bundles as they are now.
    shutil.copytree(nodes.folder / "store/bundles", (view := nodes.folder / "view") / "bundles")
    for part in (nodes.folder / "store").iterdir():
        if part.name != "bundles":
            (view / part.name).symlink_to(part)
    blind = start(nodes, "blind", TAILCUT_STORE=str(view))
    one_answer(frontend, [blind], dark)
    nodes.run("record-answers", "fashion", "--compute-as=sse")
    blind.wait_for_log("cannot load")
    wait_until(lambda: scores(frontend, dark[:100]) is None, "a refusal")


@pytest.mark.parametrize(("build", "kind"), ALTERED_BY_0_6[:1])
def test_deploying_a_version_without_answers_again_keeps_its_scores(nodes, build, kind):
    processor, (images, flags) = on(nodes, kind), inputs_and_flags(build)
    order = "deploy", build(nodes.folder / "net.onnx"), *flags
    nodes.run(*order, "--no-known-answers", program=RELEASE_0_6)
    old, frontend = start(nodes, "old", program=RELEASE_0_6, **processor), nodes.frontend()
    before = only_answer(frontend, [old], images)
    nodes.run(*order)
    new = start(nodes, "new", **processor)
    assert np.array_equal(only_answer(frontend, [old, new], images), before)


@open_bug("servers of release 0.5 follow no precedent, and each kind has its own sums")
def test_an_upgraded_server_keeps_its_scores_among_several_kinds_of_0_5(nodes):
    images, _ = deploy(nodes, eight_bits, avx2 := on(nodes, processors.AVX2), PREVIOUS)
    old, frontend = start(nodes, "m", program=PREVIOUS, **avx2), nodes.frontend()
    before = only_answer(frontend, [old], images)
    other = start(nodes, "other", program=PREVIOUS, **on(nodes, processors.SSE))
    stop(old)
    new = start(nodes, "m", **avx2)
    stop(other)
    final_check(np.array_equal(only_answer(frontend, [new], images), before), "other scores")
