"""Stands between frontends and a server, to make the server wrong where it cannot see."""

import socket
import struct
import threading
import zlib
from collections.abc import Callable
from contextlib import suppress
from socketserver import BaseRequestHandler, ThreadingTCPServer

GREETING_BYTES = 8
# The tags of outputs.
SCORES, OTHER_OUTPUTS = 4, 15
# The tags of a frontend's messages that hold an input, and where a recheck has that.
RUN, RECHECK, RECHECK_INPUT_AT, IMAGE_BYTES = 1, 51, 45, 28 * 28


def from_its_tag(frame: bytes) -> bytes:
    """A server's message without its load, which has optional parts and up to 3 openings."""
    openings_at = 6 + 8 * bool(frame[4] & 8) + 16 * bool(frame[4] & 64)
    names_a_tenant, openings = divmod(frame[openings_at], 128)
    return frame[openings_at + 1 + 11 * openings + 21 * names_a_tenant :]


class Meddler(ThreadingTCPServer):
    """Adds `by` to each last score, or changes a label. Set `server` to its own address."""

    daemon_threads = True

    def __init__(self, by: float):
        super().__init__(("127.0.0.1", 0), Link)
        self.address, self.by, self.server = f"127.0.0.1:{self.server_address[1]}", by, None
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def to_server(self, frame: bytes) -> bytes:
        return frame

    def to_frontend(self, frame: bytes) -> bytes:
        message = from_its_tag(frame) if len(frame) > 52 else b""
        if len(message) > 52 and message[0] == OTHER_OUTPUTS:
            return frame[:-8] + bytes([frame[-8] ^ 1]) + frame[-7:]
        if len(message) > 82 and message[0] == SCORES:
            [score] = struct.unpack("<f", frame[-4:])
            return frame[:-4] + struct.pack("<f", score + self.by)
        return frame

    def handle_error(self, *_):
        """Both ends are killed when a test ends."""

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


class WrongOnLabels(Meddler):
    """Meddles only with the demo's images that the model gives one of these labels."""

    def __init__(self, *labels: int):
        super().__init__(by=99)
        self.labels = labels

    def to_frontend(self, frame: bytes) -> bytes:
        scores = struct.unpack("<10f", frame[-40:].rjust(40))
        return super().to_frontend(frame) if scores.index(max(scores)) in self.labels else frame


class Misreader(Meddler):
    """Reverses the demo's images on their way in, so that the server's own recheck fails too."""

    def __init__(self) -> None:
        super().__init__(by=0)

    def to_server(self, frame: bytes) -> bytes:
        at = {RUN: len(frame) - IMAGE_BYTES, RECHECK: RECHECK_INPUT_AT}.get(frame[0], len(frame))
        return frame[:at] + frame[at : at + IMAGE_BYTES][::-1] + frame[at + IMAGE_BYTES :]


class Link(BaseRequestHandler):
    def handle(self):
        host, port = self.server.server.split(":")
        with socket.create_connection((host, int(port))) as server:
            for end in (server, self.request):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            inwards = [self.request, server, self.server.to_server]
            threading.Thread(target=pass_on, args=inwards, daemon=True).start()
            pass_on(server, self.request, self.server.to_frontend)


def pass_on(source: socket.socket, sink: socket.socket, change: Callable[[bytes], bytes]) -> None:
    with suppress(OSError), source.makefile("rb") as said:
        sink.sendall(said.read(GREETING_BYTES))
        while len(header := said.read(8)) == 8:
            frame = change(said.read(struct.unpack("<II", header)[0]))
            sink.sendall(struct.pack("<II", len(frame), zlib.crc32(frame)) + frame)
