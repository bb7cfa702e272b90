"""A fleet has been restored, copied or moved, and then loses etcd or gives an order."""

import re
import shutil
from pathlib import Path

import pytest

from etcd import Etcd
from fleets import DEMO_BUNDLE, SECOND, TAILCUT, copy_of, wait_until
from open_bugs import final_check, open_bug
from test_commands import models
from test_ledger_homes import NEW_TOKEN, ledger_of, spare_from_the_backup, stored, versions
from test_lost_fences import fence_a_machine_and_stop
from test_lost_orders import keep_disk, on_empty_etcd, on_etcd, put_disk_back
from test_upgrade import RELEASE_0_6
from test_withdrawals import answer
from wrong_servers import fences, kill, status, stop


def sync(nodes, *flags, check=True):
    return nodes.run("sync", f"--bundle-store={nodes.folder}/bundles", *flags, check=check)


def choices(nodes) -> dict[str, str]:
    """The ids that a refused `sync` offers, by what it calls them."""
    refused = sync(nodes, check=False)
    assert refused.returncode
    return dict(re.findall(r"(?m)^  ([\w ]+),.* --from (\w+)", refused.stderr))


def wipe(nodes):
    nodes.etcd.backup.unlink(missing_ok=True)
    nodes.etcd.lose_data()


def use_an_empty_etcd_elsewhere(nodes):
    nodes.etcd = nodes.enter_context(Etcd(nodes.folder / "elsewhere"))
    nodes.environment["TAILCUT_STORE"] = nodes.etcd.address


def try_a_backup_that_lacks_version_2(nodes):
    """Returns the spare's file of orders."""
    stored(nodes, DEMO_BUNDLE)
    nodes.etcd.back_up()
    nodes.run("deploy", SECOND)
    said = nodes.run("sync", "--restored", spare_from_the_backup(nodes)).stdout
    return nodes.folder / re.search(r"bundles/orders\.[\w.]+", said)[0]


def test_a_wiped_etcd_is_not_refilled_from_a_ledger_that_may_have_an_heir(nodes):
    try_a_backup_that_lacks_version_2(nodes)
    wipe(nodes)
    sync(nodes, "--from", choices(nodes)["a restored backup"])
    assert versions(nodes) == "1"


@pytest.mark.parametrize("sign", ["a later order", "the copy is deleted"])
def test_it_is_once_the_copy_is_known_to_have_been_a_trial(nodes, sign):
    spare = try_a_backup_that_lacks_version_2(nodes)
    if sign == "a later order":
        nodes.run("configure", "fashion", "--most-rebuilt=0")
    else:
        spare.unlink()
    wipe(nodes)
    sync(nodes)
    assert versions(nodes) == "12"


def test_a_trial_does_not_hide_the_live_orders_from_a_new_etcd(nodes):
    spare = try_a_backup_that_lacks_version_2(nodes)
    use_an_empty_etcd_elsewhere(nodes)
    live = choices(nodes)["the original"]
    spare.unlink()
    assert f"--from {live}" in sync(nodes, check=False).stderr
    sync(nodes, "--from", live)
    assert versions(nodes) == "12"


def test_an_etcd_that_the_fleet_has_left_does_not_take_the_orders_back_when_it_is_wiped(nodes):
    stored(nodes, DEMO_BUNDLE)
    old = nodes.etcd
    use_an_empty_etcd_elsewhere(nodes)
    store = re.search(r"--from (\w+)", sync(nodes, check=False).stderr)[1]
    sync(nodes, "--from", store)
    nodes.run("deploy", SECOND)
    old.lose_data()
    assert sync(nodes, f"--store={old.address}", check=False).returncode
    nodes.run("configure", "fashion", "--most-rebuilt=0")
    sync(nodes, f"--store={old.address}", "--from", store)
    assert versions(nodes, f"--store={old.address}") == "12"


