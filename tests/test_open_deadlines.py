"""When a response comes: for several models, on a full network, and to a client that is slow."""

import json
import socket
import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from urllib.request import urlopen

from tritonclient.grpc.service_pb2 import ModelInferRequest

from bare_grpc import INFERENCE, BareGrpc, infer_message
from clients import connect, request
from fleets import DEMO_BUNDLE, ROOT, copy_of, frozen, wait_until
from monitoring import metric
from open_bugs import final_check, open_bug
from proxies import running_proxy
from test_true_refusals import PHOTO


@open_bug("one response cannot keep two deadlines")
def test_a_hasty_models_outcome_does_not_wait_for_a_patient_ones(nodes, tmp_path):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("deploy", copy_of(DEMO_BUNDLE, tmp_path / "hasty", model="hasty"))
    nodes.run("configure", "hasty", "--deadline-ms=50")
    nodes.server("--inject-median-ms=1000", lanes=2).ready()
    fleet = nodes.frontend()

    def time_of_an_answer() -> float | None:
        sent = time.monotonic()
        status, _ = request(fleet, "/classify?models=fashion,hasty", PHOTO)
        return time.monotonic() - sent if status == 200 else None

    took = wait_until(time_of_an_answer, "an answer")
    final_check(took < 0.05, took)


def missed_on_a_full_network(nodes, client: str, packet_us=900, qps=4800, seed=1) -> float:
    changes = ["duration_s=6", "warmup_s=2", "fleet.frontends=8", "fleet.servers=30"]
    changes += [f"traffic.qps=[[0,{qps}]]", f"network.packet_us={packet_us}"]
    workload = ROOT / "workloads/kestrel-shared.toml"
    flags = [f"--client={client}", f"--seed={seed}", *(f"--set={it}" for it in changes)]
    run = nodes.run("sim", workload, "--json", *flags)
    return json.loads(run.stdout)["missed"]


def test_a_network_that_is_over_full_still_carries_some_queries(nodes):
    assert missed_on_a_full_network(nodes, "stock") < 0.75


def test_so_does_one_that_proxies_fill(nodes):
    """It answers nearly as many as at whatever lighter load suits it best."""
    *lighter, full = (
        qps * (1 - missed_on_a_full_network(nodes, "tailcut", qps=qps))
        for qps in (500, 700, 1000, 4800)
    )
    assert full > max(385, 0.9 * max(lighter))
    assert missed_on_a_full_network(nodes, "tailcut", packet_us=400) < 0.8


@open_bug("a proxy sheds only while most of its calls fail, and each takes many messages")
def test_a_tenth_is_answered_there(nodes):
    missed = [missed_on_a_full_network(nodes, "tailcut", seed=seed) for seed in range(1, 6)]
    final_check(max(missed) < 0.9, missed)


@open_bug("links are given up before any window begins")
def test_so_does_one_that_is_sent_five_times_what_it_carries(nodes):
    missed = missed_on_a_full_network(nodes, "stock", packet_us=3000)
    final_check(missed < 0.99, missed)


def test_a_client_that_stops_reading_for_long_loses_no_response(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    fleet = nodes.frontend(flags=["--read-timeout-ms=1000"])
    with urlopen(f"http://{fleet.http}/metrics") as response:
        page = len(response.read())
    # Twice what the two sockets can hold.
    most_sent = int(Path("/proc/sys/net/ipv4/tcp_wmem").read_text().split()[2])
    most_received = 1 << 18
    count = max(1000, 2 * (most_sent + most_received) // page)
    ask, received = b"GET /metrics HTTP/1.1\r\nhost: a\r\n\r\n", bytearray()
    with connect(fleet.http) as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, most_received // 2)
        established = f":{connection.getsockname()[1]:04X} 01 "
        connection.sendall(ask * count)
        with suppress(AssertionError):
            # The table can miss a line while it changes.
            tables = lambda: "".join(Path("/proc/net/tcp").read_text() for _ in range(3))  # noqa: E731
            wait_until(lambda: established not in tables(), "it to hang up")
        with suppress(OSError):
            connection.shutdown(socket.SHUT_WR)
        with suppress(ConnectionError):
            while piece := connection.recv(1 << 20):
                received += piece
    assert received.count(b"HTTP/1.1 200") == count


def test_nor_does_a_stream(start_fleet):
    fleet = start_fleet(policy="plain", read_timeout_ms=1000)
    message = ModelInferRequest(model_name="none", id="x" * 900).SerializeToString()
    with BareGrpc(fleet.grpc) as client:
        call = client.call(f"{INFERENCE}/ModelStreamInfer", message, is_last=False)
        count = 1 + client.fill(call, b"\0" + len(message).to_bytes(4) + message)
        # Its connection used to have ten seconds more than the stream.
        time.sleep(13)
        client.h2.end_stream(call)
        client.widen()
        assert (len(client.messages(call)), client.ending(call)["grpc-status"]) == (count, "0")


def test_a_streams_requests_go_on_while_its_client_does_not_read(start_fleet, images):
    fleet = start_fleet(policy="plain")
    message = infer_message(images[:1], "x" * 900, timeout=20_000_000)
    with (
        running_proxy([fleet.http], "--read-timeout-ms=600000") as proxy,
        BareGrpc(proxy.grpc) as client,
        frozen(*fleet.pids("frontends")),
    ):
        call = client.call(f"{INFERENCE}/ModelStreamInfer", message, is_last=False)
        wait_until(
            lambda: (
                client.ending(client.call(f"{INFERENCE}/Watch"))
                and client.h2.local_flow_control_window(call) > 1 << 20
            ),
            "a wide window",
        )
        refused = partial(metric, proxy.http, "tailcut_proxy_refusals_total")
        watches = refused(reason="unknown_path")
        for _ in range(599):
            client.h2.send_data(call, b"\0" + len(message).to_bytes(4) + message)
        client.flush()
        wait_until(lambda: refused() - watches >= 600, "more refusals than can wait to be sent")
