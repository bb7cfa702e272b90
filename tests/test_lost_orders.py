"""etcd loses orders that it confirmed, and the bundle store has them."""

import fcntl
import json
import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, nullcontext

import pytest

from etcd import Etcd
from fleets import DEMO_BUNDLE, SECOND, copy_of, digest_of, frozen, wait_until
from monitoring import is_ready
from open_bugs import final_check
from test_commands import models
from test_lost_stores import classifier, wait_for_nodes_to_follow
from test_rollouts import s3  # noqa: F401
from test_stores import bucket  # noqa: F401
from test_upgrade import RELEASE_0_6, earlier, previous  # noqa: F401
from test_withdrawals import answer

GONE = {"unavailable", "unknown_model"}


def on_empty_etcd(nodes):
    nodes.etcd = nodes.enter_context(Etcd(nodes.folder))
    nodes.environment["TAILCUT_STORE"] = nodes.etcd.address


def on_etcd(nodes):
    on_empty_etcd(nodes)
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


def reports_of_losses(nodes) -> int:
    return sum("has lost orders" in it.read_text() for it in nodes.folder.glob("node-*.log"))


def wait_until_noticed(nodes):
    wait_until(lambda: reports_of_losses(nodes), "a node to see the loss")


def wait_until_back(nodes):
    """Until etcd has its orders again, and the nodes follow it."""
    wait_until(lambda: not nodes.run("status", "--check", check=False).returncode, "the check")


@contextmanager
def killed(*pids):
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    yield


@contextmanager
def without_bundle_store(nodes):
    """It is an empty mount point meanwhile."""
    bundles = nodes.folder / "bundles"
    away = bundles.rename(nodes.folder / "away")
    bundles.mkdir()
    yield
    bundles.rmdir()
    away.rename(bundles)


def before_the_nodes_look(nodes, *order, **options):
    @contextmanager
    def meanwhile(*pids):
        with frozen(*pids):
            yield
            nodes.run(*order, **options)

    return meanwhile


@pytest.mark.parametrize(
    "order, kept",
    [(["rollout", "rollback"], {"1"}), (["undeploy", "fashion", "--force"], GONE)],
)
def test_an_order_holds_though_etcd_returns_with_an_old_disk(nodes, images, order, kept):
    _, fleet = lose_an_order(nodes, order)

    def have_noticed():
        assert answer(fleet, images[:1]) in kept
        return reports_of_losses(nodes)

    wait_until(have_noticed, "the nodes to read it")
    nodes.run(
        "deploy",
        copy_of(SECOND, nodes.folder / "shoes", model="shoes"),
        f"--bundle-store={nodes.folder}/bundles",
    )
    nodes.server().ready()
    assert {answer(it, images[:1]) for it in [fleet, nodes.frontend()]} <= kept
    nodes.run("deploy", SECOND)
    nodes.run("rollout", "start", "2", "--model=fashion", "--hold-s=0")
    wait_until(lambda: answer(fleet, images[:1]) == "2", "them to follow when they are told to")


def test_an_order_of_the_previous_release_holds_for_old_and_new_nodes(nodes, images, previous):  # noqa: F811
    _, fleet = lose_an_order(nodes, ["rollout", "rollback"], program=previous)
    wait_until_noticed(nodes)
    assert answer(fleet, images[:1]) == "1"
    wait_until_back(nodes)
    (server := nodes.server()).ready()
    assert "loaded version 2" not in server.log.read_text()
    assert answer(nodes.frontend(), images[:1]) == "1"


def test_nodes_of_the_previous_release_keep_a_lost_order_and_follow_later_ones(nodes, previous):  # noqa: F811
    server, fleet = on_etcd(nodes)
    (old := nodes.start("server", "--listen=127.0.0.1:0", program=previous)).ready()
    nodes.run("rollout", "start", "2", "--hold-s=0")
    keep_disk(nodes)
    nodes.run("rollout", "rollback")
    with frozen(server.process.pid, *fleet.pids("frontends")):
        put_disk_back(nodes)
        old.wait_for_log("has lost orders")
    wait_until_back(nodes)
    assert old.log.read_text().count("loaded version 2") == 1
    assert "rolled out" in nodes.run("rollout", "start", "2", "--hold-s=0").stdout
    assert old.log.read_text().count("loaded version 2") == 2


