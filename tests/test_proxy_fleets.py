"""A proxy before frontends that disagree with each other, or that ask for no token."""

import json
import os
import signal
import socket
import struct
import subprocess
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import pytest
from tritonclient.utils import InferenceServerException

from clients import INFER, TRANSPORTS, Triton, json_request, request
from etcd import own_host
from fleets import DEMO_BUNDLE, SECOND, TAILCUT, copy_of, frozen, wait_until
from proxies import counted, counter, relay_frame, running_proxy, split_varint, varint
from secured import Secured
from test_damaged_frames import Flipper, Link
from test_withdrawals import name_of


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_one_frontend_that_has_not_heard_of_a_model_is_not_believed(
    fleet, start_fleet, tmp_path, transport, images, oracle
):
    behind = start_fleet(bundle=copy_of(DEMO_BUNDLE, tmp_path / "old", model="old"))
    with running_proxy([fleet.http, behind.http]) as proxy, Triton(proxy, transport) as client:
        wait_until(lambda: counter(proxy.http, "tailcut_proxy_frontends_ready") == 2, "both")
        for image in images[:30, None]:
            oracle.check_exact(image, client.infer(image).scores)
        assert all(client.client.is_model_ready("fashion") for _ in range(30))
        assert not client.client.is_model_ready("absent")
        with pytest.raises(HTTPError) as raised:
            urlopen(f"http://{proxy.http}/v2/models/absent")
        assert json.load(raised.value)["reason"] == "unknown_model"


def test_a_model_is_not_called_unknown_while_the_frontend_that_has_it_is_frozen(
    start_fleet, tmp_path, images
):
    current = start_fleet(policy="plain", deadline_ms=500)
    behind = start_fleet(bundle=copy_of(DEMO_BUNDLE, tmp_path / "old", model="old"))
    with running_proxy([current.http, behind.http]) as proxy:
        wait_until(lambda: counter(proxy.http, "tailcut_proxy_frontends_ready") == 2, "both")
        with frozen(*current.pids("frontends")):
            for _ in range(20):
                assert request(proxy, "/v2/models/fashion", method="GET")[0] in (429, 503, 504)
        os.kill(*current.pids("frontends"), signal.SIGKILL)
        wait_until(lambda: request(proxy, "/v2/models/absent", method="GET")[0] == 404, "a 404")
        with Triton(proxy, "grpc") as client:
            for ask in (client.client.get_model_metadata, lambda _: client.infer(images[:1])):
                with pytest.raises(InferenceServerException, match="unavailable|deadline|unread"):
                    ask("fashion")


def test_a_version_is_not_called_unknown_while_the_frontend_that_has_it_is_dead(start_fleet):
    current, behind = start_fleet(bundle=SECOND), start_fleet()
    with running_proxy([current.http, behind.http]) as proxy:
        wait_until(lambda: counter(proxy.http, "tailcut_proxy_frontends_ready") == 2, "both")
        os.kill(*current.pids("frontends"), signal.SIGKILL)
        for _ in range(20):
            assert request(proxy, "/v2/models/fashion/versions/2", method="GET")[0] != 404
        wait_until(lambda: counter(proxy.http, "tailcut_proxy_frontends_ready") == 1, "the death")
        with (
            Triton(proxy, "grpc") as client,
            pytest.raises(InferenceServerException, match="unavailable"),
        ):
            client.client.get_model_metadata("fashion", "2")
        assert request(proxy, "/v2/models/fashion/versions/3", method="GET")[0] == 404


def test_an_undeployed_model_is_unknown_though_only_a_dead_frontend_ever_had_it(nodes, tmp_path):
    for bundle in [copy_of(DEMO_BUNDLE, tmp_path / "other", model="other"), DEMO_BUNDLE]:
        nodes.run("deploy", bundle)
    nodes.server().ready()
    dead, later = nodes.frontend(), f"{own_host()}:8000"
    with running_proxy([dead.http, later]) as proxy:
        wait_until(lambda: counter(proxy.http, "tailcut_proxy_frontends_ready") == 1, "the first")
        os.kill(*dead.pids("frontends"), signal.SIGKILL)
        nodes.run("undeploy", "fashion", "--force")
        nodes.frontend(later)
        wait_until(lambda: request(proxy, "/v2/models/fashion", method="GET")[0] == 404, "a 404")


