"""Undeploying a model refuses new queries at once, and lets those under way finish."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from fleets import wait_until
from monitoring import metric
from test_withdrawals import answer
from variants import SLOW, constant, ending_in


def busy_fleet(nodes, pool, images):
    """It has accepted about six seconds of work."""
    slower = [constant("size", [1400, 1400]), *SLOW[1:]]
    nodes.run("deploy", ending_in(nodes.folder / "fashion.onnx", slower, ["scores"]))
    metrics = nodes.server(lanes=1).ready()["metrics"]
    fleet = nodes.frontend(policy="auto", deadline_ms=55_000)
    began = time.monotonic()
    # Queries wait at the frontend only once the model has been timed.
    assert {answer(fleet, it[None]) for it in images[:80]} == {"1"}
    rows = min(1 + int(60 / (time.monotonic() - began)), 24)
    batches = [images[80 + rows * it :][:rows] for it in range(8)]
    before = metric(metrics, "tailcut_server_inferences_total")
    replies = pool.map(lambda batch: answer(fleet, batch), batches)
    wait_until(lambda: metric(metrics, "tailcut_server_inferences_total") > before + 8, "the work")
    return fleet, replies


def test_queries_under_way_finish(nodes, images):
    with ThreadPoolExecutor(8) as pool:
        fleet, replies = busy_fleet(nodes, pool, images)
        nodes.run("undeploy", "fashion", "--force")
        assert (set(replies), answer(fleet, images[:1])) == ({"1"}, "unavailable")


def test_a_deploy_reopens_a_model_whose_undeploy_was_interrupted(nodes, images):
    with ThreadPoolExecutor(8) as pool:
        fleet, replies = busy_fleet(nodes, pool, images)
        undeploy = nodes.start("undeploy", "fashion", "--force").process
        record = nodes.folder / "store/models/fashion"
        wait_until(lambda: json.loads(record.read_text()).get("closing"), "it to close")
        undeploy.kill()
        wait_until(lambda: answer(fleet, images[:1]) == "unavailable", "a refusal")
        assert set(replies) == {"1"}
    assert "is being undeployed" in nodes.run("status", "--check", check=False).stderr
    nodes.run("deploy", nodes.folder / "fashion.onnx")
    wait_until(lambda: answer(fleet, images[:1]) == "1", "it to serve again")
