"""`tailcut deploy MODEL.onnx`, and what a model's file is taken to mean."""

import io
import json
import shutil
import subprocess

import numpy as np
import onnx
import pytest
from PIL import Image

import variants
from clients import Triton, json_request, request
from fleets import DEMO_BUNDLE, ROOT, TAILCUT
from linear_bundle import MEAN, STD, Linear, random_pixels
from open_bugs import final_check, open_bug
from tailcut.client import Client
from tailcut.train import Unusable
from tailcut.train.model import Model
from test_client import SLOW
from test_outputs import write_tagger
from test_upgrade import RELEASE_0_4
from variants import SIGMOID, UNIT_VECTOR, bare_ending_in, constant, node, widened

PHOTO = (ROOT / "demo/photo.jpg").read_bytes()
UNCLEAR = "unclear"


def stored_manifest(nodes) -> dict:
    [path] = nodes.folder.glob("store/bundles/*/manifest.json")
    return json.loads(path.read_text())


def named(name: str) -> list:
    return [node("Identity", ["raw"], [name])]


def reshaped(name: str, *sides: int) -> list:
    return [constant("sides", [0, *sides]), node("Reshape", ["raw", "sides"], [name])]


BEST_FIVE = [constant("k", [5]), node("TopK", ["raw", "k"], ["best", "at"])]
TWO_SOFTMAXES = [
    *reshaped("each", 2, 5),
    node("Softmax", ["each"], ["shares"], axis=-1),
    node("Flatten", ["shares"], ["y"]),
]


@pytest.mark.parametrize(
    "ending, outputs, flag, expected",
    [
        (named("y"), ["y"], None, "logits"),
        (named("y"), ["y"], "tag-logits", "tag-logits"),
        (named("y"), ["y"], "embedding", None),
        (named("tags"), ["tags"], None, UNCLEAR),
        (named("image_embeds"), ["image_embeds"], None, None),
        ([node("Softmax", ["raw"], ["y"])], ["y"], None, "probabilities"),
        ([*SIGMOID, node("Flatten", ["scores"], ["y"])], ["y"], None, "tag-probabilities"),
        (UNIT_VECTOR, ["scores"], None, None),
        (widened("raw", "y", 128), ["y"], None, UNCLEAR),
        (widened("raw", "y", 128), ["y"], "logits", "logits"),
        (widened("raw", "y", 128), ["y", "raw"], None, UNCLEAR),
        (widened("raw", "features", 128), ["features", "raw"], None, "logits"),
        ([node("Softmax", ["raw"], ["regression"])], ["regression"], None, "probabilities"),
        (widened("raw", "box", 4), ["box"], None, None),
        ([*widened("raw", "y", 4), *reshaped("map", 10, 1, 1)], ["y", "map"], None, UNCLEAR),
        (TWO_SOFTMAXES, ["y"], None, UNCLEAR),
        (TWO_SOFTMAXES, ["y"], "tag-probabilities", "tag-probabilities"),
        ([constant("k", [5]), node("TopK", ["raw", "k"], ["y", "at"])], ["y", "at"], None, UNCLEAR),
        ([*BEST_FIVE, node("Softmax", ["best"], ["y"])], ["y", "at"], None, UNCLEAR),
        ([*BEST_FIVE, node("Sigmoid", ["best"], ["y"])], ["y", "at"], None, UNCLEAR),
        ([node("Relu", ["raw"], ["y"])], ["y"], None, UNCLEAR),
        ([node("ArgMax", ["raw"], ["y"], axis=1)], ["y"], None, None),
    ],
)
def test_train_and_deploy_read_a_model_alike(nodes, tmp_path, ending, outputs, flag, expected):
    model = bare_ending_in(tmp_path / "m.onnx", ending, outputs)
    deployed = nodes.run("deploy", model, *([f"--form={flag}"] if flag else []))
    manifest = stored_manifest(nodes)
    if expected == UNCLEAR:
        with pytest.raises(Unusable, match="pass `--form"):
            Model(model, form=flag)
        assert "output" not in manifest and "`--form`" in deployed.stderr
        return
    assert manifest.get("output", {}).get("form") == expected
    trained = Model(model, form=flag).outputs.spec(None)
    assert trained.get("output", {}).get("form") == expected
    assert trained.get("other_outputs") == manifest.get("other_outputs")


