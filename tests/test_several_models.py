"""`/classify?models=A,B`: one upload, and for each model an answer or a refusal of its own."""

import json

import numpy as np
import pytest
import tritonclient.grpc as grpc
from PIL import Image

from clients import request
from fleets import DEMO_BUNDLE, ROOT, wait_until
from nodes import Nodes
from proxies import Relay, counter, running_proxy
from tailcut.client import BadRequest, Client, Refused
from test_pixels import exif, saved
from test_recipes import saved_model, timm
from test_whole_jpegs import scene
from variants import ending_in, node, widened

PHOTO = (ROOT / "demo/photo.jpg").read_bytes()
ROUTES = {"fashion": "classify", "crop": "classify", "squeeze": "classify", "vector": "embed"}
ALL = "/classify?models=" + ",".join(ROUTES)


def alone(fleet, model: str, file=PHOTO) -> tuple[int, dict]:
    return request(fleet, f"/v2/models/{model}/{ROUTES.get(model, 'classify')}", file)


@pytest.fixture(scope="module")
def served(tmp_path_factory):
    """Models that take grey and colour, crop and squeeze, and reduce a JPEG or not."""
    folder = tmp_path_factory.mktemp("several")
    with Nodes(folder) as nodes:
        nodes.run("deploy", DEMO_BUNDLE)
        nodes.run("deploy", saved_model(folder / "crop", timm()), "--name=crop")
        flags = ["--name=squeeze", "--resize=squeeze", "--mean=127", "--std=128"]
        nodes.run("deploy", saved_model(folder / "squeeze", {}), *flags)
        nodes.run(
            "deploy",
            ending_in(folder / "vector.onnx", widened("raw", "embedding", 8), ["embedding"]),
        )
        nodes.run("deploy", saved_model(folder / "hasty", timm()), "--name=hasty")
        nodes.run("configure", "hasty", "--deadline-ms=1")
        nodes.server().ready()
        fleets = nodes.frontend(), nodes.frontend()
        for fleet in fleets:
            wait_until(lambda it=fleet: all(alone(it, x)[0] == 200 for x in ROUTES), "the models")
            wait_until(
                lambda it=fleet: request(it, "/v2/models/hasty/ready", method="GET")[0] == 200,
                "the last",
            )
        yield fleets


def test_each_result_is_what_that_model_gives_alone(served):
    fleet, large = served[0], scene().resize((2400, 1100))
    files = [PHOTO, saved("JPEG", large, exif=exif(6)), saved("PNG", large.convert("RGBA"))]
    with running_proxy([fleet.http]) as proxy:
        for file in files:
            expected = {"results": {model: alone(fleet, model, file)[1] for model in ROUTES}}
            for door in (fleet, proxy):
                status, body = request(door, ALL, file)
                assert (status, body) == (200, expected) and list(body["results"]) == list(ROUTES)


def test_a_model_that_misses_its_own_deadline_costs_the_others_nothing(served):
    fleet = served[1]
    with running_proxy([fleet.http]) as proxy:
        for door in (fleet, proxy):
            status, body = request(door, "/classify?models=hasty,fashion/1&top=1", PHOTO)
            assert status == 200 and body["results"]["hasty"]["reason"] in (
                "deadline",
                "overloaded",
            )
            assert body["results"]["fashion/1"]["labels"] == ["Ankle boot"]
    status, body = request(fleet, "/classify?models=hasty,fashion&timeout=20000000", PHOTO)
    assert [result["kind"] for result in body["results"].values()] == ["exact"] * 2
    stats = request(fleet, "/v2/models/hasty/stats", method="GET")[1]["model_stats"][0]
    assert [stats["inference_stats"][end]["count"] for end in ("success", "fail")] == [1, 2]


def test_a_mistake_or_a_request_that_no_model_answers_fails_as_a_whole(served):
    with running_proxy([served[0].http]) as proxy:
        for path, file, expected, phrase in [
            ("/classify?models=fashion,none", PHOTO, 404, "no model `none`"),
            ("/classify?models=crop,fashion/9", PHOTO, 404, "no version `9`"),
            ("/classify?models=crop,crop", PHOTO, 400, "different ones"),
            ("/classify?models=", PHOTO, 400, "different ones"),
            ("/classify?models=" + ",".join("abcdefghi"), PHOTO, 400, "1 to 8"),
            ("/classify?models=crop&models=fashion", PHOTO, 400, "name the models once"),
            ("/v2/models/crop/classify?models=fashion", PHOTO, 400, "name the models once"),
            ("/embed?models=vector,crop", PHOTO, 400, "gives no embedding"),
            (ALL, PHOTO[:-300], 400, "damaged"),
        ]:
            for door in (served[0], proxy):
                status, body = request(door, path, file)
                assert status == expected and phrase in body["error"], (path, body)
    assert request(served[0], f"{ALL}&timeout=1", PHOTO)[0] in (429, 504)


