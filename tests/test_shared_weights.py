"""Lanes share one copy of a large model, and its checks keep their promises and cost little."""

import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from bit_flips import flip
from clients import INFER, json_request, request
from fleets import wait_until
from test_self_checks import A_FEW_CHECKS_S, deploy
from variants import constant, node, run

BIAS = np.random.default_rng(1).uniform(1, 2, 10).astype(np.float32)


@pytest.fixture
def model(nodes):
    """It has no branch, and takes tens of milliseconds and megabytes of working space."""
    shapes = {"up": (10, 1000), "rows": (1000, 1), "square": (1000, 1000), "down": (1000, 10)}
    random = np.random.default_rng(0).standard_normal
    ending = [constant(name, random(shape, np.float32) / 30) for name, shape in shapes.items()]
    ending += [
        node("MatMul", ["raw", "up"], ["row"]),
        node("Add", ["row", "rows"], ["wide"]),
        node("MatMul", ["wide", "square"], ["big"]),
        constant("first_axis", [0]),
        node("ReduceMax", ["big", "first_axis"], ["most"]),
        constant("last_bias", BIAS),
        node("Gemm", ["most", "down", "last_bias"], ["scores"]),
    ]
    return deploy(nodes, ending) / "model.onnx"


def test_no_lane_of_a_busy_server_answers_from_damaged_weights(nodes, model, images):
    (server := nodes.server(lanes=4)).ready()
    fleet, answers, is_over = nodes.frontend(), [], False

    def keep_asking(index: int):
        while not is_over:
            code, body = request(fleet, INFER, json_request(images[index, None]))
            if code == 200:
                answers.append((index, body["outputs"][0]["data"]))

    with ThreadPoolExecutor(6) as pool:
        clients = [pool.submit(keep_asking, index) for index in range(6)]
        try:
            wait_until(lambda: len(answers) > 30, "answers")
            assert flip(server.process.pid, BIAS.tobytes(), bit=22)
            server.wait_for_log("serves again")
            enough = len(answers) + 30
            wait_until(lambda: len(answers) > enough, "answers from the new copy")
        finally:
            is_over = True
    assert [client.exception() for client in clients] == [None] * 6
    right = [run(model, images[index, None])["scores"][0] for index in range(6)]
    assert max(abs(scores - right[index]).max() for index, scores in answers) < 1e-4
    assert len(re.findall("is out of service", server.log.read_text())) == 1


def test_an_idle_server_runs_no_probes_of_a_slow_model_and_gives_no_wrong_answer(
    nodes, model, images
):
    (server := nodes.server(lanes=4)).ready()
    fleet = nodes.frontend()
    assert flip(server.process.pid, BIAS.tobytes(), bit=22)
    time.sleep(A_FEW_CHECKS_S)
    assert "out of service" not in server.log.read_text()
    code, body = request(fleet, INFER, json_request(images[:1]))
    right = run(model, images[:1])["scores"][0]
    assert code != 200 or body["outputs"][0]["data"] == pytest.approx(right, abs=1e-4)
    server.wait_for_log("out of service")


def test_the_first_job_after_a_rest_brings_the_probes_back(nodes, model, images):
    def is_found_by_a_probe() -> bool:
        (server := nodes.server(lanes=4)).ready()
        fleet = nodes.frontend()
        time.sleep(A_FEW_CHECKS_S)
        assert request(fleet, INFER, json_request(images[:1]))[0] == 200
        server.process.send_signal(signal.SIGSTOP)
        assert flip(server.process.pid, BIAS.tobytes(), bit=22)
        server.process.send_signal(signal.SIGCONT)
        time.sleep(A_FEW_CHECKS_S + 1)
        server.process.terminate()
        return "its output for a known input is off" in server.log.read_text()

    # The check may come between the job and the flip, and only then is there another try.
    assert any(is_found_by_a_probe() for _ in range(3))
