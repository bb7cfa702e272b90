"""Servers that pass inference to a real Triton or MLServer."""

import base64
import hashlib
import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path

import numpy as np
import pytest

import clients
import variants
from backends import MlServer, Triton
from backends.gateway import HANG_UP, Gateway
from bit_flips import flip_a_bias
from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE, PATIENCE_S, Oracle, wait_until
from linear_bundle import CHANNELS, HEIGHT, WIDTH, Linear
from monitoring import metric
from variants import EVERY_KIND, PAST_A_SLOW_PROBATION, SLOW, WITH_ROWS, assert_same, ending_in

SECOND = DEMO_BUNDLE.with_name("2")
THEIR_NAMES = [
    "--backend-model={model}/versions/{version}",
    "--backend-parity={model}-parity/versions/{version}",
]


@pytest.fixture
def triton(tmp_path):
    with Triton(tmp_path / "triton") as triton:
        yield triton


@pytest.fixture
def mlserver(tmp_path):
    with MlServer(tmp_path / "mlserver") as mlserver:
        yield mlserver


def answered_by(fleet, batch, bundles=DEMO_BUNDLE.parent) -> str | None:
    """The version that answered, once its answer is checked. None for a refusal."""
    status, answer = request(fleet, INFER, json_request(batch))
    if status != 200:
        assert answer["reason"] in ("unavailable", "deadline")
        return None
    version = answer["model_version"]
    Oracle(bundles / version).check_exact(batch, answer["outputs"][0]["data"])
    return version


def is_ready(fleet) -> bool:
    return request(fleet, "/v2/health/ready", method="GET")[0] == 200


def readiness(metrics: str) -> int:
    with closing(HTTPConnection(metrics, timeout=PATIENCE_S)) as connection:
        connection.request("GET", "/ready")
        return connection.getresponse().status


def inferences(triton, bundle) -> int:
    digest = hashlib.sha256((bundle / "manifest.json").read_bytes()).hexdigest()
    statistics = triton.call(f"/v2/models/fashion-{digest[:16]}/stats")
    return statistics["model_stats"][0]["inference_count"]


@pytest.mark.parametrize("outputs", [[*WITH_ROWS, "found"], ["label"]])
@pytest.mark.parametrize("kind", ["triton", "mlserver"])
def test_a_bare_model_keeps_all_its_outputs(nodes, images, kind, outputs, request):
    model = ending_in(nodes.folder / "fashion.onnx", EVERY_KIND, outputs)
    nodes.run("deploy", model)
    backend = request.getfixturevalue(kind)
    if kind == "mlserver":
        backend.put("fashion", "1", model)
    backend.start()
    flags = THEIR_NAMES if kind == "mlserver" else ["--backend-upload"]
    nodes.server(f"--backend={backend.url}", *flags).ready()
    with clients.Triton(nodes.frontend(), "grpc") as client:
        result = client.result(images[:1])
    for name, expected in variants.run(model, images[:1]).items():
        assert_same(result.as_numpy(name), expected)


SCALAR = [variants.node("ReduceMax", ["raw"], ["most"], keepdims=0)]


def test_a_bare_model_keeps_an_output_that_is_a_scalar(nodes, mlserver, images):
    nodes.run("deploy", model := ending_in(nodes.folder / "fashion.onnx", SCALAR, ["most"]))
    mlserver.put("fashion", "1", model)
    mlserver.start()
    nodes.server(f"--backend={mlserver.url}", *THEIR_NAMES).ready()
    [output] = request(nodes.frontend(), INFER, json_request(images[:1]))[1]["outputs"]
    assert np.allclose(output["data"], variants.run(model, images[:1])["most"], 0, 1e-4)


def test_a_version_that_triton_refuses_fails_with_its_reason(nodes, triton):
    nodes.run("deploy", ending_in(nodes.folder / "fashion.onnx", SCALAR, ["most"]))
    triton.start()
    log = nodes.server(f"--backend={triton.url}", "--backend-upload").log.read_text
    wait_until(lambda: "it answered 400" in log(), "a refusal")
    assert "cannot load" in log() and "waiting for the backend" not in log()


