"""No answer leaves after its deadline, and each request gets one response, whatever brought it."""

import contextlib
import ctypes
import hmac
import itertools
import json
import os
import re
import select
import signal
import socket
import ssl
import threading
import time
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from bare_grpc import INFERENCE, UNKNOWN_FRAME, BareGrpc, infer_message, pour
from clients import connect, is_out_of_time, json_request, post_head, read_response
from fleets import PATIENCE_S, ROOT, frozen, wait_until
from freezing import hold_up_answers
from monitoring import metric
from open_bugs import final_check, open_bug
from proxies import running_proxy
from secured import Secured
from test_gone_clients import door_to, post, start  # noqa: F401
from test_triton_api import stream

LIVE = b"GET /v2/health/live HTTP/1.1\r\nHost: tailcut\r\n"


def statuses(connection: socket.socket) -> list[int]:
    """Of all the responses until the connection ends."""
    with connection.makefile("rb") as received:
        return [int(status) for status in re.findall(rb"HTTP/1.1 (\d+) ", received.read())]


@contextlib.contextmanager
def kept_busy(fleet):
    with BareGrpc(fleet.grpc) as client:
        threading.Thread(target=pour, args=[client.socket, UNKNOWN_FRAME], daemon=True).start()
        yield


def test_a_partial_batch_is_not_answered_after_a_freeze(nodes, images):
    work = nodes.folder / "work"
    start(nodes, "--inject-median-ms=500", "--inject-sigma=0.01", f"--work-log={work}")
    fleet = nodes.frontend()
    # Only a frontend that is at work when it freezes hears from its servers before its timers.
    nodes.enter_context(kept_busy(fleet))
    with connect(fleet.http) as connection:
        query = json_request(images[:4], {"timeout": 3_000_000, "allow_partial": True})
        connection.sendall(post(query))
        wait_until(lambda: work.stat().st_size, "the first job to start")
        time.sleep(1)
        with frozen(*fleet.pids("frontends")):
            time.sleep(2.2)
            came_before_the_freeze = select.select([connection], [], [], 0)[0]
        status, body = read_response(connection)
    assert came_before_the_freeze or (status, body.get("reason")) == (504, "deadline")


def test_a_pipelined_request_counts_from_when_it_came(start_fleet, images, door_to):  # noqa: F811
    fleet = start_fleet(policy="plain")
    patient, hasty = (post(json_request(images[:1], {"timeout": it})) for it in (0, 300_000))
    with connect(door_to(fleet).http) as connection:
        with frozen(*fleet.pids("servers")):
            connection.sendall(patient + hasty + patient)
            time.sleep(0.6)
        connection.shutdown(socket.SHUT_WR)
        assert statuses(connection) in ([200, 504, 200], [200, 429, 200])


def test_a_late_tick_shows_a_freeze_that_ends_just_as_a_large_photo_does(fleet):
    photo = (ROOT / "demo/photo.jpg").read_bytes().ljust(30_000, b"\0")
    head = (
        b"POST /classify?timeout=200000 HTTP/1.1\r\nHost: tailcut\r\nContent-Length: 30000\r\n\r\n"
    )
    for _ in range(3):
        with connect(fleet.http) as connection:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.sendall(LIVE + b"\r\n")
            assert read_response(connection)[0] == 200
            time.sleep(0.05)
            with frozen(*fleet.pids("frontends")):
                time.sleep(0.02)
                connection.sendall(head + photo[:15_000])
                time.sleep(0.3)
                connection.sendall(photo[15_000:])
            assert read_response(connection)[0] in (429, 504)


def test_a_brief_freeze_is_noticed_on_a_connection_that_has_long_been_quiet(fleet):
    photo = (ROOT / "demo/photo.jpg").read_bytes().ljust(30_000, b"\0")
    head = b"POST /classify?timeout=65000 HTTP/1.1\r\nContent-Length: 30000\r\n\r\n"
    for _ in range(8):
        with connect(fleet.http) as connection:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.sendall(LIVE + b"\r\n")
            assert read_response(connection)[0] == 200
            time.sleep(0.9)
            with frozen(*fleet.pids("frontends")):
                connection.sendall(head + photo[:15_000])
                time.sleep(0.07)
                connection.sendall(photo[15_000:])
            assert read_response(connection)[0] in (429, 504)


