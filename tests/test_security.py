"""What a secured fleet does for its own people, and what it denies a stranger."""

import http.client
import json
import shutil
import socket
import ssl
import struct
import subprocess
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress

import numpy as np
import pytest
import tritonclient.grpc
from tritonclient.utils import InferenceServerException

from clients import INFER, TRANSPORTS, Triton, connect, json_request
from fleets import PATIENCE_S, SECOND, TAILCUT, Oracle, frozen, wait_until
from linear_bundle import Linear, random_pixels
from secured import Secured
from tailcut.client import BadRequest, Client

EXACT = {"exact_only": True}
# A frontend says nothing until it has heard this: a greeting, then a frame that offers version 6.
OFFER = bytes([6, 0, 0, 0, 6])
SERVERS_OPENING = b"tailcut\x05" + struct.pack("<II", len(OFFER), zlib.crc32(OFFER)) + OFFER


@pytest.fixture(scope="module")
def secured(tmp_path_factory):
    """Shared by the tests that leave it as they found it."""
    with ExitStack() as stack:
        yield Secured(tmp_path_factory.mktemp("secured"), stack)


@pytest.fixture
def own(tmp_path):
    with ExitStack() as stack:
        yield Secured(tmp_path, stack)


def https(secured, method, path, body=None, token=None, frontend=None, authority="ca.crt"):
    address, context = (frontend or secured.frontend)["http"], secured.trust(authority)
    with closing(http.client.HTTPSConnection(address, context=context, timeout=PATIENCE_S)) as it:
        it.request(method, path, body, {"authorization": f"Bearer {token}"} if token else {})
        response = it.getresponse()
        return response.status, json.loads(response.read())


def test_our_own_client_speaks_tls_and_sends_its_token(secured, images, oracle):
    address, options = secured.frontend["http"], {"tls": secured.trust(), "deadline": 20}
    with Client(address, "fashion", token=secured.tokens["photos"], **options) as client:
        oracle.check_exact(images[:2], client.infer(images[:2], **EXACT).scores)
    with Client(address, "fashion", token="a guess", **options) as client:
        assert isinstance(client.submit(images[:1]).exception(), BadRequest)


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_a_client_with_a_token_gets_exact_answers_over_tls(secured, images, oracle, transport):
    for batch in [images[:1], images[:256]]:
        result = secured.infer(transport, batch, secured.tokens["photos"], parameters=EXACT)
        oracle.check_exact(batch, result.as_numpy("scores"))


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_no_other_token_allows_inference(secured, images, transport):
    for token in [None, secured.tokens["photos"][:-1], secured.admin_token]:
        with pytest.raises(InferenceServerException, match="unauthenticated") as refusal:
            secured.infer(transport, images[:1], token)
        assert refusal.value.status() in ["401", "StatusCode.UNAUTHENTICATED"]


def test_only_the_probes_need_no_token(secured):
    assert https(secured, "GET", "/v2/health/ready") == (200, {"ready": True})
    assert https(secured, "GET", "/v2/health/live", body="to fill memory")[0] == 401
    for path in ["/v2", "/v2/models/fashion", "/v2/models/guess/ready", "/metrics", "/classify"]:
        assert https(secured, "GET", path)[0] == https(secured, "POST", path, "x")[0] == 401
    assert https(secured, "GET", "/metrics", token=secured.tokens["photos"])[0] == 404
    tls = {"ssl": True, "root_certificates": str(secured.folder / "ca.crt")}
    with tritonclient.grpc.InferenceServerClient(secured.frontend["grpc"], **tls) as client:
        assert client.is_server_live() and client.is_server_ready()
        with pytest.raises(InferenceServerException, match="unauthenticated"):
            client.get_model_metadata("fashion")


