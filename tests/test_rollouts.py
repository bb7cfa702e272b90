"""`tailcut deploy`, `rollout` and `status` against a running fleet, with a client watching."""

import json
import shutil
import socket
import subprocess
import sys
import urllib.request
from contextlib import ExitStack

import numpy as np
import onnx
import pytest
from tritonclient.utils import InferenceServerException

from clients import TRANSPORTS, Triton, request
from fleets import (
    DEMO_BUNDLE,
    SECOND,
    Oracle,
    copy_of,
    frozen,
    rewrite_manifest,
    running_fleet,
    wait_until,
)
from linear_bundle import Linear
from operators import Operator

EXACT = {"exact_only": True}


def versions_seen(fleet, images, count=80, **options) -> list[str]:
    """Sends queries, and checks each answer against the version that it names."""
    oracles = {"1": Oracle(DEMO_BUNDLE), "2": Oracle(SECOND)}
    with Triton(fleet, "http") as triton:
        answers = [triton.infer(i[None], parameters=EXACT, **options) for i in images[:count]]
    for image, answer in zip(images, answers, strict=False):
        oracles[answer.version].check_exact(image[None], answer.scores)
    return [answer.version for answer in answers]


def test_a_rollback_ends_though_half_of_the_servers_have_just_died(nodes):
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    servers = [nodes.server() for _ in range(4)]
    assert all(server.ready() for server in servers)
    nodes.run("rollout", "start", "2", "--hold-s=0")
    for server in servers[:2]:
        server.process.kill()
    assert "rolled back 2 -> 1" in nodes.run("rollout", "rollback").stdout


