"""A new version on trial: mirrored beside the old one, or as a canary that can fail."""

import itertools
import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import onnx
import onnx.parser
import pytest
from onnx import helper
from tritonclient.utils import InferenceServerException

from clients import INFER, Triton, json_request, request
from fleets import DEMO_BUNDLE, SECOND, Oracle, rewrite_manifest, wait_until
from handmade import sha256
from operators import Operator
from secured import Secured
from variants import constant, ending_in, node


def failing_on_trousers(folder: Path) -> Path:
    """Version 1 as a version 3 that loads, but gives NaN for a tenth of the images."""
    shutil.copytree(DEMO_BUNDLE, folder)
    model = onnx.load(folder / "model.onnx")
    [last] = [node for node in model.graph.node if "scores" in node.output]
    last.output[0] = "sound"
    spoil = """spoil (float[N, 10] sound) => (float[N, 10] scores) {
        trousers = Constant <value = int64[1] {1}> ()
        limit = Constant <value = float {4.0}> ()
        score = Gather <axis = 1> (sound, trousers)
        room = Sub(limit, score)
        root = Sqrt(room)
        zero = Sub(root, root)
        scores = Add(sound, zero)
    }"""
    model.graph.node.extend(onnx.parser.parse_graph(spoil).node)
    onnx.save(model, folder / "model.onnx")
    parity = onnx.load(folder / "parity.onnx")
    trained_for = sha256((folder / "model.onnx").read_bytes())
    helper.set_model_props(parity, {"tailcut.trained_for": trained_for})
    onnx.save(parity, folder / "parity.onnx")
    rewrite_manifest(folder, version="3")
    return folder


def test_a_mirrored_version_serves_nothing_and_its_agreement_is_reported(
    start_fleet, images, oracle
):
    fleet, some = start_fleet(policy="plain"), images[:200]
    operator = Operator(fleet)
    operator.ok("deploy", SECOND)
    assert "mirroring 100%" in operator.ok("rollout", "start", "2", "--mirror=1")
    with Triton(fleet, "grpc") as triton:
        triton.infer(some[:8], model_version="1")
        for batch in some.reshape(-1, 4, *some.shape[1:]):
            answer = triton.infer(batch)
            assert answer.version == "1"
            oracle.check_exact(batch, answer.scores)

    same = (oracle.scores(some).argmax(1) == Oracle(SECOND).scores(some).argmax(1)).sum()
    agreement = f"the versions agree on {same} of 200 queries"
    assert same < 200
    wait_until(lambda: agreement in operator.ok("status"), "the comparison")
    assert agreement in operator.run("rollout", "promote").stderr
    assert operator.model()["current"] == "2"


@pytest.mark.parametrize(
    "moves_classes, rename, same",
    [
        (False, lambda it: it, 40),
        (False, lambda it: it[::-1], 0),
        (True, lambda it: it[::-1], 0),
        (False, lambda it: [f"{name}!" for name in it[::-1]], 0),
        (False, lambda _: None, 0),
    ],
)
def test_a_mirror_goes_by_the_labels_that_clients_get(
    start_fleet, images, tmp_path, moves_classes, rename, same
):
    operator = Operator(fleet := start_fleet(policy="plain"))
    labels = rename(json.loads((DEMO_BUNDLE / "manifest.json").read_text())["output"]["labels"])
    (tmp_path / "labels").write_text("\n".join(labels or []))
    order = constant("order", np.arange(10)[:: -1 if moves_classes else 1])
    ending = [order, node("Gather", ["raw", "order"], ["scores"], axis=1)]
    model = ending_in(tmp_path / "fashion.onnx", ending, ["scores"])
    names = [f"--labels={tmp_path}/labels"] if labels else []
    operator.ok("deploy", model, "--version=3", "--form=logits", *names)
    operator.ok("rollout", "start", "3", "--mirror=1")
    for batch in images[:40].reshape(-1, 4, *images.shape[1:]):
        assert request(fleet, INFER, json_request(batch))[0] == 200
    wait_until(lambda: " of 40 queries" in operator.ok("status"), "the comparison")
    assert f"agree on {same} of 40" in operator.ok("status")


