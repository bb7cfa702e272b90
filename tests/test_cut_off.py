"""Nodes that are cut off from the store together, or for long."""

import json
import os
import re
import shutil
import signal
import time

import pytest

from etcd import own_host
from fleets import DEMO_BUNDLE, SECOND, TAILCUT, frozen, wait_until
from test_commands import OLD_BUNDLE, models
from test_upgrade import previous  # noqa: F401
from test_withdrawals import answer, cut_off, distant_frontend


def island(nodes):
    """A server and a frontend that reach the store by the link which `cut_off` takes away."""
    (nodes.folder / "link").symlink_to("store")
    distant = f"--store={nodes.folder}/link"
    (server := nodes.server(distant)).ready()
    return server.process, nodes.frontend(flags=[distant])


def wait_for_leases_to_end(nodes, servers=0):
    def have_ended():
        return f"servers {servers}," in (it := nodes.run("status").stdout) and "frontends 0" in it

    wait_until(have_ended, "the leases to end")


@pytest.mark.parametrize("has_lapsed", [False, True])
def test_a_frontend_and_servers_that_are_all_cut_off_stop_serving_what_was_undeployed(
    nodes, images, has_lapsed
):
    nodes.run("deploy", DEMO_BUNDLE)
    _, fleet = island(nodes)
    with cut_off(nodes):
        if has_lapsed:
            wait_for_leases_to_end(nodes)
        assert answer(fleet, images[:1]) == "1"
        nodes.run("undeploy", "fashion", "--force")
        assert answer(fleet, images[:1]) == "unavailable"
        nodes.run("deploy", DEMO_BUNDLE)
    wait_until(lambda: answer(fleet, images[:1]) == "1", "the store to have the last word")


def test_frontends_pass_a_rollback_on_when_no_command_waits(nodes, images):
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    _, fleet = island(nodes)
    nodes.run("rollout", "start", "2", "--canary=1", "--manual")
    with cut_off(nodes):
        wait_for_leases_to_end(nodes)
        nodes.server().ready()
        nodes.frontend()
        assert answer(fleet, images[:1]) == "2"
        nodes.run("rollout", "rollback", "--detach")
        wait_until(lambda: answer(fleet, images[:1]) == "unavailable", "a refusal")


@pytest.mark.parametrize("order", [["undeploy", "fashion", "--force"], ["rollout", "rollback"]])
def test_no_withdrawal_is_confirmed_while_nodes_that_nobody_reaches_could_answer(nodes, order):
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    server, fleet = island(nodes)
    nodes.run("rollout", "start", "2", "--canary=1", "--manual")
    with frozen(server.pid, *fleet.pids("frontends")):
        wait_for_leases_to_end(nodes)
        doubt = nodes.run(*order, check=False)
        assert doubt.returncode and not doubt.stdout and "may go on answering" in doubt.stderr
        assert not any(model["rollout"] for model in models(nodes))
    # The dead are no cause for doubt.
    server.kill()
    server.wait()
    nodes.run(*order)


def test_a_recall_does_not_take_out_a_version_that_the_servers_own_store_calls_for(nodes, images):
    """A copy of the store stands for another fleet, whose server once had this address."""
    nodes.run("deploy", DEMO_BUNDLE)
    (server := nodes.server()).ready()
    fleet = nodes.frontend()
    other = nodes.folder / "other"
    shutil.copytree(nodes.folder / "store", other, ignore=shutil.ignore_patterns(".*"))
    undeploy = nodes.start("undeploy", "fashion", "--force", f"--store={other}").process
    while undeploy.poll() is None:
        assert answer(fleet, images[:1]) == "1"
    assert "letting go" not in server.log.read_text()


def test_the_doubt_about_machines_that_have_died_names_a_way_out(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    server, fleet = island(nodes)
    with frozen(server.pid, *fleet.pids("frontends")):
        wait_for_leases_to_end(nodes)
        doubt = nodes.run("undeploy", "fashion", "--force", check=False)
        [key] = re.findall("`(reports/.*)`", doubt.stderr)
        (nodes.folder / "store" / key).unlink()
        nodes.run("undeploy", "fashion", "--force")


def test_thousands_of_dead_nodes_leave_no_doubt_for_want_of_descriptors(nodes):
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    island(nodes)
    wait_until(lambda: len(list(nodes.folder.glob("store/reports/[fs]*seen*"))) == 2, "the traces")
    for key in list(nodes.folder.glob("store/reports/[fs]*seen*")):
        lease, trace = key.read_text().split("\n", 1)
        for number in range(1500):
            dead = json.loads(trace)["last_seen"] | {"name": f"n{number}", "address": "127.0.0.1:1"}
            copy = key.with_name(f"{key.name.split('-')[0]}-n{number}[seen]")
            copy.write_text(f"{lease}\n{json.dumps({'last_seen': dead})}")
    limited = ["-c", 'ulimit -n 1024 && exec "$0" undeploy fashion/2', TAILCUT]
    nodes.run(*limited, program="sh")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="to them the store is only down")
def test_nodes_that_nobody_reaches_do_not_serve_what_was_undeployed(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    server, fleet = island(nodes)
    with cut_off(nodes):
        with frozen(server.pid, *fleet.pids("frontends")):
            nodes.run("undeploy", "fashion", "--force", check=False)
        for _ in range(50):
            assert answer(fleet, images[:1]) != "1"
            time.sleep(0.1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they look like dead machines")
def test_nodes_that_are_cut_off_for_over_a_day_are_not_forgotten(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    server, fleet = island(nodes)
    with frozen(server.pid, *fleet.pids("frontends")):
        then = time.time() - 25 * 3600
        for key in [*nodes.folder.glob("store/reports/*"), *nodes.folder.glob("store/members/*")]:
            os.utime(key, (then, then))
        assert nodes.run("undeploy", "fashion", "--force", check=False).returncode


def test_a_server_of_the_previous_release_is_not_trusted_to_let_go(nodes, previous, images):  # noqa: F811
    """It keeps a version for as long as a frontend asks for it."""
    nodes.run("deploy", OLD_BUNDLE)
    nodes.start("server", "--listen=127.0.0.1:0", program=previous).ready()
    fleet = distant_frontend(nodes)
    with cut_off(nodes):
        undeploy = nodes.start("undeploy", "fashion", "--force").process
        while undeploy.poll() is None:
            answer(fleet, images[:1])
        assert undeploy.returncode or answer(fleet, images[:1]) != "1"


def test_a_node_whose_address_another_has_taken_is_not_missed(nodes):
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    nodes.server().ready()
    address = f"{own_host()}:8000"
    [dead] = nodes.frontend(address, flags=["--name=dead"]).pids("frontends")
    os.kill(dead, signal.SIGKILL)
    wait_for_leases_to_end(nodes, servers=1)
    nodes.frontend(address, flags=["--name=heir"])
    assert "warning" not in nodes.run("undeploy", "fashion/2").stderr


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the store could gainsay it")
def test_a_recall_from_elsewhere_takes_nothing_out_while_the_store_is_down(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    _, fleet = island(nodes)
    other = nodes.folder / "other"
    shutil.copytree(nodes.folder / "store", other, ignore=shutil.ignore_patterns(".*"))
    with cut_off(nodes):
        nodes.run("undeploy", "fashion", "--force", f"--store={other}", check=False)
        assert answer(fleet, images[:1]) == "1"
