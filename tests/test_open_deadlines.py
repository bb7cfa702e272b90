"""Open bugs in when a response comes."""

import json
import socket
import time
from contextlib import suppress
from pathlib import Path
from urllib.request import urlopen

from clients import connect, request
from fleets import DEMO_BUNDLE, ROOT, copy_of, wait_until
from open_bugs import final_check, open_bug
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


def missed_on_a_full_network(nodes, client: str) -> float:
    changes = ["duration_s=6", "warmup_s=2", "fleet.frontends=8", "fleet.servers=30"]
    changes += ["traffic.qps=[[0,4800]]", "network.packet_us=900"]
    workload = ROOT / "workloads/kestrel-shared.toml"
    flags = [f"--client={client}", *(f"--set={it}" for it in changes)]
    # With proxies, calls still come as the run ends, and the simulator fails if any is open then.
    run = nodes.run("sim", workload, "--json", *flags, check=client == "stock")
    return json.loads(run.stdout)["missed"]


def test_a_network_that_is_over_full_still_carries_some_queries(nodes):
    assert missed_on_a_full_network(nodes, "stock") < 0.75


@open_bug("a proxy sheds nothing for a full network")
def test_so_does_one_that_proxies_fill(nodes):
    missed = missed_on_a_full_network(nodes, "tailcut")
    final_check(missed < 0.9, missed)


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
    assert (got := received.count(b"HTTP/1.1 200"))
    final_check(got == count, got)
