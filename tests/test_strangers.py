"""Whoever has shown no token gets a small share of a frontend, and is the first to be dropped."""

import contextlib
import os
import resource
import signal
import socket
import struct
import threading
import time
from pathlib import Path

import pytest

from bare_grpc import INFERENCE, UNKNOWN_FRAME, WATCH, BareGrpc, infer_message, pour
from clients import INFER, connect, json_request, post_head, read_response, request
from crowds import PREFACE, calls, frame, head
from fleets import PATIENCE_S, frozen, wait_until
from open_bugs import final_check, open_bug
from proxies import Relay, counted, counter, relay_frame, running_proxy, varint
from test_gone_clients import door_to  # noqa: F401
from test_overload import memory_kb

ANN, BO = "a" * 16, "b" * 16
REQUESTS = "tailcut_proxy_requests_total"


@pytest.fixture
def tokens(tmp_path):
    (file := tmp_path / "tokens").write_text(f"ann {ANN}\nbo {BO}\n")
    return file


def reasons_for_watches(client: BareGrpc, count: int) -> list:
    return [client.head(client.call(WATCH)).get("reason") for _ in range(count)]


def test_a_stranger_can_keep_only_a_few_calls_open(start_fleet, tokens):
    with BareGrpc(start_fleet(tokens=tokens).grpc) as client:
        reasons = reasons_for_watches(client, 200)
    assert reasons[0] is None and set(reasons[32:]) == {"unauthenticated"}


def test_a_stranger_that_opens_calls_by_the_hundred_is_hung_up_on(start_fleet, tokens):
    fleet = start_fleet(tokens=tokens)
    with BareGrpc(fleet.grpc) as client:
        client.ending(client.call(f"{INFERENCE}/ServerLive"))
        with frozen(*fleet.pids("frontends")):
            calls = [client.call(WATCH) for _ in range(400)]
        with pytest.raises(ConnectionError):
            client.head(calls[-1])


def test_what_a_grpc_client_sends_once_it_is_hung_up_on_is_discarded(start_fleet, tokens):
    with connect(start_fleet(tokens=tokens).grpc) as connection:
        connection.sendall(calls(head(), 1000) + bytes(32 << 20))


@pytest.mark.parametrize("is_known", [True, False])
def test_strangers_long_heads_leave_room_for_a_tenants(start_fleet, tokens, is_known):
    fleet = start_fleet(tokens=tokens, read_timeout_ms=60_000)
    head = f"GET /v2 HTTP/1.1\r\nhost: a\r\nauthorization: Bearer {ANN}\r\nbaggage: ".encode()

    def status(connection, baggage: int) -> int:
        connection.sendall(head + b"x" * baggage + b"\r\n\r\n")
        return read_response(connection)[0]

    def is_full() -> bool:
        with contextlib.suppress(OSError):
            for size in [60_000] * 20 + [8300] * 8:
                strangers.enter_context(connect(fleet.http)).sendall(
                    b"GET / HTTP/1.1\r\nx: " + b"x" * size
                )
        with connect(fleet.http) as newcomer:
            return status(newcomer, 20_000) != 200

    with contextlib.ExitStack() as strangers, connect(fleet.http) as tenant:
        assert status(tenant, 1) == 200
        was_full = any(is_full() for _ in range(30))
        assert status(tenant, 20_000) == 200 if is_known else not was_full


def test_the_oldest_strangers_long_heads_make_room_for_newer_ones(start_fleet, tokens):
    fleet = start_fleet(tokens=tokens, read_timeout_ms=600_000)
    with contextlib.ExitStack() as stack:
        strangers = [stack.enter_context(connect(fleet.http)) for _ in range(1000)]
        for stranger in strangers:
            stranger.sendall(b"GET / HTTP/1.1\r\nx: " + b"x" * 60_000)
        with contextlib.suppress(ConnectionError):
            assert strangers[0].recv(1) == b""
        strangers[-1].sendall(f"\r\nauthorization: Bearer {ANN}\r\n\r\n".encode())
        assert read_response(strangers[-1])[0] == 404


def test_those_who_were_hung_up_on_leave_nothing_behind(start_fleet, tokens):
    fleet = start_fleet(tokens=tokens)
    [pid] = fleet.pids("frontends")
    with BareGrpc(fleet.grpc) as client:
        client.flush = lambda: None
        for _ in range(1000):
            client.call(WATCH)
        calls = PREFACE + client.h2.data_to_send()
    before = memory_kb(pid)
    for _ in range(200):
        with connect(fleet.grpc) as connection, contextlib.suppress(ConnectionError):
            connection.sendall(calls)
            connection.shutdown(socket.SHUT_WR)
            while connection.recv(1 << 16):
                pass
    assert memory_kb(pid) - before < 50_000


