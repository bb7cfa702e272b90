"""A store that comes back with another history, under nodes that kept running."""

import json
import shutil
import time

from fleets import DEMO_BUNDLE, SECOND, copy_of, wait_until
from test_cut_off import island
from test_lost_stores import classifier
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


def test_a_name_that_now_means_another_bundle_is_refused_until_an_order(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    _, fleet = island(nodes)
    with cut_off(nodes):
        shutil.rmtree(nodes.folder / "store")
        nodes.run("deploy", copy_of(SECOND, nodes.folder / "other", version="1"))
    wait_until(lambda: answer(fleet, images[:1]) == "unavailable", "a refusal")
    wait_until(lambda: "is another bundle" in nodes.run("status").stdout, "the warning")
    nodes.run("rollout", "start", "1", "--hold-s=0")
    wait_until(lambda: answer(fleet, images[:1]) == "1", "the new bundle")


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