def test_no_rollback_goes_by_a_record_that_the_ledger_overrules(nodes):
    stored(nodes, DEMO_BUNDLE, SECOND, copy_of(SECOND, nodes.folder / "3", version="3"))
    nodes.server().ready()
    nodes.run("rollout", "start", "2", "--hold-s=0")
    nodes.etcd.back_up()
    nodes.run("undeploy", "fashion/1")
    nodes.run("rollout", "start", "3", "--hold-s=0")
    nodes.etcd.lose_data(NEW_TOKEN)
    refused = nodes.run("rollout", "rollback", check=False)
    assert refused.returncode and "no order was given" in refused.stderr
    sync(nodes, "--from", re.search(r"--from (\w+)", sync(nodes, check=False).stderr)[1])
    assert models(nodes)[0]["current"] == "3" and versions(nodes) == "23"


def test_no_rollback_goes_by_a_disk_from_before_a_restore(nodes):
    stored(nodes, DEMO_BUNDLE, SECOND)
    nodes.server().ready()
    nodes.run("rollout", "start", "2", "--hold-s=0")
    nodes.etcd.back_up()
    keep_disk(nodes)
    nodes.etcd.lose_data(NEW_TOKEN)
    nodes.run("sync", "--restored")
    nodes.run("undeploy", "fashion/1")
    put_disk_back(nodes)
    refused = nodes.run("rollout", "rollback", check=False)
    assert refused.returncode and "no order was given" in refused.stderr
    sync(nodes, "--from", re.search(r"--from (\w+)", sync(nodes, check=False).stderr)[1])
    assert models(nodes)[0]["current"] == "2" and versions(nodes) == "2"


def test_plain_sync_begins_no_ledger_for_a_restored_backup(nodes):
    stored(nodes, DEMO_BUNDLE)
    nodes.etcd.back_up()
    ledger_of(nodes).unlink()
    nodes.etcd.lose_data(NEW_TOKEN)
    refused = nodes.run("sync", check=False)
    assert refused.returncode and "sync --restored" in refused.stderr
    nodes.run("sync", "--restored")


@pytest.mark.parametrize("deployer", [TAILCUT, RELEASE_0_6], ids=["this", "0.6"])
def test_a_deploy_to_a_second_bundle_store_begins_no_new_fleet_after_a_wipe(nodes, deployer):
    stored(nodes, DEMO_BUNDLE)
    deploy = ["deploy", SECOND, f"--bundle-store={nodes.folder}/second"]
    nodes.run(*deploy, program=deployer)
    if deployer != TAILCUT:
        nodes.run("sync")
    wipe(nodes)
    refused = nodes.run(*deploy, "--if-new", check=False)
    assert refused.returncode and not models(nodes)
    nodes.run(*re.search(r"`tailcut (sync.*?)`", refused.stderr)[1].split())
    assert versions(nodes) == "12" and models(nodes)[0]["current"] == "1"


def test_a_deploy_to_a_second_bundle_store_finds_the_orders_after_a_wipe(nodes):
    stored(nodes, DEMO_BUNDLE)
    deploy = ["deploy", SECOND, "--if-new", f"--bundle-store={nodes.folder}/second"]
    nodes.run(*deploy)
    wipe(nodes)
    done = nodes.run(*deploy, check=False)
    assert done.returncode or versions(nodes) == "12", versions(nodes)
    assert f"sync --bundle-store {nodes.folder}/bundles" in done.stderr


def test_a_trial_that_moves_to_the_second_bundle_store_leaves_its_signpost(nodes):
    stored(nodes, DEMO_BUNDLE)
    second = f"--bundle-store={nodes.folder}/second"
    nodes.run("deploy", SECOND, second)
    nodes.etcd.back_up()
    on_spare = spare_from_the_backup(nodes)
    name = re.search(r"orders\.[\w.]+", nodes.run("sync", "--restored", on_spare).stdout)[0]
    nodes.run("deploy", DEMO_BUNDLE, second, on_spare)
    for place in ["bundles", "second"]:
        (nodes.folder / place / name).unlink()
    wipe(nodes)
    refused = nodes.run("deploy", SECOND, "--if-new", second, check=False)
    assert refused.returncode and not models(nodes)
    nodes.run(*re.search(r"`tailcut (sync.*?)`", refused.stderr)[1].split())
    assert versions(nodes) == "12"