@pytest.mark.parametrize("is_restarted", [False, True])
def test_an_undeployed_model_is_unknown_though_a_dead_frontend_is_listed(
    nodes, tmp_path, is_restarted
):
    for bundle in [copy_of(DEMO_BUNDLE, tmp_path / "other", model="other"), DEMO_BUNDLE]:
        nodes.run("deploy", bundle)
    nodes.server().ready()
    dead, live = nodes.frontend(), nodes.frontend(f"{own_host()}:8000")
    with running_proxy([dead.http, live.http]) as proxy:
        wait_until(lambda: counter(proxy.http, "tailcut_proxy_frontends_ready") == 2, "both")
        for frontend in [dead, live] if is_restarted else [dead]:
            os.kill(*frontend.pids("frontends"), signal.SIGKILL)
        nodes.run("undeploy", "fashion", "--force")
        if is_restarted:
            nodes.frontend(live.http)
        wait_until(lambda: request(proxy, "/v2/models/fashion", method="GET")[0] == 404, "a 404")


def test_a_frontend_that_is_behind_does_not_set_a_models_deadline(start_fleet, images):
    current, behind = (start_fleet(policy="plain", deadline_ms=2000) for _ in range(2))
    with running_proxy([current.http, behind.http]) as proxy, Triton(proxy, "http") as client:
        wait_until(lambda: counter(proxy.http, "tailcut_proxy_frontends_ready") == 2, "both")
        store = behind.description["store"]
        configure = [TAILCUT, "configure", "fashion", "--default-deadline-ms=20", "--store", store]
        subprocess.run(configure, check=True)
        with frozen(*current.pids("frontends"), *behind.pids("frontends")):
            began = time.monotonic()
            with pytest.raises(InferenceServerException, match="deadline"):
                client.infer(images[:1])
        assert time.monotonic() - began > 1


@pytest.mark.parametrize("has_tokens", [False, True])
def test_a_proxy_beyond_loopback_serves_only_frontends_with_tokens(fleet, tmp_path, has_tokens):
    with ExitStack() as stack:
        secured = Secured(tmp_path, stack)
        frontends = [f"https://{secured.frontend['http']}", "--frontends-ca=ca.crt"]
        flags = ["--http=0.0.0.0:0", "--tls=edge", "--frontends"]
        proxy = secured.start_node("proxy", *flags, *(frontends if has_tokens else [fleet.http]))
        url = f"https://127.0.0.1:{proxy['http'].split(':')[1]}/v2/health/ready"

        def readiness():
            try:
                return urlopen(url, context=secured.trust()).status
            except HTTPError as error:
                return "asks for no token" in error.read().decode() and error.status

        assert wait_until(readiness, "the proxy to connect") == (200 if has_tokens else 503)
        if has_tokens:
            page = url.replace("/v2/health/ready", "/metrics")
            with pytest.raises(HTTPError, match="401"):
                urlopen(page, context=secured.trust())
            shown = {"authorization": f"Bearer {next(iter(secured.tokens.values()))}"}
            assert (
                b"tailcut_proxy"
                in urlopen(Request(page, None, shown), context=secured.trust()).read()
            )


def test_thousands_of_undeployed_names_do_not_keep_a_frontend_from_the_store(nodes, tmp_path):
    for bundle in [copy_of(DEMO_BUNDLE, tmp_path / "other", model="other"), DEMO_BUNDLE]:
        nodes.run("deploy", bundle)
    nodes.run("undeploy", "other", "--force")
    settings = nodes.folder / "store/settings"
    for number in range(5000):
        (settings / f"experiment-{number}").write_bytes((settings / "other").read_bytes())
    nodes.server().ready()
    with running_proxy([nodes.frontend().http]) as proxy:

        def status() -> int:
            return request(proxy, "/v2/models/other", method="GET")[0]

        wait_until(lambda: status() == 404, "a 404")
        nodes.run("deploy", copy_of(DEMO_BUNDLE, tmp_path / "again", model="other", version="2"))
        wait_until(lambda: status() == 200, "the model to be back")


def test_a_proxy_shakes_hands_with_frontends_on_another_thread(tmp_path):
    links = []

    class Listed(Link):
        def handle(self):
            links.append(self.request)
            super().handle()

    with ExitStack() as stack:
        relay = stack.enter_context(Flipper(Secured(tmp_path, stack).frontend["http"], Listed))
        frontends = [f"https://127.0.0.1:{relay.server_address[1]}"]
        proxy = stack.enter_context(running_proxy(frontends, "--frontends-ca=ca.crt", cwd=tmp_path))
        wait_until(lambda: request(proxy, "/v2/health/ready", method="GET")[0] == 200, "a link")

        def time_used() -> str | None:
            for thread in Path(f"/proc/{proxy.process.pid}/task").iterdir():
                if name_of(thread) == "handshakes" and ") S " in (thread / "stat").read_text():
                    return (thread / "schedstat").read_text()

        before = wait_until(time_used, "the thread to sleep")
        links[-1].shutdown(socket.SHUT_RDWR)
        wait_until(lambda: time_used() not in (None, before), "its next handshake")


