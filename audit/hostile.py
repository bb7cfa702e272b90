"""A client that sends only what it should not, and knows from docs/api.md what error is due."""

import gzip
import http.client
import itertools
import json
import pickle
import random
import socket
import struct
import time
import zlib
from contextlib import suppress

import numpy as np
import tritonclient.grpc as grpc
from tritonclient.utils import InferenceServerException

from .load import GIVE_UP_S, Venue
from .models import DEMO
from .plan import TENANTS
from .record import Exchange

INFER = "/v2/models/fashion/infer"
CLASSIFY = "/v2/models/fashion/classify"
# Longer than any freeze.
PATIENT_US = 60_000_000
# A door need not look into a request that a freeze has left no time for. These have no such excuse.
OUTLASTS_A_FREEZE = "hostile: patient "
GZIP = {"Content-Encoding": "gzip"}


def _body(parameters=None, **changes) -> bytes:
    tensor = {"name": "image", "datatype": "UINT8", "shape": [1, 1, 28, 28], "data": [7] * 784}
    request = {"id": "hostile", "inputs": [tensor | changes], "parameters": parameters or {}}
    return json.dumps(request).encode()


def _png_claiming(width, height) -> bytes:
    head = b"IHDR" + struct.pack(">IIBBBBB", width, height, 8, 0, 0, 0, 0)
    chunks = head, b"IDAT" + zlib.compress(bytes(1000)), b"IEND"
    return b"\x89PNG\r\n\x1a\n" + b"".join(
        struct.pack(">I", len(chunk) - 4) + chunk + struct.pack(">I", zlib.crc32(chunk))
        for chunk in chunks
    )


