"""What `train` writes keeps the model's answers on any server, and no fault costs its work."""

import json
import os
import signal
import subprocess

import numpy as np
import onnx
import pytest
import torch
from PIL import Image

from fleets import TAILCUT
from open_bugs import final_check, open_bug
from tailcut.train import Unusable
from tailcut.train.balance import Classes
from tailcut.train.cost import Stopwatch
from tailcut.train.derived import Derived, learning
from tailcut.train.forms import Form
from tailcut.train.images import Images
from tailcut.train.model import Model
from test_train_derived import (  # noqa: F401
    SCALING,
    SIDE,
    Mobile,
    Uneven,
    build,
    evaluate,
    export,
    photos,
    steady_clock,
)


@pytest.mark.parametrize("finish", [torch.relu, lambda scores: scores.clamp(1, 5)])
def test_int8_keeps_a_last_activation_and_has_weights_that_any_processor_can_add(
    photos,  # noqa: F811
    tmp_path,
    finish,
):
    file = export(tmp_path, Mobile(finish))
    report = build(file, photos, serve="int8", weights="none", form="logits")
    model, served = Model(file, form="logits", **SCALING), report.bundle / "model.onnx"
    pixels = np.random.default_rng(0).integers(100, 156, (8, 3, 1, 1), np.uint8)
    pixels = np.tile(pixels, (SIDE, SIDE))
    found = model.replaced_by(served.read_bytes()).run(pixels)
    assert np.array_equal(finish(torch.tensor(found)), found)
    weights = map(onnx.numpy_helper.to_array, onnx.load(served).graph.initializer)
    assert max(np.abs(x.astype(int)).max() for x in weights if x.dtype == np.int8) <= 64


def test_int8_keeps_a_clamps_floor_amid_the_model(photos, tmp_path):  # noqa: F811
    file = export(tmp_path, Mobile(lambda scores: scores.clamp(1, 10) * 10))
    served = build(file, photos, serve="int8", weights="none").bundle / "model.onnx"
    black = np.zeros((1, 3, SIDE, SIDE), np.uint8)
    found = Model(file, **SCALING).replaced_by(served.read_bytes()).run(black)
    assert found == pytest.approx(10, abs=0.5)


def test_common_classes_do_not_make_up_for_a_rare_one_that_is_erased():
    given = np.repeat(np.arange(9), [60] * 8 + [10])
    classes, is_random = Classes(Form("logits"), np.eye(9)[given]), np.ones(len(given), bool)
    assert classes.uncommon_kept(np.eye(9)[given], is_random) > 0.99
    assert classes.uncommon_kept(np.eye(9)[given % 8], is_random) < 0.3


@pytest.mark.parametrize(("classes", "rare"), [(3, 1), (3, 0), (1000, 1), (30, 0), (1000, 0)])
def test_nor_for_one_that_has_too_few_photos_to_be_judged_alone(classes, rare):
    given = np.repeat(np.arange(3), [120, 120, rare])
    scores, is_random = 12 * np.eye(classes), np.ones(len(given), bool)
    sure, unsure = (Classes(Form("logits"), scores[given] / it) for it in (1, 20))
    if rare:
        assert sure.uncommon_kept(scores[given], is_random, is_copy=True) > 0.9
        assert unsure.uncommon_kept(scores[given % 2], is_random, is_copy=True) > 0.75
    assert sure.uncommon_kept(scores[given % 2], is_random, is_copy=bool(rare)) < 0.3


class Flagging(Mobile):
    """Its last class is for a white mark in a corner."""

    def __init__(self, classes: int):
        super().__init__()
        self.unused = classes - 4

    def forward(self, x):
        flag = 1000 * x[..., :2, :2].mean((1, 2, 3))[:, None] - 700
        return torch.cat([super().forward(x), (flag - 500).repeat(1, self.unused), flag], 1)


@pytest.mark.parametrize(
    ("classes", "how", "tiles"),
    [
        (12, {}, set()),
        (120, {"weights": "new", "steps": 150}, set()),
        (120, {"quantise": False}, {SIDE}),
    ],
)
def test_no_size_is_offered_that_could_erase_a_class_with_no_photo(
    photos,  # noqa: F811
    tmp_path,
    classes,
    how,
    tiles,
):
    bundle = build(export(tmp_path, Flagging(classes)), photos, **how).bundle
    code = json.loads((bundle / "manifest.json").read_text()).get("code", {"sizes": []})
    assert {size.get("tile", [0])[0] for size in code["sizes"]} == tiles