@pytest.mark.parametrize(
    "ending, flag, phrase",
    [(SIGMOID, "logits", "leave out `--form`"), (named("scores"), "tag-probabilities", "0 to 1")],
)
def test_a_form_that_the_model_disproves_is_refused(nodes, tmp_path, ending, flag, phrase):
    model = bare_ending_in(tmp_path / "m.onnx", ending, ["scores"])
    assert phrase in nodes.run("deploy", model, f"--form={flag}", check=False).stderr
    with pytest.raises(Unusable, match=phrase):
        Model(model, form=flag)


@pytest.mark.parametrize(
    "problem, expected",
    [
        ("single_label_classification", "logits"),
        ("multi_label_classification", "tag-logits"),
        ("regression", None),
    ],
)
def test_a_configuration_says_what_the_scores_mean(nodes, tmp_path, problem, expected):
    model = bare_ending_in(tmp_path / "m.onnx", named("logits"), ["logits"])
    (tmp_path / "config.json").write_text(json.dumps({"problem_type": problem}))
    nodes.run("deploy", model)
    for manifest in stored_manifest(nodes), Model(model).outputs.spec(None):
        assert manifest.get("output", {}).get("form") == expected


def asks_for_the_form(nodes, *arguments) -> bool:
    stored = set(nodes.folder.glob("store/bundles/*"))
    result = nodes.run("deploy", *arguments, check=False)
    if result.returncode:
        assert "`--form logits`" in result.stderr and "`--form tag-logits`" in result.stderr
        assert set(nodes.folder.glob("store/bundles/*")) == stored
    return bool(result.returncode)


def leaves_the_form_open(nodes, *arguments) -> bool:
    stored = set(nodes.folder.glob("store/bundles/*/manifest.json"))
    said = nodes.run("deploy", *arguments).stderr
    [new] = set(nodes.folder.glob("store/bundles/*/manifest.json")) - stored
    is_open = json.loads(new.read_text())["output"].get("may_be_tags", False)
    assert is_open == ("`--form tag-logits`" in said)
    return is_open


def test_a_taggers_bare_logits_are_not_taken_for_a_classifiers(nodes, tmp_path):
    model = write_tagger(tmp_path / "m.onnx", "Identity")
    assert "`--form tag-logits`" in nodes.run("deploy", model).stderr
    nodes.server().ready()
    fleet = nodes.frontend()
    Image.new("RGB", (12, 12), (170, 180, 20)).save(photo := io.BytesIO(), "PNG")
    _, answer = request(fleet, "/classify", photo.getvalue())
    assert answer["classes"] == [1, 0, 2] and answer["scores"] is None
    with Client(fleet.http, "m", **SLOW) as client:
        answer = client.classify(photo.getvalue())
        assert answer.classes == [1, 0, 2]
        with pytest.raises(ValueError, match="--form tag-logits"):
            _ = answer.scores

    nodes.run("deploy", model, "--version=2", "--form=tag-logits")
    nodes.run("rollout", "start", "2", "--hold-s=0")
    assert request(fleet, "/classify", photo.getvalue())[1]["tags"] == ["1", "0"]
    nodes.run("deploy", model, "--version=3")
    refused = nodes.run("rollout", "start", "3", "--hold-s=0", check=False)
    assert refused.returncode and "`--form tag-logits`" in refused.stderr


def test_a_new_versions_bare_logits_are_not_taken_for_a_classifiers(nodes, tmp_path):
    model = write_tagger(tmp_path / "m.onnx", "Identity")
    nodes.run("deploy", model, program=RELEASE_0_4)
    assert asks_for_the_form(nodes, model, "--version=2")
    assert "left as it is" in nodes.run("deploy", model, "--version=2", "--if-new").stdout
    nodes.run("deploy", model, "--version=2", "--form=tag-logits")


