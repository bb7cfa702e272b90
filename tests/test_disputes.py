"""What clients get once servers are known to differ, whatever is restarted or restored."""

import json
import shutil
import time
from collections import Counter
from contextlib import suppress
from http.client import HTTPException
from threading import Event

import numpy as np
import pytest

from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE, wait_until
from relays import RECHECK, RUN, Meddler, WrongOnLabels
from wrong_servers import (
    ask,
    ask_until,
    ask_until_it_serves,
    expected,
    fences,
    kill,
    load,
    runs,
    start,
    start_sound,
    status,
    stop,
    wait_for_links,
)

LEASED = shutil.ignore_patterns("members", "reports", "suspects")


@pytest.fixture(autouse=True)
def deployed(nodes):
    nodes.run("deploy", DEMO_BUNDLE)


def warns(nodes, text: str) -> bool:
    return text in " ".join(status(nodes)["warnings"])


def one_by_one(frontend, images) -> Counter:
    """Counts what became of each row, by whether the wrong server gets it wrong."""
    seen = Counter()
    for image, scores in zip(images, expected("1"), strict=False):
        code, body = request(frontend, INFER, json_request(image[None]))
        is_right = code == 200 and np.allclose(body["outputs"][0]["data"], scores, atol=1e-4)
        outcome = "right" if is_right else "wrong" if code == 200 else "refused"
        seen[bool(scores.argmax() < 5), outcome] += 1
    return seen


def two_that_differ(nodes, policy="plain"):
    wrong = start(nodes, "bad", WrongOnLabels(0, 1, 2, 3, 4), "--name=one")
    sound, frontend = start(nodes, "sound", None, "--name=two"), nodes.frontend(policy=policy)
    ask_until(lambda: warns(nodes, "`tailcut unfence two`"), "a dispute", frontend)
    return wrong, sound, frontend


@pytest.mark.parametrize("policy", ["plain", "auto", "coded"])
def test_two_that_differ_answer_only_where_they_agree_until_a_third_comes(nodes, images, policy):
    _, sound, first = two_that_differ(nodes, policy)
    wait_for_links(second := nodes.frontend(), 2)
    assert set(one_by_one(second, images)) == {(False, "right"), (True, "refused")}
    assert "wrong" not in ask(first, times=10)

    start(nodes, "third")
    assert "wrong" not in ask_until(lambda: list(fences(nodes)) == ["bad"], "a vote", first, second)
    assert "wrong" not in ask_until_it_serves(sound, second)
    wait_until(lambda: set(ask(first, second, times=3)) == {"right"}, "answers")
    assert not warns(nodes, "`tailcut unfence two`")


def test_another_frontend_settles_the_tie_of_one_that_dies(nodes):
    _, sound, first = two_that_differ(nodes)
    kill(first)
    start(nodes, "third")
    second = nodes.frontend()
    seen = ask_until(lambda: not warns(nodes, "`tailcut unfence two`"), "a vote", second)
    seen += ask_until(lambda: list(fences(nodes)) == ["bad"], "a fence", second)
    assert "wrong" not in seen + ask_until_it_serves(sound, second)


def test_a_tie_whose_input_is_lost_with_every_process_needs_an_operators_word(nodes):
    *servers, first = two_that_differ(nodes)
    kill(first)
    stop(*servers)
    start(nodes, "bad", WrongOnLabels(0, 1, 2, 3, 4), "--name=one")
    assert set(ask(nodes.frontend(), times=5)) == {"unavailable"}
    assert warns(nodes, "`tailcut unfence one`")


@pytest.mark.parametrize("survivor", ["wrong", "sound"])
def test_one_that_is_left_alone_in_a_dispute_needs_an_operators_word(nodes, survivor):
    wrong, sound, first = two_that_differ(nodes)
    stop(sound if survivor == "wrong" else wrong)
    frontends = [first, nodes.frontend()]
    assert set(ask(*frontends, times=5)) == {"unavailable"}
    if survivor == "sound":
        nodes.run("unfence", "two")
        wait_until(lambda: set(ask(*frontends)) == {"right"}, "answers")


class OnRecheck(Meddler):
    def __init__(self, act):
        super().__init__(by=99)
        self.act, self.has_acted = act, Event()

    def to_server(self, frame):
        if frame[0] == RECHECK and not self.has_acted.is_set():
            self.act()
            self.has_acted.set()
        return frame


def test_another_frontend_finishes_the_recheck_of_one_that_dies(nodes):
    start(nodes, "bad", meddler := OnRecheck(lambda: kill(first)))
    start_sound(nodes, 4)
    first, second = nodes.frontend(), nodes.frontend()
    with suppress(OSError, HTTPException):
        ask_until(meddler.has_acted.is_set, "a recheck", first)
    seen = ask_until(lambda: fences(nodes) == {"bad": "fenced"}, "a fence", second)
    assert set(seen + ask(nodes.frontend(), times=5)) == {"right"}


@pytest.mark.parametrize("name", ["odd", "renamed"])
@pytest.mark.parametrize("accuser", ["lives", "dies"])
def test_a_recheck_follows_its_machine_to_another_address(nodes, name, accuser):
    wrong = start(nodes, "bad", meddler := OnRecheck(lambda: wrong.process.kill()), "--name=odd")
    start_sound(nodes, 4)
    frontend = nodes.frontend(policy="resend")
    ask_until(meddler.has_acted.is_set, "a recheck", frontend)
    if accuser == "dies":
        kill(frontend)
    start(nodes, "bad", Meddler(by=99), f"--name={name}")
    seen = ask(second := nodes.frontend(policy="resend"), times=20)
    judge = frontend if accuser == "lives" else second
    seen += ask_until(lambda: list(fences(nodes)) == ["bad"], "a fence", judge)
    assert set(seen) == {"right"}


