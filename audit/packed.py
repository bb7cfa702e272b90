"""A client whose requests are compressed, or pipelined on one HTTP/1 connection."""

import asyncio
import gzip
import zlib

from . import wire
from .load import Client
from .record import Exchange

PIPELINED = "pipelined"
COMPRESSORS = {"gzip": gzip.compress, "deflate": zlib.compress}
PACKINGS = (PIPELINED, "gzip http", "deflate http", "gzip grpc")


class Packer(Client):
    rows = [1, 1, 1, 2, 4, 16]

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.pipelines: dict[str, Pipeline] = {}

    async def send(self, exchange: Exchange, door):
        exchange.transport = self.random.choice(PACKINGS)
        if exchange.transport != PIPELINED:
            return await super().send(exchange, door)
        behind = range(self.random.randint(1, 3))
        exchanges = [exchange, *(self._compose(f"{exchange.id}-{at}", door) for at in behind)]
        pipeline = Pipeline(door, len(exchanges))
        for each in exchanges:
            # Responses keep their order, so one with less time than those ahead could not keep it.
            each.transport, each.timeout_us = PIPELINED, exchange.timeout_us
            self.pipelines[each.id] = pipeline
        await asyncio.gather(*(Client.send(self, each, door) for each in exchanges))

    def _pack(self, exchange: Exchange, body: bytes) -> tuple[str | None, bytes]:
        encoding = exchange.transport.partition(" ")[0]
        return (encoding, COMPRESSORS[encoding](body)) if encoding in COMPRESSORS else (None, body)

    async def _deliver(self, exchange: Exchange, door, request: bytes):
        if exchange.transport != PIPELINED:
            return await super()._deliver(exchange, door, request)
        return await self.pipelines.pop(exchange.id).join(exchange, request)


class Pipeline:
    """Once all of its requests have joined, they leave in one write."""

    def __init__(self, door, length: int):
        self.door, self.length = door, length
        self.requests, self.owed = b"", []

    def join(self, exchange: Exchange, request: bytes) -> asyncio.Future:
        self.requests += request
        self.owed.append((exchange, response := asyncio.get_running_loop().create_future()))
        if len(self.owed) == self.length:
            self.task = asyncio.create_task(self._carry())
        return response

    async def _carry(self):
        line = wire.Http()
        try:
            await line.connect(self.door.http, self.door.tls())
            line.begin(self.requests)
            while self.owed:
                response = await line.response(is_last=len(self.owed) == 1)
                exchange, waiting = self.owed.pop(0)
                exchange.stamps, exchange.left = line.stamps(), line.left
                if line.left and line.came:
                    exchange.pipelined = [*line.waits, (line.left, line.came)]
                if not waiting.done():
                    waiting.set_result(response)
        except (OSError, wire.Unasked) as error:
            for exchange, waiting in self.owed:
                exchange.left = line.left
                if not waiting.done():
                    waiting.set_exception(error)
        finally:
            line.socket.close()
