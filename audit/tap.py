"""Times the requests on tritonclient's own connections, whose sockets cannot be asked.

Those connections come here, and each is carried on unchanged over a line to its door. The times
are that line's, so a client that stalls before it writes or reads moves neither of them.
Each port has a process of its own, since one for all of them could not keep up.
"""

import asyncio
import pickle
import resource
import time
from collections import defaultdict
from functools import partial
from pathlib import Path

import hpack
import httptools
from hyperframe.frame import Frame, HeadersFrame, RstStreamFrame

from . import wire
from .record import Passage

# The header that says which exchange a request is.
ID = "audit-id"
# The file in which a tap leaves the share of a core that it used in its busiest second.
BUSIEST = "busiest"
FRAME_HEAD = 9
PREFACE = len(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
# A stream's number, and what happened to it: it began with this id, or else it ended.
Event = tuple[int, str | None]


class Messages:
    """Follows one direction of HTTP/1.1, which has one stream."""

    def __init__(self, from_client: bool):
        parser = httptools.HttpRequestParser if from_client else httptools.HttpResponseParser
        self.parser, self.events = parser(self), []
        # Whether the last thing fed was the end of a message.
        self.just_ended = False

    def feed(self, data: bytes) -> list[Event]:
        self.events, self.just_ended = [], False
        self.parser.feed_data(data)
        return self.events

    def on_header(self, name, value):
        if name.decode().lower() == ID:
            self.events.append((0, value.decode()))

    def on_message_complete(self):
        self.events.append((0, None))
        self.just_ended = True


class Frames:
    """The same for HTTP/2."""

    def __init__(self, from_client: bool):
        self.unread, self.at = b"", PREFACE * from_client
        self.headers = hpack.Decoder() if from_client else None
        self.just_ended = False

    def feed(self, data: bytes) -> list[Event]:
        events: list[Event] = []
        view, self.just_ended = memoryview(self.unread + data), False
        while len(view) >= (end := self.at + FRAME_HEAD + int.from_bytes(view[self.at :][:3])):
            frame, _ = Frame.parse_frame_header(view[self.at :][:FRAME_HEAD])
            if self.headers and isinstance(frame, HeadersFrame):
                frame.parse_body(view[self.at + FRAME_HEAD : end])
                events.append((frame.stream_id, dict(self.headers.decode(frame.data))[ID]))
            if ends := "END_STREAM" in frame.flags or isinstance(frame, RstStreamFrame):
                events.append((frame.stream_id, None))
            view, self.at = view[end:], 0
            self.just_ended = ends and not view
        self.unread = bytes(view)
        return events


class Tap(asyncio.Protocol):
    """One of a client's connections."""

    def __init__(self, door, is_grpc: bool, record):
        self.door, self.is_grpc, self.record = door, is_grpc, record
        follower = Frames if is_grpc else Messages
        self.requests, self.responses = follower(True), follower(False)
        self.line, self.loop = wire.Line(), asyncio.get_running_loop()
        # gRPC holds its calls back until the door has spoken.
        self.greeting_due: float | None = None
        # What the client wrote while the line was being connected.
        self.held: bytes | None = b""
        self.open: dict[int, Passage] = {}
        # The requests whose last byte was in the latest write.
        self.leaving: list[Passage] = []

    def connection_made(self, transport):
        self.client = transport
        self.connecting = self.loop.create_task(self._connect())

    def data_received(self, data):
        if self.held is None:
            self._note_departures()
            self.leaving = []
        for stream, request_id in self.requests.feed(data):
            if request_id:
                self.open[stream] = Passage(request_id, self.line.waits, time.monotonic())
            elif stream in self.open and not self.open[stream].left:
                self.leaving.append(self.open[stream])
        if self.held is None:
            self._send(data)
        else:
            self.held += data

    def connection_lost(self, _):
        for stream in list(self.open):
            self._end(stream, time.monotonic())
        self.connecting.cancel()
        self.connecting.add_done_callback(self._close_line)

    async def _connect(self):
        address, kind = (self.door.grpc, wire.Grpc) if self.is_grpc else (self.door.http, wire.Http)
        try:
            await self.line.connect(address, self.door.tls(kind.alpn))
        except OSError:
            return self.client.close()
        held, self.held = self.held, None
        for passage in self.open.values():
            passage.began = time.monotonic()
        self._send(held)
        if self.is_grpc:
            self.greeting_due = self.line.left or time.monotonic()
        self.loop.add_reader(self.line.socket, self._receive)
        self._receive()

    def _send(self, data=b""):
        try:
            self.line.send(data)
        except OSError:
            return self.client.close()
        if self.line.unsent:
            self.loop.add_writer(self.line.socket, self._send)
        else:
            self.loop.remove_writer(self.line.socket)

    def _receive(self):
        try:
            data = self.line.pending()
        except OSError:
            self.loop.remove_reader(self.line.socket)
            return self.client.close()
        if not data:
            return
        came = self.line.came or time.monotonic()
        if self.greeting_due:
            self.line.note_wait(self.greeting_due)
            self.greeting_due = None
        self._note_departures()
        ended = [stream for stream, _ in self.responses.feed(data) if stream in self.open]
        # Bytes that waited together all have the time of the last.
        if ended and self.responses.just_ended and self.line.came_alone():
            self.open[ended[-1]].came = came
        for stream in dict.fromkeys(ended):
            self._end(stream, came)
        self.client.write(data)

    def _note_departures(self):
        if self.leaving and (left := self.line.all_left_at()):
            for passage in self.leaving:
                passage.left = left
            self.leaving = []

    def _end(self, stream: int, at: float):
        passage = self.open.pop(stream)
        passage.ended = at
        self.record[passage.id.rpartition("-")[0]].extend(pickle.dumps(passage))

    def _close_line(self, _):
        self.loop.remove_reader(self.line.socket)
        self.loop.remove_writer(self.line.socket)
        self.line.socket.close()


def serve(door, is_grpc: bool, folder: Path, stop):
    """One port of one door. Its files are written last, so that no disk can stall the tap."""
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    record: dict[str, bytearray] = defaultdict(bytearray)

    async def listen() -> float:
        address = door.tapped_grpc if is_grpc else door.tapped_http
        tap = partial(Tap, door, is_grpc, record)
        await asyncio.get_running_loop().create_server(tap, *address.split(":"), backlog=4096)
        busiest = 0.0
        while not stop.value:
            began, used = time.monotonic(), time.process_time()
            await asyncio.sleep(1)
            busiest = max(busiest, (time.process_time() - used) / (time.monotonic() - began))
        return busiest

    busiest = asyncio.run(listen())
    (folder := folder / f"{door.name}-{'grpc' if is_grpc else 'http'}").mkdir()
    (folder / BUSIEST).write_text(str(busiest))
    for client, passages in record.items():
        (folder / client).write_bytes(passages)
