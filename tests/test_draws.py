"""Models that draw random numbers in ways that no probe and no fresh copy repeats."""

import numpy as np
import onnx
import pytest

from bit_flips import flip
from clients import INFER, json_request, request
from test_seals import BLACK, assert_no_false_alarm, deploy_at_opset_20, exploring
from test_self_checks import deploy, start_behind
from test_uncompared import TRAINING, TRUSTED, noisy_if_black
from test_wrong_backends import PAST_PROBATION, OffOnQueries, scores_for
from variants import SLOW, constant, node


def test_a_dropout_that_a_draw_switches_on_is_no_damage(nodes, images):
    steps = [exploring()[0], constant("half", np.float32(0.5))]
    steps += [node("Squeeze", ["light"], ["lot"]), node("Less", ["lot", "half"], ["trains"])]
    steps += [node("Dropout", ["raw", "half", "trains"], ["scores"], seed=1)]
    deploy_at_opset_20(nodes, steps)
    assert_no_false_alarm(nodes, images)


def test_nor_are_two_draws_by_one_function(nodes, images):
    opsets = [onnx.helper.make_opsetid("", 20)]
    body = [node("RandomUniformLike", ["x"], ["y"], high=15.0, seed=54321.0)]
    draw = onnx.helper.make_function("own", "Draw", ["x"], ["y"], body, opsets)
    steps = [constant("one", np.float32([1])), node("Draw", ["one"], ["light"], domain="own")]
    steps += exploring(node("Draw", ["raw"], ["dark"], domain="own"))[1:]
    deploy_at_opset_20(nodes, steps, onnx.helper.make_opsetid("own", 1), functions=[draw])
    assert_no_false_alarm(nodes, images)


def test_nor_is_a_draw_whose_size_another_decides_on(nodes, images):
    steps = [exploring()[0], constant("least", np.float32(0.2))]
    steps += [node("Less", ["light", "least"], ["kept"])]
    steps += [node("Compress", ["raw", "kept"], ["few"], axis=1)]
    steps += [node("RandomNormalLike", ["few"], ["noise"]), node("ReduceSum", ["noise"], ["sum"])]
    deploy_at_opset_20(nodes, [*steps, node("Add", ["raw", "sum"], ["scores"])])
    assert_no_false_alarm(nodes, images)


def off_on_black(nodes) -> OffOnQueries:
    return OffOnQueries(deploy(nodes, noisy_if_black()), BLACK, lambda scores: scores + 1000)


def test_a_backend_is_not_believed_on_an_input_that_its_model_draws_for(nodes):
    [server] = start_behind(nodes, [off_on_black(nodes)])
    fleet = nodes.frontend()
    assert all(scores_for(fleet, BLACK[0]).max() < 100 for _ in range(PAST_PROBATION))
    assert "`--trust-draws`" in server.log.read_text()
    assert "out of service" not in server.log.read_text()


def test_unless_its_draws_are_trusted(nodes):
    nodes.server(*nodes.enter_context(off_on_black(nodes)).flags, TRUSTED).ready()
    assert scores_for(nodes.frontend(), BLACK[0]).min() > 100


def test_no_answer_leaves_with_a_fault_in_a_random_operators_own_attribute(nodes):
    mean = np.float32(1234.567)
    deploy(nodes, [node("RandomNormalLike", ["raw"], ["scores"], mean=float(mean))])
    (server := nodes.server(lanes=1)).ready()
    if not flip(server.process.pid, mean.tobytes(), bit=22):
        pytest.fail("the attribute was not found")
    code, body = request(nodes.frontend(), INFER, json_request(BLACK))
    assert code != 200 or body["outputs"][0]["data"][0] == pytest.approx(mean, abs=100)


@pytest.mark.parametrize("seed", [None, 7], ids=["unseeded", "seeded"])
@pytest.mark.parametrize("operator", ["RandomNormalLike", "Dropout"])
def test_workers_do_not_repeat_each_others_draws(nodes, images, operator, seed):
    if operator == "Dropout":
        draw = node(operator, ["broad", "ratio", "on"], ["scores"], seed=seed)
    else:
        draw = node(operator, ["broad"], ["scores"], seed=seed and float(seed))
    slowly = [*SLOW[:-1], node("Min", ["raw", "high"], ["late"])]
    widen, _, *settings = TRAINING
    deploy(nodes, [*slowly, widen, node("MatMul", ["late", "widen"], ["broad"]), *settings, draw])
    nodes.server(lanes=4).ready()
    code, body = request(nodes.frontend(), INFER, json_request(images[[0] * 32]))
    assert code == 200
    assert len(np.unique(np.reshape(body["outputs"][0]["data"], (32, -1)), axis=0)) == 32