@pytest.mark.parametrize("rows", [1, 4], ids=["read together", "read apart"])
def test_a_pipelined_request_does_not_take_the_stamp_of_the_next(fleet, images, rows):
    patient = post(json_request(images[:1]))
    with connect(fleet.http) as connection:
        connection.sendall(patient)
        assert read_response(connection)[0] == 200
        with frozen(*fleet.pids("frontends")):
            time.sleep(0.1)
            connection.sendall(post(json_request(0 * images[:rows], {"timeout": 500_000})))
            time.sleep(0.7)
            connection.sendall(patient)
        connection.shutdown(socket.SHUT_WR)
        assert statuses(connection) in ([429, 200], [504, 200])


def test_a_large_photo_does_not_take_the_stamp_of_packets_that_a_freeze_held_back(fleet):
    photo = (ROOT / "demo/photo.jpg").read_bytes().ljust(30_000, b"\0")
    head = (
        b"POST /classify?timeout=300000 HTTP/1.1\r\nHost: tailcut\r\nContent-Length: 30000\r\n\r\n"
    )
    with connect(fleet.http) as connection:
        with frozen(*fleet.pids("frontends")):
            time.sleep(0.1)
            # A sender's TCP does this while nothing acknowledges its first packets.
            connection.sendall(head + photo[:15_000])
            time.sleep(0.4)
            connection.sendall(photo[15_000:])
        assert read_response(connection)[0] in (429, 504)


@pytest.mark.parametrize("rows", [1, 4], ids=["read together", "read apart"])
def test_a_request_does_not_take_the_stamp_of_a_line_end_behind_it(fleet, images, rows):
    with connect(fleet.http) as connection:
        with frozen(*fleet.pids("frontends")):
            time.sleep(0.1)
            connection.sendall(post(json_request(0 * images[:rows], {"timeout": 500_000})))
            time.sleep(0.7)
            connection.sendall(b"\r\n")
        assert read_response(connection)[0] in (429, 504)


def test_a_request_does_not_take_the_stamp_of_bytes_that_tls_hides(tmp_path, images):
    with contextlib.ExitStack() as stack:
        secured = Secured(tmp_path, stack)
        context = ssl.create_default_context(cafile=tmp_path / "ca.crt")
        plain = connect(secured.frontend["http"])
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        connection = stack.enter_context(context.wrap_socket(plain, server_hostname="localhost"))
        body = json.dumps(json_request(images[:1], {"timeout": 500_000})).encode()
        sent = post_head(len(body), f"Authorization: Bearer {secured.tokens['photos']}") + body

        def is_answered() -> bool:
            connection.sendall(sent)
            return read_response(connection)[0] == 200

        wait_until(is_answered, "an answer")
        with frozen(secured.frontend["process"].pid):
            time.sleep(0.1)
            connection.sendall(sent)
            time.sleep(0.7)
            # The start of a record, since Python cannot update its keys.
            os.write(connection.fileno(), b"\x17\3")
        assert read_response(connection)[0] in (429, 504)


def record_of(key_log: Path, number: int, contents: bytes) -> bytes:
    """A TLS 1.3 client's record, of a kind that Python cannot send."""
    logged = re.search(r"CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)", key_log.read_text())
    secret = bytes.fromhex(logged[1])

    def derive(label: bytes, length: int) -> bytes:
        info = length.to_bytes(2) + bytes([6 + len(label)]) + b"tls13 " + label + b"\0\1"
        return hmac.digest(secret, info, "sha384")[:length]

    nonce = (int.from_bytes(derive(b"iv", 12)) ^ number).to_bytes(12)
    head = b"\x17\3\3" + (len(contents) + 16).to_bytes(2)
    return head + AESGCM(derive(b"key", 32)).encrypt(nonce, contents, head)


