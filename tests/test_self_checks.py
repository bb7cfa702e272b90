"""A server that is wrong leaves service, and no other does."""

import json
import random
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256
from itertools import cycle
from pathlib import Path

import numpy as np
import onnx
import pytest

from backends.stand_in import StandIn, Status
from bit_flips import flip, flip_a_bias
from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE, PATIENCE_S, wait_until
from monitoring import metric
from processes import cpu_s
from relays import Meddler
from variants import UNIT_VECTOR, constant, ending_in, node, run

# Long enough for a cheap model to be checked several times, and for a withdrawal to show.
A_FEW_CHECKS_S = 3.5


def status(nodes) -> tuple[int, str]:
    """On how many servers the model is in service, and the warnings."""
    status = json.loads(nodes.run("status", "--json").stdout)
    return status["models"][0]["loaded_on"]["1"], "\n".join(status["warnings"])


def deploy(nodes, ending: list):
    nodes.run("deploy", ending_in(nodes.folder / "fashion.onnx", ending, ["scores"]))
    [bundle] = nodes.folder.glob("store/bundles/*")
    return bundle


def start_behind(nodes, backends: list[StandIn]) -> list:
    """One server for each backend, named by its place in the list."""
    servers = [
        nodes.server(*nodes.enter_context(backend).flags, f"--name=s{i}", f"--rack=r{i}")
        for i, backend in enumerate(backends)
    ]
    return [server.ready() and server for server in servers]


def is_in(inputs: dict, image: np.ndarray) -> bool:
    return np.array_equal(inputs.get("image"), image[None])


@pytest.mark.parametrize("flags", [[], ["--inference-threads=2"]], ids=["shared", "copies"])
def test_a_flipped_bit_is_found_and_mended_by_a_reload(nodes, images, oracle, flags):
    nodes.run("deploy", DEMO_BUNDLE)
    server = nodes.server("--name=hit", *flags)
    metrics, fleet = server.ready()["metrics"], nodes.frontend()
    # It changes the scores in their fourth place or so.
    assert flip_a_bias(server.process.pid, DEMO_BUNDLE, bit=14)
    server.wait_for_log("out of service: its output for a known input is off")
    server.wait_for_log("serves again")

    wait_until(lambda: request(fleet, INFER, json_request(images[:1]))[0] == 200, "an answer")
    _, body = request(fleet, INFER, json_request(images[:64]))
    oracle.check_exact(images[:64], body["outputs"][0]["data"])
    wait_until(lambda: "may have given wrong answers: hit;" in status(nodes)[1], "a warning")
    time.sleep(A_FEW_CHECKS_S)
    assert status(nodes)[0] == 1 and metric(metrics, "tailcut_server_lapses_total") == 1


@pytest.mark.parametrize("flags", [[], ["--inference-threads=2"]], ids=["shared", "copies"])
def test_no_answer_leaves_with_a_flipped_bit_though_no_probe_shows_it(nodes, images, flags):
    nodes.run("deploy", DEMO_BUNDLE)
    (server := nodes.server(*flags)).ready()
    fleet = nodes.frontend()
    _, before = request(fleet, INFER, json_request(images[:64]))
    # Every real image lights the channel that this weight reads, and no probe does.
    weights = onnx.load(DEMO_BUNDLE / "model.onnx").graph.initializer
    layer = next(onnx.numpy_helper.to_array(it) for it in weights if it.name == "onnx::Conv_55")
    assert flip(server.process.pid, layer[55, 30, 0, 1].tobytes(), bit=21)

    def is_answered() -> bool:
        code, after = request(fleet, INFER, json_request(images[:64]))
        assert code != 200 or after["outputs"] == before["outputs"]
        return code == 200

    wait_until(is_answered, "an answer")
    server.wait_for_log("out of service")


def serve_with_a_setting_to_flip(nodes):
    """It is no weight, and counts only if an image's top row is black, as no probe's is."""
    slope = np.float32(0.1234567)
    ending = [
        node("Cast", ["image"], ["pixels"], to=1),
        node("Flatten", ["pixels"], ["row"]),
        constant("top", np.arange(28)),
        node("Gather", ["row", "top"], ["edge"], axis=1),
        node("ReduceMax", ["edge"], ["light"]),
        constant("half", np.float32(0.5)),
        node("Sub", ["light", "half"], ["lit"]),
        node("LeakyRelu", ["lit"], ["shift"], alpha=float(slope)),
        node("Add", ["raw", "shift"], ["scores"]),
    ]
    bundle = deploy(nodes, ending)
    (server := nodes.server()).ready()
    return bundle, server, lambda: flip(server.process.pid, slope.tobytes(), bit=22)


