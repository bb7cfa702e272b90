"""Commands give a model's time beside its deadline, and what to do if it does not fit."""

import json
import re
import shlex
from pathlib import Path

import pytest

from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE, copy_of, wait_until
from tailcut.train import train
from tailcut.train.timing import beside_deadline
from test_bench import tailcut, workload
from test_train_derived import SCALING, Mobile, export, paint


def test_deploy_gives_the_time_and_a_command_that_mends_it(nodes):
    said = nodes.run("deploy", DEMO_BUNDLE).stderr
    assert re.search(r"takes [\d.]+ ms of a 60 ms deadline\n", said) and "hint" not in said
    nodes.run("configure", "fashion", "--default-deadline-ms=0.001")
    said = nodes.run("deploy", DEMO_BUNDLE).stderr
    assert "may miss it" in said
    nodes.run(*shlex.split(re.search(r"hint: .*`tailcut (.*)`", said)[1]))
    assert "may miss it" not in nodes.run("deploy", DEMO_BUNDLE).stderr


def test_status_gives_the_time_and_a_command_that_mends_it(start_fleet, images):
    fleet = start_fleet(deadline_ms=50, median_ms=200, lanes=4)
    store = f"--store={fleet.state}/store"

    def advised():
        request(fleet, INFER, json_request(images[:16], {"timeout": 30_000_000}))
        request(fleet, INFER, json_request(images[16:20]))
        said = tailcut("status", store).stdout
        return re.search(r"fashion/1 takes (\d+) ms of a 50 ms deadline.*`tailcut (.*)`", said)

    takes_ms, command = wait_until(advised, "the model's time").groups()
    assert int(takes_ms) > 100
    assert tailcut(*shlex.split(command)).returncode == 0
    assert f"ms of a {command.split()[-2]} ms deadline\n" in tailcut("status", store).stdout


@pytest.mark.parametrize(
    ("measured", "said"),
    [
        ({"method": "the model's own weights in int8, with nothing learned"}, "takes 0.31 of"),
        ({"method": "the model's own weights in its own precision"}, "takes 0.5 of"),
        ({"method": "the model's own weights in its own int8"}, None),
        ({"original": {"time": 0.34}}, None),
    ],
)
def test_plan_takes_the_time_in_int8_from_the_bundle(tmp_path, measured, said):
    whole = {"work": 1, "agreement": 0.9, "tile": [28, 28], "window": [0, 0, 28, 28]}
    sizes = [whole | {"members": members, "time": 0.31 * members} for members in [2, 1]]
    code = {"name": "parity", "k": 2, "losses_covered": 1, "sizes": sizes}
    bundle = copy_of(
        DEMO_BUNDLE,
        tmp_path / "bundle",
        format=3,
        code=code,
        measured=measured | {"agreement": 0.9},
    )
    plan = tailcut("plan", workload(tmp_path, duration_s=1), "--policy=plain", "--bundle", bundle)
    assert plan.returncode == 0, plan.stderr
    assert said in plan.stdout if said else "int8" not in plan.stdout


def test_train_gives_the_time_and_what_mends_it():
    assert beside_deadline(12, "X").endswith("takes 12 ms of the default 60 ms deadline.")
    assert "several cores.\nhint: `X` finds a quicker way" in beside_deadline(31, "X")


def test_trains_hint_for_a_slow_model_works_when_pasted(tmp_path, monkeypatch):
    monkeypatch.setattr("tailcut.train.timing.DEFAULT_DEADLINE_MS", 0)
    (photos := tmp_path / "my photos").mkdir()
    model, out = export(tmp_path, Mobile()), tmp_path / "out"
    report = train(model, paint(photos, 32, 32), out, weights="none", name="m", **SCALING)
    command = shlex.split(re.search(r"hint: `tailcut (tune .*)`", report.timing)[1])
    # No machine is too slow for this deadline.
    done = tailcut(*command, "--deadline-ms=20000", "--rate=5", "--minutes=1")
    assert done.returncode == 0, done.stderr
    first, tuned = (
        json.loads(Path(f"{x}/manifest.json").read_text()) for x in [out, f"{out}-tuned"]
    )
    assert (tuned["model"], tuned["input"]) == ("m", first["input"])
    assert tuned["version"] != first["version"]
