"""Nodes that a withdrawal could miss: still loading, on another machine, or of an older release."""

import json
import os
import signal
import time
from contextlib import contextmanager

import pytest

from etcd import own_host
from fleets import DEMO_BUNDLE, frozen, wait_until
from test_commands import OLD_BUNDLE
from test_cut_off import wait_for_leases_to_end
from test_dead_nodes import ANOTHER_MACHINE, CONFIGURE, UNDEPLOY, rewrite_traces, traces
from test_upgrade import previous  # noqa: F401
from test_withdrawals import answer, cut_off, distant_frontend


@contextmanager
def slow_fetches(nodes):
    """Nodes with an empty cache keep trying until this ends."""
    (nodes.folder / "bundles").rename(nodes.folder / "away")
    yield
    (nodes.folder / "away").rename(nodes.folder / "bundles")


def deploy(nodes) -> list[str]:
    """Returns the flags of a node that has to fetch the bundle, and that `cut_off` cuts off."""
    nodes.run("deploy", DEMO_BUNDLE, f"--bundle-store={nodes.folder}/bundles")
    return [f"--store={nodes.folder}/link", f"--cache={nodes.folder}/empty"]


@pytest.mark.parametrize("has_loaded", [False, True])
def test_a_server_that_is_cut_off_while_it_loads_lets_go(nodes, images, has_loaded):
    flags, listen = deploy(nodes), f"--listen={own_host()}:7000"
    (server := nodes.start("server", listen)).ready()
    (nodes.folder / "far").symlink_to("store")
    fleet = nodes.frontend(flags=[f"--store={nodes.folder}/far"])
    (nodes.folder / "far").unlink()
    (nodes.folder / "far").touch()
    server.process.terminate()
    server.process.wait()

    (nodes.folder / "link").symlink_to("store")
    with slow_fetches(nodes):
        (server := nodes.start("server", listen, *flags)).wait_for_log("cannot load")
        (nodes.folder / "link").unlink()
        (nodes.folder / "link").touch()
        wait_for_leases_to_end(nodes)
        if not has_loaded:
            nodes.run(*UNDEPLOY)
    if has_loaded:
        wait_until(lambda: answer(fleet, images[:1]) == "1", "the load to end")
        nodes.run(*UNDEPLOY)
    assert "letting go" in server.log.read_text()
    assert answer(fleet, images[:1]) == "unavailable"


def test_a_frontend_that_is_cut_off_while_it_loads_is_missed(nodes):
    flags = deploy(nodes)
    (server := nodes.server()).ready()
    (nodes.folder / "link").symlink_to("store")
    with slow_fetches(nodes):
        frontend = nodes.start("frontend", "--http=127.0.0.1:0", "--grpc=127.0.0.1:0", *flags)
        frontend.wait_for_log("cannot load")
        with cut_off(nodes), frozen(server.process.pid):
            wait_for_leases_to_end(nodes)
            assert "may go on answering" in nodes.run(*UNDEPLOY, check=False).stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it does not say what it is loading")
def test_a_loading_server_that_heeds_no_recall_is_not_trusted(nodes):
    flags = deploy(nodes)
    distant_frontend(nodes)
    with slow_fetches(nodes):
        nodes.server(*flags).wait_for_log("cannot load")
        with cut_off(nodes):
            # The next order makes another key, as it does once the admin token has been replaced.
            (nodes.folder / "store/lasting/recalls").unlink()
            assert nodes.run(*UNDEPLOY, check=False).returncode


def test_a_node_that_says_goodbye_while_it_loads_is_not_missed(nodes):
    flags = deploy(nodes)
    (nodes.folder / "link").symlink_to("store")
    with slow_fetches(nodes):
        (server := nodes.server(*flags)).wait_for_log("cannot load")
        server.process.terminate()
        server.process.wait()
    rewrite_traces(nodes, ANOTHER_MACHINE)
    assert "warning" not in nodes.run(*UNDEPLOY).stderr


def test_a_namesake_that_never_joins_does_not_erase_a_trace(nodes):
    _, empty_cache = deploy(nodes)
    (server := nodes.server()).ready()
    (nodes.folder / "link").symlink_to("store")
    nodes.frontend(flags=["--name=far", f"--store={nodes.folder}/link"])
    with cut_off(nodes), slow_fetches(nodes), frozen(server.process.pid):
        ports = ["--http=127.0.0.1:0", "--grpc=127.0.0.1:0"]
        twin = nodes.start("frontend", "--name=far", *ports, empty_cache)
        twin.wait_for_log("cannot load")
        twin.process.kill()
        wait_for_leases_to_end(nodes)
        assert "may go on answering" in nodes.run(*UNDEPLOY, check=False).stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a name has only one trace")
