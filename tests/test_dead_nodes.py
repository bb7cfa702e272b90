"""What shows that a node which has vanished is dead."""

import json
import os
import signal
import socket

import pytest

from fleets import DEMO_BUNDLE, SECOND, frozen, wait_until
from machines import frontend_elsewhere, server_elsewhere
from test_cut_off import island, records, wait_for_leases_to_end
from test_withdrawals import answer, cut_off, distant_frontend

UNDEPLOY = ["undeploy", "fashion", "--force"]
CONFIGURE = ["configure", "fashion", "--default-min-confidence=0.95"]


def island_here(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    return island(nodes)


def island_elsewhere(nodes, *flags, host=None):
    nodes.run("deploy", DEMO_BUNDLE)
    (nodes.folder / "link").symlink_to("store")
    flags = [f"--store={nodes.folder}/link", *flags]
    server = server_elsewhere(nodes, *flags, host=host)
    return server.process, frontend_elsewhere(nodes, *flags, host=host)


def rewrite_records(nodes, part, **changes):
    for key in records(nodes):
        record = json.loads(key.read_text())
        record[part] |= changes
        key.write_text("\n" + json.dumps(record))


def crash(server, fleet):
    for pid in [*fleet.pids("frontends"), server.pid]:
        os.kill(pid, signal.SIGKILL)
        os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)


@pytest.mark.parametrize("since", [{}, {"network": "an earlier boot"}, {"locks": "/deleted"}])
def test_nodes_that_crashed_on_this_machine_leave_no_doubt(nodes, since):
    crash(*island_here(nodes))
    rewrite_records(nodes, "handles", **since)
    assert "warning" not in nodes.run(*UNDEPLOY).stderr
    wait_for_leases_to_end(nodes)
    assert "warning" not in nodes.run(*UNDEPLOY).stderr
    assert not records(nodes)


@pytest.mark.parametrize("where", ["here", "elsewhere", "on a machine with our name"])
def test_a_port_that_refuses_may_be_a_firewalls_or_another_loopbacks(nodes, images, where):
    host = socket.gethostname() if "our name" in where else None
    server, fleet = island_here(nodes) if where == "here" else island_elsewhere(nodes, host=host)
    with cut_off(nodes):
        wait_for_leases_to_end(nodes)
        rewrite_records(nodes, "node", address="127.0.0.1:1")
        doubt = nodes.run(*UNDEPLOY, check=False)
        assert answer(fleet, images[:1]) == "1"
        assert doubt.returncode and "--forget-absent" in doubt.stderr
        assert len(records(nodes)) == 2
        crash(server, fleet)
    assert bool(nodes.run(*UNDEPLOY, check=False).returncode) == (where != "here")
    nodes.run(*UNDEPLOY, "--forget-absent")
    assert not records(nodes)


def test_nodes_behind_a_firewall_that_rejects_are_not_taken_for_dead(nodes, images):
    _, fleet = island_here(nodes)
    nodes.run("deploy", SECOND)
    nodes.run("rollout", "start", "2", "--canary=1", "--manual")
    with cut_off(nodes):
        wait_for_leases_to_end(nodes)
        rewrite_records(nodes, "node", address="127.0.0.1:1")
        rollback = nodes.run("rollout", "rollback", check=False)
        assert rollback.returncode or answer(fleet, images[:1]) != "2"


def test_nodes_that_were_started_again_after_a_crash_elsewhere_leave_no_doubt(nodes):
    """As in containers, they keep their caches, which the command does not see."""
    crash(*island_here(nodes))
    rewrite_records(nodes, "handles", network="another machine", locks=None)
    nodes.server().ready()
    nodes.frontend()
    wait_until(lambda: len(records(nodes)) == 2, "them to retire their predecessors")
    assert "warning" not in nodes.run(*UNDEPLOY).stderr


@pytest.mark.parametrize("has_lapsed", [False, True])
def test_no_setting_is_confirmed_while_a_frontend_that_lacks_it_answers(nodes, images, has_lapsed):
    server, fleet = island_here(nodes)
    with cut_off(nodes):
        if has_lapsed:
            wait_for_leases_to_end(nodes)
        with frozen(server.pid):
            doubt = nodes.run(*CONFIGURE, check=False)
        assert doubt.returncode and "may go on answering by the old ones" in doubt.stderr
        assert "min_confidence 0.95" in nodes.run("configure", "fashion").stdout
        nodes.run(*CONFIGURE)
        assert answer(fleet, images[:1]) == "unavailable"
    wait_until(lambda: answer(fleet, images[:1]) == "1", "it to be back")
    nodes.run(*CONFIGURE)


def test_servers_that_have_a_setting_stop_a_frontend_that_lacks_it(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    fleet = distant_frontend(nodes)
    with cut_off(nodes):
        nodes.run(*CONFIGURE)
        assert answer(fleet, images[:1]) == "unavailable"


@pytest.mark.parametrize("start", [island_here, island_elsewhere])
def test_dead_nodes_hold_up_a_setting_only_if_nobody_can_tell(nodes, start):
    cut = start(nodes)
    with cut_off(nodes):
        wait_for_leases_to_end(nodes)
        rewrite_records(nodes, "node", address="127.0.0.1:1")
        assert nodes.run(*CONFIGURE, check=False).returncode
        crash(*cut)
    if start is island_elsewhere:
        assert "--forget-absent" in nodes.run(*CONFIGURE, check=False).stderr
        nodes.run(*CONFIGURE, "--forget-absent")
    nodes.run(*CONFIGURE)
