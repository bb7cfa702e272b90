"""Trouble in the fleet pauses a canary, which goes only if the trouble stops each time."""

import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from itertools import cycle
from threading import Event

from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE, PATIENCE_S, SECOND, TAILCUT, Fleet, copy_of, wait_until
from monitoring import get, metric
from nodes import ANY_PORT
from secured import Secured
from test_commands import models
from test_secured_rollouts import rollout_of, version_of_answer
from test_trials import failing_on_trousers
from test_upgrade import previous  # noqa: F401

STOPPED = "the trouble stopped with each of"


@contextmanager
def repeating(send):
    """Calls it over and over on another thread."""

    def repeat():
        while not has_ended.is_set():
            send()

    has_ended = Event()
    with ThreadPoolExecutor() as pool:
        sending = pool.submit(repeat)
        try:
            yield
        finally:
            has_ended.set()
        sending.result()


def test_a_pause_and_the_verdict_show_in_the_command_the_status_and_the_metrics(
    nodes, images, tmp_path
):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("deploy", failing_on_trousers(tmp_path / "failing"))
    nodes.server().ready()
    fleet, trousers = nodes.frontend(), json_request(images[:40])
    port = fleet.description["frontends"][0]["metrics"]
    with repeating(lambda: request(fleet, INFER, trousers)):
        start = nodes.start("rollout", "start", "3", "--canary=1")
        wait_until(lambda: metric(port, "tailcut_canary_paused", version="3"), "a pause")
        wait_until(lambda: "paused, to see" in nodes.run("status").stdout, "the status to say so")
        wait_until(start.process.poll, "the command to fail")
    for text in ["paused, to see", "resumed, to see", "3 -> 1: the fleet missed", STOPPED]:
        assert text in start.log.read_text()
    assert STOPPED in nodes.run("status").stdout
    wait_until(lambda: STOPPED in get(port, "/metrics"), "the reason in the metrics")


def test_a_secured_fleet_pauses_a_held_canary_and_rolls_it_back(tmp_path, images):
    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        fleet.admin("deploy", failing_on_trousers(tmp_path / "failing"))
        fleet.admin("rollout", "start", "3", "--canary=1", "--manual")
        with repeating(lambda: version_of_answer(fleet, images[:40])):
            wait_until(lambda: not rollout_of(fleet), "the rollback")
        assert STOPPED in fleet.status()["models"][0]["outcome"]["reason"]


def test_release_0_5_takes_over_a_paused_canary_and_hands_it_back(nodes, images, previous):  # noqa: F811
    def frontend(program):
        flags = [f"--http={ANY_PORT}", f"--grpc={ANY_PORT}", "--deadline-ms=20000"]
        node = nodes.start("frontend", *flags, program=program)
        return node.process, Fleet(nodes.folder, {"frontends": [node.ready()]})

    def version(fleet, **parameters):
        body = json_request(next(rows)[None], parameters)
        return request(fleet, INFER, body)[1].get("model_version")

    def is_paused():
        for _ in range(10):
            version(fleet, timeout=10_000)
        return models(nodes)[0]["rollout"].get("pauses", {}).get("stage") == "draining"

    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle, program=previous)
    flags = [f"--listen={ANY_PORT}", "--lanes=64", "--inject-median-ms=30"]
    nodes.start("server", *flags, program=previous).ready()
    (process, fleet), rows = frontend(TAILCUT), cycle(images)
    nodes.run("rollout", "start", "2", "--canary=1", "--manual", program=previous)
    wait_until(is_paused, "a pause")
    assert version(fleet) == "1"

    process.terminate()
    process.wait()
    process, fleet = frontend(previous)
    [model] = json.loads(nodes.run("status", "--json", program=previous).stdout)["models"]
    assert (model["rollout"]["phase"], version(fleet)) == ("canary", "2")
    nodes.run("rollout", "canary", "0.5", program=previous)

    _, fleet = frontend(TAILCUT)
    wait_until(lambda: version(fleet) == "2", "the canary to resume")
    with repeating(lambda: version(fleet)):
        assert "rolled out 1 -> 2" in nodes.run("rollout", "promote").stdout


def test_a_canary_is_held_if_the_fleet_misses_too_much_to_tell_and_can_be_promoted(
    nodes, images, tmp_path
):
    """Both versions fail on trousers, so no pause speaks against it."""
    failing = failing_on_trousers(tmp_path / "failing")
    for bundle in [failing, copy_of(failing, tmp_path / "4", version="4")]:
        nodes.run("deploy", bundle)
    nodes.server().ready()
    fleet, bodies = nodes.frontend(), [json_request(it) for it in (images[:40], images[:1])]
    assert [request(fleet, INFER, it)[0] == 200 for it in bodies] == [False, True]
    with repeating(lambda: [request(fleet, INFER, it) for it in bodies]):
        start = nodes.start("rollout", "start", "4", "--canary=1", "--hold-s=1")
        # It has a minute to show that it is harmless, and its pauses do not count.
        assert start.process.wait(10 * PATIENCE_S), start.log.read_text()
        assert "version 4 stays a canary" in start.log.read_text()
        assert "as nothing showed it to be harmless" in nodes.run("status").stdout
        assert "rolled out 3 -> 4" in nodes.run("rollout", "promote", "--force").stdout
