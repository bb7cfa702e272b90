"""`tailcut train` harms nothing in `--out`, and guesses nothing from the folders of `--data`."""

# ruff: noqa: F811

import shutil
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest
import torch

from fleets import DEMO_BUNDLE, TAILCUT
from tailcut.train import Unusable, folder, run, train
from tailcut.train.images import Images
from test_train import (  # noqa: F401
    COLOURS,
    QUICK,
    Colours,
    any_parity_is_kept,
    evaluate,
    export,
    manifest,
    photos,
)

pytestmark = pytest.mark.usefixtures("any_parity_is_kept")

QUICK = QUICK | {"weights": "new"}


@pytest.fixture
def model(tmp_path) -> Path:
    return export(tmp_path, Colours())


def just_before_the_end(monkeypatch, action):
    draw = run.report.draw
    monkeypatch.setattr(run.report, "draw", lambda *arguments: (action(), draw(*arguments))[1])


@pytest.mark.parametrize("name", ["checkpoint.pt", "stem.pt", "model.onnx", "report.png", "notes"])
def test_a_folder_with_a_file_of_the_users_is_refused(photos, model, tmp_path, name):
    (out := tmp_path / "out").mkdir()
    torch.save({"settings": {}, "step": 1}, out / name)
    theirs = (out / name).read_bytes()
    with pytest.raises(Unusable, match=f"holds `{name}`.*\n.*new or empty folder"):
        train(model, photos, out, weights="own", steps=0, minutes=0.1)
    assert {path.name: path.read_bytes() for path in out.iterdir()} == {name: theirs}


def test_files_that_appear_during_a_run_are_kept(photos, model, tmp_path, monkeypatch):
    out = tmp_path / "out"
    theirs = [out / "model.onnx", out / "tuning.pt"]
    just_before_the_end(monkeypatch, lambda: [path.write_text("theirs") for path in theirs])
    with pytest.raises(Unusable, match="model.onnx` has appeared"):
        train(model, photos, out, **QUICK)
    assert [path.read_text() for path in theirs] == ["theirs"] * 2

    # The work is not lost either.
    theirs[0].unlink()
    with pytest.raises(Unusable, match="already holds a bundle"):
        train(model, photos, out, **QUICK)
    names = {"manifest.json", "model.onnx", "parity.onnx", "report.png", "tuning.pt"}
    assert {path.name for path in out.iterdir()} == names
    assert theirs[1].read_text() == "theirs"


def test_two_runs_do_not_share_a_folder(photos, model, tmp_path, monkeypatch):
    out, said = tmp_path / "out", []
    command = [TAILCUT, "train", "--model", model, "--data", photos, "--out", out]
    command += ["--weights=new", "--steps=2", "--threads=1", "--version=2"]
    just_before_the_end(
        monkeypatch, lambda: said.append(subprocess.run(command, capture_output=True).stderr)
    )
    train(model, photos, out, **QUICK)
    assert b"another run is writing" in said[0] and manifest(out)["version"] == "1"


def test_a_run_that_an_earlier_release_left_carries_on(photos, model, tmp_path, monkeypatch):
    first, out = tmp_path / "first", tmp_path / "out"
    out.mkdir()
    with monkeypatch.context() as patch:
        just_before_the_end(patch, lambda: shutil.copy(first / "checkpoint.pt", out))
        train(model, photos, first, **QUICK)
    (out / "checkpoint.draft").write_bytes(b"half of the next")
    assert train(model, photos, out, **QUICK | {"steps": 1}).steps == 2


def test_another_runs_checkpoint_is_kept(photos, model, tmp_path, monkeypatch):
    first, out = tmp_path / "first", tmp_path / "out"
    out.mkdir()
    just_before_the_end(monkeypatch, lambda: shutil.copy(first / "checkpoint.pt", out))
    train(model, photos, first, **QUICK)
    train(model, photos, out, weights="none")
    assert (out / "checkpoint.pt").exists() and not (first / "checkpoint.pt").exists()


@pytest.mark.parametrize("parts", [("train", "valid"), ("Training", "Validation"), ("val", "test")])
def test_train_and_eval_each_keep_to_their_part(photos, tmp_path, parts):
    for part, colour in zip(parts, ["blue", "green"], strict=True):
        shutil.copytree(photos / colour, tmp_path / part)
    images = Images(tmp_path, (3, 8, 8))
    assert len(images) - len(images.unseen) == evaluate(DEMO_BUNDLE, tmp_path)["images"] == 100


def test_folders_name_the_classes_only_if_the_model_bears_out_each(photos, model, tmp_path):
    # Most photos are in the right place by the alphabet, but the last two classes change places.
    data = tmp_path / "data"
    for colour, name, count in [("blue", "blue", 100), ("green", "verdant", 9), ("red", "red", 9)]:
        (data / name).mkdir(parents=True)
        for index in range(count):
            shutil.copy(photos / colour / f"{index}.png", data / name)
    said = str(train(model, data, tmp_path / "unnamed", **QUICK))
    assert not manifest(tmp_path / "unnamed")["output"].get("labels")
    assert "pass `--labels`" in said

    (data / "verdant").rename(data / "green")
    train(model, data, tmp_path / "named", **QUICK)
    assert manifest(tmp_path / "named")["output"]["labels"] == list(COLOURS)


def test_accuracy_is_not_measured_against_folders_that_are_out_of_order(photos, model, tmp_path):
    data = tmp_path / "data"
    for colour, name, count in [
        ("blue", "blue", 100),
        ("green", "verdant", 22),
        ("red", "red", 22),
    ]:
        (data / name).mkdir(parents=True)
        for index in range(count):
            shutil.copy(photos / colour / f"{index}.png", data / name)
    assert train(model, data, tmp_path / "guessed", **QUICK).base_top1 is None
    labels = ["blue", "verdant", "red"]
    assert train(model, data, tmp_path / "told", labels=labels, **QUICK).base_top1 == 1


@pytest.mark.parametrize("renames", range(5))
def test_a_run_that_is_killed_as_it_publishes_leaves_no_part_of_a_bundle(tmp_path, renames):
    publish = """if True:
        import itertools, os, pathlib, sys
        from tailcut.train import folder
        out, count = pathlib.Path(sys.argv[1]), itertools.count()
        def die(event, _):
            if event in ("os.rename", "shutil.rmtree") and next(count) == int(sys.argv[2]):
                os.kill(os.getpid(), 9)
        sys.addaudithook(die)
        with folder.claimed(out):
            folder.publish(out, {"model.onnx": b"a", "parity.onnx": b"b"}, b"c")
    """
    assert subprocess.run([sys.executable, "-Bc", publish, tmp_path, str(renames)]).returncode == -9
    assert (tmp_path / "manifest.json").exists() == (renames == 4)
    with suppress(Unusable):
        folder.check_free(tmp_path)
        with folder.claimed(tmp_path):
            assert not renames
    found = {path.name: path.read_bytes() for path in tmp_path.iterdir() if path.is_file()}
    whole = {"model.onnx": b"a", "parity.onnx": b"b", "manifest.json": b"c"}
    assert found == (whole if renames else {})
