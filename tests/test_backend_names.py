"""A name in a backend may stand for several of its versions, and serve several of ours."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from backends.stand_in import StandIn
from fleets import DEMO_BUNDLE, wait_until
from test_self_checks import deploy, is_in, start_behind
from test_wrong_backends import scores_for
from variants import UNIT_VECTOR, ending_in, node

MIXED = [node("ReduceMax", ["raw"], ["most"]), node("Sub", ["raw", "most"], ["scores"])]


def test_an_answer_from_another_of_the_backends_versions_waits_for_the_probes(nodes, images):
    class FallingBack(StandIn):
        """The query finds an older version, which is right on it and wrong on every probe."""

        version = "2"

        def scores(self, name, inputs):
            is_query = is_in(inputs, images[0])
            self.version = "1" if is_query else self.version
            return super().scores(name, inputs) + (self.version == "1" and not is_query)

        def respond(self, name, request):
            return super().respond(name, request) | {"model_version": self.version}

    nodes.run("deploy", DEMO_BUNDLE)
    [server] = start_behind(nodes, [FallingBack(DEMO_BUNDLE)])
    fleet = nodes.frontend()
    wait_until(lambda: scores_for(fleet, images[1]) is not None, "an answer")
    assert scores_for(fleet, images[0]) is None
    server.wait_for_log("out of service")


def test_another_version_with_the_same_weights_costs_no_answer(nodes, images):
    class Renumbered(StandIn):
        version = "1"

        def respond(self, name, request):
            return super().respond(name, request) | {"model_version": self.version}

    nodes.run("deploy", DEMO_BUNDLE)
    [server] = start_behind(nodes, [backend := Renumbered(DEMO_BUNDLE)])
    fleet = nodes.frontend()
    wait_until(lambda: scores_for(fleet, images[0]) is not None, "an answer")
    for backend.version in "2", "1":
        assert scores_for(fleet, images[1]) is not None
    assert "out of service" not in server.log.read_text()


@pytest.mark.parametrize("ending", [MIXED, UNIT_VECTOR], ids=["the same file", "another"])
def test_versions_that_share_a_name_give_the_backend_nothing_to_batch(nodes, images, ending):
    class Watchful(StandIn):
        inside, overlaps = threading.Lock(), 0

        def scores(self, name, inputs) -> np.ndarray:
            self.overlaps += self.inside.locked()
            with self.inside:
                time.sleep(0.02)
                return super().scores(name, inputs)

    start_behind(nodes, [backend := Watchful(deploy(nodes, MIXED))])
    fleet = nodes.frontend()
    nodes.run("deploy", ending_in(nodes.folder / "fashion.onnx", ending, ["scores"]), "--version=2")
    with ThreadPoolExecutor(1) as pool:
        rollout = pool.submit(
            nodes.run, "rollout", "start", "2", "--hold-s=0", "--new-tensors", check=False
        )
        while not rollout.done():
            scores_for(fleet, images[0])
    assert backend.overlaps == 0
    said = rollout.result().stdout + rollout.result().stderr
    assert ("rolled out" if ending is MIXED else "does not answer as version 2") in said
