"""A refusal, too, should come by its deadline. The last tests here show where it does not."""

import gzip
import json
import os
import resource
import selectors
import ssl
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from bare_grpc import INFERENCE, BareGrpc, infer_message
from clients import INFER, connect, json_request, post_head, read_response, request
from fleets import PATIENCE_S, free_ports, frozen, wait_until
from proxies import counter, running_proxy
from secured import Secured
from test_gone_clients import door_to, post  # noqa: F401
from test_withdrawals import held_up, name_of

TIMEOUT_S, GRACE_S = 0.005, 0.005
GZIP = {"content-encoding": "gzip"}


def holding_up(node, fifo):
    """A node that reads this file as it starts is held up for as long as the result is open."""

    def open_fifo():
        assert node.process.poll() is None, node.log.read_text()
        with suppress(OSError):
            return os.open(fifo, os.O_WRONLY | os.O_NONBLOCK)

    return open(wait_until(open_fifo, "it to read"), "w")


def test_a_frontend_that_is_starting_takes_no_connection_before_it_can_read_it(nodes):
    os.mkfifo(tokens := nodes.folder / "tokens")
    http, grpc = (f"127.0.0.1:{port}" for port in free_ports(2))
    node = nodes.start("frontend", f"--http={http}", f"--grpc={grpc}", f"--tokens={tokens}")
    with holding_up(node, tokens), pytest.raises(ConnectionRefusedError):
        connect(http).close()


def test_a_proxy_that_is_starting_takes_no_connection_before_it_can_read_it(nodes):
    os.mkfifo(authorities := nodes.folder / "authorities")
    http, frontend = (f"127.0.0.1:{port}" for port in free_ports(2))
    flags = f"--http={http}", f"--frontends=https://{frontend}", f"--frontends-ca={authorities}"
    with holding_up(nodes.start("proxy", *flags), authorities):
        pytest.raises(ConnectionRefusedError, connect, http)


@pytest.mark.parametrize("kind", ["frontend", "proxy"])
def test_a_starting_door_has_grown_its_table_of_descriptors_before_it_listens(nodes, kind):
    """Growing it stops the thread for tens of milliseconds."""
    os.mkfifo(fifo := nodes.folder / "fifo")
    http, other = (f"127.0.0.1:{port}" for port in free_ports(2))
    flags = {
        "frontend": [f"--grpc={other}", f"--tokens={fifo}"],
        "proxy": [f"--frontends=https://{other}", f"--frontends-ca={fifo}"],
    }
    node = nodes.start(kind, f"--http={http}", *flags[kind])
    with holding_up(node, fifo):
        status = Path(f"/proc/{node.process.pid}/status").read_text()
        assert int(status.partition("FDSize:")[2].split()[0]) >= 1024


def test_a_crowd_whose_time_is_up_is_refused_unparsed(start_fleet, images, tmp_path):
    """Had they been parsed, their shape would be found to be wrong."""
    (tokens := tmp_path / "tokens").write_text(f"ann {'a' * 16}\n")
    fleet = start_fleet(policy="plain", tokens=tokens)

    def query(timeout_us: int, token="a" * 16, **changes) -> bytes:
        body = json.dumps(json_request(images[:1], {"timeout": timeout_us}, **changes)).encode()
        return post_head(len(body), f"Authorization: Bearer {token}") + body

    with ExitStack() as stack:
        *crowd, patient, stranger = (stack.enter_context(connect(fleet.http)) for _ in range(300))
        with frozen(*fleet.pids("frontends")):
            for connection in crowd:
                connection.sendall(query(5000, shape=[1]))
            patient.sendall(query(0))
            stranger.sendall(query(5000, token="b" * 16))
            time.sleep(0.2)
        assert {read_response(connection)[0] for connection in crowd} in ({504}, {400, 504})
        assert [read_response(it)[0] for it in (patient, stranger)] == [200, 401]
        for connection in crowd:
            connection.sendall(query(0))
            assert read_response(connection)[0] == 200


@pytest.mark.parametrize("padding", [0, 300_000])
def test_the_parameters_of_another_object_do_not_get_a_request_refused(
    fleet,
    images,
    door_to,  # noqa: F811
    padding,
):
    door = door_to(fleet)
    pids = fleet.pids("frontends") if door is fleet else [door.process.pid]
    other = {"id": '}"}', "padding": " " * padding, "gateway": {"parameters": {"timeout": 1}}}
    patient = post(json_request(images[:1]) | other)
    with ExitStack() as stack:
        *crowd, last = (stack.enter_context(connect(door.http)) for _ in range(300))
        with frozen(*pids):
            for connection in crowd:
                connection.sendall(post(json_request(images[:1], {"timeout": 5000})))
            last.sendall(patient[:4000])
            time.sleep(0.2)
        last.sendall(patient[4000:])
        assert read_response(last)[0] == 200


