"""One frontend's connections, and whether it is alive.

A frontend that works on a query is as silent as a frozen one. So once it has been silent for
`patience` we ping it, and if that goes unanswered as long again, its queries move on.
"""

import asyncio
import ssl
from contextlib import suppress
from time import monotonic

from .connection import Connection, Response

PING_TIMEOUT_S = 1.0
RETRY_S = 0.1


class Frontend:
    def __init__(self, host: str, ip: str, port: int, tls: ssl.SSLContext | None, patience):
        self.host, self.ip, self.port, self.tls, self.patience = host, ip, port, tls, patience
        self.address = f"[{ip}]:{port}" if ":" in ip else f"{ip}:{port}"
        self.healthy = True
        self.queries = set()
        self._idle: list[Connection] = []
        self.last_heard = monotonic()
        self._attention = asyncio.Event()
        self._watcher = asyncio.create_task(self._watch())

    async def ask(self, query) -> Response:
        """Calls `query.move_on()` if this frontend falls silent meanwhile."""
        if not self.queries:
            self.last_heard = monotonic()
            self._attention.set()
        self.queries.add(query)
        try:
            return await self._exchange(lambda: query.encode(self.address))
        except OSError:
            self.suspect()
            raise
        finally:
            self.queries.discard(query)

    def suspect(self):
        """Keeps new queries away until it says that it is ready."""
        self.healthy = False
        self._attention.set()

    def close(self):
        """Queries under way finish first."""
        self._watcher.cancel()
        self._watcher = None
        while self._idle:
            self._idle.pop().close()

    async def _exchange(self, encode) -> Response:
        connection = await self._connection()
        response = await connection.exchange(encode())
        if self._watcher:
            self._idle.append(connection)
        else:
            connection.close()
        return response

    async def _connection(self) -> Connection:
        while self._idle:
            if (connection := self._idle.pop()).is_open:
                return connection
        _, connection = await asyncio.get_running_loop().create_connection(
            lambda: Connection(self._heard),
            self.ip,
            self.port,
            ssl=self.tls,
            server_hostname=self.host if self.tls else None,
        )
        return connection

    def _heard(self):
        self.last_heard = monotonic()

    async def _watch(self):
        while True:
            if not self.healthy:
                await self._ping()
                await asyncio.sleep(0 if self.healthy else RETRY_S)
            elif not self.queries or self.patience is None:
                self._attention.clear()
                await self._attention.wait()
            elif (quiet_for := monotonic() - self.last_heard) < self.patience:
                await asyncio.sleep(self.patience - quiet_for)
            else:
                await self._ping()

    async def _ping(self):
        request = f"GET /v2/health/ready HTTP/1.1\r\nhost: {self.address}\r\n\r\n".encode()
        loop = asyncio.get_running_loop()
        alarm = loop.call_later(self.patience or PING_TIMEOUT_S, self._alarm, monotonic())
        ready = False
        try:
            with suppress(OSError):
                async with asyncio.timeout(PING_TIMEOUT_S + (self.patience or 0)):
                    ready = (await self._exchange(lambda: request)).status == 200
        finally:
            alarm.cancel()
        self.healthy = ready

    def _alarm(self, pinged_at: float):
        if self.last_heard < pinged_at:
            self.healthy = False
            for query in list(self.queries):
                query.move_on()