def test_a_version_that_disagrees_serves_only_by_force(start_fleet, images, tmp_path):
    fleet = start_fleet(policy="plain")
    operator = Operator(fleet)
    backwards = ending_in(tmp_path / "fashion.onnx", [node("Neg", ["raw"], ["scores"])], ["scores"])
    labels = json.loads((DEMO_BUNDLE / "manifest.json").read_text())["output"]["labels"]
    (tmp_path / "labels").write_text("\n".join(labels))
    operator.ok("deploy", backwards, "--version=3", "--form=logits", f"--labels={tmp_path}/labels")
    operator.ok("rollout", "start", "3", "--mirror=1")
    for batch in images[:40].reshape(-1, 4, *images.shape[1:]):
        assert request(fleet, INFER, json_request(batch))[0] == 200
    wait_until(lambda: "agree on 0 of 40" in operator.ok("status"), "the comparison")

    for order in [["promote"], ["canary", "1"]]:
        assert "only 0 of 40 mirrored queries" in operator.error("rollout", *order)
    assert operator.model()["current"] == "1"
    assert "rolled out 1 -> 3" in operator.ok("rollout", "promote", "--force")


def test_a_canary_that_fails_rolls_back_by_itself(start_fleet, images, tmp_path):
    fleet = start_fleet(policy="plain")
    operator = Operator(fleet)
    operator.ok("deploy", failing_on_trousers(tmp_path / "failing"))
    with ThreadPoolExecutor() as pool:
        rollout = pool.submit(
            operator.error, "rollout", "start", "3", "--canary=0.5", "--hold-s=45"
        )
        for image in itertools.takewhile(lambda _: not rollout.done(), itertools.cycle(images)):
            request(fleet, INFER, json_request(image[None]))
    assert "rolled back 3 -> 1: the canary missed" in rollout.result()
    assert "and the old version 0 of" in operator.ok("status")


@pytest.mark.parametrize("pinned", [True, False])
def test_a_clients_own_failures_do_not_condemn_a_canary(start_fleet, images, pinned):
    """No query can be answered in this `timeout`, whichever version it is given."""
    fleet = start_fleet(policy="plain", median_ms=30)
    operator = Operator(fleet)
    operator.ok("deploy", SECOND)
    operator.ok("rollout", "start", "2", "--manual", "--canary=0.5")
    with Triton(fleet, "grpc") as triton:
        for image in images[8:48]:
            with pytest.raises(InferenceServerException):
                triton.infer(image[None], timeout=15_000, model_version="2" if pinned else "")
        for image in images[:8]:
            triton.infer(image[None])

    def has_counted_all():
        trial = operator.model()["trial"]
        tallies = [trial[it] for it in ["old", "new", "draining", "paused"] if it in trial]
        return sum(it["all"] - it["missed"] for it in tallies) == 8

    wait_until(has_counted_all, "the counts")
    assert "rolled out" in operator.ok("rollout", "promote")


def test_a_frontend_that_may_not_roll_back_stops_the_canary_itself(images, tmp_path):
    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        fleet.admin("deploy", failing_on_trousers(tmp_path / "failing"))
        fleet.admin("rollout", "start", "3", "--manual", "--canary=0.5")
        fleet.kill_standbys()

        def versions() -> set[str]:
            """Of eight requests that each hold some trousers."""
            seen = set()
            for _ in range(8):
                try:
                    result = fleet.infer("http", images[:40], fleet.tokens["photos"])
                    seen.add(result.get_response()["model_version"])
                except InferenceServerException:
                    seen.add("refused")
            return seen

        assert versions() == {"1", "refused"}
        wait_until(lambda: versions() == {"1"}, "the canary to stop")
        wait_until(
            lambda: "rollout rollback" in json.dumps(fleet.status()["warnings"]), "a warning"
        )