def test_a_server_is_only_as_ready_as_its_backend(nodes, mlserver):
    mlserver.put("fashion", "1", DEMO_BUNDLE / "model.onnx")
    mlserver.put("fashion-parity", "1", DEMO_BUNDLE / "parity.onnx")
    nodes.run("deploy", DEMO_BUNDLE)
    mlserver.start()
    metrics = nodes.server(f"--backend={mlserver.url}", *THEIR_NAMES).ready()["metrics"]
    wait_until(lambda: readiness(metrics) == 200, "the server to be ready")
    mlserver.kill()
    wait_until(lambda: readiness(metrics) == 503, "the server to say so")


def test_triton_serves_uploaded_bundles_through_a_rollout_and_a_crash(nodes, triton, images):
    nodes.run("deploy", DEMO_BUNDLE)
    config = nodes.folder / "config.json"
    config.write_text(json.dumps({"instance_group": [{"kind": "KIND_CPU", "count": 1}]}))
    server = nodes.server(
        f"--backend={triton.url}", "--backend-upload", f"--backend-config={config}"
    )
    server.wait_for_log("waiting for the backend")
    triton.start()
    server.ready()
    fleet = nodes.frontend()

    before = inferences(triton, DEMO_BUNDLE)
    assert [answered_by(fleet, images[i : i + 4]) for i in range(0, 100, 4)] == ["1"] * 25
    assert inferences(triton, DEMO_BUNDLE) >= before + 100

    nodes.run("deploy", SECOND)
    nodes.run("rollout", "start", "2", "--hold-s=0")
    assert answered_by(fleet, images[:4]) == "2"

    # It comes back empty, and is given the models again.
    triton.kill()
    server.wait_for_log("its CPU answers meanwhile")
    assert is_ready(fleet) and answered_by(fleet, images[:1]) == "2"
    triton.start()
    wait_until(lambda: "version 2 of fashion has passed" in server.log.read_text(), "its return")
    before = inferences(triton, SECOND)
    assert answered_by(fleet, images[:100]) == "2" and inferences(triton, SECOND) >= before + 100


def test_weights_that_are_replaced_in_a_running_triton_give_no_wrong_answer(nodes, triton, images):
    path = ending_in(nodes.folder / "fashion.onnx", SLOW, ["scores"])
    other = ending_in(nodes.folder / "other.onnx", SLOW, ["scores"], SECOND / "model.onnx")
    nodes.run("deploy", path)
    triton.start()
    (server := nodes.server(f"--backend={triton.url}", "--backend-upload", lanes=2)).ready()
    fleet, right = nodes.frontend(), variants.run(path, images[:1])["scores"][0]
    [name] = (it["name"] for it in triton.call("/v2/models/stats")["model_stats"])

    def is_answered() -> bool:
        code, body = request(fleet, INFER, json_request(images[:1]))
        assert code != 200 or np.abs(body["outputs"][0]["data"] - right).max() <= 1e-4
        return code == 200

    for _ in range(PAST_A_SLOW_PROBATION):
        wait_until(is_answered, "an answer")
    files = {"file:1/model.onnx": base64.b64encode(other.read_bytes()).decode()}
    config = {"backend": "onnxruntime", "parameters": {"by": {"string_value": "another"}}}
    load = {"parameters": {"config": json.dumps(config), **files}}
    with ThreadPoolExecutor(1) as pool:
        loading = pool.submit(triton.call, f"/v2/repository/models/{name}/load", load)
        while not loading.done():
            is_answered()
    loading.result()
    server.wait_for_log("serves again")
    wait_until(is_answered, "an answer")


def test_an_upload_mends_a_triton_whose_weights_are_damaged(nodes, triton, images):
    nodes.run("deploy", DEMO_BUNDLE)
    triton.start()
    (server := nodes.server(f"--backend={triton.url}", "--backend-upload")).ready()
    fleet, threads = nodes.frontend(), Path(f"/proc/{triton.process.pid}/task").iterdir()
    stubs = [int(pid) for thread in threads for pid in (thread / "children").read_text().split()]
    assert sum(flip_a_bias(stub, DEMO_BUNDLE, bit=22) for stub in stubs)
    server.wait_for_log("serves again")
    assert wait_until(lambda: answered_by(fleet, images[:4]), "an answer") == "1"


