"""Neither hanging inputs nor background work keep a live query from a core."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from clients import INFER, json_request, request
from fleets import TAILCUT, wait_until
from nodes import ANY_PORT
from test_fault_model import ARC_TANGENT
from test_known_answers import on, scores, server_on
from test_self_checks import deploy
from test_worker_probes import arc_tangent_that
from test_workers import HANGS, WAITS, buggy_server, image_that, jobs, start_job

NO_TIMEOUT = "--inference-timeout-ms=600000"


def test_one_tenants_hanging_inputs_do_not_hold_every_lane(nodes, images):
    deploy(nodes, ARC_TANGENT)
    server, fleet = buggy_server(nodes, NO_TIMEOUT), nodes.frontend(deadline_ms=5000)
    with ThreadPoolExecutor() as pool:
        for _ in range(2):
            start_job(pool, fleet, server, HANGS)
        wait_until(lambda: scores(fleet, images[:1]), "an answer")


def test_a_query_takes_the_core_of_a_background_job_though_lanes_are_free(nodes, images):
    deploy(nodes, ARC_TANGENT)
    library = on(nodes, arc_tangent_that(f"if (x == {WAITS}) pause()", nodes.folder))
    command = [TAILCUT, "server", f"--listen={ANY_PORT}", "--lanes=4", NO_TIMEOUT]
    core = str(min(os.sched_getaffinity(0)))
    (server := nodes.start("-c", core, *command, program="taskset", **library)).ready()
    fleet, parameters = nodes.frontend(), {"priority": "background", "timeout": 5_000_000}
    with ThreadPoolExecutor() as pool:
        for _ in range(2):
            pool.submit(request, fleet, INFER, json_request(image_that(WAITS), parameters))
        wait_until(lambda: jobs(server) >= 2, "both to have a lane")
        assert scores(fleet, images[:1])


def test_a_hanging_input_costs_four_workers_at_most_as_background_work(nodes, images):
    deploy(nodes, ARC_TANGENT)
    note = 'sprintf(path + strlen(path), "/hung-%d", getpid()), symlink("x", path)'
    hangs = arc_tangent_that(f"if (x == {HANGS}) for ({note};;)", nodes.folder)
    (server := server_on(nodes, hangs, "--lanes=1")).ready()
    fleet, parameters = nodes.frontend(), {"priority": "background", "timeout": 20_000_000}
    with ThreadPoolExecutor() as pool:
        refusal = pool.submit(request, fleet, INFER, json_request(image_that(HANGS), parameters))
        while not refusal.done():
            assert scores(fleet, images[:1])
            time.sleep(0.004)
    assert refusal.result()[0] != 200 and server.process.poll() is None
    assert 1 <= len(list(nodes.folder.glob("hung-*"))) <= 4
