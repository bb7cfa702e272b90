"""`tailcut survey`, watching real clients and servers, and reading logs."""

import json
import random
import resource
import signal
import socket
import time
import tomllib
from contextlib import suppress
from types import SimpleNamespace
from xml.etree import ElementTree

import pytest
import tritonclient.grpc
import tritonclient.http
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.events import RequestReceived
from h2.settings import Settings
from tritonclient.utils import InferenceServerException

from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE, PATIENCE_S, TAILCUT, Oracle, frozen, running_fleet, wait_until

QUICK = ["--queries=2000", "--set=duration_s=5", "--set=warmup_s=1"]


def test_a_watch_passes_http_and_grpc_through_and_logs_each_inference(nodes, tmp_path, images):
    out, oracle = tmp_path / "survey", Oracle(DEMO_BUNDLE)
    with running_fleet(tmp_path) as fleet, socket.socket() as nobody:
        nobody.bind(("127.0.0.1", 0))
        servers = [fleet.http, fleet.grpc, f"127.0.0.1:{nobody.getsockname()[1]}"]
        taps = [f"--watch=127.0.0.1:0={server}" for server in servers]
        watch = nodes.start(
            "survey", *taps, "--deadline-ms=60", "--lanes=1", f"--out={out}", *QUICK
        )
        http, grpc, dead = watch.ready()["listening"]

        for protocol, address in [(tritonclient.http, http), (tritonclient.grpc, grpc)]:
            client = protocol.InferenceServerClient(address)
            assert client.is_model_ready("fashion")
            tensor = protocol.InferInput("image", [1, 1, 28, 28], "UINT8")
            for image in images[:250]:
                tensor.set_data_from_numpy(image[None])
                oracle.check_exact(
                    image[None], client.infer("fashion", [tensor]).as_numpy("scores")
                )
            with pytest.raises(InferenceServerException, match="no model"):
                client.infer("another", [tensor])
        with frozen(*fleet.pids("frontends")), pytest.raises(InferenceServerException):
            client.infer("fashion", [tensor], client_timeout=1)
        with pytest.raises(ConnectionError):
            request(SimpleNamespace(http=dead), INFER, json_request(images[:1]))

        def statuses():
            lines = (out / "requests.jsonl").read_text().split("\n")[:-1]
            return sorted(json.loads(line)["status"] for line in lines)

        wait_until(lambda: len(statuses()) == 504, "the log to be written")
        assert statuses() == [200] * 500 + [400, 404, 499, 502]
        watch.process.send_signal(signal.SIGINT)
        assert watch.process.wait(PATIENCE_S) == 0, watch.log.read_text()
    assert tomllib.loads((out / "workload.toml").read_text())["fleet"]["servers"] == 3

    again = nodes.run("survey", *taps, "--deadline-ms=60", "--lanes=1", f"--out={out}", check=False)
    assert "from an earlier watch" in again.stderr


@pytest.fixture
def tapped(nodes):
    """A watch that began with few descriptors, its address, and a bare listener as its server."""
    server = nodes.enter_context(socket.create_server(("127.0.0.1", 0)))
    server.settimeout(PATIENCE_S)
    route, out = f"--watch=127.0.0.1:0=127.0.0.1:{server.getsockname()[1]}", nodes.folder / "out"
    survey = [TAILCUT, "survey", route, "--deadline-ms=60", "--lanes=1", f"--out={out}"]
    watch = nodes.start("-c", 'ulimit -Sn 256; exec "$@"', "sh", *survey, program="sh")
    host, port = watch.ready()["listening"][0].split(":")
    return watch, (host, int(port)), server


def test_a_watch_hangs_up_and_refuses_connections_when_its_server_does(tapped):
    _, address, server = tapped
    place = server.getsockname()

    def is_open() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(address) == 0

    with socket.create_connection(address, PATIENCE_S) as client:
        client.sendall(b"GET /v2 HTTP/1.1\r\nhost: models\r\n\r\n")
        with server.accept()[0] as served:
            served.recv(1000)
        assert client.recv(1000) == b""
    server.close()
    with socket.socket() as restarted:
        restarted.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        restarted.bind(place)
        wait_until(lambda: not is_open(), "the relay to refuse")
        restarted.listen()
        wait_until(is_open, "the relay to listen again")


def test_a_watch_takes_all_the_descriptors_that_it_may(tapped):
    soft, hard = resource.prlimit(tapped[0].process.pid, resource.RLIMIT_NOFILE)
    assert soft == hard