def test_a_full_triton_puts_no_input_in_quarantine(nodes, triton, images):
    config = {
        "max_batch_size": 1,
        "dynamic_batching": {"default_queue_policy": {"max_queue_size": 1}},
        "parameters": {"delay_ms": {"string_value": "10"}},
    }
    (path := nodes.folder / "config.json").write_text(json.dumps(config))
    nodes.run("deploy", DEMO_BUNDLE)
    triton.start()
    flags = [f"--backend={triton.url}", "--backend-upload", f"--backend-config={path}"]
    (server := nodes.server(*flags, lanes=8)).ready()
    fleet, metrics = nodes.frontend(), server.ready()["metrics"]

    def has_been_full() -> bool:
        request(fleet, INFER, json_request(images[:16]))
        return "Exceeds maximum queue size" in server.log.read_text()

    wait_until(has_been_full, "a 503")
    assert metric(metrics, "tailcut_server_dropped_jobs_total", reason="lost") == 0
    assert metric(metrics, "tailcut_server_cpu_jobs_total", backend="failed") == 0


@pytest.mark.parametrize("deals", ["connections", "requests"])
def test_two_tritons_behind_a_balancer_serve(nodes, triton, images, deals):
    tritons = [triton, nodes.enter_context(Triton(nodes.folder / "second"))]
    for each in tritons:
        each.start()
    nodes.run("deploy", DEMO_BUNDLE)
    balancer = nodes.enter_context(Gateway(tritons, deals))
    (server := nodes.server(f"--backend={balancer.url}", "--backend-upload", lanes=4)).ready()
    fleet = nodes.frontend()
    # So that their counts are far apart.
    [name, _] = sorted(it["name"] for it in triton.call("/v2/models/stats")["model_stats"])
    for _ in range(1000):
        triton.call(f"/v2/models/{name}/infer", json_request(images[:1]))
    assert [answered_by(fleet, images[:16]) for _ in range(10)] == ["1"] * 10
    assert "the backend failed" not in server.log.read_text()


@pytest.mark.parametrize("refusal", [400, 503, HANG_UP])
def test_a_gateway_need_not_let_tritons_statistics_through(nodes, triton, images, refusal):
    triton.start()
    nodes.run("deploy", DEMO_BUNDLE)
    gateway = nodes.enter_context(Gateway([triton], refusal=refusal))
    (server := nodes.server(f"--backend={gateway.url}", "--backend-upload")).ready()
    assert answered_by(nodes.frontend(), images[:8]) == "1"
    assert "cannot read the statistics" in server.log.read_text()


def test_float_inputs_reach_triton_intact(nodes, triton):
    model = Linear("FP32", "HWC", 1)
    bundle = model.write(nodes.folder / "bundle")
    triton.start()
    nodes.run("deploy", bundle)
    nodes.server(f"--backend={triton.url}", "--backend-upload").ready()

    pixels = np.random.default_rng(1).integers(0, 256, (3, CHANNELS, HEIGHT, WIDTH), np.uint8)
    rows = model.rows(pixels)
    _, answer = request(nodes.frontend(), "/v2/models/linear/infer", json_request(rows))
    for row, scores in zip(rows, np.reshape(answer["outputs"][0]["data"], (3, -1)), strict=True):
        Oracle(bundle).check_exact(row[None], scores)


@pytest.mark.parametrize("name, file", [("fashion", "model"), ("fashion-parity", "parity")])
def test_other_weights_under_the_right_name_are_found_out(nodes, mlserver, images, name, file):
    def replace(bundle):
        mlserver.put(name, "1", bundle / f"{file}.onnx")
        mlserver.call(f"/v2/repository/models/{name}/load", {})

    mlserver.put("fashion", "1", DEMO_BUNDLE / "model.onnx")
    mlserver.put("fashion-parity", "1", DEMO_BUNDLE / "parity.onnx")
    mlserver.start()
    nodes.run("deploy", DEMO_BUNDLE)
    server = nodes.server(f"--backend={mlserver.url}", *THEIR_NAMES)
    server.ready()
    fleet = nodes.frontend()
    assert answered_by(fleet, images[:8]) == "1"

    replace(SECOND)
    server.wait_for_log(f"`{name}/versions/1` does not answer as version 1 does")
    assert answered_by(fleet, images[:1]) is None

    replace(DEMO_BUNDLE)
    assert wait_until(lambda: answered_by(fleet, images[:8]), "an answer") == "1"


