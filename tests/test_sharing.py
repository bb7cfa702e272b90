"""A job that is short of time runs on several lanes, and gives the bits that one lane gives."""

import contextlib
import itertools
import os
import platform
import time

import numpy as np
import pytest
from tritonclient.utils import InferenceServerException

from clients import Triton
from fleets import wait_until
from monitoring import metric
from test_kernels import ON_KERNELS, Network, residual, residual_in_int8, run_directly

pytestmark = pytest.mark.skipif(
    platform.machine() != "x86_64" or len(os.sched_getaffinity(0)) < 2,
    reason="it takes the kernels and two cores",
)


@pytest.mark.parametrize("build", [residual, residual_in_int8])
def test_a_job_on_two_lanes_gives_the_runtimes_bits(nodes, build):
    nodes.environment["TAILCUT_KERNELS"] = "always"
    net = Network(320, 320)
    path = net.save(nodes.folder / "net.onnx", build(net))
    nodes.run("deploy", path)
    server = nodes.server(lanes=2)
    metrics, fleet = server.ready()["metrics"], nodes.frontend()
    assert ON_KERNELS in server.log.read_text()
    images = np.float32(net.random.normal(0, 1, [3, *net.shape]))
    turns = itertools.cycle(zip(images, run_directly(path, images), strict=True))
    # Some deadline among these is short enough for a second lane and long enough for an answer.
    deadlines = itertools.cycle([0.6, 0.8, 1.0, 1.2, 1.5])
    shared_answers = []

    def shared() -> float:
        return metric(metrics, "tailcut_server_shared_jobs_total")

    def has_shared_enough() -> bool:
        image, expected = next(turns)
        began = time.monotonic()
        assert np.array_equal(client.infer(image[None], model="net").scores[0], expected)
        timeout_us, before = int(1e6 * (time.monotonic() - began) * next(deadlines)), shared()
        with contextlib.suppress(InferenceServerException):
            scores = client.infer(image[None], model="net", timeout=timeout_us).scores[0]
            assert np.array_equal(scores, expected)
            shared_answers.append(shared() > before)
        return sum(shared_answers) >= 3

    with Triton(fleet, "grpc") as client:
        for image in images:
            client.infer(image[None], model="net")
        assert shared() == 0, "a job with time to spare has one lane"
        wait_until(has_shared_enough, "three answers from two lanes")