def test_open_calls_are_bounded_over_all_connections_and_a_probe_still_gets_in(start_fleet):
    fleet = start_fleet(policy="plain")
    with contextlib.ExitStack() as stack:
        *watchers, prober = (stack.enter_context(BareGrpc(fleet.grpc)) for _ in range(42))
        reasons = [reason for it in watchers for reason in reasons_for_watches(it, 210)]
        assert (reasons[0], reasons[-1]) == (None, "overloaded")
        assert prober.ending(prober.call(f"{INFERENCE}/ServerLive"))["grpc-status"] == "0"


def test_a_streams_requests_count_as_open_calls(start_fleet, images):
    fleet = start_fleet(policy="plain", deadline_ms=60_000)
    with contextlib.ExitStack() as stack, frozen(*fleet.pids("servers")):
        for _ in range(10):
            client = stack.enter_context(BareGrpc(fleet.grpc))
            call = client.call(
                f"{INFERENCE}/ModelStreamInfer", infer_message(images[:1]), is_last=False
            )
            # The refusals of these empty messages wait behind the first one's answer.
            client.h2.send_data(call, bytes(5) * 1000)
            client.flush()
        wait_until(lambda: reasons_for_watches(client, 1) == ["overloaded"], "no room for a call")


def test_a_relay_takes_no_call_that_would_never_end(fleet):
    with Relay(fleet.http) as relay:
        head = b"\0\1" + 2 * varint(time.monotonic_ns()) + b"\0\1"
        relay.send(head + counted(b"POST", WATCH.encode(), b""), bytes(5))
        assert b"reason:unknown_path" in relay.receive()[0]


def test_a_relay_that_stalls_within_a_frame_is_closed(start_fleet):
    with Relay(start_fleet(read_timeout_ms=1000).http) as relay:
        relay.socket.sendall(struct.pack("<II", 200_000, 0) + bytes(100_000))
        relay.stream.read()


def test_strangers_give_their_places_to_a_tenant(start_fleet, tokens, images):
    fleet = start_fleet(tokens=tokens, max_connections=8)
    query, shown = json_request(images[:1]), {"authorization": f"Bearer {ANN}"}
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(AssertionError, OSError):
            for _ in range(8):
                stack.enter_context(Relay(fleet.http))
        wait_until(lambda: request(fleet, INFER, query, shown)[0] == 200, "a place")


