"""A store that comes back with another history, under nodes that kept running."""

import json
import shutil
import time

import pytest

from etcd import Etcd
from fleets import DEMO_BUNDLE, SECOND, copy_of, frozen, wait_until
from monitoring import is_ready
from test_catching_up import wait_for_answers_of
from test_commands import models
from test_cut_off import island
from test_lost_orders import (
    keep_disk,
    killed,
    on_empty_etcd,
    on_etcd,
    put_disk_back,
    wait_until_noticed,
    without_bundle_store,
)
from test_lost_stores import classifier, wait_for_nodes_to_follow, wipe_unseen
from test_withdrawals import answer, cut_off


def copy(source, target):
    """As `cp -R` does, which gives each file a new time."""
    hidden = shutil.ignore_patterns(".*")
    shutil.copytree(source, target, ignore=hidden, copy_function=shutil.copy, dirs_exist_ok=True)


def test_classify_leaves_a_model_that_came_after_the_backup(nodes):
    store, backup = nodes.folder / "store", nodes.folder / "backup"
    nodes.run("deploy", DEMO_BUNDLE)
    _, fleet = island(nodes)
    copy(store, backup)
    nodes.run("undeploy", "fashion", "--force")
    nodes.run("deploy", copy_of(SECOND, nodes.folder / "shoes", model="shoes"))
    wait_until(lambda: classifier(fleet) == "shoes", "the later model")
    with cut_off(nodes):
        shutil.rmtree(store)
        backup.rename(store)
    wait_until(lambda: classifier(fleet) == "fashion", "the backup's model")


@pytest.mark.parametrize("has_settings", [False, True])
def test_a_name_means_on_every_node_what_a_refilled_store_says(nodes, images, has_settings):
    nodes.run("deploy", DEMO_BUNDLE)
    if has_settings:
        nodes.run("configure", "fashion", "--default-min-confidence=0.95")
    _, old = island(nodes)
    with cut_off(nodes):
        shutil.rmtree(nodes.folder / "store")
        nodes.run("deploy", other := copy_of(SECOND, nodes.folder / "other", version="1"))
    wait_for_answers_of(other, old, images)

    def have_their_settings():
        reports = json.loads(nodes.run("status", "--json").stdout)["nodes"]
        return [it["memories"]["fashion"]["has_settings"] for it in reports] == [has_settings] * 2

    wait_until(have_their_settings, "the reports")
    wait_until_foreign(nodes, count=2 * has_settings)
    wait_for_answers_of(other, nodes.frontend(), images)


def test_a_server_takes_its_name_back_from_a_process_that_has_ended(nodes):
    store, backup = nodes.folder / "store", nodes.folder / "backup"
    nodes.run("deploy", DEMO_BUNDLE)
    (first := nodes.server("--name=s")).ready()
    copy(store, backup)
    first.process.terminate()
    first.process.wait()
    address = nodes.server("--name=s").ready()["address"]
    key = store / "members/server-s"
    copy(backup, store)

    def is_taken_back():
        """The old entries' lease never ends here, so this takes more than waiting."""
        for section in ["members", "reports"]:
            (store / section / "server-s").touch()
        time.sleep(0.1)
        return json.loads(key.read_text().split("\n")[1])["address"] == address

    wait_until(is_taken_back, "its own entry")


def test_a_bundle_store_that_was_moved_can_be_named_without_new_known_answers(nodes):
    old, new = nodes.folder / "old", nodes.folder / "new"
    nodes.run("deploy", DEMO_BUNDLE, f"--bundle-store={old}")
    old.rename(new)
    nodes.run("deploy", DEMO_BUNDLE, f"--bundle-store={new}", "--no-known-answers")
    nodes.server().ready()


def test_a_restore_is_followed_though_the_store_was_refilled_first(nodes, images):
    store, backup = nodes.folder / "store", nodes.folder / "backup"
    nodes.run("deploy", DEMO_BUNDLE)
    _, fleet = island(nodes)
    copy(store, backup)
    nodes.run("deploy", SECOND)
    nodes.run("rollout", "start", "2", "--hold-s=0")
    with cut_off(nodes):
        shutil.rmtree(store)
        nodes.run("deploy", SECOND)
    wait_for_nodes_to_follow(nodes, 2)
    with cut_off(nodes):
        shutil.rmtree(store)
        backup.rename(store)
    wait_until(lambda: answer(fleet, images[:1]) == "1", "the backup's version")


def wait_until_foreign(nodes, count):
    def foreign():
        return nodes.run("status", "--json").stdout.count('"foreign"')

    wait_until(lambda: foreign() == count, "the nodes to read the store")


def restart(etcd):
    etcd.__exit__()
    etcd.start()


def take_the_ledgers_orders(nodes):
    """On an etcd that they do not belong to, as `sync` advises."""
    advice = nodes.run("sync", check=False).stderr.rsplit("`tailcut ", 1)[1].split("`")[0]
    assert "--from" in advice
    nodes.run(*advice.split())


def restored_once(nodes):
    server, fleet = on_etcd(nodes)
    nodes.etcd.pass_revisions(100)
    nodes.etcd.back_up()
    nodes.etcd.lose_data()
    nodes.run("sync", "--restored")
    nodes.run("rollout", "start", "2", "--hold-s=0")
    return server, fleet


def test_a_loss_is_seen_in_an_etcd_that_was_once_restored(nodes, images):
    _, fleet = restored_once(nodes)
    keep_disk(nodes)
    for _ in range(2):
        restart(nodes.etcd)
    nodes.run("rollout", "rollback")
    wait_for_nodes_to_follow(nodes, 2)
    put_disk_back(nodes)
    wait_until_noticed(nodes)
    assert answer(fleet, images[:1]) == "1"


