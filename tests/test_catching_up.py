"""Running nodes follow the store again, whatever happened to it while they were away."""

import json
import shutil
from contextlib import suppress

import numpy as np
import pytest
from tritonclient.utils import InferenceServerException

from clients import INFER, Triton, json_request, request
from etcd import Etcd
from fleets import DEMO_BUNDLE, SECOND, Oracle, copy_of, frozen, wait_until


@pytest.fixture
def etcd(nodes, tmp_path):
    with Etcd(tmp_path) as etcd:
        bundles = str(tmp_path / "bundles")
        nodes.environment |= {"TAILCUT_STORE": etcd.address, "TAILCUT_BUNDLE_STORE": bundles}
        yield etcd


def forget_orders(nodes):
    """As an operator does who wants to start afresh."""
    for file in nodes.folder.glob("bundles/orders.*"):
        file.unlink()


def wait_for_answers_of(bundle, fleet, images):
    expected = Oracle(bundle).scores(images[:4])

    def is_answered_so():
        with suppress(InferenceServerException), Triton(fleet, "http") as triton:
            return np.allclose(triton.infer(images[:4]).scores, expected, rtol=0, atol=1e-4)

    wait_until(is_answered_so, f"the answers of {bundle}")


def test_a_frontend_that_missed_a_wipe_takes_up_the_new_weights_once_ordered(
    nodes, etcd, images, tmp_path
):
    nodes.run("deploy", SECOND)
    (server := nodes.server()).ready()
    fleet = nodes.frontend()
    etcd.pass_revisions(20)
    nodes.run("deploy", SECOND)
    other_weights = copy_of(DEMO_BUNDLE, tmp_path / "other", version="2")
    with frozen(*fleet.pids("frontends")):
        # Once a node has registered again, `deploy` refuses other weights.
        with frozen(server.process.pid):
            etcd.lose_data()
            forget_orders(nodes)
            nodes.run("deploy", other_weights)
        nodes.run("rollout", "start", "2", "--hold-s=0", "--detach")
        etcd.pass_revisions(60)
    wait_for_answers_of(other_weights, fleet, images)


def test_nodes_that_missed_a_restore_go_back_with_it(nodes, etcd, images):
    nodes.run("deploy", DEMO_BUNDLE)
    server = nodes.server()
    server.ready()
    fleet = nodes.frontend()
    nodes.run("deploy", SECOND)
    etcd.back_up()
    nodes.run("rollout", "start", "2", "--hold-s=0")
    with frozen(server.process.pid, *fleet.pids("frontends")):
        etcd.lose_data()
        nodes.run("sync", "--restored")
        etcd.pass_revisions(60)
    wait_for_answers_of(DEMO_BUNDLE, fleet, images)


def test_a_report_that_came_back_from_a_backup_is_written_again(nodes, etcd):
    """The node's lease came back too, so nothing tells it that what it wrote since is gone."""
    nodes.run("deploy", DEMO_BUNDLE)
    server = nodes.server()
    server.ready()
    key = "/tailcut/reports/server-" + server.ready()["address"]

    def report():
        return etcd.control("get", key, "--print-value-only").stdout

    true = report()
    # Whatever a node does at its first renewal must not be what mends it.
    lease = f"{json.loads(etcd.control('get', key, '-wjson').stdout)['kvs'][0]['lease']:x}"
    times_left = []

    def was_renewed():
        reply = etcd.control("lease", "timetolive", lease, "-wjson").stdout
        times_left.append(json.loads(reply)["ttl"])
        return times_left[-1] > min(times_left)

    wait_until(was_renewed, "a renewal")
    # Under its own address a renewal would mend it. This passes for a namesake's, and is left.
    old = json.dumps(json.loads(true) | {"loaded": [], "address": "127.0.0.1:1"})
    etcd.control("put", key, old, "--ignore-lease")
    times_left.clear()
    wait_until(was_renewed, "another renewal")
    etcd.back_up()
    assert report().strip() == old
    with frozen(server.process.pid):
        etcd.lose_data()
    wait_until(lambda: report() == true, "the true report")


