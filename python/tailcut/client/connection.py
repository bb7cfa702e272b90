"""One HTTP/1.1 connection, which carries one request at a time."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import cast

import httptools

from .owner import Owner

MOST_JOINED = 256 << 10
"""A larger request leaves in parts, so that no copy comes between its `timeout` and its start."""


@dataclass
class Response:
    status: int = 0
    headers: dict[str, str] = field(default_factory=dict)
    body: bytearray = field(default_factory=bytearray)


class Connection(asyncio.Protocol):
    """Calls `on_idle` once a response is whole, even if nobody waits for it any more."""

    def __init__(
        self, on_idle: Callable[["Connection"], None], on_lost: Callable[["Connection"], None]
    ):
        self._on_idle, self._on_lost, self._owner = on_idle, on_lost, Owner()
        self._parser = httptools.HttpResponseParser(self)
        self._response = Response()
        self._waiter: asyncio.Future[Response] | None = None

    @property
    def is_open(self) -> bool:
        return not self._transport.is_closing()

    def exchange(self, parts: list[bytes]) -> asyncio.Future[Response]:
        # A call that began before a fork may get here after it.
        self._owner.check()
        self._waiter = asyncio.get_running_loop().create_future()
        if sum(map(len, parts)) <= MOST_JOINED:
            parts = [b"".join(parts)]
        for part in parts:
            self._transport.write(part)
        return self._waiter

    def is_waiting_for(self, response: asyncio.Future[Response]) -> bool:
        return self._waiter is response

    def close(self) -> None:
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, error: Exception | None) -> None:
        if self._waiter and not self._waiter.done():
            self._waiter.set_exception(error or ConnectionResetError("the connection was closed"))
        self._on_lost(self)

    def data_received(self, data: bytes) -> None:
        self._parser.feed_data(data)

    def on_header(self, name: bytes, value: bytes) -> None:
        self._response.headers[name.decode().lower()] = value.decode()

    def on_body(self, part: bytes) -> None:
        self._response.body += part

    def on_message_complete(self) -> None:
        response, self._response = self._response, Response()
        response.status = self._parser.get_status_code()
        if self._waiter and not self._waiter.done():
            self._waiter.set_result(response)
        self._waiter = None
        if self._parser.should_keep_alive():
            self._on_idle(self)
        else:
            self.close()
