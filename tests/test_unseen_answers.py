"""A `deploy` that cannot see a version's known answers does not replace them."""

import shutil
import signal

import pytest

from fleets import DEMO_BUNDLE, SECOND, copy_of, wait_until
from processes import with_descendants
from test_commands import models
from test_ledger_homes import stored
from test_upgrade import PREVIOUS


def answers(nodes) -> str:
    [model] = [it for it in models(nodes) if it["name"] == "fashion"]
    return model["versions"]["1"]["answers"]


def deploy_with_other_answers_than_the_default(nodes, place="bundles") -> str:
    nodes.run("deploy", DEMO_BUNDLE, f"--bundle-store={nodes.folder}/{place}", "--compute-as=sse")
    return answers(nodes)


def test_they_outlast_a_wipe_of_etcd_and_the_same_deploy(nodes):
    stored(nodes)
    before = deploy_with_other_answers_than_the_default(nodes)
    nodes.etcd.lose_data()
    nodes.run("deploy", DEMO_BUNDLE, f"--bundle-store={nodes.folder}/bundles")
    assert answers(nodes) == before


def test_having_none_outlasts_a_wipe_too(nodes):
    stored(nodes, copy_of(SECOND, nodes.folder / "other", model="other"))
    order = "deploy", DEMO_BUNDLE, f"--bundle-store={nodes.folder}/bundles"
    nodes.run(*order, "--no-known-answers")
    nodes.etcd.lose_data()
    assert "still has no known answers" in nodes.run(*order).stderr
    pytest.raises(KeyError, answers, nodes)


def test_a_slower_deploy_of_the_same_version_keeps_them(nodes):
    stored(nodes, copy_of(SECOND, nodes.folder / "other", model="other"))
    slow = nodes.start("deploy", DEMO_BUNDLE).process
    # Its first child runs the model, after it has looked for the version.
    while len(list(with_descendants(slow.pid))) < 2:
        assert slow.poll() is None
    slow.send_signal(signal.SIGSTOP)
    before = deploy_with_other_answers_than_the_default(nodes)
    slow.send_signal(signal.SIGCONT)
    wait_until(lambda: slow.poll() is not None, "the slower deploy")
    assert (slow.returncode, answers(nodes)) == (0, before)


@pytest.mark.parametrize("is_empty", [False, True])
def test_a_bundle_store_that_is_not_mounted_has_not_lost_them(nodes, is_empty):
    stored(nodes, copy_of(SECOND, nodes.folder / "other", model="other"))
    before = deploy_with_other_answers_than_the_default(nodes, "second")
    shutil.rmtree(nodes.folder / "second")
    if is_empty:
        (nodes.folder / "second").mkdir()
    move = ["deploy", DEMO_BUNDLE, f"--bundle-store={nodes.folder}/third"]
    refused = nodes.run(*move, check=False)
    assert "cannot read this version's known answers" in refused.stderr
    assert answers(nodes) == before
    assert "known answers are lost" in nodes.run(*move, "--refill").stderr


def test_a_move_does_not_go_on_without_a_precedent_that_it_cannot_read(nodes):
    stored(nodes, copy_of(SECOND, nodes.folder / "other", model="other"))
    deploy = ["deploy", DEMO_BUNDLE, "--no-known-answers"]
    nodes.run(*deploy, f"--bundle-store={nodes.folder}/second")
    (nodes.folder / "second").rename(nodes.folder / "away")
    move = [*deploy, f"--bundle-store={nodes.folder}/third"]
    for _ in range(2):
        assert "its scores could change" in nodes.run(*move, check=False).stderr
    nodes.run(*move, "--refill")


def test_a_deploy_ends_though_only_the_metadata_names_the_known_answers(nodes):
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle, program=PREVIOUS)
    nodes.run("undeploy", "fashion/2")
    nodes.run("deploy", SECOND, "--no-known-answers")
    assert nodes.run("deploy", SECOND, check=False).returncode == 0