def test_deploy_says_when_no_node_uses_the_store(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    assert "no node" not in nodes.run("deploy", SECOND).stderr
    assert "no node uses" in nodes.run("deploy", SECOND, f"--store={nodes.folder}/typo").stderr


@pytest.mark.parametrize("litter", ["cp fashion fashion.bak", "mkdir old"])
def test_what_is_left_beside_a_models_record_changes_nothing(nodes, images, litter):
    nodes.run("deploy", DEMO_BUNDLE)
    subprocess.check_call(litter.split(), cwd=nodes.folder / "store/models")
    nodes.run("deploy", SECOND)
    nodes.server().ready()
    with Triton(nodes.frontend(), "http") as client:
        nodes.run("rollout", "start", "2", "--hold-s=0", "--model=fashion")
        assert client.infer(images[:1]).version == "2"


def test_a_rollback_that_cannot_load_says_so_and_can_be_ordered_again(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    [stored] = nodes.folder.glob("store/bundles/*/model.onnx")
    nodes.run("deploy", SECOND)
    (first := nodes.server()).ready()
    nodes.run("rollout", "start", "2", "--hold-s=0")
    first.process.terminate()
    first.process.wait()
    stored.unlink()
    stored.write_bytes(b"damaged")
    nodes.server(f"--cache={nodes.folder}/empty").ready()
    assert "error: going back was stopped" in nodes.run("rollout", "rollback", check=False).stderr

    nodes.run("deploy", DEMO_BUNDLE)
    assert "rolled back 2 -> 1" in nodes.run("rollout", "rollback").stdout


def test_canary_pin_promote_and_roll_back(start_fleet, images):
    fleet = start_fleet()
    operator = Operator(fleet)
    assert "rollout start 2" in operator.ok("deploy", SECOND)
    assert set(versions_seen(fleet, images)) == {"1"}

    assert "canary at 0%" in operator.ok("rollout", "start", "2", "--manual", "--canary=0")
    assert set(versions_seen(fleet, images)) == {"1"}
    assert set(versions_seen(fleet, images, model_version="2")) == {"2"}
    operator.ok("rollout", "canary", "0.25")
    assert versions_seen(fleet, images).count("2") == 20
    assert set(versions_seen(fleet, images, model_version="1")) == {"1"}
    assert "canary at 25% until `rollout promote` (servers 5/5" in operator.ok("status")

    for _ in range(2):
        assert "rolled out 1 -> 2" in operator.ok("rollout", "promote")
        assert set(versions_seen(fleet, images)) == {"2"}
    wait_until(
        lambda: request(fleet, "/v2/models/fashion", method="GET")[1]["versions"] == ["2"],
        "1 to go",
    )
    with pytest.raises(InferenceServerException, match="no version `1`"):
        versions_seen(fleet, images, model_version="1")
    for _ in range(2):
        assert "rolled back 2 -> 1" in operator.ok("rollout", "rollback")
        assert set(versions_seen(fleet, images)) == {"1"}


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_both_versions_are_protected_during_a_rollout(start_fleet, images, transport):
    fleet = start_fleet(policy="parm", median_ms=50)
    operator = Operator(fleet)
    operator.ok("deploy", SECOND)
    operator.ok("rollout", "start", "2", "--manual")

    def is_rebuilt(version):
        answer = triton.infer(images[:4], model_version=version)
        assert answer.version == version
        return answer.parameters["kind"] == "reconstructed"

    with Triton(fleet, transport) as triton, frozen(fleet.pids("servers")[0]):
        for version in ["1", "2"]:
            wait_until(lambda v=version: is_rebuilt(v), f"a reconstruction by version {version}")


def test_a_rollout_outlives_the_commands_that_started_it(start_fleet, images):
    fleet = start_fleet(frontends=2)
    operator = Operator(fleet)
    operator.ok("deploy", SECOND)
    order = ["rollout", "start", "2", "--hold-s=2"]
    with operator.start(*order), operator.start(*order):
        wait_until(lambda: (m := operator.model())["rollout"] or m["outcome"], "the order")
    wait_until(lambda: operator.model()["current"] == "2", "the rollout to finish")
    assert set(versions_seen(fleet, images)) == {"2"}


def test_a_version_that_fails_to_load_is_rolled_back_with_the_reason(start_fleet, images, tmp_path):
    fleet = start_fleet()
    operator = Operator(fleet)
    broken = copy_of(SECOND, tmp_path / "broken")
    parity = onnx.load(broken / "parity.onnx")
    parity.graph.node[-1].op_type = "NoSuchOperator"
    onnx.save(parity, broken / "parity.onnx")
    rewrite_manifest(broken, version="3")
    operator.ok("deploy", broken, "--no-known-answers")

    error = operator.error("rollout", "start", "3")
    assert "NoSuchOperator" in error and "version 1 is still serving" in error
    assert "NoSuchOperator" in operator.ok("status")
    assert set(versions_seen(fleet, images)) == {"1"}


def test_one_fleet_serves_several_models(start_fleet, images, tmp_path):
    fleet = start_fleet()
    operator = Operator(fleet)
    linear = Linear("UINT8", "CHW", "N").write(tmp_path / "linear")
    operator.ok("deploy", linear)
    ready = "/v2/models/linear/ready"
    wait_until(lambda: request(fleet, ready, method="GET")[0] == 200, "the second model")
    pixels = np.full((1, 3, 6, 8), 7, np.uint8)
    with Triton(fleet, "grpc") as triton:
        answer = triton.infer(pixels, model="linear", parameters=EXACT)
    Oracle(linear).check_exact(pixels, answer.scores)

    operator.ok("deploy", SECOND)
    assert "--model" in operator.error("rollout", "start", "2")
    operator.ok("rollout", "start", "2", "--model=fashion", "--hold-s=0")
    assert set(versions_seen(fleet, images)) == {"2"}


def test_a_new_server_takes_traffic_and_status_admits_to_few_racks(start_fleet, images, tmp_path):
    fleet = start_fleet(racks=2)
    operator = Operator(fleet)
    assert "need 5 racks, and the fleet has 2" in operator.status()["warnings"][0]

    work = tmp_path / "work"
    flags = ["--listen=127.0.0.1:0", f"--cache={tmp_path}", f"--work-log={work}"]
    with operator.start("server", *flags) as server:
        server.stdout.readline()
        assert operator.status()["servers"] == 6
        wait_until(lambda: versions_seen(fleet, images, 8) and work.stat().st_size, "its first job")
        server.terminate()
        assert server.wait() == 0
    assert operator.status()["servers"] == 5


def test_what_was_deployed_survives_killing_the_whole_fleet(images, tmp_path):
    with running_fleet(tmp_path) as fleet:
        operator = Operator(fleet)
        operator.ok("deploy", SECOND)
        operator.ok("rollout", "start", "2", "--hold-s=0")
    shutil.rmtree(fleet.state / "cache")
    with running_fleet(tmp_path) as fleet:
        assert set(versions_seen(fleet, images)) == {"2"}


def test_up_without_a_bundle_does_not_add_the_demo_to_a_fleet_of_ones_own(tmp_path):
    own = copy_of(DEMO_BUNDLE, tmp_path / "own", model="mine")
    for bundle in (own, None):
        with running_fleet(tmp_path, bundle=bundle) as fleet:
            models = json.loads(Operator(fleet).ok("status", "--json"))["models"]
            assert [model["name"] for model in models] == [fleet.description["model"]] == ["mine"]


def test_mistakes_are_named_and_change_nothing(start_fleet, tmp_path):
    operator = Operator(start_fleet())
    other = copy_of(
        Linear("UINT8", "CHW", "N").write(tmp_path / "linear"),
        tmp_path / "other",
        model="fashion",
        version="9",
    )
    operator.ok("deploy", other)
    damaged = copy_of(SECOND, tmp_path / "damaged")
    (damaged / "model.onnx").write_bytes(b"rot")
    before = operator.model()
    for arguments, words in [
        (["deploy", copy_of(SECOND, tmp_path / "reused", version="1")], "never reused"),
        (["deploy", damaged], "model.onnx"),
        (["deploy", SECOND, "--bundle-store=ftp://host"], "s3://BUCKET"),
        (["rollout", "start", "2"], "tailcut deploy"),
        (["rollout", "start", "9"], "--new-tensors"),
        (["rollout", "start", "1", "--model=nope"], "fashion"),
        (["rollout", "canary", "5"], "0.05 for 5%"),
        (["rollout", "canary", "0.5"], "rollout start"),
        (["rollout", "promote"], "no rollout"),
        (["rollout", "rollback"], "nothing to go back to"),
        (["status", f"--store={tmp_path}/typo"], "there is no fleet"),
        (["status", "--store=etcd://host"], "HOST:PORT"),
        (["status", "--store=etcd://127.0.0.1:1"], "cannot use etcd"),
        (["server", "--listen=0.0.0.0:0", "--insecure"], "--advertise"),
    ]:
        assert words in operator.error(*arguments), arguments
    assert operator.model() == before


@pytest.fixture
def s3(monkeypatch):
    """A bucket called `models` in moto, which the environment points to."""
    with ExitStack() as stack:
        # Bound but not listening, so that the port stays ours and moto can still have it.
        holder = stack.enter_context(socket.socket())
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        port = holder.getsockname()[1]
        command = [sys.executable, "-m", "moto.server", f"--port={port}"]
        moto = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        stack.callback(moto.kill)

        def listens():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", port)) == 0

        wait_until(listens, "moto to start")
        endpoint = f"http://127.0.0.1:{port}"
        urllib.request.urlopen(urllib.request.Request(f"{endpoint}/models", method="PUT")).close()
        settings = {"ENDPOINT": endpoint, "ALLOW_HTTP": "true", "REGION": "us-east-1"}
        for name, value in (settings | {"ACCESS_KEY_ID": "x", "SECRET_ACCESS_KEY": "x"}).items():
            monkeypatch.setenv(f"AWS_{name}", value)
        yield


def test_bundles_can_live_in_s3(s3, start_fleet, images):
    fleet = start_fleet()
    operator = Operator(fleet)
    assert "s3://absent" in operator.error("deploy", SECOND, "--bundle-store=s3://absent")
    assert list(operator.model()["versions"]) == ["1"]

    operator.ok("deploy", SECOND, "--bundle-store=s3://models/tailcut")
    operator.ok("rollout", "start", "2", "--hold-s=0")
    assert len(list((fleet.state / "store/bundles").iterdir())) == 1
    assert set(versions_seen(fleet, images)) == {"2"}
