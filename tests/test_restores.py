"""A store that comes back with another history, under nodes that kept running."""

import json
import os
import shutil
import signal
import time
from contextlib import ExitStack, contextmanager, nullcontext

import pytest

from etcd import Etcd
from fleets import DEMO_BUNDLE, SECOND, copy_of, frozen, wait_until
from monitoring import is_ready
from open_bugs import final_check, open_bug
from test_catching_up import wait_for_answers_of
from test_cut_off import island
from test_lost_stores import classifier, wait_for_nodes_to_follow, wipe_unseen
from test_upgrade import previous  # noqa: F401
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
    wait_until_noticed(nodes, count=2 * has_settings)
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


def on_etcd(nodes):
    nodes.etcd = nodes.enter_context(Etcd(nodes.folder))
    nodes.environment["TAILCUT_STORE"] = nodes.etcd.address
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle, f"--bundle-store={nodes.folder}/bundles")
    (server := nodes.server()).ready()
    return server, nodes.frontend()


def keep_disk(nodes):
    with frozen(nodes.etcd.process.pid):
        shutil.copytree(nodes.etcd.data, nodes.folder / "old-disk")


def put_disk_back(nodes):
    nodes.etcd.__exit__()
    shutil.rmtree(nodes.etcd.data)
    (nodes.folder / "old-disk").rename(nodes.etcd.data)
    nodes.etcd.start()


def lose_an_order(
    nodes, order, meanwhile=lambda *pids: nullcontext(), plan="--hold-s=0", **options
):
    """Version 2 serves until the order, and etcd then returns with its disk from before that."""
    server, fleet = on_etcd(nodes)
    nodes.run("rollout", "start", "2", plan)
    keep_disk(nodes)
    nodes.run(*order, **options)
    with meanwhile(server.process.pid, *fleet.pids("frontends")):
        put_disk_back(nodes)
    return server, fleet


@pytest.mark.parametrize(
    "order, kept",
    [
        (["rollout", "rollback"], {"1"}),
        (["undeploy", "fashion", "--force"], {"unavailable", "unknown_model"}),
    ],
)
def test_an_order_holds_though_etcd_returns_with_an_old_disk(nodes, images, order, kept):
    _, fleet = lose_an_order(nodes, order)

    def have_noticed():
        assert answer(fleet, images[:1]) in kept
        return all("has lost orders" in it.read_text() for it in nodes.folder.glob("node-*.log"))

    wait_until(have_noticed, "the nodes to read it")
    nodes.run("deploy", copy_of(SECOND, nodes.folder / "shoes", model="shoes"))
    assert answer(fleet, images[:1]) in kept
    nodes.run("rollout", "start", "2", "--model=fashion", "--hold-s=0")
    wait_until(lambda: answer(fleet, images[:1]) == "2", "them to follow when they are told to")


def test_so_does_an_order_of_the_previous_release(nodes, images, previous):  # noqa: F811
    _, fleet = lose_an_order(nodes, ["rollout", "rollback"], program=previous)
    wait_until_noticed(nodes)
    assert answer(fleet, images[:1]) == "1"
    nodes.run("rollout", "rollback")
    wait_until_noticed(nodes, count=0)


@pytest.mark.parametrize("plan", ["--hold-s=0", "--manual"])
def test_lost_settings_hold_up_no_rollback_and_outlast_it(nodes, images, plan):
    order = ["configure", "fashion", "--default-min-confidence=0.9"]
    _, fleet = lose_an_order(nodes, order, plan=plan)
    wait_until_noticed(nodes)
    nodes.run("rollout", "rollback")
    assert {answer(fleet, it[None]) for it in images[:60]} == {"1"}
    assert "min_confidence 0.9" in nodes.run("status").stdout


def test_a_lost_promotion_that_is_given_again_says_what_to_run(nodes):
    lose_an_order(nodes, ["rollout", "promote"], plan="--manual")
    wait_until_noticed(nodes)
    assert "rollout start 2" in nodes.run("rollout", "promote", check=False).stderr


