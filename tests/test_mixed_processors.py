"""One version gives one exact answer, though the fleet's processors round differently in int8."""

import shutil
import signal
from functools import partial

import numpy as np
import pytest

import processors
from fleets import DEMO_BUNDLE, wait_until
from open_bugs import final_check, open_bug
from test_known_answers import in_int8, on, scores, server_on
from test_models import is_ready
from test_upgrade import RELEASE_0_4
from variants import constant, ending_in, node
from wrong_servers import kill, runs, stop, wait_for_links


def distinct_answers(frontend, images) -> int:
    return len({np.float32(scores(frontend, images[:100])).tobytes() for _ in range(10)})


def mixed_fleet(nodes, images):
    nodes.run("deploy", in_int8(nodes.folder / "fashion.onnx", images))
    common = [server_on(nodes, processors.SSE) for _ in range(2)]
    rare = server_on(nodes, processors.AVX2, "--name=rare")
    assert all(server.ready() for server in [*common, rare])
    wait_for_links(frontend := nodes.frontend(), 3)
    return common, rare, frontend


def test_only_the_commonest_kind_serves_a_model_in_int8_even_while_it_is_lost(nodes, images):
    common, rare, frontend = mixed_fleet(nodes, images)
    assert (first := scores(frontend, images[:1])) and distinct_answers(frontend, images) == 1

    for server in common:
        server.process.kill()
    wait_until(lambda: "servers 1" in nodes.run("status").stdout, "their leases to end")
    both = [frontend, nodes.frontend()]
    wait_for_links(both[1], 1)
    assert not any(scores(it, images[:1]) for it in both * 5)

    server_on(nodes, processors.SSE)
    for it in both:
        assert wait_until(lambda it=it: scores(it, images[:1]), "its kind to serve") == first
    assert runs(rare) == 0


def test_status_says_why_the_other_kind_is_idle(nodes, images):
    common, _, _ = mixed_fleet(nodes, images)

    def complaint():
        return nodes.run("status", "--check", check=False).stderr

    wait_until(lambda: not complaint(), "the check to pass")
    for server in common:
        server.process.kill()
    wait_until(lambda: "rare would give other scores" in complaint(), "the cause")


def test_nor_does_a_restart_of_most_of_its_servers_change_the_kind(nodes, images):
    common, _, frontend = mixed_fleet(nodes, images)
    for kind in [processors.SSE, processors.AVX2]:
        server_on(nodes, kind).ready()
    wait_for_links(frontend, 5)
    first = scores(frontend, images[:100])
    stop(*common)
    wait_for_links(frontend, 3)
    assert first and all(scores(it, images[:100]) == first for it in [frontend, nodes.frontend()])


@pytest.mark.parametrize("order", ["drain", "add"])
def test_an_operator_can_move_it_to_another_kind(nodes, images, order):
    common, rare, frontend = mixed_fleet(nodes, images)
    for server in common:
        server.process.send_signal(signal.SIGTERM if order == "drain" else signal.SIGKILL)
    if order == "add":
        for _ in range(2):
            server_on(nodes, processors.AVX2)
    wait_until(lambda: scores(frontend, images[:100]) and runs(rare), "the other kind to serve")


def test_so_does_placing_it_there(nodes, images):
    _, rare, frontend = mixed_fleet(nodes, images)
    assert scores(frontend, images[:1])
    nodes.run("configure", "fashion", "--place-on=rare")
    wait_until(lambda: scores(frontend, images[:1]) and runs(rare), "the other kind to serve")


def test_so_does_starting_the_fleet_again_with_only_that_kind(nodes, images):
    common, rare, frontend = mixed_fleet(nodes, images)
    stored = nodes.folder / "store/suspects/processors"
    wait_until(stored.exists, "the choice to be stored")
    kill(frontend)
    stop(*common, rare)
    server_on(nodes, processors.AVX2).ready()
    frontend = nodes.frontend()
    wait_until(lambda: '"has_avx2":true' in stored.read_text(), "another choice")
    wait_until(lambda: scores(frontend, images[:1]), "the other kind to serve")


