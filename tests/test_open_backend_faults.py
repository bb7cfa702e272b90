"""Who is blamed, and who waits, when several backends hang or go down together.

Where a stall of the machine could hide a bug once, its scene is played until it shows.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import cycle
from threading import Event
from unittest.mock import patch

from backends.stand_in import StandIn
from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE, wait_until
from open_bugs import final_check, open_bug
from test_backend_outages import canary_behind
from test_self_checks import is_in, start_behind
from wrong_servers import wait_for_links


def reason(fleet, image, version=None, **parameters) -> str | None:
    path = f"/v2/models/fashion/versions/{version}/infer" if version else INFER
    return request(fleet, path, json_request(image[None], parameters))[1].get("reason")


@open_bug("it looks like a canary that crashes every backend")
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


@open_bug("it looks like an input that hangs them")
def test_a_new_input_whose_jobs_all_meet_paused_backends_is_not_quarantined(nodes, images):
    class Pausing(StandIn):
        def scores(self, name, inputs):
            is_awake.wait()
            return super().scores(name, inputs)

    (is_awake := Event()).set()
    nodes.run("deploy", DEMO_BUNDLE)
    start_behind(nodes, [Pausing(DEMO_BUNDLE) for _ in range(3)])
    nodes.callback(is_awake.set)
    wait_for_links(fleet := nodes.frontend(policy="resend"), 3)

    def reason_after_a_pause(image) -> str | None:
        wait_until(lambda: not any(reason(fleet, it) for it in images[10:40]), "answers")
        is_awake.clear()
        reason(fleet, image)
        time.sleep(2)  # The pause outlasts the timeout of its last job too.
        is_awake.set()
        return reason(fleet, image)

    final_check(all((seen := reason_after_a_pause(it)) != "quarantined" for it in images[:6]), seen)


@open_bug("its first hangs are taken for a pause of the backends")
def test_an_input_that_was_just_answered_hangs_no_more_jobs_than_a_new_one(nodes, images):
    class Hanging(StandIn):
        def scores(self, name, inputs):
            if any(is_in(inputs, it) for it in list(harmful)):
                hangs.append(self)
                end.wait()
            return super().scores(name, inputs)

    harmful, hangs, end = [], [], Event()
    nodes.run("deploy", DEMO_BUNDLE)
    start_behind(nodes, [Hanging(DEMO_BUNDLE) for _ in range(8)])
    nodes.callback(end.set)
    wait_for_links(fleet := nodes.frontend(policy="resend"), 8)

    def hangs_before_quarantine(image) -> int:
        wait_until(lambda: not any(reason(fleet, it) for it in [*images[10:40], image]), "answers")
        harmful[:], hangs[:] = [image], []
        wait_until(lambda: reason(fleet, image) == "quarantined" or len(hangs) > 3, "a verdict")
        return len(hangs)

    final_check(all(hangs_before_quarantine(it) <= 3 for it in images[:4]), len(hangs))


@open_bug("the CPU does not stand in for a canary that was in the hang, whose jobs hold the lanes")
def test_the_cpu_answers_for_the_old_version_after_one_timeout_beside_a_canary(nodes, images):
    class Hanging(StandIn):
        is_hung = False

        def scores(self, name, inputs):
            self.is_hung |= is_in(inputs, images[0])
            if self.is_hung:
                end.wait()
            return super().scores(name, inputs)

    end, pool = Event(), nodes.enter_context(ThreadPoolExecutor())
    with patch.object(nodes, "server", partial(nodes.server, lanes=1)):
        [backend], fleet = canary_behind(nodes, Hanging, 1)
    nodes.callback(end.set)
    wait_until(lambda: reason(fleet, images[0], version=2) and backend.is_hung, "the first timeout")
    others = cycle(images[20:100])
    wait_until(lambda: not reason(fleet, next(others), version=1), "an answer from the CPU")

    def reason_behind_the_canary(image) -> str | None:
        pool.submit(reason, fleet, image, version=2)
        time.sleep(0.5)
        return reason(fleet, next(others), version=1, timeout=2_000_000)

    final_check(not any(seen := reason_behind_the_canary(it) for it in images[1:20]), seen)
