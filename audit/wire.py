"""Connections that carry one request or one pipeline at a time, and know from the kernel when it
left and when each response came. However long the client waits for a core, those times stay.
"""

import asyncio
import fcntl
import socket
import ssl
import struct
import time
from contextlib import suppress
from urllib.parse import unquote

import h2.config
import h2.connection
import h2.events
import h2.exceptions
import httptools

# From Linux's networking/timestamping.rst.
SO_TIMESTAMPING = 37
TX_SOFTWARE, RX_SOFTWARE, SOFTWARE, OPT_TSONLY = 1 << 1, 1 << 3, 1 << 4, 1 << 11
# From linux/sockios.h: how many bytes the kernel has yet to send.
SIOCOUTQNSD = 0x894B
# From linux/tcp.h: where `tcp_info` has this count.
TOTAL_RETRANS = slice(100, 104)
STAMP_THIS = [(socket.SOL_SOCKET, SO_TIMESTAMPING, struct.pack("I", TX_SOFTWARE))]


def _wall_clock_offset() -> float:
    """Stamps are on the wall clock. Of many readings, the quickest had no pause in it."""
    readings = [(time.monotonic(), time.time(), time.monotonic()) for _ in range(100)]
    before, wall, _ = min(readings, key=lambda reading: reading[2] - reading[0])
    return wall - before


OFFSET = _wall_clock_offset()


class Unasked(Exception):
    """A response came that no request was waiting for."""


def _stamp(ancillary) -> float | None:
    for level, kind, data in ancillary:
        if (level, kind) == (socket.SOL_SOCKET, SO_TIMESTAMPING):
            seconds, nanoseconds = struct.unpack_from("qq", data)
            return seconds - OFFSET + nanoseconds / 1e9
    return None


class Line:
    """A TCP connection, with or without TLS."""

    def __init__(self):
        self.socket = socket.socket()
        self.socket.setblocking(False)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.setsockopt(
            socket.SOL_SOCKET, SO_TIMESTAMPING, RX_SOFTWARE | SOFTWARE | OPT_TSONLY
        )
        self.loop = asyncio.get_running_loop()
        self.tls, self.incoming, self.outgoing = None, ssl.MemoryBIO(), ssl.MemoryBIO()
        self.unsent, self.ended = b"", False
        self.left = self.came = None
        # When the other end kept it waiting to be connected.
        self.waits: list[tuple[float, float]] = []

    async def connect(self, address: str, tls: ssl.SSLContext | None):
        host, port = address.split(":")
        start = time.monotonic()
        await self.loop.sock_connect(self.socket, (host, int(port)))
        # On loopback that takes no time, unless a listener's queue was full and the SYN went again.
        if any(self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 104)[TOTAL_RETRANS]):
            self.waits.append((start, time.monotonic()))
        if tls:
            self.tls = tls.wrap_bio(self.incoming, self.outgoing, server_hostname=host)
            while not self._shaken_hands():
                while not (data := self._read()):
                    await self._wait()
                self.incoming.write(data)
                self.note_wait(self.left or start)

    def note_wait(self, since: float):
        """Until the last read, and not counting any time twice."""
        since = max([since, *(end for _, end in self.waits)])
        self.waits.append((since, self.came or time.monotonic()))

    def _shaken_hands(self) -> bool:
        try:
            self.tls.do_handshake()
        except ssl.SSLWantReadError:
            return False
        finally:
            self._write(self.outgoing.read())
        return True

    def send(self, data: bytes, stamped=True):
        """What does not fit goes while the response is awaited, since that may come early."""
        if self.tls and data:
            self.tls.write(data)
            data = self.outgoing.read()
        self._write(data, stamped)

    async def receive(self) -> bytes:
        while True:
            await self._wait()
            if data := self.pending():
                return data

    def pending(self) -> bytes:
        data = self._read()
        if not self.tls or not data:
            return data
        self.incoming.write(data)
        data = b""
        with suppress(ssl.SSLWantReadError):
            while more := self.tls.read(1 << 16):
                data += more
            self.ended = True
        return data

    def stamps(self) -> tuple[float, float] | None:
        self._read_send_times()
        return (self.left, self.came) if self.left and self.came_alone() else None

    def came_alone(self) -> bool:
        """The kernel gives bytes that wait together the last one's time, even if it is a FIN's."""
        with suppress(BlockingIOError, ConnectionError):
            self.socket.recv(1, socket.MSG_PEEK)
            return False
        return bool(self.came) and not self.ended

    def all_left_at(self) -> float | None:
        """When the last byte that was given to `send` left, if it has."""
        waiting = self.unsent or any(fcntl.ioctl(self.socket, SIOCOUTQNSD, bytes(4)))
        self._read_send_times()
        return None if waiting else self.left

    def _write(self, data: bytes, stamped=True):
        self.unsent = bytes(self.unsent) + data if self.unsent and data else self.unsent or data
        try:
            while self.unsent:
                sent = self.socket.sendmsg([self.unsent], STAMP_THIS if stamped else [])
                self.unsent = memoryview(self.unsent)[sent:]
        except BlockingIOError:
            pass
        except ConnectionError:
            self.unsent = b""
        self._read_send_times()

    def _read_send_times(self):
        with suppress(BlockingIOError):
            while True:
                self.left = _stamp(self.socket.recvmsg(0, 256, socket.MSG_ERRQUEUE)[1]) or self.left

    def _read(self) -> bytes:
        try:
            data, ancillary, *_ = self.socket.recvmsg(1 << 16, 256)
        except BlockingIOError:
            self._read_send_times()
            return b""
        if not data:
            raise ConnectionResetError("the connection was closed")
        self.came = _stamp(ancillary)
        return data

    async def _wait(self):
        ready, number = self.loop.create_future(), self.socket.fileno()

        def wake():
            if not ready.done():
                ready.set_result(None)

        self.loop.add_reader(number, wake)
        if writing := bool(self.unsent):
            self.loop.add_writer(number, wake)
        try:
            await ready
        finally:
            self.loop.remove_reader(number)
            if writing:
                self.loop.remove_writer(number)
        if writing:
            self._write(b"")


