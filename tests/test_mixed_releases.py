"""The store, and withdrawals, while this release runs beside an earlier one."""

import json
from itertools import product

import pytest

from etcd import Etcd
from fleets import DEMO_BUNDLE, SECOND, TAILCUT, Fleet, copy_of, frozen, wait_until
from test_commands import models
from test_cut_off import wait_for_leases_to_end
from test_dead_nodes import UNDEPLOY
from test_lost_stores import classifier
from test_upgrade import earlier, neighbour  # noqa: F401
from test_withdrawals import answer, cut_off

MIXED = [it for it in product(["old", "new"], repeat=3) if len(set(it)) == 2]


@pytest.fixture
def releases(earlier):  # noqa: F811
    return {"old": earlier, "new": TAILCUT}


def start_pair(nodes, server, frontend, servers_store="link"):
    (nodes.folder / "link").symlink_to("store")
    flags = ["--listen=127.0.0.1:0", f"--store={nodes.folder}/{servers_store}"]
    (server := nodes.start("server", *flags, program=server)).ready()
    flags = ["--http=127.0.0.1:0", "--grpc=127.0.0.1:0", f"--store={nodes.folder}/link"]
    frontend = nodes.start("frontend", "--deadline-ms=20000", *flags, program=frontend)
    return server.process, Fleet(nodes.folder, {"frontends": [frontend.ready()]})


@pytest.mark.parametrize("on_etcd", [False, True])
def test_a_store_that_an_earlier_release_wrote_opens_whole(nodes, releases, images, on_etcd):
    if on_etcd:
        address, bundles = nodes.enter_context(Etcd(nodes.folder)).address, nodes.folder / "bundles"
        nodes.environment |= {"TAILCUT_STORE": address, "TAILCUT_BUNDLE_STORE": str(bundles)}

    def bundle(model, version="1", source=DEMO_BUNDLE):
        folder = nodes.folder / (model + version + source.name)
        return copy_of(source, folder, model=model, version=version)

    settings = ["--default-deadline-ms=19000", "--default-min-confidence=0.7", "--most-rebuilt=0"]
    for order in [
        ["configure", "fashion", "--before-deploy", "--place-on=gpu", *settings],
        *(["deploy", bundle(model)] for model in ["gone", "shoes", "fashion", "bags"]),
        *(["deploy", bundle("fashion", version)] for version in "23"),
        ["undeploy", "gone", "--force"],
        ["undeploy", "fashion/3"],
        ["rollout", "start", "2", "--model=fashion", "--canary=1", "--manual", "--detach"],
    ]:
        nodes.run(*order, program=releases["old"])

    def as_it_reads():
        return json.loads(nodes.run("status", "--json", program=releases["old"]).stdout)["models"]

    for ours, theirs in zip(models(nodes), as_it_reads(), strict=True):
        # This count was never stored, and nothing here is doubtful any more.
        assert theirs["trial"].pop("doubtful", 0) == 0
        assert {field: ours[field] for field in theirs} == theirs
    for name in [("gone", "1"), ("fashion", "3")]:
        assert "never reused" in nodes.run("deploy", bundle(*name, SECOND), check=False).stderr
    nodes.server("--label=gpu", lanes=2).ready()
    assert classifier(fleet := nodes.frontend()) == "shoes"
    wait_until(lambda: answer(fleet, images[:1]) == "2", "the canary")
    nodes.run("rollout", "promote", "--model=fashion")
    assert [it["settings"] for it in as_it_reads()] == [it["settings"] for it in models(nodes)]
    assert "at most 0 of" in nodes.run("configure", "fashion", program=releases["old"]).stdout


@pytest.mark.parametrize(("command", "server", "frontend"), MIXED)
def test_a_withdrawal_holds_for_nodes_that_are_cut_off(
    nodes,
    neighbour,  # noqa: F811
    images,
    command,
    server,
    frontend,
):
    releases = {"old": neighbour, "new": TAILCUT}
    nodes.run("deploy", DEMO_BUNDLE, program=releases[command])
    process, fleet = start_pair(nodes, releases[server], releases[frontend])
    with cut_off(nodes):
        wait_for_leases_to_end(nodes)
        assert answer(fleet, images[:1]) == "1"
        with frozen(process.pid):
            doubt = nodes.run(*UNDEPLOY, program=releases[command], check=False)
            assert doubt.returncode and "may go on answering" in doubt.stderr
        nodes.run(*UNDEPLOY, program=releases[command])
        assert answer(fleet, images[:1]) == "unavailable"
