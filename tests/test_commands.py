"""What a command confirmed stays so, whatever other commands and older releases do meanwhile."""

import fcntl
import json
import re
import shutil
import subprocess
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from clients import INFER, json_request, request
from fleets import (
    DEMO_BUNDLE,
    PATIENCE_S,
    ROOT,
    SECOND,
    copy_of,
    digest_of,
    frozen,
    wait_until,
)
from test_upgrade import oldest  # noqa: F401

PHOTO = (ROOT / "demo/photo.jpg").read_bytes()


def models(nodes) -> list[dict]:
    return json.loads(nodes.run("status", "--json").stdout)["models"]


@contextmanager
def overtaken(nodes, *command):
    """The command stands still between its reading of the store and its first write."""
    lock = nodes.folder / "store/lock"

    def waits_for_the_lock():
        with suppress(FileNotFoundError):
            return any(it.readlink() == lock for it in Path(f"/proc/{pid}/fd").iterdir())

    with lock.open("w") as held:
        fcntl.flock(held, fcntl.LOCK_EX)
        slow = nodes.start(*command)
        pid = slow.process.pid
        wait_until(waits_for_the_lock, "the command to read the store")
        with frozen(pid):
            wait_until(lambda: ") T " in Path(f"/proc/{pid}/stat").read_text(), "it to stop")
            fcntl.flock(held, fcntl.LOCK_UN)
            yield slow
    slow.process.wait(PATIENCE_S)


def test_undeploying_a_version_spares_one_that_came_meanwhile(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    with overtaken(nodes, "undeploy", "fashion/1", "--force") as undeploy:
        nodes.run("deploy", SECOND)
    assert undeploy.process.returncode == 0
    assert [list(model["versions"]) for model in models(nodes)] == [["2"]]


def test_a_slow_deploy_cannot_take_a_name_that_came_and_went(nodes, tmp_path):
    nodes.run("deploy", DEMO_BUNDLE)
    other_weights = copy_of(DEMO_BUNDLE, tmp_path / "other", version="2")
    with overtaken(nodes, "deploy", other_weights) as deploy:
        nodes.run("deploy", SECOND)
        nodes.run("undeploy", "fashion/2")
    assert deploy.process.returncode and "never reused" in deploy.log.read_text()


def test_undeploy_leaves_the_settings_that_were_given_after_the_model_went(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("configure", "fashion", "--most-rebuilt=1")
    (server := nodes.server()).ready()
    # The command waits for a node that does not let go.
    with frozen(server.process.pid):
        undeploy = nodes.start("undeploy", "fashion", "--force").process
        wait_until(lambda: not models(nodes), "the model to go")
        nodes.run("configure", "fashion", "--before-deploy", "--default-deadline-ms=150")
        assert undeploy.wait(PATIENCE_S) == 0
    nodes.run("deploy", SECOND)
    assert nodes.run("configure", "fashion").stdout == "fashion: default deadline 150 ms\n"


@pytest.mark.parametrize("has_mount_point", [False, True])
def test_deploy_refuses_a_folder_that_only_has_the_bundle_stores_name(nodes, has_mount_point):
    shared = nodes.folder / "shared"
    nodes.run("deploy", DEMO_BUNDLE, f"--bundle-store={shared}")
    shared.rename(nodes.folder / "on-the-nodes")
    if has_mount_point:
        shared.mkdir()
    for flags in [[], [f"--bundle-store={shared}/"]]:
        assert "mount that here" in nodes.run("deploy", SECOND, *flags, check=False).stderr
    assert list(models(nodes)[0]["versions"]) == ["1"]

    # A folder that was really lost can be filled again.
    shared.mkdir(exist_ok=True)
    nodes.run("deploy", DEMO_BUNDLE, "--refill")
    nodes.run("deploy", SECOND)


def test_no_deploy_is_confirmed_into_an_empty_mount_point(nodes):
    shared = nodes.folder / "shared"
    nodes.run("deploy", DEMO_BUNDLE, f"--bundle-store={shared}")
    shared.rename(nodes.folder / "on-the-nodes")
    shared.mkdir()
    for bundle in [DEMO_BUNDLE, SECOND]:
        assert "--refill" in nodes.run("deploy", bundle, check=False).stderr
    assert not list(shared.iterdir())


def test_no_deploy_is_confirmed_into_an_old_copy_of_the_bundle_store(nodes, tmp_path):
    shared, third = nodes.folder / "shared", copy_of(SECOND, tmp_path / "third", version="3")
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle, f"--bundle-store={shared}")
    shutil.rmtree(shared / digest_of(SECOND))
    (nodes.folder / "alias").symlink_to("shared")
    for flags in [[], [f"--bundle-store={nodes.folder}/alias"]]:
        assert "lacks fashion/2" in nodes.run("deploy", third, *flags, check=False).stderr
    # The one bundle that is missing can be put back.
    for bundle in [SECOND, third]:
        nodes.run("deploy", bundle)


@pytest.mark.parametrize("share", ["-0.0", "-3"])
def test_no_number_in_the_store_crashes_a_frontend(nodes, images, share):
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    assert all(server.ready() for server in [nodes.server() for _ in range(5)])
    nodes.run("configure", "fashion", "--most-rebuilt=0.25", "--default-deadline-ms=20000")
    nodes.run("rollout", "start", "2", "--mirror=0.25")
    for record in nodes.folder.glob("store/*/fashion"):
        # Release 0.3 writes no checksum.
        spoilt = re.sub(r',"checksum":"\w+"', "", record.read_text()).replace(":0.25", f":{share}")
        record.write_text(spoilt.replace(":20000000", f":{2**64 - 1}"))
    fleet = nodes.frontend(policy="auto")
    for image in images[:200]:
        assert request(fleet, INFER, json_request(image[None]))[0] == 200


def test_a_move_ends_though_another_setting_changed_meanwhile(nodes):
    nodes.run("configure", "fashion", "--before-deploy", "--place-on=old")
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server("--label=old").ready()
    (new := nodes.server("--label=new")).ready()
    with frozen(new.process.pid):
        move = nodes.start("configure", "fashion", "--place-on=new")
        move.wait_for_log("moving from")
        nodes.start("configure", "fashion", "--default-deadline-ms=150")
        wait_until(lambda: models(nodes)[0]["settings"]["defaults"]["deadline_us"], "the setting")
    with suppress(subprocess.TimeoutExpired):
        move.process.wait(PATIENCE_S)
    assert move.process.returncode == 0, move.log.read_text()
    assert nodes.run("configure", "fashion").stdout.endswith("150 ms; placed on new\n")
