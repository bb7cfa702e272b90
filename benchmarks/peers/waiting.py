"""Finding ports, and waiting for what listens on them."""

import contextlib
import http.client
import socket
import sys
import time

STARTUP_LIMIT_S = 120


def free_ports(count):
    with contextlib.ExitStack() as stack:
        held = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        return [listener.getsockname()[1] for listener in held]


def is_ready(port, host="127.0.0.1"):
    try:
        with contextlib.closing(http.client.HTTPConnection(host, port, timeout=1)) as client:
            client.request("GET", "/v2/health/ready")
            return client.getresponse().status == 200
    except OSError:
        return False


def wait_for(what, condition, children=()):
    give_up = time.monotonic() + STARTUP_LIMIT_S
    while not condition():
        if time.monotonic() > give_up or any(child.poll() is not None for child in children):
            sys.exit(f"error: {what} did not start")
        time.sleep(0.1)
