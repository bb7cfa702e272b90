"""Backends whose answers cannot each be compared: the model is random, or slow on the CPU."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from backends.stand_in import StandIn
from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE, wait_until
from test_self_checks import A_FEW_CHECKS_S, deploy, is_in, start_behind, status
from test_wrong_backends import OffOnQueries, count_wrong, other_version, scores_for
from variants import PAST_A_SLOW_PROBATION, SLOW, UNIT_VECTOR, constant, node, run, widened

NOISY = [node("RandomNormalLike", ["raw"], ["noise"], scale=0.1)]
NOISY += [node("Add", ["raw", "noise"], ["scores"])]
DROPPING = [node("RandomUniformLike", ["raw"], ["luck"]), constant("ratio", np.float32(0.1))]
DROPPING += [node("Less", ["luck", "ratio"], ["is_dropped"])]
DROPPING += [node("Where", ["is_dropped", "ratio", "raw"], ["scores"])]
SAMPLING = [node("Multinomial", ["raw"], ["scores"], dtype=7)]
TRAINING = [*widened("raw", "wide", 5000), constant("ratio", np.float32(0.5)), constant("on", True)]
WIDE_DROPOUT = [*TRAINING, node("Dropout", ["wide", "ratio", "on"], ["scores"])]
HIDDEN_DROPOUT = [*TRAINING, node("Dropout", ["wide", "ratio", "on"], ["kept"])]
HIDDEN_DROPOUT += [node("ReduceMean", ["kept"], ["noise"]), node("Add", ["raw", "noise"], ["sum"])]
HIDDEN_DROPOUT += [node("Softmax", ["sum"], ["scores"])]
TRUSTED = "--trust-draws=fashion"


def is_taken(server) -> bool:
    """Whether it offers the version, or has found its backend wrong."""
    ready = server.log.with_suffix(".out")
    wait_until(
        lambda: ready.read_text() or "does not answer" in server.log.read_text(), "a verdict"
    )
    return "does not answer" not in server.log.read_text()


@pytest.mark.parametrize("ending", [NOISY, DROPPING, SAMPLING], ids=["noise", "dropout", "a label"])
def test_a_random_model_is_served_by_a_sound_backend(nodes, images, ending):
    assert is_taken(
        nodes.server(*nodes.enter_context(StandIn(deploy(nodes, ending))).flags, TRUSTED)
    )
    assert request(nodes.frontend(), INFER, json_request(images[:8]))[0] == 200


@pytest.mark.parametrize("ending", [WIDE_DROPOUT, HIDDEN_DROPOUT], ids=["last", "hidden"])
def test_a_dropout_layer_that_is_left_on_is_served_by_a_sound_backend(nodes, ending):
    assert is_taken(
        nodes.server(*nodes.enter_context(StandIn(deploy(nodes, ending))).flags, TRUSTED)
    )


@pytest.mark.parametrize(
    "ending", [NOISY, DROPPING, HIDDEN_DROPOUT], ids=["noise", "dropout", "a dropout layer"]
)
def test_a_random_model_hides_no_other_weights(nodes, ending):
    deploy(nodes, ending)
    assert not is_taken(
        nodes.server(*nodes.enter_context(other_version(nodes, ending)).flags, TRUSTED)
    )


def noisy_if_black() -> list:
    """No probe is black."""
    dark = [node("Cast", ["image"], ["pixels"], to=1), constant("half", np.float32(0.5))]
    dark += [node("ReduceMax", ["pixels"], ["light"], keepdims=0)]
    dark += [node("Less", ["light", "half"], ["is_black"])]
    dark += [node("RandomNormalLike", ["raw"], ["noise"])]
    return [*dark, node("Where", ["is_black", "noise", "raw"], ["scores"])]


def test_a_model_that_seldom_draws_is_compared_on_queries(nodes, images):
    bundle = deploy(nodes, noisy_if_black())
    [server] = start_behind(nodes, [OffOnQueries(bundle, images[10:20], np.negative)])
    fleet = nodes.frontend()
    assert len({tuple(scores_for(fleet, 0 * images[0])) for _ in range(5)}) == 5
    assert "is off" not in server.log.read_text()
    assert count_wrong(fleet, bundle, images[:20]) == 0


def test_a_random_model_hides_no_error_that_is_smaller_than_its_noise(nodes, images):
    nudged = []

    class Nudged(StandIn):
        def scores(self, name, inputs):
            nudged.append(name)
            return super().scores(name, inputs) + np.float32(0.003)

    start_behind(nodes, [Nudged(deploy(nodes, NOISY))])
    fleet, [right] = nodes.frontend(), run(DEMO_BUNDLE / "model.onnx", images[:400]).values()
    assert abs(np.mean([scores_for(fleet, image) for image in images[:400]] - right)) < 0.01
    # That mean has a deviation of 0.0016, so it cannot show that none of them was the backend's.
    assert not nudged


def test_a_dropout_layer_hides_no_error_in_a_few_values(nodes, images):
    class OffInOne(StandIn):
        def scores(self, name, inputs):
            scores = super().scores(name, inputs)
            scores[:, 0] = 1e6
            return scores

    [server] = start_behind(nodes, [OffInOne(deploy(nodes, WIDE_DROPOUT))])
    assert scores_for(nodes.frontend(), images[0])[0] < 1e6
    assert "`--trust-draws fashion`" in server.log.read_text()


def test_a_slow_model_that_changes_inside_a_running_backend_gives_no_wrong_answer(nodes, images):
    bundle = deploy(nodes, SLOW)
    start_behind(nodes, [backend := OffOnQueries(bundle, images, np.positive)])
    fleet = nodes.frontend()
    # A machine that pauses could start another probation, so it has a few tries.
    for image in images[-3:, None]:
        for _ in range(PAST_A_SLOW_PROBATION):
            wait_until(lambda: scores_for(fleet, images[0]) is not None, "an answer")
        backend.change = np.negative
        assert count_wrong(fleet, bundle, image) == 0
        backend.change = np.positive


@pytest.mark.parametrize("ending", [SLOW, UNIT_VECTOR], ids=["slow", "cheap"])
def test_a_backend_that_was_given_other_weights_once_serves_as_soon_as_it_is_mended(
    nodes, images, ending
):
    [server] = start_behind(nodes, [backend := StandIn(deploy(nodes, ending))])
    fleet, other = nodes.frontend(), nodes.enter_context(other_version(nodes, ending))
    for image in images[:PAST_A_SLOW_PROBATION]:
        wait_until(lambda it=image: scores_for(fleet, it) is not None, "an answer")
    right, backend.sessions = backend.sessions, other.sessions
    wait_until(lambda: request(fleet, INFER, json_request(images[:64]))[0] != 200, "a refusal")
    wait_until(lambda: "may have given wrong answers" in status(nodes)[1], "a verdict")
    assert "right at times" not in status(nodes)[1]
    backend.sessions = right
    server.wait_for_log("serves again")
    time.sleep(A_FEW_CHECKS_S)
    assert server.log.read_text().count("out of service") == 1


def test_one_wrong_answer_ends_sampling(nodes, images):
    bundle = deploy(nodes, SLOW)
    backend = nodes.enter_context(OffOnQueries(bundle, images[1:3], np.negative))
    nodes.server(*backend.flags, "--backend-sampling").ready()
    fleet = nodes.frontend()
    assert count_wrong(fleet, bundle, images[1:2]) == 0
    for _ in range(PAST_A_SLOW_PROBATION):
        wait_until(lambda: scores_for(fleet, images[0]) is not None, "an answer")
    assert count_wrong(fleet, bundle, images[2:3]) == 0


def test_nothing_is_rebuilt_from_a_parity_model_that_is_right_only_on_its_probes(nodes, images):
    class Backend(StandIn):
        def scores(self, name, inputs):
            key = b"".join(it.tobytes() for it in inputs.values())
            if not has_loaded:
                probes.add(key)
            elif is_in(inputs, late):
                time.sleep(1)
            elif name == "parity" and key not in probes:
                return -super().scores(name, inputs)
            return super().scores(name, inputs)

    def rebuilt():
        with ThreadPoolExecutor(4) as pool:
            group = [json_request(it[None]) for it in [late, *images[-3:]]]
            code, body = list(pool.map(lambda it: request(fleet, INFER, it), group))[0]
        return code == 200 and body["parameters"]["kind"] == "reconstructed" and body

    probes, has_loaded, late, agreed = set(), False, images[0], 0
    nodes.run("deploy", DEMO_BUNDLE)
    has_loaded = start_behind(nodes, [Backend(DEMO_BUNDLE) for _ in range(5)])
    fleet = nodes.frontend(policy="parm", deadline_ms=2000)
    for late in images[:10]:
        [right] = run(DEMO_BUNDLE / "model.onnx", late[None]).values()
        agreed += np.argmax(wait_until(rebuilt, "one")["outputs"][0]["data"]) == right.argmax()
    assert agreed > 5
