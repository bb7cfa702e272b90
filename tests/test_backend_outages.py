"""A server answers from its CPU while its backend is down or unsteady."""

import json
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count, takewhile

import numpy as np

from backends import Triton
from backends.stand_in import StandIn, Status
from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE, Fleet, frozen, wait_until
from nodes import ANY_PORT
from open_bugs import final_check, open_bug
from processes import read, statistics
from test_backend_loads import uploading_server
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
    assert not answered_by(fleet, images[:1])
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


def test_the_cpus_answers_do_not_keep_a_harmful_input_out_of_quarantine(nodes, images):
    class Crashing(StandIn):
        def scores(self, name, inputs):
            if is_in(inputs, images[0]):
                self.crash()
            return super().scores(name, inputs)

    nodes.run("deploy", DEMO_BUNDLE)
    servers = start_behind(nodes, backends := [Crashing(DEMO_BUNDLE) for _ in range(8)])
    for backend, server in zip(backends[:3], servers, strict=False):
        backend.crash()
        server.wait_for_log(ON_CPU)
    wait_for_links(fleet := nodes.frontend(policy="resend"), 8)
    others = count(1)

    def is_quarantined() -> bool:
        """Other rows come first, so that it meets every server."""
        rows = images[next(others) % 8 :: -1]
        _, body = request(fleet, INFER, json_request(rows, {"allow_partial": True}))
        assert sum(it.crashed for it in backends[3:]) <= 4
        return "quarantined" in json.dumps(body)

    wait_until(is_quarantined, "a quarantine")


def test_a_frontend_of_0_4_gets_none_since_they_would_clear_it_there(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    [server] = start_behind(nodes, [backend := StandIn(DEMO_BUNDLE)])
    flags = [f"--http={ANY_PORT}", f"--grpc={ANY_PORT}", "--deadline-ms=2000", "--policy=resend"]
    old = nodes.start("frontend", *flags, program=PREVIOUS)
    old = Fleet(nodes.folder, {"frontends": [old.ready()]})
    wait_until(lambda: answered_by(old, images[:1]), "an answer")
    backend.crash()
    server.wait_for_log(ON_CPU)
    assert answered_by(nodes.frontend(), images[:1]) and not answered_by(old, images[:1])


def test_nor_do_they_pass_a_canary_that_crashes_the_backend(nodes, images):
    class Fatal:
        def __init__(self, session):
            self.session = session

        def run(self, names, inputs):
            if any(is_in(inputs, image) for image in images[:100]):
                backend.crash()
            return self.session.run(names, inputs)

    backend, _, fleet = uploading_server(nodes)
    [old], turns = backend.sessions, count()
    nodes.run("rollout", "start", "2", "--canary=0.5", "--manual")
    [new] = set(backend.sessions) - {old}
    backend.sessions[new] = Fatal(backend.sessions[new])

    def is_rolled_back() -> bool:
        for _ in range(10):
            query = json_request(images[next(turns) % 100, None], {"timeout": 500_000})
            request(fleet, INFER, query)
        return "rolled back" in nodes.run("status").stdout

    wait_until(is_rolled_back, "a verdict")
    assert request(fleet, INFER, json_request(images[100:101]))[1]["model_version"] == "1"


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


def test_a_canary_is_not_promoted_though_the_backends_that_it_crashed_are_back(nodes, images):
    class Restarting(StandIn):
        def scores(self, name, inputs):
            if name == "model-2" and any(is_in(inputs, it) for it in list(fatal)):
                losses.append(fatal.pop())
                raise Status(502)
            return super().scores(name, inputs)

    fatal, losses = [], []
    _, fleet = canary_behind(nodes, Restarting, 3)
    for image in takewhile(lambda _: len(losses) < 10, images):
        fatal[:] = [image]
        assert answered_by(fleet, image[None])
    promotion = nodes.run("rollout", "promote", check=False)
    assert promotion.returncode != 0, promotion.stdout
    wait_until(lambda: "backends crashed or hung" in nodes.run("status").stdout, "the reason")


def test_a_canary_is_promoted_though_backends_crash_under_either_version(nodes, images):
    class Restarting(StandIn):
        def scores(self, name, inputs):
            is_due = name == f"model-{1 + len(losses) % 2}"
            if is_due and any(is_in(inputs, it) for it in list(fatal)):
                losses.append(fatal.pop())
                raise Status(502)
            return super().scores(name, inputs)

    fatal, losses = [], []
    _, fleet = canary_behind(nodes, Restarting, 3)
    for image in takewhile(lambda _: len(losses) < 24, images):
        fatal[:] = [image]
        assert answered_by(fleet, image[None])
    assert len(losses) == 24 and "rolled out" in nodes.run("rollout", "promote").stdout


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


@open_bug("it may harm only four backends, and until then looks like one that harms them all")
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
    final_check("quarantined" not in reasons, reasons)