def test_a_folder_that_is_restored_in_place_is_noticed(nodes, images, tmp_path):
    """Writing over a file leaves its folder's time as it was."""
    nodes.run("deploy", DEMO_BUNDLE)
    record = tmp_path / "store/models/fashion"
    backup = record.read_bytes()
    nodes.server().ready()
    fleet = nodes.frontend()
    nodes.run("deploy", SECOND)
    nodes.run("rollout", "start", "2", "--hold-s=0")
    wait_until(lambda: request(fleet, "/v2/models/fashion/versions/1", method="GET")[0] == 404, "1")
    nodes.frontend()
    record.write_bytes(backup)
    wait_for_answers_of(DEMO_BUNDLE, fleet, images)


def test_old_weights_never_stand_in_under_a_name_that_now_means_others(nodes, images, tmp_path):
    nodes.run("deploy", SECOND)
    server = nodes.server()
    server.ready()
    fleet = nodes.frontend()
    other_weights = copy_of(DEMO_BUNDLE, tmp_path / "other", version="2")
    with frozen(server.process.pid, *fleet.pids("frontends")):
        shutil.rmtree(tmp_path / "store")
        nodes.run("deploy", other_weights)
        nodes.run("rollout", "start", "2", "--hold-s=0", "--detach")
        (tmp_path / "store/bundles").rename(tmp_path / "unmounted")
    wait_until(lambda: request(fleet, INFER, json_request(images[:1]))[0] == 503, "a refusal")
    (tmp_path / "unmounted").rename(tmp_path / "store/bundles")
    wait_for_answers_of(other_weights, fleet, images)


def test_status_names_the_nodes_that_differ_from_the_store(nodes, tmp_path):
    def warnings() -> str:
        return " ".join(json.loads(nodes.run("status", "--json").stdout)["warnings"])

    nodes.run("deploy", SECOND)
    server = nodes.server("--name=sleeper")
    server.ready()
    assert "sleeper" not in warnings()
    (tmp_path / "store/models/fashion").unlink()
    assert "`fashion` is not in the store, and still runs on sleeper" in warnings()

    other_weights, elsewhere = copy_of(DEMO_BUNDLE, tmp_path / "other", version="2"), tmp_path / "b"
    nodes.run("deploy", other_weights, f"--store={elsewhere}", f"--bundle-store={elsewhere}")
    with frozen(server.process.pid):
        # This record is at the same epoch as the last, so only its digests tell.
        shutil.copy(elsewhere / "models/fashion", tmp_path / "store/models")
        assert "not caught up with the store: sleeper" in warnings()
    wait_until(lambda: "sleeper" not in warnings(), "the server to catch up")


def test_a_wipe_is_not_taken_for_an_undeploy_or_for_a_change_of_placement(nodes, etcd, images):
    """The two sections' watches find the empty store at different moments."""
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("undeploy", "fashion", "--force")
    nodes.run("configure", "fashion", "--before-deploy", "--place-on=here")
    nodes.run("deploy", DEMO_BUNDLE)
    servers = [nodes.server("--label=here" if index % 2 else "--label=there") for index in range(6)]
    for server in servers:
        server.ready()
    fleet = nodes.frontend()
    etcd.lose_data()

    def reports() -> list:
        return json.loads(nodes.run("status", "--json").stdout)["nodes"]

    wait_until(lambda: len(reports()) == 7, "the nodes to register again")
    nodes.run("deploy", copy_of(SECOND, nodes.folder / "shoes", model="shoes"))
    wait_until(lambda: all("shoes" in it["epochs"] for it in reports()), "them to catch up")
    assert all("fashion" in report["epochs"] for report in reports())
    assert ["of fashion" in server.log.read_text() for server in servers] == [False, True] * 3
    wait_for_answers_of(DEMO_BUNDLE, fleet, images)

    nodes.run("undeploy", "fashion", "--force", "--forget-absent")
    wait_until(lambda: not any("fashion" in it["epochs"] for it in reports()), "them to let go")


def test_a_report_that_a_late_write_has_replaced_is_written_again(nodes, etcd):
    """A member of etcd that wakes may carry out a write that the node has long since repeated."""
    nodes.run("deploy", DEMO_BUNDLE)
    key = "/tailcut/reports/server-" + nodes.server().ready()["address"]

    def loaded():
        return json.loads(nodes.run("status", "--json").stdout)["nodes"][0]["loaded"]

    true = json.loads(etcd.control("get", key, "--print-value-only").stdout)
    etcd.control("put", key, json.dumps(true | {"loaded": []}), "--ignore-lease")
    wait_until(loaded, "the true report")
