"""Loading into a backend that starts, dies or is slow, and one whose own worker dies."""

import json
import threading
import time
from base64 import b64decode
from itertools import cycle

import pytest
from onnxruntime import InferenceSession

from backends.stand_in import Handler, StandIn, Status
from fleets import DEMO_BUNDLE, wait_until
from test_self_checks import A_FEW_CHECKS_S, deploy, is_in, start_behind, status
from test_wrong_backends import scores_for
from variants import UNIT_VECTOR, ending_in


@pytest.mark.parametrize("code", [400, 404])
def test_a_version_waits_for_a_backend_that_listens_before_it_has_its_models(nodes, code):
    class Starting(StandIn):
        def scores(self, name, inputs):
            if time.monotonic() < ready_at:
                raise Status(code)
            return super().scores(name, inputs)

    class Health(Handler):
        def do_GET(self):
            self.reply({}, 400 if "ready" in self.path and time.monotonic() < ready_at else 200)

    nodes.run("deploy", DEMO_BUNDLE)
    backend, ready_at = nodes.enter_context(Starting(DEMO_BUNDLE)), float("inf")
    backend.RequestHandlerClass = Health
    (server := nodes.server(*backend.flags)).wait_for_log(f"it answered {code}")
    ready_at = time.monotonic() + A_FEW_CHECKS_S
    assert server.ready() and "cannot load" not in server.log.read_text()


class Repository(Handler):
    def do_GET(self):
        is_missing = "/models/" in self.path and self.path.split("/")[3] not in self.server.sessions
        self.reply({}, 400 if is_missing else 200)

    def do_POST(self):
        if "/repository/" not in self.path:
            return super().do_POST()
        order = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["parameters"]
        *_, name, verb = self.path.split("/")
        if verb == "unload":
            self.server.sessions.pop(name, None)
        elif code := self.server.before_load():
            return self.reply({}, code)
        else:
            self.server.sessions[name] = InferenceSession(b64decode(order["file:1/model.onnx"]))
        return self.reply({})


def uploading_server(nodes):
    """It serves version 1, and version 2 is stored."""
    backend = nodes.enter_context(StandIn(deploy(nodes, UNIT_VECTOR)))
    backend.RequestHandlerClass, backend.before_load, backend.sessions = Repository, int, {}
    (folder := nodes.folder / "second").mkdir()
    second = DEMO_BUNDLE.with_name("2") / "model.onnx"
    nodes.run(
        "deploy", ending_in(folder / "fashion.onnx", UNIT_VECTOR, ["scores"], second), "--version=2"
    )
    (server := nodes.server(backend.flags[0], "--backend-upload", lanes=2)).ready()
    return backend, server, nodes.frontend()


def test_a_version_whose_load_kills_the_backend_stops_its_rollout_and_its_uploads(nodes):
    def die():
        deaths.append(1)
        raise ConnectionError

    backend, _, _ = uploading_server(nodes)
    deaths, backend.before_load = [], die
    rollout = nodes.run("rollout", "start", "2", "--hold-s=0", check=False)
    assert rollout.returncode and "has died 3 times" in rollout.stderr
    time.sleep(A_FEW_CHECKS_S)
    assert len(deaths) == 3
    backend.before_load = int
    nodes.run("rollout", "start", "2", "--hold-s=0")


def test_a_load_that_waits_for_its_backend_ends_with_its_rollout(nodes):
    def be_down():
        tries.append(time.monotonic())
        return 503

    backend, _, _ = uploading_server(nodes)
    tries, backend.before_load = [], be_down
    nodes.run("rollout", "start", "2", "--manual", "--detach")
    wait_until(lambda: len(tries) > 4, "some tries")
    nodes.run("rollout", "rollback")
    wait_until(lambda: time.monotonic() > tries[-1] + A_FEW_CHECKS_S, "the tries to end")


def test_a_load_that_a_second_rollout_has_overtaken_unloads_nothing(nodes, images):
    def hold_the_first():
        if not is_held.is_set():
            is_held.set()
            is_freed.wait()

    backend, server, fleet = uploading_server(nodes)
    is_held, is_freed, backend.before_load = threading.Event(), threading.Event(), hold_the_first
    nodes.callback(is_freed.set)
    nodes.run("rollout", "start", "2", "--manual", "--detach")
    wait_until(is_held.is_set, "an upload")
    nodes.run("rollout", "rollback")
    nodes.run("rollout", "start", "2", "--hold-s=0")
    is_freed.set()
    time.sleep(A_FEW_CHECKS_S)
    assert scores_for(fleet, images[0]) is not None
    assert "out of service" not in server.log.read_text()


