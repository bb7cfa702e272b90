"""One HTTP/1.1 connection, which carries one request at a time."""

import asyncio
from dataclasses import dataclass, field

import httptools


@dataclass
class Response:
    status: int = 0
    headers: dict[str, str] = field(default_factory=dict)
    body: bytearray = field(default_factory=bytearray)


class Connection(asyncio.Protocol):
    def __init__(self, on_data):
        self.on_data = on_data
        self.parser = httptools.HttpResponseParser(self)
        self.response = Response()
        self.waiter: asyncio.Future | None = None

    @property
    def is_open(self) -> bool:
        return not self.transport.is_closing()

    async def exchange(self, request: bytes) -> Response:
        self.waiter = asyncio.get_running_loop().create_future()
        self.transport.write(request)
        try:
            return await self.waiter
        except asyncio.CancelledError:
            # Or its response would be taken for the next request's.
            self.close()
            raise

    def close(self):
        self.transport.abort()

    def connection_made(self, transport):
        self.transport = transport

    def connection_lost(self, error):
        if self.waiter and not self.waiter.done():
            self.waiter.set_exception(error or ConnectionResetError("the connection was closed"))

    def data_received(self, data: bytes):
        self.on_data()
        try:
            self.parser.feed_data(data)
        except httptools.HttpParserError:
            self.connection_lost(ConnectionError("it does not speak HTTP/1.1"))
            self.close()

    def on_header(self, name: bytes, value: bytes):
        self.response.headers[name.decode().lower()] = value.decode()

    def on_body(self, part: bytes):
        self.response.body += part

    def on_message_complete(self):
        response, self.response = self.response, Response()
        response.status = self.parser.get_status_code()
        expected = self.waiter and not self.waiter.done()
        if expected:
            self.waiter.set_result(response)
        if not (expected and self.parser.should_keep_alive()):
            self.close()
