"""Taggers, embeddings and a model's other outputs, from training to what a client gets."""

import io
import json
import subprocess
from contextlib import closing
from functools import partial
from http.client import HTTPConnection

import numpy as np
import onnx
import pytest
from onnx import helper
from PIL import Image
from tritonclient.utils import InferenceServerException

import variants
from clients import INFER, TRANSPORTS, Triton, json_request, request
from fleets import ROOT, TAILCUT, wait_until
from freezing import SLOW_MODEL, while_freezing
from linear_bundle import Linear, random_pixels
from nodes import Nodes
from tailcut.client import Client
from test_bench import checked, workload
from variants import EVERY_KIND, UNIT_VECTOR, WITH_ROWS, assert_same, constant, ending_in, node

TAGS = ["red", "green", "blue"]
STALLS = '{ kind = "stalls", share = 0.1, median_ms = 200, sigma = 0.8 }'


def tailcut(*arguments) -> subprocess.CompletedProcess:
    result = subprocess.run([TAILCUT, *arguments], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return result


def png(pixels: np.ndarray) -> bytes:
    file = io.BytesIO()
    Image.fromarray(np.moveaxis(pixels, 0, 2)).save(file, "png")
    return file.getvalue()


def colourful(count: int) -> np.ndarray:
    """Each channel is bright or dark by itself, so a photo has from none to all of the tags."""
    random = np.random.default_rng(0)
    levels = random.choice([30, 170], (count, 3, 1, 1))
    return (levels + random.integers(60, size=(count, 3, 12, 12))).astype(np.uint8)


def write_tagger(path, activation: str):
    """Tags each bright channel, and also gives their brightness as an embedding."""
    blur = np.tile(np.eye(3, dtype=np.float32), (32, 1))[..., None, None] * np.ones((5, 5)) / 25
    nodes = [
        node("Cast", ["image"], ["values"], to=onnx.TensorProto.FLOAT),
        # Enough arithmetic to give a parity model a budget.
        constant("blur", np.float32(blur)),
        node("Conv", ["values", "blur"], ["blurred"]),
        node("GlobalAveragePool", ["blurred"], ["pooled"]),
        node("Flatten", ["pooled"], ["embedding"]),
        constant("head", np.tile(np.eye(3, dtype=np.float32), (32, 1)) / 32 / 12),
        constant("bias", np.full(3, -128 / 12, np.float32)),
        node("Gemm", ["embedding", "head", "bias"], ["raw"]),
        node(activation, ["raw"], ["scores"]),
    ]
    image = helper.make_tensor_value_info("image", onnx.TensorProto.UINT8, ["N", 3, 12, 12])
    outputs = [
        helper.make_tensor_value_info(name, onnx.TensorProto.FLOAT, ["N", width])
        for name, width in [("embedding", 96), ("scores", 3)]
    ]
    graph = helper.make_graph(nodes, "tagger", [image], outputs)
    opsets = [helper.make_opsetid("", 17)]
    onnx.save(helper.make_model(graph, ir_version=8, opset_imports=opsets), path)
    return path


@pytest.fixture(scope="module")
def photos(tmp_path_factory):
    folder = tmp_path_factory.mktemp("photos")
    for index, pixels in enumerate(colourful(400)):
        (folder / f"{index}.png").write_bytes(png(pixels))
    return folder


@pytest.mark.parametrize(
    "activation, flags", [("Sigmoid", []), ("Identity", ["--form=tag-logits"])]
)
def test_a_tagger_is_rebuilt_as_tags(start_fleet, photos, tmp_path, activation, flags):
    model, bundle = write_tagger(tmp_path / "tagger.onnx", activation), tmp_path / "bundle"
    (tmp_path / "tags.txt").write_text("\n".join(TAGS))
    flags = [*flags, "--labels", tmp_path / "tags.txt", "--steps=150", "--threads=1"]
    trained = tailcut("train", "--model", model, "--data", photos, "--out", bundle, *flags)
    assert "`embedding` will be in exact answers only" in trained.stderr
    summary = json.loads(tailcut("eval", bundle, "--data", photos, "--json").stdout)
    assert summary["agreement"] > 0.9 and summary["calibration_error"] < 0.1

    if activation == "Sigmoid":
        run = workload(tmp_path, STALLS, duration_s=3)
        summary = checked("bench", run, "--bundle", bundle, "--data", photos, "--policy=coded")
        assert summary["exact"] > 0

    fleet = start_fleet(**SLOW_MODEL, policy="coded", bundle=bundle)
    batch = colourful(8)
    exact = variants.run(model, batch)
    shares = exact["scores"] if activation == "Sigmoid" else 1 / (1 + np.exp(-exact["scores"]))
    row = (shares > 0.5).sum(1).argmax()
    _, photo = request(fleet, "/classify", png(batch[row]))
    assert photo["scores"] == pytest.approx(sorted(shares[row], reverse=True), abs=1e-4)
    assert sorted(photo["tags"]) == sorted(np.array(TAGS)[shares[row] > 0.5])

    with Client(fleet.http, "tagger", input="image", deadline=2.4) as client:
        ask = partial(client.infer, batch, allow_partial=True)
        rebuilt = while_freezing(fleet, ask, len(batch))
        assert "reconstructed" in rebuilt.parameters["row_kinds"]
        assert list(rebuilt.outputs) == ["scores"]
        scores = rebuilt.scores[~np.isnan(rebuilt.scores[:, 0])]
        if activation == "Sigmoid":
            assert scores.min() >= 0 and scores.max() <= 1
        has_tag = scores > (0.5 if activation == "Sigmoid" else 0)
        assert (has_tag == (shares > 0.5)[~np.isnan(rebuilt.scores[:, 0])]).all()

        by_name = while_freezing(fleet, partial(ask, outputs=["scores", "embedding"]), len(batch))
        kinds = np.array(by_name.parameters["row_kinds"].split(","))
        assert "reconstructed" not in kinds
        answered = by_name.outputs["embedding"][kinds == "exact"]
        np.testing.assert_allclose(answered, exact["embedding"][kinds == "exact"], rtol=1e-5)
        assert np.isnan(by_name.outputs["embedding"][kinds == "refused"]).all()


def test_an_embedding_is_served_exact_only_and_train_says_so(start_fleet, tmp_path, photos, images):
    model = ending_in(tmp_path / "fashion.onnx", UNIT_VECTOR, ["scores"])
    bundle = tmp_path / "bundle"
    trained = tailcut("train", "--model", model, "--data", photos, "--out", bundle, "--steps=2")
    assert "exact answers only" in trained.stdout
    assert not (bundle / "parity.onnx").exists()
    run = workload(tmp_path, STALLS, duration_s=2)
    assert checked("bench", run, "--bundle", bundle)["reconstructed"] == 0

    fleet = start_fleet(**SLOW_MODEL, policy="coded", bundle=bundle)

    def ask():
        with Triton(fleet, "grpc") as triton:
            return triton.infer(images[:8], parameters={"allow_partial": True})

    answer = while_freezing(fleet, ask, rows=8)
    kinds = np.array(answer.parameters["row_kinds"].split(","))
    assert "reconstructed" not in kinds
    expected = variants.run(model, images[:8])["scores"]
    np.testing.assert_allclose(answer.scores[kinds == "exact"], expected[kinds == "exact"], 0, 1e-5)
    status, refusal = request(fleet, "/classify", (ROOT / "demo/photo.jpg").read_bytes())
    assert status == 400 and "no class scores" in refusal["error"]


class OldTagger(Linear):
    """As release 0.1 recorded a model that ends in a sigmoid: as logits."""

    def _model(self, shape):
        graph = super()._model(shape)
        graph.node[-1].output[0] = "raw"
        graph.node.extend(variants.SIGMOID)
        return graph


def test_an_old_bundle_that_took_tags_for_logits_keeps_its_model_only(nodes, tmp_path):
    bundle = OldTagger("UINT8", "CHW", "N").write(tmp_path / "bundle")
    deployed = nodes.run("deploy", bundle)
    nodes.server().ready()
    [pixels] = random_pixels(1)
    _, photo = request(nodes.frontend(), "/classify", png(pixels))
    [expected] = variants.run(bundle / "model.onnx", pixels[None])["scores"]
    assert photo["scores"] == pytest.approx(sorted(expected, reverse=True), abs=1e-5)

    evaluated = nodes.run("eval", bundle, "--data", tmp_path, check=False)
    for said in (deployed.stderr, nodes.run("status").stdout, evaluated.stderr):
        assert "trained as if for logits" in said


@pytest.fixture(scope="module")
def many(tmp_path_factory):
    """A fleet whose model has outputs of every kind, and that model."""
    folder = tmp_path_factory.mktemp("many")
    model = ending_in(folder / "fashion.onnx", EVERY_KIND, [*WITH_ROWS, "found"])
    with Nodes(folder) as nodes:
        nodes.run("deploy", model)
        nodes.server().ready()
        yield nodes.frontend(), model


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_exact_answers_hold_outputs_of_every_type_and_shape(many, images, transport):
    fleet, model = many
    with Triton(fleet, transport) as triton:
        result = triton.result(images[:1])
        for name, expected in variants.run(model, images[:1]).items():
            assert_same(result.as_numpy(name), expected)

        outputs = [triton.api.InferRequestedOutput(name) for name in reversed(WITH_ROWS)]
        result, expected = (
            triton.result(images[:5], outputs=outputs),
            variants.run(model, images[:5]),
        )
        for name in WITH_ROWS:
            assert_same(result.as_numpy(name), expected[name])
        assert result.as_numpy("found") is None

        with pytest.raises(InferenceServerException, match="`found` does not have one row"):
            triton.result(images[:5])


def test_other_outputs_in_json_metadata_and_our_client(many, images):
    fleet, model = many
    expected = variants.run(model, images[:1])
    _, metadata = request(fleet, "/v2/models/fashion", method="GET")
    _, answer = request(fleet, "/v2/models/fashion/infer", json_request(images[:1]))
    with Client(fleet.http, "fashion", input="image", deadline=20) as client:
        ours = client.infer(images[:1]).outputs

    assert [it["name"] for it in answer["outputs"]] == list(ours) == list(expected)
    for declared, output in zip(metadata["outputs"], answer["outputs"], strict=True):
        values = expected[output["name"]]
        assert (declared["datatype"], len(declared["shape"])) == (output["datatype"], values.ndim)
        assert_same(np.array(output["data"], values.dtype).reshape(output["shape"]), values)
        assert_same(ours[output["name"]], values)


@pytest.fixture
def large_model(nodes, tmp_path):
    """Deployed, and giving 3.6 MB for each image."""
    times = variants.constant("times", [1, 90_000])
    tiled = [times, variants.node("Tile", ["raw", "times"], ["map"])]
    nodes.run("deploy", model := variants.ending_in(tmp_path / "fashion.onnx", tiled, ["map"]))
    return model


def test_a_batch_of_large_outputs_does_not_overflow_its_link(nodes, large_model, images):
    # All sixteen are ready at once.
    nodes.server("--inject-median-ms=1000").ready()
    with Triton(nodes.frontend(), "http") as triton:
        found = triton.result(images[:16]).as_numpy("map")
    variants.assert_same(found, variants.run(large_model, images[:16])["map"])


def test_large_outputs_count_against_memory_until_they_are_read(nodes, large_model, images):
    nodes.server().ready()
    nodes.environment["TAILCUT_MAX_BUFFERED_MB"] = "40"
    fleet = nodes.frontend()

    def ask(rows: int):
        connection = nodes.enter_context(closing(HTTPConnection(fleet.http)))
        body = json_request(images[:rows], {"binary_data_output": True})
        connection.request("POST", INFER, json.dumps(body))
        return nodes.enter_context(connection.getresponse())

    assert ask(9).status == 413
    unread = ask(8)
    assert (unread.status, ask(8).status) == (200, 429)
    unread.read()
    wait_until(lambda: ask(8).status == 200, "the memory to be free")
