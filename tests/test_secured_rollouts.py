"""Orders in a secured fleet, whose nodes have few rights."""

import json
import os
import signal
import subprocess
import time
from contextlib import ExitStack, suppress

import pytest
from tritonclient.utils import InferenceServerException

from fleets import SECOND, TAILCUT, frozen, wait_until
from open_bugs import final_check, open_bug
from processes import with_descendants
from secured import ROLES, Secured
from test_trials import failing_on_trousers
from test_upgrade import RELEASE_0_6, previous  # noqa: F401

OPERATOR = ["--cluster-tls=operator"]
SERVER = ["server", "--listen=127.0.0.1:0", "--cluster-tls=server"]


def test_a_rollout_ends_though_its_command_is_killed_or_detaches(tmp_path):
    def state():
        [model] = fleet.status()["models"]
        return model["current"], model["rollout"]

    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        fleet.admin("deploy", SECOND)
        fleet.environment["TAILCUT_ADMIN_TOKEN"] = fleet.admin_token
        start = ["rollout", "start", "2", "--hold-s=5", "--cluster-tls=operator"]
        command = fleet.spawn(TAILCUT, *start)
        wait_until(lambda: state() != ("1", None), "the order")
        command.kill()
        wait_until(lambda: state() == ("2", None), "the rollout to end")
        fleet.admin("rollout", "rollback", "--detach")
        wait_until(lambda: state() == ("1", None), "the rollback to end")


def rollout_of(fleet):
    return fleet.status()["models"][0]["rollout"]


def version_of_answer(fleet, images) -> str | None:
    with suppress(InferenceServerException):
        return fleet.infer("http", images, fleet.tokens["photos"]).get_response()["model_version"]


def test_a_held_canary_that_turns_bad_is_rolled_back(tmp_path, images):
    def is_rolled_back():
        for _ in range(10):
            version_of_answer(fleet, images[:40])
        return not rollout_of(fleet)

    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        fleet.admin("deploy", failing_on_trousers(tmp_path / "failing"))
        fleet.admin("rollout", "start", "3", "--canary=0.5", "--manual")
        wait_until(is_rolled_back, "the rollback")
        assert fleet.status()["models"][0]["current"] == "1"


def test_a_detached_rollout_outlasts_minutes_without_etcd(tmp_path):
    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        fleet.admin("deploy", SECOND)
        with frozen(*(it["process"].pid for it in fleet.servers)):
            fleet.admin("rollout", "start", "2", "--hold-s=1", "--detach")
            fleet.etcd.kill()
        time.sleep(130)
        fleet.start_etcd()
        wait_until(lambda: fleet.status()["models"][0]["current"] == "2", "the rollout to end")


def test_a_detached_rollback_reaches_nodes_that_have_lost_etcd(tmp_path, images):
    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        fleet.admin("deploy", SECOND)
        fleet.admin("rollout", "start", "2", "--canary=1", "--manual")
        for user in ["tailcut-server", "tailcut-frontend"]:
            assert fleet.etcdctl("root", "user", "delete", user).returncode == 0
        assert version_of_answer(fleet, images[:1]) == "2"
        fleet.admin("rollout", "rollback", "--detach")
        wait_until(lambda: not version_of_answer(fleet, images[:1]), "a refusal")


@open_bug("no process is left that may change a version")
def test_a_rollout_ends_though_its_commands_machine_stops(tmp_path):
    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        fleet.admin("deploy", SECOND)
        fleet.environment["TAILCUT_ADMIN_TOKEN"] = fleet.admin_token
        start = [TAILCUT, "rollout", "start", "2", "--hold-s=0", "--cluster-tls=operator"]
        with frozen(*(it["process"].pid for it in fleet.servers)):
            command = fleet.spawn(*start)
            wait_until(lambda: rollout_of(fleet), "the order")
            for pid in list(with_descendants(command.pid)):
                os.kill(pid, signal.SIGKILL)
            fleet.kill_standbys()
        wait_until(lambda: fleet.status()["models"][0]["loaded_on"]["2"] == 5, "the loads")
        time.sleep(5)
        final_check(not rollout_of(fleet), rollout_of(fleet))


def test_a_node_of_0_6_agrees_with_the_others_after_a_commands_machine_has_stopped(tmp_path):
    def has_settled():
        status = fleet.status()
        return not status["models"][0]["rollout"] or "run its command again" in str(status)

    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        fleet.admin("deploy", SECOND)
        with frozen(*(it["process"].pid for it in fleet.servers)):
            fleet.admin("rollout", "start", "2", "--hold-s=0", "--detach")
            fleet.kill_standbys()
        wait_until(has_settled, "the rollout to end or stall")
        fleet.spawn(RELEASE_0_6, *SERVER, "--name=old", stdout=subprocess.DEVNULL)
        wait_until(lambda: serving(fleet).get("old"), "its report")
        assert len(set(serving(fleet).values())) == 1
        fleet.admin("rollout", "start", "2", "--hold-s=0")
        wait_until(lambda: set(serving(fleet).values()) == {"2"}, "all nodes")


