"""This release beside earlier ones, and servers that nobody can talk to."""

import json
import os
import socket
import subprocess
import sys
from contextlib import suppress
from http.client import HTTPException
from pathlib import PosixPath

import pytest

from fleets import DEMO_BUNDLE, ROOT, TAILCUT, Fleet, copy_of, wait_until
from needs import lacking
from relays import Meddler
from test_disputes import OnRecheck
from test_models import is_ready
from wrong_servers import (
    ask,
    ask_until,
    ask_until_it_serves,
    checks,
    fences,
    kill,
    start,
    start_sound,
    wait_for_links,
)


class Release(PosixPath):
    """An earlier release's program. A test that runs it is told if it has not been built."""

    def __fspath__(self) -> str:
        return str(built(self))


def built(program):
    if not os.path.exists(str(program)):
        lacking("previous", f"{program.name} is not built; run `make previous`")
    return program


RELEASE_0_6 = Release(ROOT / ".venv/bin/tailcut-0.6")
# Release 0.5.0.
PREVIOUS = Release(ROOT / ".venv/bin/tailcut-previous")
RELEASE_0_4 = Release(ROOT / ".venv/bin/tailcut-0.4")
# Release 0.3.0.
OLDEST = Release(ROOT / ".venv/bin/tailcut-oldest")
# The releases that may run beside this one.
NEIGHBOURS = {"0.6.0": RELEASE_0_6, "0.5.0": PREVIOUS}


@pytest.fixture
def previous():
    return built(PREVIOUS)


@pytest.fixture
def oldest():
    return built(OLDEST)


@pytest.fixture(params=NEIGHBOURS.values(), ids=NEIGHBOURS)
def neighbour(request):
    return built(request.param)


@pytest.fixture(
    params=[RELEASE_0_6, PREVIOUS, RELEASE_0_4, OLDEST], ids=["0.6", "0.5", "0.4", "0.3"]
)
def earlier(request):
    return built(request.param)


@pytest.mark.parametrize("release", NEIGHBOURS)
def test_a_rolling_upgrade_and_the_way_back_miss_nothing(release):
    """`parm` sends parity whatever the deadline, and never sends a lost job again."""
    flags = ["--releases", "old", "new", "old", "--rollouts", "--policy=parm"]
    flags += [
        "--deadline-ms=20000",
        "--qps=100",
        "--pause-s=0.3",
        "--old",
        built(NEIGHBOURS[release]),
    ]
    command = [sys.executable, ROOT / "benchmarks/upgrade.py", *flags]
    printed = subprocess.check_output(command, env=os.environ | {"PYTHONPATH": ROOT / "harness"})
    up, down = map(json.loads, printed.splitlines())
    for roll in [up, down]:
        assert roll["missed"] == 0 < roll["exact"]
        assert list(roll["releases"].values()) == [6, 6] and release in roll["releases"]


def old_frontend(nodes, program) -> Fleet:
    flags = ["--http=127.0.0.1:0", "--grpc=127.0.0.1:0", "--policy=plain", "--deadline-ms=20000"]
    node = nodes.start("frontend", *flags, program=program)
    return Fleet(nodes.folder, {"frontends": [node.ready() | {"pid": node.process.pid}]})


def has_left(server) -> bool:
    return "out of service" in server.log.read_text()


@pytest.mark.parametrize("is_upgraded", [True, False])
def test_a_dispute_costs_no_server_of_the_previous_release(nodes, neighbour, is_upgraded):
    """The first server to be upgraded is alone in its numeric class."""
    nodes.run("deploy", DEMO_BUNDLE)
    wrong = start(nodes, "bad", Meddler(by=99), program=TAILCUT if is_upgraded else neighbour)
    old = start_sound(nodes, 4, program=neighbour)
    frontend = nodes.frontend()
    ask_until(lambda: fences(nodes) == {"bad": "fenced"} and has_left(wrong), "a fence", frontend)
    assert all(set(ask_until_it_serves(server, frontend)) == {"right"} for server in old)
    assert not any(map(has_left, old))
    kill(frontend)
    assert set(ask(old_frontend(nodes, neighbour), times=5)) == {"right"}


def test_the_first_server_to_be_upgraded_agrees_with_the_others(nodes, neighbour):
    nodes.run("deploy", DEMO_BUNDLE)
    servers = [start(nodes, "new"), start(nodes, "old", program=neighbour)]
    frontend = nodes.frontend()
    seen = ask_until(lambda: checks(frontend, "agreed") >= 50, "spot checks", frontend)
    assert set(seen) == {"right"} and checks(frontend, "differed") == 0
    assert not any(map(has_left, servers))


