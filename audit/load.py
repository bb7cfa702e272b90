"""One client process: open-loop traffic, with every exchange written down.

tritonclient writes every request and reads every answer. Most go over connections that have the
kernel's timestamps, and the `stock` ones over its own, through the tap.
"""

import asyncio
import gc
import itertools
import json
import pickle
import random
import resource
import time
from collections import defaultdict
from contextlib import asynccontextmanager
from dataclasses import dataclass
from pathlib import Path

import aiohttp
import tritonclient.grpc.aio as grpc
import tritonclient.http.aio as http
from grpc import StatusCode
from tritonclient.grpc import service_pb2
from tritonclient.grpc._utils import _get_inference_request
from tritonclient.http import InferenceServerClient
from tritonclient.utils import InferenceServerException

from . import tap, wire
from .models import SHADES
from .plan import DEADLINE_MS, TENANTS
from .record import Exchange
from .reference import STAMP_BITS, any_version, pixels_of

GIVE_UP_S = 60
TIMEOUTS_MS = [None] * 12 + [DEADLINE_MS] * 4 + [230, 450, 2000, 60, 5]
# The share of requests whose images have been sent before. All others are new.
REPEATS = 0.02
TRANSPORTS = ["http"] * 4 + ["grpc"] * 2 + ["grpc deadline", "stock http", "stock grpc"]
HEAD_LENGTH = "inference-header-content-length"
INFER = "/inference.GRPCInferenceService/ModelInfer"
# gRPC clients in one process would otherwise share a connection.
UNSHARED = {"channel_args": [("grpc.use_local_subchannel_pool", 1)]}
GRPC_STATUSES = {str(code.value[0]): str(code) for code in StatusCode}


@dataclass
class Venue:
    """What all clients know."""

    folder: Path
    doors: list
    tokens: dict[str, str]
    # The demo model's versions that are worth pinning.
    pins: object
    # The other models, and whether they are deployed yet.
    models: list[str]
    models_open: object
    stop: object


def run(kind, name, venue: Venue, queries_per_s, seed, sent):
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    gc.freeze()
    with (venue.folder / "exchanges" / name).open("wb") as file:
        asyncio.run(kind(name, venue, seed, file).run(queries_per_s, sent))


