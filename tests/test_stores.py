"""Where the fleet keeps things: what it refuses to use, and what it must leave alone."""

import json
import os
import re
import signal
import subprocess
import threading
import time
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

import debian
from etcd import ETCD_PROGRAMS, Etcd, own_host
from fleets import DEMO_BUNDLE, ROOT, SECOND, TAILCUT, copy_of, digest_of, running_fleet, wait_until
from secured import Secured

LOGS_SYNCS = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
    char link[64], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0) dprintf(2, "synced %s\n", path);
    return syscall(SYS_fsync, fd);
}
"""


def contents(folder: Path) -> dict:
    return {path: path.is_file() and path.read_bytes() for path in folder.rglob("*")}


@pytest.mark.parametrize(
    "command", [["status"], ["deploy", DEMO_BUNDLE], ["server", "--listen=127.0.0.1:0"]]
)
def test_a_folder_of_the_users_is_not_taken_for_a_store(nodes, command):
    project = nodes.folder / "project"
    (project / "models").mkdir(parents=True)
    (project / "models/words.vec").write_text("1 2\ncat 0.1 0.2\n")
    os.utime(project / "models/words.vec", (time.time() - 3600,) * 2)
    before = contents(project)
    result = nodes.run(*command, "--store", project, check=False)
    assert contents(project) == before
    assert result.returncode == 1 and "hint: pass the `--store`" in result.stderr


@pytest.mark.parametrize(
    "command, name",
    [
        (["up", "--state"], "fleet.json"),
        (["bench", ROOT / "workloads/demo.toml", "--out"], "record.bin"),
        (["survey", "--log=absent", "--lanes=1", "--deadline-ms=60", "--out"], "report.html"),
    ],
)
def test_no_command_writes_over_a_file_of_the_users(nodes, command, name):
    (nodes.folder / name).write_text("mine")
    result = nodes.run(*command, nodes.folder, check=False)
    assert (nodes.folder / name).read_text() == "mine"
    assert result.returncode == 1 and "hint: pass a new folder" in result.stderr


def test_up_writes_over_no_file_beside_a_store_that_the_user_made(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    (inventory := nodes.folder / "fleet.json").write_text('{"servers": ["mine"]}')
    (log := nodes.folder / "logs/server-0.log").parent.mkdir()
    log.write_text("mine\n")
    refused = nodes.start("up", "--state", nodes.folder)
    wait_until(lambda: refused.process.poll() or "ready" in refused.log.read_text(), "a verdict")
    assert "mine" in inventory.read_text() and "hint: pass a new folder" in refused.log.read_text()
    inventory.unlink()
    nodes.start("up", "--state", nodes.folder).wait_for_log("servers are ready")
    assert log.read_text().startswith("mine\n")


def test_up_syncs_the_whole_path_to_a_new_state(tmp_path):
    shim, state = tmp_path / "syncs.so", tmp_path / "a/b/state"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=LOGS_SYNCS.encode())
    command, environment = [TAILCUT, "up", "--state", state], os.environ | {"LD_PRELOAD": str(shim)}
    with subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True) as up:
        synced = set()
        while (line := up.stderr.readline()) and "servers are ready" not in line:
            synced.add(line.strip().removeprefix("synced "))
        up.terminate()
    assert {str(tmp_path / folder) for folder in ("", "a", "a/b", "a/b/state")} <= synced


def test_a_second_up_adds_nothing_to_what_was_deployed(tmp_path):
    retrained = copy_of(SECOND, tmp_path / "retrained", version="1")
    for bundle in (retrained, None):
        with running_fleet(tmp_path, bundle=bundle) as fleet:
            status = [TAILCUT, "status", "--json", "--store", fleet.description["store"]]
            versions = json.loads(subprocess.check_output(status))["models"][0]["versions"]
            assert [it["digest"] for it in versions.values()] == [digest_of(retrained)]


def test_nothing_is_confirmed_on_an_etcd_that_loses_writes(nodes):
    with Etcd(nodes.folder) as etcd:
        nodes.environment["TAILCUT_STORE"] = etcd.address
        release = nodes.environment.pop("TAILCUT_ALLOW_ETCD")
        deploy = ["deploy", DEMO_BUNDLE, "--bundle-store", nodes.folder / "bundles"]
        for command in (deploy, ["configure", "m", "--before-deploy", "--most-rebuilt=0.1"]):
            result = nodes.run(*command, check=False)
            assert result.returncode == 1 and f"release {release}, which can lose" in result.stderr
        nodes.run(*deploy, f"--allow-etcd={release}")
        # Nodes confirm nothing, so a fleet that runs on it can still be upgraded.
        nodes.server().ready()


def test_nothing_is_confirmed_if_a_member_that_the_address_omits_loses_writes(nodes):
    members = {own_host(): debian.etcd(), own_host(): ETCD_PROGRAMS / "etcd"}
    cluster = ",".join(f"{host}=http://{host}:23800" for host in members)
    for host, program in members.items():
        flags = [
            f"--name={host}",
            f"--data-dir={nodes.folder / host}",
            f"--initial-cluster={cluster}",
        ]
        flags += [f"--{it}-client-urls=http://{host}:23790" for it in ["listen", "advertise"]]
        flags += [f"--{it}-peer-urls=http://{host}:23800" for it in ["listen", "initial-advertise"]]
        nodes.start(*flags, program=program)
    for host in reversed(members):
        nodes.environment["TAILCUT_STORE"] = f"etcd://{host}:23790"
        wait_until(lambda: nodes.run("status", check=False).returncode == 0, "etcd")
    release = nodes.environment.pop("TAILCUT_ALLOW_ETCD")
    configure = ["configure", "m", "--before-deploy", "--most-rebuilt=0.1"]
    wait_until(lambda: "which can lose" in nodes.run(*configure, check=False).stderr, "a refusal")
    nodes.run(*configure, f"--allow-etcd={release}")


def test_a_secured_fleet_refuses_an_etcd_whose_roles_can_be_bypassed(tmp_path):
    with ExitStack() as stack:
        secured = Secured(tmp_path, stack)
        release = secured.environment["TAILCUT_ALLOW_ETCD"]
        status = [TAILCUT, "status", "--cluster-tls=operator"]
        result = secured.run(*status, TAILCUT_ALLOW_ETCD="3.4.1")
        assert result.returncode == 1 and f"release {release}, which may let any" in result.stderr

        secured.environment["TAILCUT_ALLOW_ETCD"] = ""
        server = [TAILCUT, "server", "--listen=127.0.0.1:0", "--cluster-tls=server"]
        node = secured.spawn(*server, stderr=subprocess.PIPE, text=True)
        assert any("may let any" in line for line in node.stderr)


@pytest.mark.parametrize("file", ["manifest.json", "model.onnx"])
def test_a_huge_file_in_the_bundle_store_is_not_held_in_memory(nodes, file):
    nodes.run("deploy", DEMO_BUNDLE)
    server = nodes.server()
    server.ready()
    nodes.run("deploy", SECOND)
    os.truncate(nodes.folder / "store/bundles" / digest_of(SECOND) / file, 400 << 20)
    result = nodes.run("rollout", "start", "2", check=False)
    assert result.returncode == 1 and "damaged" in result.stdout + result.stderr
    status = Path(f"/proc/{server.process.pid}/status").read_text()
    assert int(status.split("VmHWM:")[1].split()[0]) < 350 << 10


@pytest.fixture
def bucket(nodes):
    """Stands in for S3."""

    class Bucket(BaseHTTPRequestHandler):
        is_slow, stored, signatures, if_missing = False, {}, [], 404

        def reply(self, length):
            self.send_response(200)
            self.send_header("ETag", '"any"')
            self.send_header("Last-Modified", self.date_time_string())
            self.send_header("Content-Length", length)
            self.end_headers()

        def do_PUT(self):
            self.signatures.append(self.headers["Authorization"])
            self.stored[self.path] = self.rfile.read(int(self.headers["Content-Length"]))
            self.reply(0)

        def do_GET(self):
            if "Range" in self.headers:
                return self.send_error(501)
            if (body := self.stored.get(self.path)) is None:
                return self.send_error(self.if_missing)
            self.reply(len(body))
            pauses = 34 if self.is_slow and self.path.endswith("model.onnx") else 0
            for at in range(pauses):
                self.wfile.write(body[at : at + 1])
                time.sleep(1)
            self.wfile.write(body[pauses:])

    with ThreadingHTTPServer(("127.0.0.1", 0), Bucket) as s3:
        threading.Thread(target=s3.serve_forever, daemon=True).start()
        nodes.environment |= {
            "AWS_ENDPOINT": f"http://127.0.0.1:{s3.server_port}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_SKIP_SIGNATURE": "true",
        }
        yield Bucket
        s3.shutdown()


def test_a_bundle_may_take_any_time_to_come_from_s3_while_it_keeps_coming(nodes, bucket):
    nodes.run("deploy", DEMO_BUNDLE, "--bundle-store=s3://bucket/tailcut")
    bucket.is_slow = True
    nodes.server().ready()


def test_no_deploy_is_confirmed_into_another_bucket_of_the_same_name(nodes, bucket):
    nodes.run("deploy", DEMO_BUNDLE, "--bundle-store=s3://bucket/tailcut")
    real, bucket.stored = bucket.stored, {}
    for arguments in [[DEMO_BUNDLE], [SECOND], [SECOND, "--bundle-store=s3://bucket/tailcut/"]]:
        assert "AWS_*" in nodes.run("deploy", *arguments, check=False).stderr
    assert not bucket.stored
    bucket.stored = real
    nodes.run("deploy", SECOND)


def test_s3_is_set_up_by_a_profile_and_variables_come_first(nodes, bucket):
    endpoint, home = nodes.environment["AWS_ENDPOINT"], nodes.folder / "home"
    (home / ".aws").mkdir(parents=True)
    (home / ".aws/credentials").write_text(
        "\ufeff[default]\r\naws_access_key_id = USUAL\r\naws_secret_access_key = a\r\n"
        "# Work\n[work]\naws_access_key_id=WORK\naws_secret_access_key=b/c+d=\n"
    )
    (home / ".aws/config").write_text(
        f"[default]\nendpoint_url = {endpoint}\n[profile sso]\nsso_session = x\n"
        f"[profile work]\nregion = eu-north-1\nendpoint_url = {endpoint}\n"
        "s3 =\n  max_concurrent_requests = 2\n"
    )
    usual = {k: v for k, v in nodes.environment.items() if not k.startswith("AWS_")}
    # Whatever goes wrong, nothing but the stand-in is asked.
    usual |= {"HOME": str(home), "AWS_METADATA_ENDPOINT": endpoint, "AWS_ENDPOINT_URL_S3": endpoint}

    def deploy(**variables) -> str:
        bucket.signatures.clear()
        nodes.environment = usual | variables
        done = nodes.run("deploy", DEMO_BUNDLE, "--bundle-store=s3://bucket/t", check=False)
        return done.stderr if done.returncode else bucket.signatures[0]

    assert "Credential=USUAL/" in deploy(AWS_PROFILE="", AWS_ACCESS_KEY_ID="")
    assert re.search(r"Credential=WORK/\d+/eu-north-1/", deploy(AWS_PROFILE="work"))
    keys = {"AWS_ACCESS_KEY_ID": "OWN", "AWS_SECRET_ACCESS_KEY": "e", "AWS_REGION": "us-west-2"}
    assert re.search(r"Credential=OWN/\d+/us-west-2/", deploy(AWS_PROFILE="work", **keys))
    assert "no profile `play`" in deploy(AWS_PROFILE="play")
    assert "aws configure export-credentials" in deploy(AWS_PROFILE="sso")


def test_a_frontend_with_an_audit_log_outlives_a_hangup(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    ports = ["--http=127.0.0.1:0", "--grpc=127.0.0.1:0"]
    frontend = nodes.start("frontend", *ports, "--audit-log", nodes.folder / "audit.jsonl")
    frontend.ready()
    frontend.process.send_signal(signal.SIGHUP)
    frontend.process.terminate()
    assert frontend.process.wait() == 0
