"""One client's costly requests must not spend another's deadline."""

import gzip
import json
import time
from concurrent.futures import ThreadPoolExecutor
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
from fleets import wait_until
from monitoring import metric, metrics_addresses

BOMB = gzip.compress(bytes(65 << 20))
TOKENS = {"ann": "a" * 16, "bo": "b" * 16}


@pytest.fixture
def tokens(tmp_path):
    path = tmp_path / "tokens"
    path.write_text("".join(f"{tenant} {token}\n" for tenant, token in TOKENS.items()))
    return path


def send_many(stack: ExitStack, fleet, body: bytes, *headers: str) -> list:
    connections = [stack.enter_context(connect(fleet.http)) for _ in range(60)]
    for connection in connections:
        connection.sendall(post_head(len(body), *headers) + body)
    return connections


def test_a_request_does_not_queue_behind_another_tenants_bombs(start_fleet, images, tokens):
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


def test_a_tenant_with_a_share_has_its_flood_refused_and_leaves_room(start_fleet, images, tokens):
    # Five servers of four lanes, with no time to queue.
    slow = {"median_ms": 3000, "deadline_ms": 5000, "lanes": 4}
    fleet = start_fleet(tokens=tokens, tenant_share="ann=0.25", policy="plain", **slow)

    def ask(tenant: str, rows: int, **parameters) -> dict:
        headers = {"Authorization": f"Bearer {TOKENS[tenant]}"}
        return request(fleet, INFER, json_request(images[:rows], parameters), headers)[1]

    def jobs_sent() -> float:
        # A job is its image and under 100 bytes more.
        sent = metric(frontend, "tailcut_link_bytes_total", direction="sent")
        return sent / (images[0].size + 100)

    [frontend] = metrics_addresses(fleet, "frontend")
    with ThreadPoolExecutor() as pool:
        began = time.monotonic()
        flood = pool.submit(ask, "ann", 30, timeout=60_000_000)
        wait_until(lambda: jobs_sent() > 9, "the flood to reach the servers")
        assert "--tenant-share" in ask("ann", 1)["error"]
        # In an idle fleet she borrows up to half of the lanes, until her first rows are answered.
        assert jobs_sent() < 10.5 or time.monotonic() - began > 2
        assert ask("bo", 8)["parameters"]["kind"] == "exact"
    assert flood.result()["parameters"]["kind"] == "exact"


def test_a_tenants_own_rows_do_not_get_its_request_refused(start_fleet, images, tokens):
    # Five servers of eight lanes, of which her share is ten.
    fleet = start_fleet(tokens=tokens, tenant_share="ann=0.25", median_ms=300, lanes=8)
    headers = {"Authorization": f"Bearer {TOKENS['ann']}"}
    status, answer = request(fleet, INFER, json_request(images[:24]), headers)
    assert status == 200, answer


@pytest.mark.parametrize(
    ("share", "fix"), [("cy=0.5", "add one to `--tokens`"), ("ann=25", "at most 1")]
)
def test_a_wrong_share_is_refused(nodes, share, fix):
    ports = ["--http=127.0.0.1:0", "--grpc=127.0.0.1:0"]
    flags = [f"--tenant-share={share}"]
    assert fix in nodes.run("frontend", *ports, *flags, check=False).stderr


def test_a_share_with_no_token_is_warned_of(nodes, tokens):
    flags = ["--http=127.0.0.1:0", "--grpc=127.0.0.1:0", f"--tokens={tokens}"]
    nodes.start("frontend", *flags, "--tenant-share=cy=0.5").wait_for_log("add one to `--tokens`")
