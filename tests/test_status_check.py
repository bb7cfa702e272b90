"""`status --check` fails while a model's queries are refused, or no order can be given."""

import shutil

from etcd import Etcd
from fleets import DEMO_BUNDLE, SECOND, TAILCUT, copy_of, digest_of, frozen, wait_until
from test_damaged_stores import flip_after
from test_disputes import two_that_differ


def complaint(nodes) -> str:
    return nodes.run("status", "--check", check=False).stderr


def test_a_frontend_that_cannot_load_a_model_fails_it(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    nodes.frontend(flags=[f"--cache={(cache := nodes.folder / 'own')}", "--name=full"])
    wait_until(lambda: not complaint(nodes), "a sound fleet")
    shutil.rmtree(cache)
    cache.touch()
    nodes.run("deploy", copy_of(SECOND, nodes.folder / "shoes", model="shoes"))
    wait_until(lambda: "`shoes` is not loaded on full" in complaint(nodes), "the check to fail")


def test_a_canary_with_no_traffic_does_not_stand_in_for_the_serving_version(nodes):
    for bundle in [DEMO_BUNDLE, SECOND, copy_of(SECOND, nodes.folder / "bags", model="bags")]:
        nodes.run("deploy", bundle)
    (server := nodes.server()).ready()
    nodes.frontend()
    nodes.run("rollout", "start", "2", "--model=fashion", "--manual", "--canary=0")
    (nodes.folder / "store/bundles" / digest_of(DEMO_BUNDLE) / "model.onnx").unlink()
    server.process.terminate()
    server.process.wait()
    nodes.server(f"--cache={nodes.folder}/empty").ready()
    assert "can serve version 1" in complaint(nodes)


def test_a_full_etcd_fails_it(nodes, monkeypatch):
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(2**21))
    with Etcd(nodes.folder) as etcd:
        nodes.environment["TAILCUT_STORE"] = etcd.address
        nodes.run("deploy", DEMO_BUNDLE, f"--bundle-store={nodes.folder}/bundles")
        nodes.server().ready()
        nodes.frontend()
        wait_until(lambda: not complaint(nodes), "a sound fleet")
        ballast = {"input": "x" * 500_000, "check": False}
        wait_until(lambda: etcd.control("put", "/ballast", **ballast).returncode, "it to fill")
        done = nodes.run("status", "--check", check=False)
        assert done.returncode and "the store is full" in done.stdout


def test_so_does_a_full_folder(nodes):
    script = """mount -t tmpfs -o size=16m store "$1" && "$0" deploy "$2" --store="$1/store" &&
        ! cat /dev/zero > "$1/ballast" && "$0" status --store="$1/store"
    """
    (disk := nodes.folder / "disk").mkdir()
    command = ["--map-root-user", "--mount", "sh", "-c", script, TAILCUT, disk, DEMO_BUNDLE]
    assert "the store is full" in nodes.run(*command, program="unshare").stdout


def test_two_servers_that_differ_fail_it(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    two_that_differ(nodes)
    wait_until(lambda: "differ on version 1" in complaint(nodes), "the check to fail")


def test_a_damaged_value_fails_it_and_a_stray_file_does_not(nodes):
    for bundle in [DEMO_BUNDLE, copy_of(SECOND, nodes.folder / "bags", model="bags")]:
        nodes.run("deploy", bundle)
    nodes.server().ready()
    frontend = nodes.frontend()
    record = nodes.folder / "store/models/bags"
    shutil.copy(record, record.with_suffix(".bak"))
    wait_until(lambda: not complaint(nodes), "a sound fleet")
    sound = flip_after(record, b'"current":"')
    assert "the store is damaged" in complaint(nodes)
    record.write_bytes(sound)
    with frozen(*frontend.pids("frontends")):
        (nodes.folder / "store/suspects/fences").write_text("\n{")
        assert "the store is damaged" in complaint(nodes)
