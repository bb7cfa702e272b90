"""`tailcut train` on tiny models of every kind, with its bundles then read by the Rust side."""

import json
import signal
import subprocess
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import onnx
import pytest
import torch
from PIL import Image
from torch import nn

from fleets import DEMO_BUNDLE, TAILCUT
from tailcut.train import Unusable, images, train
from tailcut.train.balance import Classes
from tailcut.train.confidence import calibrate, confidence
from tailcut.train.cost import Stopwatch
from tailcut.train.forms import Form
from tailcut.train.measure import Rebuilt
from tailcut.train.model import Model
from tailcut.train.scratch.networks import to_onnx

COLOURS = {"blue": (40, 40, 160), "green": (40, 160, 40), "red": (160, 40, 40)}
QUICK = {"steps": 2, "threads": 1}


class Colours(nn.Module):
    """Names the strongest colour, through enough arithmetic to give a parity model a budget."""

    def __init__(self, layout="CHW", scale=1.0, softmax=False, classes=3):
        super().__init__()
        self.layout, self.scale, self.softmax = layout, scale, softmax
        self.blur = nn.Conv2d(3, 96, 5, padding=2, bias=False)
        self.head = nn.Linear(96, classes)
        with torch.no_grad():
            self.blur.weight[:] = torch.eye(3).flip(0).repeat(32, 1)[..., None, None] / 25
            self.head.weight.zero_()[:3] = torch.eye(3).repeat(1, 32) / 500
            self.head.bias.zero_()

    def forward(self, x):
        x = x.permute(0, 3, 1, 2) if self.layout == "HWC" else x
        scores = self.head(self.blur(x.float() * self.scale).mean((2, 3)))
        return scores.softmax(1) if self.softmax else scores


def export(folder: Path, network: nn.Module, shape=(3, 12, 12), dtype=np.uint8) -> Path:
    path = folder / "their model.onnx"
    path.write_bytes(to_onnx(network, {"x": np.zeros((1, *shape), dtype)}, "y"))
    return path


def evaluate(bundle: Path, data: Path) -> dict:
    command = [TAILCUT, "eval", bundle, "--data", data, "--json", "--threads", "1"]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)


def manifest(bundle: Path) -> dict:
    return json.loads((bundle / "manifest.json").read_text())


@pytest.fixture(scope="module")
def photos(tmp_path_factory) -> Path:
    folder, random = tmp_path_factory.mktemp("photos"), np.random.default_rng(0)
    for name, colour in COLOURS.items():
        (folder / name).mkdir()
        for index in range(100):
            pixels = (colour + random.integers(60, size=(14, 18, 3))).astype(np.uint8)
            Image.fromarray(pixels).save(folder / name / f"{index}.png")
    (folder / "red/broken.jpg").write_bytes(b"not a photo")
    return folder


@pytest.mark.parametrize(
    "code, k, layout, floats, softmax",
    [
        ("parity", 4, "CHW", False, False),
        ("parity", 3, "HWC", True, True),
        ("slots", 9, "HWC", False, True),
        ("tile", 2, "CHW", True, False),
        ("sum", 2, "CHW", False, True),
    ],
)
def test_a_trained_bundle_rebuilds_labels_in_rust(
    photos, tmp_path, monkeypatch, code, k, layout, floats, softmax
):
    monkeypatch.setattr(images, "CACHE_BYTES", 100_000)  # so that half are streamed from disk
    network = Colours(layout, 64 if floats else 1, softmax)
    shape = (3, 13, 11) if layout == "CHW" else (13, 11, 3)
    model = export(tmp_path, network, shape, np.float32 if floats else np.uint8)
    scaling = {"mean": [100, 100, 100], "std": 64} if floats else {}
    out = tmp_path / "bundle"
    report = train(
        model, photos, out, code=code, k=k, weights="new", steps=100, threads=1, **scaling
    )

    written = manifest(out)
    assert (written["model"], written["input"]["layout"]) == ("their-model", layout)
    assert written["output"]["labels"] == list(COLOURS)
    assert written["output"]["form"] == ("probabilities" if softmax else "logits")
    assert written["code"]["losses_covered"] == (k if code == "slots" else 1)
    assert report.parity_work <= 1.25 and report._repr_png_().startswith(b"\x89PNG")
    assert len(list(out.iterdir())) == 4

    summary = evaluate(out, photos)
    for share in ("base_top1", "agreement", "agreement_partial", "agreement_one_class"):
        assert summary[share] > 0.8 and getattr(report, share) > 0.8


