"""The commands of a release that may run beside this one keep what ours have stored."""

import pytest

from clients import request
from fleets import DEMO_BUNDLE, TAILCUT, copy_of
from test_commands import PHOTO
from test_upgrade import neighbour  # noqa: F401


def test_a_setting_outlasts_a_version_and_goes_with_its_model(nodes, neighbour, tmp_path):  # noqa: F811
    for version in "12":
        nodes.run("deploy", copy_of(DEMO_BUNDLE, tmp_path / version, version=version))
    nodes.run("configure", "fashion", "--most-rebuilt=0")
    nodes.run("undeploy", "fashion/2", program=neighbour)
    for shown in [nodes.run("configure", "fashion"), nodes.run("status")]:
        assert "at most 0 of answers" in shown.stdout

    nodes.run("undeploy", "fashion", "--force", program=neighbour)
    nodes.run("deploy", tmp_path / "1", program=neighbour)
    assert "no settings of its own" in nodes.run("configure", "fashion").stdout


@pytest.mark.parametrize("by_us", [True, False])
def test_a_model_that_had_come_back_can_be_undeployed(nodes, neighbour, by_us):  # noqa: F811
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("undeploy", "fashion", "--force")
    nodes.run("deploy", DEMO_BUNDLE, program=TAILCUT if by_us else neighbour)
    nodes.run("configure", "fashion", "--most-rebuilt=0.9")
    nodes.run("undeploy", "fashion", "--force", program=neighbour)
    nodes.run("deploy", DEMO_BUNDLE, program=neighbour)
    assert "no settings of its own" in nodes.run("configure", "fashion").stdout


def test_classify_stays_with_the_oldest_model(nodes, neighbour, tmp_path):  # noqa: F811
    def bundle(model: str, version: str):
        return copy_of(DEMO_BUNDLE, tmp_path / (model + version), model=model, version=version)

    for model in ["first", "oldest", "later"]:
        nodes.run("deploy", bundle(model, "1"))
    nodes.run("undeploy", "first", "--force")
    # It rewrites one record and adds another.
    for model in ["later", "newest"]:
        nodes.run("deploy", bundle(model, "2"), program=neighbour)
    nodes.server().ready()
    assert request(nodes.frontend(), "/classify", PHOTO)[1].get("model_name") == "oldest"
