"""Nodes that are cut off from the store together, or for long."""

import json
import os
import re
import shutil
import signal
import time
from base64 import b64decode
from contextlib import ExitStack

import pytest
from tritonclient.utils import InferenceServerException

from etcd import own_host
from fleets import DEMO_BUNDLE, SECOND, TAILCUT, frozen, wait_until
from secured import Secured
from test_commands import models
from test_withdrawals import answer, cut_off, distant_frontend


def island(nodes):
    """A server and a frontend that reach the store by the link which `cut_off` takes away."""
    (nodes.folder / "link").symlink_to("store")
    distant = f"--store={nodes.folder}/link"
    (server := nodes.server(distant)).ready()
    return server.process, nodes.frontend(flags=[distant])


def records(nodes):
    return list(nodes.folder.glob("store/reports/[fs]*process*"))


def wait_for_leases_to_end(nodes, servers=0):
    def have_ended():
        return f"servers {servers}," in (it := nodes.run("status").stdout) and "frontends 0" in it

    wait_until(have_ended, "the leases to end")


@pytest.mark.parametrize("has_lapsed", [False, True])
def test_a_frontend_and_servers_that_are_all_cut_off_stop_serving_what_was_undeployed(
    nodes, images, has_lapsed
):
    nodes.run("deploy", DEMO_BUNDLE)
    _, fleet = island(nodes)
    with cut_off(nodes):
        if has_lapsed:
            wait_for_leases_to_end(nodes)
        assert answer(fleet, images[:1]) == "1"
        nodes.run("undeploy", "fashion", "--force")
        assert answer(fleet, images[:1]) == "unavailable"
        nodes.run("deploy", DEMO_BUNDLE)
    wait_until(lambda: answer(fleet, images[:1]) == "1", "the store to have the last word")


def test_frontends_pass_a_rollback_on_when_no_command_waits(nodes, images):
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    _, fleet = island(nodes)
    nodes.run("rollout", "start", "2", "--canary=1", "--manual")
    with cut_off(nodes):
        wait_for_leases_to_end(nodes)
        nodes.server().ready()
        nodes.frontend()
        assert answer(fleet, images[:1]) == "2"
        nodes.run("rollout", "rollback", "--detach")
        wait_until(lambda: answer(fleet, images[:1]) == "unavailable", "a refusal")


@pytest.mark.parametrize("is_told", [False, True])
def test_a_rollout_does_not_take_servers_that_are_cut_off_out_of_service(nodes, images, is_told):
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    _, fleet = island(nodes)
    nodes.server().ready()
    with cut_off(nodes):
        wait_for_leases_to_end(nodes, servers=1)
        if is_told:
            nodes.run("rollout", "start", "2", "--load-timeout-s=10", "--detach")
            # This tells the server of the new version, which it still cannot load.
            nodes.run("configure", "fashion", "--default-deadline-ms=0")
        stopped = nodes.run("rollout", "start", "2", "--load-timeout-s=10", check=False)
        assert stopped.returncode and "had loaded it" in stopped.stderr
        assert answer(fleet, images[:1]) == "1"
    nodes.run("rollout", "start", "2", "--hold-s=0")


def test_a_rollback_withdraws_its_version_though_no_server_hears_of_it(nodes, images):
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    _, distant = island(nodes)
    near = nodes.frontend()
    nodes.run("rollout", "start", "2", "--hold-s=0")
    with cut_off(nodes):
        nodes.run("rollout", "rollback")
        assert {answer(it, images[:1]) for it in [near, distant]} == {"unavailable"}
    wait_until(lambda: answer(near, images[:1]) == "1", "the version before")


@pytest.mark.parametrize("order", [["undeploy", "fashion", "--force"], ["rollout", "rollback"]])
def test_no_withdrawal_is_confirmed_while_nodes_that_nobody_reaches_could_answer(nodes, order):
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    server, fleet = island(nodes)
    nodes.run("rollout", "start", "2", "--canary=1", "--manual")
    with frozen(server.pid, *fleet.pids("frontends")):
        wait_for_leases_to_end(nodes)
        doubt = nodes.run(*order, check=False)
        assert doubt.returncode and not doubt.stdout and "may go on answering" in doubt.stderr
        assert not any(model["rollout"] for model in models(nodes))
    # The dead are no cause for doubt.
    server.kill()
    server.wait()
    nodes.run(*order)