def put_the_backup_back(fleet):
    fleet.etcd.kill()
    fleet.etcd.wait()
    fleet.shell("rm -r default.etcd; mv backup default.etcd")
    fleet.start_etcd()


def set_the_token(fleet):
    fleet.shell(
        "etcdctl --cacert=ca.crt --cert=root/tls.crt --key=root/tls.key user passwd tailcut-admin "
        "--interactive=false < admin-token"
    )


def replace_the_token(fleet):
    fleet.shell("openssl rand -hex 24 > admin-token")
    set_the_token(fleet)


def test_a_rollout_whose_token_is_replaced_says_so_and_can_be_carried_on(tmp_path):
    def is_reported():
        return "run its command again" in str(fleet.status()["warnings"])

    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        fleet.admin("deploy", SECOND)
        fleet.environment["TAILCUT_ADMIN_TOKEN"] = fleet.admin_token
        start = ["rollout", "start", "2", "--hold-s=0"]
        with frozen(*(it["process"].pid for it in fleet.servers)):
            command = fleet.spawn(TAILCUT, *start, "--cluster-tls=operator", stderr=subprocess.PIPE)
            del fleet.environment["TAILCUT_ADMIN_TOKEN"]
            assert b"loading" in command.stderr.readline()
            replace_the_token(fleet)
            wait_until(command.poll, "the command to fail")
        assert b"current admin token" in command.stderr.read()
        wait_until(is_reported, "the warning")
        fleet.admin_token = (tmp_path / "admin-token").read_text().strip()
        assert "rolled out" in fleet.admin(*start) and not is_reported()


@open_bug("no process is left whose token may change a version")
def test_a_rollout_ends_though_its_token_is_replaced(tmp_path):
    def has_ended_or_stopped():
        return not rollout_of(fleet) or "run its command again" in str(fleet.status()["warnings"])

    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        fleet.admin("deploy", SECOND)
        with frozen(*(it["process"].pid for it in fleet.servers)):
            fleet.admin("rollout", "start", "2", "--hold-s=0", "--detach")
            replace_the_token(fleet)
        wait_until(has_ended_or_stopped, "the rollout")
        final_check(not rollout_of(fleet), rollout_of(fleet))


def keep_a_backup(fleet):
    with frozen(fleet.etcd.pid):
        fleet.shell("cp -R default.etcd backup")


def start_a_server_that_doubts_the_orders(fleet):
    with (log := fleet.folder / "new.log").open("w") as errors:
        fleet.spawn(TAILCUT, *SERVER, stderr=errors)
    wait_until(lambda: "signed with another admin token" in log.read_text(), "its warning")


def test_whoever_writes_to_the_bundle_store_makes_no_version_serve(tmp_path, images):
    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        fleet.admin("deploy", SECOND)
        [ledger] = tmp_path.glob("bundles/orders.tailcut." + "?" * 32)
        [signed] = json.loads(ledger.read_text())["orders"]
        order = json.loads(signed["json"])
        order["model"]["current"] = "2"
        order["history"]["ids"].append(order["history"]["ids"][-1] + 1)
        forged = signed | {"json": json.dumps(order)}
        ledger.write_text(json.dumps({"orders": [forged], "as_of": order["history"]["ids"][-1]}))
        fleet.etcd.kill()
        fleet.etcd.wait()
        fleet.start_etcd()
        start_a_server_that_doubts_the_orders(fleet)
        assert version_of_answer(fleet, images[:1]) == "1"
        assert set(serving(fleet).values()) == {"1"}
        ledger.unlink()
        fleet.admin("sync")


def test_orders_under_a_new_token_come_back_only_with_that_token(tmp_path):
    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        keep_a_backup(fleet)
        replace_the_token(fleet)
        old, fleet.admin_token = fleet.admin_token, (tmp_path / "admin-token").read_text().strip()
        fleet.admin("undeploy", "fashion", "--force")
        put_the_backup_back(fleet)
        refused = fleet.run(TAILCUT, "deploy", SECOND, *OPERATOR, TAILCUT_ADMIN_TOKEN=old)
        assert refused.returncode and "set the newer token again" in refused.stderr
        start_a_server_that_doubts_the_orders(fleet)
        assert not serving(fleet)
        set_the_token(fleet)
        fleet.admin("sync")
        assert not fleet.status()["models"]


