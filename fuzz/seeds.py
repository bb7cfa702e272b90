"""Writes valid inputs into corpus/, for the fuzzer to start from."""

import gzip
import hashlib
import json
import struct
import zlib
from pathlib import Path

HERE = Path(__file__).parent
DEMO = HERE.parent / "demo"
PIXELS = bytes(784)


def field(number: int, content: bytes) -> bytes:
    """A protobuf field of under 16 KB."""
    size = len(content)
    length = bytes([size] if size < 128 else [size & 127 | 128, size >> 7])
    return bytes([number << 3 | 2]) + length + content


def png() -> bytes:
    def chunk(body: bytes) -> bytes:
        return struct.pack(">I", len(body) - 4) + body + struct.pack(">I", zlib.crc32(body))

    head = b"IHDR" + struct.pack(">IIBBBBB", 4, 4, 8, 2, 0, 0, 0)
    chunks = [head, b"IDAT" + zlib.compress(bytes(52)), b"IEND"]
    return b"\x89PNG\r\n\x1a\n" + b"".join(map(chunk, chunks))


def http():
    def post(path: str, body: bytes, header: str = "Accept: */*") -> bytes:
        return f"POST {path} HTTP/1.1\r\nContent-Length: LENGTH\r\n{header}\r\n\r\n".encode() + body

    def request(**content) -> bytes:
        tensor = {"name": "image", "datatype": "UINT8", "shape": [1, 1, 28, 28], **content}
        parameters = {"timeout": 60000, "min_confidence": 0.5, "exact_only": False}
        outputs = [{"name": "scores", "parameters": {"binary_data": True}}]
        whole = {"id": "a", "parameters": parameters, "outputs": outputs, "inputs": [tensor]}
        return json.dumps(whole, separators=(",", ":")).encode()

    infer = "/v2/models/fashion/versions/1/infer"
    text, raw = request(data=list(PIXELS)), request(parameters={"binary_data_size": 784})
    yield post(infer, text)
    yield post(infer, request(data=[[[[0] * 28] * 28]]))
    yield post(infer, gzip.compress(text), "Content-Encoding: gzip")
    yield post(infer, zlib.compress(text), "Content-Encoding: deflate")
    yield post(infer, raw + PIXELS, f"Inference-Header-Content-Length: {len(raw)}")
    yield post("/classify?top=3&id=a&timeout=90000", (DEMO / "photo.jpg").read_bytes())
    yield post("/v2/models/fashion/classify", png())
    yield b"POST /classify HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n"
    yield b"GET /v2/models/fashion HTTP/1.1\r\n\r\nGET /v2/health/ready HTTP/1.1\r\n\r\n"


def grpc():
    model = field(1, b"fashion") + field(2, b"1")
    tensor = field(1, b"image") + field(2, b"UINT8") + field(3, bytes([1, 1, 28, 28]))
    head = model + field(4, field(1, b"timeout") + field(2, b"\x10\x7f"))
    raw = head + field(5, tensor) + field(6, field(1, b"scores")) + field(7, PIXELS)
    yield b"\x00" + raw
    yield b"\x00" + head + field(5, tensor + field(5, field(4, PIXELS)))
    yield b"\x04" + gzip.compress(raw)
    yield b"\x08" + zlib.compress(raw)
    yield b"\x1060m" + raw
    yield b"\x01" + model
    yield b"\x02" + model
    yield b"\x80\0\0\x03\x01\x04\0\0\0\x01\x83\x86\x84\0\0\x05\0\x01\0\0\0\x01" + bytes(5)


def relay():
    def frame(head: bytes, body=b"") -> bytes:
        return struct.pack("<II", len(head), len(body)) + head + body

    request = b"\0\4POST\x18/v2/models/fashion/infer\4a:b\n"
    tensor = {"name": "image", "datatype": "UINT8", "shape": [1, 1, 28, 28], "data": [0] * 784}
    body = json.dumps({"inputs": [tensor]}).encode()
    for receipt in [b"\0", b"\1\x43" + bytes(64) + b"\1\0\7"]:
        yield frame(b"\2\1") + frame(b"\0\1\2\3" + receipt + request, body) + frame(b"\1\2")


def internal():
    def stream(*messages: bytes) -> bytes:
        return b"".join(bytes([len(message)]) + message for message in messages)

    load = bytes(4)
    serving, done = load + b"\x03\x02\0", load + b"\x04" + bytes(56)
    yield stream(*[serving] * 6, *[done + bytes(40), done + bytes(80), load + b"\x06"] * 4)
    yield stream(*[serving] * 6, load + b"\x05" + bytes(9))
    yield stream(*[b"\x01" + bytes([job]) + bytes(80) for job in range(4)], b"\x02" + bytes(8))


def bundle():
    empty = hashlib.sha256().hexdigest()
    parity = field(14, field(1, b"tailcut.trained_for") + field(2, empty.encode()))
    manifest = json.loads((DEMO / "bundles/1/manifest.json").read_text())
    manifest["files"] = {"model.onnx": empty, "parity.onnx": "CHECKSUM"}
    colour = {"datatype": "FP32", "shape": [8, 8, 3], "layout": "HWC"}
    plain = [{"name": name, "k": 4, "losses_covered": 1} for name in ["sum", "tile"]]
    for code in [manifest["code"], manifest["code"] | {"name": "slots"}, *plain]:
        for spec in [{}, colour | {"mean": [1, 2, 3], "std": [4, 5, 6]}]:
            changes = {"code": code, "input": manifest["input"] | spec}
            yield json.dumps(manifest | changes).encode() + b"\0" + parity


def photo():
    def riff(name: bytes, content: bytes) -> bytes:
        return name + struct.pack("<I", len(content)) + content

    exif = b"Exif\0\0MM\0*" + struct.pack(">IHHHIH6x", 8, 1, 0x112, 3, 1, 6)
    jpeg = (DEMO / "photo.jpg").read_bytes()
    yield jpeg
    yield jpeg[:2] + b"\xff\xe1" + struct.pack(">H", len(exif) + 2) + exif + jpeg[2:]
    yield png()
    # A red square of 4x4, lossy and lossless.
    for pixels in [
        "5650382030000000d001009d012a0400040001402625a00274ba01f80003b000fef2eb7ffcd815cd"
        "73eff7ffd2e0fd2e0fd2e0ffd2900000",
        "5650384c0f0000002f03c000000710fd8ffe0722a2ff0100",
    ]:
        extended = riff(b"VP8X", bytes([8, 0, 0, 0, 3, 0, 0, 3, 0, 0]))
        yield riff(b"RIFF", b"WEBP" + bytes.fromhex(pixels))
        yield riff(b"RIFF", b"WEBP" + extended + bytes.fromhex(pixels) + riff(b"EXIF", exif))


for target in [http, grpc, relay, internal, bundle, photo]:
    folder = HERE / "corpus" / target.__name__
    folder.mkdir(parents=True, exist_ok=True)
    for number, seed in enumerate(target()):
        (folder / f"seed-{number}").write_bytes(seed)
