"""Who is blamed, and who waits, when several backends hang or go down together.

Where a stall of the machine could hide a bug once, its scene is played until it shows.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import cycle
from threading import Event
from unittest.mock import patch

from backends.stand_in import StandIn
from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE, wait_until
from test_backend_outages import canary_behind
from test_self_checks import is_in, start_behind
from wrong_servers import wait_for_links


def reason(fleet, image, version=None, **parameters) -> str | None:
    path = f"/v2/models/fashion/versions/{version}/infer" if version else INFER
    return request(fleet, path, json_request(image[None], parameters))[1].get("reason")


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

    assert all((seen := reason_after_a_pause(it)) != "quarantined" for it in images[:6]), seen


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

    def hangs_before_the_cpu_takes_over(image) -> int:
        # A spot check or a re-send of its sound query may arrive after that is answered.
        sound = [*images[10:30], image, *images[30:40]]
        wait_until(lambda: not any(reason(fleet, it) for it in sound), "answers")
        harmful[:], hangs[:] = [image], []
        assert not any(reason(fleet, image) for _ in range(10))
        return len(hangs)

    assert all(hangs_before_the_cpu_takes_over(it) <= 3 for it in images[:4]), len(hangs)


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
    wait_until(lambda: not reason(fleet, images[0], version=2) and backend.is_hung, "one timeout")
    others = cycle(images[20:100])
    wait_until(lambda: not reason(fleet, next(others), version=1), "an answer from the CPU")

    def reason_behind_the_canary(image) -> str | None:
        pool.submit(reason, fleet, image, version=2)
        time.sleep(0.5)
        return reason(fleet, next(others), version=1, timeout=2_000_000)

    assert not any(seen := reason_behind_the_canary(it) for it in images[1:20]), seen


def test_the_cpus_answer_in_time_while_every_backend_is_paused(nodes, images):
    class Pausing(StandIn):
        def scores(self, name, inputs):
            is_awake.wait()
            return super().scores(name, inputs)

    (is_awake := Event()).set()
    nodes.run("deploy", DEMO_BUNDLE)
    start_behind(nodes, [Pausing(DEMO_BUNDLE) for _ in range(2)])
    nodes.callback(is_awake.set)
    wait_for_links(fleet := nodes.frontend(deadline_ms=4000), 2)
    assert not any(reason(fleet, it) for it in images[:20])
    is_awake.clear()
    assert not any(seen := reason(fleet, it) for it in images[20:60]), seen
