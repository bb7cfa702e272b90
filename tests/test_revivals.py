"""A version that has ended is loaded again, beside a frontend that never heard of its end."""

import os
import signal

import pytest

from fleets import DEMO_BUNDLE, SECOND, frozen, wait_until
from test_commands import models
from test_cut_off import wait_for_leases_to_end
from test_withdrawals import answer, cut_off, distant_frontend

MIRROR = ["rollout", "start", "2", "--mirror"]


def start(nodes):
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    nodes.server().ready()
    return distant_frontend(nodes)


@pytest.mark.parametrize("is_deployed_anew", [False, True])
def test_a_mirror_does_not_bring_a_version_back_at_a_frontend_that_is_cut_off(
    nodes, images, is_deployed_anew
):
    fleet = start(nodes)
    nodes.run("rollout", "start", "2", "--hold-s=0")
    with cut_off(nodes):
        nodes.run("rollout", "rollback")
        wait_until(lambda: answer(fleet, images[:1]) == "unavailable", "a refusal")
        if is_deployed_anew:
            nodes.run("undeploy", "fashion/2")
            nodes.run("deploy", SECOND)
        for order in [MIRROR, ["rollout", "start", "2", "--canary=0", "--manual"]]:
            refusal = nodes.run(*order, check=False)
            assert answer(fleet, images[:1]) == "unavailable"
            assert refusal.returncode and "may not have heard" in refusal.stderr
            assert not any(model["rollout"] for model in models(nodes))
    wait_until(lambda: "frontends 1" in nodes.run("status").stdout, "the frontend to be back")
    nodes.run(*MIRROR)


@pytest.mark.parametrize("plan", [["--canary=1", "--manual"], ["--hold-s=0", "--detach"]])
def test_nor_does_a_share_that_is_lowered_after_the_start(nodes, images, plan):
    fleet = start(nodes)
    nodes.run("rollout", "start", "2", "--hold-s=0")
    with cut_off(nodes):
        nodes.run("rollout", "rollback")
        wait_until(lambda: answer(fleet, images[:1]) == "unavailable", "a refusal")
        orders = [["start", "2", *plan], ["canary", "0"]]
        errors = [nodes.run("rollout", *order, check=False).stderr for order in orders]
        assert any("may not have heard" in error for error in errors)
        rollout = models(nodes)[0]["rollout"]
        assert not rollout or rollout["plan"]["hold_s"] == 0


def test_nor_does_a_mirror_that_waits_for_the_rollback_of_its_version(nodes):
    start(nodes)
    nodes.run("rollout", "start", "2", "--canary=0.9", "--manual")
    with cut_off(nodes):
        nodes.run("rollout", "rollback", "--detach")
        assert "may not have heard" in nodes.run(*MIRROR, "--replace", check=False).stderr
        assert not models(nodes)[0]["rollout"]
        nodes.run(*MIRROR, "--forget-absent", "--detach")


def test_nor_at_one_whose_lease_has_yet_to_end(nodes):
    fleet = start(nodes)
    nodes.run("rollout", "start", "2", "--canary=1", "--manual")
    with cut_off(nodes):
        # It stands for a lease that is renewed, by a frontend that reads nothing.
        [key] = (it for it in nodes.folder.glob("store/reports/frontend-*") if "[" not in it.name)
        report = key.read_text().split("\n", 1)[1]
        nodes.run("rollout", "rollback")
        key.write_text(f"\n{report}")
        with frozen(*fleet.pids("frontends")):
            assert "may not have heard" in nodes.run(*MIRROR, "--forget-absent", check=False).stderr


def test_an_absent_frontend_holds_up_no_new_version_and_no_move_of_all_the_traffic(nodes):
    fleet = start(nodes)
    with frozen(*fleet.pids("frontends")):
        wait_for_leases_to_end(nodes, servers=1)
        for order in [MIRROR, MIRROR]:
            nodes.run(*order)
        nodes.run("rollout", "canary", "0.5", "--force")
        nodes.run("rollout", "rollback")
        nodes.run("rollout", "start", "2", "--hold-s=0")
        assert nodes.run("rollout", "start", "1", "--manual", check=False).returncode
        nodes.run("rollout", "start", "1", "--manual", "--forget-absent")


def test_nor_does_one_that_is_shown_to_be_dead_hold_up_any(nodes):
    fleet = start(nodes)
    nodes.run("rollout", "start", "2", "--hold-s=0")
    os.kill(fleet.pids("frontends")[0], signal.SIGKILL)
    nodes.run("rollout", "start", "1", "--mirror")
