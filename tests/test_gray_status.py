"""`status` names a server that answers in time, but later than the others."""

import json
from concurrent.futures import ThreadPoolExecutor

from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE, wait_until


def test_status_calls_a_gray_server_slow(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    # With a quarter of the jobs, its times pass for usual ones, so none of them is ever overdue.
    for name, ms in [("a", 100), ("b", 100), ("c", 100), ("gray", 170)]:
        flags = [f"--name={name}", f"--rack={name}", f"--inject-median-ms={ms}"]
        nodes.server(*flags, lanes=2).ready()
    fleet = nodes.frontend(policy="resend")

    def is_named() -> bool:
        with ThreadPoolExecutor(8) as pool:
            replies = pool.map(lambda _: request(fleet, INFER, json_request(images[:1])), range(80))
            assert {status for status, _ in replies} == {200}
        traffic = json.loads(nodes.run("status", "--json").stdout)["traffic"]
        return (traffic["slow_servers"], traffic["lost_servers"]) == (["gray"], [])

    wait_until(is_named, "`status` to name the gray server")
    assert "Check or replace gray: much slower than the rest." in nodes.run("status").stdout