def test_a_fault_outside_the_weights_is_found_by_running_a_query_again(nodes, images):
    _, server, flip_it = serve_with_a_setting_to_flip(nodes)
    fleet, image = nodes.frontend(), images[:1] * (np.arange(28) > 0)[:, None]
    assert request(fleet, INFER, json_request(image))[0] == 200
    assert flip_it()
    server.wait_for_log("out of service")


def test_no_answer_leaves_with_a_fault_outside_the_weights(nodes, images):
    bundle, _, flip_it = serve_with_a_setting_to_flip(nodes)
    fleet, image = nodes.frontend(), images[:1] * (np.arange(28) > 0)[:, None]
    flip_it()
    code, body = request(fleet, INFER, json_request(image))
    right = run(bundle / "model.onnx", image)["scores"]
    assert code != 200 or np.abs(body["outputs"][0]["data"] - right).max() <= 1e-4


def test_no_answer_leaves_with_a_flipped_bit_in_a_classical_models_weights(nodes, images):
    weights = np.random.default_rng(0).normal(size=100).astype(np.float32)
    model = onnx.load(ending_in(path := nodes.folder / "fashion.onnx", UNIT_VECTOR, ["scores"]))
    linear = node("LinearRegressor", ["raw"], ["scores"], targets=10, coefficients=weights.tolist())
    model.graph.node[-1].CopyFrom(linear)
    model.graph.node[-1].domain = "ai.onnx.ml"
    model.opset_import.append(onnx.helper.make_opsetid("ai.onnx.ml", 3))
    onnx.save(model, path)
    nodes.run("deploy", path)
    (server := nodes.server()).ready()
    fleet, right = nodes.frontend(), run(path, images[:1])["scores"]
    # A check may come between the flip and the query, so it has a few tries.
    for _ in range(5):
        wait_until(lambda: request(fleet, INFER, json_request(images[:1]))[0] == 200, "an answer")
        flip(server.process.pid, weights[:2].tobytes(), bit=22)
        code, body = request(fleet, INFER, json_request(images[:1]))
        assert code != 200 or np.abs(body["outputs"][0]["data"] - right).max() <= 1e-4
        server.process.kill()
        (server := nodes.server()).ready()


def test_an_input_that_asks_for_more_memory_than_there_is_kills_no_server(nodes, images):
    greedy = [node("Cast", ["image"], ["pixels"], to=1), constant("dark", np.float32(0.5))]
    greedy += [node("ReduceMax", ["pixels"], ["light"], keepdims=0)]
    greedy += [node("Less", ["light", "dark"], ["is_black"])]
    greedy += [constant("vast", [1 << 58]), constant("small", [2])]
    greedy += [node("Where", ["is_black", "vast", "small"], ["size"])]
    greedy += [node("Expand", ["light", "size"], ["wide"])]
    greedy += [node("ReduceMax", ["wide"], ["most"], keepdims=0)]
    deploy(nodes, [*greedy, node("Add", ["raw", "most"], ["scores"])])
    nodes.server().ready()
    fleet = nodes.frontend()
    assert request(fleet, INFER, json_request(0 * images[:1]))[1]["reason"] == "model_failed"
    assert request(fleet, INFER, json_request(images[:1]))[0] == 200


def endless_loop() -> list:
    def port(name, element=onnx.TensorProto.BOOL, shape=()):
        return onnx.helper.make_tensor_value_info(name, element, shape)

    state = [[port(f"go{it}"), port(f"kept{it}", onnx.TensorProto.FLOAT, None)] for it in ("", 2)]
    steps = [node("Identity", [name], [f"{name}2"]) for name in ("go", "kept")]
    inputs = [port("turn", onnx.TensorProto.INT64), *state[0]]
    body = onnx.helper.make_graph(steps, "body", inputs, state[1])
    loop = node("Loop", ["", "always", "raw"], ["scores"], body=body)
    return [constant("always", True), loop]


def endless_operator() -> list:
    pool = [constant("size", [1, 1, 4000, 4000]), node("ReduceMax", ["raw"], ["most"], keepdims=0)]
    pool += [node("Expand", ["most", "size"], ["wide"])]
    pool += [node("LpPool", ["wide"], ["pooled"], kernel_shape=[2000, 2000])]
    pool += [node("ReduceMin", ["pooled"], ["least"], keepdims=0)]
    return [*pool, node("Min", ["raw", "least"], ["scores"])]