class WithPlaceholder(Mobile):
    def forward(self, x):
        logits = super().forward(x)
        return torch.cat([logits, logits[:, :1] - 30], 1)


@open_bug("on the photos it is like a class for something that none of them shows")
def test_a_class_that_never_wins_leaves_a_model_its_parity(photos, tmp_path):  # noqa: F811
    report = build(export(tmp_path, WithPlaceholder()), photos, quantise=False)
    has_parity = (report.bundle / "parity.onnx").exists()
    assert has_parity or "no photo was found for 1 of the classes" in str(report)
    final_check(has_parity, str(report))


def long_tail(lost: int) -> float:
    """How well 40 classes of one photo are kept, beside two common ones and 958 with none."""
    given = np.repeat(np.arange(42), [120, 120] + [1] * 40)
    scores, rebuilt = 20 * np.eye(1000), np.where(given < 42 - lost, given, 0)
    classes = Classes(Form("logits"), scores[given])
    return classes.uncommon_kept(scores[rebuilt], np.ones(len(given), bool))


def test_many_rare_classes_stand_in_for_those_with_no_photo():
    assert long_tail(lost=0) > 0.99 and long_tail(lost=20) <= 0.5


class Shades(torch.nn.Module):
    """It has a class for each of 40 shades of grey, and one for a white mark in a corner."""

    def forward(self, x):
        shades = torch.arange(40) * 5 / 127.5 - 1
        nearness = -200 * (x.mean((1, 2, 3))[:, None] - shades).abs()
        return torch.cat([nearness, 1000 * x[..., :1, :1].mean((1, 2, 3))[:, None] - 900], 1)


@open_bug("the rare classes that stand in for it say nothing of one that is unlike them")
def test_a_class_with_no_photo_is_kept_though_it_needs_more_detail_than_they_do(tmp_path):
    for name, mark in [("plain", None), ("marked", "white")]:
        (tmp_path / name).mkdir()
        for index in range(400):
            photo = Image.new("RGB", (SIDE, SIDE), (index % 40 * 5,) * 3)
            photo.paste(mark or photo.getpixel((0, 0)), (0, 0, 1, 1))
            photo.save(tmp_path / name / f"{index}.png")
    bundle = build(export(tmp_path, Shades()), tmp_path / "plain", quantise=False).bundle
    is_rebuilt = (bundle / "parity.onnx").exists()
    kept = evaluate(bundle, tmp_path / "marked")["agreement"] if is_rebuilt else 1
    final_check(kept > 0.5, kept)


def test_a_killed_worker_ends_the_run_and_the_next_one_carries_on(
    photos,  # noqa: F811
    tmp_path,
    monkeypatch,
    capfd,
):
    def dying(self, step, part, draw=learning._Learner.draw):
        if step == 3:
            os.kill(os.getpid(), signal.SIGKILL)
        return draw(self, step, part)

    model = export(tmp_path, Mobile())
    with monkeypatch.context() as patch, pytest.raises(Unusable, match="carry on"):
        patch.setattr(learning._Learner, "draw", dying)
        build(model, photos, steps=6)
    build(model, photos, steps=6)
    assert "resuming from step" in capfd.readouterr().err


@open_bug("only learning has checkpoints")
def test_a_resumed_run_does_not_search_again(photos, tmp_path, monkeypatch, capfd):  # noqa: F811
    def interrupted(self):
        raise KeyboardInterrupt

    model = export(tmp_path, Mobile())
    monkeypatch.setattr(Derived, "unlearned", interrupted)
    for _ in range(2):
        with pytest.raises(KeyboardInterrupt):
            build(model, photos, quantise=False)
    searches = capfd.readouterr().err.count("searching sizes")
    assert searches
    final_check(searches == 1, searches)


def test_a_layer_learns_though_most_of_its_inputs_are_dead():
    torch.manual_seed(0)
    for _ in range(20):
        weights = torch.zeros(16, 144)
        weights.grad = torch.randn(16, 2) @ torch.randn(2, 144) * (torch.rand(144) < 0.1)
        learning.Soap._move(weights, {}, rate=0.1)
        assert (weights * weights.grad).sum() < 0


