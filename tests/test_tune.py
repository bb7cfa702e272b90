"""`tailcut tune`, and `tailcut plan` with no workload."""

import json
import os
import pty
import shutil
import signal
import subprocess

import pytest
import torch
from torch import nn

from fleets import DEMO_BUNDLE, TAILCUT
from tailcut.tune.run import warn_if_busy
from test_bench import workload
from test_train_derived import Mobile, export, paint
from variants import ending_in, node

SCALING = ["--mean", "127.5", "--std", "127.5", "--resize", "squeeze"]
# No machine is too slow for this deadline.
EASY = ["--deadline-ms=20000", "--rate=5", "--minutes=1"]


class Residual(Mobile):
    """Its time goes to wide convolutions, as a ResNet's does, so int8 saves much of it."""

    def __init__(self, finish=lambda scores: scores):
        super().__init__(finish)
        torch.manual_seed(0)
        widths = [(12, 192), *[(192, 192)] * 6, (192, 12)]
        self.layers = nn.ModuleList(nn.Conv2d(*pair, 3, 1, 1) for pair in widths)

    def pool(self, x):
        y = x
        for layer in self.layers:
            y = layer(y).relu()
        return super().pool(x + y)


@pytest.fixture(scope="module")
def photos(tmp_path_factory):
    return paint(tmp_path_factory.mktemp("photos"), 32, 32)


def tailcut(*arguments, **options) -> subprocess.CompletedProcess:
    return subprocess.run([TAILCUT, *arguments], capture_output=True, text=True, **options)


def tuned(model, photos, out, *flags) -> dict:
    done = tailcut("tune", model, "--data", photos, "--out", out, "--json", *EASY, *flags)
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout)


def planned(*flags) -> dict:
    done = tailcut("plan", "--json", *flags)
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout)


@pytest.mark.parametrize("kind", ["classifier", "tagger", "embedding"])
def test_each_kind_of_model_gets_a_bundle_that_deploys(nodes, photos, tmp_path, kind):
    finish = (
        (lambda x: (4 * (x - x.mean(1, keepdim=True)) - 1).sigmoid()) if kind == "tagger" else None
    )
    model = export(tmp_path, Mobile(finish) if finish else Mobile())
    flags = ["--form=embedding"] * (kind == "embedding")
    result = tuned(model, photos, tmp_path / "out", *SCALING, *flags)

    original, int8, *_ = result["options"]
    assert (original["precision"], original["agreement"], int8["precision"]) == (
        "original",
        1,
        "int8",
    )
    # A quarter chose the recipe, and half of the rest set its ranges.
    assert int8["agreement"] > 0.97 and 0 < int8["photos_compared"] <= 45
    assert all(result[name] > 0 for name in ["model_ms", "cores_per_job", "mbit_per_frontend"])
    cores = result["server_cores"] + result["frontend_cores"]
    assert result["core_hours_per_million"] == pytest.approx(cores * 1e6 / 5 / 3600)
    manifest = json.loads((tmp_path / "out/manifest.json").read_text())
    assert manifest["version"] == result["version"] and manifest["measured"]["model_ms"] > 0
    assert ("original" in manifest["measured"]) == (result["precision"] != "original")
    assert result["next"][1].startswith(f"tailcut rollout start {result['version']} ")
    for command in result["next"]:
        nodes.run(*command.split()[1:])
    assert result["version"] in nodes.run("status").stdout


def test_a_model_whose_outputs_cannot_be_compared_is_sized_as_it_is(photos, tmp_path):
    ending = [node("Neg", ["raw"], ["vector"]), node("Abs", ["raw"], ["other"])]
    model = ending_in(
        tmp_path / "two.onnx", ending, ["other", "vector"], export(tmp_path, Mobile())
    )
    result = tuned(model, photos, tmp_path / "out", *SCALING, "--form=embedding")
    assert result["precision"] == "original" and "one embedding" in result["skipped"]["int8"]


