"""One client's costly requests must not spend another's deadline."""

import gzip
import json
from contextlib import ExitStack
from select import select

import pytest

from clients import (
    INFER,
    TRANSPORTS,
    Triton,
    connect,
    json_request,
    post_head,
    read_response,
    request,
)

BOMB = gzip.compress(bytes(65 << 20))
TOKENS = {"ann": "a" * 16, "bo": "b" * 16}


def send_many(stack: ExitStack, fleet, body: bytes, *headers: str) -> list:
    connections = [stack.enter_context(connect(fleet.http)) for _ in range(60)]
    for connection in connections:
        connection.sendall(post_head(len(body), *headers) + body)
    return connections


def test_a_request_does_not_queue_behind_another_tenants_bombs(start_fleet, images, tmp_path):
    tokens = tmp_path / "tokens"
    tokens.write_text("".join(f"{tenant} {token}\n" for tenant, token in TOKENS.items()))
    limits = {"max_body_mb": 64, "max_batch": 500, "read_timeout_ms": 60_000}
    fleet = start_fleet(tokens=tokens, decode_threads=1, lanes=500, **limits)
    # Large to decompress, large to parse, and too large to answer without a worker.
    body = gzip.compress(json.dumps(json_request(images[:500])).encode())
    headers = {"Content-Encoding": "gzip", "Authorization": f"Bearer {TOKENS['bo']}"}
    with ExitStack() as stack:
        as_ann = ["Content-Encoding: gzip", f"Authorization: Bearer {TOKENS['ann']}"]
        bombs = send_many(stack, fleet, BOMB, *as_ann)
        assert request(fleet, INFER, body, headers)[0] == 200
        assert len(select(bombs, [], [], 0)[0]) < len(bombs) / 2


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_a_request_waits_for_a_worker_as_long_as_its_own_timeout_allows(
    start_fleet, images, oracle, transport
):
    fleet, batch = start_fleet(deadline_ms=1, decode_threads=1, lanes=500), images[:50]
    with ExitStack() as stack, Triton(fleet, transport) as triton:
        send_many(stack, fleet, gzip.compress(bytes(17 << 20)), "Content-Encoding: gzip")
        assert request(fleet, INFER, json_request(batch, {"timeout": "30000000"}))[0] == 200
        packed = "compression_algorithm" if transport == "grpc" else "request_compression_algorithm"
        for options in ({}, {packed: "gzip"}):
            oracle.check_exact(batch, triton.infer(batch, timeout=30_000_000, **options).scores)


def test_a_refusal_does_not_wait_for_a_tensor_to_be_parsed(start_fleet, images):
    fleet = start_fleet(max_batch=4000)
    body = json.dumps(json_request(images[[0] * 4000], {"timeout": 1000})).encode()
    with connect(fleet.http) as connection:
        connection.sendall(post_head(len(body)) + body)
        status, error = read_response(connection)
    assert status == 504 and "being decoded" in error["error"]