@pytest.mark.parametrize("has_stem", [False, True])
def test_a_resumed_run_keeps_its_choice_of_stem(photos, tmp_path, monkeypatch, has_stem):  # noqa: F811
    def run(stem_is_better: bool):
        def shortfall(self, search):
            return (search is getattr(self, "search", search)) == stem_is_better

        monkeypatch.setattr(Derived, "_shortfall", shortfall)
        with pytest.raises(KeyboardInterrupt):
            build(model, photos, steps=2, quantise=False)

    def learn(job, lesson, name, seconds, learn=learning.learn):
        learned = learn(job, lesson, name, seconds)
        if name == "stem":
            return learned
        tuned.append(name)
        raise KeyboardInterrupt

    model, tuned = export(tmp_path, Uneven()), []
    monkeypatch.setattr(learning, "learn", learn)
    run(stem_is_better=has_stem)
    run(stem_is_better=not has_stem)
    assert tuned == ["stem-" * has_stem + "tuning"] * 2


def bare(folder, finish):
    model = export(folder, Mobile(finish))
    model.with_name("config.json").unlink()
    return model


@pytest.mark.parametrize(("level", "code"), [(0, "parity"), (-5, "slots")])
def test_a_bare_classifiers_logits_need_no_flag(photos, tmp_path, level, code):  # noqa: F811
    report = build(bare(tmp_path, lambda x: x - x.mean(1, keepdim=True) + level), photos)
    manifest = json.loads((report.bundle / "manifest.json").read_text())
    assert manifest["code"]["name"] == code and report.agreement > 0.9
    assert manifest["output"].get("may_be_tags", False) == ("--form" in str(report)) == bool(level)


def test_a_bare_taggers_form_is_not_guessed(photos, tmp_path):  # noqa: F811
    model = bare(tmp_path, lambda x: 4 * x - 3)
    with pytest.raises(Unusable, match="--form tag-logits"):
        build(model, photos, code="parity")
    assert not (tmp_path / "bundle").exists()
    bundle = build(model, photos, weights="none").bundle
    assert json.loads((bundle / "manifest.json").read_text())["output"]["may_be_tags"]


@pytest.mark.parametrize(
    "how",
    [
        {},
        {"weights": "new", "steps": 150},
        {"form": "tag-logits"},
        {"form": "tag-logits", "weights": "new", "steps": 150, "code": "slots"},
    ],
)
def test_a_bare_taggers_logits_are_rebuilt_with_their_tags(photos, tmp_path, how):  # noqa: F811
    model = Model(bare(tmp_path, lambda x: 4 * x - 3), **SCALING)
    bundle = build(model.path, photos, **how).bundle
    if "form" not in how:
        manifest = json.loads((bundle / "manifest.json").read_text())
        assert manifest["output"]["may_be_tags"]
        # The same parity model, judged as a tagger's by the decoder that serves.
        manifest["output"] |= {"form": "tag-logits", "may_be_tags": False}
        (bundle / "manifest.json").write_text(json.dumps(manifest))
    measured = subprocess.check_output([TAILCUT, "eval", bundle, "--data", photos, "--json"])
    pixels, _ = Images(photos, model.image_shape).read(np.arange(120))
    assert (model.run(pixels) > 0).any(1).mean() > 0.5
    assert json.loads(measured)["agreement"] > 0.7


@pytest.mark.parametrize(("minutes", "is_quicker"), [(0.01, False), (15, True)])
def test_a_resumed_run_takes_up_its_checkpoint_whatever_its_stopwatch_says(
    photos,  # noqa: F811
    tmp_path,
    monkeypatch,
    capfd,
    minutes,
    is_quicker,
):
    def interrupted(job, lesson, name, seconds, learn=learning.learn):
        learn(job, lesson, name, seconds)
        raise KeyboardInterrupt

    model = export(tmp_path, Mobile())
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(learning, "learn", interrupted)
        build(model, photos, steps=2, quantise=False)
    if is_quicker:
        monkeypatch.setattr(Stopwatch, "of_sizes", lambda *given, **_: [0.01] * len(given[3]))
    build(model, photos, steps=2, quantise=False, minutes=minutes)
    assert "resuming from step" in capfd.readouterr().err
    assert not list((tmp_path / "bundle").glob("*.pt"))