def test_commands_refuse_a_replaced_token_that_an_old_etcd_takes(tmp_path):
    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        keep_a_backup(fleet)
        replace_the_token(fleet)
        old, fleet.admin_token = fleet.admin_token, (tmp_path / "admin-token").read_text().strip()
        fleet.admin("sync")
        put_the_backup_back(fleet)
        refused = fleet.run(TAILCUT, "deploy", SECOND, *OPERATOR, TAILCUT_ADMIN_TOKEN=old)
        assert refused.returncode and "this is the old one" in refused.stderr
        replace_the_token(fleet)
        fleet.admin_token = (tmp_path / "admin-token").read_text().strip()
        fleet.admin("deploy", SECOND)


def bring_a_replaced_token_back(fleet) -> str:
    """Returns that token. Version 2 serves, and every node has seen the newer token's key."""
    fleet.admin("deploy", SECOND)
    fleet.admin("rollout", "start", "2", "--hold-s=0")
    keep_a_backup(fleet)
    replace_the_token(fleet)
    old, fleet.admin_token = fleet.admin_token, (fleet.folder / "admin-token").read_text().strip()
    fleet.admin("configure", "fashion", "--most-rebuilt=0")
    put_the_backup_back(fleet)
    return old


def test_no_withdrawal_takes_a_replaced_token_that_an_old_etcd_does(tmp_path, images):
    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        old = bring_a_replaced_token_back(fleet)
        for order in [["rollout", "rollback"], ["undeploy", "fashion", "--force"]]:
            refused = fleet.run(TAILCUT, *order, *OPERATOR, TAILCUT_ADMIN_TOKEN=old)
            assert refused.returncode and "this is the old one" in refused.stderr
        assert version_of_answer(fleet, images[:1]) == "2"
        set_the_token(fleet)
        assert "rolled back 2 -> 1" in fleet.admin("rollout", "rollback")
        assert version_of_answer(fleet, images[:1]) == "1"


def test_running_nodes_follow_no_order_of_a_replaced_token(tmp_path, images):
    """The command cannot read the bundle store, so it cannot know."""
    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        old = bring_a_replaced_token_back(fleet)
        (tmp_path / "bundles").rename(tmp_path / "away")
        order = [TAILCUT, "rollout", "rollback", "--detach", *OPERATOR]
        fleet.run(*order, TAILCUT_ADMIN_TOKEN=old).check_returncode()
        wait_until(lambda: not rollout_of(fleet), "its steps")
        assert version_of_answer(fleet, images[:1]) == "2"
        assert "an admin token that was replaced" in str(fleet.status()["warnings"])
        assert "follows no order" in fleet.run(TAILCUT, "status", "--check", *OPERATOR).stderr


def test_nodes_follow_an_earlier_token_that_was_chosen_again_during_a_break(tmp_path, images):
    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        fleet.admin("deploy", SECOND)
        replace_the_token(fleet)
        first, token = fleet.admin_token, tmp_path / "admin-token"
        fleet.admin_token = token.read_text().strip()
        fleet.admin("rollout", "start", "2", "--hold-s=0")
        with frozen(*(it["process"].pid for it in [*fleet.servers, fleet.frontend])):
            fleet.etcd.kill()
            fleet.etcd.wait()
            fleet.start_etcd()
            token.write_text(first + "\n")
            fleet.admin_token = first
            set_the_token(fleet)
            fleet.admin("sync")
        assert "rolled back 2 -> 1" in fleet.admin("rollout", "rollback")
        wait_until(lambda: version_of_answer(fleet, images[:1]) == "1", "the rollback")


def test_a_new_token_voids_no_order_that_was_lost_before(tmp_path):
    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        keep_a_backup(fleet)
        fleet.admin("undeploy", "fashion", "--force")
        put_the_backup_back(fleet)
        replace_the_token(fleet)
        fleet.admin_token = (tmp_path / "admin-token").read_text().strip()
        fleet.admin("deploy", SECOND)
        assert list(fleet.status()["models"][0]["versions"]) == ["2"]


def test_a_lost_deploy_holds_up_no_rollback(tmp_path):
    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        fleet.admin("deploy", SECOND)
        fleet.admin("rollout", "start", "2", "--hold-s=0")
        with frozen(fleet.etcd.pid):
            fleet.shell("cp -R default.etcd backup")
        fleet.admin("deploy", SECOND)
        put_the_backup_back(fleet)
        assert "rolled back 2 -> 1" in fleet.admin("rollout", "rollback")


def test_a_command_that_never_reached_the_store_leaves_no_process(tmp_path):
    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        order = [
            "rollout",
            "rollback",
            "--cluster-tls=operator",
            f"--store=etcd://{fleet.etcd_host}:1",
        ]
        failed = fleet.run(TAILCUT, *order, TAILCUT_ADMIN_TOKEN=fleet.admin_token)
        assert "cannot use etcd" in failed.stderr and not fleet.standbys()


