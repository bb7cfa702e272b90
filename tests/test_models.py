"""Several models on one fleet: each stands alone, and can be configured, placed and removed."""

import json
import os
import shutil
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from tritonclient.utils import InferenceServerException

from clients import INFER, TRANSPORTS, Triton, good_traffic, json_request, request
from fleets import DEMO_BUNDLE, SECOND, Fleet, Oracle, copy_of, digest_of, frozen, wait_until
from operators import Operator


@pytest.fixture
def shoes(tmp_path):
    """A second model."""
    return copy_of(SECOND, tmp_path / "shoes", model="shoes", version="1")


def is_ready(metrics: str) -> bool:
    try:
        return urllib.request.urlopen(f"http://{metrics}/ready").status == 200
    except urllib.error.HTTPError:
        return False


def test_classify_stays_with_the_first_model(nodes, shoes):
    nodes.run("deploy", shoes)
    nodes.server().ready()
    running, photo = nodes.frontend(), (DEMO_BUNDLE.parents[1] / "photo.jpg").read_bytes()
    nodes.run("deploy", DEMO_BUNDLE)
    wait_until(lambda: request(running, INFER.replace("infer", "classify"), photo)[0] == 200, "it")
    for fleet in [running, nodes.frontend()]:
        assert request(fleet, "/classify", photo)[1]["model_name"] == "shoes"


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
    wait_until(lambda: is_ready(server.ready()["metrics"]), "the server's readiness")
    wait_until(lambda: request(fleet, "/v2/health/ready", method="GET")[0] == 200, "readiness")
    with Triton(fleet, "grpc") as triton:
        oracle.check_exact(images[:2], triton.infer(images[:2]).scores)

    status, refusal = request(fleet, "/v2/models/shoes/infer", json_request(images[:1]))
    assert (status, refusal["reason"]) == (503, "unavailable")
    assert "tailcut status" in refusal["error"]
    assert "no server has loaded `shoes`" in nodes.run("status").stdout

    lost = ["--refill"] if trouble == "unmounted" else []
    nodes.run("deploy", shoes, f"--bundle-store={nodes.folder / 'shared'}", *lost)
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


def test_undeploying_a_model_lets_its_queries_finish(start_fleet, shoes, images):
    fleet = start_fleet(median_ms=3000, policy="plain")
    operator = Operator(fleet)
    operator.ok("deploy", shoes)
    assert "--force" in operator.error("undeploy", "shoes")
    query = "/v2/models/shoes/infer", json_request(images[:5])

    def jobs() -> int:
        servers = [node for node in operator.status()["nodes"] if node["kind"] == "server"]
        snapshots = (urllib.request.urlopen(f"http://{it['metrics']}/snapshot") for it in servers)
        return sum(json.load(snapshot)["jobs"]["model_runs"] for snapshot in snapshots)

    with ThreadPoolExecutor() as pool:
        in_flight = pool.submit(request, fleet, *query)
        wait_until(jobs, "the query to start")
        copies = [it / digest_of(shoes) for it in fleet.state.glob("cache/*")]
        assert any(it.exists() for it in copies)
        for _ in range(2):
            assert operator.ok("undeploy", "shoes", "--force") == "undeployed shoes\n"
        assert request(fleet, *query)[1]["reason"] == "unknown_model"
        Oracle(shoes).check_exact(images[:5], in_flight.result()[1]["outputs"][0]["data"])
    status = operator.status()
    assert ([model["name"] for model in status["models"]], status["warnings"]) == (["fashion"], [])
    wait_until(lambda: not any(it.exists() for it in copies), "the caches")

    other_weights = copy_of(DEMO_BUNDLE, shoes.with_name("other"), model="shoes")
    assert "never reused" in operator.error("deploy", other_weights)
    operator.ok("deploy", shoes)
    wait_until(lambda: request(fleet, "/v2/models/shoes/ready", method="GET")[0] == 200, "shoes")


def test_undeploying_a_serving_version_moves_its_traffic_first(start_fleet, images, oracle):
    fleet = start_fleet(policy="plain")
    operator = Operator(fleet)
    twins = {v: copy_of(DEMO_BUNDLE, fleet.state / f"twin-{v}", version=v) for v in "234"}
    for bundle in twins.values():
        operator.ok("deploy", bundle)
    assert "versions are: 1, 2, 3, 4" in operator.error("undeploy", "fashion/9")
    assert "the models are: fashion" in operator.error("undeploy", "fashon", "--force")
    with good_traffic(fleet, images, oracle):
        for _ in range(2):
            operator.ok("undeploy", "fashion/4")
        operator.ok("rollout", "start", "3", "--manual", "--canary=0.5")
        assert "to version `1`" in operator.error("undeploy", "fashion/3")
        operator.ok("undeploy", "fashion/3", "--force")
        assert "to version `2`" in operator.error("undeploy", "fashion/1")
        operator.ok("undeploy", "fashion/1", "--force")
    assert request(fleet, INFER, json_request(images[:1]))[1]["model_version"] == "2"
    assert list(operator.model()["versions"]) == ["2"]
    assert "nothing to go back to" in operator.error("rollout", "rollback")


