"""The store goes down, or back in time, while some nodes are already cut off from it."""

import os
import signal
import time
from pathlib import Path

import pytest

from clients import good_traffic
from fleets import DEMO_BUNDLE, SECOND, frozen, wait_until
from machines import frontend_elsewhere, server_elsewhere, start_elsewhere
from test_churn import links_to, wait_for_round
from test_cut_off import island, wait_for_leases_to_end
from test_dead_nodes import CONFIGURE, UNDEPLOY
from test_lost_stores import wipe_unseen
from test_recalls import deploy, slow_fetches
from test_withdrawals import answer, cut_off, distant_frontend


def test_a_wipe_does_not_bring_back_a_version_that_was_rolled_back(nodes, images):
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    server, fleet = nodes.server(), distant_frontend(nodes)
    server.ready()
    nodes.run("rollout", "start", "2", "--hold-s=0")

    def assert_stays_out():
        for _ in range(200):
            assert answer(fleet, images[:1]) != "2"
            time.sleep(0.05)

    with cut_off(nodes):
        nodes.run("rollout", "rollback")
        nodes.run("rollout", "start", "2", "--mirror")
        with frozen(server.process.pid):
            for section in ["models", "settings", "lasting"]:
                for key in (nodes.folder / "store" / section).iterdir():
                    key.unlink()
        assert_stays_out()
    assert_stays_out()


def test_servers_that_missed_a_restore_still_serve_the_frontends_that_did_not(
    nodes, images, oracle
):
    nodes.run("deploy", DEMO_BUNDLE)
    (nodes.folder / "link").symlink_to("store")
    keys = [*nodes.folder.glob("store/lasting/*"), nodes.folder / "store/settings/fashion"]
    backup = {key: key.read_bytes() for key in keys}
    nodes.run(*CONFIGURE)
    nodes.server(f"--store={nodes.folder}/link").ready()
    with good_traffic(nodes.frontend(), images, oracle), cut_off(nodes):
        for key, content in backup.items():
            (nodes.folder / "draft").write_bytes(content)
            (nodes.folder / "draft").replace(key)
        newer = nodes.frontend()
        wait_until(lambda: answer(newer, images[:1]) == "1", "a new frontend to use the server")


@pytest.mark.parametrize("first", ["frontend", "server"])
def test_an_outage_stops_no_node_that_had_lost_the_store_long_before(nodes, images, oracle, first):
    nodes.run("deploy", DEMO_BUNDLE)
    for link in ["link", "early"]:
        (nodes.folder / link).symlink_to("store")
    links = {"frontend": "link", "server": "link", first: "early"}
    server = server_elsewhere(nodes, f"--store={nodes.folder}/{links['server']}")
    fleet = frontend_elsewhere(nodes, f"--store={nodes.folder}/{links['frontend']}")
    nodes.frontend(flags=["--name=0"])
    (nodes.folder / "early").unlink()
    (nodes.folder / "early").touch()
    for number in range(1, 5):
        wait_for_round(nodes, number)
    with cut_off(nodes):
        with good_traffic(fleet, images, oracle):
            ended = "servers 0, racks 0, frontends 1"
            wait_until(lambda: ended in nodes.run("status").stdout, "the other lease to end")
        assert answer(fleet, images[:1]) == "1"
        # So an order must not take them for dead.
        with frozen(server.process.pid):
            assert "may go on answering" in nodes.run(*UNDEPLOY, check=False).stderr


@pytest.mark.parametrize("killed", ["frontend", "server"])
def test_a_node_that_is_killed_during_an_outage_fails_no_order(nodes, killed):
    nodes.run("deploy", DEMO_BUNDLE)
    island(nodes)
    server, far = server_elsewhere(nodes), frontend_elsewhere(nodes)
    wait_until(lambda: links_to(server.ready()["address"].split(":")[1]) == 4, "the watches")
    nodes.run(*CONFIGURE)
    pids = {"server": server.process.pid, "frontend": far.pids("frontends")[0]}
    victim = pids.pop(killed)
    with frozen(*pids.values()):
        with cut_off(nodes):
            os.kill(victim, signal.SIGKILL)
            wait_for_leases_to_end(nodes)
        wait_until(lambda: list(nodes.folder.glob("store/reports/[fs]*ended*")), "word of its end")
        nodes.run(*UNDEPLOY)


def has_unread_bytes(port: str) -> bool:
    rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
    queues = (row[4] for row in rows if row[2:4] == [f"0100007F:{int(port):04X}", "01"])
    return any(int(it.replace(":", ""), 16) for it in queues)


def test_nor_does_a_server_that_is_killed_before_it_joins(nodes):
    deploy(nodes)
    port = nodes.server().ready()["address"].split(":")[1]
    far = frontend_elsewhere(nodes)
    wait_until(lambda: links_to(port) == 2, "the watch")
    with slow_fetches(nodes):
        server = start_elsewhere(nodes, "server", "--listen=127.0.0.1:0")
        server.wait_for_log("cannot load")
        # A process that dies with bytes unread resets its links, and a firewall could do that too.
        wait_until(lambda: not has_unread_bytes(port), "the frontend to read all")
        for pid in [server.process.pid, *far.pids("frontends")]:
            os.kill(pid, signal.SIGKILL)
    nodes.run(*UNDEPLOY)


def test_orders_say_so_if_the_nodes_follow_a_store_that_was_wiped(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    island(nodes)
    wipe_unseen(nodes, SECOND, DEMO_BUNDLE)
    for order in [CONFIGURE, ["undeploy", "fashion/2", "--force"], ["undeploy", "fashion/1"]]:
        refused = nodes.run(*order, check=False)
        assert refused.returncode and "wiped or replaced" in refused.stderr
