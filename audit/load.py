"""One client process: open-loop traffic through tritonclient, with every exchange written down."""

import asyncio
import gc
import itertools
import pickle
import random
import resource
import time

import aiohttp
import tritonclient.grpc.aio as grpc
import tritonclient.http.aio as http
from tritonclient.utils import InferenceServerException

from .plan import DEADLINE_MS
from .record import Exchange
from .reference import images

GIVE_UP_S = 60
ROWS = [1] * 14 + [2, 3, 4, 5, 8, 16, 24, 32, 64, 128]
TIMEOUTS_MS = [None] * 12 + [DEADLINE_MS] * 4 + [230, 450, 2000, 5]


def run(kind, name, doors, pins, queries_per_s, seed, path, sent, stop):
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    gc.freeze()
    with path.open("wb") as file:
        asyncio.run(kind(name, doors, pins, seed, file).run(queries_per_s, sent, stop))


class Client:
    rows_per_request = sum(ROWS) / len(ROWS)

    def __init__(self, name, doors, pins, seed, file):
        self.name, self.doors, self.pins, self.file = name, doors, pins, file
        self.random = random.Random(seed)
        self.connections = {}

    async def run(self, queries_per_s, sent, stop):
        requests_per_s = queries_per_s / self.rows_per_request
        due = time.monotonic()
        async with asyncio.TaskGroup() as requests:
            for number in itertools.takewhile(lambda _: not stop.value, itertools.count()):
                # A client that has fallen behind does not make up for it in one burst.
                due = max(due, time.monotonic() - 0.1) + self.random.expovariate(requests_per_s)
                await asyncio.sleep(due - time.monotonic())
                door = self._choose_door()
                exchange = self._compose(f"{self.name}-{number}", door)
                sent.value += len(exchange.images)
                requests.create_task(self._send(exchange, door))
        for connection in self.connections.values():
            await connection.close()

    def _choose_door(self):
        # A few go to frontends that are frozen, draining or still catching up.
        doors = [door for door in self.doors if door.open.value]
        return self.random.choice(doors if doors and self.random.random() > 0.03 else self.doors)

    def _compose(self, request_id, door) -> Exchange:
        draw = self.random
        rows, timeout_ms = draw.choice(ROWS), draw.choice(TIMEOUTS_MS)
        options = {}
        if draw.random() < 0.1:
            options["exact_only"] = True
        if draw.random() < 0.2:
            options["min_confidence"] = draw.choice((0.6, 0.9, 0.99, 1.0))
        if draw.random() < 0.7:
            options["allow_partial"] = True
        transports = ("http", "grpc", "json") if rows < 3 else ("http", "grpc")
        return Exchange(
            id=request_id,
            frontend=door.name,
            transport=draw.choice(transports),
            images=draw.choices(range(len(images())), k=rows),
            pinned=str(draw.choice(self.pins[:])) if draw.random() < 0.1 else "",
            timeout_us=timeout_ms and timeout_ms * 1000,
            options=options,
        )

    def _connection(self, door, triton):
        """A new one for each of a frontend's lives, so that no failure echoes the last life."""
        key = door.name, door.boots.value, triton
        if key not in self.connections:
            tls = {"ssl": True, "ssl_context": door.tls} if door.certificate else {}
            self.connections[key] = (
                http.InferenceServerClient(door.http, conn_limit=0, conn_timeout=GIVE_UP_S, **tls)
                if triton is http
                else grpc.InferenceServerClient(door.grpc, **door.grpc_options)
            )
        return self.connections[key]

    async def _send(self, exchange: Exchange, door):
        exchange.sent = time.monotonic()
        try:
            async with asyncio.timeout(GIVE_UP_S):
                await self._ask(exchange, door)
        except InferenceServerException as error:
            exchange.status, exchange.error = error.status(), error.message()
        except (aiohttp.ClientError, OSError) as error:
            exchange.error = repr(error)
        exchange.ended = time.monotonic()
        pickle.dump(exchange, self.file)

    async def _ask(self, exchange: Exchange, door):
        triton = grpc if exchange.transport == "grpc" else http
        as_json = {"binary_data": False} if exchange.transport == "json" else {}
        tensor = triton.InferInput("image", [len(exchange.images), 1, 28, 28], "UINT8")
        tensor.set_data_from_numpy(images()[exchange.images], **as_json)
        result = await self._connection(door, triton).infer(
            "fashion",
            [tensor],
            model_version=exchange.pinned,
            outputs=[triton.InferRequestedOutput("scores", **as_json)],
            request_id=exchange.id,
            timeout=exchange.timeout_us,
            parameters=dict(exchange.options),
        )
        _read_answer(exchange, result)


def _read_answer(exchange: Exchange, result):
    answer = result.get_response()
    exchange.scores = result.as_numpy("scores")
    if exchange.transport == "grpc":
        exchange.echoed_id, exchange.version = answer.id, answer.model_version
        exchange.marks = {
            name: getattr(value, value.WhichOneof("parameter_choice"))
            for name, value in answer.parameters.items()
        }
    else:
        exchange.echoed_id, exchange.version = answer.get("id"), answer.get("model_version")
        exchange.marks = answer.get("parameters", {})