def test_a_frontend_that_was_away_hears_of_an_undeploy(nodes, shoes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("deploy", shoes)
    nodes.server().ready()
    fleet = nodes.frontend()
    with frozen(*fleet.pids("frontends")):
        assert "it still runs on" in nodes.run("undeploy", "shoes/1", "--force").stderr
    wait_until(lambda: request(fleet, "/v2/models/shoes", method="GET")[0] == 404, "shoes to go")


def test_a_cache_keeps_only_the_last_few_bundles(nodes, tmp_path):
    for version in "123456":
        nodes.run("deploy", copy_of(DEMO_BUNDLE, tmp_path / version, version=version))
    nodes.server().ready()
    for version in "23456":
        nodes.run("rollout", "start", version, "--hold-s=0")
    # The serving one, the one that a rollback would load, and two spares.
    latest = {digest_of(tmp_path / version) for version in "3456"} | {".processes"}
    wait_until(lambda: {it.name for it in (tmp_path / "cache").iterdir()} == latest, "a sweep")


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_a_model_has_its_own_default_deadline(start_fleet, shoes, images, transport):
    fleet = start_fleet(median_ms=300, policy="plain")
    operator = Operator(fleet)
    operator.ok("deploy", shoes)
    assert "deadline 100 ms" in operator.ok("configure", "shoes", "--default-deadline-ms=100")
    assert "default deadline 100 ms" in operator.ok("status")
    with Triton(fleet, transport) as triton:
        with pytest.raises(InferenceServerException, match=r"deadline|overloaded"):
            triton.infer(images[:1], model="shoes")
        triton.infer(images[:1], model="shoes", timeout=20_000_000)
        triton.infer(images[:1], model="fashion")
        operator.ok("configure", "shoes", "--default-deadline-ms=0")
        triton.infer(images[:1], model="shoes")


def test_a_model_has_a_default_min_confidence_that_a_request_can_override(start_fleet, images):
    """Under `parm` a frozen server goes on getting queries, so reconstructions are common."""
    fleet = start_fleet(policy="parm", median_ms=20)
    Operator(fleet).ok("configure", "fashion", "--default-min-confidence=0.95")

    def has_a_doubtful_row(**parameters) -> bool:
        parameters |= {"timeout": 500_000, "allow_partial": True}
        _, answer = request(fleet, INFER, json_request(images[:64], parameters))
        confidences = answer.get("parameters", {}).get("row_confidences", "").split(",")
        return any(float(confidence or 1) < 0.95 for confidence in confidences)

    with frozen(fleet.pids("servers")[0]):
        for _ in range(3):
            wait_until(lambda: has_a_doubtful_row(min_confidence=0), "a doubtful reconstruction")
            assert not has_a_doubtful_row()


def test_a_placed_model_is_reached_moves_and_rolls_out(start_fleet, shoes, images, tmp_path):
    """Each frontend keeps to 16 of these 40 servers, so most would not meet a given one."""
    fleet = start_fleet(servers=32, frontends=5, racks=20, policy="plain")
    operator = Operator(fleet)
    servers = [node for node in operator.status()["nodes"] if node["kind"] == "server"]
    first, second = servers[0], servers[len(servers) // 2]

    def holders() -> list[str]:
        def holds(server):
            snapshot = json.load(urllib.request.urlopen(f"http://{server['metrics']}/snapshot"))
            return "shoes" in dict(snapshot["versions"])

        return [server["name"] for server in servers if holds(server)]

    assert "--before-deploy" in operator.error("configure", "shoes", "--place-on=gpu")
    operator.ok("configure", "shoes", "--before-deploy", f"--place-on={first['name']}")
    deployed = operator.run("deploy", shoes)
    assert deployed.returncode == 0, deployed.stderr
    # A load gives way to other work for longer than `deploy` waits.
    if "still loading" in deployed.stderr:
        wait_until(lambda: "loaded on 1/1 servers" in operator.ok("status"), "the load")
    assert holders() == [first["name"]]
    assert "loaded on 1/1 servers" in operator.ok("status")
    assert "--label gpu" in operator.error("configure", "shoes", "--place-on=gpu")

    each = [Fleet(fleet.state, {"frontends": [it]}) for it in fleet.description["frontends"]]
    ready = "/v2/models/shoes/ready"
    wait_until(lambda: all(request(it, ready, method="GET")[0] == 200 for it in each), "shoes")
    flags = ["--listen=127.0.0.1:0", f"--cache={tmp_path}", "--label=gpu", "--name=labelled"]
    with operator.start("server", *flags, "--lanes=16") as labelled, ExitStack() as stack:
        servers.append({"name": "labelled"} | json.loads(labelled.stdout.readline()))
        for frontend in each:
            stack.enter_context(good_traffic(frontend, images, Oracle(shoes), model="shoes"))
        operator.ok("configure", "shoes", f"--place-on=gpu,{second['name']}")
        # The old server keeps it for 30 s after its last job, and all this traffic goes on.
        assert holders()[-2:] == [second["name"], "labelled"]
        wait_until(lambda: holders() == [second["name"], "labelled"], "the old server to let go")
        operator.ok("deploy", copy_of(shoes, tmp_path / "twin", version="2"))
        assert "rolled out" in operator.ok("rollout", "start", "2", "--model=shoes", "--hold-s=0")


def test_a_model_stays_put_if_its_new_servers_cannot_load_it(nodes, tmp_path):
    nodes.run("configure", "fashion", "--before-deploy", "--place-on=old")
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server("--label=old").ready()
    nodes.server("--label=new", f"--cache={tmp_path / 'empty'}").ready()
    shutil.rmtree(tmp_path / "store/bundles")
    error = nodes.run("configure", "fashion", "--place-on=new", check=False).stderr
    assert "there is no folder" in error and "stays on old" in error
    assert nodes.run("configure", "fashion").stdout == "fashion: placed on old\n"