def test_a_model_that_loops_as_it_loads_is_stopped(nodes):
    deploy_untried(nodes, endless_loop())
    nodes.server("--inference-timeout-ms=100").wait_for_log("still running after")


def test_one_endless_operator_in_a_load_is_stopped(nodes):
    deploy_untried(nodes, endless_operator())
    # Or it might be the second to load, and so at the lowest priority.
    nodes.run("undeploy", "sound", "--force")
    server = nodes.server("--inference-timeout-ms=100")
    pid, log = server.process.pid, server.log
    wait_until(lambda: cpu_s(pid) > 2 or "still running" in log.read_text(), "a long load")
    assert "still running after" in log.read_text()


def deploy_untried(nodes, ending: list):
    nodes.run("deploy", bundle_ending_in(nodes, ending), "--no-known-answers")


def bundle_ending_in(nodes, ending: list) -> Path:
    """A bundle, since `deploy` would run a bare model to describe it."""
    model = onnx.load(DEMO_BUNDLE / "model.onnx")
    model.graph.node[-1].output[0] = "raw"
    model.graph.node.extend(ending)
    nodes.run("deploy", ending_in(nodes.folder / "sound.onnx", UNIT_VECTOR, ["scores"]))
    [sound] = nodes.folder.glob("store/bundles/*")
    manifest = json.loads((sound / "manifest.json").read_text()) | {"model": "looping"}
    (bundle := nodes.folder / "looping").mkdir()
    onnx.save(model, bundle / "model.onnx")
    manifest["files"] = {"model.onnx": sha256((bundle / "model.onnx").read_bytes()).hexdigest()}
    (bundle / "manifest.json").write_text(json.dumps(manifest))
    return bundle