@pytest.mark.parametrize(
    "lost, later",
    [
        (["rollout", "rollback"], ["configure", "fashion", "--default-min-confidence=0.9"]),
        (["configure", "fashion", "--default-min-confidence=0.9"], ["rollout", "rollback"]),
    ],
)
def test_an_order_of_the_previous_release_hides_none_that_was_lost(
    nodes,
    images,
    previous,  # noqa: F811
    lost,
    later,
):
    lose_an_order(nodes, lost, killed)
    detach = ["--detach"] if "rollout" in later else ["--forget-absent"]
    nodes.run(*later, *detach, program=previous, check=False)
    nodes.run("sync")
    nodes.server().ready()
    fleet = nodes.frontend()
    wait_until(lambda: answer(fleet, images[:1]) == "1", "the rollback")
    assert "min_confidence 0.9" in nodes.run("status").stdout


@pytest.mark.parametrize("plan", ["--hold-s=0", "--manual"])
def test_lost_settings_hold_up_no_rollback_and_outlast_it(nodes, images, plan):
    order = ["configure", "fashion", "--default-min-confidence=0.9"]
    _, fleet = lose_an_order(nodes, order, plan=plan)
    wait_until_noticed(nodes)
    nodes.run("rollout", "rollback")
    assert {answer(fleet, it[None]) for it in images[:60]} == {"1"}
    assert "min_confidence 0.9" in nodes.run("status").stdout


def test_a_lost_promotion_holds_and_can_be_given_again_and_rolled_back(nodes, images):
    _, fleet = lose_an_order(nodes, ["rollout", "promote"], plan="--manual")
    assert "rolled out 1 -> 2" in nodes.run("rollout", "promote").stdout
    nodes.run("rollout", "rollback")
    assert answer(fleet, images[:1]) == "1"


def test_another_order_does_not_undo_a_lost_cut_in_a_canarys_share(nodes, images):
    _, fleet = lose_an_order(nodes, ["rollout", "canary", "0"], plan="--manual")
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("deploy", copy_of(SECOND, nodes.folder / "shoes", model="shoes"))
    wait_until(lambda: is_ready(fleet.http, "/v2/models/shoes/ready"), "the frontend to read it")
    assert "2" not in {answer(fleet, it[None]) for it in images[:100]}
    nodes.run("rollout", "rollback", "--model=fashion")


def test_a_lost_rollback_that_is_given_again_goes_no_further_back(nodes, images):
    _, fleet = on_etcd(nodes)
    nodes.run("deploy", copy_of(SECOND, nodes.folder / "3", version="3"))
    nodes.run("rollout", "start", "2", "--hold-s=0")
    keep_disk(nodes)
    nodes.run("rollout", "start", "3", "--manual")
    nodes.run("rollout", "rollback")
    put_disk_back(nodes)
    nodes.run("deploy", SECOND)
    assert "rolled back 3 -> 2" in nodes.run("rollout", "rollback").stdout
    assert answer(fleet, images[:1]) == "2"


def test_a_version_whose_canary_and_rollback_were_lost_does_not_pass_for_untried(nodes):
    on_etcd(nodes)
    keep_disk(nodes)
    nodes.run("rollout", "start", "2", "--manual")
    nodes.run("rollout", "rollback")
    put_disk_back(nodes)
    wait_until_noticed(nodes)
    nodes.run("deploy", DEMO_BUNDLE)
    assert "rolled back 2 -> 1" in nodes.run("rollout", "rollback").stdout
    assert nodes.run("undeploy", "fashion/1", "--force", check=False).returncode


def test_a_held_canary_that_was_lost_holds_for_new_nodes_and_can_be_rolled_back(nodes, images):
    _, fleet = lose_an_order(nodes, ["rollout", "start", "1", "--manual", "--canary=1"])
    new = nodes.frontend()
    seen = wait_until(lambda: {answer(new, images[:1])} - {"unavailable"}, "the server's grace")
    assert seen == {"1"}
    assert "rolled back 1 -> 2" in nodes.run("rollout", "rollback").stdout
    wait_until(lambda: answer(fleet, images[:1]) == "2", "an answer")