@pytest.mark.parametrize(
    ("classes", "level", "first_label", "is_in_doubt"),
    [
        (10, -3, None, True),
        (10, 0.2, None, True),
        (10, 0, None, False),
        (1000, -9, None, False),
        (1000, -9, "tench, Tinca tinca", False),
        (1000, -9, "outdoors", True),
    ],
)
def test_timms_configuration_does_not_show_a_tagger_to_be_a_classifier(
    nodes, tmp_path, classes, level, first_label, is_in_doubt
):
    ending = [
        constant("weights", np.zeros((10, classes), np.float32)),
        constant("bias", np.linspace(level - 4, level + 4, classes, dtype=np.float32)),
        node("Gemm", ["raw", "weights", "bias"], ["logits"]),
    ]
    recipe = {"input_size": [1, 28, 28], "crop_pct": 1, "mean": [0.5], "std": [0.5]}
    config = {"architecture": "resnet18", "num_classes": classes, "pretrained_cfg": recipe}
    if first_label:
        config["label_names"] = [first_label, *(f"label {it}" for it in range(1, classes))]
    (tmp_path / "config.json").write_text(json.dumps(config))
    model = bare_ending_in(tmp_path / "m.onnx", ending, ["logits"])
    assert leaves_the_form_open(nodes, model) == Model(model).form.may_be_tags == is_in_doubt
    (own := tmp_path / "tags.txt").write_text("".join(f"tag {it}\n" for it in range(classes)))
    assert leaves_the_form_open(nodes, model, "--name=own", "--labels", own) == bool(level)
    for labels in own, own.read_text().splitlines():
        assert Model(model, labels=labels).form.may_be_tags == bool(level)


def test_a_base_models_configuration_does_not_show_a_tagger_to_be_a_classifier(nodes, tmp_path):
    recipe = {"input_size": [3, 12, 12]}
    config = {"architecture": "resnet18", "num_classes": 1000, "pretrained_cfg": recipe}
    (tmp_path / "config.json").write_text(json.dumps(config))
    model = write_tagger(tmp_path / "m.onnx", "Identity")
    assert leaves_the_form_open(nodes, model, "--resize=squeeze")


def test_a_bare_version_of_a_classifier_keeps_its_probabilities(nodes, tmp_path):
    nodes.run("deploy", DEMO_BUNDLE)
    bare = shutil.copy(DEMO_BUNDLE / "model.onnx", tmp_path), "--name=fashion", "--version=bare"
    assert asks_for_the_form(nodes, *bare)
    nodes.run("deploy", *bare, "--form=logits")
    nodes.server().ready()
    fleet = nodes.frontend()
    before = request(fleet, "/classify?exact_only=true", PHOTO)[1]
    nodes.run("rollout", "start", "bare", "--hold-s=0")
    after = request(fleet, "/classify", PHOTO)[1]
    assert (after["model_version"], after["scores"]) == ("bare", before["scores"])