def test_a_new_fleet_can_begin_in_a_second_bundle_store_if_it_is_meant_to(nodes):
    stored(nodes, DEMO_BUNDLE)
    deploy = ["deploy", SECOND, f"--bundle-store={nodes.folder}/second"]
    nodes.run(*deploy)
    wipe(nodes)
    Path(re.search(r"delete `(.*?)`", nodes.run(*deploy, check=False).stderr)[1]).unlink()
    nodes.run(*deploy)
    assert versions(nodes) == "2"


def test_a_bundle_store_that_was_left_brings_back_no_orders_from_before_a_restore(nodes):
    stored(nodes, DEMO_BUNDLE)
    moved = f"--bundle-store={nodes.folder}/moved"
    nodes.run("deploy", DEMO_BUNDLE, moved)
    nodes.etcd.back_up()
    nodes.run("deploy", SECOND)
    nodes.run("sync", "--restored", spare_from_the_backup(nodes))
    wipe(nodes)
    refused = sync(nodes, check=False)
    assert refused.returncode and moved.replace("=", " ") in refused.stderr and not models(nodes)


@open_bug("all that knew of the move was lost, so nothing could tell the place that it went to")
def test_nor_does_one_that_the_fleet_moved_to_after_its_backup(nodes):
    stored(nodes, DEMO_BUNDLE)
    nodes.etcd.back_up()
    moved = f"--bundle-store={nodes.folder}/moved"
    nodes.run("deploy", DEMO_BUNDLE, moved)
    nodes.run("deploy", SECOND)
    for file in nodes.folder.glob("bundles/orders.*"):
        file.unlink()
    nodes.etcd.lose_data(NEW_TOKEN)
    nodes.run("sync", "--restored")
    wipe(nodes)
    done = nodes.run("sync", moved, check=False)
    final_check(done.returncode or versions(nodes) == "1", versions(nodes))


def test_fences_move_with_the_orders(nodes):
    fence_a_machine_and_stop(nodes)
    moved = f"--bundle-store={nodes.folder}/moved"
    nodes.run("deploy", DEMO_BUNDLE, moved)
    wipe(nodes)
    nodes.run("sync", moved)
    assert list(fences(nodes)) == ["bad"]


def test_a_restore_at_other_addresses_keeps_the_fences_that_its_backup_lacks(nodes):
    fence_a_machine_and_stop(nodes)
    assert nodes.etcd.control("del", "--prefix", "/tailcut/suspects/fences").stdout.strip() == "1"
    nodes.etcd.back_up()
    nodes.environment["TAILCUT_STORE"] = spare_from_the_backup(nodes).removeprefix("--store=")
    nodes.run("sync", "--restored")
    assert list(fences(nodes)) == ["bad"]


def test_known_answers_that_are_recorded_later_are_kept_for_a_rollback_too(nodes):
    on_empty_etcd(nodes)
    bundles = f"--bundle-store={nodes.folder}/bundles"
    nodes.run("deploy", DEMO_BUNDLE, bundles, "--no-known-answers")
    nodes.run("deploy", SECOND)
    (first := nodes.server()).ready()
    nodes.run("rollout", "start", "2", "--hold-s=0")
    first.process.terminate()
    first.process.wait()
    nodes.server(f"--cache={nodes.folder}/empty").ready()
    wait_until(lambda: len(list(nodes.folder.glob("empty/*/model.onnx"))) == 2, "the way back")
    nodes.run("record-answers", "fashion/1")
    wait_until(lambda: len(list(nodes.folder.glob("empty/*/*answers*"))) == 2, "its answers")


@pytest.mark.parametrize("original", ["there", "away"])
def test_a_copy_of_the_orders_that_came_with_the_bundles_refills_no_etcd(nodes, original):
    stored(nodes, DEMO_BUNDLE, SECOND)
    shutil.copytree(first := nodes.folder / "bundles", nodes.folder / "copy")
    deploy = ["deploy", DEMO_BUNDLE, f"--bundle-store={nodes.folder}/copy"]
    nodes.run(*deploy)
    nodes.run("deploy", copy_of(SECOND, nodes.folder / "3", version="3"))
    wipe(nodes)
    place = first.rename(nodes.folder / "away") if original == "away" else first
    refused = nodes.run(*deploy, check=False)
    assert refused.returncode and f"sync --bundle-store {first}" in refused.stderr
    place.rename(first)
    sync(nodes)
    assert versions(nodes) == "123"


