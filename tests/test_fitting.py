"""Commands give a model's time beside its deadline, and what to do if it does not fit."""

import re
import shlex

import pytest

from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE, copy_of, wait_until
from tailcut.train.timing import beside_deadline
from test_bench import tailcut, workload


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
    assert tailcut(*shlex.split(command), store).returncode == 0
    assert f"ms of a {command.split()[-1]} ms deadline\n" in tailcut("status", store).stdout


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
    assert beside_deadline("m", 12, None).endswith("takes 12 ms of the default 60 ms deadline.")
    assert "`--serve int8`, which should take about 24 ms" in beside_deadline("m", 80, 0.3)
    assert "`tailcut configure m --default-deadline-ms 170`" in beside_deadline("m", 41, 1)
    assert "may take as little as 24 ms" in beside_deadline("m", 80, None)
