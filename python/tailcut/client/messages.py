"""Requests and responses: the Open Inference Protocol over HTTP, with binary tensors."""

import base64
import hashlib
import json
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from time import monotonic
from timeit import repeat
from typing import Any, ClassVar, TypeVar
from urllib.parse import quote

import numpy as np

from .connection import Response
from .outcomes import Answer, BadRequest, Failure, Refused

DATATYPES = {np.dtype("u1"): "UINT8", np.dtype("<f4"): "FP32"}
JSON_LENGTH = "inference-header-content-length"
SAMPLE_BYTES = 16 << 10
READING_S, READING_PART_S = 0.002, 0.0001

REFUSALS = ("overloaded", "unavailable", "deadline", "quarantined")

A = TypeVar("A")


@dataclass
class Request:
    path: str
    token: str | None
    description: dict[str, Any]
    tensor: bytes
    has_deadline: bool = True

    @classmethod
    def infer(
        cls,
        model: str,
        version: str | None,
        name: str,
        batch: np.ndarray,
        *,
        id: str | None,
        outputs: Sequence[str],
        parameters: dict[str, Any],
        token: str | None,
    ) -> "Request":
        if getattr(batch, "dtype", None) not in DATATYPES:
            raise BadRequest(
                "bad_input",
                "pass a NumPy array of uint8 or float32, as [rows, ...], or a photo to `classify`",
            )
        check_parameters(parameters)
        tensor = {
            "name": name,
            "datatype": DATATYPES[batch.dtype],
            "shape": batch.shape,
            "parameters": {"binary_data_size": batch.nbytes},
        }
        description: dict[str, Any] = {
            "inputs": [tensor],
            "parameters": parameters | {"binary_data_output": True},
        }
        if outputs:
            description["outputs"] = [{"name": output} for output in outputs]
        if id is not None:
            description["id"] = id
        return cls(f"{model_path(model, version)}/infer", token, description, batch.tobytes())

    @property
    def parameters(self) -> dict[str, Any]:
        parameters: dict[str, Any] = self.description["parameters"]
        return parameters

    @property
    def _may_be_partial(self) -> bool:
        return bool(self.parameters.get("allow_partial"))

    def encode(self, give_up_at: float) -> list[bytes]:
        # The digest covers the `timeout`, so that must allow for the hashing that follows it.
        if self.has_deadline:
            parts = self.description["inputs"][0]["shape"][:1] if self._may_be_partial else [1]
            until = give_up_at - _hashing_s(self.tensor)
            self.parameters["timeout"] = microseconds_until(until, sum(parts))
        text = json.dumps(self.description, default=np.generic.item).encode()
        body = [text, self.tensor]
        return post(self.path, self.token, body, f"{digest_of(body)}{JSON_LENGTH}: {len(text)}\r\n")


def _hashing_s(data: bytes) -> float:
    """How long it will take, judged by a few samples. It is nothing for a small batch."""
    if len(data) < 32 * SAMPLE_BYTES:
        return 0
    sample = memoryview(data)[:SAMPLE_BYTES]
    times = repeat(lambda: hashlib.sha256(sample), timer=monotonic, number=1, repeat=3)
    return min(times) * len(data) / len(sample)


def check_parameters(parameters: dict[str, Any]) -> None:
    if parameters.get("timeout") is not None:
        raise BadRequest("bad_input", "the client sets `timeout`; pass `deadline`, in seconds")


def model_path(model: str, version: str | None) -> str:
    path = f"/v2/models/{quote(model, safe='')}"
    return path if version is None else f"{path}/versions/{quote(str(version), safe='')}"


def microseconds_until(give_up_at: float, parts: int) -> int:
    """If one of several `parts` is late, the others come only just before this time. So it leaves
    some for the response to reach us and be read."""
    left = give_up_at - monotonic()
    kept = min(left / 8, READING_S + parts * READING_PART_S) if parts > 1 else 0
    return max(1, int((left - kept) * 1e6))


def digest_of(body: Sequence[bytes]) -> str:
    """A header that catches damage to these parts on their way."""
    digest = hashlib.sha256()
    for part in body:
        digest.update(part)
    return f"content-digest: sha-256=:{base64.b64encode(digest.digest()).decode()}:\r\n"


def post(path: str, token: str | None, body: Sequence[bytes], headers: str) -> list[bytes]:
    """A request's head, and the parts of its body."""
    if token:
        headers += f"authorization: Bearer {token}\r\n"
    headers += f"content-length: {sum(map(len, body))}\r\n"
    return [f"POST {path} HTTP/1.1\r\nhost: tailcut\r\n{headers}\r\n".encode(), *body]


@dataclass
class Inquiry:
    """A request that runs no model."""

    path: str
    token: str | None
    parameters: ClassVar[dict[str, Any]] = {}

    def encode(self, _give_up_at: float) -> list[bytes]:
        headers = f"authorization: Bearer {self.token}\r\n" if self.token else ""
        return [f"GET {self.path} HTTP/1.1\r\nhost: tailcut\r\n{headers}\r\n".encode()]


def decode(response: Response, read: Callable[[Response, str], A]) -> A:
    """Raises the `Failure` that any other response stands for."""
    frontend = response.headers.get("tailcut-frontend", "the proxy")
    try:
        if response.status != 200:
            raise failure(json.loads(response.body))
        return read(response, frontend)
    except (ValueError, LookupError, TypeError):
        problem = f"{frontend} answered {response.status}, but not as a tailcut frontend does"
        raise Refused("unavailable", f"unavailable: {problem}") from None


def deadline_in(response: Response, _frontend: str) -> float | None:
    """In seconds, from a model's metadata."""
    ms = json.loads(response.body).get("properties", {}).get("default_deadline_ms")
    return None if ms is None else float(ms) / 1000


def tensors(response: Response, frontend: str) -> Answer:
    length = int(response.headers[JSON_LENGTH])
    description = json.loads(response.body[:length])
    outputs = {}
    for output in description["outputs"]:
        start, length = length, length + output["parameters"]["binary_data_size"]
        values = _values(output["datatype"], response.body[start:length])
        outputs[output["name"]] = values.reshape(output["shape"])
    marks = description["parameters"]
    return Answer(outputs, marks["kind"], description["model_version"], marks, frontend)


def _values(datatype: str, data: bytearray) -> np.ndarray:
    if datatype == "BF16":
        # NumPy has no such type, and it is the upper half of a float32.
        return np.asarray(np.frombuffer(data, "<u2").astype("<u4") << 16).view("<f4")
    if datatype != "BYTES":
        return np.frombuffer(data, datatype.lower().replace("fp", "float"))
    texts, end = [], 0
    while end < len(data):
        start = end + 4
        end = start + int.from_bytes(data[end:start], "little")
        texts.append(bytes(data[start:end]))
    return np.array(texts, object)


def failure(body: dict[str, Any]) -> Failure:
    kind = Refused if body["reason"] in REFUSALS else BadRequest
    return kind(body["reason"], body["error"])
