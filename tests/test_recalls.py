"""Nodes that a withdrawal could miss: still loading, or on another machine."""

import os
import signal
from contextlib import ExitStack, contextmanager

import pytest

from etcd import own_host
from fleets import DEMO_BUNDLE, Fleet, frozen, wait_until
from machines import start_elsewhere
from test_cut_off import wait_for_leases_to_end
from test_dead_nodes import CONFIGURE, UNDEPLOY, island_elsewhere, rewrite_records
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
    deploy(nodes)
    distant_frontend(nodes)
    with slow_fetches(nodes):
        server = start_elsewhere(nodes, "server", "--listen=127.0.0.1:0", "--name=polite")
        server.wait_for_log("cannot load")
        with cut_off(nodes):
            server.process.terminate()
            server.process.wait()
            assert "polite" not in nodes.run(*UNDEPLOY).stderr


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


def test_no_setting_is_confirmed_while_a_loading_frontend_could_answer_without_it(nodes, images):
    flags = deploy(nodes)
    (server := nodes.server()).ready()
    (nodes.folder / "link").symlink_to("store")
    with ExitStack() as fetches:
        fetches.enter_context(slow_fetches(nodes))
        ports = {"http": f"{own_host()}:8000", "grpc": "127.0.0.1:0"}
        frontend = nodes.start("frontend", *(f"--{it}={at}" for it, at in ports.items()), *flags)
        frontend.wait_for_log("cannot load")
        with cut_off(nodes):
            with frozen(server.process.pid):
                doubt = nodes.run(*CONFIGURE, check=False)
            assert server.process.poll() is None
            assert doubt.returncode and "may go on answering" in doubt.stderr
            nodes.run(*CONFIGURE)
            fetches.close()
            frontend.wait_for_log("loaded version 1")
            fleet = Fleet(nodes.folder, {"frontends": [ports]})
            assert answer(fleet, images[:1]) == "unavailable"
    wait_until(lambda: answer(fleet, images[:1]) == "1", "it to be back")


def test_a_loopback_address_on_another_machine_has_no_heir_here(nodes):
    island_elsewhere(nodes)
    with cut_off(nodes):
        wait_for_leases_to_end(nodes)
        rewrite_records(nodes, "node", address=nodes.server().ready()["address"])
        assert "may go on answering" in nodes.run(*UNDEPLOY, check=False).stderr