def test_a_lost_order_can_be_given_again(nodes, images):
    _, fleet = lose_an_order(nodes, ["rollout", "rollback"])
    wait_until(lambda: nodes.run("status", "--json").stdout.count('"foreign"') == 2, "the nodes")
    assert "has lost orders" in nodes.run("status", "--check", check=False).stderr
    nodes.run("rollout", "start", "1")
    assert [answer(it, images[:1]) for it in [fleet, nodes.frontend()]] == ["1", "1"]


def test_another_order_does_not_undo_a_lost_cut_in_a_canarys_share(nodes, images):
    _, fleet = lose_an_order(nodes, ["rollout", "canary", "0"], plan="--manual")
    wait_until(lambda: reports_of_losses(nodes), "the reports")
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("deploy", copy_of(SECOND, nodes.folder / "shoes", model="shoes"))
    wait_until(lambda: is_ready(fleet.http, "/v2/models/shoes/ready"), "the frontend to read it")
    assert "2" not in {answer(fleet, it[None]) for it in images[:100]}
    nodes.run("rollout", "rollback", "--model=fashion")
    wait_until_noticed(nodes, count=0)


@pytest.mark.parametrize("first", [["status"], ["deploy", SECOND], ["rollout", "start", "2"]])
def test_a_lost_rollback_that_is_given_again_goes_no_further_back(nodes, images, first):
    _, fleet = on_etcd(nodes)
    nodes.run("deploy", copy_of(SECOND, nodes.folder / "3", version="3"))
    nodes.run("rollout", "start", "2", "--hold-s=0")
    keep_disk(nodes)
    nodes.run("rollout", "start", "3", "--manual")
    nodes.run("rollout", "rollback")
    put_disk_back(nodes)
    wait_until_noticed(nodes)
    wait_until(lambda: reports_of_losses(nodes), "the reports")
    nodes.run(*first)
    wait_until_noticed(nodes, count=0 if "start" in first else 2)
    assert "rolled back 3 -> 2" in nodes.run("rollout", "rollback").stdout
    wait_until_noticed(nodes, count=0)
    assert answer(fleet, images[:1]) == "2"


def test_a_version_whose_canary_and_rollback_were_lost_does_not_pass_for_untried(nodes):
    on_etcd(nodes)
    keep_disk(nodes)
    nodes.run("rollout", "start", "2", "--manual")
    nodes.run("rollout", "rollback")
    put_disk_back(nodes)
    wait_until_noticed(nodes)
    wait_until(lambda: reports_of_losses(nodes), "the reports")
    nodes.run("deploy", DEMO_BUNDLE)
    assert "rolled back 2 -> 1" in nodes.run("rollout", "rollback").stdout
    assert nodes.run("undeploy", "fashion/1", "--force", check=False).returncode


@pytest.mark.parametrize("order", [["rollback"], ["start", "2"]])
def test_a_held_canary_that_was_lost_can_be_rolled_back(nodes, images, order):
    _, fleet = lose_an_order(nodes, ["rollout", "start", "1", "--manual", "--canary=1"])
    wait_until_noticed(nodes)
    wait_until(lambda: reports_of_losses(nodes), "the reports")
    nodes.run("rollout", *order, check=False)
    wait_until_noticed(nodes, count=0)
    assert "rolled back 1 -> 2" in nodes.run("status").stdout
    wait_until(lambda: answer(fleet, images[:1]) == "2", "an answer")


@open_bug("nodes that keep a lost order would take none of its rollout's steps")
def test_a_lost_change_of_a_canarys_share_can_be_given_again(nodes):
    lose_an_order(nodes, order := ["rollout", "canary", "0"], plan="--manual")
    wait_until_noticed(nodes)
    again = nodes.run(*order, check=False)
    assert not again.returncode or "has lost orders" in again.stderr
    final_check(not again.returncode, again.stderr)


