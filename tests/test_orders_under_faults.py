"""What becomes of an order, and of its command, if etcd or the bundle store fails just then."""

import subprocess

import pytest

from fleets import DEMO_BUNDLE, SECOND, copy_of, wait_until
from test_commands import models
from test_ledger_homes import ledger_of, stored
from test_lost_orders import keep_disk, killed, on_empty_etcd, put_disk_back, without_bundle_store
from test_restores import restart
from test_stores import bucket  # noqa: F401
from test_upgrade import previous  # noqa: F401
from test_withdrawals import answer

# While the file that HANGS_IF names is there, no call on a folder `bundles` returns.
HANGING_MOUNT = r"""
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <stdlib.h>
    #include <string.h>
    #include <unistd.h>

    static void hang_on(const char *path) {
        if (path && strstr(path, "/bundles") && !access(getenv("HANGS_IF"), F_OK))
            for (write(2, "hanging\n", 8);;) pause();
    }
    #define NEXT(name) ((typeof(name) *)dlsym(RTLD_NEXT, #name))

    char *realpath(const char *path, char *resolved) {
        return hang_on(path), NEXT(realpath)(path, resolved);
    }
    int open64(const char *path, int flags, int mode) {
        return hang_on(path), NEXT(open64)(path, flags, mode);
    }
    int statx(int dir, const char *path, int flags, unsigned mask, void *found) {
        return hang_on(path), NEXT(statx)(dir, path, flags, mask, found);
    }
"""


def test_a_bundle_folder_that_hangs_holds_up_no_rollback(nodes, images):
    shim, hangs = nodes.folder / "hangs.so", nodes.folder / "hangs"
    compiler = ["cc", "-w", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"]
    subprocess.run(compiler, input=HANGING_MOUNT, text=True, check=True)
    nodes.environment |= {"LD_PRELOAD": str(shim), "HANGS_IF": str(hangs)}
    stored(nodes, DEMO_BUNDLE, SECOND)
    (server := nodes.server()).ready()
    fleet = nodes.frontend()
    nodes.run("rollout", "start", "2", "--manual", "--canary=1")
    hangs.touch()
    restart(nodes.etcd)
    server.wait_for_log("hanging")
    assert "not yet durable" in nodes.run("rollout", "rollback").stderr
    assert answer(fleet, images[:1]) == "1"
    assert "servers 1," in nodes.run("status").stdout


def test_a_record_that_has_outgrown_etcds_requests_can_still_be_rolled_back(nodes, monkeypatch):
    bundles = [copy_of(SECOND, nodes.folder / str(it), version=str(it)) for it in range(12)]
    stored(nodes, *bundles)
    nodes.server().ready()
    nodes.run("rollout", "start", "11", "--manual")
    record = nodes.etcd.control("get", "/tailcut/models/fashion").stdout
    monkeypatch.setenv("ETCD_MAX_REQUEST_BYTES", str(2 * len(record)))
    restart(nodes.etcd)
    assert "too large" in nodes.run("rollout", "canary", "0.5", check=False).stderr
    assert "rolled back 11 -> 0" in nodes.run("rollout", "rollback").stdout
    nodes.run("undeploy", "fashion/11")


def test_an_upgraded_server_records_a_rollback_that_release_0_5_gave(nodes, previous):  # noqa: F811
    stored(nodes, DEMO_BUNDLE, SECOND)
    (server := nodes.server()).ready()
    nodes.run("rollout", "start", "2", "--manual")
    keep_disk(nodes)
    nodes.run("rollout", "rollback", program=previous)
    wait_until(lambda: "an operator asked" in ledger_of(nodes).read_text(), "it to be recorded")
    with killed(server.process.pid):
        put_disk_back(nodes)
    nodes.run("sync")
    assert "an operator asked" in str(models(nodes))


def test_an_order_that_another_replaces_on_an_s3_without_conditions_is_recorded_again(
    nodes,
    bucket,  # noqa: F811
):
    on_empty_etcd(nodes)
    place = "--bundle-store=s3://bucket/tailcut"
    shoes = copy_of(SECOND, nodes.folder / "shoes", model="shoes")
    for bundle in [DEMO_BUNDLE, shoes]:
        nodes.run("deploy", bundle, place)
    put = bucket.do_PUT

    def put_late(request):
        if "If-Match" in request.headers:
            bucket.do_PUT = put
            nodes.run("configure", "shoes", "--most-rebuilt=0")
        put(request)

    bucket.do_PUT = put_late
    nodes.run("deploy", SECOND)
    nodes.etcd.lose_data()
    nodes.run("sync", place)
    assert bucket.do_PUT is put and "at most 0 of" in nodes.run("status").stdout


@pytest.mark.parametrize("loss", ["old disk", "wipe"])
def test_a_rollouts_command_does_not_report_a_state_that_has_lost_its_order(nodes, loss):
    stored(nodes, DEMO_BUNDLE, SECOND)
    nodes.server().ready()
    nodes.run("rollout", "start", "2", "--hold-s=0")
    keep_disk(nodes)
    nodes.run("rollout", "rollback")
    command = nodes.start("rollout", "start", "2", "--hold-s=3600")
    command.wait_for_log("canary at")
    # Nobody can put the order back until the command has seen etcd without it.
    with without_bundle_store(nodes):
        put_disk_back(nodes) if loss == "old disk" else nodes.etcd.lose_data()
        wait_until(lambda: "lost orders" in command.log.read_text(), "it to see the loss")
    wait_until(lambda: any(it["rollout"] for it in models(nodes)), "the order to be back")
    assert command.process.poll() is None
    nodes.run("rollout", "promote")
    wait_until(lambda: command.process.poll() is not None, "it to end")
    assert not command.process.returncode
