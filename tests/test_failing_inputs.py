"""What a fleet remembers of inputs that break the model, and how far they get."""

import json
import time

from clients import json_request, request
from fleets import Fleet, copy_of, wait_until
from linear_bundle import random_pixels
from nodes import ANY_PORT
from odd_models import INFER, Failing, Hanging, odd_pixels
from relays import Meddler
from test_upgrade import RELEASE_0_6
from wrong_servers import start, wait_for_links

FAILURES = 61


class Listener(Meddler):
    """Notes the failed inputs that frontends tell its server of."""

    def __init__(self):
        super().__init__(by=0)
        self.told = []

    def to_server(self, frame):
        if frame[0] == FAILURES:
            self.told += [frame[at : at + 16] for at in range(1, len(frame), 17)]
        return frame


def test_a_failure_reaches_later_frontends_through_servers_and_never_the_store(nodes):
    nodes.run("deploy", Failing().write(nodes.folder / "bundle"))
    start(nodes, "one", listener := Listener())
    first = nodes.frontend()
    assert request(first, INFER, json_request(odd_pixels()))[1]["reason"] == "model_failed"
    wait_until(lambda: listener.told, "word of it")
    assert not list(nodes.folder.glob("store/suspects/frontend-*"))

    # A frontend passes on all that it hears.
    nodes.frontend()
    wait_until(lambda: len(listener.told) == 2, "the second frontend to hear of it")
    assert len(set(listener.told)) == 1


def listed_failures(nodes) -> list:
    lists = (it.read_text() for it in nodes.folder.glob("store/suspects/frontend-*"))
    return [it["failed"] for text in lists for it in json.loads(text.split("\n", 1)[1])]


def frontend_of_0_6(nodes) -> Fleet:
    flags = [f"--http={ANY_PORT}", f"--grpc={ANY_PORT}", "--deadline-ms=20000"]
    node = nodes.start("frontend", "--policy=plain", *flags, program=RELEASE_0_6)
    return Fleet(nodes.folder, {"frontends": [node.ready()]})


def test_a_failure_is_listed_for_a_frontend_of_0_6_as_that_would_list_it(nodes):
    nodes.run("deploy", Failing().write(nodes.folder / "bundle"))
    start(nodes, "one")
    old, new = frontend_of_0_6(nodes), nodes.frontend()
    assert request(new, INFER, json_request(odd_pixels()))[1]["reason"] == "model_failed"
    [ours] = wait_until(lambda: listed_failures(nodes), "the new frontend's list")
    assert request(old, INFER, json_request(odd_pixels()))[1]["reason"] == "model_failed"
    wait_until(lambda: listed_failures(nodes) == [ours, ours], "the old one's")


def test_a_failure_at_a_frontend_of_0_6_is_heard_and_passed_on(nodes):
    nodes.run("deploy", Failing().write(nodes.folder / "bundle"))
    start(nodes, "one", listener := Listener())
    old, _ = frontend_of_0_6(nodes), nodes.frontend()
    assert request(old, INFER, json_request(odd_pixels()))[1]["reason"] == "model_failed"
    wait_until(lambda: listener.told, "word of it")


def test_a_mirror_takes_an_input_that_hangs_to_no_more_servers(nodes):
    nodes.run("deploy", bundle := Hanging().write(nodes.folder / "bundle"))
    nodes.run("deploy", copy_of(bundle, nodes.folder / "next", version="2"))
    servers = [nodes.server(f"--rack=r{i}", "--inference-timeout-ms=1500") for i in range(8)]
    assert all(server.ready() for server in servers)
    wait_for_links(fleet := nodes.frontend(policy="plain"), 8)
    nodes.run("rollout", "start", "2", "--mirror=1")

    def is_mirrored() -> bool:
        request(fleet, INFER, json_request(random_pixels(32)))
        return "agree on" in nodes.run("status").stdout

    def hangs() -> int:
        return sum(server.log.read_text().count("was stopped at") for server in servers)

    wait_until(is_mirrored, "the mirror")
    assert request(fleet, INFER, json_request(odd_pixels(), {"timeout": 1_000_000}))[0] != 200
    wait_until(hangs, "the hang to be stopped")
    # A second run would have been stopped by then.
    time.sleep(3)
    assert hangs() == 1