def test_a_fence_outlasts_the_restore_of_an_older_store(nodes):
    wrong, _ = start(nodes, "bad", Meddler(by=99)), start_sound(nodes, 4)
    first, stored = nodes.frontend(), nodes.folder / "store/suspects/fences"
    ask_until(lambda: fences(nodes), "a fence", first)
    stop(wrong)
    kill(first)
    second = nodes.frontend()

    (older := nodes.folder / "older").write_text('\n{"fences":[],"lifted":[]}')
    shutil.move(older, stored)
    wait_until(lambda: fences(nodes) == {"bad": "fenced"}, "the fence to be written again")
    start(nodes, "bad", Meddler(by=99))
    wait_for_links(second, 5)
    assert set(ask(second, nodes.frontend(), times=5)) == {"right"}


@pytest.mark.parametrize("moved", ["sound to bad", "bad to sound"])
def test_an_address_that_moves_has_its_new_machines_fences(nodes, moved):
    relays = {"bad": Meddler(by=99), "sound": Meddler(by=0)}
    servers = {machine: start(nodes, machine, relay) for machine, relay in relays.items()}
    _, frontend = start_sound(nodes, 3), nodes.frontend(policy="resend")
    ask_until(lambda: fences(nodes), "a fence", frontend)

    old, new = moved.split(" to ")
    servers[old].process.kill()
    servers[old].process.wait()
    relay, linked = relays[old], Event()
    relay.by = 99 * (new == "bad")
    relay.to_frontend = lambda frame: linked.set() or Meddler.to_frontend(relay, frame)
    # Its own copy of the store stands for the time before its record is written.
    copy = shutil.copytree(nodes.folder / "store", nodes.folder / "copy", ignore=LEASED)
    server = start(nodes, new, None, f"--advertise={relay.address}", f"--store={copy}")
    relay.server = server.ready()["address"]
    assert set(ask_until(linked.is_set, "a link", frontend) + ask(frontend, times=9)) == {"right"}
    assert runs(server) == 0 and "out of service" not in server.log.read_text()


def test_a_machine_does_not_clear_itself_at_a_new_frontend_while_its_rival_is_away(nodes):
    jobs = []

    class Counting(Meddler):
        def to_server(self, frame: bytes) -> bytes:
            jobs.extend([time.monotonic()] * (frame[0] == RUN))
            return frame

    for _ in range(2):
        start(nodes, "bad", Counting(by=99))
    sound, first = [start(nodes, "sound") for _ in range(2)], nodes.frontend()
    wait_for_links(first, 4)

    def are_all_disputed() -> bool:
        stored = (it.read_text() for it in nodes.folder.glob("store/suspects/*fences*"))
        accusations = (json.loads(it).get("accusations", {"open": []})["open"] for it in stored)
        return len({it["server"] for each in accusations for it in each}) == 4

    ask_until(are_all_disputed, "a tie", first)
    stop(*sound), kill(first)
    second = nodes.frontend()
    seen = ask(second)
    jobs.clear()
    # Votes go on for seconds only if they settle nothing.
    wait_until(lambda: jobs and jobs[-1] - jobs[0] > 2, "several votes")
    seen += ask(second)
    assert set(seen) == {"unavailable"}


def accused(nodes) -> set[str]:
    lists = (json.loads(it.read_text()) for it in nodes.folder.glob("store/suspects/*fences*"))
    return {it["server"] for each in lists for it in each.get("accusations", {"open": []})["open"]}


def test_unfencing_the_sound_machine_of_a_tie_does_not_clear_the_other(nodes):
    jobs = []

    class Counting(Meddler):
        def to_server(self, frame: bytes) -> bytes:
            jobs.extend([time.monotonic()] * (frame[0] == RUN))
            return frame

    for _ in range(2):
        start(nodes, "bad", Counting(by=99))
    sound, frontend = [start(nodes, "sound") for _ in range(2)], nodes.frontend()
    wait_for_links(frontend, 4)
    ask_until(lambda: len(accused(nodes)) == 4, "a tie", frontend)
    stop(*sound)
    nodes.run("unfence", "sound")
    jobs.clear()
    # Votes go on for seconds only if they settle nothing.
    wait_until(lambda: not accused(nodes) or jobs and jobs[-1] - jobs[0] > 6, "several votes")
    assert set(ask(frontend)) == {"unavailable"}


def test_a_tie_of_large_machines_floods_no_store_and_ends_when_a_third_joins(nodes):
    def stored() -> int:
        return (nodes.folder / "store/suspects/fences").read_text().count('"verdict"')

    for index in range(12):
        start(nodes, "bad", Meddler(by=99), f"--name=bad-{index}")
        start(nodes, "sound", None, f"--name=sound-{index}")
    frontend = nodes.frontend()
    with load(frontend):
        wait_until(lambda: accused(nodes), "a tie")
        # Votes are repeated every 5 s, and each may spread every dispute to more servers.
        time.sleep(11)
    assert stored() <= 256
    for _ in range(4):
        start(nodes, "third")
    ask_until(lambda: "sound" not in str(accused(nodes)), "the verdict", frontend)
