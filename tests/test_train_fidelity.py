"""What `train` writes keeps the model's answers on any server, and no fault costs its work."""

import os
import signal

import numpy as np
import onnx
import pytest
import torch

from open_bugs import final_check, open_bug
from tailcut.train import Unusable
from tailcut.train.balance import Classes
from tailcut.train.derived import learning
from tailcut.train.forms import Form
from tailcut.train.model import Model
from test_train_derived import SCALING, SIDE, Mobile, build, export, photos, steady_clock  # noqa: F401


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


def test_logits_that_may_be_a_taggers_get_no_parity_model_by_guess(photos, tmp_path):  # noqa: F811
    model = export(tmp_path, Mobile())
    model.with_name("config.json").unlink()
    with pytest.raises(Unusable, match="--form tag-logits"):
        build(model, photos)
    assert not (tmp_path / "bundle").exists()
    assert (build(model, photos, form="tag-logits").bundle / "manifest.json").exists()


@pytest.mark.parametrize(
    "level", [0, pytest.param(-5, marks=open_bug("they look like a tagger's"))]
)
def test_a_bare_classifiers_logits_need_no_flag(photos, tmp_path, level):  # noqa: F811
    model = export(tmp_path, Mobile(lambda x: x - x.mean(1, keepdim=True) + level))
    model.with_name("config.json").unlink()
    try:
        build(model, photos)
    except Unusable as error:
        final_check("--form logits" not in str(error), error)
        raise
    assert (tmp_path / "bundle/parity.onnx").exists()
