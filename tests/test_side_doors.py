"""Connections that prove nothing are bounded, and lock nobody out."""

import select
import socket
import time
from contextlib import ExitStack, closing, suppress
from http.client import HTTPConnection
from pathlib import Path

from fleets import DEMO_BUNDLE, wait_until
from secured import Secured


def connect(stack: ExitStack, address: str, count: int) -> list[socket.socket]:
    host, port = address.rsplit(":", 1)
    return [stack.enter_context(socket.create_connection((host, int(port)))) for _ in range(count)]


def test_strangers_who_stay_do_not_lock_the_metrics_port(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    metrics = nodes.server().ready()["metrics"]
    strangers = connect(nodes, metrics, 140)
    with closing(HTTPConnection(metrics)) as probe:
        probe.request("GET", "/snapshot")

        def is_answered() -> bool:
            for stranger in strangers:
                with suppress(OSError):
                    stranger.sendall(b"GET /x HTTP/1.1\r\nhost: x\r\n\r\n")
            answers = select.poll()
            answers.register(probe.sock, select.POLLIN)
            return bool(answers.poll(100))

        wait_until(is_answered, "the probe's answer")
        assert probe.getresponse().status == 200


def test_a_server_keeps_only_so_many_unfinished_handshakes(tmp_path):
    with ExitStack() as stack:
        server = Secured(tmp_path, stack).servers[0]
        descriptors = Path(f"/proc/{server['process'].pid}/fd")
        before = len(list(descriptors.iterdir()))
        # A few at a time, since those that overflow the port's queue are held up for a second.
        for _ in range(70):
            connect(stack, server["address"], 10)
            time.sleep(0.01)
            assert len(list(descriptors.iterdir())) < before + 600
