"""`deploy` and `train` take a model's recipe from its configuration and flags, or ask for it."""

import json
import shutil
import subprocess

import numpy as np
import pytest
from onnx import TensorProto, helper
from PIL import Image

from clients import request
from fleets import TAILCUT, rewrite_manifest
from handmade import export
from tailcut.train import Unusable, train
from tailcut.train.executable import read_photos
from tailcut.train.model import Model
from test_upgrade import oldest  # noqa: F401

MEAN, STD = [0.485, 0.456, 0.406], [0.229, 0.224, 0.225]
IMAGENET = {"mean": [123.675, 116.28, 103.53], "std": [58.395, 57.12, 57.375]}
HALVES = {"mean": [127.5], "std": [127.5]}


def timm(**changes) -> dict:
    fields = {"input_size": [3, 224, 224], "test_input_size": [3, 288, 288], "test_crop_pct": 1.0}
    fields |= {"interpolation": "bicubic", "crop_pct": 0.95, "mean": MEAN, "std": STD}
    return {"config.json": {"architecture": "resnet18", "pretrained_cfg": fields | changes}}


def processor(kind: str | None, model_type: str = "other", **fields) -> dict:
    named = {"image_processor_type": kind and f"{kind}ImageProcessor"}
    return {"config.json": {"model_type": model_type}, "preprocessor_config.json": named | fields}


def saved_model(folder, files: dict, shape=(3, 224, 224), element=TensorProto.FLOAT):
    """Its three classes are the colours, and it names the strongest."""
    steps = [
        helper.make_node("Cast", ["image"], ["values"], to=TensorProto.FLOAT),
        helper.make_node("ReduceMean", ["values"], ["means"], axes=[2, 3], keepdims=0),
        helper.make_node("LogSoftmax", ["means"], ["logits"]),
    ]
    image = helper.make_tensor_value_info("image", element, ["N", *shape])
    logits = helper.make_tensor_value_info("logits", TensorProto.FLOAT, ["N", 3])
    folder.mkdir(exist_ok=True)
    for name, content in files.items():
        (folder / name).write_text(json.dumps(content), "utf-8-sig")
    path = folder / "colours.onnx"
    path.write_bytes(export(helper.make_graph(steps, "colours", [image], [logits]), {}))
    return path


def words(flags: dict) -> list[str]:
    return [
        f"--{name.replace('_', '-')}" + f"={value}" * (value is not True)
        for name, value in flags.items()
    ]


def deployed(nodes, model, **flags) -> dict:
    """The manifest that `deploy` stores."""
    nodes.run("deploy", model, *words(flags))
    [path] = nodes.folder.glob("store/bundles/*/manifest.json")
    return json.loads(path.read_text())


def recipe(resize, side, interpolation, rounding="even", pad_colour=(0, 0, 0)) -> dict:
    fields = {"resize_to": [side, side], "interpolation": interpolation, "rounding": rounding}
    return {"resize": resize, "recipe": fields | {"pad_colour": list(pad_colour)}}


NESTED = {"processor_config.json": {"image_processor": {"image_processor_type": "Siglip"}}}
DETR = processor("Detr", size={"shortest_edge": 800, "longest_edge": 1333})


