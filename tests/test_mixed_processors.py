"""One version gives one exact answer, though the fleet's processors round differently in int8."""

from functools import partial

import numpy as np
import pytest

import processors
from fleets import DEMO_BUNDLE, wait_until
from open_bugs import final_check, open_bug
from test_known_answers import in_int8, on, scores, server_on
from variants import constant, ending_in, node
from wrong_servers import runs, stop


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
