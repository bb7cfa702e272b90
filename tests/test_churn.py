"""Orders after nodes on other machines have gone without a goodbye. Nobody says that they have."""

import json
import os
import signal
import socket
import time
from contextlib import suppress
from pathlib import Path

import pytest

from clients import good_traffic
from fleets import DEMO_BUNDLE, SECOND, copy_of, frozen, wait_until
from machines import frontend_elsewhere, server_elsewhere
from relays import Meddler
from test_cut_off import records, wait_for_leases_to_end
from test_dead_nodes import CONFIGURE, UNDEPLOY, island_elsewhere
from test_withdrawals import answer, cut_off


def absent(nodes) -> dict:
    listed = json.loads(nodes.run("status", "--json").stdout)["absent"]
    return {(it["kind"], it["name"]): it["versions"] for it in listed}


def members(nodes, kind: str) -> list[dict]:
    listed = json.loads(nodes.run("status", "--json").stdout)["nodes"]
    return [it for it in listed if it["kind"] == kind]


def links_to(port: str) -> int:
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
    return len({row[1] for row in rows if row[2:4] == [f"0100007F:{int(port):04X}", "01"]})


def wait_for_round(nodes, number: int):
    key = nodes.folder / "store/reports/frontend-[round]"
    wait_until(lambda: key.exists() and json.loads(key.read_text())["round"] >= number, "a round")


def wait_for_sweep(nodes, left: int):
    """A record is kept for four rounds, in case its process finds a partner."""
    key = nodes.folder / "store/reports/frontend-[round]"

    def state():
        return key.exists() and key.read_text(), len(records(nodes)) == left

    for _ in range(8):
        if (before := state())[1]:
            return
        wait_until(lambda before=before: state() != before, "the next roll call")
    assert len(records(nodes)) == left


def test_every_order_works_after_dozens_of_nodes_were_killed_and_replaced(nodes, images, oracle):
    for bundle in [DEMO_BUNDLE, copy_of(DEMO_BUNDLE, nodes.folder / "same", version="2")]:
        nodes.run("deploy", bundle)
    servers = [server_elsewhere(nodes) for _ in range(4)]
    frontends = [frontend_elsewhere(nodes) for _ in range(3)]
    nodes.run("rollout", "start", "2", "--hold-s=0")
    for _ in range(24):
        servers.pop(0).process.kill()
        os.kill(*frontends.pop(0).pids("frontends"), signal.SIGKILL)
        servers.append(server_elsewhere(nodes))
        frontends.append(frontend_elsewhere(nodes, "--advertise=0.0.0.0:8000"))

    with good_traffic(frontends[0], images, oracle):
        nodes.run("rollout", "rollback")
        nodes.run("rollout", "start", "2", "--hold-s=1")
        nodes.run(*CONFIGURE)
        nodes.run("undeploy", "fashion/2", "--force")
    assert [answer(it, images[:1]) for it in frontends] == ["1"] * 3
    wait_until(lambda: "lost" not in nodes.run("status").stdout, "the servers to be forgotten")
    assert "warning" not in nodes.run(*UNDEPLOY).stderr
    assert not absent(nodes)
    wait_for_sweep(nodes, left=7)
    # Under no lease, each has its record and its trace, and the roll has two keys.
    lasting = "store/reports/[fs]*[[]*"
    wait_until(lambda: len(list(nodes.folder.glob(lasting))) <= 2 * 7 + 2, "the other keys to go")


@pytest.mark.parametrize("killed", ["frontend", "server"])
def test_one_that_is_seen_to_be_killed_is_no_partner_for_one_that_falls_silent(nodes, killed):
    server, far = island_elsewhere(nodes)
    witness = nodes.server()
    ports = [it["address"].split(":")[1] for it in [witness.ready(), *members(nodes, "server")]]
    nodes.frontend()
    wait_until(lambda: all(links_to(port) == 4 for port in ports), "them to watch each other")
    pids = {"server": server.pid, "frontend": far.pids("frontends")[0]}
    victim = pids.pop(killed)
    nodes.run(*CONFIGURE)
    with frozen(*pids.values()):
        os.kill(victim, signal.SIGKILL)
        nodes.run(*UNDEPLOY)