def serving(fleet) -> dict:
    memories = {it["name"]: it.get("memories") for it in fleet.status()["nodes"]}
    return {name: it["fashion"]["serving"] for name, it in memories.items() if it}


def version_of_a_new_server_after_a_loss(fleet) -> str:
    put_the_backup_back(fleet)
    wait_until(lambda: "has lost orders" in str(fleet.status()["warnings"]), "the nodes")
    fleet.start_server("--name=new")
    return wait_until(lambda: serving(fleet).get("new"), "its report")


def test_the_lost_steps_of_a_rollout_hold_for_later_nodes(tmp_path):
    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        fleet.admin("deploy", SECOND)
        with frozen(*(it["process"].pid for it in fleet.servers)):
            fleet.admin("rollout", "start", "2", "--hold-s=0", "--detach")
            with frozen(fleet.etcd.pid):
                fleet.shell("cp -R default.etcd backup")
        wait_until(lambda: set(serving(fleet).values()) == {"2"}, "the rollout")
        fleet.kill_standbys()
        seen = version_of_a_new_server_after_a_loss(fleet)
        final_check(seen == "2", seen)


def test_a_lost_order_of_the_previous_release_holds_for_later_nodes(tmp_path, previous):  # noqa: F811
    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        fleet.admin("deploy", SECOND)
        with frozen(fleet.etcd.pid):
            fleet.shell("cp -R default.etcd backup")
        order = [previous, "rollout", "start", "2", "--hold-s=0", "--cluster-tls=operator"]
        fleet.run(*order, TAILCUT_ADMIN_TOKEN=fleet.admin_token).check_returncode()
        wait_until(lambda: set(serving(fleet).values()) == {"2"}, "the rollout")
        seen = version_of_a_new_server_after_a_loss(fleet)
        final_check(seen == "2", seen)


@open_bug("etcd's roles are by kind of node")
@pytest.mark.parametrize(
    "kind, steps",
    [("server", "end"), ("server", "erase"), ("frontend", "erase"), ("server", "erase end")],
)
def test_a_nodes_key_cannot_make_a_withdrawal_pass_for_done(tmp_path, kind, steps):
    """It reports the frontend as ended, erases the records of its own kind, or does both."""
    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        [frontend] = [it for it in fleet.status()["nodes"] if it["kind"] == "frontend"]
        with frozen(*(it["process"].pid for it in [*fleet.servers, fleet.frontend])):
            end = ["put", f"/tailcut/reports/server-[ended]{frontend['process']}", "{}"]
            erasure = ["del", "--prefix", f"/tailcut/reports/{kind}-"]
            for step in steps.split():
                assert fleet.etcdctl(kind, *{"end": end, "erase": erasure}[step]).returncode == 0
            order = [TAILCUT, "undeploy", "fashion", "--force", "--cluster-tls=operator"]
            done = fleet.run(*order, TAILCUT_ADMIN_TOKEN=fleet.admin_token)
        assert done.returncode == 0 or "may go on answering" in done.stderr
        final_check(done.returncode != 0, done.stdout)


@open_bug("the token is a password in etcd's own state")
def test_a_restore_brings_back_no_admin_token_that_was_replaced(tmp_path):
    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        with frozen(fleet.etcd.pid):
            fleet.shell("cp -R default.etcd backup")
        replace_the_token(fleet)
        order = [TAILCUT, "deploy", SECOND, "--cluster-tls=operator"]
        assert fleet.run(*order, TAILCUT_ADMIN_TOKEN=fleet.admin_token).returncode
        put_the_backup_back(fleet)
        done = fleet.run(*order, TAILCUT_ADMIN_TOKEN=fleet.admin_token)
        final_check("authentication failed" in done.stderr, done.stdout)


def test_an_undeploy_on_an_etcd_that_is_still_empty_after_a_wipe_is_not_confirmed(tmp_path):
    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        del fleet.environment["TAILCUT_BUNDLE_STORE"]
        fleet.etcd.kill()
        fleet.etcd.wait()
        fleet.shell("rm -r default.etcd")
        fleet.start_etcd()
        fleet.shell(ROLES)
        wait_until(lambda: len(serving(fleet)) == 6, "the nodes")
        order = ["undeploy", "fashion", "--force"]
        done = fleet.run(TAILCUT, *order, *OPERATOR, TAILCUT_ADMIN_TOKEN=fleet.admin_token)
        assert done.returncode and "etcd was wiped" in done.stderr
        fleet.admin(*order, "--forget-absent")
