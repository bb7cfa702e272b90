"""A wipe of etcd takes its records of the nodes, which those that are cut off cannot replace."""

import pytest

from fleets import DEMO_BUNDLE, SECOND, frozen, wait_until
from open_bugs import final_check, open_bug
from test_commands import models
from test_ledger_homes import NEW_TOKEN, stored
from test_lost_orders import keep_disk, on_etcd, put_disk_back
from test_withdrawals import answer

UNDEPLOY = ["undeploy", "fashion", "--force"]


def wipe(nodes) -> str:
    nodes.etcd.lose_data()
    return nodes.run("sync", f"--bundle-store={nodes.folder}/bundles").stderr


def assert_is_doubted(nodes, *order):
    doubt = nodes.run(*order, check=False)
    assert doubt.returncode and not doubt.stdout and "etcd was wiped" in doubt.stderr


@pytest.mark.parametrize("order, left", [(UNDEPLOY, "unavailable"), (["rollout", "rollback"], "1")])
def test_a_withdrawal_takes_effect_but_is_not_confirmed(nodes, images, order, left):
    server, distant = on_etcd(nodes)
    nodes.run("rollout", "start", "2", "--canary=1", "--manual")
    with frozen(server.process.pid, *distant.pids("frontends")):
        wipe(nodes)
        nodes.server().ready()
        near = nodes.frontend()
        assert answer(near, images[:1]) == "2"
        assert_is_doubted(nodes, *order)
        assert answer(near, images[:1]) == left
    wait_until(lambda: answer(distant, images[:1]) == left, "them to catch up")
    nodes.run(*order, "--forget-absent")
    nodes.run(*order)


@open_bug("an old disk has no trace of the nodes that came later")
@pytest.mark.parametrize("loses_an_order", [True, False])
def test_nor_is_one_on_a_disk_from_before_its_nodes_came(nodes, images, loses_an_order):
    stored(nodes, DEMO_BUNDLE)
    keep_disk(nodes)
    (server := nodes.server()).ready()
    distant = nodes.frontend()
    if loses_an_order:
        nodes.run("deploy", SECOND)
    wait_until(lambda: answer(distant, images[:1]) == "1", "an answer")
    with frozen(server.process.pid, *distant.pids("frontends")):
        put_disk_back(nodes)
        done = nodes.run(*UNDEPLOY, check=False)
    final_check(done.returncode, done.stdout)


def test_other_orders_go_on_and_the_operators_word_holds_until_the_next_wipe(nodes):
    stored(nodes, DEMO_BUNDLE)
    assert "sync --forget-absent" in wipe(nodes)
    assert "etcd was wiped" in nodes.run("configure", "fashion", "--most-rebuilt=0").stderr
    assert_is_doubted(nodes, *UNDEPLOY)
    nodes.run("deploy", DEMO_BUNDLE, f"--bundle-store={nodes.folder}/bundles")
    nodes.run("sync", "--forget-absent")
    assert not nodes.run("sync").stderr
    nodes.run(*UNDEPLOY)
    wipe(nodes)
    assert not models(nodes)
    assert_is_doubted(nodes, *UNDEPLOY)


def test_a_restore_does_not_end_the_doubt(nodes):
    stored(nodes, DEMO_BUNDLE)
    wipe(nodes)
    nodes.etcd.back_up()
    nodes.etcd.lose_data(NEW_TOKEN)
    nodes.run("sync", "--restored")
    assert_is_doubted(nodes, *UNDEPLOY)
