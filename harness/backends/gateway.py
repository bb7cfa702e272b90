"""An HTTP gateway in front of one backend, or a balancer in front of several."""

import itertools
import threading
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from . import Backend

HANG_UP = 444
"""As in nginx, this refusal closes the connection with no response."""


class Gateway(ThreadingHTTPServer):
    """It deals out `requests` or `connections`. It refuses statistics with `refusal`, if any."""

    request_queue_size = 128

    def __init__(self, backends: list[Backend], deals="connections", refusal: int | None = None):
        super().__init__(("127.0.0.1", 0), Handler)
        self.backends, self.deals, self.refusal = backends, deals, refusal
        self.turns = itertools.cycle(range(len(backends)))
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def handle_error(self, *_):
        """Both ends are killed when a test ends."""

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def setup(self):
        super().setup()
        self.links = [HTTPConnection("127.0.0.1", it.port) for it in self.server.backends]
        self.turn = next(self.server.turns)

    def finish(self):
        super().finish()
        for link in self.links:
            link.close()

    def do_GET(self):
        if self.server.refusal == HANG_UP and self.path.endswith("/stats"):
            self.close_connection = True
            return None
        if self.server.refusal and self.path.endswith("/stats"):
            return self.reply(self.server.refusal, {}, b"<html>")
        if self.server.deals == "requests" and self.path.endswith("/infer"):
            self.turn = next(self.server.turns)
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        for link in self.links if "/repository/" in self.path else [self.links[self.turn]]:
            link.request(self.command, self.path, body or None, dict(self.headers))
            response = link.getresponse()
            answer = response.status, dict(response.headers), response.read()
        self.reply(*answer)

    do_POST = do_GET

    def reply(self, status: int, headers: dict, body: bytes):
        self.send_response_only(status)
        for name, value in (headers | {"Content-Length": len(body)}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)
