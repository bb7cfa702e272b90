"""A server answers from its CPU while its backend is down, and for inputs that may crash it."""

import json
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count

import numpy as np
import pytest

from backends import Triton
from backends.stand_in import StandIn, Status
from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE, Fleet, frozen, wait_until
from monitoring import metric
from nodes import ANY_PORT
from processes import read, statistics
from test_backends import answered_by
from test_self_checks import is_in, start_behind, status
from test_upgrade import PREVIOUS
from wrong_servers import wait_for_links

ON_CPU = "its CPU answers meanwhile"


def test_inputs_that_crash_every_triton_cause_no_outage(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    config = nodes.folder / "config.json"
    config.write_text(json.dumps({"parameters": {"dies_of_bright_images": {"string_value": "1"}}}))
    tritons, servers = [nodes.enter_context(Triton(nodes.folder / it)) for it in "ab"], []
    for triton in tritons:
        triton.start()
        flags = [f"--backend={triton.url}", "--backend-upload", f"--backend-config={config}"]
        servers.append(nodes.server(*flags, lanes=2))
    assert all(server.ready() for server in servers)
    wait_for_links(fleet := nodes.frontend(policy="auto"), 2)
    random = np.random.default_rng(1)

    def have_all_crashed() -> bool:
        request(fleet, INFER, json_request(random.integers(250, 256, images[:1].shape, np.uint8)))
        return all(it.process.poll() is not None for it in tritons)

    wait_until(have_all_crashed, "the crashes")
    for server in servers:
        server.wait_for_log(ON_CPU)
    assert [answered_by(fleet, batch) for batch in np.split(images[:100], 25)] == ["1"] * 25
    wait_until(lambda: status(nodes)[0] == 0, "their reports")
    assert ON_CPU in status(nodes)[1]
    nodes.run("status", "--check")


def test_the_cpu_answers_once_one_job_has_timed_out_in_a_backend_that_hangs(nodes, images):
    class Hanging(StandIn):
        is_hung = False

        def scores(self, name, inputs):
            self.is_hung |= is_in(inputs, images[0])
            if self.is_hung:
                end.wait()
            return super().scores(name, inputs)

    nodes.run("deploy", DEMO_BUNDLE)
    backend, end = nodes.enter_context(Hanging(DEMO_BUNDLE)), threading.Event()
    nodes.callback(end.set)
    (server := nodes.server(*backend.flags, lanes=1)).ready()
    wait_for_links(fleet := nodes.frontend(deadline_ms=4000), 1)
    assert answered_by(fleet, images[:1]) and backend.is_hung
    server.wait_for_log("the backend failed")
    assert answered_by(fleet, images[1:2])


def test_a_servers_own_pause_does_not_pass_for_a_hang_of_its_backend(nodes, images):
    class Held(StandIn):
        def scores(self, name, inputs):
            if is_in(inputs, images[0]):
                has_come.set()
                may_end.wait()
            return super().scores(name, inputs)

    nodes.run("deploy", DEMO_BUNDLE)
    has_come, may_end = threading.Event(), threading.Event()
    [server] = start_behind(nodes, [Held(DEMO_BUNDLE)])
    nodes.callback(may_end.set)
    threads = map(int, os.listdir(f"/proc/{server.process.pid}/task"))
    lanes = [it for it in threads if read(it, "comm").startswith("lane-")]
    with ThreadPoolExecutor() as pool:
        version = pool.submit(answered_by, nodes.frontend(), images[:1])
        wait_until(has_come.is_set, "the job")
        wait_until(lambda: all(statistics(it)[0] == "S" for it in lanes), "its lane to wait")
        with frozen(server.process.pid):
            time.sleep(6)  # Beyond `--inference-timeout-ms`.
        may_end.set()
    assert "the backend failed" not in server.log.read_text() and version.result() == "1"


class Crashing(StandIn):
    def __init__(self, poison, *flags):
        super().__init__(DEMO_BUNDLE)
        self.poison, self.flags = poison, [*self.flags, *flags]

    def scores(self, name, inputs):
        if is_in(inputs, self.poison):
            self.crash()
        return super().scores(name, inputs)


@pytest.mark.parametrize(("flags", "most"), [([], 3), (["--backend-sampling"], 4)], ids=str)
def test_a_harmful_input_is_answered_and_kept_from_the_other_backends(nodes, images, flags, most):
    nodes.run("deploy", DEMO_BUNDLE)
    servers = start_behind(nodes, backends := [Crashing(images[0], *flags) for _ in range(8)])
    for backend, server in zip(backends[:3], servers, strict=False):
        backend.crash()
        server.wait_for_log(ON_CPU)
    wait_for_links(fleet := nodes.frontend(policy="resend"), 8)
    for turn in range(32):
        # Other rows come first, so that it meets every server.
        assert answered_by(fleet, images[turn % 8 :: -1]) == "1"
    assert 1 <= sum(it.crashed for it in backends[3:]) <= most


def test_a_frontend_of_0_5_keeps_a_harmful_input_from_the_other_backends(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    start_behind(nodes, backends := [Crashing(images[0]) for _ in range(6)])
    flags = [f"--http={ANY_PORT}", f"--grpc={ANY_PORT}", "--deadline-ms=20000", "--policy=plain"]
    old = nodes.start("frontend", *flags, program=PREVIOUS)
    wait_for_links(old := Fleet(nodes.folder, {"frontends": [old.ready()]}), 6)
    versions = [answered_by(old, images[:1]) for _ in range(20)]
    assert versions[-1] == "1" and 1 <= sum(it.crashed for it in backends) <= 4


def test_a_harmful_input_is_refused_where_servers_of_0_5_would_give_it_to_backends(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    backends = [nodes.enter_context(Crashing(images[0])) for _ in range(6)]
    flags = [f"--listen={ANY_PORT}", "--lanes=2"]
    for server in [nodes.start("server", *flags, *it.flags, program=PREVIOUS) for it in backends]:
        server.ready()
    wait_for_links(fleet := nodes.frontend(), 6)
    query = json_request(images[:1])
    wait_until(lambda: request(fleet, INFER, query)[1].get("reason") == "quarantined", "that")
    assert sum(it.crashed for it in backends) <= 4 and answered_by(fleet, images[1:9]) == "1"


def canary_behind(nodes, kind, count: int):
    class Both(kind):
        def __init__(self):
            super().__init__(DEMO_BUNDLE)
            self.flags[1:] = [
                "--backend-model=model-{version}",
                "--backend-parity=parity-{version}",
            ]
            self.sessions = {
                f"{name}-{version}": session
                for version in "12"
                for name, session in nodes.enter_context(
                    StandIn(DEMO_BUNDLE.with_name(version))
                ).sessions.items()
            }

    for version in "12":
        nodes.run("deploy", DEMO_BUNDLE.with_name(version))
    start_behind(nodes, backends := [Both() for _ in range(count)])
    wait_for_links(fleet := nodes.frontend(policy="resend"), count)
    nodes.run("rollout", "start", "2", "--canary=0.5", "--manual")
    return backends, fleet


def test_a_server_whose_backend_is_down_does_not_count_towards_a_promotion(nodes):
    backends, _ = canary_behind(nodes, StandIn, 2)
    backends[0].crash()
    wait_until(lambda: "servers 1/2" in nodes.run("status").stdout, "its report")
    nodes.run(
        "rollout", "start", "2", "--canary=0.5", "--hold-s=0", "--load-timeout-s=2", check=False
    )
    wait_until(lambda: "rolled back 2 -> 1" in nodes.run("status").stdout, "its timeout")
    assert "only 1 of 2 servers" in nodes.run("status").stdout


def test_the_cpus_answer_for_a_canary_that_had_no_part_in_an_outage(nodes, images):
    backends, fleet = canary_behind(nodes, StandIn, 2)
    for backend in backends:
        backend.crash()
    wait_until(lambda: "servers 0/2" in nodes.run("status").stdout, "their reports")
    assert {answered_by(fleet, image[None]) for image in images[:100]} == {"1", "2"}
    assert "servers 0/2" in nodes.run("status").stdout


def test_a_backend_that_fails_now_and_then_costs_no_answer(nodes, images):
    class Unsteady(StandIn):
        def scores(self, name, inputs):
            if any(is_in(inputs, image) for image in images[:20]) and next(queries) % 4 == 0:
                raise Status(500)
            return super().scores(name, inputs)

    nodes.run("deploy", DEMO_BUNDLE)
    queries = count()
    [server] = start_behind(nodes, [Unsteady(DEMO_BUNDLE)])
    fleet, metrics = nodes.frontend(), server.ready()["metrics"]
    assert {answered_by(fleet, image) for image in images[:20, None]} == {"1"}
    assert metric(metrics, "tailcut_server_cpu_jobs_total", backend="failed") == 5


def test_a_backend_that_fails_now_and_then_gets_no_more_queries(nodes, images):
    class Unsteady(StandIn):
        calls, queries = count(), 0

        def scores(self, name, inputs):
            is_query = any(is_in(inputs, image) for image in images[:20])
            self.queries += is_query
            if next(self.calls) % 10 == 9 or is_query and self.queries == 1:
                raise Status(500)
            return super().scores(name, inputs)

    nodes.run("deploy", DEMO_BUNDLE)
    [server] = start_behind(nodes, [backend := Unsteady(DEMO_BUNDLE)])
    fleet = nodes.frontend()

    def is_set_aside() -> bool:
        request(fleet, INFER, json_request(images[:1]))
        return "fails at random" in server.log.read_text()

    wait_until(is_set_aside, "a verdict")
    before = backend.queries
    assert answered_by(fleet, images[1:20]) == "1" and backend.queries == before


def test_a_server_whose_backend_was_wrong_stays_out_when_that_goes_down(nodes, images):
    class Wrong(StandIn):
        error, failures = 0, 0

        def scores(self, name, inputs):
            if self.error is None:
                self.failures += 1
                raise Status(502)
            return super().scores(name, inputs) + self.error

    nodes.run("deploy", DEMO_BUNDLE)
    start_behind(nodes, [backend := Wrong(DEMO_BUNDLE)])
    fleet, backend.error = nodes.frontend(deadline_ms=500), 1
    wait_until(lambda: "may have given wrong answers" in status(nodes)[1], "a verdict")
    backend.error = None
    wait_until(lambda: backend.failures > 200, "some checks")
    assert answered_by(fleet, images[:1]) is None and ON_CPU not in status(nodes)[1]


def test_a_good_input_that_meets_three_errors_by_chance_is_not_quarantined(nodes, images):
    class Unlucky(StandIn):
        def scores(self, name, inputs):
            if is_in(inputs, images[0]) and next(tries) < 3:
                raise Status(500)
            return super().scores(name, inputs)

    tries = count()
    nodes.run("deploy", DEMO_BUNDLE)
    start_behind(nodes, [Unlucky(DEMO_BUNDLE)])
    fleet, query = nodes.frontend(), json_request(images[:1])
    reasons = [request(fleet, INFER, query)[1].get("reason") for _ in range(4)]
    assert "quarantined" not in reasons, reasons
