"""A slow or long link between a proxy and its frontend costs no request that has time for it."""

import gzip
import json
import os
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

from clients import INFER, connect, json_request, request
from fleets import DEMO_BUNDLE, frozen, wait_until
from proxies import Relay, running_proxy
from test_true_refusals import grpc_error


@contextmanager
def link_to(address: str, hold):
    """A relay, which calls `hold` with each connection's count of bytes before it sends them on."""

    def pump(source, sink, hold=lambda _: None):
        count = 0
        with suppress(OSError), source:
            while data := source.recv(1 << 16):
                hold(count := count + len(data))
                sink.sendall(data)

    def accept():
        with suppress(OSError):
            while near := listener.accept()[0]:
                far = connect(address)
                for ends in (near, far, hold), (far, near):
                    threading.Thread(target=pump, args=ends, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=accept, daemon=True).start()
        yield f"127.0.0.1:{listener.getsockname()[1]}"
        listener.shutdown(socket.SHUT_RDWR)


def hasty_frontend(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server(lanes=2).ready()
    return nodes.frontend(deadline_ms=10, flags=["--max-buffered-mb=400"])


def test_health_and_metadata_pass_a_link_that_is_longer_than_the_deadline(nodes):
    with (
        link_to(hasty_frontend(nodes).http, lambda _: time.sleep(0.03)) as link,
        running_proxy([link]) as proxy,
    ):
        for path in "/v2/health/ready", "/v2/models/fashion":
            wait_until(lambda path=path: request(proxy, path, method="GET")[0] == 200, path)


def test_compressed_requests_wait_for_as_long_as_the_timeout_at_their_end_allows(nodes, images):
    inputs = json_request(images[:1])["inputs"]
    text = json.dumps({"inputs": inputs, "parameters": {"timeout": 50_000_000}})
    body = gzip.compress(text.replace(" ", " " * 2000).encode())
    frontend = hasty_frontend(nodes)
    with (
        running_proxy([frontend.http], "--max-buffered-mb=400") as proxy,
        ThreadPoolExecutor(32) as pool,
    ):
        wait_until(lambda: grpc_error(proxy.grpc) is None, "the frontend")
        for door in frontend, proxy:
            headers = {"content-encoding": "gzip"}
            sent = [pool.submit(request, door, INFER, body, headers) for _ in range(32)]
            assert [it.result()[0] for it in sent] == [200] * 32


def test_a_grpc_client_may_list_several_addresses_or_name_a_unix_socket(fleet, nodes, tmp_path):
    assert grpc_error(f"ipv4:{fleet.grpc},{fleet.grpc}") is None
    target = f"unix:{tmp_path}/s"
    nodes.start(
        "proxy", f"--frontends={fleet.http}", "--http=127.0.0.1:0", f"--grpc={target}"
    ).ready()
    assert grpc_error(target) is None


def test_a_frontend_that_stops_says_so_though_it_has_a_call_to_finish(start_fleet, images):
    fleet = start_fleet(policy="plain", drain_ms=0)
    with Relay(fleet.http) as relay, frozen(*fleet.pids("servers")):
        relay.call(images[:1], timeout=30_000_000)
        relay.call(images[:1], path="/nowhere")
        relay.response()
        os.kill(*fleet.pids("frontends"), signal.SIGTERM)
        is_not_ready, responds = b"\0\0", b"\2"
        while not (head := relay.frame()[0]).startswith(is_not_ready):
            assert not head.startswith(responds)