def cpu_s(pid: int) -> float:
    """Of the thread that serves requests."""
    fields = Path(f"/proc/{pid}/task/{pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


@pytest.mark.parametrize("port", ["http", "grpc"])
def test_frames_that_are_no_requests_get_little_of_the_thread(start_fleet, tokens, port):
    fleet = start_fleet(tokens=tokens)
    [pid] = fleet.pids("frontends")
    stranger = Relay(fleet.http) if port == "http" else BareGrpc(fleet.grpc)
    cancel = relay_frame(b"\1\0")
    frame = cancel if port == "http" else UNKNOWN_FRAME

    with stranger:
        began, before = time.monotonic(), cpu_s(pid)
        threading.Thread(target=pour, args=[stranger.socket, frame], daemon=True).start()
        time.sleep(2)
        assert cpu_s(pid) - before < (time.monotonic() - began) / 2


def test_strangers_get_little_of_the_thread_by_connecting_again_and_again(start_fleet, tokens):
    fleet = start_fleet(tokens=tokens)
    [pid], sent = fleet.pids("frontends"), calls(head(), 1000)
    with contextlib.ExitStack() as stack:
        with frozen(pid):
            strangers = [stack.enter_context(connect(fleet.grpc)) for _ in range(900)]
            for stranger in strangers:
                stranger.sendall(sent)
        began, before = time.monotonic(), cpu_s(pid)
        for stranger in strangers:
            with contextlib.suppress(ConnectionError):
                stranger.recv(1)
        assert cpu_s(pid) - before < (time.monotonic() - began) * 0.6


def test_a_revoked_token_ends_its_streams(start_fleet, tokens, door_to):  # noqa: F811
    with BareGrpc(door_to(start_fleet(tokens=tokens)).grpc) as client:
        stream = client.call(f"{INFERENCE}/ModelStreamInfer", token=BO, is_last=False)
        assert "reason" not in client.head(stream)
        tokens.write_text(f"ann {ANN}\n")
        assert client.ending(stream)["reason"] == "unauthenticated"


def test_a_revoked_token_loses_its_connections_unless_they_show_another(
    start_fleet, tokens, images
):
    fleet = start_fleet(tokens=tokens)
    with (
        BareGrpc(fleet.grpc) as watcher,
        BareGrpc(fleet.grpc) as renewed,
        Relay(fleet.http) as relay,
    ):
        for client, token in [(watcher, BO), (renewed, BO), (renewed, ANN)]:
            client.head(client.call(WATCH, token=token))
        relay.call(images[:1], token=BO)
        relay.response()
        tokens.write_text(f"ann {ANN}\n")
        relay.stream.read()
        while watcher.socket.recv(1 << 16):
            pass
        assert "reason" not in renewed.head(renewed.call(WATCH))


def test_a_proxy_refuses_a_stranger_before_it_reads_the_body(start_fleet, tokens):
    fleet = start_fleet(tokens=tokens)
    with running_proxy([fleet.http], "--read-timeout-ms=1000") as proxy, connect(proxy.http) as it:
        it.sendall(post_head(10 << 20) + bytes(1 << 10))
        assert read_response(it)[0] == 401


def test_a_proxy_serves_probes_and_tenants_and_no_strangers_call(start_fleet, tokens, images):
    with running_proxy([start_fleet(tokens=tokens).http]) as proxy, BareGrpc(proxy.grpc) as client:
        for method in ["ModelInfer", "ModelStreamInfer"]:
            call = client.call(f"{INFERENCE}/{method}", token="a guess", is_last=False)
            assert client.ending(call)["reason"] == "unauthenticated"
        assert client.ending(client.call(f"{INFERENCE}/ServerLive"))["grpc-status"] == "0"
        assert request(proxy, "/v2/health/ready", method="GET")[0] == 200
        call = client.call(f"{INFERENCE}/ModelInfer", infer_message(images[:1]), token=ANN)
        assert client.ending(call)["grpc-status"] == "0"


def test_strangers_give_their_places_at_a_proxy_to_a_tenant(start_fleet, tokens, images):
    fleet, flags = start_fleet(tokens=tokens), ["--max-connections=8", "--read-timeout-ms=600000"]
    query, shown = json_request(images[:1]), {"authorization": f"Bearer {ANN}"}
    with running_proxy([fleet.http], *flags) as proxy, contextlib.ExitStack() as stack:
        wait_until(lambda: request(proxy, "/v2", method="GET")[0] == 401, "the frontend")
        for _ in range(12):
            stack.enter_context(connect(proxy.http))

        def is_served() -> bool:
            with contextlib.suppress(ConnectionError):
                return request(proxy, INFER, query, shown)[0] == 200

        wait_until(is_served, "a place")


def test_a_proxy_takes_a_burst_of_calls_with_a_token_that_it_has_not_seen(
    start_fleet, tokens, images
):
    fleet, message = start_fleet(tokens=tokens, deadline_ms=60_000), infer_message(images[:1])
    with running_proxy([fleet.http]) as proxy:
        wait_until(lambda: request(proxy, "/v2", method="GET")[0] == 401, "the frontend")
        with BareGrpc(proxy.grpc) as client:
            with frozen(*fleet.pids("frontends")):
                burst = [
                    client.call(f"{INFERENCE}/ModelInfer", message, token=ANN) for _ in range(60)
                ]
                client.ending(client.call(WATCH))
            assert {client.ending(it)["grpc-status"] for it in burst} == {"0"}


@open_bug("it cannot be told from a stranger")
def test_probes_do_not_wait_for_a_flood_that_looks_like_them(start_fleet, tokens):
    fleet = start_fleet(tokens=tokens)
    with BareGrpc(fleet.grpc) as client:
        client.flush = lambda: None
        client.call(f"{INFERENCE}/ServerLive")
        sent = PREFACE + client.h2.data_to_send()
    shares = waits_of_probes(fleet, sent, "127.0.0.1")
    final_check(shares[4] < 0.25, shares)


def test_a_probe_from_another_address_does_not_wait_for_a_flood(start_fleet, tokens):
    assert waits_of_probes(start_fleet(tokens=tokens), calls(head(), 1000), "127.0.0.2")[3] < 0.5


def test_nor_does_one_from_its_own_address_that_has_sent_far_less(start_fleet, tokens):
    # Without this, a door that wakes would tell them apart by their timeouts.
    padding = frame(0xFA, bytes(9000), stream=0)
    fleet = start_fleet(tokens=tokens)
    assert waits_of_probes(fleet, calls(head(), 1000), "127.0.0.1", padding)[3] < 0.5


def waits_of_probes(fleet, sent: bytes, source: str, padding=b"") -> list[float]:
    """In five floods, as shares of their time, the least first."""
    host, port = fleet.grpc.rsplit(":", 1)

    def share_of_the_floods_time() -> float:
        with contextlib.ExitStack() as stack:
            with frozen(*fleet.pids("frontends")):
                flood, probes = [], []
                for number in range(900):
                    if number % 90 == 45:
                        probe = stack.enter_context(BareGrpc(fleet.grpc))
                        probe.socket.sendall(padding)
                        probes.append((probe, probe.call(f"{INFERENCE}/ServerLive")))
                    stranger = socket.create_connection((host, port), PATIENCE_S, (source, 0))
                    flood.append(stack.enter_context(stranger))
                    stranger.sendall(sent)
                woke = time.monotonic()
            for probe, call in probes:
                probe.ending(call)
            waited = time.monotonic() - woke
            for stranger in flood:
                with contextlib.suppress(ConnectionError):
                    stranger.recv(1)
            return waited / (time.monotonic() - woke)

    return sorted(share_of_the_floods_time() for _ in range(5))


def test_the_body_of_an_upgrade_is_not_taken_for_a_proxys_frames(fleet):
    with connect(fleet.http) as connection:
        upgrade = post_head(10, "upgrade: tailcut-relay/2", "tailcut-checksums: yes")
        connection.sendall(upgrade + bytes(10))
        assert connection.recv(12) == b"HTTP/1.1 400"


def test_a_proxy_drops_no_call_whose_token_awaits_a_verdict(start_fleet, tokens, images):
    fleet = start_fleet(tokens=tokens, deadline_ms=60_000)
    with running_proxy([fleet.http], "--max-connections=4") as proxy:
        wait_until(lambda: request(proxy, "/v2", method="GET")[0] == 401, "the frontend")
        before = counter(proxy.http, REQUESTS)
        with BareGrpc(proxy.grpc) as client, contextlib.ExitStack() as strangers:
            with frozen(*fleet.pids("frontends")):
                call = client.call(f"{INFERENCE}/ModelInfer", infer_message(images[:1]), token=ANN)
                wait_until(
                    lambda: counter(proxy.http, REQUESTS) >= before + 2, "the token and call"
                )
                for _ in range(8):
                    strangers.enter_context(connect(proxy.http))
                    time.sleep(0.1)
            assert client.ending(call)["grpc-status"] == "0"


def test_made_up_tokens_leave_a_proxys_calls_to_a_tenant(start_fleet, tokens, images):
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    fleet, message = start_fleet(tokens=tokens, deadline_ms=60_000), infer_message(images[:1])
    with (
        running_proxy([fleet.http], "--read-timeout-ms=600000") as proxy,
        BareGrpc(proxy.grpc) as tenant,
        contextlib.ExitStack() as stack,
    ):
        wait_until(lambda: request(proxy, "/v2", method="GET")[0] == 401, "the frontend")
        tenant.ending(tenant.call(path := f"{INFERENCE}/ModelInfer", message, token=ANN))
        # No probe's token is checked, and these never end.
        sent = calls(head(f"{INFERENCE}/ServerLive") + b"\0\x0dauthorization\x08Bearer x", 3)
        for _ in range(5000):
            with contextlib.suppress(ConnectionError):
                stack.enter_context(connect(proxy.grpc)).sendall(sent)
        for _ in range(20):
            time.sleep(0.15)
            with frozen(*fleet.pids("servers")):
                burst = [tenant.call(path, message, token=ANN) for _ in range(8)]
                tenant.ending(tenant.call(WATCH))
            assert {tenant.ending(it)["grpc-status"] for it in burst} == {"0"}


def test_one_tenants_spellings_do_not_make_a_proxy_forget_anothers_token(start_fleet, tokens):
    fleet = start_fleet(tokens=tokens)
    with running_proxy([fleet.http]) as proxy, connect(proxy.http) as connection:
        wait_until(lambda: request(proxy, "/v2", method="GET")[0] == 401, "the frontend")

        def ask(token: str):
            connection.sendall(post_head(1, f"authorization: Bearer {token}") + b"?")
            assert read_response(connection)[0] == 400

        ask(ANN)
        for number in range(4200):
            ask(f"{number:b}".replace("0", " ").replace("1", "\t") + BO)
        before = counter(proxy.http, REQUESTS)
        ask(ANN)
        assert counter(proxy.http, REQUESTS) == before + 1


def test_a_request_with_a_timeout_does_not_wait_for_word_of_the_models(start_fleet, tokens, images):
    fleet, shown = start_fleet(tokens=tokens), {"authorization": f"Bearer {ANN}"}
    query = json_request(images[:1], {"timeout": 30_000_000})
    with running_proxy([fleet.http]) as proxy:
        wait_until(lambda: request(proxy, "/v2", method="GET")[0] == 401, "the frontend")

        def calls_for_a_query() -> float:
            before = counter(proxy.http, REQUESTS)
            request(proxy, INFER, query, shown)
            return counter(proxy.http, REQUESTS) - before

        wait_until(lambda: calls_for_a_query() == 1, "the token to be known")
        os.kill(*fleet.pids("frontends"), signal.SIGKILL)
        wait_until(lambda: request(proxy, INFER, query, shown)[0] == 503, "the link to end")
        assert calls_for_a_query() == 1
