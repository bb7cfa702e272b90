"""More ways in which a stale request in TLS could pass for a fresh one."""

import contextlib
import hmac
import json
import os
import re
import socket
import ssl
import time

import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from clients import connect, json_request, post_head, read_response
from fleets import frozen
from secured import Secured
from test_late_answers import LIVE, record_of


@pytest.fixture
def stack():
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def secured(tmp_path, stack):
    return Secured(tmp_path, stack)


@pytest.fixture
def sent(secured, images) -> bytes:
    """A request with three seconds."""
    body = json.dumps(json_request(images[:1] * 0, {"timeout": 3_000_000})).encode()
    return post_head(len(body), f"Authorization: Bearer {secured.tokens['photos']}") + body


def open_to(secured, stack) -> socket.socket:
    connection = stack.enter_context(connect(secured.frontend["http"]))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
    return connection


def test_what_follows_a_hidden_record_does_not_excuse_it(secured, stack, sent):
    clients = []
    for number, later in enumerate([b"", b"\r\n", LIVE]):
        context = secured.trust()
        context.keylog_filename = key_log = secured.folder / f"keys-{number}.log"
        tls = context.wrap_socket(open_to(secured, stack), server_hostname="localhost")
        stack.enter_context(tls).sendall(LIVE + b"\r\n")
        assert tls.recv(1 << 16).startswith(b"HTTP/1.1 200")
        clients.append((tls, key_log, later))
    with frozen(*(server["process"].pid for server in secured.servers)):
        with frozen(secured.frontend["process"].pid):
            for tls, _, _ in clients:
                tls.sendall(sent)
            time.sleep(3.1)
            for tls, key_log, _ in clients:
                os.write(tls.fileno(), record_of(key_log, 2, b"\x17"))
        time.sleep(0.1)
        for tls, key_log, later in clients:
            os.write(tls.fileno(), record_of(key_log, 3, later + b"\x17"))
        time.sleep(0.05)
    assert {read_response(tls)[0] for tls, _, _ in clients} <= {429, 504}


class FalseStart:
    """A TLS 1.2 client that sends data with its handshake's `end`, as Python's will not."""

    def __init__(self, secured: Secured, connection: socket.socket):
        context = secured.trust()
        context.maximum_version = ssl.TLSVersion.TLSv1_2
        context.set_ciphers("ECDHE+AES256+AESGCM")
        context.keylog_filename = key_log = secured.folder / f"keys-{connection.fileno()}.log"
        self.connection, self.incoming, outgoing = connection, ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = context.wrap_bio(self.incoming, outgoing, server_hostname="localhost")

        def step() -> bytes:
            with contextlib.suppress(ssl.SSLWantReadError):
                self.tls.do_handshake()
            return outgoing.read()

        connection.sendall(step())
        hello = b""
        while not (end := step()):
            hello += self.receive()
        logged = re.search(r"CLIENT_RANDOM (\w+) (\w+)", key_log.read_text())
        random, secret = map(bytes.fromhex, logged.groups())
        chain = seed = b"key expansion" + hello[11:43] + random
        self.end, self.keys = end, b""
        for _ in range(2):
            chain = hmac.digest(secret, chain, "sha384")
            self.keys += hmac.digest(secret, chain + seed, "sha384")

    def receive(self) -> bytes:
        self.incoming.write(data := self.connection.recv(1 << 16) or pytest.fail("it was closed"))
        return data

    def record(self, number: int, data: bytes) -> bytes:
        nonce, start = number.to_bytes(8), b"\x17\3\3"
        signed = nonce + start + len(data).to_bytes(2)
        sealed = nonce + AESGCM(self.keys[:32]).encrypt(self.keys[64:68] + nonce, data, signed)
        return start + len(sealed).to_bytes(2) + sealed

    def status(self) -> int:
        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                return int(self.tls.read().split()[1])
            self.receive()


def test_a_request_that_makes_a_false_start_counts_from_when_it_came(secured, stack, sent):
    honest, *stale = (FalseStart(secured, open_to(secured, stack)) for _ in range(40))
    with frozen(secured.frontend["process"].pid):
        for client in stale:
            client.connection.sendall(client.end + client.record(1, sent))
        time.sleep(3.1)
        for client in stale:
            client.connection.sendall(client.record(2, b""))
        honest.connection.sendall(honest.end + honest.record(1, sent))
    assert {client.status() for client in stale} <= {429, 504}
    assert honest.status() == 200