@pytest.mark.parametrize("is_kept", [True, False])
def test_the_check_fails_while_a_models_first_deploy_is_lost(nodes, is_kept):
    deploy = ["deploy", copy_of(SECOND, nodes.folder / "shoes", model="shoes")]
    lose_an_order(nodes, deploy)
    wait_until_noticed(nodes)
    assert "has lost `shoes`" in nodes.run("status", "--check", check=False).stderr
    nodes.run(*(deploy if is_kept else ["undeploy", "shoes", "--force"]))
    wait_until(lambda: not nodes.run("status", "--check", check=False).returncode, "the check")


@pytest.mark.parametrize("again", ["0.9", "0.8"])
def test_a_first_deploy_does_not_drop_settings_that_were_lost(nodes, again):
    order = ["configure", "shoes", "--before-deploy", "--default-min-confidence"]
    deploy = ["deploy", copy_of(SECOND, nodes.folder / "shoes", model="shoes")]
    lose_an_order(nodes, [*order, "0.9"])
    wait_until(lambda: reports_of_losses(nodes), "the reports")
    for command in [["status", "--check"], deploy]:
        assert "has lost the settings" in nodes.run(*command, check=False).stderr
    nodes.run(*order, again)
    nodes.run(*deploy)
    status = nodes.run("status").stdout
    assert f"min_confidence {again}" in status and "has lost" not in status


@open_bug("only settings that the store lacks altogether are seen to be lost")
def test_a_first_deploy_does_not_bring_back_a_setting_whose_clearing_was_lost(nodes):
    order = ["configure", "shoes", "--before-deploy", "--default-min-confidence"]
    on_etcd(nodes)
    nodes.run(*order, "0.2")
    keep_disk(nodes)
    nodes.run(*order, "0")
    put_disk_back(nodes)
    wait_until(lambda: reports_of_losses(nodes), "the reports")
    deployed = nodes.run(
        "deploy", copy_of(SECOND, nodes.folder / "shoes", model="shoes"), check=False
    )
    status = nodes.run("status").stdout
    final_check(deployed.returncode != 0 or "min_confidence 0.2" not in status, status)


@open_bug("an order names only the live versions, so no other is seen to be missing")
def test_another_order_does_not_hide_a_lost_deploy_of_a_further_version(nodes):
    lose_an_order(nodes, ["deploy", copy_of(SECOND, nodes.folder / "3", version="3")])
    wait_until(lambda: reports_of_losses(nodes), "the reports")
    nodes.run("deploy", DEMO_BUNDLE)
    (server := nodes.server()).ready()
    status = nodes.run("status").stdout
    final_check("version 3" in status or "has lost orders" in server.log.read_text(), status)


def test_status_says_how_to_bring_back_a_model_whose_removal_the_store_has_lost(nodes, images):
    _, fleet = lose_an_order(nodes, ["undeploy", "fashion", "--force"])
    order = "rollout start 2 --model fashion --hold-s 0"
    wait_until(lambda: order in nodes.run("status", "--check", check=False).stderr, "the advice")
    nodes.run(*order.split())
    wait_until(lambda: answer(fleet, images[:1]) == "2", "the nodes to follow")


def test_a_lost_order_holds_though_another_comes_before_the_nodes_look(nodes, images):
    @contextmanager
    def another_order(*pids):
        with frozen(*pids):
            yield
            nodes.run("deploy", copy_of(SECOND, nodes.folder / "shoes", model="shoes"))

    _, fleet = lose_an_order(nodes, ["rollout", "rollback"], another_order)
    wait_until(lambda: is_ready(fleet.http, "/v2/models/shoes/ready"), "the nodes to read it")
    wait_until(lambda: answer(fleet, images[:1]) in {"1", "2"}, "an answer")
    logs = [it.read_text() for it in nodes.folder.glob("node-*.log")]
    seen = answer(fleet, images[:1])
    assert seen == "1" and all("has lost orders" in it for it in logs)


def wait_until_noticed(nodes, count=2):
    def noticed():
        return nodes.run("status", "--json").stdout.count('"foreign"')

    wait_until(lambda: noticed() == count, "the nodes to read the store")