def test_a_lost_change_of_a_canarys_share_can_be_given_again(nodes):
    lose_an_order(nodes, order := ["rollout", "canary", "0"], plan="--manual")
    wait_until_noticed(nodes)
    again = nodes.run(*order, check=False)
    assert not again.returncode or "has lost orders" in again.stderr
    final_check(not again.returncode, again.stderr)


def test_the_check_fails_until_etcd_has_a_lost_first_deploy_back(nodes):
    lose_an_order(nodes, ["deploy", copy_of(SECOND, nodes.folder / "shoes", model="shoes")], killed)
    assert "has lost orders on `shoes`" in nodes.run("status", "--check", check=False).stderr
    assert "had lost orders on `shoes`" in nodes.run("sync").stderr
    assert "has lost" not in nodes.run("status").stdout
    assert [it["name"] for it in models(nodes)] == ["fashion", "shoes"]


def test_a_first_deploy_does_not_drop_settings_that_were_lost(nodes):
    order = ["configure", "shoes", "--before-deploy", "--default-min-confidence=0.9"]
    lose_an_order(nodes, order, killed)
    nodes.run("deploy", copy_of(SECOND, nodes.folder / "shoes", model="shoes"))
    assert "min_confidence 0.9" in nodes.run("status").stdout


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


def test_another_order_does_not_hide_a_lost_deploy_of_a_further_version(nodes):
    lose_an_order(nodes, ["deploy", copy_of(SECOND, nodes.folder / "3", version="3")])
    wait_until(lambda: reports_of_losses(nodes), "the reports")
    nodes.run("deploy", DEMO_BUNDLE)
    (server := nodes.server()).ready()
    status = nodes.run("status").stdout
    final_check("version 3" in status or "has lost orders" in server.log.read_text(), status)


def test_a_lost_order_holds_though_another_comes_before_the_nodes_look(nodes, images):
    shoes = copy_of(SECOND, nodes.folder / "shoes", model="shoes")
    meanwhile = before_the_nodes_look(nodes, "deploy", shoes)
    _, fleet = lose_an_order(nodes, ["rollout", "rollback"], meanwhile)
    wait_until(lambda: is_ready(fleet.http, "/v2/models/shoes/ready"), "the nodes to read it")
    assert wait_until(lambda: {answer(fleet, images[:1])} & {"1", "2"}, "an answer") == {"1"}


def test_a_lost_undeploy_holds_against_a_rollout_and_keeps_its_names(nodes, images):
    lose_an_order(nodes, ["undeploy", "fashion", "--force"], killed)
    refused = nodes.run("rollout", "start", "1", "--manual", "--detach", check=False)
    assert "no model is deployed" in refused.stderr
    other = copy_of(SECOND, nodes.folder / "other", version="1")
    assert "never reused" in nodes.run("deploy", other, check=False).stderr
    nodes.run("deploy", DEMO_BUNDLE, f"--bundle-store={nodes.folder}/bundles")
    assert list(models(nodes)[0]["versions"]) == ["1"]


def test_a_lost_order_holds_for_nodes_that_start_before_the_others_look(nodes, images):
    with ExitStack() as stack:

        def paused(*pids):
            return nullcontext(stack.enter_context(frozen(*pids)))

        lose_an_order(nodes, ["rollout", "rollback"], paused)
        nodes.server().ready()
        fleet = nodes.frontend()
        seen = wait_until(lambda: {answer(fleet, images[:1])} & {"1", "2"}, "an answer")
    final_check(seen != {"2"}, seen)


def test_a_lost_order_holds_though_every_node_is_lost_with_it(nodes, images):
    lose_an_order(nodes, ["rollout", "rollback"], killed)
    nodes.server().ready()
    fleet = nodes.frontend()
    wait_until(lambda: answer(fleet, images[:1]) in {"1", "2"}, "an answer")
    seen = answer(fleet, images[:1])
    final_check(seen == "1", seen)


