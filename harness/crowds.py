"""What a hostile client can send on one connection to make a door hold memory."""

import struct
import time

from bare_grpc import INFERENCE
from clients import INFER
from proxies import UPGRADE, counted, relay_frame, varint

PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0"
DATA, HEADERS, SETTINGS, CONTINUATION = 0, 1, 4, 9
ACK, END_STREAM, END_HEADERS = 1, 1, 4


def frame(kind: int, payload: bytes, stream=1, flags=0) -> bytes:
    return struct.pack(">IBBI", len(payload), kind, flags, stream)[1:] + payload


def head(path=f"{INFERENCE}/ModelInfer") -> bytes:
    """A POST, in HPACK."""
    return b"\x83\x86\x04" + bytes([len(path)]) + path.encode()


LONG_HEAD = head() + b"\0\1x\x7f\x99\x74" + b"a" * 15_000


def calls(head: bytes, count: int, flags=END_HEADERS) -> bytes:
    return PREFACE + b"".join(frame(HEADERS, head, 2 * n + 1, flags) for n in range(count))


UNFINISHED_FRAME = calls(LONG_HEAD, 1, flags=0) + frame(CONTINUATION, bytes(16_384))[:-384]
# A window of nothing keeps the refusals of its first messages in, so the rest is left unread.
UNREAD_STREAM = (
    calls(head(f"{INFERENCE}/ModelStreamInfer"), 1)
    + frame(SETTINGS, struct.pack(">HI", 4, 0), stream=0)
    + frame(SETTINGS, b"", stream=0, flags=ACK)
    + frame(DATA, bytes(5) * 3000) * 60
)


def relay_call(headers: bytes) -> bytes:
    """Plays a proxy, and makes one call with no body."""
    call = b"\0\1" + 2 * varint(time.monotonic_ns()) + b"\0\0"
    call += counted(b"POST", INFER.encode(), headers)
    return UPGRADE + relay_frame(call)