@pytest.mark.parametrize(
    "later", [["deploy", SECOND], ["rollout", "start", "1", "--manual", "--detach"]]
)
def test_nor_does_a_later_order_on_the_same_model_bring_back_what_was_undeployed(
    nodes, images, later
):
    @contextmanager
    def another_order(*pids):
        with frozen(*pids):
            yield
            nodes.run(*later)

    _, fleet = lose_an_order(nodes, ["undeploy", "fashion", "--force"], another_order)
    wait_until_noticed(nodes)
    assert answer(fleet, images[:1]) in {"unavailable", "unknown_model"}


def test_a_lost_order_holds_for_nodes_that_start_afterwards(nodes, images):
    server, fleet = lose_an_order(nodes, ["rollout", "rollback"])
    wait_until_noticed(nodes)
    nodes.server().ready()
    assert answer(nodes.frontend(), images[:1]) == "1"
    for pid in [server.process.pid, *fleet.pids("frontends")]:
        os.kill(pid, signal.SIGTERM)
    wait_until_noticed(nodes)
    assert answer(fleet := nodes.frontend(), images[:1]) == "1"
    nodes.run("rollout", "rollback")
    nodes.run("rollout", "start", "2", "--hold-s=1")
    assert answer(fleet, images[:1]) == "2"


@open_bug("only the nodes that were running remember the order, until one has read the store")
def test_a_lost_order_holds_for_nodes_that_start_before_the_others_look(nodes, images):
    with ExitStack() as stack:

        def paused(*pids):
            return nullcontext(stack.enter_context(frozen(*pids)))

        lose_an_order(nodes, ["rollout", "rollback"], paused)
        nodes.server().ready()
        fleet = nodes.frontend()
        seen = wait_until(lambda: {answer(fleet, images[:1])} & {"1", "2"}, "an answer")
    final_check(seen != {"2"}, seen)


@open_bug("nothing is left that remembers the order")
def test_a_lost_order_holds_though_every_node_is_lost_with_it(nodes, images):
    @contextmanager
    def killed(*pids):
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        yield

    lose_an_order(nodes, ["rollout", "rollback"], killed)
    nodes.server().ready()
    fleet = nodes.frontend()
    wait_until(lambda: answer(fleet, images[:1]) in {"1", "2"}, "an answer")
    seen = answer(fleet, images[:1])
    final_check(seen == "1", seen)


def test_a_lost_order_of_the_previous_release_holds_for_later_nodes(nodes, previous):  # noqa: F811
    lose_an_order(nodes, ["rollout", "rollback"], program=previous)
    wait_until_noticed(nodes)
    wait_until(lambda: reports_of_losses(nodes), "the reports")
    (server := nodes.server()).ready()
    wait_until_noticed(nodes, count=3)
    assert "loaded version" not in server.log.read_text()


def reports_of_losses(nodes) -> int:
    return nodes.etcd.control("get", "--prefix", "--keys-only", "/tailcut/").stdout.count("[lost]")


def test_a_stale_nodes_report_moves_no_other(nodes, images, previous):  # noqa: F811
    server, fleet = on_etcd(nodes)
    nodes.run("deploy", copy_of(SECOND, nodes.folder / "3", version="3"))
    (stale := nodes.server()).ready()
    keep_disk(nodes)
    nodes.run("rollout", "start", "2", "--hold-s=0", program=previous)
    wait_for_nodes_to_follow(nodes, 3)
    with ExitStack() as others:
        with frozen(stale.process.pid):
            wait_until(lambda: "servers 1," in nodes.run("status").stdout, "its lease to end")
            nodes.run("rollout", "start", "3", "--hold-s=0", program=previous)
            wait_for_nodes_to_follow(nodes, 2)
            others.enter_context(frozen(server.process.pid, *fleet.pids("frontends")))
            put_disk_back(nodes)
        wait_until(lambda: reports_of_losses(nodes), "its report")
    wait_until_noticed(nodes, count=3)
    stale.wait_for_log("loaded version 3")
    wait_until(lambda: answer(fleet, images[:1]) == "3", "an answer")


