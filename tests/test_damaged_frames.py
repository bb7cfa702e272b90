"""A bit that flips between a proxy and its frontend, where TCP's checksum has missed it."""

import socket
import threading
from contextlib import suppress
from socketserver import BaseRequestHandler, ThreadingTCPServer

import pytest

from clients import INFER, json_request, request
from fleets import wait_until
from proxies import running_proxy


class Flipper(ThreadingTCPServer):
    """Flips the last bit of `target` the next time that it passes, in either direction."""

    daemon_threads = True

    def __init__(self, frontend: str, link=None, buffer_bytes: int | None = None):
        super().__init__(("127.0.0.1", 0), link or Link)
        self.frontend, self.target, self.buffer_bytes = frontend, None, buffer_bytes
        self.limit(self.socket)
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def limit(self, end: socket.socket):
        if self.buffer_bytes:
            end.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, self.buffer_bytes)

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


class Link(BaseRequestHandler):
    def handle(self):
        host, port = self.server.frontend.split(":")
        with socket.socket() as far:
            self.server.limit(far)
            far.connect((host, int(port)))
            threading.Thread(target=self.pass_on, args=[far, self.request], daemon=True).start()
            self.pass_on(self.request, far)

    def pass_on(self, source: socket.socket, sink: socket.socket):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if (target := self.server.target) and target in data:
                    self.server.target = None
                    data = data.replace(target, target[:-1] + bytes([target[-1] ^ 1]), 1)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("damaged", ["request", "response"])
def test_a_flipped_bit_behind_a_proxy_makes_no_wrong_answer(fleet, images, damaged):
    image = images[:1].copy()
    image[0, 0, 14, 13:15] = 111, 100
    query = json_request(image, {"exact_only": True})
    right = request(fleet, INFER, query)[1]["outputs"]
    with (
        Flipper(fleet.http) as flipper,
        running_proxy([f"127.0.0.1:{flipper.server_address[1]}"]) as proxy,
    ):

        def is_answered():
            code, body = request(proxy, INFER, query)
            assert code != 200 or body["outputs"] == right
            return code == 200

        wait_until(is_answered, "an answer")
        first_score = f'"data":[{right[0]["data"][0]}'[:11]
        flipper.target = b"111, 100" if damaged == "request" else first_score.encode()
        wait_until(lambda: is_answered() and flipper.target is None, "an answer after the flip")