@pytest.mark.parametrize(
    ("files", "flags", "expected"),
    [
        (timm(), {}, recipe("crop", 235, "bicubic") | IMAGENET | {"reduce_to": 65535}),
        (timm(crop_mode="squash", crop_pct=1), {}, recipe("squeeze", 224, "bicubic")),
        (timm(crop_pct=None, interpolation=None), {}, recipe("crop", 256, "bicubic")),
        (timm(crop_mode="border"), {}, recipe("pad", 235, "bicubic", "even", (124, 116, 104))),
        (processor(None, "vit", size=224), {}, recipe("squeeze", 224, "bilinear", "down") | HALVES),
        (
            processor("ConvNext", size=224, crop_pct=0.875, image_mean=MEAN, image_std=STD),
            {},
            recipe("crop", 256, "bicubic", "down") | IMAGENET,
        ),
        (processor("Bit", size={"shortest_edge": 256}), {}, recipe("crop", 256, "bicubic", "down")),
        (processor("DeiT", size=256, resample=2), {}, recipe("squeeze", 256, "bilinear", "down")),
        (processor("Siglip"), {}, recipe("squeeze", 224, "bicubic", "down") | HALVES),
        (processor("ViT", do_normalize=False), {}, {"mean": [0], "std": [255]}),
        (processor("ViT", do_normalize=None), {}, {"mean": [0], "std": [255]}),
        (processor("ViT", do_normalize=None, do_rescale=None), {}, {"mean": [0], "std": [1]}),
        (processor("MobileViT", size=256, crop_size=224), {}, {"channels": "bgr", "std": [255]}),
        (processor("MobileViT", size=256, crop_size=224, do_normalize=True), {}, {"std": [255]}),
        (processor("ViT", do_flip_channel_order=True), {}, {"channels": "rgb"}),
        (processor("CLIP") | NESTED, {}, recipe("squeeze", 224, "bicubic", "down") | HALVES),
        (processor("ViT") | {"processor_config.json": {"processor_class": "Any"}}, {}, HALVES),
        # A flag overrides only what it names.
        (processor("CLIP", default_to_square=True), {}, {"resize": "crop"}),
        (processor("DeiT", default_to_square=False), {}, {"resize": "squeeze"}),
        (timm(), {"interpolation": "bilinear"}, recipe("crop", 235, "bilinear") | IMAGENET),
        (timm(), {"crop_share": 0.9}, recipe("crop", 248, "bicubic")),
        (timm(), {"resize": "crop"}, recipe("crop", 235, "bicubic")),
        (timm(), {"resize": "squeeze"}, recipe("squeeze", 224, "bicubic")),
        (timm(), {"mean": 100}, IMAGENET | {"mean": [100]}),
        (timm(), {"channels": "bgr"}, {field: x[::-1] for field, x in IMAGENET.items()}),
        (timm(), {"reduce_to": 500}, recipe("crop", 235, "bicubic") | {"reduce_to": 500}),
        (
            timm(),
            {"no_model_config": True, "mean": 0, "std": 9, "resize": "crop"},
            {"mean": [0], "reduce_to": None},
        ),
        (timm(interpolation="box"), {"interpolation": "lanczos"}, recipe("crop", 235, "lanczos")),
        (timm(interpolation="nearest"), {}, recipe("crop", 235, "nearest")),
        (processor("ViT", resample=0), {}, recipe("squeeze", 224, "nearest", "down")),
        (timm(), {"interpolation": "bilinear-opencv"}, recipe("crop", 235, "bilinear-opencv")),
        (DETR, {"resize": "pad"}, recipe("pad", 224, "bilinear", "down") | IMAGENET),
        (
            {"config.json": {"of": "another program"}},
            {"mean": 0, "std": 255, "resize": "pad", "pad_colour": 114},
            recipe("pad", 224, "bilinear", "even", [114] * 3),
        ),
    ],
)
def test_train_and_deploy_find_the_same_recipe(nodes, tmp_path, files, flags, expected):
    model = saved_model(tmp_path / "model", files)
    manifest, trained = deployed(nodes, model, **flags), Model(model, **flags)
    assert {field: manifest["input"].get(field) for field in expected} == expected
    assert (trained.input, trained.format) == (manifest["input"], manifest["format"])


@pytest.mark.parametrize(
    ("files", "shape", "expected"),
    [
        (timm(), (3, 288, 288), recipe("crop", 288, "bicubic")),
        (timm(), ("channels", "height", "width"), {"shape": [3, 224, 224]}),
        (processor("ConvNext", size=384), (3, 384, 384), recipe("squeeze", 384, "bicubic", "down")),
    ],
)
def test_the_recipe_suits_the_size_of_the_export(nodes, tmp_path, files, shape, expected):
    saved_model(tmp_path / "hub", files)
    spec = deployed(nodes, saved_model(tmp_path / "hub/onnx", {}, shape))["input"]
    assert {field: spec[field] for field in expected} == expected