def _http_cases(patient: bool) -> dict:
    """For each name: the reason that it deserves, and the path, body and headers.

    The `patient` ones have the same flaws, and a `timeout` that outlasts any freeze.
    """
    timeout = {"timeout": PATIENT_US} if patient else {}
    start = b'{"parameters": %s, ' % json.dumps(timeout).encode() if patient else b"{"
    classify = f"{CLASSIFY}?timeout={PATIENT_US}" if patient else CLASSIFY

    def body(parameters=None, **changes) -> bytes:
        return _body(timeout | (parameters or {}), **changes)

    photo = (DEMO / "photo.jpg").read_bytes()
    bad_bodies = {
        "not json": start + b'"inputs": [',
        "deep json": start + b'"inputs": ' + b"[" * 20_000,
        "wrong name": body(name="picture"),
        "wrong type": body(datatype="FP32"),
        "wrong shape": body(shape=[1, 1, 14, 56]),
        "negative shape": body(shape=[-1, 1, 28, 28]),
        "no rows": body(shape=[0, 1, 28, 28], data=[]),
        "short data": body(data=[7] * 783),
        "one bad row": body(shape=[3, 1, 28, 28], data=[7] * (3 * 784 - 1) + [256]),
        "fraction": body(data=[0.5] * 784),
        "wild confidence": body({"min_confidence": 1.5}),
        "nan confidence": body({"min_confidence": "NaN"}),
        "misspelt flag": body({"exact_onyl": True}),
        "wrong unit": body({"timeout_ms": 60}),
        "vague flag": body({"exact_only": "perhaps"}),
    }
    many_rows = {"shape": [257, 1, 28, 28], "data": [0] * 257 * 784}
    spaces = start + b" " * (40 << 20)
    long_head = {"Inference-Header-Content-Length": "99999"}
    cases = {name: ("bad_input", INFER, each, {}) for name, each in bad_bodies.items()} | {
        "head past the end": ("bad_input", INFER, body(), long_head),
        "cut photo": ("bad_input", classify, photo[: len(photo) // 2], {}),
        "not a photo": ("bad_input", classify, b"GIF89a" * 50, {}),
        "photo's flag": ("bad_input", f"{classify}{'&' if patient else '?'}colour=blue", photo, {}),
        "huge photo": ("too_large", classify, _png_claiming(9_000, 9_000), {}),
        "many rows": ("too_large", INFER, body(**many_rows), {}),
        "gzip bomb": ("too_large", INFER, gzip.compress(spaces), GZIP),
        "model": ("unknown_model", "/v2/models/nobody/infer", body(), {}),
        "version": ("unknown_version", "/v2/models/fashion/versions/0/infer", body(), {}),
    }
    # No `timeout` can be read in these bodies, so the patient ones are photos, with it in the URL.
    path, unreadable = (classify, photo) if patient else (INFER, body())
    cases |= {
        "not gzip": ("bad_input", path, unreadable, GZIP),
        "encoding": ("unknown_encoding", path, unreadable, {"Content-Encoding": "rot13"}),
        "path": ("unknown_path", classify.replace(CLASSIFY, "/../etc/passwd"), b"", {}),
        "method": ("wrong_method", classify.replace(CLASSIFY, "/v2/health/live"), b"", {}),
    }
    if patient:
        cases["cut gzip"] = ("bad_input", INFER, gzip.compress(spaces[: 1 << 20])[:-100], GZIP)
        return {f"patient {name}": case for name, case in cases.items()}
    # These can have no twin, or need none: a stranger has no excuse.
    return cases | {
        "negative timeout": ("bad_input", INFER, body({"timeout": -1}), {}),
        "no token": ("unauthenticated", INFER, body(), {}),
        "wrong token": (
            "unauthenticated",
            CLASSIFY,
            photo,
            {"authorization": "Bearer " + "0" * 48},
        ),
        "empty token": ("unauthenticated", INFER, body(), {"authorization": "Bearer "}),
    }


GRPC_CASES = {
    "wrong shape": ("bad_input", "fashion", np.zeros((1, 1, 28, 27), np.uint8)),
    "nan": ("bad_input", "fashion", np.full((1, 1, 28, 28), np.nan, np.float32)),
    "many rows": ("too_large", "fashion", np.zeros((257, 1, 28, 28), np.uint8)),
    "model": ("unknown_model", "nobody", np.zeros((1, 1, 28, 28), np.uint8)),
    "no token": ("unauthenticated", "fashion", np.zeros((1, 1, 28, 28), np.uint8)),
}


def run(venue: Venue, server_addresses, seed):
    draw, doors = random.Random(seed), venue.doors
    token = {"authorization": f"Bearer {venue.tokens[TENANTS[0]]}"}
    cases = [("http", *case) for case in (_http_cases(False) | _http_cases(True)).items()]
    for name, case in GRPC_CASES.items():
        cases.append(("grpc", name, (*case, None)))
        if name != "no token":
            cases.append(("grpc", f"patient {name}", (*case, PATIENT_US)))
    ports = server_addresses + [
        tuple(address.split(":")) for door in doors for address in (door.http, door.grpc)
    ]
    with (venue.folder / "exchanges/hostile").open("wb") as file:
        for transport, name, (deserves, *request) in itertools.cycle(cases):
            if venue.stop.value:
                return
            door = draw.choice([door for door in doors if door.open.value] or doors)
            exchange = Exchange(
                f"hostile: {name}", door.name, transport, [], "", None, {}, deserves
            )
            exchange.sent = time.monotonic()
            try:
                send = _over_http if transport == "http" else _over_grpc
                exchange.status, exchange.error = send(
                    door, {} if name == "no token" else token, *request
                )
            except (OSError, http.client.HTTPException) as error:
                exchange.error = repr(error)
            exchange.ended = time.monotonic()
            pickle.dump(exchange, file)
            _send_noise(draw.choice(ports), draw)
            time.sleep(0.05)


def _over_http(door, token, path, body, headers):
    connection = (
        http.client.HTTPSConnection(door.http, timeout=GIVE_UP_S, context=door.tls())
        if door.certificate
        else http.client.HTTPConnection(door.http, timeout=GIVE_UP_S)
    )
    try:
        connection.request("POST", path, body, token | headers)
        response = connection.getresponse()
        answer = json.loads(response.read())
    finally:
        connection.close()
    agrees = answer.get("error", "").startswith(f"{answer.get('reason')}: ")
    return str(response.status), answer["error"] if agrees else str(answer)


def _over_grpc(door, token, model, array, timeout_us):
    tensor = grpc.InferInput("image", array.shape, "UINT8" if array.dtype == np.uint8 else "FP32")
    tensor.set_data_from_numpy(array)
    with grpc.InferenceServerClient(door.grpc, **door.grpc_options) as client:
        try:
            client.infer(
                model,
                [tensor],
                headers=token,
                request_id="hostile",
                timeout=timeout_us,
                client_timeout=GIVE_UP_S,
            )
        except InferenceServerException as error:
            return error.status(), error.message()
    return "StatusCode.OK", "it was answered"


def _send_noise(address, draw):
    """Bytes that owe no response: the node must only survive them."""
    unfinished = f"POST {INFER} HTTP/1.1\r\nHost: a\r\nContent-Length: 9999\r\n\r\n{{".encode()
    start = draw.choice((b"", b"\xff" * 8, b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", unfinished))
    with suppress(OSError), socket.create_connection(address, timeout=1) as connection:
        connection.sendall(start + draw.randbytes(draw.choice((0, 3, 100, 5000))))
