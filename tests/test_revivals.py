"""A version that has ended is loaded again, beside a frontend that never heard of its end."""

import os
import signal
import time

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


def assert_stays_out(nodes, fleet, images):
    """For longer than a server takes to offer the version, and to enforce its terms."""
    wait_until(lambda: models(nodes)[0]["loaded_on"].get("2"), "the server to load it")
    for _ in range(60):
        assert answer(fleet, images[:1]) != "2"
        time.sleep(0.05)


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
            command = nodes.start(*order).process
            while command.poll() is None:
                assert answer(fleet, images[:1]) == "unavailable"
            assert command.returncode == 0
            assert_stays_out(nodes, fleet, images)
            nodes.run("rollout", "rollback")
    wait_until(lambda: "frontends 1" in nodes.run("status").stdout, "the frontend to be back")
    nodes.run(*MIRROR)


@pytest.mark.parametrize("plan", [["--canary=1", "--manual"], ["--hold-s=0", "--detach"]])
def test_nor_does_a_share_that_is_lowered_after_the_start(nodes, images, plan):
    fleet = start(nodes)
    nodes.run("rollout", "start", "2", "--hold-s=0")
    with cut_off(nodes):
        nodes.run("rollout", "rollback")
        wait_until(lambda: answer(fleet, images[:1]) == "unavailable", "a refusal")
        nodes.run("rollout", "start", "2", *plan)
        nodes.run("rollout", "canary", "0")
        assert_stays_out(nodes, fleet, images)


def test_nor_does_a_mirror_that_waits_for_the_rollback_of_its_version(nodes, images):
    fleet = start(nodes)
    nodes.run("rollout", "start", "2", "--canary=0.9", "--manual")
    with cut_off(nodes):
        nodes.run("rollout", "rollback", "--detach")
        nodes.run(*MIRROR, "--replace")
        assert_stays_out(nodes, fleet, images)


def test_nor_at_one_that_slept_through_both_orders(nodes, images):
    fleet = start(nodes)
    nodes.run("rollout", "start", "2", "--canary=1", "--manual")
    with cut_off(nodes):
        with frozen(*fleet.pids("frontends")):
            nodes.run("rollout", "rollback")
            nodes.run(*MIRROR, "--forget-absent")
        assert_stays_out(nodes, fleet, images)


def test_an_absent_frontend_holds_up_no_rollout(nodes):
    fleet = start(nodes)
    with frozen(*fleet.pids("frontends")):
        wait_for_leases_to_end(nodes, servers=1)
        for order in [MIRROR, MIRROR]:
            nodes.run(*order)
        nodes.run("rollout", "canary", "0.5", "--force")
        nodes.run("rollout", "rollback")
        nodes.run("rollout", "start", "2", "--hold-s=0")
        nodes.run("rollout", "start", "1", "--manual")


def test_nor_does_one_that_is_shown_to_be_dead_hold_up_any(nodes):
    fleet = start(nodes)
    nodes.run("rollout", "start", "2", "--hold-s=0")
    os.kill(fleet.pids("frontends")[0], signal.SIGKILL)
    nodes.run("rollout", "start", "1", "--mirror")