def test_a_tls_client_beyond_the_most_connections_is_told_so(secured):
    frontend = secured.start_frontend("--max-connections=4", "--read-timeout-ms=600000")
    headers = {"authorization": f"Bearer {secured.tokens['photos']}"}

    def status_on_one_more_connection() -> int:
        client = http.client.HTTPSConnection(frontend["http"], context=secured.trust())
        stack.enter_context(closing(client)).request("GET", "/v2", headers=headers)
        return client.getresponse().status

    with ExitStack() as stack:
        assert [status_on_one_more_connection() for _ in range(6)] == [200] * 4 + [429] * 2


def test_plain_http_is_told_to_use_tls(secured):
    with closing(http.client.HTTPConnection(secured.frontend["http"])) as connection:
        connection.request("GET", "/v2/health/live")
        assert b"https://" in connection.getresponse().read()


@pytest.mark.parametrize(
    ("command", "missing"),
    [
        (["server", "--listen=0.0.0.0:0"], "`--cluster-tls` ("),
        (["frontend", "--http=0.0.0.0:0"], "`--tls` and `--tokens` and `--cluster-tls`"),
        (["frontend", "--http=127.0.0.1:0", "--grpc=[::]:0", "--tls=edge"], "pass `--tokens`"),
    ],
)
def test_leaving_loopback_unprotected_takes_a_flag(secured, command, missing):
    refused = secured.run(TAILCUT, *command)
    assert refused.returncode != 0 and missing in refused.stderr and "--insecure" in refused.stderr


def test_mistakes_with_certificates_are_named_at_the_start(secured):
    secured.shell("mkdir mixed; cp server/*.crt frontend/tls.key mixed")
    for folder, words in [
        ("frontend", "server.tailcut"),
        ("mixed", "does not go with"),
        ("nowhere", "nowhere/tls.crt"),
    ]:
        assert words in secured.run(TAILCUT, "server", f"--cluster-tls={folder}").stderr


def test_a_stranger_cannot_register_as_a_server(secured):
    before = secured.etcdctl("root", "get", "--prefix", "--keys-only", "/tailcut/members").stdout
    for flags in [[], ["--cluster-tls=stranger/server"]]:
        command = [TAILCUT, "server", "--listen=127.0.0.1:0", "--name=stranger", *flags]
        server = secured.spawn(*command, stderr=subprocess.PIPE, text=True)
        assert any("without the store" in line for line in server.stderr)
        server.kill()
    for who in ["frontend", "operator", "edge"]:
        put = ["--command-timeout=2s", "put", "/tailcut/members/server-stranger", "{}"]
        assert secured.etcdctl(who, *put).returncode != 0, who
    after = secured.etcdctl("root", "get", "--prefix", "--keys-only", "/tailcut/members").stdout
    assert "server-" in before and after == before


@pytest.mark.parametrize("who", [None, "stranger/server", "etcd", "edge", "server"])
def test_a_stranger_at_a_servers_address_is_sent_nothing(secured, who):
    """Only a server's certificate gets a frontend's greeting, which comes before any query."""
    listener = socket.create_server(("127.0.0.1", 0))
    listener.settimeout(PATIENCE_S)
    address = f"127.0.0.1:{listener.getsockname()[1]}"
    member = {"kind": "server", "name": "x", "address": address, "rack": "x", "leaving": False}

    def register(**changes):
        value = json.dumps(member | changes)
        assert secured.etcdctl("root", "put", "/tailcut/members/server-x", value).returncode == 0

    register()
    heard = b""
    with listener, listener.accept()[0] as peer, suppress(ssl.SSLError, ConnectionError):
        peer.settimeout(PATIENCE_S)
        if who:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(*(secured.folder / who / f"tls.{it}" for it in ["crt", "key"]))
            with context.wrap_socket(peer, server_side=True) as encrypted:
                encrypted.sendall(SERVERS_OPENING)
                heard = encrypted.recv(7)
        else:
            peer.sendall(SERVERS_OPENING)
            heard = b"".join(iter(lambda: peer.recv(4096), b""))
    register(leaving=True)
    assert heard.startswith(b"tailcut") == (who == "server")


