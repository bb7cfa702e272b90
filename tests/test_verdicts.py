"""A server that has been outvoted stays out, wherever it comes back."""

from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE, wait_until
from relays import Meddler


def start_wrong(nodes):
    meddler = nodes.enter_context(Meddler(by=99))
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
