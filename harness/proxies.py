"""Runs `tailcut proxy`, and plays one by hand for what an honest proxy would never send."""

import json
import socket
import struct
import subprocess
import time
import zlib
from contextlib import contextmanager
from dataclasses import dataclass
from urllib.request import urlopen

import numpy as np

from fleets import PATIENCE_S, TAILCUT

UPGRADE = b"GET / HTTP/1.1\r\nupgrade: tailcut-relay/2\r\ntailcut-checksums: yes\r\n\r\n"


@dataclass
class Proxy:
    """Stands wherever a `Fleet` does for its clients."""

    http: str
    grpc: str
    process: subprocess.Popen


def addresses(fleet) -> list[str]:
    return [frontend["http"] for frontend in fleet.description["frontends"]]


@contextmanager
def running_proxy(frontends: list[str], *flags, http="127.0.0.1:0", program=TAILCUT, **options):
    ports = [f"--http={http}", "--grpc=127.0.0.1:0"]
    command = [program, "proxy", "--frontends", ",".join(frontends), *ports, *flags]
    with subprocess.Popen(command, stdout=subprocess.PIPE, **options) as process:
        try:
            yield Proxy(**json.loads(process.stdout.readline()), process=process)
        finally:
            if process.poll() is not None:
                print(f"the proxy had already exited, with status {process.returncode}")
            process.kill()


def counter(address: str, name: str) -> float:
    """The sum of a metric's series, on a proxy's or a frontend's HTTP port."""
    lines = urlopen(f"http://{address}/metrics", timeout=PATIENCE_S).read().decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(name))


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def counted(*fields: bytes) -> bytes:
    return b"".join(varint(len(field)) + field for field in fields)


def split_varint(data: bytes) -> tuple[int, bytes]:
    length = next(at for at, byte in enumerate(data) if byte < 128) + 1
    return sum((byte & 127) << 7 * at for at, byte in enumerate(data[:length])), data[length:]


def relay_frame(head: bytes, body=b"") -> bytes:
    start = struct.pack("<III", len(head), len(body), zlib.crc32(body))
    return start + struct.pack("<I", zlib.crc32(start + head)) + head + body


class Relay:
    """A proxy's connection to one frontend. See `crates/transport/src/relay`."""

    def __init__(self, address: str):
        host, port = address.split(":")
        self.socket = socket.create_connection((host, int(port)), PATIENCE_S)
        self.socket.sendall(UPGRADE)
        self.stream = self.socket.makefile("rb")
        assert b" 101 " in self.stream.readline()
        while self.stream.readline().strip():
            pass
        self.calls = 0
        self.send(b"\2" + varint(time.monotonic_ns()))
        assert self.frame()[0][0] == 0

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stream.close()
        self.socket.close()

    def send(self, head: bytes, body=b""):
        self.socket.sendall(relay_frame(head, body))

    def receive(self) -> tuple[bytes, bytes]:
        """The next frame that says more than that the frontend is alive."""
        while (frame := self.frame())[0][0] == 0:
            pass
        return frame

    def frame(self) -> tuple[bytes, bytes]:
        head, body = struct.unpack("<II8x", self.stream.read(16))
        return self.stream.read(head), self.stream.read(body)

    def call(self, batch, *, receipt=None, token=None, path="/v2/models/fashion/infer", **more):
        tensor = {"name": "image", "datatype": "UINT8", "shape": batch.shape}
        body = {"inputs": [tensor | {"data": batch.ravel().tolist()}], "parameters": more}
        self.post(path, json.dumps(body).encode(), receipt=receipt, token=token)

    def post(self, path: str, body: bytes, *, receipt=None, token=None, kind=None):
        self.calls += 1
        shown = b"\1" + counted(receipt) if receipt else b"\0"
        headers = f"authorization:Bearer {token}\n".encode() if token else b""
        headers += f"content-type:{kind}\n".encode() if kind else b""
        request = b"\0" + counted(b"POST", path.encode(), headers)
        head = b"\0" + varint(self.calls) + 2 * varint(time.monotonic_ns()) + shown + request
        self.send(head, body)

    def cancel(self):
        self.send(b"\1" + varint(self.calls))

    def receipt(self) -> bytes:
        return self.receipt_in(self.receive()[0])

    @staticmethod
    def receipt_in(head: bytes) -> bytes:
        assert head[0] == 1
        length, rest = split_varint(split_varint(head[1:])[1])
        return rest[:length]

    def response(self) -> dict:
        while (frame := self.receive())[0][0] != 2:
            pass
        return json.loads(frame[1])

    def scores(self) -> np.ndarray:
        return np.array(self.response()["outputs"][0]["data"])