def test_so_do_the_lost_steps_of_a_rollout(nodes, images):
    server, old = on_etcd(nodes)
    with frozen(server.process.pid):
        nodes.run("rollout", "start", "2", "--hold-s=0", "--detach")
        keep_disk(nodes)
    wait_until(lambda: "rolled out" in nodes.run("status").stdout, "the rollout")
    wait_for_nodes_to_follow(nodes, 2)
    put_disk_back(nodes)
    wait_until(lambda: reports_of_losses(nodes), "the reports")
    nodes.server().ready()
    assert answer(new := nodes.frontend(), images[:1]) == "unavailable"
    assert answer(old, images[:1]) == "2"
    nodes.run("rollout", "start", "2", "--hold-s=0")
    wait_until(lambda: answer(new, images[:1]) == "2", "the order")


@pytest.mark.parametrize("order", [["rollout", "promote"], ["rollout", "rollback"]])
def test_once_a_loss_is_settled_its_reports_go_and_a_rollback_works(nodes, images, order):
    _, fleet = lose_an_order(nodes, order, plan="--manual" if "promote" in order else "--hold-s=0")
    wait_until_noticed(nodes)
    wait_until(lambda: reports_of_losses(nodes), "the reports")
    nodes.run("rollout", "start", "2", "--hold-s=0")
    wait_until_noticed(nodes, count=0)
    nodes.run("rollout", "rollback")
    assert answer(fleet, images[:1]) == "1"
    wait_until(lambda: not reports_of_losses(nodes), "the reports to go")


def test_a_lost_canary_that_was_held_is_passed_on(nodes, images):
    order = ["rollout", "start", "1", "--manual", "--canary=1"]
    lose_an_order(nodes, order)
    wait_until_noticed(nodes)
    wait_until(lambda: reports_of_losses(nodes), "the reports")
    first = nodes.frontend()
    seen = wait_until(lambda: {answer(first, images[:1])} - {"unavailable"}, "the server's grace")
    assert seen == {"1"} and answer(nodes.frontend(), images[:1]) == "1"


def restart(etcd):
    etcd.__exit__()
    etcd.start()


def restored_once(nodes):
    server, fleet = on_etcd(nodes)
    nodes.etcd.pass_revisions(100)
    nodes.etcd.back_up()
    nodes.etcd.lose_data()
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
    wait_until(lambda: answer(fleet, images[:1]) == "2", "the backup's model")


@open_bug("etcd's data is the same as that of an old disk from just after the first restore")
def test_nor_does_a_second_restore_of_the_same_backup(nodes):
    server, fleet = restored_once(nodes)
    wait_for_nodes_to_follow(nodes, 2)
    with frozen(server.process.pid, *fleet.pids("frontends")):
        nodes.etcd.lose_data()
        restart(nodes.etcd)
    nodes.run("deploy", copy_of(SECOND, nodes.folder / "shoes", model="shoes"))
    server.wait_for_log("of shoes")
    final_check("has lost orders" not in server.log.read_text(), server.log.read_text())


def test_a_lost_removal_holds_for_them_too_until_the_model_is_deployed_again(nodes, images):
    _, old = lose_an_order(nodes, ["undeploy", "fashion", "--force"])
    wait_until_noticed(nodes)
    nodes.server().ready()
    assert answer(new := nodes.frontend(), images[:1]) in {"unavailable", "unknown_model"}
    nodes.run("deploy", DEMO_BUNDLE)
    for fleet in [old, new]:
        wait_until(lambda it=fleet: answer(it, images[:1]) == "1", "the version that was deployed")


def test_lost_settings_hold_until_they_are_given_again(nodes):
    order = ["configure", "fashion", "--default-min-confidence=0.9"]
    lose_an_order(nodes, order)
    wait_until_noticed(nodes)
    nodes.run(*order)
    wait_until_noticed(nodes, count=0)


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
