"""Only an operator says that etcd was restored, or that the orders have another place."""

import shutil

import pytest

from etcd import Etcd
from fleets import DEMO_BUNDLE, SECOND, copy_of, wait_until
from test_commands import models
from test_lost_orders import (
    GONE,
    keep_disk,
    killed,
    lose_an_order,
    on_empty_etcd,
    on_etcd,
    put_disk_back,
    wait_until_noticed,
    without_bundle_store,
)
from test_restores import restart, take_the_ledgers_orders
from test_upgrade import RELEASE_0_6, built
from test_withdrawals import answer

NEW_TOKEN = "--initial-cluster-token=new"


def stored(nodes, *bundles):
    """An etcd with these bundles and no nodes."""
    on_empty_etcd(nodes)
    for bundle in bundles:
        nodes.run("deploy", bundle, f"--bundle-store={nodes.folder}/bundles")


def ledger_of(nodes):
    [ledger] = nodes.folder.glob("bundles/orders.tailcut." + "?" * 32)
    return ledger


def versions(nodes, *flags):
    return "".join(it for it in "123" if f"version {it}  " in nodes.run("status", *flags).stdout)


def spare_from_the_backup(nodes) -> str:
    spare = nodes.enter_context(Etcd(nodes.folder / "spare"))
    shutil.copy(nodes.etcd.backup, spare.backup)
    spare.lose_data(NEW_TOKEN)
    return f"--store={spare.address}"


@pytest.mark.parametrize("is_said", [False, True])
def test_a_backup_that_is_tried_on_a_spare_etcd_leaves_the_live_orders_alone(nodes, is_said):
    stored(nodes, DEMO_BUNDLE, SECOND)
    restart(nodes.etcd)
    nodes.etcd.back_up()
    nodes.run("undeploy", "fashion/2")
    ledger = ledger_of(nodes)
    before, on_spare = ledger.read_bytes(), spare_from_the_backup(nodes)
    third = copy_of(SECOND, nodes.folder / "3", version="3")
    if is_said:
        assert "a fleet of its own" in nodes.run("sync", "--restored", on_spare).stderr
    for order in [["sync"], ["deploy", third], ["configure", "fashion", "--most-rebuilt=0"]]:
        said = nodes.run(*order, on_spare, check=is_said).stderr
        assert ("sync --restored" in said) != is_said
    assert versions(nodes, on_spare) == ("123" if is_said else "12")
    nodes.run("undeploy", "fashion", "--force", on_spare, check=is_said)
    assert ledger.read_bytes() == before
    nodes.run("sync")
    assert versions(nodes) == "1"


def test_an_etcd_whose_orders_were_taken_over_by_mistake_can_take_them_back(nodes):
    stored(nodes, DEMO_BUNDLE)
    nodes.etcd.back_up()
    nodes.run("deploy", SECOND)
    keep_disk(nodes)
    nodes.etcd.lose_data(NEW_TOKEN)
    nodes.run("sync", "--restored")
    put_disk_back(nodes)
    assert nodes.run("sync", check=False).returncode and versions(nodes) == "12"
    nodes.run("sync", "--restored")
    nodes.etcd.backup.unlink()
    nodes.etcd.lose_data()
    nodes.run("sync", f"--bundle-store={nodes.folder}/bundles")
    assert versions(nodes) == "12"


def test_a_wipe_after_a_restore_brings_back_no_orders_from_before_it(nodes):
    """The restore gets a file of its own, since nothing says where its first etcd was."""
    stored(nodes, DEMO_BUNDLE)
    nodes.etcd.back_up()
    nodes.run("deploy", SECOND)
    [alias] = nodes.folder.glob("bundles/orders.tailcut.etcd-*")
    hidden = alias.rename(nodes.folder / "hidden")
    nodes.etcd.lose_data(NEW_TOKEN)
    assert "a fleet of its own" in nodes.run("sync", "--restored").stderr
    hidden.rename(alias)
    nodes.etcd.backup.unlink()
    nodes.etcd.lose_data()
    nodes.environment["TAILCUT_BUNDLE_STORE"] = str(nodes.folder / "bundles")
    take_the_ledgers_orders(nodes)
    assert versions(nodes) == "1"