def test_a_bundle_is_tuned_with_its_own_recipe_and_labels(photos, tmp_path):
    (labels := tmp_path / "labels.txt").write_text("red\ngreen\nblue\n")
    flags = [
        *SCALING[:4],
        "--resize=crop",
        "--crop-share=0.9",
        "--labels",
        labels,
        "--name=colours",
        "--version=mine",
    ]
    tuned(export(tmp_path, Mobile()), photos, tmp_path / "first", *flags)
    tuned(tmp_path / "first", photos, tmp_path / "second")
    first, second = (
        json.loads((tmp_path / x / "manifest.json").read_text()) for x in ["first", "second"]
    )
    for field in ["format", "model", "input", "output"]:
        assert first[field] == second[field]
    assert first["version"] == "mine" != second["version"]


def test_if_nothing_fits_it_writes_nothing_and_names_a_deadline(photos, tmp_path):
    command = ["tune", export(tmp_path, Residual()), "--data", photos, "--out", tmp_path / "out"]
    done = tailcut(*command, *SCALING, "--deadline-ms=1", "--rate=5", "--minutes=1", "--json")
    result = json.loads(done.stdout)
    assert done.returncode == 1 and not (tmp_path / "out").exists()
    assert result["precision"] is None and {x["flaw"] for x in result["options"]} == {"too slow"}
    assert result["deadline_that_fits_ms"] > min(x["model_ms"] for x in result["options"])
    assert f"--deadline-ms={result['deadline_that_fits_ms']} " in done.stderr


@pytest.mark.parametrize(
    ("flags", "said"),
    [
        (["--out=full"], "holds `mine.txt`"),
        (["--out=full/mine.txt"], "cannot write to"),
        ([f"--out={DEMO_BUNDLE}"], "already holds a bundle"),
        (["--data=PHOTOS"], "`PHOTOS` is not a folder"),
        (["--rate=0"], "photos a second"),
        (["--rate=nan"], "photos a second"),
        (["--agreement=97"], "such as 0.97"),
        (["--version=a/b"], "cannot be part of a URL"),
        (["--mean=0"], "is a bundle"),
    ],
)
def test_bad_input_is_named_and_nothing_is_touched(photos, tmp_path, flags, said):
    (tmp_path / "full").mkdir()
    (tmp_path / "full/mine.txt").write_text("mine")
    done = tailcut("tune", DEMO_BUNDLE, "--data", photos, "--out=new", *flags, cwd=tmp_path)
    assert done.returncode == 1 and said in done.stderr and "Traceback" not in done.stderr
    assert [x.name for x in tmp_path.rglob("*")] == ["full", "mine.txt"]
    assert (tmp_path / "full/mine.txt").read_text() == "mine"


def test_it_names_unreadable_photos_and_says_when_too_few_were_compared(photos, tmp_path):
    data = shutil.copytree(photos, tmp_path / "photos")
    (data / "cut.png").write_bytes((data / "0.png").read_bytes()[:100])
    command = ["tune", export(tmp_path, Mobile()), "--data", data, "--out", tmp_path / "out"]
    done = tailcut(*command, *SCALING, *EASY)
    assert f"skipped 1 images that cannot be read, such as `{data}/cut.png`" in done.stderr
    assert "photos cannot show whether int8 keeps an agreement of 0.97" in done.stdout


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP])
def test_a_run_that_is_ended_halfway_leaves_nothing(photos, tmp_path, ending):
    (work := tmp_path / "work").mkdir()
    command = [TAILCUT, "tune", export(tmp_path, Mobile()), "--data", photos, *SCALING, *EASY]
    with subprocess.Popen(
        [*command, "--out", work / "out"],
        env=os.environ | {"TMPDIR": str(work)},
        stderr=subprocess.PIPE,
        text=True,
        preexec_fn=lambda: signal.signal(ending, signal.SIG_DFL),
    ) as tuning:
        assert any("timing it as it is" in line for line in tuning.stderr)
        tuning.send_signal(ending)
        assert "Traceback" not in tuning.stderr.read()
    assert tuning.returncode == 128 + ending and not list(work.iterdir())


