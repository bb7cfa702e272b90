"""A disk or a pipe that has stopped taking a log must cost no query its answer."""

import json
import os
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest

from clients import INFER, Triton, connect, json_request, request
from fleets import DEMO_BUNDLE, PATIENCE_S, TAILCUT, Fleet, frozen, wait_until
from nodes import ANY_PORT


@pytest.fixture
def full_pipe(tmp_path):
    """A named pipe that takes no more, and a function that empties it."""
    path = tmp_path / "pipe"
    os.mkfifo(path)
    with open(os.open(path, os.O_RDWR | os.O_NONBLOCK), "r+b", buffering=0) as pipe:
        while pipe.write(b"\n"):
            pass
        yield path, lambda: (pipe.read() or b"").decode()


def test_a_blocked_audit_log_withholds_only_reconstructions(nodes, full_pipe, images):
    path, read = full_pipe
    nodes.run("deploy", DEMO_BUNDLE)
    servers = [nodes.server(f"--rack={rack}") for rack in range(5)]
    assert all(server.ready() for server in servers)
    ports = [f"--http={ANY_PORT}", f"--grpc={ANY_PORT}"]
    frontend = nodes.start("frontend", "--policy=parm", f"--audit-log={path}", *ports)
    fleet = Fleet(nodes.folder, {"frontends": [frontend.ready()]})

    def ask() -> dict:
        body = json_request(images[:4], {"timeout": 1_000_000, "allow_partial": True})
        return request(fleet, INFER, body)[1].get("parameters", {})

    def is_withheld() -> bool:
        marks = ask()
        assert "group" not in marks
        return "exact" in marks.get("row_kinds", "") and "withheld" in frontend.log.read_text()

    with frozen(servers[0].process.pid):
        wait_until(is_withheld, "a reconstruction to be withheld beside exact answers")
        read()
        group = wait_until(lambda: ask().get("group"), "a reconstruction")
    assert group in [json.loads(line)["group"] for line in read().split()]


def test_a_frontend_starts_before_its_audit_log_has_a_reader(nodes, tmp_path, images):
    os.mkfifo(path := tmp_path / "pipe")
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    nodes.environment["TAILCUT_AUDIT_LOG"] = str(path)
    assert request(nodes.frontend(), INFER, json_request(images[:1]))[0] == 200


def test_nodes_answer_and_stop_while_nothing_reads_their_output(nodes, full_pipe, images, oracle):
    path, read = full_pipe
    nodes.run("deploy", DEMO_BUNDLE)
    with ExitStack() as stack:
        held = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(2)]
        listen, http = (f"127.0.0.1:{port.getsockname()[1]}" for port in held)

    def start(*arguments) -> subprocess.Popen:
        with path.open("w") as pipe:
            node = subprocess.Popen(
                [TAILCUT, *arguments], env=nodes.environment, stdout=pipe, stderr=pipe
            )
        nodes.enter_context(node)
        nodes.callback(node.kill)
        return node

    server = start("server", f"--listen={listen}")
    frontend = start("frontend", f"--http={http}", f"--grpc={ANY_PORT}", "--deadline-ms=20000")
    fleet = Fleet(nodes.folder, {"frontends": [{"http": http}]})

    def is_ready():
        with suppress(ConnectionError):
            return request(fleet, "/v2/health/ready", method="GET")[0] == 200

    wait_until(is_ready, "the frontend")
    # The thread that serves queries logs each of these.
    for _ in range(3):
        with connect(listen) as stranger:
            stranger.sendall(b"not our protocol")
            with suppress(ConnectionError):
                while stranger.recv(4096):
                    pass
    with Triton(fleet, "http") as triton:
        oracle.check_exact(images[:1], triton.infer(images[:1]).scores)

    frontend.terminate()
    assert frontend.wait(PATIENCE_S) == 0
    wait_until(lambda: "dropped a frontend's connection" in read(), "the server's log to catch up")
    assert server.poll() is None


def test_a_full_disk_under_the_audit_log_costs_no_exact_answer(nodes, tmp_path, images):
    (path := tmp_path / "audit").touch()
    nodes.run("deploy", DEMO_BUNDLE)
    servers = [nodes.server(f"--rack={rack}") for rack in range(5)]
    assert all(server.ready() for server in servers)
    ports = [f"--http={ANY_PORT}", f"--grpc={ANY_PORT}"]
    frontend = nodes.start("frontend", "--policy=parm", f"--audit-log={path}", *ports)
    fleet = Fleet(nodes.folder, {"frontends": [frontend.ready()]})
    # Every write now fails, as on a full disk.
    path.unlink()
    path.mkdir()

    def ask(timeout_s: float) -> dict:
        return request(fleet, INFER, json_request(images[:4], {"timeout": int(timeout_s * 1e6)}))[1]

    def is_known_to_be_full():
        ask(1)
        return "withheld" in frontend.log.read_text()

    with ThreadPoolExecutor(20) as pool:
        with frozen(servers[0].process.pid):
            wait_until(is_known_to_be_full, "a reconstruction to be withheld")
            answers = [pool.submit(ask, PATIENCE_S / 2) for _ in range(20)]
            time.sleep(0.5)
        assert all(it.result().get("parameters", {}).get("kind") == "exact" for it in answers)
    path.rmdir()
    with frozen(servers[0].process.pid):
        wait_until(lambda: ask(1).get("parameters", {}).get("group"), "a reconstruction")


@pytest.mark.parametrize("is_first_read", [False, True])
def test_an_audit_log_follows_a_pipe_that_is_made_anew(nodes, tmp_path, images, is_first_read):
    os.mkfifo(path := tmp_path / "pipe")
    nodes.run("deploy", DEMO_BUNDLE)
    servers = [nodes.server(f"--rack={rack}") for rack in range(5)]
    assert all(server.ready() for server in servers)
    fleet = nodes.frontend(policy="parm", flags=[f"--audit-log={path}"])
    body = json_request(images[:4], {"timeout": 1_000_000})

    with frozen(servers[0].process.pid):
        for is_made_anew in [not is_first_read, True]:
            if is_made_anew:
                path.unlink()
                # No file may take its place meanwhile.
                time.sleep(1)
                os.mkfifo(path)
            with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb", buffering=0) as pipe:
                group = wait_until(
                    lambda: request(fleet, INFER, body)[1].get("parameters", {}).get("group"),
                    "a reconstruction",
                )
                assert group.encode() in pipe.read()