def test_a_frontend_that_loads_under_the_name_of_one_that_crashed_is_missed_too(nodes):
    flags = deploy(nodes)
    (server := nodes.server()).ready()
    os.kill(nodes.frontend(flags=["--name=far"]).pids("frontends")[0], signal.SIGKILL)
    (nodes.folder / "link").symlink_to("store")
    with slow_fetches(nodes):
        ports = ["--http=127.0.0.1:0", "--grpc=127.0.0.1:0"]
        nodes.start("frontend", "--name=far", *ports, *flags).wait_for_log("cannot load")
        with cut_off(nodes), frozen(server.process.pid):
            wait_for_leases_to_end(nodes)
            assert "may go on answering" in nodes.run(*UNDEPLOY, check=False).stderr


def test_no_setting_is_confirmed_while_a_loading_frontend_lacks_it(nodes):
    flags = deploy(nodes)
    (nodes.folder / "link").symlink_to("store")
    with slow_fetches(nodes):
        frontend = nodes.start("frontend", "--http=127.0.0.1:0", "--grpc=127.0.0.1:0", *flags)
        frontend.wait_for_log("cannot load")
        with cut_off(nodes):
            assert "may go on answering" in nodes.run(*CONFIGURE, check=False).stderr
        wait_until(lambda: "frontends 1" in nodes.run("status").stdout, "it to be back")
        nodes.run(*CONFIGURE)


def test_a_loopback_address_on_another_machine_has_no_heir_here(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    (server := nodes.server()).ready()
    distant_frontend(nodes)
    with cut_off(nodes):
        wait_for_leases_to_end(nodes, servers=1)
        [key] = [it for it in traces(nodes) if it.name.startswith("frontend")]
        lease, text = key.read_text().split("\n", 1)
        (trace := json.loads(text))["process"] |= ANOTHER_MACHINE
        trace["last_seen"]["address"] = nodes.frontend().http
        key.write_text(f"{lease}\n{json.dumps(trace)}")
        with frozen(server.process.pid):
            assert "may go on answering" in nodes.run(*UNDEPLOY, check=False).stderr


@contextmanager
def forgotten_frontend(nodes, release):
    """Like one of an older release, it has no trace. Its server is of that `release`."""
    nodes.run("deploy", OLD_BUNDLE)
    nodes.start("server", "--listen=127.0.0.1:0", program=release).ready()
    fleet = distant_frontend(nodes)
    with cut_off(nodes):
        wait_for_leases_to_end(nodes, servers=1)
        for key in traces(nodes):
            key.unlink()
        yield fleet


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_a_frontend_tells_of_an_older_server_that_may_be_cut_off_with_it(
    nodes,
    previous,  # noqa: F811
    is_upgraded,
):
    nodes.run("deploy", OLD_BUNDLE)
    nodes.server().ready()
    distant_frontend(nodes)
    flags = ["--listen=127.0.0.1:0", f"--store={nodes.folder}/link"]
    (older := nodes.start("server", *flags, program=previous)).ready()

    def is_told():
        return any('"has_older_servers":true' in it.read_text() for it in traces(nodes))

    wait_until(is_told, "the frontend to tell of it")
    if is_upgraded:
        older.process.terminate()
        wait_until(lambda: not is_told(), "the frontend to forget it")
    with cut_off(nodes):
        wait_for_leases_to_end(nodes, servers=1)
        undeploy = nodes.run(*UNDEPLOY, check=False)
        assert (undeploy.returncode == 0) == is_upgraded
        assert is_upgraded or "with servers of an older release" in undeploy.stderr
        nodes.run(*UNDEPLOY, "--forget-absent")


def test_an_older_server_gives_away_a_frontend_that_left_no_trace(nodes, previous, images):  # noqa: F811
    with forgotten_frontend(nodes, previous) as fleet:
        undeploy = nodes.start(*UNDEPLOY)
        while undeploy.process.poll() is None:
            answer(fleet, images[:1])
            time.sleep(0.05)
        assert undeploy.process.returncode and "still gets answers" in undeploy.log.read_text()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows that it is there")
def test_an_older_server_gives_away_a_quiet_one_too(nodes, previous, images):  # noqa: F811
    with forgotten_frontend(nodes, previous) as fleet:
        assert nodes.run(*UNDEPLOY, check=False).returncode or answer(fleet, images[:1]) != "1"