def test_the_orders_do_not_follow_the_bundles_into_an_empty_mount_point(nodes):
    stored(nodes, copy_of(DEMO_BUNDLE, nodes.folder / "other", model="other"))
    nodes.run("deploy", DEMO_BUNDLE, f"--bundle-store={nodes.folder}/second")
    share = (mount := nodes.folder / "second").rename(nodes.folder / "share")
    mount.mkdir()
    assert "keep that until" in nodes.run("undeploy", "other", "--force").stderr
    mount.rmdir()
    share.rename(mount)
    wipe(nodes)
    sync(nodes)
    assert [it["name"] for it in models(nodes)] == ["fashion"]


def test_a_trial_of_a_backup_from_before_a_move_leaves_the_live_orders_alone(nodes):
    stored(nodes, DEMO_BUNDLE)
    nodes.etcd.back_up()
    moved = f"--bundle-store={nodes.folder}/moved"
    nodes.run("deploy", DEMO_BUNDLE, moved)
    nodes.run("deploy", SECOND)
    live = nodes.folder / "moved" / ledger_of(nodes).name
    for file in nodes.folder.glob("bundles/orders.*"):
        file.unlink()
    before, on_spare = live.read_bytes(), spare_from_the_backup(nodes)
    nodes.run("sync", "--restored", on_spare)
    nodes.run("deploy", DEMO_BUNDLE, moved, on_spare)
    assert live.read_bytes() == before


def clone_of_the_disk(nodes, name="clone") -> str:
    keep_disk(nodes)
    clone = Etcd(nodes.folder / name)
    clone.data.parent.mkdir()
    (nodes.folder / "old-disk").rename(clone.data)
    return f"--store={nodes.enter_context(clone).address}"


def test_an_order_on_a_copy_of_etcds_disk_does_not_reach_the_live_fleet(nodes):
    stored(nodes, DEMO_BUNDLE)
    before, on_clone = ledger_of(nodes).read_bytes(), clone_of_the_disk(nodes)
    for order in [["deploy", SECOND], ["undeploy", "fashion", "--force"]]:
        assert "a copy of its disk" in nodes.run(*order, on_clone, check=False).stderr
    assert ledger_of(nodes).read_bytes() == before


def test_nor_does_one_on_a_second_copy(nodes):
    stored(nodes, DEMO_BUNDLE)
    ledger, on_first = ledger_of(nodes), clone_of_the_disk(nodes)
    nodes.run("sync", "--restored", on_first)
    nodes.run("deploy", SECOND, on_first)
    before, on_second = ledger.read_bytes(), clone_of_the_disk(nodes, "second")
    nodes.run("undeploy", "fashion", "--force", on_second, check=False)
    assert ledger.read_bytes() == before
    nodes.run("sync")


def test_a_wiped_etcd_is_not_refilled_from_a_copy_of_its_disk(nodes):
    stored(nodes, DEMO_BUNDLE)
    on_clone = clone_of_the_disk(nodes)
    nodes.run("deploy", SECOND)
    nodes.run("sync", "--restored", on_clone)
    wipe(nodes)
    sync(nodes, "--from", choices(nodes)["the original"])
    assert versions(nodes) == "12"


def test_an_etcd_that_has_moved_with_its_disk_gets_its_orders_when_it_is_told_to(nodes):
    stored(nodes, DEMO_BUNDLE)
    moved = clone_of_the_disk(nodes)
    refused = nodes.run("deploy", SECOND, moved, check=False)
    nodes.run("sync", moved, "--from", re.search(r"--from (\w+)", refused.stderr)[1])
    nodes.run("deploy", SECOND, moved)