def test_a_bundles_own_model_keeps_its_probabilities_when_deployed_bare(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    # The manifest beside it says what it is.
    nodes.run("deploy", DEMO_BUNDLE / "model.onnx", "--name=bare")
    nodes.server().ready()
    fleet = nodes.frontend()
    bundled, bare = (
        request(fleet, f"/v2/models/{name}/classify?exact_only=true", PHOTO)[1]["scores"]
        for name in ["fashion", "bare"]
    )
    assert bare == bundled


def test_a_bundle_of_unknown_form_does_not_vouch_for_its_model(nodes, tmp_path):
    assert leaves_the_form_open(nodes, write_tagger(tmp_path / "m.onnx", "Identity"))
    [model] = nodes.folder.glob("store/bundles/*/model.onnx")
    assert leaves_the_form_open(nodes, model, "--name=again")
    assert Model(model).form.may_be_tags


def test_an_embedding_that_is_named_is_the_only_output_served(nodes, tmp_path, images):
    model = bare_ending_in(tmp_path / "fashion.onnx", widened("raw", "y", 128), ["raw", "y"])
    deploy = "deploy", model, "--form=embedding"
    assert "no output `z`" in nodes.run(*deploy, "--output=z", check=False).stderr
    assert "class scores" in nodes.run(*deploy, "--threshold=0.3", check=False).stderr
    nodes.run(*deploy, "--output=y")
    nodes.server().ready()
    _, answer = request(nodes.frontend(), "/v2/models/fashion/infer", json_request(images[:1]))
    [output] = answer["outputs"]
    np.testing.assert_allclose(output["data"], variants.run(model, images[:1])["y"][0], atol=1e-4)


def test_a_bare_model_serves_and_gains_parity_by_a_rollout(nodes, tmp_path, images, oracle):
    # As PyTorch saves it.
    model = tmp_path / "theirs.onnx"
    onnx.save(onnx.load(DEMO_BUNDLE / "model.onnx"), model, save_as_external_data=True)
    deployed = nodes.run("deploy", model, "--name", "fashion", "--version", "bare")
    assert "exact answers only" in deployed.stderr
    nodes.server().ready()
    fleet = nodes.frontend()
    assert "exact answers only: it has no parity model" in nodes.run("status").stdout

    with Triton(fleet, "grpc") as triton:
        answer = triton.infer(images[:3])
        assert (answer.version, answer.parameters["kind"]) == ("bare", "exact")
        oracle.check_exact(images[:3], answer.scores)
        assert request(fleet, "/classify", PHOTO)[1]["classes"][0] == 9

        nodes.run("deploy", DEMO_BUNDLE)
        nodes.run("rollout", "start", "1", "--hold-s=0")
        assert triton.infer(images[:3]).version == "1"


def test_a_float_model_takes_photos_only_if_told_how_to_scale_them(nodes, tmp_path):
    export = Linear("FP32", "HWC", 1)
    model = export.write(tmp_path / "linear") / "model.onnx"
    assert "pass `--mean` and `--std`" in nodes.run("deploy", model, "--name=untold").stderr
    mean, std = (",".join(map(str, values.ravel())) for values in (MEAN, STD))
    nodes.run("deploy", model, "--name=told", "--mean", mean, "--std", std)
    nodes.server().ready()
    fleet = nodes.frontend()

    rows = export.rows(random_pixels(1))
    _, answer = request(fleet, "/v2/models/untold/infer", json_request(rows))
    expected = variants.run(model, rows)["scores"]
    np.testing.assert_allclose(answer["outputs"][0]["data"], expected[0], atol=1e-5)
    status, refusal = request(fleet, "/v2/models/untold/classify", PHOTO)
    assert status == 400 and "`--mean` and `--std`" in refusal["error"]
    assert request(fleet, "/v2/models/told/classify", PHOTO)[0] == 200


def test_what_cannot_be_served_is_refused_before_it_is_stored(nodes, tmp_path):
    def refused(phrase: str, *arguments):
        result = nodes.run("deploy", *arguments, check=False)
        assert result.returncode and phrase in result.stderr, result.stderr

    model = DEMO_BUNDLE / "model.onnx"
    refused("not a whole ONNX model", DEMO_BUNDLE / "manifest.json")
    refused("No such file", tmp_path / "missing.onnx")
    refused("letters, digits", model, "--name=a/b")
    refused("not normalised", model, "--mean=3")
    refused("leave out `--size`", model, "--size=30x30")
    refused("for 10 classes", model, "--labels", ROOT / "LICENSE")
    refused("a bundle never changes", DEMO_BUNDLE, "--resize=crop")
    refused("is version `1` of `fashion`, not version `2` of", DEMO_BUNDLE, "--version=2")
    refused("not version `1` of `shoes`", DEMO_BUNDLE, "--name=shoes")

    thief = onnx.load(model)
    weight = thief.graph.initializer[0]
    onnx.external_data_helper.set_external_data(weight, "../secret")
    weight.ClearField("raw_data")
    (tmp_path / "thief.onnx").write_bytes(thief.SerializeToString())
    refused("outside its folder", tmp_path / "thief.onnx")
    assert not list(tmp_path.glob("store/bundles/*"))
    nodes.run("deploy", DEMO_BUNDLE, "--name=fashion", "--version=1")


@pytest.mark.parametrize(
    ("path", "version"), [("photos", "10"), ("photos/2", "2"), ("photos/2/model.onnx", "2")]
)
def test_a_triton_model_folder_gives_the_name_and_the_version(nodes, tmp_path, path, version):
    for number in ["2", "10"]:
        (folder := tmp_path / "repo/photos" / number).mkdir(parents=True)
        shutil.copy(DEMO_BUNDLE / "model.onnx", folder)
    deploy = ["deploy", tmp_path / "repo" / path]
    assert f"deployed version {version} of photos" in nodes.run(*deploy).stdout

    assert f"`--version {version}.1`" in nodes.run(*deploy, "--resize=crop", check=False).stderr
    nodes.run(*deploy, "--resize=crop", f"--version={version}.1")


def test_a_numbered_folder_is_not_taken_for_something_else(nodes, tmp_path):
    def refusal(path) -> str:
        return nodes.run("deploy", path, check=False).stderr

    (first := tmp_path / "resnet.v2/1").mkdir(parents=True)
    shutil.copy(DEMO_BUNDLE / "model.onnx", first)
    assert "version 1 of resnet.v2 " in nodes.run("deploy", first.parent).stdout

    for name in ["config.json", "model.safetensors"]:
        (first / name).touch()
    assert "has weights beside its export" in refusal(first.parent)

    (second := first.with_name("2")).mkdir()
    (second / "model.plan").touch()
    assert "2` holds neither a bundle nor a file `model.onnx`" in refusal(first.parent)

    half_copied = shutil.copytree(DEMO_BUNDLE, tmp_path / "fashion/1")
    assert "a bundle is a whole folder" in refusal(half_copied.parent)
    (half_copied / "manifest.json").unlink()
    assert "a bundle is a whole folder" in refusal(half_copied)


@pytest.mark.parametrize(("given", "export"), [("2027", "model.onnx"), ("net", "1/model.onnx")])
def test_a_number_does_not_put_an_old_export_before_the_weights(nodes, tmp_path, given, export):
    (old := tmp_path / given / export).parent.mkdir(parents=True)
    shutil.copy(DEMO_BUNDLE / "model.onnx", old)
    (tmp_path / given / "config.json").write_text("{}")
    (tmp_path / given / "model.safetensors").touch()
    # These weights are none, so only the exporter can fail on them.
    assert "cannot export" in nodes.run("deploy", tmp_path / given, check=False).stderr


def follow_up(folder, *flags, program=TAILCUT) -> tuple[str, dict]:
    """What `tailcut up` says before its `curl` command, and the answer to that."""
    up = [program, "up", *flags]
    with subprocess.Popen(up, cwd=folder, stderr=subprocess.PIPE, text=True) as fleet:
        try:
            said = ""
            while "curl" not in (line := next(fleet.stderr)):
                said += line
            *curl, url = line.split()
            return said, json.loads(subprocess.check_output([*curl, f"{url}?timeout=20000000"]))
        finally:
            fleet.terminate()


def test_up_serves_an_onnx_file_and_suggests_a_photo_that_is_there(tmp_path):
    _, answer = follow_up(tmp_path, "--bundle", DEMO_BUNDLE / "model.onnx", "--form=logits")
    assert answer["classes"][0] == 9


def test_up_points_to_what_it_was_given_in_a_fleet_that_has_served_before(tmp_path):
    mine = ["--bundle", DEMO_BUNDLE / "model.onnx", "--form=logits", "--name=mine"]
    follow_up(tmp_path)
    said, answer = follow_up(tmp_path, *mine)
    assert answer["model_name"] == "mine" and "rollout" not in said

    said, answer = follow_up(tmp_path, *mine, "--version=1.1")
    assert answer["model_version"] == "1" and "rollout start 1.1 --model mine" in said


@pytest.mark.parametrize("flags", [[], ["--resize=crop", "--interpolation=bicubic"]])
def test_a_deploy_of_release_0_4_can_be_repeated(nodes, tmp_path, flags):
    deploy = "deploy", shutil.copy(DEMO_BUNDLE / "model.onnx", tmp_path), *flags
    assert nodes.run(*deploy, program=RELEASE_0_4).stdout == nodes.run(*deploy).stdout
    changed = nodes.run(*deploy, "--form=logits", "--reduce-to=999", check=False)
    assert "never reused" in changed.stderr


def test_up_starts_with_the_same_command_after_an_upgrade(tmp_path):
    mine = ["--bundle", shutil.copy(DEMO_BUNDLE / "model.onnx", tmp_path)]
    _, before = follow_up(tmp_path, *mine, program=RELEASE_0_4)
    said, after = follow_up(tmp_path, *mine)
    assert after == before and "reduces large JPEGs" in said


def test_release_0_4_can_roll_out_a_successor_to_logits_of_unknown_form(nodes, tmp_path):
    model = write_tagger(tmp_path / "m.onnx", "Identity")
    nodes.run("deploy", model)
    nodes.server().ready()
    nodes.frontend()
    nodes.run("deploy", write_tagger(tmp_path / "n.onnx", "Sigmoid"), "--name=m", "--version=3")
    assert "does not give logits" in nodes.run("rollout", "start", "3", check=False).stderr
    nodes.run("deploy", model, "--version=2", program=RELEASE_0_4)
    started = nodes.run("rollout", "start", "2", "--hold-s=0", program=RELEASE_0_4, check=False)
    assert started.returncode == 0, started.stderr


@open_bug("its logits could as well be a tagger's")
def test_a_new_bare_classifier_has_probabilities(nodes, tmp_path):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("deploy", shutil.copy(DEMO_BUNDLE / "model.onnx", tmp_path), "--name=bare")
    nodes.server().ready()
    fleet = nodes.frontend()
    bundled, answer = (
        request(fleet, f"/v2/models/{name}/classify?exact_only=true", PHOTO)[1]
        for name in ["fashion", "bare"]
    )
    assert answer["classes"][0] == 9
    final_check(answer["scores"] == bundled["scores"], answer)