def test_a_stale_node_moves_no_other(nodes, images, previous):  # noqa: F811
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
        stale.wait_for_log("put the orders back")
    stale.wait_for_log("loaded version 3")
    wait_until(lambda: answer(fleet, images[:1]) == "3", "an answer")


def test_the_lost_steps_of_a_detached_rollout_hold(nodes, images):
    server, old = on_etcd(nodes)
    with frozen(server.process.pid):
        nodes.run("rollout", "start", "2", "--hold-s=0", "--detach")
        keep_disk(nodes)
    wait_until(lambda: "rolled out" in nodes.run("status").stdout, "the rollout")
    wait_for_nodes_to_follow(nodes, 2)
    put_disk_back(nodes)
    nodes.server().ready()
    assert [answer(it, images[:1]) for it in [old, nodes.frontend()]] == ["2", "2"]


def test_only_withdrawals_take_effect_while_the_bundle_store_is_down(nodes, images):
    _, fleet = on_etcd(nodes)
    nodes.run("rollout", "start", "2", "--manual", "--canary=1")
    with frozen(*fleet.pids("frontends")), without_bundle_store(nodes):
        refused = nodes.run("configure", "fashion", "--most-rebuilt=0", check=False)
        assert refused.returncode and "no order was given" in refused.stderr
    with without_bundle_store(nodes):
        assert "not yet durable" in nodes.run("rollout", "rollback").stderr
        assert answer(fleet, images[:1]) == "1"
        failed = nodes.run("undeploy", "fashion/2", check=False)
        assert failed.returncode and "not yet durable" in failed.stderr
    nodes.run("sync")
    status = nodes.run("status").stdout
    assert not any(it in status for it in ["durable", "version 2  ", "at most 0"])


def test_a_rollback_without_the_bundle_store_hides_no_lost_settings(nodes):
    lose_an_order(nodes, ["configure", "fashion", "--most-rebuilt=0"], killed, plan="--manual")
    with without_bundle_store(nodes):
        nodes.run("rollout", "rollback", "--detach")
        server = nodes.server()
        server.wait_for_log("cannot tell yet whether etcd has lost orders")
        assert "loaded version" not in server.log.read_text()
    server.wait_for_log("put the orders back")
    [model] = models(nodes)
    assert model["settings"]["defaults"]["most_rebuilt"] == 0
    assert "rolling_back" in json.dumps(model["rollout"]) or not model["rollout"]


@pytest.mark.parametrize("by", ["nodes", "a new node", "deploy", "sync on another etcd"])
def test_a_wiped_etcd_gets_its_orders_back(nodes, images, by):
    server, fleet = on_etcd(nodes)
    place = f"--bundle-store={nodes.folder}/bundles"
    nodes.run("deploy", copy_of(SECOND, nodes.folder / "bags", model="bags"))
    nodes.run("rollout", "start", "2", "--model=fashion", "--hold-s=0")
    nodes.run("configure", "fashion", "--default-min-confidence=0.9")
    before = models(nodes)
    with nullcontext() if by == "nodes" else killed(server.process.pid, *fleet.pids("frontends")):
        nodes.etcd.lose_data()
    if by == "deploy":
        nodes.run("deploy", DEMO_BUNDLE, "--if-new", place)
    elif by == "sync on another etcd":
        nodes.environment["TAILCUT_STORE"] = nodes.enter_context(Etcd(nodes.folder / "b")).address
        refused = nodes.run("deploy", DEMO_BUNDLE, place, check=False)
        advice = refused.stderr.split("`tailcut ")[1].split("`")[0]
        nodes.run(*advice.split())
    nodes.server(*[place] * (by == "a new node")).ready()
    wait_until(lambda: len(models(nodes)) == 2, "the models")
    fields = ["name", "rank", "versions", "current", "outcome", "settings"]
    assert [[it[f] for f in fields] for it in models(nodes)] == [
        [it[f] for f in fields] for it in before
    ]
    new = nodes.frontend()
    wait_until(lambda: classifier(new) == "fashion", "the oldest model")


def test_the_previous_release_does_not_hide_the_orders_of_a_wiped_etcd(nodes, previous):  # noqa: F811
    on_empty_etcd(nodes)
    place = f"--bundle-store={nodes.folder}/bundles"
    nodes.run("deploy", SECOND, place)
    nodes.etcd.lose_data()
    nodes.run("deploy", DEMO_BUNDLE, place, program=previous)
    assert "that this etcd had before" in nodes.run("sync", check=False).stderr