def test_a_second_restore_does_not_pass_for_one(nodes, images):
    server, fleet = restored_once(nodes)
    nodes.etcd.pass_revisions(100)
    nodes.etcd.back_up()
    nodes.run("undeploy", "fashion", "--force")
    with frozen(server.process.pid, *fleet.pids("frontends")):
        nodes.etcd.lose_data()
        restart(nodes.etcd)
        nodes.run("sync", "--restored")
    wait_until(lambda: answer(fleet, images[:1]) == "2", "the backup's model")


def test_a_second_restore_of_one_backup_is_followed_though_it_reuses_its_token(nodes):
    server, fleet = restored_once(nodes)
    wait_for_nodes_to_follow(nodes, 2)
    with frozen(server.process.pid, *fleet.pids("frontends")):
        nodes.etcd.lose_data()
        restart(nodes.etcd)
        nodes.run("sync", "--restored")
    nodes.run("deploy", copy_of(SECOND, nodes.folder / "shoes", model="shoes"))
    server.wait_for_log("of shoes")
    assert models(nodes)[0]["current"] == "1"


def test_a_second_restore_of_one_backup_is_followed_if_it_has_a_new_token(nodes, images):
    server, fleet = restored_once(nodes)
    with frozen(server.process.pid, *fleet.pids("frontends")):
        nodes.etcd.lose_data("--initial-cluster-token=second")
        restart(nodes.etcd)
    nodes.run("sync", "--restored")
    wait_until(lambda: answer(fleet, images[:1]) == "1", "the backup's version")
    nodes.etcd.backup.unlink()
    nodes.etcd.lose_data()
    wait_until(lambda: models(nodes), "the orders to be back after a wipe")
    assert models(nodes)[0]["current"] == "1"


def test_a_restore_is_followed_though_etcd_holds_several_elections(nodes, images):
    etcd = nodes.enter_context(Etcd(nodes.folder))
    nodes.environment["TAILCUT_STORE"] = etcd.address
    nodes.run("deploy", DEMO_BUNDLE, f"--bundle-store={nodes.folder}/bundles")
    (server := nodes.server()).ready()
    fleet = nodes.frontend()
    etcd.pass_revisions(30)
    etcd.back_up()
    nodes.run("undeploy", "fashion", "--force")
    with frozen(server.process.pid, *fleet.pids("frontends")):
        etcd.lose_data()
        etcd.__exit__()
        etcd.start()
        nodes.run("sync", "--restored")
    wait_until(lambda: answer(fleet, images[:1]) == "1", "the backup's model")


def test_one_server_that_follows_a_refilled_store_stops_no_other(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    _, fleet = island(nodes)
    wipe_unseen(nodes, SECOND)
    metrics = nodes.server().ready()["metrics"]
    wait_until(lambda: is_ready(metrics, "/ready"), "the frontend to reach it")
    for _ in range(30):
        assert answer(fleet, images[:1]) == "1"
        time.sleep(0.1)


@pytest.mark.parametrize("known_to", ["nodes", "ledger"])
def test_the_disk_from_before_a_restore_does_not_pass_for_another_restore(nodes, images, known_to):
    server, fleet = on_etcd(nodes)
    nodes.run("rollout", "start", "2", "--hold-s=0")
    nodes.etcd.back_up()
    keep_disk(nodes)
    nodes.etcd.lose_data("--initial-cluster-token=new")
    nodes.run("sync", "--restored")
    nodes.run("rollout", "rollback")
    if known_to == "nodes":
        with without_bundle_store(nodes):
            put_disk_back(nodes)
            wait_until_noticed(nodes)
            assert answer(fleet, images[:1]) == "1"
    else:
        with killed(server.process.pid, *fleet.pids("frontends")):
            put_disk_back(nodes)
    take_the_ledgers_orders(nodes)
    assert models(nodes)[0]["current"] == "1"


def test_the_disk_from_between_two_restores_is_known_though_an_old_ledger_was_copied_back(nodes):
    on_empty_etcd(nodes)
    bundles, backup = nodes.folder / "bundles", nodes.folder / "backup"
    nodes.run("deploy", DEMO_BUNDLE, f"--bundle-store={bundles}")
    nodes.etcd.back_up()
    copy(bundles, backup)
    nodes.etcd.lose_data("--initial-cluster-token=first")
    nodes.run("sync", "--restored")
    keep_disk(nodes)
    copy(backup, bundles)
    nodes.etcd.lose_data("--initial-cluster-token=second")
    nodes.run("sync", "--restored")
    nodes.run("deploy", SECOND)
    put_disk_back(nodes)
    take_the_ledgers_orders(nodes)
    assert list(models(nodes)[0]["versions"]) == ["1", "2"]


@pytest.mark.parametrize("undone_by", ["rollback", "restore"])
def test_an_old_ledger_that_is_put_back_makes_no_version_serve(nodes, images, undone_by):
    _, fleet = on_etcd(nodes)
    nodes.etcd.back_up()
    nodes.run("rollout", "start", "2", "--hold-s=0")
    [ledger] = nodes.folder.glob("bundles/orders.tailcut." + "?" * 32)
    with_version_2 = ledger.read_bytes()
    if undone_by == "restore":
        nodes.etcd.lose_data("--initial-cluster-token=new")
        nodes.run("sync", "--restored")
    else:
        nodes.run("rollout", "rollback")
    wait_until(lambda: answer(fleet, images[:1]) == "1", "the first version")
    with frozen(*fleet.pids("frontends")):
        ledger.write_bytes(with_version_2)
        restart(nodes.etcd)
        (server := nodes.server()).ready()
    nodes.run("sync")
    assert "loaded version 2" not in server.log.read_text() and models(nodes)[0]["current"] == "1"
