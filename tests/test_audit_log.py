"""The audit log keeps a line for each reconstruction, though its frontend ends in a rotation."""

import json
import os
import shutil
import signal

import pytest

from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE, PATIENCE_S, Fleet, frozen, wait_until
from nodes import ANY_PORT


@pytest.mark.parametrize("ending", [signal.SIGKILL, signal.SIGTERM])
@pytest.mark.parametrize("restarts_first", [False, True])
@pytest.mark.parametrize("may_write_beside", [True, False])
def test_a_frontend_may_end_between_the_steps_of_copytruncate(
    nodes, tmp_path, images, ending, restarts_first, may_write_beside
):
    log, copy = tmp_path / "audit.jsonl", tmp_path / "audit.jsonl.1"
    if not may_write_beside:
        # Unlike permissions, this stops root too.
        (tmp_path / ".audit.jsonl.recent").touch()
    nodes.run("deploy", DEMO_BUNDLE)
    servers = [nodes.server(f"--rack={rack}", lanes=2) for rack in range(5)]
    assert all(server.ready() for server in servers)

    def start():
        ports = [f"--http={ANY_PORT}", f"--grpc={ANY_PORT}", "--drain-ms=0"]
        node = nodes.start("frontend", "--policy=parm", f"--audit-log={log}", *ports)
        return node.process, Fleet(nodes.folder, {"frontends": [node.ready()]})

    def rebuilt() -> str | None:
        body = json_request(images[:4], {"timeout": 1_000_000})
        return request(fleet, INFER, body)[1].get("parameters", {}).get("group")

    def groups_in(path) -> list[str]:
        return [json.loads(line)["group"] for line in path.read_text().splitlines()]

    process, fleet = start()
    with frozen(servers[0].process.pid):
        copied = wait_until(rebuilt, "a reconstruction")
        shutil.copy(log, copy)
        between = wait_until(rebuilt, "another")
    process.send_signal(ending)
    process.wait(PATIENCE_S)
    if restarts_first:
        start()
    os.truncate(log, 0)
    if not restarts_first:
        start()

    wait_until(lambda: between in groups_in(log), "the line to be written again")
    both = groups_in(log) + groups_in(copy)
    assert (both.count(copied), both.count(between)) == (1, 1)