class Http(Line):
    alpn = "http/1.1"
    reusable = False

    def is_usable(self) -> bool:
        with suppress(OSError):
            if unasked := self.pending():
                raise Unasked(unasked[:200])
            return not self.ended
        return False

    def begin(self, requests: bytes):
        self.responses, self.left, self.is_amid = [], None, False
        self.parser = httptools.HttpResponseParser(self)
        self.send(requests)

    async def response(self, is_last=True) -> tuple[int, dict, bytes]:
        while not self.responses:
            self.parser.feed_data(await self.receive())
        if is_last and len(self.responses) > 1:
            raise Unasked(self.body[-200:])
        return self.responses.pop(0)

    def came_alone(self) -> bool:
        return not (self.responses or self.is_amid) and super().came_alone()

    def on_message_begin(self):
        self.headers, self.body, self.is_amid = {}, bytearray(), True

    def on_header(self, name, value):
        self.headers[name.decode().lower()] = value.decode()

    def on_body(self, body):
        self.body += body

    def on_message_complete(self):
        self.responses.append((self.parser.get_status_code(), self.headers, bytes(self.body)))
        self.is_amid = False
        self.reusable = self.parser.should_keep_alive() and not self.unsent


def post(path: str, headers: dict, body: bytes) -> bytes:
    head = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    head = f"POST {path} HTTP/1.1\r\nhost: audit\r\ncontent-length: {len(body)}\r\n{head}\r\n"
    return head.encode() + body


class Grpc(Line):
    alpn = "h2"
    reusable = True
    frames = b""

    async def connect(self, *arguments):
        await super().connect(*arguments)
        self.h2 = h2.connection.H2Connection(h2.config.H2Configuration(header_encoding="utf-8"))
        self.h2.initiate_connection()
        self.h2.increment_flow_control_window(1 << 30)

    def is_usable(self) -> bool:
        with suppress(OSError):
            self._events(self.pending())
            return self.reusable and not self.ended
        return False

    async def call(self, method: str, headers: dict, message: bytes) -> tuple[dict, bytes]:
        """Returns the response's headers and trailers, and its message."""
        stream = self.h2.get_next_available_stream_id()
        head = {":method": "POST", ":scheme": "http", ":path": method, ":authority": "audit"}
        head |= {"content-type": "application/grpc", "te": "trailers", **headers}
        self.h2.send_headers(stream, head.items())
        prefix = struct.pack(">BI", "grpc-encoding" in headers, len(message))
        rest, self.left = memoryview(prefix + message), None
        fields, body, done = {}, b"", False
        while not done:
            if rest:
                rest = self._send_what_fits(stream, rest)
            for event in self._events(await self.receive()):
                if isinstance(event, h2.events.ResponseReceived | h2.events.TrailersReceived):
                    fields |= dict(event.headers)
                elif isinstance(event, h2.events.DataReceived):
                    body += event.data
                    self.h2.acknowledge_received_data(event.flow_controlled_length, stream)
                elif isinstance(event, h2.events.StreamEnded):
                    done = True
                elif isinstance(event, h2.events.StreamReset) and not done:
                    raise ConnectionResetError(f"the call was reset: {event.error_code!r}")
        self.reusable &= not rest
        fields["grpc-message"] = unquote(fields.get("grpc-message", ""))
        return fields, body[5:]

    def _send_what_fits(self, stream, rest: memoryview) -> memoryview:
        frame = self.h2.max_outbound_frame_size
        while size := min(len(rest), self.h2.local_flow_control_window(stream), frame):
            self.h2.send_data(stream, bytes(rest[:size]), end_stream=size == len(rest))
            rest = rest[size:]
        if data := self.h2.data_to_send():
            self.send(data)
        return rest

    def _events(self, data: bytes) -> list:
        state = self.h2.state_machine
        events = []
        # A frame at a time: after GOAWAY, h2 would refuse the response that is still owed.
        self.frames += data
        while len(self.frames) >= (end := 9 + int.from_bytes(self.frames[:3])):
            frame, self.frames = self.frames[:end], self.frames[end:]
            events += self.h2.receive_data(frame)
            if state.state == h2.connection.ConnectionState.CLOSED:
                state.state = h2.connection.ConnectionState.CLIENT_OPEN
                self.reusable, self.ended = False, True
        if replies := self.h2.data_to_send():
            self.send(replies, stamped=False)
        return events
