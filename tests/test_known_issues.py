"""Open bugs whose tests stand nowhere else. Each fails the suite if it starts to pass."""

import select
import time

import pytest

from clients import connect, json_request
from fleets import DEMO_BUNDLE, SECOND, frozen
from test_gone_clients import post
from test_withdrawals import answer, cut_off, distant_frontend


def known(reason: str):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("an empty mount point looks like a bundle store that was lost")
def test_no_deploy_is_confirmed_into_an_empty_mount_point(nodes):
    shared = nodes.folder / "shared"
    nodes.run("deploy", DEMO_BUNDLE, f"--bundle-store={shared}")
    shared.rename(nodes.folder / "on-the-nodes")
    shared.mkdir()
    nodes.run("deploy", DEMO_BUNDLE, check=False)
    assert nodes.run("deploy", SECOND, check=False).returncode


@known("nodes that are all cut off cannot tell that from a store that is down")
def test_a_frontend_and_servers_that_are_all_cut_off_stop_serving_what_was_undeployed(
    nodes, images
):
    nodes.run("deploy", DEMO_BUNDLE)
    (nodes.folder / "link").symlink_to("store")
    distant = f"--store={nodes.folder}/link"
    nodes.server(distant).ready()
    fleet = nodes.frontend(flags=[distant])
    with cut_off(nodes):
        nodes.run("undeploy", "fashion", "--force")
        time.sleep(5)
        assert answer(fleet, images[:1]) != "1"


@known("the old servers let go of a moved model after 30 s with no job")
def test_a_move_does_not_strand_a_quiet_frontend_that_is_cut_off(nodes, images):
    nodes.run("configure", "fashion", "--before-deploy", "--place-on=old")
    nodes.run("deploy", DEMO_BUNDLE)
    for label in ["old", "new"]:
        nodes.server(f"--label={label}").ready()
    fleet, _ = distant_frontend(nodes), nodes.frontend()
    with cut_off(nodes):
        nodes.run("configure", "fashion", "--place-on=new")
        for quiet_s in [40, 90]:
            time.sleep(quiet_s)
            assert answer(fleet, images[:1]) == "1"


@known("HTTP/1 responses must keep their order")
def test_a_pipelined_request_is_refused_in_time_behind_a_patient_one(start_fleet, images):
    fleet = start_fleet(policy="plain")
    patient, hasty = (post(json_request(images[:1], {"timeout": it})) for it in (0, 100_000))
    with connect(fleet.http) as connection, frozen(*fleet.pids("servers")):
        connection.sendall(patient + hasty)
        assert select.select([connection], [], [], 0.5)[0]
