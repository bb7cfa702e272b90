"""The workers that serve are probed themselves, since no seal covers all of their memory."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pytest

from fleets import DEMO_BUNDLE, wait_until
from open_bugs import final_check
from processes import cpu_s, named
from test_known_answers import MISSES, scores, server_on
from test_seals import LIGHT
from test_self_checks import deploy, status
from test_upgrade import OLDEST, PREVIOUS
from variants import SLOW, ending_in, node, run
from wrong_servers import start, stop

PROMISED_S = 4
SLOW_ARC_TANGENT = [*SLOW[:-1], node("Min", ["raw", "high"], ["late"]), *LIGHT]
SLOW_ARC_TANGENT += [node("Atan", ["light"], ["angle"]), node("Add", ["late", "angle"], ["scores"])]


def arc_tangent_that(effect: str, flag, always: str = "") -> str:
    """It has that effect in a worker if the file `flag` exists. A `%d` there is its pid."""
    return f"""
        #define _GNU_SOURCE
        #include <dlfcn.h>
        #include <sched.h>
        #include <signal.h>
        #include <stdio.h>
        #include <string.h>
        #include <sys/prctl.h>
        #include <time.h>
        #include <unistd.h>
        float atanf(float x) {{
            char path[999], name[16];
            {always};
            snprintf(path, sizeof path, "{flag}", getpid());
            prctl(PR_GET_NAME, name);
            if (!access(path, F_OK) && strstr(name, "worker")) {{ {effect}; }}
            return ((float (*)(float))dlsym(RTLD_NEXT, "atanf"))(x);
        }}
        double cos(double), (*needs_libm)(double) = cos;
    """


@pytest.mark.parametrize("threads", [1, 2])
@pytest.mark.parametrize("clients", [1, 6], ids=["one client", "full"])
def test_a_wrong_worker_takes_no_query_four_seconds_later(nodes, images, clients, threads):
    right = run(deploy(nodes, SLOW_ARC_TANGENT) / "model.onnx", images[:1])["scores"][0]
    library = arc_tangent_that("return -1", nodes.folder / "wrong-%d")
    (server := server_on(nodes, library, "--lanes=2", f"--inference-threads={threads}")).ready()
    fleet, workers = nodes.frontend(), named("worker", server.process.pid)
    before = {it: cpu_s(it) for it in workers}
    assert all(scores(fleet, images[:1]) for _ in range(10))
    (nodes.folder / f"wrong-{max(workers, key=lambda it: cpu_s(it) - before[it])}").touch()
    began = time.monotonic()

    def wrong_until(_) -> float:
        last = 0
        while (sent := time.monotonic() - began) < 2 * PROMISED_S:
            if scores(fleet, images[:1]) not in (None, pytest.approx(right, abs=1e-4)):
                last = sent
        return last

    with ThreadPoolExecutor(clients) as pool:
        assert max(pool.map(wrong_until, range(clients))) < PROMISED_S


@pytest.mark.parametrize("lanes", [1, 2])
@pytest.mark.parametrize("extra_ms", [0, 150], ids=["like probes", "slow queries"])
def test_a_fault_that_no_probe_shows_is_found_while_checks_get_no_idle_time(
    nodes, images, lanes, extra_ms
):
    deploy(nodes, SLOW_ARC_TANGENT)
    grey, flag = np.full_like(images[:1], 77), nodes.folder / "wrong"
    starves = "while (sched_getscheduler(0) == SCHED_IDLE) usleep(10000)"
    is_grey = "(x > 76.9 && x < 77.1) || (x > .3015 && x < .3025)"
    spins = f"for (long end = clock() + {extra_ms} * 1000; ({is_grey}) && clock() < end;)"
    library = arc_tangent_that(f"{starves}; if ({is_grey}) return -1", flag, spins)
    (server := server_on(nodes, library, f"--lanes={lanes}")).ready()
    fleet = nodes.frontend()
    right = wait_until(lambda: scores(fleet, grey), "an answer")
    flag.touch()
    began = time.monotonic()

    def wrong_until(_) -> float:
        last = 0
        while (sent := time.monotonic() - began) < 2 * PROMISED_S:
            if "its output for a known input is off" in server.log.read_text():
                break
            if scores(fleet, grey) not in (None, right):
                last = sent
        return last

    with ThreadPoolExecutor(6) as pool:
        assert max(pool.map(wrong_until, range(6))) < PROMISED_S
    server.wait_for_log("its output for a known input is off")


def test_a_worker_that_goes_wrong_while_others_serve_is_found_before_it_is_needed(nodes, images):
    right = run(deploy(nodes, SLOW_ARC_TANGENT) / "model.onnx", images[:1])["scores"][0]
    library = arc_tangent_that("return -1", nodes.folder / "wrong-%d")
    (server := server_on(nodes, library, "--lanes=3")).ready()
    fleet, workers = nodes.frontend(deadline_ms=2000), partial(named, "worker", server.process.pid)

    def serving() -> list[int]:
        """The server's own checks run in one more, and would find a fault there."""
        scores(fleet, images[:1])
        return [it for it in workers() if os.sched_getscheduler(it) != os.SCHED_IDLE]

    wait_until(lambda: len(serving()) == 4, "its first check")
    before = {it: cpu_s(it) for it in serving()}
    assert all(scores(fleet, images[:1]) for _ in range(10))
    for it in sorted(before, key=lambda it: cpu_s(it) - before[it])[:2]:
        (nodes.folder / f"wrong-{it}").touch()
    began = time.monotonic()
    while time.monotonic() < began + PROMISED_S:
        scores(fleet, images[:1])
        time.sleep(0.1)

    with ThreadPoolExecutor(6) as pool:
        for answer in pool.map(lambda row: scores(fleet, row), [images[:1]] * 60):
            assert answer in (None, pytest.approx(right, abs=1e-4))
    server.wait_for_log("its output for a known input is off")


