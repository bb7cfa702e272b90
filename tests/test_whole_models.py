"""A bundle holds all of its model's weights, and a model reads no file but its own."""

import os

import numpy as np
import onnx
import pytest
from onnx import TensorProto, helper, numpy_helper

from clients import Triton
from fleets import DEMO_BUNDLE, copy_of, rewrite_manifest
from handmade import sha256
from tailcut.train import Unusable
from tailcut.train.model import Model

BIAS = np.arange(1, 11, dtype=np.float32)
PLACES = ["initializer", "constant", "subgraph", "function", "sparse"]


def export(folder, place: str, location="weights.bin"):
    """The demo's model with a bias, which the graph has in `place` and keeps in another file."""
    folder.mkdir(exist_ok=True)
    bias = numpy_helper.from_array(BIAS, "bias")
    onnx.external_data_helper.set_external_data(bias, location, length=BIAS.nbytes)
    bias.ClearField("raw_data")
    model = onnx.load(DEMO_BUNDLE / "model.onnx")
    graph, nodes = model.graph, []
    constant = helper.make_node("Constant", [], ["bias"], value=bias)
    if place == "initializer":
        graph.initializer.append(bias)
    elif place == "constant":
        nodes = [constant]
    elif place == "sparse":
        indices = numpy_helper.from_array(np.arange(10))
        graph.sparse_initializer.append(helper.make_sparse_tensor(bias, indices, [10]))
    elif place == "subgraph":
        bias.name, port = "inner", helper.make_tensor_value_info("chosen", TensorProto.FLOAT, [10])
        copy = helper.make_node("Identity", ["inner"], ["chosen"])
        branch = helper.make_graph([copy], "branch", [], [port], [bias])
        graph.initializer.append(numpy_helper.from_array(np.array(True), "yes"))
        nodes = [helper.make_node("If", ["yes"], ["bias"], then_branch=branch, else_branch=branch)]
    elif place == "function":
        opsets = model.opset_import
        model.functions.append(helper.make_function("own", "B", [], ["bias"], [constant], opsets))
        opsets.append(helper.make_opsetid("own", 1))
        nodes = [helper.make_node("B", [], ["bias"], domain="own")]
    [last] = (node for node in graph.node if node.output[0] == "scores")
    last.output[0] = "unbiased"
    graph.node.extend([*nodes, helper.make_node("Add", ["unbiased", "bias"], ["scores"])])
    (path := folder / "model.onnx").write_bytes(model.SerializeToString())
    return path


@pytest.mark.parametrize("place", PLACES)
def test_weights_are_taken_in_wherever_they_are(nodes, tmp_path, images, oracle, place):
    model = export(tmp_path / "theirs", place)
    (weights := model.with_name("weights.bin")).write_bytes(BIAS.tobytes())
    nodes.run("deploy", model, "--name=fashion", "--form=logits")
    trained = Model(model, form="logits")
    weights.unlink()

    expected = oracle.scores(images[:2]) + BIAS
    assert trained.replaced_by(trained.bytes).run(images[:2]) == pytest.approx(expected, abs=1e-4)
    nodes.server().ready()
    with Triton(nodes.frontend(), "http") as triton:
        assert triton.infer(images[:2]).scores == pytest.approx(expected, abs=1e-4)


@pytest.mark.parametrize("trick", ["link", "linked folder", "pipe", "cut off"])
def test_weights_come_only_from_whole_files_in_the_models_folder(nodes, tmp_path, trick):
    (secret := tmp_path / "secret").write_bytes(BIAS.tobytes())
    location = "up/secret" if trick == "linked folder" else "weights.bin"
    model = export(tmp_path / "theirs", "initializer", location)
    weights, phrase = model.with_name("weights.bin"), "outside its folder"
    if trick == "link":
        weights.symlink_to(secret)
    elif trick == "linked folder":
        model.with_name("up").symlink_to("..")
    elif trick == "pipe":
        os.mkfifo(weights)
        phrase = "not a plain file"
    else:
        weights.write_bytes(BIAS[:5].tobytes())
        phrase = "cut off"
    assert phrase in nodes.run("deploy", model, "--form=logits", check=False).stderr
    with pytest.raises(Unusable, match=phrase):
        Model(model, form="logits")


def test_a_link_may_stay_within_the_models_folder(nodes, tmp_path):
    model = export(tmp_path / "theirs", "initializer")
    model.with_name("model.data").write_bytes(BIAS.tobytes())
    model.with_name("weights.bin").symlink_to("model.data")
    (tmp_path / "latest").symlink_to("theirs")
    linked = tmp_path / "latest/model.onnx"
    assert "weights.bin" in nodes.run("deploy", linked, "--form=logits").stderr
    Model(linked, form="logits")


SECRETS = {
    "token": b"%040x" % 7**48,
    "key": b"-----BEGIN PRIVATE KEY-----\r\n" * 60,
    "cut letter": b"token=abcdef0123456789\n" + "é".encode() * 12_000,
    "colours": b"token=abcdef0123456789\n\x1b[0m" * 60,
    "utf-16": "token=abcdef0123456789abcdef0123456789".encode("utf-16"),
    "latin-1": "# für den Server\ntoken=abcdef0123456789abcdef\n".encode("latin-1"),
    "long latin-1": "# für den Server\ntoken=abcdef0123456789abcdef\n".encode("latin-1") * 500,
    "odd bytes": b"token=abcdef0123456789abcdef0123456789\0\a\n",
}