def test_running_nodes_do_not_go_back_to_the_disk_from_before_a_restore(nodes, images):
    """The restore has no file of orders, and so draws another id."""
    _, fleet = on_etcd(nodes)
    nodes.etcd.back_up()
    nodes.run("rollout", "start", "2", "--hold-s=0")
    keep_disk(nodes)
    away = (ledger := ledger_of(nodes)).rename(nodes.folder / "away")
    nodes.etcd.lose_data(NEW_TOKEN)
    nodes.run("sync", "--restored")
    away.rename(ledger)
    wait_until(lambda: answer(fleet, images[:1]) == "1", "the backup's version")
    put_disk_back(nodes)

    def have_all_read_it():
        listed = status(nodes)["nodes"]
        return all(it.get("foreign") for it in listed) and len(listed) == 2

    wait_until(have_all_read_it, "the nodes to decline the old store")
    assert answer(fleet, images[:1]) == "1"
    nodes.run("sync", "--restored")
    wait_until(lambda: answer(fleet, images[:1]) == "2", "the chosen store's version")


def test_a_restore_of_a_folder_ends_a_model_that_came_later(nodes):
    def holders_of_other():
        return sum("other" in it["epochs"] for it in status(nodes)["nodes"])

    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    store, backup = nodes.folder / "store", nodes.folder / "backup"
    sections = ["models", "settings", "lasting"]
    for section in sections:
        shutil.copytree(store / section, backup / section)
    nodes.run("deploy", copy_of(DEMO_BUNDLE, nodes.folder / "other", model="other"))
    wait_until(holders_of_other, "the later model")
    for section in sections:
        (store / section / "other").unlink(missing_ok=True)
        shutil.copytree(backup / section, store / section, dirs_exist_ok=True)
    nodes.run("sync", "--restored")
    wait_until(lambda: not holders_of_other(), "the server to drop it")


def move_from_a_machine_that_lacks_the_old_place(nodes):
    """etcd then has its disk from before that, and from before version 2 was undeployed."""
    keep_disk(nodes)
    shutil.copytree(first := nodes.folder / "bundles", nodes.folder / "copy")
    away = first.rename(nodes.folder / "away")
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle, f"--bundle-store={nodes.folder}/copy")
    nodes.run("undeploy", "fashion/2")
    assert "could not be told" in nodes.run("sync").stderr
    away.rename(first)


def test_a_frontend_tells_the_bundle_store_that_a_move_could_not_reach(nodes):
    server, frontend = on_etcd(nodes)
    move_from_a_machine_that_lacks_the_old_place(nodes)
    wait_until(lambda: "moved_to" in ledger_of(nodes).read_text(), "the forward")
    stop(server), kill(frontend)
    put_disk_back(nodes)
    assert versions(nodes) == "1"


@open_bug("nothing that an old disk leads to can be written")
def test_an_old_disk_follows_a_move_that_never_reached_the_old_place(nodes):
    stored(nodes, DEMO_BUNDLE, SECOND)
    move_from_a_machine_that_lacks_the_old_place(nodes)
    put_disk_back(nodes)
    final_check(versions(nodes) == "1", versions(nodes))


def test_sync_finds_the_orders_after_a_move_that_an_old_disk_knows_nothing_of(nodes):
    stored(nodes, DEMO_BUNDLE)
    keep_disk(nodes)
    moved = f"--bundle-store={nodes.folder}/moved"
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle, moved)
    shutil.rmtree(nodes.folder / "bundles")
    put_disk_back(nodes)
    nodes.run("sync", moved)
    assert versions(nodes) == "12"


def test_a_restore_from_before_a_move_keeps_the_fences_of_the_new_place(nodes):
    fence_a_machine_and_stop(nodes)
    key = "/tailcut/suspects/fences"
    fenced = nodes.etcd.control("get", key, "--print-value-only").stdout.strip()
    nodes.etcd.control("del", key)
    nodes.etcd.back_up()
    nodes.etcd.control("put", key, fenced)
    nodes.run("deploy", DEMO_BUNDLE, f"--bundle-store={nodes.folder}/moved")
    # As if the fence had come after the move.
    for file in nodes.folder.glob("bundles/fences.*"):
        file.unlink()
    nodes.environment["TAILCUT_STORE"] = spare_from_the_backup(nodes).removeprefix("--store=")
    nodes.run("sync", "--restored")
    assert list(fences(nodes)) == ["bad"]
