"""Orders on stores that speak S3's protocol, each in its own way."""

import hashlib
import json
import re
import threading
import time
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from buckets import environment
from etcd import ALLOW_ETCD, Etcd
from fleets import DEMO_BUNDLE, SECOND, TAILCUT, copy_of

PLACE = "--bundle-store=s3://bucket/fleet"


class Store(ThreadingHTTPServer):
    """It has AWS's conditional writes. `quirk` may refuse one first, with a status and a code."""

    request_queue_size = 1024

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.objects, self.written_at, self.lock = {}, {}, threading.Lock()
        self.quirk, self.delay_s = lambda key, headers: None, 0

    def tag(self, key):
        return hashlib.sha256(self.objects.get(key, b"")).hexdigest()

    def write(self, key, headers, content):
        if refusal := self.quirk(key, headers):
            return refusal
        is_other = headers.get("if-match", self.tag(key)).strip('"') != self.tag(key)
        if is_other or ("if-none-match" in headers and key in self.objects):
            return 412, "PreconditionFailed"
        self.objects[key], self.written_at[key] = content, time.monotonic()


class Handler(BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def reply(self, refusal, body=b""):
        body = f"<Error><Code>{refusal[1]}</Code></Error>".encode() if refusal else body
        self.send_response(refusal[0] if refusal else 200)
        self.send_header("ETag", f'"{self.server.tag(self.path)}"')
        self.send_header("Last-Modified", self.date_time_string())
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    def do_PUT(self):
        content = self.rfile.read(int(self.headers["Content-Length"]))
        with self.server.lock:
            self.reply(self.server.write(self.path, self.headers, content))

    def do_GET(self):
        time.sleep(self.server.delay_s)
        with self.server.lock:
            body = self.server.objects.get(self.path)
            self.reply((404, "NoSuchKey") if body is None else None, body)


@pytest.fixture
def s3():
    with Store() as store:
        threading.Thread(target=store.serve_forever, daemon=True).start()
        yield store
        store.shutdown()


@pytest.fixture
def nodes(nodes, s3):
    etcd = nodes.enter_context(Etcd(nodes.folder))
    own = {"TAILCUT_STORE": etcd.address, "TAILCUT_CACHE": nodes.environment["TAILCUT_CACHE"]}
    nodes.environment = environment(f"127.0.0.1:{s3.server_port}") | ALLOW_ETCD | own
    nodes.etcd = etcd
    return nodes


def bare_tags(s3, key, headers):
    return headers.get("if-match", "").startswith('"') and (412, "PreconditionFailed")


def no_conditions(s3, key, headers):
    return ("if-match" in headers or "if-none-match" in headers) and (400, "NotImplemented")


def one_write_a_second(s3, key, headers):
    return time.monotonic() - s3.written_at.get(key, 0) < 1 and (429, "SlowDown")


@pytest.mark.parametrize("quirk", [bare_tags, no_conditions, one_write_a_second])
def test_orders_are_confirmed_and_outlast_etcd(nodes, s3, quirk):
    s3.quirk = partial(quirk, s3)
    nodes.run("deploy", DEMO_BUNDLE, PLACE)
    nodes.run("deploy", SECOND)
    nodes.etcd.lose_data()
    nodes.run("sync", PLACE)
    assert versions(nodes) == {"1", "2"}


def test_a_store_of_bare_tags_is_never_written_without_a_condition(nodes, s3):
    """Another command's order could be replaced."""
    conditions = []

    def quirk(key, headers):
        if re.search(r"/orders\.[^.]+\.[0-9a-f]+$", key):
            conditions.append(headers["if-match"] or headers["if-none-match"])
        return bare_tags(s3, key, headers)

    s3.quirk = quirk
    nodes.run("deploy", DEMO_BUNDLE, PLACE)
    nodes.run("deploy", SECOND)
    assert len(conditions) > 2 and all(conditions)


def test_deploy_needs_no_descriptor_for_each_stored_version(nodes, s3):
    def deploy(number, *flags, limit=""):
        bundle = copy_of(DEMO_BUNDLE, nodes.folder / str(number), version=str(number))
        script = f'{limit}exec "$@"', "sh", TAILCUT, "deploy", bundle, PLACE, *flags
        nodes.run("-c", *script, program="sh")

    for number in range(70):
        deploy(number, "--refill", "--no-known-answers")
    s3.delay_s = 0.1
    deploy(70, "--no-known-answers", limit="ulimit -n 64; ")


def versions(nodes) -> set[str]:
    [model] = json.loads(nodes.run("status", "--json").stdout)["models"]
    return set(model["versions"])