@pytest.mark.parametrize("hidden", [b"\x18\0\0\1\0\x16", b"\x17"], ids=["key update", "no data"])
def test_a_request_does_not_take_the_stamp_of_a_padded_record(tmp_path, images, hidden):
    with contextlib.ExitStack() as stack:
        secured = Secured(tmp_path, stack)
        context = ssl.create_default_context(cafile=tmp_path / "ca.crt")
        context.keylog_filename = key_log = tmp_path / "keys.log"
        plain = connect(secured.frontend["http"])
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        connection = stack.enter_context(context.wrap_socket(plain, server_hostname="localhost"))
        assert connection.cipher()[0] == "TLS_AES_256_GCM_SHA384"
        body = json.dumps(json_request(images[:1], {"timeout": 500_000})).encode()
        sent = post_head(len(body), f"Authorization: Bearer {secured.tokens['photos']}") + body
        records = itertools.count()

        def send():
            connection.sendall(sent)
            next(records)

        def is_answered() -> bool:
            send()
            return read_response(connection)[0] == 200

        wait_until(is_answered, "an answer")
        with frozen(secured.frontend["process"].pid):
            time.sleep(0.1)
            send()
            time.sleep(0.7)
            os.write(connection.fileno(), record_of(key_log, next(records), hidden + bytes(99)))
        assert read_response(connection)[0] in (429, 504)


@pytest.mark.parametrize("hidden", [None, b"\x18\0\0\1\0\x16"], ids=["nothing", "key update"])
def test_a_request_that_is_read_with_its_handshake_keeps_only_its_own_stamp(
    tmp_path, images, hidden
):
    with contextlib.ExitStack() as stack:
        secured = Secured(tmp_path, stack)
        context = secured.trust()
        context.keylog_filename = key_log = tmp_path / "keys.log"
        connection = stack.enter_context(connect(secured.frontend["http"]))
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        tls = context.wrap_bio(incoming, outgoing, server_hostname="localhost")

        def until_done(step):
            while True:
                with contextlib.suppress(ssl.SSLWantReadError):
                    return step()
                connection.sendall(outgoing.read())
                incoming.write(connection.recv(1 << 16) or pytest.fail("it was closed"))

        until_done(tls.do_handshake)
        # It must fit in one read with the handshake's end.
        body = json.dumps(json_request(images[:1] * 0, {"timeout": 3_000_000})).encode()
        tls.write(post_head(len(body), f"Authorization: Bearer {secured.tokens['photos']}") + body)
        with frozen(secured.frontend["process"].pid):
            if hidden:
                connection.sendall(outgoing.read())
            time.sleep(3.1)
            connection.sendall(record_of(key_log, 1, hidden) if hidden else outgoing.read())
        assert int(until_done(tls.read).split()[1]) in ((429, 504) if hidden else (200,))


@pytest.mark.parametrize("cipher", [None, "ECDHE+AESGCM", "ECDHE+CHACHA20"])
def test_a_request_in_tls_that_hides_nothing_keeps_its_own_stamp(tmp_path, images, cipher):
    with contextlib.ExitStack() as stack:
        secured = Secured(tmp_path, stack)
        context = ssl.create_default_context(cafile=tmp_path / "ca.crt")
        if cipher:
            context.maximum_version = ssl.TLSVersion.TLSv1_2
            context.set_ciphers(cipher)
        plain = connect(secured.frontend["http"])
        connection = stack.enter_context(context.wrap_socket(plain, server_hostname="localhost"))
        token = f"Authorization: Bearer {secured.tokens['photos']}"
        body = json.dumps(json_request(images[:1], {"timeout": 3_000_000})).encode()

        def is_answered() -> bool:
            connection.sendall(post_head(len(body), token) + body)
            return read_response(connection)[0] == 200

        wait_until(is_answered, "an answer")
        with frozen(secured.frontend["process"].pid):
            time.sleep(3.1)
            connection.sendall(post_head(len(body), token) + body)
        assert read_response(connection)[0] == 200


def test_a_request_does_not_take_the_stamp_of_its_connections_end(fleet, images):
    with connect(fleet.http) as connection:
        with frozen(*fleet.pids("frontends")):
            time.sleep(0.1)
            connection.sendall(post(json_request(images[:1], {"timeout": 500_000})))
            time.sleep(0.7)
            connection.shutdown(socket.SHUT_WR)
        assert statuses(connection) in ([429], [504])