@pytest.mark.parametrize("who", [None, "stranger/frontend", "frontend"])
def test_a_server_greets_only_members(secured, who):
    context, heard = secured.trust(), b""
    if who:
        context.load_cert_chain(*(secured.folder / who / f"tls.{it}" for it in ["crt", "key"]))
    with (
        suppress(ssl.SSLError, ConnectionError),
        connect(secured.servers[0]["address"]) as plain,
        context.wrap_socket(plain, server_hostname="server.tailcut") as encrypted,
    ):
        heard = encrypted.recv(7)
    assert (heard == b"tailcut") == (who == "frontend")


def test_only_the_admin_token_changes_a_version(own, images):
    def denied(*command):
        for who, token, words in [
            (None, None, "cannot use etcd"),
            ("stranger/operator", own.admin_token, "cannot use etcd"),
            ("server", None, "permission denied"),
            ("frontend", None, "permission denied"),
            ("operator", None, "permission denied"),
            ("operator", own.tokens["photos"], "authentication failed"),
        ]:
            given = {"TAILCUT_CLUSTER_TLS": who, "TAILCUT_ADMIN_TOKEN": token}
            refused = own.run(TAILCUT, *command, **{k: v for k, v in given.items() if v})
            assert refused.returncode != 0 and words in refused.stderr, (who, refused.stderr)

    def model():
        return own.status()["models"][0]

    denied("deploy", SECOND)
    assert list(model()["versions"]) == ["1"]
    own.admin("deploy", SECOND)
    denied("rollout", "start", "2")
    assert own.etcdctl("server", "del", "/tailcut/models/fashion").returncode != 0
    assert (model()["current"], model()["rollout"]) == ("1", None)

    # A rollout whose command has gone is carried on by running the command again.
    own.admin("rollout", "start", "2", "--hold-s=0", "--detach")
    own.admin("rollout", "start", "2", "--hold-s=0")
    answer = own.infer("http", images[:1], own.tokens["photos"]).get_response()
    assert answer["model_version"] == "2"


def test_tokens_and_certificates_change_without_a_restart(own):
    def status(token, **options):
        with suppress(ssl.SSLError):
            return https(own, "GET", "/v2", token=token, **options)[0]

    (own.folder / "tokens").write_text(f"photos {own.tokens['photos']}\nnew {'n' * 32}\n")
    wait_until(lambda: status("n" * 32) == 200, "the new token")
    assert (status(own.tokens["photos"]), status(own.tokens["search"])) == (200, 401)
    shutil.copytree(own.folder / "stranger/edge", own.folder / "edge", dirs_exist_ok=True)
    wait_until(lambda: status("n" * 32, authority="stranger/ca.crt") == 200, "the certificate")


def test_damaged_files_leave_the_last_good_ones_in_use_through_an_etcd_outage(own, images):
    (own.folder / "tokens").write_text("rot")
    (own.folder / "edge/tls.key").write_text("rot")
    shutil.copytree(own.folder / "server", own.folder / "sound")
    (own.folder / "server/tls.crt").write_text("rot")
    # This one still parses: only its signature is wrong.
    der = ssl.PEM_cert_to_DER_cert((own.folder / "frontend/tls.crt").read_text())
    flipped = ssl.DER_cert_to_PEM_cert(der[:-1] + bytes([der[-1] ^ 1]))
    (own.folder / "frontend/tls.crt").write_text(flipped)

    own.etcd.kill()
    own.etcd.wait()
    # Every node tries to renew its lease within this time, fails, and has to connect anew.
    time.sleep(6)
    own.start_etcd()
    own.admin("deploy", SECOND)
    assert "rolled out" in own.admin("rollout", "start", "2", "--hold-s=0", "--load-timeout-s=40")
    assert len(own.status()["nodes"]) == 6

    # The frontend can open new links too.
    own.start_node("server", "--listen=127.0.0.1:0", "--cluster-tls=sound")
    for server in own.servers:
        server["process"].kill()

    def answer():
        with suppress(InferenceServerException):
            return own.infer("http", images[:1], own.tokens["photos"]).get_response()

    assert wait_until(answer, "the new server's answer")["model_version"] == "2"


