"""Faults of a server that only a second run of every query could hide. See PROMISES.md."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from bit_flips import flip
from fleets import frozen, wait_until
from open_bugs import final_check, open_bug
from test_known_answers import scores, server_on
from test_seals import BLACK, LIGHT
from test_self_checks import cpu_s, deploy
from variants import constant, node, run

# It is wrong for 7 alone, and no probe's brightest pixel is that dark.
WRONG_ON_SEVEN = """
    #define _GNU_SOURCE
    #include <dlfcn.h>
    float atanf(float x) { return x == 7 ? -1 : ((float (*)(float))dlsym(RTLD_NEXT, "atanf"))(x); }
    double cos(double), (*needs_libm)(double) = cos;
"""
ARC_TANGENT = [
    *LIGHT,
    node("Atan", ["light"], ["angle"]),
    node("Add", ["raw", "angle"], ["scores"]),
]
FACTOR = np.float32(1.2345678)

out_of_reach = open_bug("it takes running each query twice")


def holding_a_product() -> list:
    """Its scores come from a product, which waits in memory during a slow step."""
    steps = [*LIGHT, constant("factor", FACTOR), node("Mul", ["light", "factor"], ["held"])]
    steps += [node("Sign", ["held"], ["one"]), constant("size", [2000, 2000])]
    steps += [node("Expand", ["one", "size"], ["wide"]), node("MatMul", ["wide"] * 2, ["square"])]
    steps += [node("ReduceMax", ["square"], ["high"], keepdims=0)]
    steps += [node("Max", ["raw", "high"], ["all"]), node("Min", ["all", "held"], ["same"])]
    return [*steps, node("Neg", ["same"], ["scores"])]


@out_of_reach
def test_no_answer_leaves_with_a_bit_flipped_inside_its_inference(nodes):
    deploy(nodes, holding_a_product())
    (server := nodes.server(lanes=1)).ready()
    fleet, pid = nodes.frontend(), server.process.pid
    with ThreadPoolExecutor() as pool:
        for light in range(2, 30):
            held, before = np.float32(light * FACTOR), cpu_s(pid)
            answer = pool.submit(scores, fleet, BLACK + light)
            wait_until(lambda before=before: cpu_s(pid) > before + 0.02, "its inference")
            with frozen(pid):
                flip(pid, held.tobytes(), bit=22)
            final_check(answer.result() in (None, pytest.approx([-held] * 10)), answer.result())


@out_of_reach
def test_nor_does_one_leave_a_server_that_is_wrong_on_rare_inputs_alone(nodes):
    right = run(deploy(nodes, ARC_TANGENT) / "model.onnx", BLACK + 7)["scores"][0]
    server_on(nodes, WRONG_ON_SEVEN).ready()
    answer = scores(nodes.frontend(), BLACK + 7)
    final_check(answer in (None, pytest.approx(right, abs=1e-4)), answer)