@pytest.mark.parametrize("drain_ms", [0, 60_000])
def test_a_drain_answers_every_request_of_a_pipeline(start_fleet, images, drain_ms):
    fleet = start_fleet(policy="plain", median_ms=500, drain_ms=drain_ms)
    [pid] = fleet.pids("frontends")
    with connect(fleet.http) as connection:
        connection.sendall(post(json_request(images[:1])) * 4)
        os.kill(pid, signal.SIGTERM)
        answered = statuses(connection)
    if drain_ms:
        os.kill(pid, signal.SIGKILL)
    assert answered == [200] * 4


def test_a_line_end_after_a_body_draws_no_second_response(start_fleet, images):
    fleet = start_fleet(policy="plain", read_timeout_ms=1000)
    with connect(fleet.http) as connection:
        connection.sendall(post(json_request(images[:1])) + b"\r\n")
        time.sleep(2)
        connection.shutdown(socket.SHUT_WR)
        assert statuses(connection) == [200]


def test_a_body_in_a_pipeline_is_never_taken_for_a_request(start_fleet, tmp_path, door_to):  # noqa: F811
    (tokens := tmp_path / "tokens").write_text(f"ann {'a' * 16}\n")
    door, hidden = door_to(start_fleet(tokens=tokens)), LIVE + b"\r\n"
    for before in range(40):
        with connect(door.http) as connection:
            connection.sendall(hidden * before + LIVE + b"Content-Length: %d\r\n\r\n" % len(hidden))
            received = b""
            while received.count(b"HTTP/1.1 ") <= before:
                received += connection.recv(1 << 16) or pytest.fail("a request got no response")
            # The door waits only a moment before it closes the connection for good.
            with contextlib.suppress(OSError):
                connection.sendall(hidden)
                connection.shutdown(socket.SHUT_WR)
                assert statuses(connection) == []


def test_requests_in_chunks_can_be_pipelined(fleet, images):
    body = json.dumps(json_request(images[:1])).replace(", ", ",\n\n", 9).encode()
    head = b"POST /v2/models/fashion/infer HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
    with connect(fleet.http) as connection:
        connection.sendall((head + b"%x\r\n%s\r\n0\r\n\r\n" % (len(body), body)) * 3)
        connection.shutdown(socket.SHUT_WR)
        assert statuses(connection) == [200] * 3


def test_an_answer_that_waited_behind_another_in_a_stream_is_refused(nodes, images, door_to):  # noqa: F811
    first, fleet = start(nodes)
    with stream(door_to(fleet)) as (send, receive):
        hold_up_answers(nodes, first, fleet, send, images)
        receive()
        assert all(receive()[1] for _ in range(4))


def test_an_answer_that_is_refused_as_it_leaves_is_not_counted_as_answered(nodes, images):
    first, fleet = start(nodes)
    with stream(fleet) as (send, receive):
        hold_up_answers(nodes, first, fleet, send, images)
        answers = sum(receive()[1] is None for _ in range(5))
    assert metric(fleet.http, "tailcut_queries_total", kind="exact") == answers


def test_a_proxy_counts_the_answers_that_it_refuses_as_late(nodes, images):
    first, fleet = start(nodes)
    with running_proxy([fleet.http]) as proxy:
        with stream(proxy) as (send, receive):
            hold_up_answers(nodes, first, fleet, send, images)
            refused = sum(receive()[1] is not None for _ in range(5))
        passed_on = metric(fleet.http, "tailcut_queries_total", kind="refused")
        counted = metric(proxy.http, "tailcut_proxy_refusals_total")
    assert refused - passed_on <= counted <= refused


def test_a_message_that_finds_no_memory_costs_its_stream_no_other(start_fleet, images):
    with stream(start_fleet(policy="plain", max_buffered_mb=1)) as (send, receive):
        send(images[:2000], request_id="large")
        send(images[:1], request_id="small")
        outcomes = [receive(), receive()]
    [error] = (error for _, error in outcomes if error)
    assert error.message().startswith("overloaded")
    assert [result.get_response().id for result, _ in outcomes if result] == ["small"]