def test_a_model_is_not_called_unknown_if_only_background_work_has_heard_of_it(
    start_fleet, tmp_path, images
):
    (tokens := tmp_path / "tokens").write_text(f"ann {'a' * 16}\n")
    shown = {"authorization": f"Bearer {'a' * 16}"}
    current = start_fleet(policy="plain", tokens=tokens)
    behind = start_fleet(bundle=copy_of(DEMO_BUNDLE, tmp_path / "old", model="old"), tokens=tokens)
    query = json_request(images[:1], {"priority": "background"})
    with running_proxy([current.http, behind.http]) as proxy:

        def status() -> int:
            return request(proxy, "/v2/models/fashion", None, shown, "GET")[0]

        with frozen(*current.pids("frontends")):
            wait_until(lambda: status() == 503, "the frontend that is behind")
            ready = "tailcut_proxy_frontends_ready"
            wait_until(lambda: status() and counter(proxy.http, ready) == 1, "the silence")
            # Its link is given up, and the next has shown no token.
            time.sleep(4)
        wait_until(lambda: request(proxy, INFER, query, shown)[0] == 200, "an answer")
        os.kill(*current.pids("frontends"), signal.SIGKILL)
        assert 404 not in [status() for _ in range(20)]


def test_a_request_that_is_retried_after_a_refusal_keeps_its_version(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server(lanes=2).ready()
    frontends, chosen = [nodes.frontend(), nodes.frontend()], []
    nodes.run("deploy", SECOND)
    nodes.run("rollout", "start", "2", "--canary=0.5", "--manual")

    class Refuser(Link):
        """Notes each answer's version, and turns every other answer into a refusal."""

        def pass_on(self, source, sink):
            if source is self.request:
                return super().pass_on(source, sink)
            with suppress(OSError, struct.error), source.makefile("rb") as stream:
                sink.sendall(b"".join(iter(stream.readline, b"\r\n")) + b"\r\n")
                while True:
                    head, body = map(stream.read, struct.unpack("<II8x", stream.read(16)))
                    if head[0] == 2:
                        chosen.append(json.loads(body)["model_version"])
                    if head[0] == 2 and len(chosen) % 2:
                        start = b"\2" + varint(split_varint(head[1:])[0]) + varint(429)
                        head = start + counted(b"reason:overloaded\n") + b"\0"
                    sink.sendall(relay_frame(head, body))

    links = [nodes.enter_context(Flipper(it.http, Refuser)) for it in frontends]
    addresses = [f"127.0.0.1:{it.server_address[1]}" for it in links]
    with running_proxy(addresses, "--patience=0") as proxy:
        wait_until(lambda: counter(proxy.http, "tailcut_proxy_frontends_ready") == 2, "both")
        for image in images[:40, None]:
            assert request(proxy, INFER, json_request(image))[0] == 200
            # Or the two would choose in step.
            request(frontends[0], INFER, json_request(image))
    assert chosen[::2] == chosen[1::2]


def test_a_model_is_not_called_unknown_while_a_frontend_has_been_frozen_from_the_start(
    start_fleet, tmp_path
):
    current = start_fleet(policy="plain")
    behind = start_fleet(bundle=copy_of(DEMO_BUNDLE, tmp_path / "old", model="old"))

    def status(name: str) -> int:
        return request(proxy, f"/v2/models/{name}", method="GET")[0]

    with ExitStack() as stack:
        with frozen(*current.pids("frontends")):
            proxy = stack.enter_context(running_proxy([current.http, behind.http]))
            wait_until(lambda: status("old") == 200, "the frontend that is behind")
            assert 404 not in [status(it) for it in ["fashion", "old/versions/2"] * 15]
        wait_until(lambda: (status("fashion"), status("absent")) == (200, 404), "its word")


def test_a_name_is_unknown_though_nothing_listens_at_a_listed_address(fleet):
    with running_proxy([fleet.http, f"{own_host()}:8000"]) as proxy:
        wait_until(lambda: request(proxy, "/v2/models/absent", method="GET")[0] == 404, "a 404")