def test_a_frontend_that_stops_watching_a_server_does_not_pass_for_dead(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    port = (server := nodes.server()).ready()["address"].split(":")[1]
    far = frontend_elsewhere(nodes)
    wait_until(lambda: links_to(port) == 2, "it to watch the server")
    with frozen(server.process.pid):
        wait_until(lambda: "servers 0" in nodes.run("status").stdout, "the server's lease to end")
        wait_until(lambda: links_to(port) < 2, "it to stop watching")
    wait_until(lambda: "servers 1" in nodes.run("status").stdout, "the server to be back")
    with frozen(server.process.pid, *far.pids("frontends")):
        assert "may go on answering" in nodes.run(*UNDEPLOY, check=False).stderr


def test_one_that_was_given_up_for_dead_serves_only_with_servers_that_have_a_lease(nodes, images):
    """So no order waits for it, though it was not seen to end."""
    nodes.run("deploy", DEMO_BUNDLE)
    for link in ["link", "early"]:
        (nodes.folder / link).symlink_to("store")
    server = server_elsewhere(nodes, f"--store={nodes.folder}/link")
    early = frontend_elsewhere(nodes, f"--store={nodes.folder}/early")
    nodes.frontend(flags=["--name=0"])
    (nodes.folder / "early").unlink()
    (nodes.folder / "early").touch()
    with frozen(*early.pids("frontends")):
        wait_for_sweep(nodes, left=2)
    wait_until(lambda: answer(early, images[:1]) == "1", "it to wake")

    with cut_off(nodes):
        with frozen(server.process.pid):
            nodes.run(*UNDEPLOY)
            # Now nobody can tell the server of that order.
            (nodes.folder / "store/lasting/recalls").unlink()
        wait_until(lambda: answer(early, images[:1]) == "unavailable", "a refusal")


def test_rounds_begin_though_a_lost_nodes_report_outlasts_the_first_look_for_it(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    server_elsewhere(nodes)
    lost = frontend_elsewhere(nodes, "--name=lost")
    nodes.frontend(flags=["--name=0"])
    with frozen(*lost.pids("frontends")):
        # As if written between two renewals. It then ends after 16 s, and the look is at 15.
        time.sleep(4)
        (nodes.folder / "store/reports/frontend-lost").touch()
        wait_for_round(nodes, 1)


def test_two_that_vanish_together_fail_only_the_orders_that_they_could_break(nodes, images):
    server, far = island_elsewhere(nodes, "--name=far")
    nodes.run("deploy", SECOND)
    with frozen(server.pid, *far.pids("frontends")):
        nodes.server().ready()
        near = nodes.frontend()
        listed = {(kind, "far"): ["fashion/1"] for kind in ["frontend", "server"]}
        wait_until(lambda: absent(nodes) == listed, "them to be missed")
        assert "  server far  " in nodes.run("status").stdout
        nodes.run("rollout", "start", "2", "--hold-s=0")
        assert "warning" not in nodes.run("rollout", "rollback").stderr
        nodes.run("undeploy", "fashion/2")
        for order in [CONFIGURE, UNDEPLOY]:
            doubt = nodes.run(*order, check=False)
            assert doubt.returncode and "far, with far, may go on" in doubt.stderr
        assert answer(near, images[:1]) == "unavailable"
    wait_until(lambda: not absent(nodes), "them to be back")


def test_a_frontend_that_needs_the_store_stops_by_itself_and_fails_no_order(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    (nodes.folder / "link").symlink_to("store")
    server = server_elsewhere(nodes, link := f"--store={nodes.folder}/link")
    fleet = frontend_elsewhere(nodes, link, "--needs-store")
    assert answer(fleet, images[:1]) == "1"
    with cut_off(nodes):
        wait_for_leases_to_end(nodes)
        assert answer(fleet, images[:1]) == "unavailable"
        with frozen(server.process.pid):
            nodes.run(*UNDEPLOY)


class Sidecar(Meddler):
    """Passes everything on, until it closes its connections as a server that has ended would."""

    def __init__(self):
        self.connections = []
        super().__init__(by=0)

    def process_request(self, request, client_address):
        self.connections.append(request)
        super().process_request(request, client_address)


def test_a_proxy_that_closes_a_link_does_not_pass_for_its_servers_end(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    (nodes.folder / "link").symlink_to("store")
    sidecar, link = nodes.enter_context(Sidecar()), f"--store={nodes.folder}/link"
    server = server_elsewhere(nodes, link, f"--advertise={sidecar.address}")
    sidecar.server = server.ready()["address"]
    nodes.frontend()
    wait_until(lambda: len(sidecar.connections) >= 2, "the frontend to watch the server")
    near = list(sidecar.connections)
    far = frontend_elsewhere(nodes, link)
    with cut_off(nodes):
        sidecar.shutdown()
        for connection in near:
            with suppress(OSError):
                connection.shutdown(socket.SHUT_WR)
        assert nodes.run(*UNDEPLOY, check=False).returncode
        assert answer(far, images[:1]) == "1"