def test_servers_that_crash_and_return_under_new_names_do_not_count_twice(nodes, images):
    _, rare, frontend = mixed_fleet(nodes, images)
    first = scores(frontend, images[:100])
    for _ in range(2):
        rare.process.kill()
        (rare := server_on(nodes, processors.AVX2)).ready()
        wait_until(lambda it=rare: is_ready(it.ready()["metrics"]), "the frontend to reach it")
    assert first and scores(frontend, images[:100]) == first


def scores_around_a_move(nodes, model, images, *kinds) -> list:
    """The model is deployed from the first kind."""
    assert not nodes.start("deploy", model, **on(nodes, kinds[0])).process.wait()
    (old := server_on(nodes, kinds[0])).ready()
    first = wait_until(partial(scores, frontend := nodes.frontend(), images[:100]), "answers")
    stop(old)
    server_on(nodes, kinds[1]).ready()
    return [first, wait_until(lambda: scores(frontend, images[:100]), "answers")]


def test_a_move_to_a_processor_that_saturates_changes_no_score(nodes, images):
    model = in_int8(nodes.folder / "fashion.onnx", images)
    before, after = scores_around_a_move(nodes, model, images, processors.SSE, processors.AVX2)
    assert before == after


@pytest.mark.parametrize("first", ["saturates", "does not", "release 0.4", "no answers"])
def test_nor_does_deploying_it_again_from_another_kind(nodes, images, first):
    def deploy(kind: str, *flags, **program):
        assert not nodes.start("deploy", model, *flags, **on(nodes, kind), **program).process.wait()

    def new_servers_scores() -> list:
        (server := server_on(nodes, processors.AVX2)).ready()
        given = wait_until(partial(scores, nodes.frontend(), images[:100]), "answers")
        stop(server)
        return given

    model = in_int8(nodes.folder / "fashion.onnx", images)
    kinds = [processors.AVX2, processors.SSE][:: -1 if first == "does not" else 1]
    if first == "release 0.4":
        deploy(kinds[0], program=RELEASE_0_4)
    else:
        deploy(kinds[0], *["--no-known-answers"] * (first == "no answers"))
    before, [model] = new_servers_scores(), nodes.folder.glob("store/bundles/*")
    model = shutil.copytree(model, nodes.folder / "again")
    deploy(kinds[1])
    assert new_servers_scores() == before


@open_bug("the runtime cannot be made to saturate")
def test_nor_does_a_move_from_one(nodes, images):
    model = in_int8(nodes.folder / "fashion.onnx", images)
    before, after = scores_around_a_move(nodes, model, images, processors.AVX2, processors.SSE)
    final_check(np.allclose(before, after, 0, 1e-4), before)


@open_bug("the last bit of a float can become a whole step")
def test_nor_does_a_move_of_a_model_that_rounds_its_floats(nodes, images):
    steps = [constant("gain", np.float32(1e3)), node("Mul", ["raw", "gain"], ["angle"])]
    steps += [node("Sin", ["angle"], ["wave"]), constant("step", np.float32(1 / 255))]
    steps += [node("QuantizeLinear", ["wave", "step"], ["bytes"])]
    steps += [node("DequantizeLinear", ["bytes", "step"], ["scores"])]
    model = ending_in(nodes.folder / "fashion.onnx", steps, ["scores"])
    before, after = scores_around_a_move(nodes, model, images, processors.SSE, processors.AVX2)
    final_check(np.allclose(before, after, 0, 1e-4), before)


@pytest.mark.parametrize("is_int8", [False, True], ids=["floats", "int8 with a tolerance"])
def test_every_kind_serves_where_they_agree_or_may_differ(nodes, images, is_int8):
    nodes.run("deploy", in_int8(nodes.folder / "fashion.onnx", images) if is_int8 else DEMO_BUNDLE)
    flags = ["--lanes=2"] + ["--tolerance=0.5"] * is_int8
    kinds = [processors.SSE, processors.SSE, processors.AVX2]
    servers = [server_on(nodes, kind, *flags) for kind in kinds]
    assert all(server.ready() for server in servers)
    frontend = nodes.frontend()
    wait_until(lambda: scores(frontend, images[:100]) and all(map(runs, servers)), "all to serve")