def test_a_watch_answers_a_client_that_has_stopped_sending(tapped):
    _, address, server = tapped
    with socket.create_connection(address, PATIENCE_S) as client:
        client.sendall(b"GET /v2 HTTP/1.1\r\nhost: models\r\n\r\n")
        with server.accept()[0] as served:
            assert b"host: models" in served.recv(1000)
            client.shutdown(socket.SHUT_WR)
            time.sleep(0.2)
            served.sendall(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n")
            assert client.recv(1000).startswith(b"HTTP/1.1 200")


def test_a_watch_passes_on_a_trailer_that_was_not_declared(tapped):
    _, address, server = tapped
    rest = b"Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\nsum: 97\r\n\r\n"
    asked, said = b"POST /v2/models/m/infer HTTP/1.1\r\n" + rest, b"HTTP/1.1 200 OK\r\n" + rest
    with socket.create_connection(address, PATIENCE_S) as client:
        client.sendall(asked)
        with server.accept()[0] as served:
            served.settimeout(PATIENCE_S)
            assert served.makefile("rb").read(len(asked)) == asked
            served.sendall(said)
        assert client.makefile("rb").read() == said


@pytest.mark.parametrize("piece", [1, 7, 10_000])
def test_a_watch_gives_each_inference_its_own_status(tapped, nodes, piece):
    _, address, server = tapped
    infer, length = b"POST /v2/models/m/infer?a=b HTTP/1.1\r\n", b"content-length: 2\r\n\r\n"
    chunks = b"transfer-encoding: chunked\r\n\r\n2;a=b\r\n{}\r\n0\r\nsum: 1\r\n\r\n"
    exchanges = [
        (infer + length + b"{}", b"HTTP/1.1 100 Go\r\n\r\nHTTP/1.1 201 A\r\n" + chunks),
        (b"HEAD /v2 HTTP/1.1\r\n\r\n", b"HTTP/1.1 404 B\r\n" + length),
        (infer + chunks, b"HTTP/1.1 204 C\r\n\r\n"),
        (infer + b"\r\n", b"HTTP/1.1 429 D\r\n" + length + b"{}"),
        (infer + b"\r\n", b"HTTP/1.0 503 E\r\n\r\nall the rest"),
        (infer + b"\r\n", b""),
    ]
    asked, said = (b"".join(it) for it in zip(*exchanges, strict=True))

    def send(sender: socket.socket, message: bytes):
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for at in range(0, len(message), piece):
            sender.sendall(message[at : at + piece])

    with socket.create_connection(address, PATIENCE_S) as client:
        send(client, asked)
        with server.accept()[0] as served:
            served.settimeout(PATIENCE_S)
            assert served.makefile("rb").read(len(asked)) == asked
            send(served, said)
        assert client.makefile("rb").read() == said
    log = nodes.folder / "out/requests.jsonl"
    wait_until(lambda: log.read_text().count("\n") == 5, "the log to be written")
    statuses = [json.loads(line)["status"] for line in log.read_text().splitlines()]
    assert statuses == [201, 204, 429, 503, 502]


@pytest.mark.parametrize("greeting", [b"", b"\0\0\0\4\0\0\0\0\0"], ids=["mute", "settings"])
@pytest.mark.parametrize("is_grpc", [False, True])
def test_a_watch_hangs_up_on_a_client_that_had_asked_nothing(tapped, is_grpc, greeting):
    _, address, server = tapped
    caller = H2Connection()
    caller.initiate_connection()
    with socket.create_connection(address, PATIENCE_S) as client:
        client.sendall(caller.data_to_send() if is_grpc else b"")
        with server.accept()[0] as served:
            served.sendall(greeting)
        heard, go_away = b"", b"\0\0\x08\x07"
        with suppress(ConnectionError):
            while go_away not in heard and (data := client.recv(1000)):
                heard += data
        assert go_away in heard or client.recv(1) == b""


def test_a_watch_passes_on_any_number_of_streams_with_their_authority(tapped):
    _, address, server = tapped
    caller, callee = H2Connection(), H2Connection(H2Configuration(client_side=False))
    callee.local_settings = Settings(client=False, initial_values={3: 1000})
    caller.initiate_connection(), callee.initiate_connection()
    head = {":method": "POST", ":scheme": "http", ":authority": "models", ":path": "/stream"}
    for stream in range(1, 600, 2):
        caller.send_headers(stream, head.items())
    with socket.create_connection(address, PATIENCE_S) as client:
        client.sendall(caller.data_to_send())
        with server.accept()[0] as served:
            served.settimeout(PATIENCE_S)
            calls = []
            while len(calls) < 300:
                served.sendall(callee.data_to_send())
                events = callee.receive_data(served.recv(1 << 16))
                calls += [dict(it.headers) for it in events if isinstance(it, RequestReceived)]
                assert all(call[b":authority"] == b"models" for call in calls)


def test_a_watch_keeps_a_connection_whose_calls_expired_while_it_was_paused(tapped):
    watch, address, server = tapped
    caller, callee = H2Connection(), H2Connection(H2Configuration(client_side=False))
    caller.initiate_connection(), callee.initiate_connection()
    head = {":method": "POST", ":scheme": "http", ":authority": "models"}

    def wait_for_call(path: bytes):
        headers = []
        while (b":path", path) not in headers:
            served.sendall(callee.data_to_send())
            assert (data := served.recv(1 << 16)), "the watch hung up"
            calls = [it for it in callee.receive_data(data) if isinstance(it, RequestReceived)]
            headers += [header for call in calls for header in call.headers]

    with socket.create_connection(address, PATIENCE_S) as client:
        caller.send_headers(1, (head | {":path": "/first"}).items())
        client.sendall(caller.data_to_send())
        with server.accept()[0] as served:
            served.settimeout(PATIENCE_S)
            wait_for_call(b"/first")
            for stream in range(3, 150, 2):
                caller.send_headers(stream, (head | {":path": "/hasty"}).items())
                caller.reset_stream(stream)
            caller.send_headers(151, (head | {":path": "/patient"}).items())
            with frozen(watch.process.pid):
                client.sendall(caller.data_to_send())
            wait_for_call(b"/patient")


def nginx_log(path, requests=20_000):
    """Eight servers of 10 ms take 400 requests a second. Each freezes for 0.2 s in every 8."""
    draw, now = random.Random(1), 1.7e9
    with path.open("w") as log:
        for number in range(requests):
            now += draw.expovariate(400)
            frozen_for = max(0, 0.2 - (now + number % 8) % 8)
            took = frozen_for + 0.01 * draw.lognormvariate(0, 0.1)
            entry = {"end_s": f"{now + took:.3f}", "duration_s": f"{took:.3f}", "status": "200"}
            print(json.dumps(entry | {"server": f"10.0.0.{number % 8}:8000"}), file=log)
    return path


def test_a_log_gives_a_workload_and_a_page_that_says_when_hedging_is_enough(nodes, tmp_path):
    flags = [f"--log={nginx_log(tmp_path / 'access.log')}", "--lanes=4", f"--out={tmp_path}"]
    flags += ["--deadline-ms=60", "--queries=20000", "--json"]
    report = json.loads(nodes.run("survey", *flags).stdout)
    assert report["missed_today"] == pytest.approx(0.15 / 8, rel=0.2)
    assert report["verdict"].startswith("Plain hedging is enough")

    stalls = tomllib.loads((tmp_path / "workload.toml").read_text())["faults"][0]
    assert (stalls["share"], stalls["median_ms"]) == pytest.approx((0.025, 200), rel=0.1)
    nodes.run("sim", tmp_path / "workload.toml")
    page = (tmp_path / "report.html").read_text()
    assert report["verdict"] in page
    picture = ElementTree.fromstring(page[page.index("<svg") : page.index("</svg>") + 6])
    assert "today" in "".join(picture.itertext())


@pytest.mark.parametrize(
    ("requests", "more", "advice"),
    [(100, "", "watch for longer"), (1000, "GET / 200\n", "line 1001")],
)
def test_a_log_that_will_not_do_is_refused(nodes, tmp_path, requests, more, advice):
    log = nginx_log(tmp_path / "access.log", requests)
    log.write_text(log.read_text() + more)
    flags = [f"--log={log}", "--deadline-ms=60", "--lanes=4", f"--out={tmp_path}"]
    result = nodes.run("survey", *flags, check=False)
    assert result.returncode == 1
    assert advice in result.stderr


@pytest.mark.parametrize(
    "miss",
    [
        {"server": "a:80, b:80", "duration_ms": 1030},
        {"server": "-", "status": 503},
        {"server": None, "duration_ms": None, "status": 503},
        {"duration_ms": None, "status": 504},
    ],
)
def test_misses_that_are_no_one_servers_still_count(nodes, tmp_path, miss):
    draw, lines = random.Random(1), []
    for number in range(2000):
        took = draw.lognormvariate(3.4, 0.1)
        entry = {"start_s": number / 100, "duration_ms": took, "server": number % 4, "status": 200}
        lines.append(json.dumps(entry if number % 20 else entry | miss) + "\n")
    (log := tmp_path / "log.jsonl").write_text("".join(lines), encoding="utf-8-sig")
    flags = ["--deadline-ms=60", "--lanes=4", f"--out={tmp_path / 'out'}", "--json", *QUICK]
    report = json.loads(nodes.run("survey", f"--log={log}", *flags).stdout)
    assert report["missed_today"] == 0.05
    assert "cannot show what would meet the target: 5" in report["verdict"]
