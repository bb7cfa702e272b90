"""A frontend or a proxy with more requests and connections than it can deal with at once.

How much is answered meanwhile is for `benchmarks/overload.py`.
"""

import json
import re
import resource
from contextlib import ExitStack
from pathlib import Path

import pytest

from clients import INFER, connect, json_request, post_head, read_response, request
from fleets import frozen, wait_until
from proxies import counter, running_proxy

CONNECTIONS = 3000


def memory_kb(pid: int) -> int:
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


@pytest.mark.parametrize("through_proxy", [False, True], ids=["frontend", "proxy"])
def test_a_crowd_gets_a_response_each_and_costs_little_memory(
    start_fleet, images, oracle, through_proxy
):
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    fleet = start_fleet(policy="plain", deadline_ms=60)
    body = json.dumps(json_request(images[:1])).encode()
    with ExitStack() as stack:
        door, [pid] = fleet, fleet.pids("frontends")
        if through_proxy:
            door = stack.enter_context(running_proxy([fleet.http]))
            pid = door.process.pid
            # Until it has learnt the deadline, it would keep the whole crowd waiting.
            wait_until(lambda: counter(door.http, "tailcut_proxy_frontends_ready"), "a link")
        before = memory_kb(pid)
        crowd = [stack.enter_context(connect(door.http)) for _ in range(CONNECTIONS)]
        with frozen(pid):
            for connection in crowd:
                connection.sendall(post_head(len(body)) + body)
        for connection in crowd:
            status, response = read_response(connection)
            if status == 200:
                oracle.check_exact(images[:1], response["outputs"][0]["data"])
            else:
                assert response["reason"] in ("overloaded", "deadline", "unavailable")
        assert memory_kb(pid) - before < 10 * CONNECTIONS
        assert request(door, INFER, json_request(images[:1], {"timeout": 30_000_000}))[0] == 200


def test_a_body_that_was_left_unread_is_never_taken_for_a_request(start_fleet, tmp_path):
    (tokens := tmp_path / "tokens").write_text(f"ann {'a' * 16}\n")
    fleet = start_fleet(tokens=tokens)
    inner = b"GET /v2/health/live HTTP/1.1\r\nHost: tailcut\r\n\r\n"
    with connect(fleet.http) as connection:
        connection.sendall(post_head(len(inner)))
        assert read_response(connection)[0] == 401
        connection.sendall(inner)
        assert connection.recv(100) == b""