HASTY = {"parameters": {"timeout": 1}}
MANY = [""] * 40_000


@pytest.mark.parametrize(
    "other",
    [
        {'not "parameters': {"timeout": 1}},
        {"hops": [HASTY] * 3},
        {"hops": [MANY, HASTY, MANY]},
    ],
)
def test_a_large_request_is_not_refused_for_what_looks_like_its_timeout(fleet, images, other):
    body = json_request(images[:1]) | other | {"padding": " " * 300_000}
    assert request(fleet, INFER, body)[0] == 200


def test_a_proxy_finds_a_timeout_behind_a_field_that_it_does_not_know(start_fleet, images):
    fleet = start_fleet(policy="plain", deadline_ms=50)
    message = b"\xa0\x06\x01" + infer_message(images[:1], timeout=60_000_000)
    with running_proxy([fleet.http]) as proxy, BareGrpc(proxy.grpc) as client:
        wait_until(lambda: counter(proxy.http, "tailcut_proxy_frontends_ready"), "the frontend")
        with frozen(*fleet.pids("frontends")):
            call = client.call(f"{INFERENCE}/ModelInfer", message)
            time.sleep(0.3)
        assert client.ending(call)["grpc-status"] == "0"


@pytest.mark.parametrize("odd", [b"\xa3\6\xa4\6", b"\xa0\6\1" * 300], ids=["a group", "numbers"])
def test_a_frontend_takes_no_message_whose_timeout_a_proxy_would_miss(fleet, images, odd):
    with BareGrpc(fleet.grpc) as client:
        message = odd + infer_message(images[:1], timeout=60_000_000)
        assert client.ending(client.call(f"{INFERENCE}/ModelInfer", message))["grpc-status"] == "3"


def test_a_frontend_takes_no_array_for_a_request_since_a_proxy_would_miss_its_timeout(
    fleet, images
):
    members = [None, {"timeout": 60_000_000}, json_request(images[:1])["inputs"]]
    for absent in range(16):
        assert request(fleet, INFER, json.dumps(members + [None] * absent).encode())[0] == 400


def test_the_body_of_a_request_that_is_shed_is_never_taken_for_a_request(start_fleet):
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    fleet = start_fleet(policy="plain", deadline_ms=12)
    body = b"GET /v2/health/ready HTTP/1.1\r\n\r\n" * 600
    head = b"POST /classify HTTP/1.1\r\nContent-Length: %d\r\n\r\n" % len(body)
    with ExitStack() as stack:
        crowd = [stack.enter_context(connect(fleet.http)) for _ in range(3000)]
        with frozen(*fleet.pids("frontends")):
            for connection in crowd:
                connection.sendall(head + body)
        assert 429 in {read_response(connection)[0] for connection in crowd}
        for connection in crowd:
            connection.sendall(b"GET /v2/health/live HTTP/1.1\r\n\r\n")
            assert read_response(connection) == (200, {"live": True})


@pytest.mark.parametrize("is_shown", [True, False], ids=["at its start", "the default"])
def test_a_compressed_body_waits_no_longer_than_its_timeout(start_fleet, is_shown):
    """Had it waited its turn, it would be found to be too large."""
    settings = {"deadline_ms": 20_000 if is_shown else 1, "read_timeout_ms": PATIENCE_S * 1000}
    fleet = start_fleet(policy="plain", decode_threads=1, **settings)
    start = json.dumps({"parameters": {"timeout": 1000} if is_shown else {}}).encode()
    bomb = gzip.compress(start + bytes(17 << 20))
    with ExitStack() as stack:
        crowd = [stack.enter_context(connect(fleet.http)) for _ in range(50)]
        with frozen(*fleet.pids("frontends")):
            for connection in crowd:
                connection.sendall(post_head(len(bomb), "Content-Encoding: gzip") + bomb)
        reasons = [read_response(connection)[1]["reason"] for connection in crowd]
    assert {"deadline", "overloaded"} & set(reasons)


def test_a_small_compressed_body_needs_no_other_thread(start_fleet, images):
    fleet = start_fleet(policy="plain")
    body = gzip.compress(json.dumps(json_request(images[:2], {"timeout": 30_000_000})).encode())
    with held_up(*fleet.pids("frontends"), "starter"):
        assert request(fleet, INFER, body, GZIP)[0] == 200


def test_a_compressed_binary_body_that_names_no_timeout_has_the_default(start_fleet, images):
    """If it were thought to hide one, it would wait for its thread."""
    fleet = start_fleet(policy="plain", deadline_ms=500, read_timeout_ms=600_000)
    tensor = {"name": "image", "datatype": "UINT8", "shape": images[:64].shape}
    size = {"parameters": {"binary_data_size": images[:64].nbytes}}
    start = json.dumps({"inputs": [tensor | size]}).encode()
    body = gzip.compress(start + images[:64].tobytes())
    headers = GZIP | {"inference-header-content-length": str(len(start))}
    with held_up(*fleet.pids("frontends"), "starter"):
        assert request(fleet, INFER, body, headers)[0] in (429, 504)
    wait_until(lambda: request(fleet, INFER, body, headers)[0] == 200, "an answer")