def test_groups_stay_within_a_tenant(own, images):
    frontend = own.start_frontend("--policy=parm", "--audit-log=audit")
    audit = own.folder / "audit"

    def send(turn):
        tenant = ["photos", "search"][turn % 2]
        body = json_request(images[turn % 100][None], {"timeout": 2_000_000}) | {"id": tenant}
        return https(own, "POST", INFER, json.dumps(body), own.tokens[tenant], frontend)[1]

    # One frozen server makes sure that there are reconstructions.
    answers, give_up = [], time.monotonic() + PATIENCE_S
    with frozen(own.servers[0]["process"].pid), ThreadPoolExecutor(24) as pool:
        while audit.read_text().count("\n") < 20:
            assert time.monotonic() < give_up
            answers += pool.map(send, range(96))
    groups = [json.loads(line)["members"] for line in audit.read_text().splitlines()]
    assert all(len(members) > 1 for members in groups)
    tenants = {frozenset(member["id"] for member in members) for members in groups}
    assert tenants <= {frozenset(["photos"]), frozenset(["search"])}
    # Nothing else is in a response, so nothing of a neighbour's can be.
    known = {"version", "digest", "kind", "group", "confidence"}
    known |= {"row_kinds", "row_groups", "row_confidences"}
    assert {name for answer in answers for name in answer.get("parameters", [])} <= known


def test_floats_that_are_no_pixels_are_answered_outside_any_group(start_fleet, tmp_path):
    # This model's parity is exact, so a spoiled reconstruction would show. Under `parm` the first
    # answer wins, so reconstructions are common.
    linear = Linear("FP32", "HWC", "N")
    bundle = linear.write(tmp_path / "bundle")
    fleet, oracle = start_fleet(bundle=bundle, policy="parm"), Oracle(bundle)
    good = linear.rows(random_pixels(9))
    odd = np.full_like(good[:1], 12)

    def send(batch):
        with Triton(fleet, "grpc") as triton:
            return triton.infer(batch, model="linear")

    rebuilt, give_up = 0, time.monotonic() + PATIENCE_S
    with ThreadPoolExecutor(4) as pool:
        while rebuilt < 20:
            assert time.monotonic() < give_up
            batches = [good[:1], odd, good[1:]] * 8
            for batch, answer in zip(batches, pool.map(send, batches), strict=True):
                np.testing.assert_allclose(answer.scores, oracle.scores(batch), atol=0.2)
                rebuilt += answer.parameters["kind"] == "reconstructed"


def test_a_drain_waits_for_a_handshake_and_its_request(secured, images, oracle):
    frontend = secured.start_frontend("--drain-ms=0")
    host, port = frontend["http"].split(":")
    body, token = json.dumps(json_request(images[:1])), secured.tokens["photos"]

    def has_stopped_listening():
        with socket.socket() as probe:
            return probe.connect_ex((host, int(port))) != 0

    with closing(http.client.HTTPConnection(frontend["http"], timeout=PATIENCE_S)) as client:
        client.connect()
        frontend["process"].terminate()
        wait_until(has_stopped_listening, "the end of the drain")
        time.sleep(1.5)
        client.sock = secured.trust().wrap_socket(client.sock, server_hostname=host)
        client.request("POST", INFER, body, {"authorization": f"Bearer {token}"})
        oracle.check_exact(images[:1], json.load(client.getresponse())["outputs"][0]["data"])
    assert frontend["process"].wait(PATIENCE_S) == 0