def test_a_mended_server_of_the_previous_release_needs_no_accuser(nodes, neighbour):
    def stop_and_mend():
        kill(first)
        meddler.by = 0

    nodes.run("deploy", DEMO_BUNDLE)
    mended = start(nodes, "odd", meddler := OnRecheck(stop_and_mend), program=neighbour)
    start_sound(nodes, 3, program=neighbour), start_sound(nodes, 1)
    first, second = nodes.frontend(), nodes.frontend()
    wait_for_links(first, 5)
    with suppress(OSError, HTTPException):
        ask_until(meddler.has_acted.is_set, "a recheck", first)
    assert set(ask_until_it_serves(mended, second)) == {"right"} and not fences(nodes)


def test_the_previous_release_can_lift_a_fence(nodes, neighbour):
    nodes.run("deploy", DEMO_BUNDLE)
    mended, _ = start(nodes, "bad", meddler := Meddler(by=99)), start_sound(nodes, 4)
    ask_until(lambda: fences(nodes), "a fence", frontend := nodes.frontend())
    meddler.by = 0
    nodes.run("unfence", "bad", program=neighbour)
    assert set(ask_until_it_serves(mended, frontend)) == {"right"} and not fences(nodes)


def test_status_names_the_release_of_each_node(nodes, previous):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server("--name=fresh").ready()
    nodes.start("server", "--listen=127.0.0.1:0", "--name=stale", program=previous).ready()

    status = nodes.run("status").stdout
    assert "release 0.5.0 on stale" in status and "on fresh" in status
    listed = [line.split() for line in nodes.run("status", "--nodes").stdout.splitlines()]
    assert {line[1]: line[-1] == "0.5.0" for line in listed} == {"fresh": False, "stale": True}


def test_a_node_of_release_0_4_is_told_to_upgrade_a_release_at_a_time(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    start_sound(nodes, 1, program=built(RELEASE_0_4))
    frontend = nodes.start("frontend", "--http=127.0.0.1:0", "--grpc=127.0.0.1:0")
    frontend.wait_for_log("one release at a time")


def test_a_server_that_no_frontend_reaches_is_not_ready(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    first = nodes.server().ready()
    wait_until(lambda: is_ready(first["metrics"]), "a server that has no frontend to wait for")
    nodes.frontend()
    with socket.socket() as nowhere:
        nowhere.bind(("127.0.0.1", 0))
        wrong = f"--advertise=127.0.0.1:{nowhere.getsockname()[1]}"
        lost, found = nodes.server("--name=lost", wrong).ready(), nodes.server().ready()
        wait_until(lambda: is_ready(found["metrics"]), "a server that is reached")
        assert not is_ready(lost["metrics"])
        wait_until(lambda: "has reached them: lost;" in nodes.run("status").stdout, "a warning")
        assert not is_ready(lost["metrics"])


def test_settings_survive_an_earlier_release_and_it_reads_what_we_wrote(nodes, neighbour, tmp_path):
    def old(*arguments) -> str:
        return subprocess.check_output([neighbour, *arguments], env=nodes.environment, text=True)

    first = ROOT / ".venv/previous/demo/bundles/1"
    old("deploy", first)
    for version in "23":
        nodes.run("deploy", copy_of(first, tmp_path / version, version=version))
    nodes.run("deploy", copy_of(first, tmp_path / "shoes", model="shoes"))
    nodes.server("--label=here").ready()
    ports = ["--http=127.0.0.1:0", "--grpc=127.0.0.1:0"]
    nodes.start("frontend", *ports, "--name=stale", program=neighbour).ready()

    settings = ["--default-deadline-ms=90", "--place-on=here"]
    nodes.run("configure", "fashion", *settings)
    nodes.run("undeploy", "shoes", "--force")
    # Only the old frontend is there to carry this out.
    nodes.run("rollout", "start", "2", "--hold-s=1", "--detach")
    wait_until(lambda: "rolled out 1 -> 2" in old("status"), "the rollout")
    nodes.run("undeploy", "fashion/1")
    assert "rolled out 2 -> 3" in old("rollout", "start", "3", "--hold-s=0")
    for status in [old("status"), nodes.run("status").stdout]:
        assert "default deadline 90 ms; placed on here" in status and "shoes" not in status