def test_nodes_keep_to_the_latest_orders_until_a_restore_is_said(nodes, images):
    _, old = on_etcd(nodes)
    nodes.etcd.back_up()
    nodes.run("rollout", "start", "2", "--hold-s=0")
    nodes.etcd.lose_data(NEW_TOKEN)
    wait_until_noticed(nodes)
    fleets = [old, nodes.frontend()]
    wait_until(lambda: all(answer(it, images[:1]) == "2" for it in fleets), "the latest version")
    assert "sync --restored" in nodes.run("status", "--check", check=False).stderr
    assert models(nodes)[0]["current"] == "1"
    assert "a fleet of its own" not in nodes.run("sync", "--restored").stderr
    wait_until(lambda: all(answer(it, images[:1]) == "1" for it in fleets), "the backup's version")


@pytest.mark.parametrize("loses_ledger", [False, True])
def test_a_restore_takes_out_a_model_that_came_after_the_backup(nodes, images, loses_ledger):
    stored(nodes, copy_of(SECOND, nodes.folder / "shoes", model="shoes"))
    nodes.etcd.back_up()
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    fleet = nodes.frontend()
    wait_until(lambda: answer(fleet, images[:1]) == "1", "the later model")
    if loses_ledger:
        ledger_of(nodes).unlink()
    nodes.etcd.lose_data(NEW_TOKEN)
    nodes.run("sync", "--restored")
    wait_until(lambda: answer(fleet, images[:1]) in GONE, "it to go")


def test_a_backup_that_was_taken_during_a_refill_can_be_restored(nodes):
    stored(nodes, DEMO_BUNDLE)
    nodes.etcd.lose_data()
    nodes.run("deploy", DEMO_BUNDLE, "--if-new", f"--bundle-store={nodes.folder}/bundles")
    nodes.etcd.back_up()
    nodes.run("deploy", SECOND)
    nodes.etcd.lose_data(NEW_TOKEN)
    assert nodes.run("sync", check=False).returncode
    nodes.run("sync", "--restored")
    assert versions(nodes) == "1"


def test_a_restore_that_passed_for_an_old_disk_is_not_confirmed(nodes):
    stored(nodes, DEMO_BUNDLE)
    nodes.etcd.back_up()
    nodes.run("deploy", SECOND)
    nodes.etcd.lose_data()
    assert "had lost orders" in nodes.run("sync").stderr
    late = nodes.run("sync", "--restored", check=False)
    assert late.returncode and "a new `--initial-cluster-token`" in late.stderr
    nodes.etcd.lose_data(NEW_TOKEN)
    nodes.run("sync", "--restored")
    assert versions(nodes) == "1"


def test_a_deploy_elsewhere_leaves_the_orders_where_they_are(nodes):
    stored(nodes, DEMO_BUNDLE)
    shoes = copy_of(SECOND, nodes.folder / "shoes", model="shoes")
    with without_bundle_store(nodes):
        refused = nodes.run("deploy", shoes, f"--bundle-store={nodes.folder}/other", check=False)
    assert "no order was given" in refused.stderr and not list(nodes.folder.glob("other/orders*"))


def test_a_bundle_store_that_was_given_up_for_lost_sends_readers_on_once_it_is_back(nodes):
    stored(nodes, DEMO_BUNDLE, SECOND)
    with without_bundle_store(nodes):
        nodes.run("deploy", DEMO_BUNDLE, f"--bundle-store={nodes.folder}/other", "--refill")
    nodes.run("undeploy", "fashion/2")
    nodes.etcd.lose_data()
    nodes.run("sync", f"--bundle-store={nodes.folder}/bundles")
    assert versions(nodes) == "1"