class Client:
    rows = [1] * 14 + [2, 3, 4, 5, 8, 16, 24, 32, 64, 128]

    def __init__(self, name, venue: Venue, seed, file):
        self.name, self.venue, self.file = name, venue, file
        self.random = random.Random(seed)
        self.stock, self.idle = {}, defaultdict(list)

    async def run(self, queries_per_s, sent):
        requests_per_s = queries_per_s * len(self.rows) / sum(self.rows)
        due = time.monotonic()
        async with asyncio.TaskGroup() as requests:
            for number in itertools.count():
                if self.venue.stop.value:
                    break
                # A client that has fallen behind does not make up for it in one burst.
                due = max(due, time.monotonic() - 0.1) + self.random.expovariate(requests_per_s)
                await asyncio.sleep(due - time.monotonic())
                door = self._choose_door()
                exchange = self._compose(f"{self.name}-{number}", door)
                sent.value += len(exchange.images)
                requests.create_task(self.send(exchange, door))
        await self.close()

    async def close(self):
        for client in self.stock.values():
            await client.close()
        for line in itertools.chain(*self.idle.values()):
            line.socket.close()

    def _choose_door(self):
        # A few go to frontends that are frozen, draining or still catching up.
        doors = [door for door in self.venue.doors if door.open.value]
        careful = doors and self.random.random() > 0.03
        return self.random.choice(doors if careful else self.venue.doors)

    def _choose_model(self) -> str:
        return "fashion"

    def _choose_images(self, in_album: int, rows: int) -> list[int]:
        draw = self.random
        images = draw.choices(range(len(SHADES), in_album), k=rows)
        if draw.random() < REPEATS:
            return images
        return [each + in_album * draw.getrandbits(STAMP_BITS) for each in images]

    def _compose(self, request_id, door) -> Exchange:
        draw, model = self.random, self._choose_model()
        rows, timeout_ms = draw.choice(self.rows), draw.choice(TIMEOUTS_MS)
        options = {}
        if draw.random() < 0.1:
            options["exact_only"] = True
        if draw.random() < 0.2:
            options["min_confidence"] = draw.choice((0.0, 0.6, 0.9, 0.99, 1.0))
        if draw.random() < 0.7:
            options["allow_partial"] = True
        version = any_version(self.venue.folder, model)
        as_text = ["json"] * 3 if rows < 3 and version.input["datatype"] == "UINT8" else []
        pins = self.venue.pins[:] if model == "fashion" else [version.name]
        return Exchange(
            id=request_id,
            door=door.name,
            transport=draw.choice(TRANSPORTS + as_text),
            images=self._choose_images(len(version.images), rows),
            pinned=str(draw.choice(pins)) if draw.random() < 0.1 else "",
            timeout_us=timeout_ms and timeout_ms * 1000,
            options=options,
            model=model,
            tenant=draw.choice(TENANTS),
            wants_others=bool(version.other_names) and draw.random() < 0.2,
        )

    async def send(self, exchange: Exchange, door):
        exchange.sent = time.monotonic()
        try:
            async with asyncio.timeout(GIVE_UP_S):
                await self._ask(exchange, door)
        except InferenceServerException as error:
            exchange.status, exchange.error = error.status(), error.message()
        except wire.Unasked as error:
            exchange.status, exchange.error = "answered twice", repr(error)
        except (aiohttp.ClientError, OSError) as error:
            exchange.error = repr(error)
        exchange.ended = time.monotonic()
        pickle.dump(exchange, self.file)

    async def _ask(self, exchange: Exchange, door):
        version = any_version(self.venue.folder, exchange.model)
        triton = grpc if "grpc" in exchange.transport else http
        as_json = {"binary_data": False} if exchange.transport == "json" else {}
        array = version.tensor(pixels_of(version.images, exchange.images))
        tensor = triton.InferInput(version.input["name"], array.shape, version.input["datatype"])
        tensor.set_data_from_numpy(array, **as_json)
        names = [version.output["name"], *version.other_names * exchange.wants_others]
        request = {
            "inputs": [tensor],
            "outputs": [triton.InferRequestedOutput(name, **as_json) for name in names],
            "request_id": exchange.id,
            "timeout": exchange.timeout_us,
            "parameters": dict(exchange.options),
        }
        if exchange.transport.startswith("stock"):
            result = await self._stock_client(door, triton).infer(
                exchange.model,
                model_version=exchange.pinned,
                headers=self._credentials(exchange) | {tap.ID: exchange.id},
                **request,
            )
        elif triton is grpc:
            result = await self._call(exchange, door, request)
        else:
            body, head_length = InferenceServerClient.generate_request_body(**request)
            headers = {HEAD_LENGTH: head_length} if head_length else {}
            headers, body = await self._post(exchange, door, "infer", headers, body)
            result = InferenceServerClient.parse_response_body(
                body, header_length=HEAD_LENGTH in headers and int(headers[HEAD_LENGTH]) or None
            )
        _read_answer(exchange, result, names)

    def _credentials(self, exchange: Exchange) -> dict:
        return {"authorization": f"Bearer {self.venue.tokens[exchange.tenant]}"}

    async def _post(self, exchange: Exchange, door, verb, headers, body) -> tuple[dict, bytes]:
        pin = f"/versions/{exchange.pinned}" if exchange.pinned else ""
        path = f"/v2/models/{exchange.model}{pin}/{verb}"
        encoding, body = self._pack(exchange, body)
        headers |= self._credentials(exchange) | (
            {"content-encoding": encoding} if encoding else {}
        )
        status, headers, body = await self._deliver(exchange, door, wire.post(path, headers, body))
        if status != 200:
            raise InferenceServerException(json.loads(body or "{}").get("error"), str(status))
        return headers, body

    def _pack(self, exchange: Exchange, body: bytes) -> tuple[str | None, bytes]:
        """The encoding, if it has one, and the body in it."""
        return None, body

    async def _deliver(self, exchange: Exchange, door, request: bytes) -> tuple[int, dict, bytes]:
        async with self._line(exchange, door, wire.Http) as line:
            line.begin(request)
            return await line.response()

    async def _call(self, exchange: Exchange, door, request):
        headers = self._credentials(exchange)
        if exchange.transport == "grpc deadline" and exchange.timeout_us:
            headers["grpc-timeout"] = f"{request['timeout']}u"
            request["timeout"] = None
        unused = {"sequence_id": 0, "sequence_start": False, "sequence_end": False, "priority": 0}
        message = _get_inference_request(
            model_name=exchange.model, model_version=exchange.pinned, **request, **unused
        )
        encoding, body = self._pack(exchange, message.SerializeToString())
        headers |= {"grpc-encoding": encoding} if encoding else {}
        async with self._line(exchange, door, wire.Grpc) as line:
            fields, body = await line.call(INFER, headers, body)
        if (status := fields.get("grpc-status")) != "0":
            raise InferenceServerException(fields["grpc-message"], GRPC_STATUSES.get(status, "?"))
        return grpc.InferResult(service_pb2.ModelInferResponse.FromString(body))

    @asynccontextmanager
    async def _line(self, exchange: Exchange, door, kind):
        idle, line = self.idle[door.name, kind], None
        try:
            while idle and not (line := idle.pop()).is_usable():
                line.socket.close()
                line = None
            if not line:
                line = kind()
                await line.connect(
                    door.grpc if kind is wire.Grpc else door.http, door.tls(kind.alpn)
                )
            try:
                yield line
            finally:
                exchange.left = line.left
            exchange.stamps = line.stamps()
            if line.reusable:
                idle.append(line)
                line = None
        finally:
            if line:
                line.socket.close()

    def _stock_client(self, door, triton):
        """A new one for each of a frontend's lives, so that no failure echoes the last life."""
        key = door.name, door.boots.value, triton
        if key not in self.stock:
            self.stock[key] = (
                http.InferenceServerClient(door.tapped_http, conn_limit=0, conn_timeout=GIVE_UP_S)
                if triton is http
                else grpc.InferenceServerClient(door.tapped_grpc, **UNSHARED)
            )
        return self.stock[key]


class OtherModels(Client):
    rows = [1] * 10 + [2, 3, 4, 8]

    def _choose_model(self) -> str:
        return self.random.choice(self.venue.models) if self.venue.models_open.value else "fashion"


def _read_answer(exchange: Exchange, result, names):
    answer = result.get_response()
    exchange.scores = result.as_numpy(names[0])
    if exchange.wants_others:
        exchange.others = result.as_numpy(names[1])
    if "grpc" in exchange.transport:
        exchange.echoed_id, exchange.version = answer.id, answer.model_version
        exchange.marks = {
            name: getattr(value, value.WhichOneof("parameter_choice"))
            for name, value in answer.parameters.items()
        }
    else:
        exchange.echoed_id, exchange.version = answer.get("id"), answer.get("model_version")
        exchange.marks = answer.get("parameters", {})
