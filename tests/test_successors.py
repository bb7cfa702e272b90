"""Which version gets the traffic of one that is undeployed."""

import pytest

from fleets import DEMO_BUNDLE, TAILCUT, copy_of, digest_of
from test_commands import models
from test_upgrade import oldest  # noqa: F401


def deploy(nodes, versions, program=TAILCUT):
    for version in versions:
        bundle = copy_of(DEMO_BUNDLE, nodes.folder / version, version=version)
        nodes.run("deploy", bundle, program=program)


def turn_down(nodes, version, program=TAILCUT):
    nodes.run("rollout", "start", version, "--manual", program=program)
    nodes.run("rollout", "rollback", program=program)


def assert_stays(nodes, version):
    refused = nodes.run("undeploy", f"fashion/{version}", "--force", check=False)
    assert models(nodes)[0]["current"] == version
    assert refused.returncode and "rollout start VERSION" in refused.stderr


def test_release_0_3_cannot_drop_which_version_served_before(nodes, oldest):  # noqa: F811
    deploy(nodes, "1234")
    nodes.server().ready()
    nodes.frontend()
    nodes.run("rollout", "start", "2", "--hold-s=0")
    turn_down(nodes, "3")
    nodes.run("undeploy", "fashion/4", program=oldest)
    assert "to version `1`" in nodes.run("undeploy", "fashion/2", check=False).stderr


def test_rollouts_by_release_0_3_count_too(nodes, oldest):  # noqa: F811
    """Version 2 serves at the end as it did when we last wrote, but 3 has served since 1 did."""
    deploy(nodes, "1234")
    nodes.server().ready()
    nodes.run("rollout", "start", "2", "--hold-s=0")
    nodes.run("rollout", "promote")
    for version in "32":
        nodes.run("rollout", "start", version, "--hold-s=0", program=oldest)
    turn_down(nodes, "4", oldest)
    assert "to version `3`" in nodes.run("undeploy", "fashion/2", check=False).stderr


@pytest.mark.parametrize("is_older", [False, True])
def test_a_canary_that_was_rolled_back_does_not_take_over_as_the_last(nodes, oldest, is_older):  # noqa: F811
    program = oldest if is_older else TAILCUT
    deploy(nodes, "123", program)
    nodes.server().ready()
    for version in "23":
        turn_down(nodes, version, program)
    assert_stays(nodes, "1")
    nodes.run("undeploy", "fashion/3", program=program)
    assert_stays(nodes, "1")


def test_nor_does_one_whose_rollback_has_not_ended(nodes):
    deploy(nodes, "12")
    nodes.run("rollout", "start", "2", "--detach")
    nodes.run("rollout", "rollback", "--detach")
    assert_stays(nodes, "1")


@pytest.mark.parametrize("plan", [["--mirror"], ["--manual", "--canary=0"]])
def test_nor_does_one_that_is_held_with_no_traffic(nodes, plan):
    deploy(nodes, "123")
    nodes.server().ready()
    nodes.run("rollout", "start", "2", "--hold-s=0")
    nodes.run("rollout", "start", "3", *plan)
    nodes.run("undeploy", "fashion/2", "--force")
    assert models(nodes)[0]["current"] == "1"


@pytest.mark.parametrize("flags", [[], ["--replace"]])
def test_a_canary_begins_only_once_a_rollback_has_ended(nodes, flags):
    deploy(nodes, "123")
    nodes.server().ready()
    nodes.run("rollout", "start", "2", "--hold-s=0")
    # With no frontend, nothing takes the rollback's first step.
    nodes.run("rollout", "rollback", "--detach")
    nodes.run("rollout", "start", "3", "--manual", *flags)
    [model] = models(nodes)
    assert (model["current"], model["rollout"]["to"]) == ("1", "3")


def test_so_does_a_rollout_with_no_canary_whose_own_rollback_then_skips_that_version(nodes):
    deploy(nodes, "123")
    nodes.server().ready()
    for order in ["start 2 --hold-s=0", "rollback --detach", "start 3 --hold-s=0", "rollback"]:
        nodes.run("rollout", *order.split())
    assert models(nodes)[0]["current"] == "1"


def roll_back_in_vain(nodes, is_stuck: bool):
    """A file that is missing stops a rollback, and one that cannot be read is tried again."""
    deploy(nodes, "1")
    [stored] = nodes.folder.glob("store/bundles/*/model.onnx")
    deploy(nodes, "23")
    (first := nodes.server()).ready()
    nodes.run("rollout", "start", "2", "--hold-s=0")
    first.process.terminate()
    first.process.wait()
    stored.unlink()
    if is_stuck:
        stored.symlink_to(stored)
    nodes.server(f"--cache={nodes.folder}/empty").ready()
    nodes.run("rollout", "rollback", "--detach")


def test_it_goes_ahead_if_the_rollback_cannot_load(nodes):
    roll_back_in_vain(nodes, is_stuck=False)
    nodes.run("rollout", "start", "3", "--hold-s=0")
    assert models(nodes)[0]["current"] == "3"


def test_a_rollback_that_is_stuck_can_be_given_up(nodes):
    roll_back_in_vain(nodes, is_stuck=True)
    for version in "23":
        nodes.run("rollout", "start", version, "--hold-s=0")
    assert models(nodes)[0]["current"] == "3"


def test_a_rollback_that_is_stuck_holds_up_no_start_without_a_canary(nodes):
    roll_back_in_vain(nodes, is_stuck=True)
    assert "rolled out 1 -> 3" in nodes.run("rollout", "start", "3", "--hold-s=0").stdout
    assert models(nodes)[0]["current"] == "3"


def test_the_rollback_goes_on_if_the_start_that_took_its_place_fails(nodes):
    roll_back_in_vain(nodes, is_stuck=True)
    (nodes.folder / "store/bundles" / digest_of(nodes.folder / "3") / "model.onnx").unlink()
    failed = nodes.run("rollout", "start", "3", "--hold-s=0", check=False)
    assert failed.returncode and "the rollback to version 1 goes on" in failed.stderr
    rollout = models(nodes)[0]["rollout"]
    assert (rollout["to"], rollout["reverts"]) == ("1", True)


def test_the_operator_chooses_among_untried_versions_even_with_no_servers(nodes):
    deploy(nodes, "123")
    assert_stays(nodes, "1")
    nodes.run("rollout", "start", "2", "--detach")
    nodes.run("undeploy", "fashion/1", "--force")
    assert models(nodes)[0]["current"] == "2"
    nodes.run("undeploy", "fashion/2", "--force")
    assert models(nodes)[0]["current"] == "3"


def test_the_only_other_version_takes_over_if_release_0_3_only_stored_it(nodes, oldest):  # noqa: F811
    deploy(nodes, "12", oldest)
    nodes.run("undeploy", "fashion/1", "--force")
    assert models(nodes)[0]["current"] == "2"
