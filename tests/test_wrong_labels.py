"""A backend whose scores are right, and whose whole numbers, flags or lengths are not."""

import numpy as np
import onnxruntime
import pytest

from backends.stand_in import StandIn
from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE
from test_wrong_backends import PAST_PROBATION
from variants import SLOW, constant, ending_in, node, run

DATATYPES = {"float32": "FP32", "int64": "INT64", "bool": "BOOL"}
OVER_BUDGET = "(see `--label-budget`)"


def ids(first: int) -> list:
    top = node("ArgMax", ["raw"], ["top"], axis=1)
    return [top, constant("first", [first]), node("Add", ["top", "first"], ["other"])]


def tags(least: float) -> list:
    return [constant("least", np.float32(least)), node("Greater", ["raw", "least"], ["other"])]


def found(least: float) -> list:
    steps = [constant("least", np.float32(least)), node("Greater", ["raw", "least"], ["over"])]
    steps += [constant("flat", [-1]), node("Reshape", ["over", "flat"], ["kept"])]
    return [*steps, node("Compress", ["raw", "kept"], ["other"], axis=1)]


def by_last_digits(offset: int) -> list:
    """Any change to the image changes it, as it would the order of a long list of boxes."""
    steps = [constant("scale", np.float32(1e6)), node("Mul", ["raw", "scale"], ["large"])]
    steps += [node("Cast", ["large"], ["whole"], to=7), constant("offset", [offset])]
    return [*steps, node("Add", ["whole", "offset"], ["other"])]


def long_list(first: int) -> list:
    """Its head is firm, and its tail is not."""
    head = [node("ArgMax", ["raw"], ["top"], axis=1), constant("first", [first])]
    head += [node("Add", ["top", "first"], ["id"]), *by_last_digits(0)[:3]]
    return [*head, node("Concat", ["id", "whole"], ["other"], axis=1)]


def favouring_one_class(by: float) -> list:
    lift = constant("lift", np.float32([by, *[0] * 9]))
    return [lift, node("Add", ["raw", "lift"], ["up"]), node("ArgMax", ["up"], ["other"], axis=1)]


class EveryOutput(StandIn):
    def respond(self, name, request):
        [image] = request["inputs"]
        inputs = {image["name"]: np.reshape(np.uint8(image["data"]), image["shape"])}
        names = [it["name"] for it in request["outputs"]]
        outputs = [
            {"name": label, "datatype": DATATYPES[it.dtype.name], "shape": it.shape}
            | {"data": it.ravel().tolist()}
            for label, it in zip(names, self.sessions[name].run(names, inputs), strict=True)
        ]
        return {"id": request.get("id"), "model_name": name, "outputs": outputs}


def serve(nodes, deployed: list, in_the_backend: list, *flags, is_slow=False):
    scores = SLOW if is_slow else [node("Identity", ["raw"], ["scores"])]
    outputs = ["scores", "other"]
    model = ending_in(nodes.folder / "fashion.onnx", [*scores, *deployed], outputs)
    nodes.run("deploy", model, "--output=scores")
    (folder := nodes.folder / "backend").mkdir()
    ending_in(folder / "model.onnx", [*scores, *in_the_backend], outputs)
    (server := nodes.server(*nodes.enter_context(EveryOutput(folder)).flags, *flags)).ready()
    return model, server, nodes.frontend()


def assert_none_wrong(fleet, model, images):
    # By default it would spin on every core between runs.
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(model, options)
    for image in images[:, None]:
        code, body = request(fleet, INFER, json_request(image))
        if code == 200:
            expected = session.run(["other"], {"image": image})[0].ravel()
            np.testing.assert_allclose(body["outputs"][1]["data"], expected, atol=1e-4, rtol=0)


@pytest.mark.parametrize("ending, new, old", [(ids, 5000, 100), (tags, 1, -99), (found, 1, -99)])
def test_an_old_file_that_differs_only_beside_its_scores_is_caught(nodes, images, ending, new, old):
    _, server, fleet = serve(nodes, ending(new), ending(old))
    for image in images[:30, None]:
        request(fleet, INFER, json_request(image))
    server.wait_for_log("out of service")
    assert "off by a label or a shape" in server.log.read_text()


@pytest.mark.parametrize("ending, new, old", [(ids, 5000, 100), (tags, 1, -99), (found, 1, -99)])
def test_and_gives_no_wrong_answer_meanwhile(nodes, images, ending, new, old):
    model, _, fleet = serve(nodes, ending(new), ending(old))
    assert_none_wrong(fleet, model, images[:30])


@pytest.mark.parametrize("ending, new, old", [(ids, 5000, 100), (tags, 1, -99), (found, 1, -99)])
def test_with_a_tolerance_it_stays_on_probation_for_good(nodes, images, ending, new, old):
    model, server, fleet = serve(nodes, ending(new), ending(old), "--tolerance=0.01")
    assert_none_wrong(fleet, model, images[:PAST_PROBATION])
    assert "off by a label or a shape, so each answer is compared" in server.log.read_text()


