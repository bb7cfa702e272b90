"""A store that has been wiped, restored or damaged."""

import json
import os
import shutil
import signal
from contextlib import contextmanager

import pytest

from clients import good_traffic, request
from etcd import Etcd
from fleets import DEMO_BUNDLE, SECOND, copy_of, digest_of, frozen, wait_until
from test_commands import PHOTO, models
from test_cut_off import island, records, wait_for_leases_to_end
from test_upgrade import oldest  # noqa: F401
from test_withdrawals import answer, cut_off, distant_frontend


def lose(nodes):
    """As after a wipe, once the nodes have registered again."""
    for section in ["models", "settings", "lasting"]:
        for key in (nodes.folder / "store" / section).glob("[!.]*"):
            key.unlink()


def classifier(fleet):
    return request(fleet, "/classify", PHOTO)[1].get("model_name")


def wait_for_nodes_to_follow(nodes, count):
    def follow():
        status = json.loads(nodes.run("status", "--json").stdout)
        epochs = {model["name"]: model["epoch"] for model in status["models"]}
        return count == sum(epochs.items() <= node["epochs"].items() for node in status["nodes"])

    wait_until(follow, "the nodes to follow")


def test_classify_stays_with_its_model_in_whatever_order_the_store_is_filled_again(nodes):
    second, new = (copy_of(SECOND, nodes.folder / name, model=name) for name in ["second", "new"])
    for bundle in [DEMO_BUNDLE, second]:
        nodes.run("deploy", bundle)
    nodes.server().ready()
    fleet = nodes.frontend()
    wait_for_nodes_to_follow(nodes, 2)
    lose(nodes)

    for bundle in [new, second, DEMO_BUNDLE]:
        nodes.run("deploy", bundle)
        wait_for_nodes_to_follow(nodes, 2)
        assert classifier(fleet) == "fashion"
    assert classifier(nodes.frontend()) == "fashion"
    nodes.run("undeploy", "fashion", "--force")
    nodes.run("deploy", DEMO_BUNDLE)
    wait_for_nodes_to_follow(nodes, 3)
    assert classifier(fleet) == "second"


@pytest.mark.parametrize("is_older", [False, True])
def test_the_next_version_of_a_lost_model_does_not_serve_at_once(nodes, oldest, is_older):  # noqa: F811
    one, two = (copy_of(DEMO_BUNDLE, nodes.folder / it, version=it) for it in "12")
    nodes.run("deploy", one)
    older = {"program": oldest} if is_older else {}
    nodes.start("server", "--listen=127.0.0.1:0", **older).ready()
    wait_for_nodes_to_follow(nodes, 1)
    lose(nodes)
    refused = nodes.run("deploy", two, check=False)
    assert refused.returncode and not models(nodes)
    assert "version `1` first" in refused.stderr
    for bundle in [one, two]:
        nodes.run("deploy", bundle)
    assert models(nodes)[0]["current"] == "1"


@pytest.mark.parametrize("are_all_older", [False, True])
def test_nor_does_a_canary_that_an_older_server_has_loaded(nodes, oldest, are_all_older):  # noqa: F811
    one, two = (copy_of(DEMO_BUNDLE, nodes.folder / it, version=it) for it in "12")
    for bundle in [one, two]:
        nodes.run("deploy", bundle)
    nodes.start("server", "--listen=127.0.0.1:0", program=oldest).ready()
    if not are_all_older:
        nodes.server().ready()
    nodes.run("rollout", "start", "2", "--manual")
    wait_for_nodes_to_follow(nodes, 1 if are_all_older else 2)
    lose(nodes)
    assert nodes.run("deploy", two, check=False).returncode and not models(nodes)
    nodes.run("deploy", one)


