"""Ways to talk to a frontend: tritonclient as it comes, and bare HTTP for what it cannot send."""

import http.client
import json
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from dataclasses import dataclass
from threading import Event

import numpy as np
import tritonclient.grpc
import tritonclient.http
from tritonclient.utils import np_to_triton_dtype

from fleets import PATIENCE_S

WAITED_UNREAD = "overloaded: the request waited unread"
INFER = "/v2/models/fashion/infer"
TRANSPORTS = ["http", "grpc"]


@dataclass
class Answer:
    scores: np.ndarray
    parameters: dict
    version: str
    id: str


class Triton:
    """tritonclient over either transport, with both kinds of result brought to one form."""

    def __init__(self, fleet, transport: str, channel_args=None):
        self.transport = transport
        if transport == "http":
            self.api = tritonclient.http
            self.client = self.api.InferenceServerClient(fleet.http, network_timeout=PATIENCE_S)
        else:
            self.api = tritonclient.grpc
            self.client = self.api.InferenceServerClient(fleet.grpc, channel_args=channel_args)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.client.close()

    def tensor(self, batch: np.ndarray, name="image"):
        tensor = self.api.InferInput(name, list(batch.shape), np_to_triton_dtype(batch.dtype))
        tensor.set_data_from_numpy(batch)
        return tensor

    def result(self, batch: np.ndarray, *, model="fashion", name="image", **options):
        return self.client.infer(model, [self.tensor(batch, name)], **options)

    def infer(self, batch: np.ndarray, **options) -> Answer:
        result = self.result(batch, **options)
        scores, response = result.as_numpy("scores"), result.get_response()
        if self.transport == "http":
            version = response["model_version"]
            return Answer(scores, response["parameters"], version, response.get("id", ""))
        parameters = {
            key: getattr(value, value.WhichOneof("parameter_choice"))
            for key, value in response.parameters.items()
        }
        return Answer(scores, parameters, response.model_version, response.id)


def request(fleet, path: str, body=None, headers=None, method="POST") -> tuple[int, dict]:
    """One HTTP request on a new connection. A dict is sent as JSON."""
    if isinstance(body, dict):
        body = json.dumps(body)
    with closing(http.client.HTTPConnection(fleet.http, timeout=PATIENCE_S)) as connection:
        connection.request(method, path, body, headers or {})
        response = connection.getresponse()
        return response.status, json.loads(response.read())


def json_request(batch: np.ndarray, parameters=None, **changes) -> dict:
    """A valid request for `batch`, but for `changes` to its tensor."""
    tensor = {
        "name": "image",
        "datatype": np_to_triton_dtype(batch.dtype),
        "shape": list(batch.shape),
        "data": batch.flatten().tolist(),
    }
    return {"inputs": [tensor | changes], "parameters": parameters or {}}


def is_out_of_time(message: str) -> bool:
    """A door that was paused as the request came cannot know its age, and says that instead."""
    return message.startswith(("deadline", WAITED_UNREAD))


def refusal_of_known_age(ask) -> str:
    """What `ask` is told. If the machine stalled as the request came, it is sent again."""
    for _ in range(10):
        if not (message := ask()).startswith(WAITED_UNREAD):
            break
    return message


def connect(address: str) -> socket.socket:
    host, port = address.rsplit(":", 1)
    return socket.create_connection((host, int(port)), timeout=PATIENCE_S)


def connect_as_by_ethernet(address: str) -> socket.socket:
    """For a client that leaves much unread for long. Once it reads, its window may be shorter than
    one of loopback's segments. Linux then sends nothing until its next probe, up to two minutes on.
    """
    host, port = address.rsplit(":", 1)
    connection = socket.socket()
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
    connection.settimeout(PATIENCE_S)
    connection.connect((host, int(port)))
    return connection


def post_head(length: int, *headers: str) -> bytes:
    lines = [f"POST {INFER} HTTP/1.1", "Host: tailcut", f"Content-Length: {length}", *headers]
    return "\r\n".join([*lines, "", ""]).encode()


def read_response(connection: socket.socket) -> tuple[int, dict]:
    with closing(http.client.HTTPResponse(connection)) as response:
        response.begin()
        return response.status, json.loads(response.read())


@contextmanager
def good_traffic(fleet, images: np.ndarray, oracle, model="fashion"):
    """Keeps valid queries flowing over both transports, and fails unless each is answered right."""
    done, started = Event(), {transport: Event() for transport in TRANSPORTS}

    def flow(transport):
        with Triton(fleet, transport) as triton:
            for index in range(100_000):
                last = done.is_set()
                started[transport].set()
                batch = images[index % len(images)][None]
                answer = triton.infer(batch, model=model)
                if answer.parameters["kind"] == "exact":
                    oracle.check_exact(batch, answer.scores)
                else:
                    # A poisoned neighbour would show here.
                    assert (np.abs(answer.scores) < 1000).all()
                if last:
                    return

    with ThreadPoolExecutor() as pool:
        flows = [pool.submit(flow, transport) for transport in TRANSPORTS]
        try:
            assert all(event.wait(PATIENCE_S) for event in started.values())
            yield
        finally:
            done.set()
        for finished in flows:
            finished.result()