def test_nor_does_a_run_of_right_answers_let_a_slow_model_off(nodes, images):
    def table(ids) -> list:
        top = node("ArgMax", ["raw"], ["top"], axis=1)
        return [top, constant("table", ids), node("Gather", ["table", "top"], ["other"])]

    endings = table(np.arange(10)), table(100 * np.arange(10))
    model, _, fleet = serve(nodes, *endings, "--tolerance=0.01", is_slow=True)
    is_unchanged = run(DEMO_BUNDLE / "model.onnx", images)["scores"].argmax(1) == 0
    for some in [images[:40], np.resize(images[is_unchanged], images[:250].shape), images[40:80]]:
        assert_none_wrong(fleet, model, some)


def test_a_client_that_chooses_flipped_labels_takes_no_tolerated_engine_out(nodes, images):
    endings = favouring_one_class(0), favouring_one_class(3)
    model, _, fleet = serve(nodes, *endings, "--tolerance=0.01")
    theirs = run(nodes.folder / "backend/model.onnx", images)["other"]
    flipped = images[(theirs != run(model, images)["other"]).ravel()]
    assert len(flipped) >= 40
    assert all(request(fleet, INFER, json_request(it))[0] == 200 for it in flipped[:, None])


def test_a_near_tie_gets_the_models_own_label_and_takes_no_backend_out(nodes, images):
    model, server, fleet = serve(nodes, by_last_digits(0), by_last_digits(1000))
    for image in images[:30, None]:
        code, body = request(fleet, INFER, json_request(image))
        expected = run(model, image)["other"].ravel()
        assert code == 200 and np.abs(body["outputs"][1]["data"] - expected).max() < 500
    assert "out of service" not in server.log.read_text()


def test_with_a_tolerance_it_starts_no_probation_either(nodes, images):
    _, server, fleet = serve(nodes, by_last_digits(0), by_last_digits(1), "--tolerance=0.01")
    assert all(request(fleet, INFER, json_request(it))[0] == 200 for it in images[:30, None])
    assert "compared with the CPU's" not in server.log.read_text()


def test_an_engine_whose_rounding_flips_some_firm_labels_stays_in_service(nodes, images):
    endings = favouring_one_class(0), favouring_one_class(3)
    model, server, fleet = serve(nodes, *endings, "--tolerance=0.01")
    theirs = run(nodes.folder / "backend/model.onnx", images[:300])["other"]
    assert (theirs != run(model, images[:300])["other"]).sum() >= 10
    assert all(request(fleet, INFER, json_request(it))[0] == 200 for it in images[:300, None])
    assert "compared with the CPU's" not in server.log.read_text()


def test_an_old_file_that_mislabels_few_images_is_noticed_despite_a_tolerance(nodes, images):
    endings = favouring_one_class(0), favouring_one_class(-99)
    _, server, fleet = serve(nodes, *endings, "--tolerance=0.01")
    for image in images[:300, None]:
        request(fleet, INFER, json_request(image))
    assert "off by a label or a shape" in server.log.read_text()


@pytest.mark.parametrize("by, budget, is_noticed", [(-99, 0.3, False), (3, 0, True)])
def test_the_operator_says_how_many_labels_may_differ(nodes, images, by, budget, is_noticed):
    endings = favouring_one_class(0), favouring_one_class(by)
    _, server, fleet = serve(nodes, *endings, "--tolerance=0.01", f"--label-budget={budget}")
    assert all(request(fleet, INFER, json_request(it))[0] == 200 for it in images[:300, None])
    assert (OVER_BUDGET in server.log.read_text()) == is_noticed


def test_the_budget_starts_again_only_when_the_backend_reloads(nodes, images, monkeypatch):
    version, respond = {"model_version": "1"}, EveryOutput.respond
    monkeypatch.setattr(EveryOutput, "respond", lambda *it: respond(*it) | version)
    model, server, fleet = serve(nodes, ids(5000), ids(100), "--tolerance=0.01")
    for some, loaded in zip(np.split(images[:90], 3), "112", strict=True):
        version["model_version"] = loaded
        assert_none_wrong(fleet, model, some)
        assert server.log.read_text().count(OVER_BUDGET) == int(loaded)
    assert "out of service" not in server.log.read_text()


def test_one_loose_label_does_not_excuse_a_whole_output(nodes, images):
    model, server, fleet = serve(nodes, long_list(5000), long_list(100), "--tolerance=0.01")
    for image in images[:30, None]:
        request(fleet, INFER, json_request(image))
    server.wait_for_log("off by a label or a shape, so each answer is compared")
    assert_none_wrong(fleet, model, images[:PAST_PROBATION])
