"""With no known answers, a server answers only once another machine has given its outputs too."""

import signal

import pytest

from fleets import frozen, wait_until
from monitoring import is_ready
from open_bugs import final_check, open_bug
from test_known_answers import on, scores
from test_upgrade import OLDEST, PREVIOUS
from variants import constant, ending_in, node, run
from wrong_servers import fences, runs, start, status, stop

# Every process has this fault, and tailcut's own test model does not show it.
WRONG_ARC_TANGENT = "float atanf(float x) { return -1; }"
WITH_AN_ANGLE = [constant("first", [0]), node("Gather", ["raw", "first"], ["one"], axis=1)]
WITH_AN_ANGLE += [node("Atan", ["one"], ["angle"])]
WITH_AN_ANGLE += [node("Add", ["raw", "angle"], ["scores"])]
DIFFERS = "its outputs differ from those on"


@pytest.fixture
def right(nodes, images):
    """The scores of the first image, in a version that release 0.3 has deployed."""
    model = ending_in(nodes.folder / "fashion.onnx", WITH_AN_ANGLE, ["scores"])
    nodes.run("deploy", model, program=OLDEST)
    return pytest.approx(run(model, images[:1])["scores"][0], abs=1e-4)


def start_wrong(nodes):
    return start(nodes, "wrong", **on(nodes, WRONG_ARC_TANGENT))


def assert_only_right_answers(frontend, servers, images, right):
    enough = [runs(it) + 20 for it in servers]

    def have_all_run() -> bool:
        assert scores(frontend, images[:1]) in (None, right)
        return all(runs(it) >= count for it, count in zip(servers, enough, strict=True))

    wait_until(have_all_run, "every sound server to answer")


def test_a_wrong_machine_that_joins_answers_nothing_even_when_left_alone(nodes, images, right):
    sound, wrong = [start(nodes, it) for it in ["one", "two"]], start_wrong(nodes)
    assert_only_right_answers(frontend := nodes.frontend(deadline_ms=300), sound, images, right)
    assert runs(wrong) == 0
    wait_until(lambda: DIFFERS in " ".join(status(nodes)["warnings"]), "a warning")
    stop(*sound)
    assert not any(scores(frontend, images[:1]) for _ in range(5))


def test_a_wrong_first_machine_shuts_out_no_sound_ones(nodes, images, right):
    wrong, sound = start_wrong(nodes), [start(nodes, it) for it in ["one", "two"]]
    wrong.wait_for_log(DIFFERS)
    assert_only_right_answers(nodes.frontend(), sound, images, right)
    assert runs(wrong) == 0 and not fences(nodes)


def test_a_sound_machine_serves_alone_after_a_wrong_one_has_left(nodes, images, right):
    wrong, sound = start_wrong(nodes), start(nodes, "sound")
    stop(wrong)
    assert_only_right_answers(nodes.frontend(), [sound], images, right)


def test_the_first_machine_to_be_upgraded_waits_for_the_second(nodes, images, right):
    old = [start(nodes, it, program=PREVIOUS) for it in ["one", "two"]]
    wrong = start_wrong(nodes)
    assert_only_right_answers(frontend := nodes.frontend(), old, images, right)
    new = []
    for machine, leaving in zip(["one", "two"], old, strict=True):
        new.append(start(nodes, machine))
        stop(leaving)
    assert_only_right_answers(frontend, new, images, right)
    assert runs(wrong) == 0


def test_a_rolling_update_gets_past_a_machine_that_waits_but_not_one_that_differs(nodes, right):
    start(nodes, "old", program=PREVIOUS)
    first = start(nodes, "first").ready()["metrics"]
    wait_until(lambda: is_ready(first, "/ready"), "the first to be ready")
    (wrong := start_wrong(nodes)).wait_for_log(DIFFERS)
    assert not is_ready(wrong.ready()["metrics"], "/ready")


def test_a_store_that_lost_the_outputs_gets_them_back(nodes, images, right):
    one, two = (start(nodes, it) for it in ["one", "two"])
    [stored] = nodes.folder.glob("store/reports/*witnesses*")
    two.process.send_signal(signal.SIGKILL)
    stored.unlink()
    assert_only_right_answers(nodes.frontend(), [one, start(nodes, "three")], images, right)


def test_known_answers_settle_a_tie(nodes, images, right):
    wrong, sound = start_wrong(nodes), start(nodes, "sound")
    wrong.wait_for_log(DIFFERS)
    assert not scores(frontend := nodes.frontend(deadline_ms=300), images[:1])
    nodes.run("record-answers")
    assert_only_right_answers(frontend, [sound], images, right)
    wait_until(lambda: DIFFERS not in " ".join(status(nodes)["warnings"]), "no warning")


@open_bug("a server of release 0.5 confirms nothing")
def test_two_machines_serve_a_version_with_no_answers_throughout_the_upgrade(nodes, images, right):
    second, frontend = start(nodes, "two", program=PREVIOUS), nodes.frontend(deadline_ms=1000)
    start(nodes, "one")
    wait_until(lambda: scores(frontend, images[:1]) == right, "an answer")
    # It stays listed, as it does for a while after it is killed.
    with frozen(second.process.pid):
        answer = scores(frontend, images[:1])
    final_check(answer == right, answer)