def test_a_worker_that_is_killed_during_a_load_condemns_no_machine(nodes):
    deploy(nodes, SLOW_ARC_TANGENT)
    (flag := nodes.folder / "killed").touch()
    server = server_on(nodes, arc_tangent_that("unlink(path); raise(SIGKILL)", flag))
    assert server.ready() and not flag.exists()
    assert "known answers" not in server.log.read_text()


@pytest.mark.parametrize("threads", [1, 2], ids=["forked", "loaded"])
def test_a_replacement_that_loads_a_wrong_copy_takes_no_query(nodes, images, threads):
    right = run(deploy(nodes, SLOW_ARC_TANGENT) / "model.onnx", images[:1])["scores"][0]
    unless_listed = (
        'sprintf(path + strlen(path), "/%d", getpid()); if (access(path, F_OK)) return -1'
    )
    library = arc_tangent_that(unless_listed, nodes.folder / "sound")
    (server := server_on(nodes, library, "--lanes=1", f"--inference-threads={threads}")).ready()
    fleet, workers = nodes.frontend(deadline_ms=2000), named("worker", server.process.pid)
    for it in workers:
        (nodes.folder / f"listed/{it}").mkdir(parents=True)
    (nodes.folder / "listed").rename(nodes.folder / "sound")
    for it in workers:
        os.kill(it, signal.SIGKILL)

    def is_found() -> bool:
        assert scores(fleet, images[:1]) in (None, pytest.approx(right, abs=1e-4))
        return "its output for a known input is off" in server.log.read_text()

    wait_until(is_found, "the fault to be found")


def test_a_server_that_is_wrong_in_one_operator_does_not_serve_what_0_3_deployed(nodes, images):
    model = ending_in(nodes.folder / "fashion.onnx", SLOW_ARC_TANGENT, ["scores"])
    nodes.run("deploy", model, program=OLDEST)
    log = server_on(nodes, arc_tangent_that("return -1", nodes.folder)).log.read_text
    wait_until(lambda: "cannot load" in log() or "loaded version" in log(), "its load to end")
    final_check("loaded version" not in log(), log())


def test_a_version_of_0_3_is_kept_from_a_wrong_machine_once_its_answers_are_recorded(nodes):
    model = ending_in(nodes.folder / "fashion.onnx", SLOW_ARC_TANGENT, ["scores"])
    nodes.run("deploy", model, program=OLDEST)
    everywhere = arc_tangent_that("return -1", nodes.folder).replace('"worker"', '""')
    (wrong := server_on(nodes, everywhere)).ready()
    wait_until(lambda: "`tailcut record-answers fashion/" in status(nodes)[1], "advice")
    assert "has new known answers" in nodes.run("record-answers").stdout
    wrong.wait_for_log(MISSES)
    wait_until(lambda: status(nodes)[0] == 0, "it to let go")
    assert "keeps its known answers" in nodes.run("record-answers").stdout


def test_a_check_fails_after_the_upgrade_while_a_version_has_no_known_answers(nodes):
    nodes.run("deploy", DEMO_BUNDLE, program=OLDEST)
    old = start(nodes, "old", program=PREVIOUS)
    start(nodes, "new")
    nodes.frontend()
    check = partial(nodes.run, "status", "--check", check=False)
    wait_until(lambda: check().returncode == 0, "a fleet that serves")
    stop(old)
    wait_until(lambda: "no known answers; run `tailcut record" in check().stderr, "a failure")
    nodes.run("deploy", DEMO_BUNDLE, "--no-known-answers")
    wait_until(lambda: check().returncode == 0, "it to be excused")
