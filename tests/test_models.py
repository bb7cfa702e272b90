"""Several models on one fleet, each of which stands alone."""

import json
import os
import shutil
import urllib.error
import urllib.request

import pytest

from clients import Triton, json_request, request
from fleets import DEMO_BUNDLE, SECOND, copy_of, digest_of, wait_until


@pytest.fixture
def shoes(tmp_path):
    """A second model."""
    return copy_of(SECOND, tmp_path / "shoes", model="shoes", version="1")


def is_ready(metrics: str) -> bool:
    try:
        return urllib.request.urlopen(f"http://{metrics}/ready").status == 200
    except urllib.error.HTTPError:
        return False


@pytest.mark.parametrize("trouble", ["unmounted", "hangs"])
def test_a_bundle_out_of_reach_costs_only_its_own_model(nodes, shoes, images, oracle, trouble):
    place = nodes.folder / "laptop"
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("deploy", shoes, f"--bundle-store={place}")
    if trouble == "unmounted":
        shutil.rmtree(place)
    else:
        (place / digest_of(shoes) / "model.onnx").unlink()
        os.mkfifo(place / digest_of(shoes) / "model.onnx")
    server = nodes.server()
    fleet = nodes.frontend()
    assert is_ready(server.ready()["metrics"])
    wait_until(lambda: request(fleet, "/v2/health/ready", method="GET")[0] == 200, "readiness")
    with Triton(fleet, "grpc") as triton:
        oracle.check_exact(images[:2], triton.infer(images[:2]).scores)

    status, refusal = request(fleet, "/v2/models/shoes/infer", json_request(images[:1]))
    assert (status, refusal["reason"]) == (503, "unavailable")
    assert "tailcut status" in refusal["error"]
    assert "no server has loaded `shoes`" in nodes.run("status").stdout

    nodes.run("deploy", shoes, f"--bundle-store={nodes.folder / 'shared'}")
    wait_until(lambda: request(fleet, "/v2/models/shoes/ready", method="GET")[0] == 200, "shoes")


def test_deploy_says_so_when_the_nodes_cannot_read_where_it_wrote(nodes, shoes):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    # Each process has a working folder of its own, as each machine has a disk of its own.
    deployed = nodes.run("deploy", shoes, "--bundle-store=/proc/self/cwd/here", cwd=nodes.folder)
    assert "does not load on 1 of the nodes" in deployed.stderr and "here" in deployed.stderr


def test_a_server_is_not_ready_before_it_has_joined(nodes, shoes):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("deploy", shoes)
    stored = nodes.folder / "store/bundles" / digest_of(shoes) / "model.onnx"
    stored.unlink()
    os.mkfifo(stored)
    nodes.server()

    def loaded_one():
        reports = json.loads(nodes.run("status", "--json").stdout)["nodes"]
        return next((report for report in reports if report["loaded"]), None)

    metrics = wait_until(loaded_one, "the first model")["metrics"]
    wait_until(lambda: is_ready(metrics), "readiness")
    assert list((nodes.folder / "store/members").iterdir())


def test_an_unreadable_record_holds_up_no_command_for_another_model(nodes, shoes):
    nodes.run("deploy", DEMO_BUNDLE)
    (nodes.folder / "store/models/rotten").write_text("\n{")
    (nodes.folder / "store/models/binary").write_bytes(b"\n\xff\xfe")
    nodes.run("deploy", shoes)
    nodes.server().ready()
    status = nodes.run("status").stdout
    assert "loaded on 1/1 servers" in status and "record of model `rotten`" in status
