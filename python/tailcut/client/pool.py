"""The connections to a client's proxy. Each takes one of the application's file descriptors."""

import asyncio
import resource
import socket
from collections.abc import Awaitable, Callable
from contextlib import nullcontext

from .connection import Connection, Response

MOST_CONNECTIONS = 8192
"""Half of what a proxy accepts."""
MOST_IDLE = 64


class Pool:
    """It uses at most a quarter of the process's descriptors. Further calls wait their turn."""

    def __init__(self, address: Callable[[], Awaitable[str]]):
        descriptors, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._address = address
        self._most = min(descriptors // 4, MOST_CONNECTIONS)
        self._turns = asyncio.Semaphore(self._most)
        self._background = asyncio.Semaphore(self._most // 2)
        self._idle: list[Connection] = []
        # Each holds a turn until its response has come, even if its caller has given up.
        self._busy: set[Connection] = set()

    async def exchange(self, encode: Callable[[], list[bytes]], is_background: bool) -> Response:
        """Background calls leave half of the turns to the others."""
        async with self._background if is_background else nullcontext():
            return await self._exchange(encode, is_background)

    async def _exchange(self, encode: Callable[[], list[bytes]], is_background: bool) -> Response:
        """The request is encoded once it has a connection, since it says how much time is left."""
        await self._turns.acquire()
        try:
            connection = await self._connection()
        except BaseException:
            self._turns.release()
            raise
        self._busy.add(connection)
        try:
            if not connection.is_open:
                raise ConnectionResetError("the connection was closed")
            response = connection.exchange(encode())
        except BaseException:
            self._keep(connection)
            raise
        try:
            return await response
        except asyncio.CancelledError:
            # It could hold a turn for a minute, outside that half. Closing also withdraws its work.
            if is_background and connection.is_waiting_for(response):
                connection.close()
            raise

    def close(self) -> None:
        for connection in [*self._idle, *self._busy]:
            connection.close()
        # It may be opened again on another event loop.
        self._idle, self._busy, self._turns = [], set(), asyncio.Semaphore(self._most)
        self._background = asyncio.Semaphore(self._most // 2)

    async def _connection(self) -> Connection:
        while self._idle:
            if (connection := self._idle.pop()).is_open:
                return connection
        address, loop = await self._address(), asyncio.get_running_loop()
        # uvloop cannot connect to an abstract address by its name.
        own = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        try:
            await loop.sock_connect(own, address)
            _, connection = await loop.create_unix_connection(
                lambda: Connection(self._keep, self._end_turn), sock=own
            )
        except BaseException:
            own.close()
            raise
        return connection

    def _keep(self, connection: Connection) -> None:
        self._end_turn(connection)
        self._idle.append(connection)
        while len(self._idle) > max(len(self._busy), min(MOST_IDLE, self._most // 4)):
            self._idle.pop(0).close()

    def _end_turn(self, connection: Connection) -> None:
        if connection in self._busy:
            self._busy.remove(connection)
            self._turns.release()