@pytest.mark.parametrize(
    ("files", "flags", "phrase"),
    [
        ({}, {"mean": 0, "std": 255}, "or pass `--resize"),
        ({}, {"mean": 0, "std": 255, "interpolation": "bicubic"}, "or pass `--resize"),
        ({}, {"resize": "pad"}, "pass `--mean` and `--std`"),
        ({}, {"resize": "crop", "mean": 127}, "pass both"),
        ({}, {"resize": "crop", "std": 255}, "pass both"),
        (processor("CLIP", use_square_size=True), {}, "`use_square_size` in"),
        (timm(), {"crop_share": 87.5}, "`--crop-share` is 87.5"),
        (timm(), {"pad_colour": 114}, "only for `--resize pad`"),
        (timm(), {"mean": "0.485,0.456,0.406"}, "multiply both by 255"),
        ({}, {"resize": "crop", "mean": 0.5}, "multiply both by 255"),
        ({}, {"resize": "crop", "mean": 0.5, "std": 58}, "multiply both by 255"),
        ({}, {"resize": "crop", "mean": 127, "std": 0.5}, "multiply both by 255"),
        (timm(interpolation="box"), {}, "`interpolation` in"),
        (timm(crop_mode="corner"), {}, "`crop_mode` in"),
        (timm(crop_pct=1.15), {}, "`crop_pct` in"),
        (timm(crop_pct=1.15), {"resize": "crop"}, "`crop_pct` in"),
        (timm(input_size=[3, 256, 256]), {}, "`input_size` in"),
        (timm(mean=IMAGENET["mean"]), {}, "`mean` in"),
        (
            {"config.json": {"pretrained_cfg": "a1_in1k"}},
            {"mean": 0, "std": 255},
            "or pass `--resize",
        ),
        ({"config.json": {"pretrained_cfg": {}}}, {"mean": 0, "std": 255}, "or pass `--resize"),
        (DETR, {}, "`size` in"),
        (processor("Detr", size=256, do_center_crop=True), {}, "`do_center_crop` in"),
        (processor("EfficientNet"), {}, "`image_processor_type` in"),
        (processor(None), {}, "`image_processor_type` in"),
        (processor("ViT", resample=4), {}, "`resample` in"),
        (processor("ViT", do_pad=True), {}, "`do_pad` in"),
        (processor("ViT", do_resize=False), {}, "`do_resize` in"),
        (processor("ViT", do_rescale=False), {}, "`image_std` in"),
        (processor("CLIP", size=200), {}, "`crop_size` in"),
        (processor("CLIP", do_center_crop=False), {}, "`size` in"),
    ],
)
def test_what_cannot_be_followed_is_refused_by_name(nodes, tmp_path, files, flags, phrase):
    model = saved_model(tmp_path / "model", files)
    result = nodes.run("deploy", model, *words(flags), check=False)
    assert result.returncode and phrase in result.stderr, result.stderr
    with pytest.raises(Unusable, match=phrase):
        train(model, tmp_path, tmp_path / "out", **flags)
    assert not list(tmp_path.glob("store/bundles/*")) and not (tmp_path / "out").exists()


@pytest.mark.parametrize("files", [timm(crop_mode="squash", crop_pct=1), {}])
def test_a_new_bundle_decodes_a_large_jpeg_whole(nodes, tmp_path, files):
    model = saved_model(tmp_path / "model", files)
    spec = deployed(nodes, model, mean=0, std=255, resize="squeeze")["input"]
    noise = np.random.default_rng(0).integers(0, 256, (800, 800, 3), np.uint8)
    Image.fromarray(noise).resize((2400, 2400)).save(jpeg := tmp_path / "photo.jpg")
    Image.open(jpeg).save(png := tmp_path / "photo.png", compress_level=0)
    ours, pillows = read_photos([jpeg, png], (3, 224, 224), spec)
    assert np.array_equal(ours, pillows)


