"""`tailcut eval`, and how the command finds what it needs."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from PIL import Image

from fleets import DEMO_BUNDLE, ROOT, TAILCUT, Oracle
from linear_bundle import CLASSES, EXPORTS, random_pixels, true_labels
from tailcut.train.images import read_idx

IMAGES = ROOT / "demo/images"


def tailcut(*arguments, executable=TAILCUT, env=None) -> subprocess.CompletedProcess:
    return subprocess.run([executable, *arguments], capture_output=True, text=True, env=env)


def evaluate(bundle: Path, data: Path) -> dict:
    result = tailcut("eval", bundle, "--data", data, "--json", "--threads", "4")
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def save_photos(folder: Path, count: int, labelled: bool) -> Path:
    pixels = random_pixels(count)
    for index, (image, label) in enumerate(zip(pixels, true_labels(pixels), strict=True)):
        place = folder / str(label) if labelled else folder
        place.mkdir(parents=True, exist_ok=True)
        Image.fromarray(np.moveaxis(image, 0, 2)).save(place / f"{index}.png")
    return folder


@pytest.mark.parametrize("version", ["1", "2"])
def test_a_demo_bundle_is_as_good_as_it_says(images, version):
    bundle = ROOT / "demo/bundles" / version
    summary = evaluate(bundle, IMAGES)

    labels = read_idx(IMAGES / "t10k-labels-idx1-ubyte.gz")
    scores = Oracle(bundle).scores(images)
    assert summary["base_top1"] == (scores.argmax(1) == labels).mean() >= 0.91

    # Training measured this with the Python twins of the encoder and decoder, on other images.
    measured = json.loads((bundle / "manifest.json").read_text())["measured"]
    assert summary["agreement"] == pytest.approx(measured["agreement"], abs=0.03)
    assert summary["agreement_partial"] == min(summary["agreement_by_members"][:-1])


@pytest.mark.parametrize("export", EXPORTS, ids=str)
def test_an_exact_code_rebuilds_all_but_near_ties(export, tmp_path):
    photos = save_photos(tmp_path / "photos", 400, labelled=True)
    assert len(list(photos.iterdir())) == CLASSES
    summary = evaluate(export.write(tmp_path / "bundle"), photos)
    assert (summary["images"], summary["base_top1"]) == (400, 1.0)
    assert summary["agreement_by_members"][0] == 1.0
    for share in ("rebuilt_top1", "agreement", "agreement_partial", "agreement_one_class"):
        assert summary[share] > 0.96


def test_folders_in_alphabetical_order_are_classes_only_if_the_model_bears_out_each(tmp_path):
    photos = save_photos(tmp_path / "photos", 200, labelled=True)
    for folder in list(photos.iterdir()):
        folder.rename(photos / f"class {folder.name}")
    bundle = EXPORTS[0].write(tmp_path / "bundle")
    assert evaluate(bundle, photos)["base_top1"] == 1
    (photos / f"class {CLASSES - 2}").rename(photos / "the last")
    assert evaluate(bundle, photos)["base_top1"] is None


def test_unlabelled_photos_are_measured_and_a_broken_one_is_skipped(tmp_path):
    photos = save_photos(tmp_path / "photos", 60, labelled=False)
    (photos / "broken.jpg").write_bytes(b"not a photo")
    summary = evaluate(EXPORTS[0].write(tmp_path / "bundle"), photos)
    assert (summary["images"], summary["skipped"]) == (60, 1)
    assert summary["base_top1"] is summary["rebuilt_top1"] is None
    assert summary["agreement_one_class"] > 0.9


def test_too_few_images_are_refused(tmp_path):
    result = tailcut("eval", DEMO_BUNDLE, "--data", save_photos(tmp_path, 1, labelled=False))
    assert (result.returncode, result.stdout) == (1, "")
    assert "fills no group" in result.stderr


def test_a_damaged_bundle_is_refused_by_name(tmp_path):
    bundle = shutil.copytree(DEMO_BUNDLE, tmp_path / "bundle")
    os.truncate(bundle / "parity.onnx", 1000)
    result = tailcut("eval", bundle, "--data", IMAGES, "--json")
    assert (result.returncode, result.stdout) == (1, "")
    assert result.stderr.startswith(f"error: `{bundle}/parity.onnx` is damaged")


def test_a_bare_installation_names_what_it_lacks(tmp_path):
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", tmp_path], check=True)
    executable = shutil.copy(TAILCUT, tmp_path / "bin")

    result = tailcut("train", "--model", "model.onnx", executable=executable, env={})
    assert result.returncode == 1
    assert "the `train` extra" in result.stderr

    for env in ({}, {"ORT_DYLIB_PATH": str(tmp_path / "missing.so")}):
        result = tailcut("eval", DEMO_BUNDLE, "--data", IMAGES, executable=executable, env=env)
        assert result.returncode == 1
        assert "cannot load ONNX Runtime" in result.stderr
        assert "hint:" in result.stderr
