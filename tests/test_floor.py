"""A bundle whose reconstructions are no better than guesses serves exact answers only."""

import json

import pytest
from PIL import Image

from clients import Triton
from fleets import DEMO_BUNDLE
from freezing import SLOW_MODEL, while_freezing
from monitoring import metric
from test_outputs import tailcut


@pytest.fixture(scope="module")
def useless(tmp_path_factory, images):
    """A bundle whose parity model has had one step of training, and what `train` said of it."""
    data, bundle = tmp_path_factory.mktemp("photos"), tmp_path_factory.mktemp("out") / "bundle"
    for index, [image] in enumerate(images[:1000]):
        Image.fromarray(image).save(data / f"{index}.png")
    flags = ["--name=fashion", "--code=sum", "--steps=1", "--threads=1"]
    model = DEMO_BUNDLE / "model.onnx"
    trained = tailcut("train", "--model", model, "--data", data, "--out", bundle, *flags)
    assert json.loads((bundle / "manifest.json").read_text())["measured"]["agreement"] < 0.6
    return bundle, trained.stdout + trained.stderr


def test_train_deploy_and_status_say_so(nodes, useless):
    bundle, trained = useless
    deployed = nodes.run("deploy", bundle).stderr
    [*_, warning] = json.loads(nodes.run("status", "--json").stdout)["warnings"]
    for said in (trained, deployed, nodes.run("status").stdout, warning):
        assert "below the floor of 60%" in said and "exact answers only" in said


@pytest.mark.parametrize("floor", [{}, {"agreement_floor": 0}])
def test_it_gets_no_parity_unless_the_floor_is_lowered(start_fleet, useless, images, floor):
    fleet = start_fleet(**SLOW_MODEL, policy="coded", bundle=useless[0], **floor)

    def ask():
        with Triton(fleet, "grpc") as triton:
            return triton.infer(images[:8], parameters={"allow_partial": True})

    is_coded, answer = bool(floor), while_freezing(fleet, ask, rows=8)
    assert ("reconstructed" in answer.parameters["row_kinds"]) == is_coded
    assert (metric(fleet.http, "tailcut_groups_total") > 0) == is_coded
    assert metric(fleet.http, "tailcut_reconstructions_withheld") == (not is_coded)
