"""A fleet that uses the store as a large one does: in cells, and with compact reports.

`benchmarks/large_fleet.py` has the real size. Here the frontends are told that one node is many.
"""

import json

import pytest

from clients import INFER, json_request, request
from etcd import Etcd
from fleets import DEMO_BUNDLE, SECOND, Fleet, wait_until
from monitoring import get
from test_upgrade import previous  # noqa: F401


@pytest.fixture
def etcd(nodes):
    with Etcd(nodes.folder) as etcd:
        nodes.environment |= {
            "TAILCUT_STORE": etcd.address,
            "TAILCUT_BUNDLE_STORE": str(nodes.folder / "bundles"),
            "TAILCUT_SPLIT_ABOVE": "1",
        }
        nodes.run("deploy", DEMO_BUNDLE)
        yield etcd


def keys(etcd, start: str) -> list[str]:
    return etcd.control(
        "get", "--prefix", "--keys-only", f"/tailcut/reports/{start}"
    ).stdout.split()


def is_compact(etcd) -> bool:
    stored = etcd.control("get", "--prefix", "/tailcut/reports/").stdout
    return '"memories":{"fashion"' not in "".join(it for it in stored.split("\n") if '"kind"' in it)


def start_frontend(nodes, name: str, **options):
    ports = ["--http=127.0.0.1:0", "--grpc=127.0.0.1:0", "--policy=plain", "--deadline-ms=20000"]
    return nodes.start("frontend", f"--name={name}", *ports, **options)


def servers_of(frontend) -> set[str]:
    servers = json.loads(get(frontend.ready()["metrics"], "/snapshot"))["servers"]
    return {server["name"] for server in servers}


@pytest.fixture
def frontends(nodes, etcd):
    """Beside three servers, once all go by the layout."""
    servers = [nodes.server(f"--name=s{index}") for index in range(3)]
    frontends = [start_frontend(nodes, name) for name in "abc"]
    for node in servers + frontends:
        node.ready()
    wait_until(lambda: keys(etcd, "frontend-[cell]1of2-server-") and is_compact(etcd), "the layout")
    return frontends


def version_at(nodes, frontend, images) -> str:
    fleet = Fleet(nodes.folder, {"frontends": [frontend.ready()]})
    status, answer = request(fleet, INFER, json_request(images[:1]))
    assert status == 200, answer
    return answer["model_version"]


def test_rollouts_and_status_go_by_compact_reports(nodes, etcd, frontends, images):
    nodes.run("deploy", SECOND)
    for order, version in [(["start", "2", "--hold-s=1"], "2"), (["rollback"], "1")]:
        nodes.run("rollout", *order)
        assert {version_at(nodes, it, images) for it in frontends} == {version}

    def is_whole() -> bool:
        status = json.loads(nodes.run("status", "--json").stdout)
        loaded = [len(node["loaded"]) for node in status["nodes"]]
        return loaded == [1] * 6 and status["models"][0]["loaded_on"] == {"1": 3}

    wait_until(is_whole, "every node to be shown with its version")
    for kind in ["server", "frontend"]:
        etcd.control("del", "--prefix", f"/tailcut/reports/{kind}-[shared]")
    wait_until(is_whole, "the shared parts to be written again")
    assert is_compact(etcd)


def test_another_frontend_deals_out_the_servers_when_the_first_dies(nodes, etcd, frontends):
    frontends[0].process.kill()
    nodes.server("--name=new").ready()
    wait_until(lambda: all("new" in servers_of(it) for it in frontends[1:]), "the new server")
    assert keys(etcd, "frontend-[cell]0of2-server-new")


def test_a_fleet_in_cells_serves_as_it_goes_back_a_release(nodes, etcd, images, previous):  # noqa: F811
    def start(name, **options):
        if name in "abc":
            return start_frontend(nodes, name, **options)
        return nodes.start("server", f"--name={name}", "--listen=127.0.0.1:0", **options)

    def all_have(server):
        return all(server in servers_of(fleet[it]) for it in "abc")

    fleet = {name: start(name) for name in ["a", "s0", "s1", "s2", "b", "c"]}
    wait_until(lambda: keys(etcd, "frontend-[cell]1of2-server-") and is_compact(etcd), "the layout")
    wait_until(lambda: all(map(all_have, ["s0", "s1", "s2"])), "the servers")
    for name, node in list(fleet.items()):
        node.process.terminate()
        node.process.wait()
        fleet[name] = start(heir := name.replace("s", "old"), program=previous)
        if heir != name:
            wait_until(lambda it=heir: all_have(it), "the new server")
        assert {version_at(nodes, fleet[it], images) for it in "abc"} == {"1"}


def test_the_cells_come_back_after_a_wipe(nodes, etcd, frontends, images):
    etcd.lose_data()
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server("--name=new").ready()
    wait_until(lambda: all("new" in servers_of(it) for it in frontends), "the new server")
    assert {version_at(nodes, it, images) for it in frontends} == {"1"}
