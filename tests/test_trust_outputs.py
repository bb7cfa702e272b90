"""An embedding or a bare label is guarded as class scores are."""

import json

import numpy as np
import pytest

from backends.stand_in import StandIn
from clients import INFER, json_request, request
from fleets import wait_until
from variants import UNIT_VECTOR, constant, ending_in, node


def deploy(nodes, ending: list):
    nodes.run("deploy", ending_in(nodes.folder / "fashion.onnx", ending, ["scores"]))
    [bundle] = nodes.folder.glob("store/bundles/*")
    return bundle


def start_behind(nodes, backends: list[StandIn]):
    servers = [
        nodes.server(*nodes.enter_context(backend).flags, f"--name=s{i}", f"--rack=r{i}")
        for i, backend in enumerate(backends)
    ]
    assert all(server.ready() for server in servers)


def in_service(nodes) -> int:
    return json.loads(nodes.run("status", "--json").stdout)["models"][0]["loaded_on"]["1"]


def test_nan_in_an_embedding_is_an_error(nodes, images):
    over_brightness = [
        node("Cast", ["image"], ["pixels"], to=1),
        node("Flatten", ["pixels"], ["row"]),
        constant("along", [1]),
        node("ReduceL2", ["row", "along"], ["brightness"]),
        node("Div", ["raw", "brightness"], ["scores"]),
    ]
    deploy(nodes, over_brightness)
    nodes.server().ready()
    fleet = nodes.frontend()
    assert request(fleet, INFER, json_request(images[:1]))[0] == 200
    status, body = request(fleet, INFER, json_request(0 * images[:1]))
    assert (status, body.get("reason")) == (422, "model_failed")


@pytest.mark.parametrize("flaw", [lambda it: it * np.nan, lambda it: it[:, :5]], ids=["nan", "cut"])
def test_a_backend_that_spoils_embeddings_withdraws(nodes, flaw):
    class Sick(StandIn):
        active = False

        def scores(self, name, inputs):
            scores = super().scores(name, inputs)
            return flaw(scores) if self.active else scores

    start_behind(nodes, [sick := Sick(deploy(nodes, UNIT_VECTOR))])
    sick.active = True
    wait_until(lambda: in_service(nodes) == 0, "the server to withdraw")
