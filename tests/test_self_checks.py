"""A server judges itself by its probes, and nothing else takes it out of service."""

import json
import random
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle

import numpy as np
import pytest

from backends.stand_in import StandIn, Status
from bit_flips import flip_a_bias
from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE, wait_until
from monitoring import metric
from variants import constant, ending_in, node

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


@pytest.mark.parametrize("flags", [[], ["--inline-below-us=0"]], ids=["on the loop", "on workers"])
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


def test_a_server_that_is_wrong_and_cannot_reload_exits(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    (server := nodes.server()).ready()
    shutil.rmtree(nodes.folder / "cache")
    assert flip_a_bias(server.process.pid, DEMO_BUNDLE, bit=22)
    wait_until(server.process.poll, "an exit")
    assert "a reload did not mend it" in server.log.read_text()


def test_a_model_that_draws_random_numbers_is_left_alone(nodes):
    noisy = [
        node("RandomNormalLike", ["raw"], ["noise"]),
        node("Add", ["raw", "noise"], ["scores"]),
    ]
    start_behind(nodes, [StandIn(deploy(nodes, noisy))])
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


def test_a_server_that_differs_from_others_reloads_once_and_serves_on(nodes, images):
    class Odd(StandIn):
        """It is right on the probes."""

        queries = {image.tobytes() for image in images}

        def scores(self, name, inputs):
            is_query = name == "model" and inputs["image"].tobytes() in self.queries
            return np.roll(super().scores(name, inputs), is_query)

    nodes.run("deploy", DEMO_BUNDLE)
    [odd] = start_behind(nodes, [Odd(DEMO_BUNDLE)])
    servers = [odd, nodes.server(), nodes.server()]
    addresses = [server.ready()["metrics"] for server in servers]
    fleet, batches = nodes.frontend(policy="replicate"), cycle(np.split(images, len(images) // 20))

    def is_disputed() -> bool:
        assert request(fleet, INFER, json_request(next(batches)))[0] == 200
        return metric(addresses[0], "tailcut_server_disputes_total") >= 1

    wait_until(is_disputed, "a spot check")
    odd.wait_for_log("reloaded version 1")
    time.sleep(A_FEW_CHECKS_S)
    assert all(server.log.read_text().count("reloading") <= 1 for server in servers)
    assert status(nodes)[0] == 3


def test_a_backend_that_is_wrong_a_second_time_is_not_let_straight_back(nodes):
    class Swapped(StandIn):
        error = 0

        def scores(self, name, inputs):
            return super().scores(name, inputs) + self.error

    nodes.run("deploy", DEMO_BUNDLE)
    start_behind(nodes, [backend := Swapped(DEMO_BUNDLE)])
    for backend.error, in_service in [(1, 0), (0, 1), (1, 0)]:
        wait_until(lambda it=in_service: status(nodes)[0] == it, "the server to notice")
    backend.error = 0
    time.sleep(A_FEW_CHECKS_S)
    assert status(nodes)[0] == 0


@pytest.mark.parametrize(
    "flaw", [{"outputs": []}, {"model_name": "another"}, {"id": None}, 500, 503], ids=str
)
def test_no_request_takes_a_backend_out_of_service(nodes, images, flaw):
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
    assert request(fleet, INFER, json_request(images[:1]))[0] != 200
    assert sum(backend.hits > 0 for backend in backends) < len(backends)
    for batch in np.split(images[1:81], 10):
        assert request(fleet, INFER, json_request(images[:1]))[0] != 200
        assert request(fleet, INFER, json_request(batch))[0] == 200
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
    assert 1 <= metric(metrics, "tailcut_server_dropped_jobs_total", reason="lost") <= 2
