"""`train` measures on photos that are new to the model, and names it as `deploy` does."""

# ruff: noqa: F811

import shutil

import numpy as np
import pytest

from tailcut.train.confidence import calibrate, confidence
from tailcut.train.images import Images
from tailcut.train.subject import LEARNED, Subject
from test_recipes import deployed
from test_train import COLOURS, Colours, export, photos  # noqa: F401


def test_photos_with_no_close_call_say_nothing_for_one():
    gap = np.random.default_rng(0).uniform(0.85, 1, 1000)
    curve = calibrate(gap, np.ones(1000, bool))
    assert confidence(curve, np.array([0, 0.08, 0.5])).max() <= 0.5
    assert confidence(curve, gap).min() > 0.99


def held_out_of(model, data) -> Subject:
    subject = Subject(model, None, 1)
    subject.open_photos(data)
    subject.hold_out(seconds=600)
    return subject


@pytest.mark.parametrize(
    ("is_sorted", "name"), [(True, "{}"), (False, "{}"), (False, "{}2017"), (True, "Seg_{}")]
)
def test_a_data_sets_own_training_part_is_never_measured_on(photos, tmp_path, is_sorted, name):
    shutil.copytree(photos, tmp_path / "set" / name.format("train"))
    for colour in COLOURS:
        folder = tmp_path / "set" / name.format("val") / (colour * is_sorted)
        folder.mkdir(parents=True, exist_ok=True)
        for number in range(20):
            shutil.copy(photos / colour / f"{number}.png", folder / f"{colour}{number}.png")
    subject = held_out_of(export(tmp_path, Colours()), tmp_path / "set")
    assert sorted(subject.held_out.indices) == list(range(301, 361))
    assert sorted(subject.training) == list(range(301))
    assert subject.labels == list(COLOURS) and LEARNED not in subject.doubts


def test_classes_that_are_named_like_parts_stay_classes(photos, tmp_path):
    names = ["bullet train", "test tube", "train"]
    for colour, name in zip(COLOURS, names, strict=True):
        shutil.copytree(photos / colour, tmp_path / name)
    assert Images(tmp_path, (3, 8, 8)).class_names == names


def test_a_model_that_is_never_wrong_may_have_learned_the_photos(photos, tmp_path):
    assert LEARNED in held_out_of(export(tmp_path, Colours()), photos).doubts


@pytest.mark.parametrize(
    ("file", "given", "name"),
    [
        ("net.a1.onnx", "net.a1.onnx", "net.a1"),
        ("my (own) net.onnx", "my (own) net.onnx", "my--own--net"),
        ("repo/photos/1/model.onnx", "repo/photos/1/model.onnx", "photos"),
        ("repo/photos/1/model.onnx", "repo/photos", "photos"),
        ("checkpoints/2027/onnx/model.onnx", "checkpoints/2027", "2027"),
    ],
)
def test_train_and_deploy_give_a_model_one_name(nodes, tmp_path, file, given, name):
    (path := tmp_path / file).parent.mkdir(parents=True, exist_ok=True)
    export(tmp_path, Colours()).rename(path)
    if given.startswith("checkpoints"):
        (tmp_path / given / "config.json").write_text("{}")
    assert deployed(nodes, tmp_path / given)["model"] == name
    assert Subject(tmp_path / given, None, 1).name == name