def test_another_frontend_collects_every_models_output(served):
    path = "/classify?models=fashion,crop,vector"
    with Relay(served[0].http) as first, Relay(served[1].http) as second:
        first.post(path, PHOTO)
        receipt = None
        while (frame := first.receive())[0][0] == 1:
            receipt = first.receipt_in(frame[0])
        before = counter(served[1].http, "tailcut_collected_total")
        second.post(path, PHOTO, receipt=receipt)
        assert second.response() == json.loads(frame[1])
        assert counter(served[1].http, "tailcut_collected_total") == before + 3


def over_grpc(door, models: str, file=PHOTO, outputs=(), shape=(1,), **options):
    photo = grpc.InferInput("image", shape, "BYTES")
    photo.set_data_from_numpy(np.array([file] * shape[0], object))
    outputs = [grpc.InferRequestedOutput(name, count) for name, count in outputs]
    with grpc.InferenceServerClient(door.grpc) as client:
        return client.infer(models, [photo], outputs=outputs, **options)


def marks_of(result) -> dict:
    return {name: it.string_param for name, it in result.get_response().parameters.items()}


def test_over_grpc_each_model_has_its_own_outputs_and_marks(served):
    with running_proxy([served[0].http]) as proxy:
        for door in (served[0], proxy):
            result = over_grpc(door, "fashion/1,vector,crop", timeout=20_000_000, request_id="a")
            assert (result.get_response().id, marks_of(result)["kind"]) == ("a", "exact")
            for name, output in [("fashion/1", "scores"), ("vector", "embedding")]:
                own = over_grpc(door, name.split("/")[0], timeout=20_000_000)
                assert np.array_equal(result.as_numpy(f"{name}:{output}"), own.as_numpy(output))
                assert {it: marks_of(result)[f"{name}:{it}"] for it in marks_of(own)} == marks_of(
                    own
                )

            result = over_grpc(door, "hasty,fashion", outputs=[("fashion:scores", 1)])
            marks = marks_of(result)
            assert (marks["kind"], marks["hasty:kind"]) == ("partial", "refused")
            assert marks["hasty:reason"] in ("deadline", "overloaded")
            assert [output.name for output in result.get_response().outputs] == ["fashion:scores"]
            assert result.as_numpy("fashion:scores")[0, 0].endswith(b"Ankle boot")


@pytest.mark.parametrize(
    "models, options, phrase",
    [
        ("fashion,none", {}, "no model `none`"),
        ("crop,crop", {}, "different ones"),
        ("crop,fashion", {"model_version": "1"}, "MODEL/VERSION"),
        ("crop,fashion", {"shape": [2]}, "send one photo"),
        ("crop,fashion", {"outputs": [("scores", 0)]}, "MODEL:OUTPUT"),
        ("crop,fashion", {"outputs": [("fashion:none", 0)]}, "no output `none`"),
        ("crop,fashion", {"file": PHOTO[:-300]}, "damaged"),
        ("crop,fashion", {"timeout": 1}, "deadline|overloaded"),
    ],
)
def test_over_grpc_a_mistake_or_no_answer_fails_the_call(served, models, options, phrase):
    with pytest.raises(grpc.InferenceServerException, match=phrase):
        over_grpc(served[0], models, **options)


def test_python_gets_a_result_for_each_model(served):
    fleet = served[0]
    with Client(fleet.http, "fashion") as client:
        results = client.classify(PHOTO, models=["fashion", "vector", "hasty"])
        assert results["fashion"].labels == alone(fleet, "fashion")[1]["labels"]
        assert np.allclose(results["vector"].embedding, alone(fleet, "vector")[1]["embedding"])
        assert isinstance(results["hasty"], Refused)
        red = Image.new("RGB", (9, 9), "red")
        assert client.classify(red, models=["hasty"], deadline=20)["hasty"].classes[0] == 0
        with pytest.raises(Refused):
            client.classify(PHOTO, models=["hasty"])
        with pytest.raises(BadRequest, match="NAME/VERSION"):
            client.classify(PHOTO, models=["fashion"], version="1")
    with Client(fleet.http, "fashion", deadline=20) as client:
        assert client.classify(red, models=["hasty"])["hasty"].classes[0] == 0


def test_a_model_with_two_embeddings_can_be_listed_beside_others(nodes, tmp_path):
    nodes.run("deploy", DEMO_BUNDLE)
    for model, names in [("one", ["only"]), ("two", ["short", "long"])]:
        steps = widened("raw", names[0], 8)
        steps += [node("Concat", [names[0]] * 2, [it], axis=1) for it in names[1:]]
        nodes.run("deploy", ending_in(tmp_path / f"{model}.onnx", steps, names), "--form=embedding")
    nodes.server().ready()
    fleet, path = nodes.frontend(), "/classify?timeout=30000000&models=fashion,one,two"
    assert "`output=long`" in request(fleet, path, PHOTO)[1]["error"]
    results = request(fleet, f"{path}&output=long", PHOTO)[1]["results"]
    assert [len(results[it]["embedding"]) for it in ("one", "two")] == [8, 16]
