"""Stands between frontends and a server, to make the server wrong where it cannot see."""

import socket
import struct
import threading
import zlib
from contextlib import suppress
from socketserver import BaseRequestHandler, ThreadingTCPServer

GREETING_BYTES = 8
# Where a message has its tag if its server's next opening is known, and the tags of outputs.
TAG_AT, SCORES, OTHER_OUTPUTS = 18, 4, 15


class Meddler(ThreadingTCPServer):
    """Adds `by` to each last score, or changes a label. Set `server` to its own address."""

    daemon_threads = True

    def __init__(self, by: float):
        super().__init__(("127.0.0.1", 0), Link)
        self.address, self.by, self.server = f"127.0.0.1:{self.server_address[1]}", by, None
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def handle_error(self, *_):
        """Both ends are killed when a test ends."""

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


class Link(BaseRequestHandler):
    def handle(self):
        host, port = self.server.server.split(":")
        with socket.create_connection((host, int(port))) as server, server.makefile("rb") as said:
            for end in (server, self.request):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=self.pass_on, args=[server], daemon=True).start()
            self.request.sendall(said.read(GREETING_BYTES))
            while header := said.read(8):
                frame = said.read(struct.unpack("<II", header)[0])
                if len(frame) > 70 and frame[TAG_AT] == OTHER_OUTPUTS:
                    frame = frame[:-8] + bytes([frame[-8] ^ 1]) + frame[-7:]
                elif len(frame) > 100 and frame[TAG_AT] == SCORES:
                    [score] = struct.unpack("<f", frame[-4:])
                    frame = frame[:-4] + struct.pack("<f", score + self.server.by)
                self.request.sendall(struct.pack("<II", len(frame), zlib.crc32(frame)) + frame)

    def pass_on(self, server: socket.socket):
        with suppress(OSError):
            while data := self.request.recv(1 << 16):
                server.sendall(data)