def test_a_compressed_message_with_an_id_waits_for_no_other(start_fleet, images, door_to):  # noqa: F811
    fleet = start_fleet(policy="plain", deadline_ms=60_000)
    with stream(door_to(fleet), compression_algorithm="gzip") as (send, receive):
        with frozen(*fleet.pids("servers")):
            send(0 * images[:1], request_id="patient")
            send(0 * images[:1], request_id="hasty", timeout=50_000)
            assert is_out_of_time(receive()[1].message())
        assert receive()[0].get_response().id == "patient"


@pytest.mark.parametrize("is_new", [True, False], ids=["new connection", "open connection"])
def test_a_proxy_on_a_unix_socket_counts_a_pause(fleet, images, is_new):
    name = f"tailcut-test-{os.getpid()}"

    def open_one():
        connection = socket.socket(socket.AF_UNIX)
        connection.settimeout(PATIENCE_S)
        connection.connect(f"\0{name}")
        return connection

    with running_proxy([fleet.http], http=f"unix:@{name}") as proxy, open_one() as old:
        old.sendall(post(json_request(images[:1])))
        assert read_response(old)[0] == 200
        with frozen(proxy.process.pid):
            time.sleep(0.1)
            connection = open_one() if is_new else old
            connection.sendall(post(json_request(images[:1], {"timeout": 500_000})))
            time.sleep(0.7)
        with connection:
            status, body = read_response(connection)
    assert status != 200 and is_out_of_time(body["error"])


def test_the_first_request_on_a_unix_socket_does_not_count_from_the_proxys_start(fleet, images):
    name = f"tailcut-test-{os.getpid()}"
    with (
        running_proxy([fleet.http], http=f"unix:@{name}") as proxy,
        socket.socket(socket.AF_UNIX) as connection,
    ):
        time.sleep(5)
        connection.settimeout(PATIENCE_S)
        with frozen(proxy.process.pid):
            connection.connect(f"\0{name}")
            connection.sendall(post(json_request(images[:1], {"timeout": 4_500_000})))
        assert read_response(connection)[0] == 200


def test_a_call_whose_age_is_unknown_is_not_told_that_its_deadline_has_passed(fleet, images):
    with BareGrpc(fleet.grpc) as client:
        client.ending(client.call(f"{INFERENCE}/ServerLive"))
        with frozen(*fleet.pids("frontends")):
            time.sleep(3.2)
            call = client.call(f"{INFERENCE}/ModelInfer", infer_message(images[:1], timeout=3e6))
            sent = time.monotonic()
        reason = client.ending(call).get("reason")
    assert reason != "deadline" or time.monotonic() - sent > 3


@open_bug("Linux has no write that fails after a given time")
def test_a_pause_as_the_write_begins_makes_no_answer_late(start_fleet, images):
    fleet, libc = start_fleet(policy="plain"), ctypes.CDLL(None)
    [pid] = fleet.pids("frontends")
    seize, interrupt, to_next_call, detach = 0x4206, 0x4207, 24, 17

    def is_writing_an_answer() -> bool:
        """Follows the second argument as that of `sendmsg`."""
        with contextlib.suppress(OSError, OverflowError), open(f"/proc/{pid}/mem", "rb") as memory:
            place = int(Path(f"/proc/{pid}/syscall").read_text().split()[2], 16) + 16
            for _ in range(2):
                place = int.from_bytes(os.pread(memory.fileno(), 8, place), "little")
            return os.pread(memory.fileno(), 12, place) == b"HTTP/1.1 200"
        return False

    if libc.ptrace(seize, pid, None, None) or libc.ptrace(interrupt, pid, None, None):
        pytest.skip("threads cannot be traced here")
    with connect(fleet.http) as connection:
        connection.sendall(query := post(json_request(images[:1], {"timeout": 3_000_000})))
        give_up = time.monotonic() + PATIENCE_S
        try:
            while os.waitpid(pid, 0) and not is_writing_an_answer():
                assert time.monotonic() < give_up
                if select.select([connection], [], [], 0)[0]:
                    assert read_response(connection)[0] != 200
                    connection.sendall(query)
                libc.ptrace(to_next_call, pid, None, None)
            time.sleep(3)
        finally:
            libc.ptrace(detach, pid, None, None)
        status, _ = read_response(connection)
    final_check(status != 200, status)