def test_a_configuration_that_is_cut_off_is_refused(nodes, tmp_path):
    model = saved_model(tmp_path / "model", {})
    model.with_name("config.json").write_text(json.dumps(timm()["config.json"])[:-9])
    assert "config.json` as JSON" in nodes.run("deploy", model, check=False).stderr


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16", "utf-16-le"])
def test_a_configuration_from_windows_is_read_or_its_encoding_is_blamed(nodes, tmp_path, encoding):
    model = saved_model(tmp_path / "model", {})
    text = json.dumps(timm()["config.json"], indent="\t") + "\n\n"
    model.with_name("config.json").write_text(text, encoding, newline="\r\n")
    if encoding.startswith("utf-8"):
        assert deployed(nodes, model)["input"]["recipe"]["resize_to"] == [235, 235]
    else:
        result = nodes.run("deploy", model, check=False)
        assert result.returncode and "config.json`" in result.stderr and "UTF-8" in result.stderr


def test_only_a_model_that_takes_photos_of_over_64_pixels_needs_telling(nodes, tmp_path):
    small, large = (
        saved_model(tmp_path / f"{width}", {}, (3, 64, width), TensorProto.UINT8)
        for width in (64, 65)
    )
    nodes.run("deploy", small, "--name=small")
    nodes.run("deploy", saved_model(tmp_path / "floats", {}), "--name=tensors-only")
    for flags, phrase in [(["--bundle", large], "or pass `--resize"), (["--std=9"], "`--bundle`")]:
        command = [TAILCUT, "up", "--state", tmp_path / "state", *flags]
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert result.returncode and phrase in result.stderr


def test_release_0_3_refuses_only_what_it_would_misread(nodes, oldest, tmp_path):  # noqa: F811
    model = saved_model(tmp_path / "model", timm())
    assert deployed(nodes, model)["format"] == 4
    [stored] = nodes.folder.glob("store/bundles/*/manifest.json")
    bundle = shutil.copytree(stored.parent, tmp_path / "bundle")
    assert "has format 4" in nodes.run("deploy", bundle, program=oldest, check=False).stderr
    rewrite_manifest(bundle, format=3, version="2")
    assert "`input.recipe`" in nodes.run("deploy", bundle, check=False).stderr

    # A version can be deployed again only if it comes to the same digest.
    for name, before, after in [("a", [], "squeeze"), ("b", ["--resize=crop"], "crop")]:
        deploy = "deploy", model, f"--name={name}", "--mean=0", "--std=255"
        nodes.run(*deploy, *before, program=oldest)
        nodes.run(*deploy, f"--resize={after}", "--no-model-config", "--reduce-to=256")


def test_a_trained_bundle_serves_with_its_configurations_recipe_and_labels(nodes, tmp_path):
    files = timm(input_size=[3, 80, 80], crop_pct=0.5)
    files["config.json"]["label_names"] = ["red", "green", "blue"]
    model = saved_model(tmp_path / "model", files, (3, 80, 80))
    (data := tmp_path / "data").mkdir()
    for number, colour in enumerate(np.random.default_rng(0).integers(0, 256, (120, 3))):
        Image.new("RGB", (90, 70), tuple(colour)).save(data / f"{number}.png")
    report = train(model, data, tmp_path / "out", k=2, steps=0, quantise=False, threads=2)
    nodes.run("deploy", report.bundle)
    nodes.server().ready()

    # Only the middle half is green, so a crop of any usual share would be mostly blue.
    photo = Image.new("RGB", (200, 200), (0, 0, 255))
    photo.paste((0, 255, 0), (50, 50, 150, 150))
    photo.save(file := tmp_path / "photo.png")
    assert request(nodes.frontend(), "/classify", file.read_bytes())[1]["labels"][0] == "green"