def test_a_lone_compressed_body_is_not_refused_unread_while_its_thread_waits(start_fleet, images):
    fleet = start_fleet(policy="plain", deadline_ms=50, read_timeout_ms=PATIENCE_S * 1000)
    text = json.dumps(json_request(images[:1], {"timeout": 50_000_000}))
    body = gzip.compress(text.rjust(2 << 20).encode(), 0)
    with connect(fleet.http) as connection:
        assert request(fleet, INFER, gzip.compress(bytes(50_000)), GZIP)[0] == 400
        with held_up(*fleet.pids("frontends"), "starter"):
            connection.sendall(post_head(len(body), "Content-Encoding: gzip") + body)
            time.sleep(0.5)
        assert read_response(connection)[0] == 200


def test_a_first_request_in_tls_does_not_wait_for_the_thread_of_handshakes(tmp_path, images):
    with ExitStack() as stack:
        secured = Secured(tmp_path, stack)
        pid = secured.frontend["process"].pid
        [thread] = (it for it in Path(f"/proc/{pid}/task").iterdir() if name_of(it) == "handshakes")
        connection = stack.enter_context(connect(secured.frontend["http"]))
        context = ssl.create_default_context(cafile=tmp_path / "ca.crt")
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        tls = context.wrap_bio(incoming, outgoing, server_hostname="localhost")

        def until_done(step):
            while True:
                with suppress(ssl.SSLWantReadError):
                    return step()
                connection.sendall(outgoing.read())
                incoming.write(connection.recv(1 << 16) or pytest.fail("it was closed"))

        until_done(tls.do_handshake)
        body = json.dumps(json_request(images[:1], {"timeout": 1})).encode()
        tls.write(post_head(len(body), f"Authorization: Bearer {secured.tokens['photos']}") + body)
        wait_until(lambda: ") S " in (thread / "stat").read_text(), "the thread to sleep")
        with held_up(pid, "handshakes"):
            assert until_done(tls.read).startswith(b"HTTP/1.1 ")


def wait_for_responses(connections: list, each: int):
    owed = dict.fromkeys(connections, each)
    with selectors.DefaultSelector() as selector:
        for connection in connections:
            selector.register(connection, selectors.EVENT_READ)
        while any(owed.values()) and (ready := selector.select(2)):
            for key, _ in ready:
                received = key.fileobj.recv(1 << 20) or pytest.fail("a connection was closed")
                owed[key.fileobj] -= received.count(b"HTTP/1.1 ")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it is known only once all has been decompressed"
)
def test_a_timeout_at_the_end_of_a_large_compressed_body_is_kept(fleet):
    text = json.dumps({"id": os.urandom(7 << 20).hex(), "parameters": {"timeout": 1000}})
    body = gzip.compress(text.encode(), 1)
    with connect(fleet.http) as connection:
        connection.sendall(post_head(len(body), "Content-Encoding: gzip") + body[:-1])
        sent = time.monotonic()
        connection.sendall(body[-1:])
        read_response(connection)
        assert time.monotonic() - sent < 0.001 + GRACE_S


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="3,000 writes alone take longer than that"
)
def test_a_frontend_that_wakes_refuses_its_backlog_at_once(start_fleet, images):
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    fleet = start_fleet(policy="plain")
    query = post(json_request(images[:1], {"timeout": int(TIMEOUT_S * 1e6)}))
    with ExitStack() as stack:
        crowd = [stack.enter_context(connect(fleet.http)) for _ in range(3000)]
        with frozen(*fleet.pids("frontends")):
            for connection in crowd:
                connection.sendall(query)
            time.sleep(0.1)
            woke = time.monotonic()
        # No one connection will do: the last to be opened may be the first to be read.
        for connection in crowd[::100]:
            connection.recv(1)
        assert time.monotonic() - woke < TIMEOUT_S + GRACE_S


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="requests can come faster than they can be refused"
)
def test_an_overloaded_frontend_refuses_in_time(start_fleet, images):
    fleet = start_fleet(policy="plain")
    query = post(json_request(images[:1], {"timeout": int(TIMEOUT_S * 1e6)}))
    with ExitStack() as stack:
        crowd = [stack.enter_context(connect(fleet.http)) for _ in range(500)]
        # They come all at once, however slowly we send them.
        with frozen(*fleet.pids("frontends")):
            for connection in crowd:
                connection.sendall(query * 20)
            sent = time.monotonic()
        wait_for_responses(crowd, 20)
        assert time.monotonic() - sent < TIMEOUT_S + GRACE_S