def test_a_server_that_is_wrong_and_cannot_reload_exits(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    (server := nodes.server()).ready()
    for file in nodes.folder.glob("cache/**/model.onnx"):
        file.write_bytes(b"damaged")
    assert flip_a_bias(server.process.pid, DEMO_BUNDLE, bit=22)
    wait_until(server.process.poll, "an exit")
    assert "a reload did not mend it" in server.log.read_text()


@pytest.mark.parametrize("gives_up", [False, True])
def test_a_server_that_ends_does_not_take_the_runtime_apart(nodes, gives_up):
    """An inference may still be running. glibc says when it finalises a library."""
    nodes.run("deploy", DEMO_BUNDLE)
    (server := nodes.start("server", "--listen=127.0.0.1:0", LD_DEBUG="files")).ready()
    if gives_up:
        for file in nodes.folder.glob("cache/**/model.onnx"):
            file.write_bytes(b"damaged")
        assert flip_a_bias(server.process.pid, DEMO_BUNDLE, bit=22)
    else:
        server.process.terminate()
    assert server.process.wait(PATIENCE_S) == int(gives_up)
    assert not re.search("calling fini: .*libonnxruntime.so", server.log.read_text())


def test_a_model_that_draws_random_numbers_is_left_alone(nodes):
    noisy = [
        node("RandomNormalLike", ["raw"], ["noise"]),
        node("Add", ["raw", "noise"], ["scores"]),
    ]
    backend = nodes.enter_context(StandIn(deploy(nodes, noisy)))
    nodes.server(*backend.flags, "--trust-draws=fashion").ready()
    nodes.server().ready()
    time.sleep(A_FEW_CHECKS_S)
    in_service, warnings = status(nodes)
    assert in_service == 2 and "wrong" not in warnings


def test_rounding_near_zero_raises_no_alarm(nodes):
    class Rounding(StandIn):
        def scores(self, name, inputs):
            return super().scores(name, inputs) + np.float32(5e-7)

    tiny = [constant("little", np.float32(1e-8)), node("Mul", ["raw", "little"], ["scores"])]
    start_behind(nodes, [Rounding(deploy(nodes, tiny))])
    time.sleep(A_FEW_CHECKS_S)
    in_service, warnings = status(nodes)
    assert in_service == 1 and "wrong" not in warnings


@pytest.mark.parametrize("last", ["Identity", "ArgMax"], ids=["scores", "only a label"])
def test_a_server_that_two_others_outvote_leaves_service_and_they_stay(nodes, images, last):
    deploy(nodes, [node(last, ["raw"], ["scores"], **{"axis": 1} if last == "ArgMax" else {})])
    meddler = nodes.enter_context(Meddler(by=1e-3))
    servers = [nodes.server(f"--advertise={meddler.address}"), nodes.server(), nodes.server()]
    meddler.server, *_ = [server.ready()["address"] for server in servers]
    fleet, batches = nodes.frontend(), cycle(np.split(images, len(images) // 100))

    def is_out() -> bool:
        for _ in range(5):
            assert request(fleet, INFER, json_request(next(batches)))[0] == 200
        return "out of service" in servers[0].log.read_text()

    wait_until(is_out, "a spot check")
    metrics = servers[0].ready()["metrics"]
    wait_until(lambda: metric(metrics, "tailcut_server_disputes_total") >= 1, "its count")
    wait_until(lambda: "two other servers agree" in status(nodes)[1], "a warning")
    time.sleep(A_FEW_CHECKS_S)
    assert all(server.log.read_text().count("reloading") <= 1 for server in servers)
    assert not any("out of service" in server.log.read_text() for server in servers[1:])
    assert status(nodes)[0] == 2


def test_a_backend_that_is_wrong_a_second_time_is_not_let_straight_back(nodes):
    class Swapped(StandIn):
        error = 0

        def scores(self, name, inputs):
            return super().scores(name, inputs) + self.error

    nodes.run("deploy", DEMO_BUNDLE)
    start_behind(nodes, [backend := Swapped(DEMO_BUNDLE)])
    for backend.error, in_service in [(1, 0), (0, 1), (1, 0)]:
        wait_until(lambda it=in_service: status(nodes)[0] == it, "the server to notice")
    wait_until(lambda: "pass its checks for 1 min" in status(nodes)[1], "it to say so")
    backend.error = 0
    time.sleep(A_FEW_CHECKS_S)
    assert status(nodes)[0] == 0


@pytest.mark.parametrize(
    "flaw", [{"outputs": []}, {"model_name": "another"}, {"id": None}, 500, 503], ids=str
)
def test_no_request_takes_a_backend_out_of_service(nodes, images, oracle, flaw):
    class Touchy(StandIn):
        hits = 0

        def respond(self, name, request):
            if request["inputs"][0]["data"] != images[0].ravel().tolist():
                return super().respond(name, request)
            self.hits += 1
            if isinstance(flaw, int):
                raise Status(flaw)
            return super().respond(name, request) | flaw

    nodes.run("deploy", DEMO_BUNDLE)
    servers = start_behind(nodes, backends := [Touchy(DEMO_BUNDLE) for _ in range(6)])
    fleet = nodes.frontend(policy="resend")
    for batch in np.split(images[1:81], 10):
        _, body = request(fleet, INFER, json_request(images[:1]))
        oracle.check_exact(images[:1], body["outputs"][0]["data"])
        assert request(fleet, INFER, json_request(batch))[0] == 200
    assert 1 <= sum(backend.hits for backend in backends) <= 3
    assert not any("out of service" in server.log.read_text() for server in servers)


def test_a_backend_that_fails_at_random_stays_in_service(nodes, images):
    class Flaky(StandIn):
        chance = random.Random(1)

        def respond(self, name, request):
            if self.chance.random() < 0.05:
                raise Status(500)
            return super().respond(name, request)

    nodes.run("deploy", DEMO_BUNDLE)
    servers = start_behind(nodes, [Flaky(DEMO_BUNDLE) for _ in range(3)])
    fleet = nodes.frontend(policy="resend")
    for image in images[:400, None]:
        assert any(request(fleet, INFER, json_request(image))[0] == 200 for _ in range(3))
    assert not any("out of service" in server.log.read_text() for server in servers)


def test_jobs_that_wait_behind_a_hang_are_not_lost_with_it(nodes, images):
    class Hanging(StandIn):
        hung, freed = threading.Event(), threading.Event()

        def scores(self, name, inputs):
            if is_in(inputs, images[0]):
                self.hung.set()
            if self.hung.is_set():
                self.freed.wait()
            return super().scores(name, inputs)

    # Its rows affect each other, so the backend gets one request at a time.
    mixed = [node("ReduceMax", ["raw"], ["most"]), node("Sub", ["raw", "most"], ["scores"])]
    backend = nodes.enter_context(Hanging(deploy(nodes, mixed)))
    nodes.callback(backend.freed.set)
    server = nodes.server(*backend.flags, "--inference-timeout-ms=3000")
    metrics, fleet = server.ready()["metrics"], nodes.frontend(deadline_ms=5000)
    with ThreadPoolExecutor(2) as pool:
        pool.submit(request, fleet, INFER, json_request(images[:1]))
        backend.hung.wait()
        pool.submit(request, fleet, INFER, json_request(images[1:9]))
        server.wait_for_log("out of service")
    # One more may be sent in the moment between the hang's end and the probe.
    assert 1 <= metric(metrics, "tailcut_server_cpu_jobs_total", backend="failed") <= 2