def test_a_rollout_stops_if_the_backend_has_the_wrong_model(nodes, mlserver, images):
    for version in "12":
        mlserver.put(f"fashion-{version}", version, DEMO_BUNDLE / "model.onnx")
        mlserver.put(f"parity-{version}", version, DEMO_BUNDLE.with_name(version) / "parity.onnx")
    mlserver.start()
    nodes.run("deploy", DEMO_BUNDLE)
    names = ["--backend-model={model}-{version}", "--backend-parity=parity-{version}"]
    nodes.server(f"--backend={mlserver.url}", *names).ready()
    fleet = nodes.frontend()

    nodes.run("deploy", SECOND)
    rollout = nodes.run("rollout", "start", "2", check=False)
    assert rollout.returncode != 0
    assert "`fashion-2` does not answer as version 2 does" in rollout.stderr
    assert answered_by(fleet, images[:8]) == "1"


@pytest.mark.parametrize(
    "flags, hint",
    [
        (["--backend=localhost:8000"], "http://HOST:PORT"),
        (["--backend=http://localhost:1", "--backend-upload", *THEIR_NAMES], "{digest}"),
    ],
)
def test_bad_flags_name_the_fix(nodes, flags, hint):
    assert hint in nodes.run("server", *flags, check=False).stderr


def test_the_embedded_runtime_takes_threads_and_names_a_provider_that_it_lacks(nodes, images):
    lacking = nodes.run("server", "--execution-provider=tensorrt", check=False)
    assert lacking.returncode != 0 and "install `onnxruntime-gpu`" in lacking.stderr
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server("--inference-threads=2").ready()
    assert answered_by(nodes.frontend(), images[:8]) == "1"


def test_a_triton_whose_cache_would_answer_the_probes_is_refused(nodes, triton):
    nodes.run("deploy", DEMO_BUNDLE)
    triton.start("--cache-config=local,size=1048576")
    (config := nodes.folder / "config.json").write_text('{"response_cache": {"enable": true}}')
    flags = [f"--backend={triton.url}", "--backend-upload", f"--backend-config={config}"]
    nodes.server(*flags).wait_for_log("take `response_cache` out")


def load_as_a_cached_step(triton, name: str, file: Path):
    step, ensemble = (triton.folder / "models" / it for it in [f"{name}-step", name])
    for folder in [step, ensemble]:
        (folder / "1").mkdir(parents=True)
    (step / "1/model.onnx").write_bytes(file.read_bytes())
    (step / "config.pbtxt").write_text('backend: "onnxruntime" response_cache { enable: true }')
    triton.call(f"/v2/repository/models/{step.name}/load", {})
    config, ports, maps = triton.call(f"/v2/models/{step.name}/config"), "", ""
    for side in ["input", "output"]:
        for it in config[side]:
            ports += '{} {{ name: "{name}" data_type: {data_type} dims: {dims} }} '.format(
                side, **it
            )
            maps += '{}_map {{ key: "{name}" value: "{name}" }} '.format(side, **it)
    steps = f'step {{ model_name: "{step.name}" model_version: -1 {maps} }}'
    text = f'platform: "ensemble" {ports} ensemble_scheduling {{ {steps} }}'
    (ensemble / "config.pbtxt").write_text(text)
    triton.call(f"/v2/repository/models/{name}/load", {})


def test_an_ensemble_whose_step_has_a_cache_is_refused(nodes, triton):
    nodes.run("deploy", DEMO_BUNDLE)
    triton.start("--cache-config=local,size=1048576")
    for name in ["model", "parity"]:
        load_as_a_cached_step(triton, name, DEMO_BUNDLE / f"{name}.onnx")
    names = ["--backend-model=model", "--backend-parity=parity"]
    nodes.server(f"--backend={triton.url}", *names).wait_for_log("cache of its step `model-step`")