def test_a_large_model_with_its_weights_in_a_second_file(photos, tmp_path):
    network = nn.Sequential(nn.AvgPool2d(16), Colours(classes=1000))
    model = export(tmp_path, network, (3, 224, 224), np.float32)
    proto = onnx.load(model)
    proto.graph.input[0].type.tensor_type.shape.dim[0].dim_value = 1
    onnx.save(proto, model, save_as_external_data=True)
    train(model, photos, tmp_path / "bundle", mean=0, std=1, resize="squeeze", **QUICK)
    assert evaluate(tmp_path / "bundle", photos / "red")["images"] == 100


def test_time_ends_a_run_that_has_steps_left(photos, tmp_path, capsys):
    model = DEMO_BUNDLE / "model.onnx"
    train(model, photos, tmp_path, weights="new", minutes=0.02, steps=10**9, threads=1)
    said = capsys.readouterr().err
    assert "step 1," in said and "more `--minutes` would help" in said


@pytest.fixture
def any_parity_is_kept(monkeypatch):
    """A network of a few steps may erase a class by chance, and the machine's load decides its
    layers. `train` would then rightly leave it out."""
    monkeypatch.setattr(Rebuilt, "erases", False)


@pytest.mark.usefixtures("any_parity_is_kept")
def test_an_interrupted_run_carries_on_but_only_as_the_same_run(photos, tmp_path, capsys):
    model, out = export(tmp_path, Colours()), tmp_path / "bundle"
    flags = ["--model", model, "--data", photos, "--out", out, "--threads", "1", "--weights", "new"]
    command = [TAILCUT, "train", *flags, "--steps", "1000000"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as run:
        try:
            next(line for line in run.stderr if "step 1," in line)
        finally:
            run.send_signal(signal.SIGINT)
        assert "the same command carries on" in run.stderr.read()
    assert run.returncode == 130 and not (out / "manifest.json").exists()
    step = torch.load(out / "checkpoint.pt")["step"]

    with pytest.raises(Unusable, match="unfinished run with another k"):
        train(model, photos, out, k=2, weights="new", **QUICK)
    assert train(model, photos, out, weights="new", steps=step + 3, threads=1).steps == step + 3
    assert f"resuming from step {step}" in capsys.readouterr().err
    with pytest.raises(Unusable, match="already holds a bundle"):
        train(model, photos, out, **QUICK)


class Constant(Colours):
    def forward(self, x):
        return super().forward(x) * 0


class Masked(Colours):
    def forward(self, x):
        return torch.where(torch.arange(3) == 1, torch.finfo(torch.float32).min, super().forward(x))


@pytest.mark.parametrize(
    "network, shape, dtype, settings, phrase",
    [
        (nn.Linear(4, 2), (4,), np.float32, {}, "not a batch of images"),
        (
            nn.Conv2d(3, 3, 1),
            (3, 8, 8),
            np.float32,
            {"mean": 0, "std": 255, "form": "logits"},
            "N, classes",
        ),
        (Colours(), (3, 8, 8), np.int64, {}, "float32 or uint8"),
        (Colours(), (3, 8, 8), np.float32, {}, "pass `--mean` and `--std`"),
        (Colours(), (3, 8, 8), np.float32, {"mean": 0.5, "std": 0.25}, "multiply both by 255"),
        (Colours(), (3, 8, 8), np.float32, {"mean": 0, "std": [9, 9]}, "one for each channel"),
        (Colours(), (3, 8, 8), np.uint8, {"mean": 128}, "not normalised"),
        (Colours(), (3, 4, 4), np.uint8, {"k": 9}, "too small"),
        (Colours(), (3, 8, 8), np.uint8, {"k": 5}, "not supported"),
        (Colours(), (3, 8, 8), np.uint8, {"labels": ["a"]}, "has 3 classes"),
        (Colours(), (3, 8, 8), np.uint8, {"version": "a/b"}, "part of a URL"),
        (Colours(), (3, 8, 8), np.uint8, {"output": "z"}, "`--output`"),
        (Masked(), (3, 8, 8), np.uint8, {"code": "sum", "form": "logits"} | QUICK, "adds scores"),
        (Constant(), (3, 8, 8), np.uint8, {}, "the same scores for every image"),
    ],
)
def test_an_unusable_model_is_refused_before_anything_is_written(
    photos, tmp_path, network, shape, dtype, settings, phrase
):
    with pytest.raises(Unusable, match=phrase):
        train(export(tmp_path, network, shape, dtype), photos, tmp_path / "out", **settings)
    assert not (tmp_path / "out").exists()


def test_unusable_files_are_refused(tmp_path):
    def refused(phrase: str, model=DEMO_BUNDLE / "model.onnx", data=tmp_path):
        with pytest.raises(Unusable, match=phrase):
            train(model, data, tmp_path / "out")

    refused("cannot load", model=DEMO_BUNDLE / "manifest.json")
    refused("is not a folder", data=tmp_path / "missing")
    refused("holds 0 images")
    for index in range(60):
        (tmp_path / f"{index}.jpg").touch()
    refused("cannot be read")
    (tmp_path / "t10k-images-idx3-ubyte").touch()
    refused("no training set")
    (tmp_path / "train-images-idx3-ubyte").write_bytes(b"\0\0\x08\x03")
    refused("not a whole IDX file")


def test_the_stopwatch_does_not_count_waiting_for_a_core():
    stopwatch = Stopwatch(Model(DEMO_BUNDLE / "model.onnx"))
    waiting = SimpleNamespace(run=lambda *_: time.sleep(0.1))
    [ratio] = stopwatch.ratios([(waiting, {})], seconds=0)
    assert ratio * stopwatch.model_seconds < 0.05


def test_confidence_recovers_a_known_chance():
    random = np.random.default_rng(0)
    gap = random.random(50_000).round(2)
    curve = calibrate(gap, random.random(len(gap)) < 0.3 + 0.6 * gap**2)
    assert np.abs(confidence(curve, gap) - (0.3 + 0.6 * gap**2)).mean() < 0.015
    assert 0.99 < confidence(calibrate(np.ones(5000), np.ones(5000, bool)), 1) < 1


def test_confidence_is_for_classes_as_common_as_they_are():
    random = np.random.default_rng(0)
    is_rare = random.random((5000, 4)) < 0.1
    agrees = random.random(is_rare.shape) < np.where(is_rare, 0.4, 0.9)
    # Half of the rare photos were sought out.
    is_random = ~is_rare | (random.random(is_rare.shape) < 0.5)
    gap, classes = random.random(is_rare.shape), Classes(Form("logits"), np.eye(2)[is_rare * 1])
    rebuilt = SimpleNamespace(gap=gap, agrees=agrees, is_random=is_random, classes=classes)
    claimed = confidence(Rebuilt.curve.fget(rebuilt), gap).mean()
    assert claimed == pytest.approx(agrees[is_random].mean(), abs=0.01)


class Halved(Colours):
    def forward(self, x):
        return super().forward(x).softmax(1) / 2


def test_int8_does_not_rescale_the_scores(photos, tmp_path):
    flags = {"form": "probabilities", "serve": "int8", "weights": "none"}
    with pytest.raises(Unusable, match="before any rounding"):
        train(export(tmp_path, Halved()), photos, tmp_path / "out", **flags)
