"""A gRPC client on a bare socket, for what a library would never do, such as not reading."""

import contextlib
import io
import socket
import struct
from collections import defaultdict
from select import select

import numpy as np
from h2.connection import H2Connection
from h2.events import DataReceived, ResponseReceived, StreamEnded, TrailersReceived
from h2.settings import SettingCodes
from tritonclient.grpc import service_pb2

from clients import connect

INFERENCE = "/inference.GRPCInferenceService"
WATCH = "/grpc.health.v1.Health/Watch"
UNKNOWN_FRAME = b"\0\0\0\x77\0\0\0\0\0"


def pour(connection: socket.socket, frame: bytes):
    """Sends it again and again, until the connection is closed."""
    with contextlib.suppress(OSError):
        while True:
            connection.sendall(frame * 10_000)


def infer_message(batch: np.ndarray, request_id="", **parameters) -> bytes:
    message = service_pb2.ModelInferRequest(model_name="fashion", id=request_id)
    message.inputs.add(name="image", datatype="UINT8", shape=batch.shape)
    message.raw_input_contents.append(batch.tobytes())
    for name, value in parameters.items():
        message.parameters[name].string_param = str(value)
    return message.SerializeToString()


class BareGrpc:
    """Until it `widen`s its windows, it takes no more than 64 KiB of responses."""

    def __init__(self, address: str, connect=connect):
        self.socket, self.h2 = connect(address), H2Connection()
        self.heads, self.endings, self.ended = {}, {}, set()
        self.bodies = defaultdict(bytearray)
        self.h2.initiate_connection()
        self.flush()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.socket.close()

    def flush(self):
        self.socket.sendall(self.h2.data_to_send())

    def call(self, path: str, message=b"", *, token=None, is_last=True) -> int:
        number = self.h2.get_next_available_stream_id()
        headers = {":method": "POST", ":scheme": "http", ":authority": "tailcut", ":path": path}
        headers |= {"authorization": f"Bearer {token}"} if token else {}
        self.h2.send_headers(number, headers.items())
        self.h2.send_data(number, struct.pack(">BI", 0, len(message)) + message, is_last)
        self.flush()
        return number

    def fill(self, number: int, data: bytes) -> int:
        """Sends it until the call's window stays too short for it, and returns how often."""
        count = 0
        while True:
            while self.h2.local_flow_control_window(number) >= len(data):
                self.h2.send_data(number, data)
                count += 1
            self.flush()
            if not select([self.socket], [], [], 0.2)[0]:
                return count
            self._read()

    def widen(self):
        self.h2.update_settings({SettingCodes.INITIAL_WINDOW_SIZE: 1 << 30})
        self.h2.increment_flow_control_window(1 << 30)
        self.flush()

    def messages(self, number: int) -> list[bytes]:
        """All of a call's responses, once it has ended."""
        self.ending(number)
        body, messages = io.BytesIO(self.bodies.pop(number, b"")), []
        while prefix := body.read(5):
            messages.append(body.read(int.from_bytes(prefix[1:], "big")))
        return messages

    def head(self, number: int) -> dict:
        """That of a refusal has its `reason`."""
        while number not in self.heads:
            self._read()
        return self.heads[number]

    def ending(self, number: int) -> dict:
        while number not in self.ended:
            self._read()
        return self.endings.get(number, self.heads[number])

    def _read(self):
        if not (data := self.socket.recv(1 << 16)):
            raise ConnectionError("the connection was closed")
        for event in self.h2.receive_data(data):
            if isinstance(event, ResponseReceived | TrailersReceived):
                kept = self.heads if isinstance(event, ResponseReceived) else self.endings
                kept[event.stream_id] = {key.decode(): it.decode() for key, it in event.headers}
            elif isinstance(event, DataReceived):
                self.bodies[event.stream_id] += event.data
            elif isinstance(event, StreamEnded):
                self.ended.add(event.stream_id)
        self.flush()