def test_a_recall_does_not_take_out_a_version_that_the_servers_own_store_calls_for(nodes, images):
    """A copy of the store stands for another fleet, whose server once had this address."""
    nodes.run("deploy", DEMO_BUNDLE)
    (server := nodes.server()).ready()
    fleet = nodes.frontend()
    other = nodes.folder / "other"
    shutil.copytree(nodes.folder / "store", other, ignore=shutil.ignore_patterns(".*"))
    undeploy = nodes.start("undeploy", "fashion", "--force", f"--store={other}").process
    while undeploy.poll() is None:
        assert answer(fleet, images[:1]) == "1"
    assert "letting go" not in server.log.read_text()


def test_the_doubt_about_machines_that_have_died_names_a_way_out(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    server, fleet = island(nodes)
    with frozen(server.pid, *fleet.pids("frontends")):
        wait_for_leases_to_end(nodes)
        doubt = nodes.run("undeploy", "fashion", "--force", check=False)
        [flag] = re.findall("again with `(.*)`", doubt.stderr)
        nodes.run("undeploy", "fashion", "--force", flag)
        nodes.run("undeploy", "fashion", "--force")


def test_an_operator_can_forget_the_absent_and_they_count_again_if_they_come_back(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    server, fleet = island(nodes)

    with frozen(server.pid, *fleet.pids("frontends")):
        wait_for_leases_to_end(nodes)
        nodes.run("undeploy", "fashion", "--force", "--forget-absent")
        assert len(records(nodes)) == 0
    wait_until(lambda: len(records(nodes)) == 2, "the records to be back")
    # One that dies on this machine needs nobody's word.
    (dead := nodes.start("server", f"--listen={own_host()}:7000")).ready()
    wait_until(lambda: len(records(nodes)) == 3, "its record")
    dead.process.kill()
    wait_until(lambda: "servers 1," in nodes.run("status").stdout, "its lease to end")
    nodes.run("undeploy", "fashion", "--force")
    assert len(records(nodes)) == 2


def test_a_server_that_answers_and_heeds_no_recall_is_not_forgotten(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    _, fleet = island(nodes)
    with cut_off(nodes):
        wait_for_leases_to_end(nodes)
        # The next order makes another key, as it does once the admin token has been replaced.
        (nodes.folder / "store/lasting/recalls").unlink()
        undeploy = nodes.run("undeploy", "fashion", "--force", "--forget-absent", check=False)
        assert answer(fleet, images[:1]) == "1"
        assert undeploy.returncode and "is not down" in undeploy.stderr
        assert len(records(nodes)) == 2


def test_thousands_of_dead_nodes_leave_no_doubt_for_want_of_descriptors(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    island(nodes)
    for key in records(nodes):
        record = json.loads(key.read_text())
        for name in (f"n{number}" for number in range(1500)):
            dead = record["node"] | {"name": name, "process": name, "address": "127.0.0.1:1"}
            copy = key.with_name(f"{dead['kind']}-[process]{name}")
            copy.write_text("\n" + json.dumps(record | {"node": dead}))
    limited = ["-c", 'ulimit -n 1024 && exec "$0" undeploy fashion --force', TAILCUT]
    nodes.run(*limited, program="sh")
    assert len(records(nodes)) == 2


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="to a majority the store is only down"
)
def test_nodes_that_nobody_reaches_do_not_serve_what_was_undeployed(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    server, fleet = island(nodes)
    with cut_off(nodes):
        with frozen(server.pid, *fleet.pids("frontends")):
            nodes.run("undeploy", "fashion", "--force", check=False)
        for _ in range(50):
            assert answer(fleet, images[:1]) != "1"
            time.sleep(0.1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing is left that names them")
def test_nodes_that_are_cut_off_from_a_store_that_is_wiped_are_not_forgotten(nodes, images):
    """A folder that was wiped looks like a new one. For etcd, see `test_forgotten_nodes.py`."""
    nodes.run("deploy", DEMO_BUNDLE)
    _, fleet = island(nodes)
    with cut_off(nodes):
        shutil.rmtree(nodes.folder / "store")
        nodes.run("deploy", DEMO_BUNDLE)
        undeploy = nodes.run("undeploy", "fashion", "--force", check=False)
        assert undeploy.returncode or answer(fleet, images[:1]) != "1"


def test_nodes_that_are_cut_off_for_over_a_day_are_not_forgotten(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    server, fleet = island(nodes)
    with frozen(server.pid, *fleet.pids("frontends")):
        then = time.time() - 25 * 3600
        for key in [*nodes.folder.glob("store/reports/*"), *nodes.folder.glob("store/members/*")]:
            os.utime(key, (then, then))
        assert nodes.run("undeploy", "fashion", "--force", check=False).returncode


def test_a_node_whose_address_another_has_taken_is_not_missed(nodes):
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    nodes.server().ready()
    address = f"{own_host()}:8000"
    [dead] = nodes.frontend(address, flags=["--name=dead"]).pids("frontends")
    os.kill(dead, signal.SIGKILL)
    wait_for_leases_to_end(nodes, servers=1)
    nodes.frontend(address, flags=["--name=heir"])
    assert "warning" not in nodes.run("undeploy", "fashion/2").stderr


def test_a_move_does_not_strand_a_quiet_frontend_that_is_cut_off(nodes, images):
    nodes.run("configure", "fashion", "--before-deploy", "--place-on=old")
    nodes.run("deploy", DEMO_BUNDLE)
    for label in ["old", "new"]:
        nodes.server(f"--label={label}").ready()
    fleet, _ = distant_frontend(nodes), nodes.frontend()
    with cut_off(nodes):
        nodes.run("configure", "fashion", "--place-on=new")
        for quiet_s in [40, 90]:
            time.sleep(quiet_s)
            assert answer(fleet, images[:1]) == "1"


def test_a_recall_from_elsewhere_takes_nothing_out_while_the_store_is_down(nodes, images):
    """The stranger has all but the key. A whole copy would be the store itself."""
    nodes.run("deploy", DEMO_BUNDLE)
    _, fleet = island(nodes)
    other = nodes.folder / "other"
    shutil.copytree(nodes.folder / "store", other, ignore=shutil.ignore_patterns(".*", "recalls"))
    with cut_off(nodes):
        nodes.run("undeploy", "fashion", "--force", f"--store={other}", check=False)
        assert answer(fleet, images[:1]) == "1"


MEMBERS_RECALL = ["undeploy", "fashion", "--force", "--store=tailcut", "--cluster-tls=frontend"]


def copy_the_store_as_a_member(fleet):
    """It puts all that it can read into a store of its own."""
    read = json.loads(fleet.etcdctl("frontend", "get", "--prefix", "/tailcut/", "-wjson").stdout)
    for pair in read["kvs"]:
        key = fleet.folder / b64decode(pair["key"]).decode().lstrip("/")
        key.parent.mkdir(parents=True, exist_ok=True)
        key.write_bytes(b"\n" + b64decode(pair["value"]))


def test_a_member_recalls_nothing_though_the_admin_token_is_short(tmp_path, images):
    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        fleet.shell(
            "echo short | etcdctl --cacert=ca.crt --cert=root/tls.crt --key=root/tls.key "
            "user passwd tailcut-admin --interactive=false"
        )
        order = [TAILCUT, "deploy", DEMO_BUNDLE, "--cluster-tls=operator"]
        refused = fleet.run(*order, TAILCUT_ADMIN_TOKEN="short")
        assert refused.returncode and "under 24 characters" in refused.stderr
        copy_the_store_as_a_member(fleet)
        with frozen(fleet.etcd.pid):
            fleet.run(TAILCUT, *MEMBERS_RECALL)
            fleet.infer("http", images[:1], fleet.tokens["photos"])


def test_only_the_admin_token_recalls_a_version_in_a_secured_fleet(tmp_path, images):
    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        copy_the_store_as_a_member(fleet)
        with frozen(fleet.etcd.pid):
            done = fleet.run(TAILCUT, *MEMBERS_RECALL)
            fleet.infer("http", images[:1], fleet.tokens["photos"])
            assert "may go on answering" in done.stderr

        # Now etcd is back, but not for the nodes.
        for user in ["tailcut-server", "tailcut-frontend"]:
            wait_until(
                lambda it=user: not fleet.etcdctl("root", "user", "delete", it).returncode, "etcd"
            )
        fleet.etcd.kill()
        fleet.etcd.wait()
        fleet.start_etcd()
        fleet.admin("undeploy", "fashion", "--force")
        with pytest.raises(InferenceServerException, match="unavailable"):
            fleet.infer("http", images[:1], fleet.tokens["photos"])


def test_a_server_heeds_a_recall_from_a_store_that_was_restored(nodes, images):
    store, backup = nodes.folder / "store", nodes.folder / "backup"
    nodes.run("deploy", DEMO_BUNDLE)
    _, fleet = island(nodes)
    shutil.copytree(store, backup, ignore=shutil.ignore_patterns(".*"))
    for ms in range(10_000, 10_005):
        nodes.run("configure", "fashion", f"--default-deadline-ms={ms}")
    with cut_off(nodes):
        shutil.rmtree(store)
        backup.rename(store)
        nodes.run("undeploy", "fashion", "--force")
        assert answer(fleet, images[:1]) == "unavailable"