def test_nor_do_other_weights_under_the_serving_versions_name(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    wait_for_nodes_to_follow(nodes, 1)
    lose(nodes)
    other = copy_of(SECOND, nodes.folder / "other", version="1")
    assert nodes.run("deploy", other, check=False).returncode and not models(nodes)
    nodes.run("deploy", DEMO_BUNDLE)


@pytest.mark.parametrize("is_deployed_anew", [False, True])
def test_nor_does_the_version_of_a_node_that_was_cut_off(nodes, is_deployed_anew):
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    for _ in range(2):
        nodes.server().ready()
    fleet = distant_frontend(nodes)
    wait_for_nodes_to_follow(nodes, 3)
    with cut_off(nodes):
        wait_for_leases_to_end(nodes, servers=2)
        if is_deployed_anew:
            nodes.run("undeploy", "fashion", "--force")
            nodes.run("deploy", SECOND)
        else:
            nodes.run("rollout", "start", "2", "--hold-s=0")
        wait_for_nodes_to_follow(nodes, 2)
        lose(nodes)
    wait_until(lambda: "frontends 1" in nodes.run("status").stdout, "the frontend to be back")
    refused = nodes.run("deploy", DEMO_BUNDLE, check=False)
    assert refused.returncode and not models(nodes)
    assert ("they disagree" if is_deployed_anew else "version `2` first") in refused.stderr
    if is_deployed_anew:
        os.kill(fleet.pids("frontends")[0], signal.SIGTERM)
        wait_for_leases_to_end(nodes, servers=2)
    nodes.run("deploy", SECOND)


def test_nor_does_that_of_a_stale_node_among_older_ones(nodes, oldest):  # noqa: F811
    one, two, spare = (copy_of(DEMO_BUNDLE, nodes.folder / it, version=it) for it in "123")
    for bundle in [one, spare]:
        nodes.run("deploy", bundle)
    for _ in range(2):
        nodes.start("server", "--listen=127.0.0.1:0", program=oldest).ready()
    distant_frontend(nodes)
    wait_for_nodes_to_follow(nodes, 3)
    with cut_off(nodes):
        wait_for_leases_to_end(nodes, servers=2)
        nodes.run("undeploy", "fashion", "--force", "--forget-absent")
        nodes.run("deploy", two)
        wait_for_nodes_to_follow(nodes, 2)
        lose(nodes)
    wait_until(lambda: "frontends 1" in nodes.run("status").stdout, "the frontend to be back")
    nodes.run("configure", "fashion", "--before-deploy", "--default-deadline-ms=0")
    assert "they disagree" in nodes.run("deploy", one, check=False).stderr


@pytest.mark.parametrize("do_all_lack_it", [False, True])
def test_nor_does_a_canary_of_which_one_older_server_lacks_another_model(
    nodes,
    oldest,  # noqa: F811
    do_all_lack_it,
):
    one, two = (copy_of(DEMO_BUNDLE, nodes.folder / it, version=it) for it in "12")
    other = copy_of(DEMO_BUNDLE, nodes.folder / "other", model="other")
    for bundle in [one, two, other]:
        nodes.run("deploy", bundle)
    if not do_all_lack_it:
        nodes.start("server", "--listen=127.0.0.1:0", program=oldest).ready()
    shutil.rmtree(nodes.folder / "store/bundles" / digest_of(other))
    own_cache = f"--cache={nodes.folder}/own"
    nodes.start("server", "--listen=127.0.0.1:0", own_cache, program=oldest).ready()
    nodes.run("rollout", "start", "2", "--model=fashion", "--manual")
    wait_for_nodes_to_follow(nodes, 1 if do_all_lack_it else 2)
    lose(nodes)
    assert "version `1` first" in nodes.run("deploy", two, check=False).stderr


def test_older_servers_that_could_not_fetch_the_only_version_are_not_against_it(nodes, oldest):  # noqa: F811
    nodes.run("deploy", one := copy_of(DEMO_BUNDLE, nodes.folder / "1"))
    nodes.server().ready()
    # The server may be writing its precedent there.
    (nodes.folder / "store/bundles" / digest_of(one)).rename(nodes.folder / "lost")
    for name in "ab":
        own_cache = f"--cache={nodes.folder}/{name}"
        nodes.start("server", "--listen=127.0.0.1:0", own_cache, program=oldest)

    def have_failed():
        status = json.loads(nodes.run("status", "--json", check=False).stdout)
        return sum(bool(node["problems"]) for node in status["nodes"]) == 2

    wait_until(have_failed, "their loads to fail")
    lose(nodes)
    nodes.run("deploy", one, "--refill")


def test_a_lost_model_that_was_undeployed_can_begin_with_any_version(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    (server := nodes.server()).ready()
    wait_for_nodes_to_follow(nodes, 1)
    lose(nodes)
    nodes.run("undeploy", "fashion", "--force")
    with frozen(server.process.pid):
        nodes.run("deploy", SECOND)
    assert models(nodes)[0]["current"] == "2"


def wipe_unseen(nodes, *bundles):
    """These are deployed to the empty store before any node has reached it."""
    with cut_off(nodes):
        shutil.rmtree(nodes.folder / "store")
        for bundle in bundles:
            nodes.run("deploy", bundle)

    def have_noticed():
        status = json.loads(nodes.run("status", "--json").stdout)
        return sum("fashion" in node.get("foreign", []) for node in status["nodes"]) == 2

    wait_until(have_noticed, "the nodes to find another store")
    assert "version `1` of `fashion` goes on serving" in nodes.run("status").stdout


@pytest.mark.parametrize("goes_back_first", [False, True])
def test_nor_does_the_next_version_serve_if_no_node_has_reached_the_wiped_store_yet(
    nodes, images, oracle, goes_back_first
):
    nodes.run("deploy", DEMO_BUNDLE)
    _, fleet = island(nodes)
    with good_traffic(fleet, images, oracle):
        wipe_unseen(nodes, SECOND)
        assert "--hold-s 0" in nodes.run("rollout", "start", "2", check=False).stderr
        if goes_back_first:
            nodes.run("deploy", DEMO_BUNDLE)
            nodes.run("rollout", "start", "1")
            wait_until(lambda: "wiped" not in nodes.run("status").stdout, "the nodes to follow")
    nodes.run("rollout", "start", "2", f"--hold-s={int(goes_back_first)}")
    wait_until(lambda: answer(fleet, images[:1]) == "2", "the order to take effect")


def test_nor_does_classify_change_its_model_then(nodes):
    second = copy_of(SECOND, nodes.folder / "second", model="second")
    for bundle in [DEMO_BUNDLE, second]:
        nodes.run("deploy", bundle)
    _, fleet = island(nodes)
    wipe_unseen(nodes, second, DEMO_BUNDLE)
    assert classifier(fleet) == "fashion"


def test_nor_are_settings_dropped_then(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("configure", "fashion", "--default-min-confidence=0.95")
    island(nodes)
    wipe_unseen(nodes, DEMO_BUNDLE)
    status = json.loads(nodes.run("status", "--json").stdout)
    assert all(node["memories"]["fashion"]["has_settings"] for node in status["nodes"])
    nodes.run("configure", "fashion", "--default-deadline-ms=0")
    assert "wiped" not in nodes.run("status").stdout


@contextmanager
def restored_to_before_version_2(nodes):
    """Its server and its frontend, which serve version 2, are cut off from it."""
    store, backup = nodes.folder / "store", nodes.folder / "backup"
    nodes.run("deploy", DEMO_BUNDLE)
    _, fleet = island(nodes)
    wait_until(lambda: len(records(nodes)) == 2, "their records")
    shutil.copytree(store, backup, ignore=shutil.ignore_patterns(".*"))
    nodes.run("deploy", SECOND)
    nodes.run("rollout", "start", "2", "--hold-s=0")
    with cut_off(nodes):
        shutil.rmtree(store)
        backup.rename(store)
        wait_for_leases_to_end(nodes)
        yield fleet


def test_no_undeploy_is_confirmed_while_a_version_that_the_store_has_lost_answers(nodes, images):
    with restored_to_before_version_2(nodes) as fleet:
        for flags in [[], ["--forget-absent"]]:
            undeploy = nodes.run("undeploy", "fashion", "--force", *flags, check=False)
            assert undeploy.returncode or answer(fleet, images[:1]) != "2"
    wait_for_nodes_to_follow(nodes, 2)
    nodes.run("undeploy", "fashion", "--force")
    assert answer(fleet, images[:1]) != "2"


def test_another_models_version_is_no_cause_for_doubt(nodes, images):
    for bundle in [DEMO_BUNDLE, copy_of(SECOND, nodes.folder / "shoes", model="shoes")]:
        nodes.run("deploy", bundle)
    _, fleet = island(nodes)
    with cut_off(nodes):
        wait_for_leases_to_end(nodes)
        nodes.run("undeploy", "fashion", "--force")
        assert answer(fleet, images[:1]) == "unavailable"


def test_classify_comes_back_with_a_model_that_is_restored_in_place(nodes):
    store, backup = nodes.folder / "store", nodes.folder / "backup"
    for bundle in [DEMO_BUNDLE, copy_of(SECOND, nodes.folder / "second", model="second")]:
        nodes.run("deploy", bundle)
    shutil.copytree(store, backup)
    nodes.run("undeploy", "fashion", "--force")
    shutil.copytree(backup, store, dirs_exist_ok=True)
    nodes.server().ready()
    assert classifier(nodes.frontend()) == "fashion"


def test_etcds_history_brings_back_no_setting_that_a_restore_has_removed(nodes):
    with Etcd(nodes.folder) as etcd:
        bundles = str(nodes.folder / "bundles")
        nodes.environment |= {"TAILCUT_STORE": etcd.address, "TAILCUT_BUNDLE_STORE": bundles}
        nodes.run("deploy", DEMO_BUNDLE)
        nodes.run("configure", "fashion", "--default-deadline-ms=100")
        keys = ["/tailcut/settings/fashion", "/tailcut/lasting/models"]
        backup = {key: etcd.control("get", key, "--print-value-only").stdout for key in keys}
        nodes.run("configure", "fashion", "--most-rebuilt=1")
        for key, value in backup.items():
            etcd.control("put", key, value.strip())
        nodes.run("sync", "--restored")
        nodes.run("configure", "fashion", "--default-deadline-ms=80")
        assert nodes.run("configure", "fashion").stdout == "fashion: default deadline 80 ms\n"


@pytest.mark.parametrize("section", ["models", "settings"])
def test_a_frontend_that_starts_refuses_a_model_whose_records_are_damaged(nodes, images, section):
    for bundle in [DEMO_BUNDLE, copy_of(SECOND, nodes.folder / "second", model="second")]:
        nodes.run("deploy", bundle)
    nodes.run("configure", "fashion", "--default-min-confidence=0.95")
    nodes.server().ready()
    running, key = nodes.frontend(), nodes.folder / "store" / section / "fashion"
    sound = key.read_bytes()
    key.write_bytes(sound[: len(sound) // 2])
    new = nodes.frontend(flags=["--name=new"])
    assert [answer(it, images[:1]) for it in [running, new]] == ["1", "unavailable"]
    assert [classifier(it) for it in [running, new]] == ["fashion", None]
    key.write_bytes(sound)
    wait_until(lambda: classifier(new) == "fashion", "the mended record to be read")


def test_a_lost_models_settings_are_not_dropped_unawares(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("configure", "fashion", "--default-min-confidence=0.95")
    nodes.server().ready()
    wait_for_nodes_to_follow(nodes, 1)
    lose(nodes)
    assert "would drop them" in nodes.run("deploy", DEMO_BUNDLE, check=False).stderr
    nodes.run("configure", "fashion", "--before-deploy", "--default-deadline-ms=0")
    nodes.run("deploy", DEMO_BUNDLE)


@pytest.mark.parametrize(("sound", "flipped"), [("min_conf", "mio_conf"), ("0.95", "0.15")])
def test_settings_with_a_flipped_bit_are_not_believed(nodes, images, sound, flipped):
    for bundle in [DEMO_BUNDLE, copy_of(SECOND, nodes.folder / "second", model="second")]:
        nodes.run("deploy", bundle)
    nodes.run("configure", "fashion", "--default-min-confidence=0.95")
    nodes.server().ready()
    key = nodes.folder / "store/settings/fashion"
    key.write_text(key.read_text().replace(sound, flipped))
    assert answer(nodes.frontend(), images[:1]) == "unavailable"


def test_settings_whose_key_is_lost_do_not_pass_for_none(nodes, images):
    for bundle in [DEMO_BUNDLE, copy_of(SECOND, nodes.folder / "second", model="second")]:
        nodes.run("deploy", bundle)
    nodes.run("configure", "fashion", "--default-min-confidence=0.95")
    nodes.server().ready()
    running = nodes.frontend()
    (nodes.folder / "store/settings/fashion").unlink()
    # No other order may cover the loss up.
    assert "lost the settings" in nodes.run("deploy", SECOND, check=False).stderr
    nodes.run("rollout", "start", "1", "--model=fashion")
    assert "lost the settings of `fashion`" in nodes.run("status").stdout
    new = nodes.frontend()
    assert [answer(it, images[:1]) for it in [running, new]] == ["1", "unavailable"]
    nodes.run("configure", "fashion", "--default-min-confidence=0.95")
    wait_until(lambda: answer(new, images[:1]) == "1", "the new settings to be read")
