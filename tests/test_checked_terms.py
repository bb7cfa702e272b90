"""A node starts without the bundle store if another has found that etcd lacks no order."""

import time

from fleets import wait_until
from open_bugs import final_check, open_bug
from test_lost_orders import keep_disk, on_etcd, put_disk_back, without_bundle_store
from test_restores import restart
from wrong_servers import kill, status, stop

DOUBT = "cannot tell yet whether etcd has lost orders"


def wait_for_a_check(nodes):
    keys = ["get", "--prefix", "--keys-only", "/tailcut/reports/"]
    wait_until(lambda: "[checked]" in nodes.etcd.control(*keys).stdout, "a check")


def stop_a_fleet_that_has_checked_etcd(nodes):
    server, frontend = on_etcd(nodes)
    restart(nodes.etcd)
    wait_for_a_check(nodes)
    stop(server), kill(frontend)


def test_nodes_restart_from_their_caches_while_the_bundle_store_is_down(nodes):
    stop_a_fleet_that_has_checked_etcd(nodes)
    with without_bundle_store(nodes):
        nodes.server().ready()
        nodes.frontend()


def has_waited(nodes) -> bool:
    """Whether a new server fails twice to read the orders, and still serves nothing."""
    server = nodes.server("--name=new")
    server.wait_for_log(DOUBT)
    nodes.server("--name=later").wait_for_log(DOUBT)
    return not any(it["epochs"] for it in status(nodes)["nodes"] if it["name"] == "new")


def test_a_check_on_an_old_disk_lets_no_node_start(nodes):
    stop_a_fleet_that_has_checked_etcd(nodes)
    keep_disk(nodes)
    nodes.run("undeploy", "fashion", "--force")
    put_disk_back(nodes)
    with without_bundle_store(nodes):
        assert has_waited(nodes)


def restore_a_backup_that_lacks_an_order(nodes):
    """With etcd's own cluster token, so that only its terms begin again."""
    stop_a_fleet_that_has_checked_etcd(nodes)
    # The backup is older than two nodes' clocks may differ.
    time.sleep(3)
    nodes.etcd.back_up()
    nodes.run("undeploy", "fashion", "--force")
    nodes.etcd.lose_data()


def test_a_check_in_a_backup_lets_no_node_start_when_its_term_comes_again(nodes):
    restore_a_backup_that_lacks_an_order(nodes)
    restart(nodes.etcd)
    with without_bundle_store(nodes):
        assert has_waited(nodes)


@open_bug(
    "a backup that is restored with its old cluster token passes for an etcd that never stopped"
)
def test_nor_does_one_start_in_a_restored_backups_first_term(nodes):
    restore_a_backup_that_lacks_an_order(nodes)
    with without_bundle_store(nodes):
        final_check(has_waited(nodes), "it serves")


@open_bug("a restart of etcd looks like an old disk, and only the bundle store tells them apart")
def test_nodes_start_though_etcd_has_restarted_while_the_bundle_store_is_down(nodes):
    stop_a_fleet_that_has_checked_etcd(nodes)
    with without_bundle_store(nodes):
        restart(nodes.etcd)
        final_check(not has_waited(nodes), "it waits")
