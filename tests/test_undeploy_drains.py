"""Undeploying a model refuses new queries at once, and lets those under way finish."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from fleets import wait_until
from monitoring import metric
from test_canaries import slow_model
from test_withdrawals import answer


def busy_fleet(nodes, pool, images):
    """It has accepted about eight seconds of work, in one request."""
    nodes.run("deploy", slow_model(nodes.folder / "fashion.onnx"))
    metrics = nodes.server(lanes=1).ready()["metrics"]
    fleet = nodes.frontend(policy="resend", deadline_ms=55_000)
    began = time.monotonic()
    assert answer(fleet, images[:8]) == "1"
    rows = 6 + int(8 * 8 / (time.monotonic() - began))
    before = metric(metrics, "tailcut_server_inferences_total")
    reply = pool.submit(answer, fleet, images[8 : 8 + rows])
    wait_until(lambda: metric(metrics, "tailcut_server_inferences_total") > before + 2, "the work")
    return fleet, reply


def test_queries_under_way_finish(nodes, images):
    with ThreadPoolExecutor() as pool:
        fleet, reply = busy_fleet(nodes, pool, images)
        nodes.run("undeploy", "fashion", "--force")
        assert (reply.result(), answer(fleet, images[:1])) == ("1", "unavailable")


def test_a_deploy_reopens_a_model_whose_undeploy_was_interrupted(nodes, images):
    with ThreadPoolExecutor() as pool:
        fleet, reply = busy_fleet(nodes, pool, images)
        undeploy = nodes.start("undeploy", "fashion", "--force").process
        record = nodes.folder / "store/models/fashion"
        wait_until(lambda: json.loads(record.read_text()).get("closing"), "it to close")
        undeploy.kill()
        wait_until(lambda: answer(fleet, images[:1]) == "unavailable", "a refusal")
        assert reply.result() == "1"
    assert "is being undeployed" in nodes.run("status", "--check", check=False).stderr
    nodes.run("deploy", nodes.folder / "fashion.onnx")
    wait_until(lambda: answer(fleet, images[:1]) == "1", "it to serve again")