def test_a_rollback_waits_for_no_write_to_the_bundle_store(nodes, images):
    _, fleet = on_etcd(nodes)
    nodes.run("rollout", "start", "2", "--hold-s=0")
    with (nodes.folder / "bundles/.orders.lock").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        assert "not yet durable" in nodes.run("rollout", "rollback").stderr
        assert answer(fleet, images[:1]) == "1"


def test_a_damaged_ledger_does_not_pass_for_an_empty_one(nodes):
    lose_an_order(nodes, ["rollout", "rollback"], killed)
    [ledger] = nodes.folder.glob("bundles/orders.tailcut." + "?" * 32)
    whole = ledger.read_bytes()
    for damaged in [whole[:-5], whole.replace(b"fashion", b"fashioN")]:
        ledger.write_bytes(damaged)
        assert "is damaged" in nodes.run("sync", check=False).stderr
    (server := nodes.server()).wait_for_log("is damaged")
    ledger.write_bytes(whole)
    server.ready()
    assert "loaded version 2" not in server.log.read_text()


def test_orders_follow_a_bundle_store_that_moves(nodes):
    on_empty_etcd(nodes)
    nodes.run("deploy", DEMO_BUNDLE, f"--bundle-store={nodes.folder}/old")
    keep_disk(nodes)
    nodes.run("deploy", DEMO_BUNDLE, f"--bundle-store={nodes.folder}/new")
    nodes.run("configure", "fashion", "--most-rebuilt=0")
    put_disk_back(nodes)
    nodes.run("sync")
    shutil.rmtree(nodes.folder / "old")
    assert "at most 0 of" in nodes.run("configure", "fashion", "--default-deadline-ms=90").stdout


def test_no_order_is_lost_among_commands_that_race_on_s3(s3, nodes):  # noqa: F811
    on_empty_etcd(nodes)
    nodes.environment["TAILCUT_BUNDLE_STORE"] = "s3://models/tailcut"
    bundles = [
        copy_of(SECOND, nodes.folder / (model + version), model=model, version=version)
        for model in "abc"
        for version in "12"
    ]
    with ThreadPoolExecutor(len(bundles)) as threads:
        list(threads.map(lambda it: nodes.run("deploy", it), bundles))
    nodes.etcd.lose_data()
    nodes.run("sync")
    assert [list(it["versions"]) for it in models(nodes)] == [["1", "2"]] * 3


def test_orders_and_repairs_need_no_right_to_list_a_bucket(nodes, bucket):  # noqa: F811
    on_empty_etcd(nodes)
    bucket.if_missing, place = 403, "--bundle-store=s3://bucket/tailcut"
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle, place)
    bucket.stored = {key: it for key, it in bucket.stored.items() if digest_of(SECOND) not in key}
    nodes.run("deploy", SECOND)
    nodes.etcd.lose_data()
    nodes.run("sync", place)
    assert list(models(nodes)[0]["versions"]) == ["1", "2"]


def test_sync_makes_an_earlier_releases_store_durable(nodes, earlier):  # noqa: F811
    on_empty_etcd(nodes)
    place = f"--bundle-store={nodes.folder}/bundles"
    for model in ["shoes", "gone", "bags"]:
        bundle = copy_of(DEMO_BUNDLE, nodes.folder / model, model=model)
        nodes.run("deploy", bundle, place, program=earlier)
    nodes.run("configure", "bags", "--default-min-confidence=0.7", program=earlier)
    nodes.run("undeploy", "gone", "--force", program=earlier)
    before = models(nodes)
    assert ("not yet durable" in nodes.run("status").stdout) == (earlier != RELEASE_0_6)
    nodes.run("sync")
    nodes.etcd.lose_data()
    nodes.run("sync", place)
    assert models(nodes) == before and "durable" not in nodes.run("status").stdout
    other = copy_of(SECOND, nodes.folder / "other", model="gone", version="1")
    assert "never reused" in nodes.run("deploy", other, check=False).stderr
