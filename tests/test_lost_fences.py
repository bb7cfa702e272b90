"""etcd loses a fence, or its lifting, while no node is there to remember it."""

from fleets import DEMO_BUNDLE, wait_until
from relays import Meddler
from test_lost_orders import keep_disk, on_empty_etcd, put_disk_back
from wrong_servers import ask, ask_until, fences, kill, runs, start, start_sound, stop


def fence_a_machine_and_stop(nodes):
    on_empty_etcd(nodes)
    nodes.run("deploy", DEMO_BUNDLE, f"--bundle-store={nodes.folder}/bundles")
    servers = [start(nodes, "bad", Meddler(by=99)), *start_sound(nodes, 2)]
    ask_until(lambda: fences(nodes), "a fence", frontend := nodes.frontend())

    def is_copied() -> bool:
        return any("suspension" in it.read_text() for it in nodes.folder.glob("bundles/fences.*"))

    wait_until(is_copied, "the fence's copy")
    kill(frontend)
    stop(*servers)


def test_a_fence_outlasts_a_wipe_and_every_node(nodes):
    fence_a_machine_and_stop(nodes)
    nodes.etcd.lose_data()
    nodes.run("sync", f"--bundle-store={nodes.folder}/bundles")
    assert list(fences(nodes)) == ["bad"]

    # A frontend that starts does not need that command.
    assert nodes.etcd.control("del", "--prefix", "/tailcut/suspects/fences").stdout.strip() == "1"
    wrong, _ = start(nodes, "bad", Meddler(by=99)), start_sound(nodes, 1)
    assert set(ask(nodes.frontend(), times=3)) == {"right"} and runs(wrong) == 0
    assert list(fences(nodes)) == ["bad"]


def test_an_old_disk_brings_back_no_fence_that_was_lifted(nodes):
    fence_a_machine_and_stop(nodes)
    keep_disk(nodes)
    nodes.run("unfence", "bad")
    put_disk_back(nodes)
    assert list(fences(nodes)) == ["bad"]
    nodes.run("sync")
    assert not fences(nodes)
