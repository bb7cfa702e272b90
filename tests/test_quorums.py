"""Without the store, a frontend serves only while most of its servers know of no later order."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from fleets import DEMO_BUNDLE, SECOND, frozen, wait_until
from test_cut_off import island, wait_for_leases_to_end
from test_withdrawals import answer, cut_off

# A lease, and then a vote's term.
BOTH_TERMS_S = 12 + 10


def minority(nodes, others: int):
    """An island beside other servers, all with a canary that has all the traffic."""
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    for server in [nodes.server() for _ in range(others)]:
        server.ready()
    server, fleet = island(nodes)
    nodes.run("rollout", "start", "2", "--canary=1", "--manual")
    return server, fleet


def answers_on_waking(fleet, images, pids, meanwhile) -> set[str]:
    with ThreadPoolExecutor(8) as pool:
        with frozen(*pids):
            meanwhile()
            replies = [pool.submit(answer, fleet, images[:1]) for _ in range(8)]
            time.sleep(0.5)
        return {reply.result() for reply in replies}


@pytest.mark.parametrize("order", [["rollout", "rollback"], ["undeploy", "fashion", "--force"]])
def test_an_order_succeeds_beside_a_silent_half_and_holds_when_that_wakes(nodes, images, order):
    server, fleet = minority(nodes, others=1)
    with cut_off(nodes):
        pids = [server.pid, *fleet.pids("frontends")]
        assert "2" not in answers_on_waking(fleet, images, pids, lambda: nodes.run(*order))
        assert not json.loads(nodes.run("status", "--json").stdout)["absent"]


def test_a_minority_stops_by_itself_and_goes_on_once_it_hears_the_rest(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    others = [nodes.server() for _ in range(2)]
    for server in others:
        server.ready()
    _, fleet = island(nodes)
    with cut_off(nodes):
        with frozen(*(it.process.pid for it in others)):
            time.sleep(BOTH_TERMS_S)
            with ThreadPoolExecutor(12) as pool:
                assert "1" not in pool.map(lambda it: answer(fleet, it[None]), images[:12])
        wait_until(lambda: answer(fleet, images[:1]) == "1", "answers")


def test_an_outage_of_the_store_stops_nothing_though_a_server_dies(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    server, fleet = island(nodes)
    for other in [nodes.server(f"--store={nodes.folder}/link") for _ in range(2)]:
        other.ready()
    wait_until(lambda: not nodes.run("status", "--check", check=False).returncode, "the fleet")
    wait_until(lambda: "has_no_frontend" not in nodes.run("status", "--json").stdout, "the links")
    with cut_off(nodes):
        server.kill()
        server.wait()
        wait_until(lambda: answer(fleet, images[:1]) == "1", "an answer")
        end = time.monotonic() + BOTH_TERMS_S + 3
        while time.monotonic() < end:
            assert answer(fleet, images[:1]) == "1"
            time.sleep(0.01)


def test_what_some_servers_tell_a_frontend_holds_for_one_that_has_not_heard(nodes, images):
    server, fleet = minority(nodes, others=2)
    with cut_off(nodes):
        with frozen(server.pid):
            nodes.run("rollout", "rollback", check=False)
        assert {answer(fleet, images[:1]) for _ in range(20)} <= {"1", "unavailable"}


def test_a_pair_that_needs_the_store_answers_nothing_as_it_wakes_without_it(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    (nodes.folder / "link").symlink_to("store")
    distant = f"--store={nodes.folder}/link"
    (server := nodes.server(distant)).ready()
    fleet = nodes.frontend(flags=[distant, "--needs-store"])
    assert answer(fleet, images[:1]) == "1"
    with cut_off(nodes):
        pids = [server.process.pid, *fleet.pids("frontends")]
        seen = answers_on_waking(fleet, images, pids, lambda: wait_for_leases_to_end(nodes))
        assert seen == {"unavailable"}


def test_a_frontend_that_wakes_in_an_outage_holds_its_queries_for_the_vote(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    _, fleet = island(nodes)
    for other in [nodes.server(f"--store={nodes.folder}/link") for _ in range(2)]:
        other.ready()
    wait_until(lambda: not nodes.run("status", "--check", check=False).returncode, "the fleet")
    wait_until(lambda: "has_no_frontend" not in nodes.run("status", "--json").stdout, "the links")
    with cut_off(nodes):
        time.sleep(BOTH_TERMS_S)
        pids = fleet.pids("frontends")
        assert answers_on_waking(fleet, images, pids, lambda: time.sleep(11)) == {"1"}