@pytest.mark.parametrize("servers", [1, 3])
@pytest.mark.parametrize("code", [500, 503])
def test_backends_that_fail_everything_for_seconds_get_no_input_quarantined(
    nodes, images, code, servers
):
    class Full(StandIn):
        def scores(self, name, inputs):
            if is_in(inputs, first) and is_due.is_set():
                is_due.clear()
                is_full.set()
            if is_full.is_set():
                raise Status(code)
            answered.append(any(is_in(inputs, it) for it in images[10:200]))
            return super().scores(name, inputs)

    answered, others, first = [], cycle(images[10:200]), images[0]
    is_due, is_full, bundle = threading.Event(), threading.Event(), deploy(nodes, UNIT_VECTOR)
    start_behind(nodes, [Full(bundle) for _ in range(servers)])
    fleet = nodes.frontend(policy="auto")

    # Each outage begins with a new input, since the last one's is now kept from the backends.
    for first in images[:3]:
        is_due.set()
        for _ in range(8):
            assert scores_for(fleet, first) is not None
            time.sleep(0.25)
        is_due.clear()
        is_full.clear()
        answered.clear()
        wait_until(lambda: scores_for(fleet, next(others)) is not None and any(answered), "one")


@pytest.mark.parametrize("servers", [1, 6])
@pytest.mark.parametrize("code", [500, 503])
def test_an_input_that_kills_one_worker_of_many_moves_to_the_cpu(nodes, images, code, servers):
    class Gateway(StandIn):
        def scores(self, name, inputs):
            if is_in(inputs, images[0]):
                deaths.append(self)
                raise Status(code)
            return super().scores(name, inputs)

    deaths, bundle = [], deploy(nodes, UNIT_VECTOR)
    start_behind(nodes, [Gateway(bundle) for _ in range(servers)])
    fleet = nodes.frontend(policy="auto")
    assert all(scores_for(fleet, images[0]) is not None for _ in range(8))
    assert 1 <= len(deaths) <= 3
    assert scores_for(fleet, images[1]) is not None


def test_the_query_with_which_a_backend_begins_to_fail_is_answered(nodes, images):
    class Sick(StandIn):
        is_sick, freed = False, threading.Event()

        def scores(self, name, inputs):
            if is_in(inputs, images[0]):
                self.is_sick = True
                raise Status(500)
            if self.is_sick:
                self.freed.wait()
            return super().scores(name, inputs)

    start_behind(nodes, [backend := Sick(deploy(nodes, UNIT_VECTOR))])
    nodes.callback(backend.freed.set)
    assert scores_for(nodes.frontend(), images[0]) is not None


@pytest.mark.parametrize("code", [500, 503])
def test_an_input_that_kills_the_worker_of_a_backend_moves_to_the_cpu(nodes, images, code):
    class AsMlServer(Handler):
        def reply(self, answer, status=200):
            super().reply(
                {"error": "Worker process stopped unexpectedly"} if status == 500 else answer,
                status,
            )

    class Supervised(StandIn):
        deaths, back_at = 0, 0.0

        def scores(self, name, inputs):
            if time.monotonic() > self.back_at and is_in(inputs, images[0]):
                self.deaths, self.back_at = self.deaths + 1, time.monotonic() + 2
            if time.monotonic() < self.back_at:
                raise Status(code)
            return super().scores(name, inputs)

    (backend := Supervised(deploy(nodes, UNIT_VECTOR))).RequestHandlerClass = AsMlServer
    start_behind(nodes, [backend])
    fleet = nodes.frontend()
    assert scores_for(fleet, images[0]) is not None
    wait_until(lambda: time.monotonic() > backend.back_at and status(nodes)[0], "its return")
    assert all(scores_for(fleet, images[0]) is not None for _ in range(8))
    assert backend.deaths == 1


def test_a_model_that_is_ready_and_fails_on_everything_is_uploaded_again(nodes, images):
    class Dead:
        def run(self, *_):
            raise Status(500)

    backend, server, fleet = uploading_server(nodes)
    backend.sessions = dict.fromkeys(backend.sessions, Dead())
    server.wait_for_log("serves again")
    wait_until(lambda: scores_for(fleet, images[0]) is not None, "an answer")