@pytest.mark.parametrize("load_a_core", [0.5, 2])
def test_only_a_busy_machine_gets_a_warning(monkeypatch, capsys, load_a_core):
    monkeypatch.setattr(os, "getloadavg", lambda: (load_a_core * os.cpu_count(), 0, 0))
    warn_if_busy()
    assert ("this machine is busy" in capsys.readouterr().err) == (load_a_core > 1)


def test_a_terminal_gets_a_progress_bar(photos, tmp_path):
    ours, its = pty.openpty()
    subprocess.run(["stty", "cols", "100", "rows", "24"], stdin=its, check=True)
    command = [TAILCUT, "tune", export(tmp_path, Mobile()), "--data", photos, *SCALING, *EASY]
    with subprocess.Popen([*command, "--out", tmp_path / "out"], stderr=its) as tuning:
        os.close(its)
        shown = b""
        with pytest.raises(OSError):
            while True:
                shown += os.read(ours, 4096)
    os.close(ours)
    assert tuning.returncode == 0
    assert "█" in shown.decode() and b"trying int8" in shown and b"120 images" in shown


def test_a_fleet_grows_with_the_rate_and_keeps_room_to_spare(photos):
    small, large = (
        planned("--model-ms=10", f"--rate={rate}", "--data", photos)["fleet"]
        for rate in [400, 120_000]
    )
    for fleet, rate in [(small, 400), (large, 120_000)]:
        assert 0.5 < rate * fleet["server_cpu_ms"] / 1e3 / fleet["server_cores"] <= 0.8
        assert rate * fleet["frontend_cpu_ms"] / 1e3 / fleet["frontend_cores"] <= 0.6
        sent = fleet["mbit_per_frontend"] * fleet["frontends"] / 8e-3 / rate
        # These are larger than their rows, so the uploads fill a link first.
        assert sent == pytest.approx((photos / "0.png").stat().st_size / 1e3, rel=0.05)
    assert small["frontends"] == 2 and large["cores_per_server"] == 8


def test_a_model_that_plan_times_itself_gets_a_margin_for_a_servers_other_work(tmp_path, photos):
    train = ["train", "--model", export(tmp_path, Residual()), "--data", photos, *SCALING]
    assert not tailcut(*train, "--weights=none", "--out", tmp_path / "out").returncode
    flags = ["--bundle", tmp_path / "out", "--rate=100", "--deadline-ms=20000"]
    timed = tailcut("plan", "--json", *flags)
    assert "INFO" not in timed.stderr
    plan = json.loads(timed.stdout)
    given = planned(*flags, f"--model-ms={plan['one_core_ms']}")
    margin_ms = plan["fleet"]["server_cpu_ms"] - given["fleet"]["server_cpu_ms"]
    assert margin_ms > 0.1 * plan["one_core_ms"]


def test_the_deadline_that_plan_names_does_fit():
    refused = planned("--model-ms=200", "--rate=20")
    assert refused["fleet"] is None
    fitting = f"--deadline-ms={refused['deadline_that_fits_ms']:.0f}"
    assert planned("--model-ms=200", "--rate=20", fitting)["fleet"]["missed"] <= 0.001


def test_plan_times_a_bundle_that_has_no_time_and_lists_no_parity_policy(photos, tmp_path):
    train = ["train", "--model", export(tmp_path, Mobile()), "--data", photos, *SCALING]
    assert not tailcut(*train, "--weights=none", "--out", tmp_path / "out").returncode
    file = workload(tmp_path, duration_s=1)
    plan = planned(file, "--bundle", tmp_path / "out", "--set=service.median_ms=0")
    assert {x["policy"] for x in plan["policies"]} == {
        "auto",
        "plain",
        "hedge",
        "resend",
        "replicate",
    }


def test_int8_is_refused_for_a_class_that_no_photo_shows(photos, tmp_path):
    never = torch.tensor([0, 0, -1e3])
    model = export(tmp_path, Mobile(lambda scores: scores.clamp(max=50) + never))
    flaws = [
        tuned(model, photos, tmp_path / name, *SCALING, "--agreement=0.5", *flags)["options"][1][
            "flaw"
        ]
        for name, flags in [("careful", []), ("bold", ["--mean-only"])]
    ]
    assert flaws == ["may lose rare classes", None]
