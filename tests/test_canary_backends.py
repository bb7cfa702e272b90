"""A canary goes for crashing backends, and stays through an outage that it did not cause."""

import time
from contextlib import contextmanager, suppress
from itertools import count, cycle, takewhile
from threading import Event

import numpy as np

from backends.stand_in import StandIn, Status
from clients import INFER, json_request, request
from fleets import wait_until
from open_bugs import final_check, open_bug
from test_backend_loads import uploading_server
from test_backend_outages import canary_behind
from test_backends import answered_by
from test_canary_pauses import STOPPED, repeating
from test_commands import models
from test_self_checks import is_in
from test_withdrawals import answer


def reason(fleet, image, version=None, **parameters) -> str | None:
    path = f"/v2/models/fashion/versions/{version}/infer" if version else INFER
    return request(fleet, path, json_request(image[None], parameters))[1].get("reason")


def test_a_sound_canary_outlives_an_outage_that_met_its_jobs_in_every_backend(nodes, images):
    class Holding(StandIn):
        has_a_job = False

        def scores(self, name, inputs):
            if name == "model-2" and any(is_in(inputs, it) for it in images[:100]):
                self.has_a_job = True
                end.wait()
            return super().scores(name, inputs)

    end, rows = Event(), cycle(images[:100])
    backends, fleet = canary_behind(nodes, Holding, 2)
    nodes.callback(end.set)

    def have_all_a_job() -> bool:
        reason(fleet, next(rows), timeout=500_000)
        return all(it.has_a_job for it in backends)

    def is_rolled_back() -> bool:
        for _ in range(10):
            reason(fleet, next(rows), timeout=500_000)
        return "rolled back" in nodes.run("status").stdout

    wait_until(have_all_a_job, "the canary's jobs")
    for backend in backends:
        backend.crash()
    with suppress(AssertionError):
        wait_until(is_rolled_back, "a verdict")
    status = nodes.run("status").stdout
    final_check("rolled back" not in status, status)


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


@contextmanager
def held_canary_with_a_dead_backend(nodes, images):
    class Fatal:
        def __init__(self, session):
            self.session = session

        def run(self, names, inputs):
            if any(is_in(inputs, image) for image in images[:100]):
                backend.crash()
            return self.session.run(names, inputs)

    backend, _, fleet = uploading_server(nodes)
    [old], rows = backend.sessions, cycle(images[:100])
    nodes.run("rollout", "start", "2", "--canary=0.5", "--manual")
    [new] = set(backend.sessions) - {old}
    backend.sessions[new] = Fatal(backend.sessions[new])
    with repeating(lambda: reason(fleet, next(rows), timeout=500_000)):
        wait_until(lambda: "paused, to see" in nodes.run("status").stdout, "a pause")
        wait_until(lambda: "servers 0/1" in nodes.run("status").stdout, "the server's report")
        yield fleet


def test_a_canary_that_has_crashed_its_backend_is_not_promoted_on_the_cpus_answers(nodes, images):
    with held_canary_with_a_dead_backend(nodes, images) as fleet:
        assert {answer(fleet, image[None]) for image in images[100:200]} == {"1"}
        start = ["rollout", "start", "2", "--canary=0.5", "--hold-s=0", "--load-timeout-s=2"]
        assert "rolled back 2 -> 1" in nodes.run(*start, check=False).stderr
    assert request(fleet, INFER, json_request(images[100:101]))[1]["model_version"] == "1"


@open_bug("its pause waits for the backends, which do not come back")
def test_a_held_canary_that_has_crashed_its_backend_for_good_goes_by_itself(nodes, images):
    with held_canary_with_a_dead_backend(nodes, images):
        time.sleep(10)
    status = nodes.run("status").stdout
    final_check("rolled back 2 -> 1" in status, status)


@contextmanager
def crashing_under(nodes, images, models: list[str]):
    """A backend is lost under every 25th new input to one of these, and is back at once."""

    class Restarting(StandIn):
        def scores(self, name, inputs):
            if name in models and is_in(inputs, latest[0]) and next(jobs) % 25 == 24:
                losses.append(name)
                raise Status(502)
            return super().scores(name, inputs)

    def ask():
        latest[0] = random.integers(0, 256, images[0].shape, np.uint8)
        assert answered_by(fleet, latest[0][None])

    latest, losses, jobs, random = [images[0]], [], count(), np.random.default_rng(1)
    _, fleet = canary_behind(nodes, Restarting, 3)
    with repeating(ask):
        yield losses


def test_a_canary_goes_if_the_crashes_stop_with_each_pause(nodes, images):
    with crashing_under(nodes, images, ["model-2"]):
        nodes.run("rollout", "canary", "1")
        wait_until(lambda: not models(nodes)[0]["rollout"], "the rollback")
    status = nodes.run("status").stdout
    assert "backends crashed or hung" in status and STOPPED in status


def test_a_canary_is_promoted_though_backends_crash_under_either_version(nodes, images):
    with crashing_under(nodes, images, ["model-1", "model-2"]) as losses:
        wait_until(lambda: len(losses) >= 24, "the losses")
        assert "rolled out" in nodes.run("rollout", "promote").stdout
