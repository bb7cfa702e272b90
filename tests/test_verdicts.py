"""A server that has been outvoted stays out, wherever it comes back, until it is right."""

import json
import os
import signal
import time

from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE, wait_until
from monitoring import metric
from relays import Meddler

# An outvoted server offers nothing for a minute.
PAUSE_S = 60


def start_wrong(nodes, meddler=None):
    meddler = nodes.enter_context(meddler or Meddler(by=99))
    server = nodes.server(f"--advertise={meddler.address}")
    meddler.server = server.ready()["address"]
    return server


def is_right(frontend, batch) -> bool:
    status, body = request(frontend, INFER, batch)
    assert status == 200
    return max(body["outputs"][0]["data"]) < 50


def test_a_verdict_follows_a_wrong_server_to_another_address(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    wrong = start_wrong(nodes)
    assert all(server.ready() for server in [nodes.server(), nodes.server()])
    fleet, batch = nodes.frontend(), json_request(images[:100])
    wait_until(
        lambda: is_right(fleet, batch) and "out of service" in wrong.log.read_text(), "a verdict"
    )
    wrong.process.terminate()
    wrong.process.wait()

    # No query is sent meanwhile, so no spot check can find it.
    start_wrong(nodes).wait_for_log("two other servers agree")
    assert all(is_right(fleet, batch) for _ in range(5))


def test_a_mended_server_serves_again_though_its_accuser_has_gone(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    meddler = Meddler(by=99)
    wrong = start_wrong(nodes, meddler)
    assert all(server.ready() for server in [nodes.server(), nodes.server()])
    accuser, batch = nodes.frontend(), json_request(images[:100])
    wait_until(
        lambda: is_right(accuser, batch) and "out of service" in wrong.log.read_text(), "a verdict"
    )
    os.kill(accuser.pids("frontends")[0], signal.SIGTERM)
    meddler.by = 0

    def warnings() -> str:
        return " ".join(json.loads(nodes.run("status", "--json").stdout)["warnings"])

    def runs() -> float:
        return metric(wrong.ready()["metrics"], "tailcut_server_inferences_total")

    time.sleep(PAUSE_S)
    wrong.wait_for_log("restart such servers with `--tolerance`")
    wait_until(lambda: "it was outvoted" in warnings(), "a warning")

    fleet = nodes.frontend()
    wait_until(lambda: is_right(fleet, batch) and "out of service" not in warnings(), "an appeal")
    # Trials take 100 jobs, and spot checks one in 1,000.
    enough = runs() + 500
    wait_until(lambda: is_right(fleet, batch) and runs() > enough, "queries")

    # It has kept the input. No query is sent meanwhile, so no spot check can find it.
    meddler.by = 99
    assert nodes.server().ready()
    wait_until(lambda: "out of service" in warnings(), "a rehearing")
