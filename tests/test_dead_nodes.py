"""What shows that a node which has vanished is dead. Its trace says where it ran."""

import json
import os
import signal
from pathlib import Path

import pytest

from fleets import DEMO_BUNDLE, wait_until
from test_cut_off import island, wait_for_leases_to_end
from test_withdrawals import answer, cut_off

UNDEPLOY = ["undeploy", "fashion", "--force"]
CONFIGURE = ["configure", "fashion", "--default-min-confidence=0.95"]
ANOTHER_BOOT = {"scope": "another boot"}
ANOTHER_MACHINE = ANOTHER_BOOT | {"host": "another host"}


def traces(nodes):
    return list(nodes.folder.glob("store/reports/[fs]*seen*"))


def traced_island(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    server, fleet = island(nodes)
    wait_until(lambda: len(traces(nodes)) == 2, "the traces")
    return server, fleet


def rewrite_traces(nodes, process, **member):
    for key in traces(nodes):
        lease, text = key.read_text().split("\n", 1)
        trace = json.loads(text)
        trace["process"] = trace.get("process", {}) | process
        trace["last_seen"] |= member
        key.write_text(f"{lease}\n{json.dumps(trace)}")


def crash(server, fleet):
    for pid in [server.pid, *fleet.pids("frontends")]:
        os.kill(pid, signal.SIGKILL)


@pytest.mark.parametrize("where", [{}, ANOTHER_BOOT])
def test_nodes_that_crashed_on_this_machine_leave_no_doubt(nodes, where):
    crash(*traced_island(nodes))
    rewrite_traces(nodes, where)
    assert "warning" not in nodes.run(*UNDEPLOY).stderr
    wait_for_leases_to_end(nodes)
    assert "warning" not in nodes.run(*UNDEPLOY).stderr
    assert not traces(nodes)


def test_a_refusal_from_another_machine_may_be_its_firewalls(nodes, images):
    """A closed port in their traces stands for the firewall."""
    server, fleet = traced_island(nodes)
    with cut_off(nodes):
        wait_for_leases_to_end(nodes)
        rewrite_traces(nodes, ANOTHER_MACHINE, address="127.0.0.1:1")
        doubt = nodes.run(*UNDEPLOY, check=False)
        assert answer(fleet, images[:1]) == "1"
        assert doubt.returncode and "--forget-absent" in doubt.stderr
        assert len(traces(nodes)) == 2
        crash(server, fleet)
    nodes.run(*UNDEPLOY, "--forget-absent")
    assert not traces(nodes)


def test_nodes_that_were_started_again_after_a_crash_elsewhere_leave_no_doubt(nodes):
    """As in containers, they keep their names."""
    nodes.run("deploy", DEMO_BUNDLE)

    def start():
        (server := nodes.server("--name=one")).ready()
        return server.process, nodes.frontend(flags=["--name=one"])

    first = start()
    wait_until(lambda: len(traces(nodes)) == 2, "the traces")
    crash(*first)
    rewrite_traces(nodes, ANOTHER_MACHINE)
    start()
    assert "warning" not in nodes.run(*UNDEPLOY).stderr


@pytest.mark.parametrize("has_lapsed", [False, True])
def test_no_setting_is_confirmed_while_a_frontend_that_is_cut_off_lacks_it(nodes, has_lapsed):
    traced_island(nodes)
    with cut_off(nodes):
        if has_lapsed:
            wait_for_leases_to_end(nodes)
        doubt = nodes.run(*CONFIGURE, check=False)
        assert doubt.returncode and "may go on answering by the old ones" in doubt.stderr
        assert "min_confidence 0.95" in nodes.run("configure", "fashion").stdout
    wait_until(lambda: "frontends 1" in nodes.run("status").stdout, "it to be back")
    nodes.run(*CONFIGURE)


def test_a_dead_frontend_holds_up_a_setting_only_if_nobody_can_tell(nodes):
    crash(*traced_island(nodes))
    nodes.run(*CONFIGURE)
    rewrite_traces(nodes, ANOTHER_MACHINE)
    assert "--forget-absent" in nodes.run(*CONFIGURE, check=False).stderr
    nodes.run(*CONFIGURE, "--forget-absent")
    nodes.run(*CONFIGURE)


def test_a_frontend_on_every_address_is_shown_to_be_dead_by_its_process_alone(nodes):
    cut = traced_island(nodes)
    with cut_off(nodes):
        wait_for_leases_to_end(nodes)
        rewrite_traces(nodes, {}, address="0.0.0.0:8000")
        assert nodes.run(*CONFIGURE, check=False).returncode
        crash(*cut)
    wait_until(lambda: nodes.run(*CONFIGURE, check=False).returncode == 0, "it to count as dead")
    rewrite_traces(nodes, ANOTHER_BOOT)
    assert nodes.run(*CONFIGURE, check=False).returncode


CLONE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a reboot")


@pytest.mark.parametrize("is_our_boot", [True, pytest.param(False, marks=CLONE)])
def test_a_free_loopback_port_says_nothing_of_another_host_with_our_name(nodes, is_our_boot):
    boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip() if is_our_boot else "other"
    traced_island(nodes)
    with cut_off(nodes):
        wait_for_leases_to_end(nodes)
        rewrite_traces(nodes, {"scope": f"{boot} pid:[1] "}, address="127.0.0.1:1")
        assert nodes.run(*UNDEPLOY, check=False).returncode