def test_no_ledger_is_begun_in_an_empty_mount_point(nodes):
    stored(nodes, DEMO_BUNDLE)
    with without_bundle_store(nodes):
        failed = nodes.run("undeploy", "fashion", "--force", check=False)
        assert failed.returncode and "not yet durable" in failed.stderr
        assert "is missing" in nodes.run("sync", check=False).stderr


def test_a_node_that_may_not_read_the_orders_serves_nothing_that_was_withdrawn(nodes):
    lose_an_order(nodes, ["rollout", "rollback"], killed)
    ledger = ledger_of(nodes)
    hidden = ledger.rename(nodes.folder / "hidden")
    (server := nodes.server()).wait_for_log("is missing, or we may not read it")
    hidden.rename(ledger)
    server.ready()
    assert "loaded version 2" not in server.log.read_text()


def test_only_sync_begins_a_ledger_in_the_place_of_one_that_was_deleted(nodes):
    stored(nodes, DEMO_BUNDLE)
    ledger_of(nodes).unlink()
    assert "no order was given" in nodes.run("deploy", SECOND, check=False).stderr
    assert "begun anew" in nodes.run("sync").stderr
    nodes.run("deploy", SECOND)


def test_the_orders_leave_a_bundle_store_with_its_last_version(nodes):
    stored(nodes, DEMO_BUNDLE)
    nodes.run("deploy", SECOND, f"--bundle-store={nodes.folder}/new")
    nodes.run("undeploy", "fashion/1", "--force")
    shutil.rmtree(nodes.folder / "bundles")
    restart(nodes.etcd)
    nodes.run("configure", "fashion", "--most-rebuilt=0")
    nodes.server().ready()


@pytest.mark.parametrize(
    "section, repair",
    [("settings", ["sync"]), ("models", ["sync"]), ("models", ["undeploy", "fashion", "--force"])],
)
def test_a_damaged_value_is_mended_from_the_ledger_and_frees_no_name(nodes, section, repair):
    stored(nodes, DEMO_BUNDLE, SECOND)
    nodes.run("undeploy", "fashion/2")
    before = models(nodes)
    nodes.etcd.control("put", f"/tailcut/{section}/fashion", "{")
    if repair != ["sync"]:
        with without_bundle_store(nodes):
            assert "not yet durable" in nodes.run(*repair, check=False).stderr
    nodes.run("sync")
    assert models(nodes) == (before if repair == ["sync"] else [])
    for name, weights in [("1", SECOND), ("2", DEMO_BUNDLE)]:
        other = copy_of(weights, nodes.folder / name, version=name)
        assert "never reused" in nodes.run("deploy", other, check=False).stderr


@pytest.mark.parametrize("loss", ["old disk", "wipe"])
def test_release_0_6_gets_back_the_orders_that_this_one_gave_after_a_restore(nodes, loss):
    stored(nodes, DEMO_BUNDLE)
    nodes.etcd.pass_revisions(100)
    nodes.etcd.back_up()
    nodes.etcd.lose_data()
    nodes.run("sync", "--restored")
    keep_disk(nodes)
    nodes.run("deploy", SECOND)
    nodes.etcd.backup.unlink()
    put_disk_back(nodes) if loss == "old disk" else nodes.etcd.lose_data()
    nodes.run("sync", f"--bundle-store={nodes.folder}/bundles", program=built(RELEASE_0_6))
    nodes.run("sync")
    assert versions(nodes) == "12"


def test_release_0_6_on_a_spare_etcd_cannot_take_the_live_one_back(nodes):
    stored(nodes, DEMO_BUNDLE, SECOND)
    restart(nodes.etcd)
    nodes.etcd.back_up()
    nodes.run("undeploy", "fashion/2")
    nodes.run("sync", spare_from_the_backup(nodes), program=built(RELEASE_0_6))
    assert "sync --restored" in nodes.run("sync", check=False).stderr
    assert versions(nodes) == "1"
    nodes.run("sync", "--restored")
    nodes.run("configure", "fashion", "--most-rebuilt=0")
    assert versions(nodes) == "1"