@pytest.mark.parametrize("secret", SECRETS.values(), ids=SECRETS)
def test_a_secret_beside_the_model_does_not_pass_for_weights(nodes, tmp_path, secret):
    model = export(tmp_path / "home", "initializer", "secret")
    model.with_name("secret").write_bytes(secret)
    assert "is text" in nodes.run("deploy", model, "--form=logits", check=False).stderr
    with pytest.raises(Unusable, match="is text"):
        Model(model, form="logits")


@pytest.mark.parametrize("count", [2000, 50_000])
def test_quantised_weights_do_not_pass_for_text(nodes, tmp_path, count):
    """With 7 bits most of them are letters, and a float at the end may hold a line's end."""
    model = export(tmp_path / "theirs", "initializer")
    quantised = np.random.default_rng(0).normal(64, 16, count).clip(0, 127).astype(np.uint8)
    last = np.float32(0.00845).tobytes()
    assert last[-2:] == b"\n<"
    model.with_name("weights.bin").write_bytes(quantised.tobytes() + last)
    nodes.run("deploy", model, "--form=logits")
    Model(model, form="logits")


@pytest.mark.parametrize("store", ["blobs", "secrets"])
def test_a_download_cache_may_link_a_model_and_its_weights_to_its_blobs(nodes, tmp_path, store):
    export(tmp_path / store, "initializer").rename(tmp_path / store / "1f")
    (tmp_path / store / "2e").write_bytes(BIAS.tobytes())
    (snapshot := tmp_path / "snapshots/main").mkdir(parents=True)
    (model := snapshot / "model.onnx").symlink_to(f"../../{store}/1f")
    (snapshot / "weights.bin").symlink_to(f"../../{store}/2e")
    if store == "blobs":
        nodes.run("deploy", model, "--form=logits")
        Model(model, form="logits")
        # A model that is not in the cache gets nothing from it.
        model.unlink()
        export(snapshot, "initializer")
    assert "outside its folder" in nodes.run("deploy", model, "--form=logits", check=False).stderr
    with pytest.raises(Unusable, match="outside its folder"):
        Model(model, form="logits")


@pytest.mark.parametrize("place", PLACES)
def test_a_bundle_that_refers_to_another_file_is_refused(nodes, tmp_path, place):
    bundle = copy_of(DEMO_BUNDLE, tmp_path / "bundle")
    content = export(bundle, place, "tls.key").read_bytes()
    parity = onnx.load(bundle / "parity.onnx")
    helper.set_model_props(parity, {"tailcut.trained_for": sha256(content)})
    onnx.save(parity, bundle / "parity.onnx")
    files = {file.name: sha256(file.read_bytes()) for file in bundle.glob("*.onnx")}
    rewrite_manifest(bundle, files=files)
    said = nodes.run("deploy", bundle, check=False).stderr
    assert 'weights are in another file, "tls.key"' in said


@pytest.mark.parametrize(
    "name",
    [
        "key.der",
        "client.P12",
        ".gnupg/private",
        ".random",
        "secret.bin",
        "wallet.data",
        "model.key",
        "model.onnx.key",
        ".onnx_key",
        ".secrets/model",
    ],
)
@pytest.mark.parametrize("is_linked", [False, True])
def test_a_binary_secret_beside_the_model_does_not_pass_for_weights(
    nodes, tmp_path, name, is_linked
):
    model = export(tmp_path / "home", "initializer", "weights.bin" if is_linked else name)
    (secret := model.parent / name).parent.mkdir(exist_ok=True)
    secret.write_bytes(bytes(range(48)))
    model.with_name("weights.bin").symlink_to(name)
    assert "may be a secret" in nodes.run("deploy", model, "--form=logits", check=False).stderr
    with pytest.raises(Unusable, match="may be a secret"):
        Model(model, form="logits")


def test_a_model_keeps_its_weights_when_renamed_but_gets_no_other_models(nodes, tmp_path):
    model = export(tmp_path / "home", "initializer", "other.onnx.data")
    model.with_name("other.onnx.data").write_bytes(BIAS.tobytes())
    nodes.run("deploy", model, "--form=logits")
    model.with_name("other.onnx").symlink_to(DEMO_BUNDLE / "model.onnx")
    assert "may be a secret" in nodes.run("deploy", model, "--form=logits", check=False).stderr


@pytest.mark.parametrize("location", ["weights.bin", "other/model.bin"])
@pytest.mark.parametrize("owner", ["onnx", "xml"])
def test_a_model_gets_no_weights_that_a_neighbour_has_a_claim_to(nodes, tmp_path, location, owner):
    model = export(tmp_path / "home", "initializer", location)
    (weights := model.parent / location).parent.mkdir(exist_ok=True)
    weights.write_bytes(BIAS.tobytes())
    model.with_name("copy.onnx").write_bytes(model.read_bytes())
    nodes.run("deploy", model, "--form=logits")
    neighbour = export(tmp_path / "theirs", "constant", weights.name)
    neighbour.rename(
        weights.with_name("own.onnx") if owner == "onnx" else weights.with_suffix(".xml")
    )
    assert "distrust the model" in nodes.run("deploy", model, "--form=logits", check=False).stderr
