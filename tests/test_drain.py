"""What a frontend owes, after SIGTERM, to clients that never ask whether it is ready.

The bench's clients leave a frontend as soon as it drains, so a rolling restart cannot show this.
"""

import json
import os
import signal
import time
from contextlib import ExitStack, closing
from http.client import HTTPConnection

from clients import INFER, Triton, json_request, request
from fleets import PATIENCE_S, frozen, wait_until

CLIENTS = 10


def drain(fleet) -> int:
    """Returns the frontend's pid once it has begun to drain."""
    [pid] = fleet.pids("frontends")
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: request(fleet, "/v2/health/ready", method="GET")[0] == 503, "the drain")
    return pid


def clients(stack: ExitStack, fleet, body: str) -> list[HTTPConnection]:
    """Half of them hold an idle keep-alive connection, and half have yet to connect."""
    made = [HTTPConnection(fleet.http, timeout=PATIENCE_S) for _ in range(2 * CLIENTS)]
    for client in made:
        stack.enter_context(closing(client))
    for client in made[:CLIENTS]:
        client.request("POST", INFER, body)
        client.getresponse().read()
        assert client.sock, "the connection was not kept alive"
    return made


def check_last_answer(client: HTTPConnection, batch, oracle):
    response = client.getresponse()
    assert (response.status, response.headers["connection"]) == (200, "close")
    oracle.check_exact(batch, json.loads(response.read())["outputs"][0]["data"])


def test_queries_sent_during_the_drain_are_answered(start_fleet, images, oracle):
    fleet, batch = start_fleet(policy="plain", drain_ms=600_000), images[:1]
    body = json.dumps(json_request(batch))
    with ExitStack() as stack, Triton(fleet, "grpc") as triton:
        waiting = clients(stack, fleet, body)
        triton.infer(batch)
        pid = drain(fleet)
        stack.callback(os.kill, pid, signal.SIGKILL)
        for client in waiting:
            time.sleep(0.1)
            client.request("POST", INFER, body)
            check_last_answer(client, batch, oracle)
            oracle.check_exact(batch, triton.infer(batch).scores)


def test_queries_still_unread_when_the_drain_ends_are_answered(start_fleet, images, oracle):
    drain_s = 5
    fleet, batch = start_fleet(policy="plain", drain_ms=1000 * drain_s), images[:1]
    body = json.dumps(json_request(batch))
    with ExitStack() as stack:
        waiting = clients(stack, fleet, body)
        with frozen(drain(fleet)):
            time.sleep(0.2)
            for client in waiting:
                client.request("POST", INFER, body)
            time.sleep(drain_s)
        for client in waiting:
            check_last_answer(client, batch, oracle)
