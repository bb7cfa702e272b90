"""Fleets with wrong servers in them, and a record of what their clients get."""

import json
import os
import signal
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import cache
from threading import Event

import numpy as np

from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE, TAILCUT, Oracle, sample_images, wait_until
from monitoring import metric

ROWS = 97


@cache
def batch() -> str:
    return json.dumps(json_request(sample_images()[:ROWS], {"exact_only": True}))


@cache
def expected(version: str) -> np.ndarray:
    return Oracle(DEMO_BUNDLE.with_name(version)).scores(sample_images()[:ROWS])


def ask(*frontends, times=1) -> Counter:
    """Counts the rows that are right, wrong, or refused for each reason."""
    seen = Counter()
    for frontend in frontends * times:
        status, body = request(frontend, INFER, batch())
        if status != 200:
            seen[body["error"].split(":")[0]] += ROWS
            continue
        scores = np.reshape(body["outputs"][0]["data"], (ROWS, -1))
        gaps = np.abs(scores - expected(body["model_version"])).max(axis=1)
        seen.update("right" if gap <= 1e-4 else "wrong" for gap in gaps)
    return seen


def ask_until(condition, what: str, *frontends) -> Counter:
    seen = Counter()
    wait_until(lambda: seen.update(ask(*frontends, times=3)) or condition(), what)
    return seen


@contextmanager
def load(*frontends):
    """Keeps two clients busy at each frontend. What it yields has their counts at the end."""
    seen, done = Counter(), Event()

    def client(frontend) -> Counter:
        own = ask(frontend)
        while not done.is_set():
            own += ask(frontend)
        return own + ask(frontend, times=2)

    with ThreadPoolExecutor(2 * len(frontends)) as pool:
        clients = [pool.submit(client, frontend) for frontend in 2 * frontends]
        try:
            yield seen
        finally:
            done.set()
        for finished in clients:
            seen.update(finished.result())


def start(nodes, machine: str, meddler=None, *flags, program=TAILCUT, **environment):
    """A server on that machine, which frontends reach through `meddler`. It must not exit."""
    if meddler:
        flags += (f"--advertise={nodes.enter_context(meddler).address}",)
    usual = ["server", "--listen=127.0.0.1:0", "--lanes=2"]
    server = nodes.start(*usual, *flags, program=program, TAILCUT_MACHINE=machine, **environment)
    nodes.callback(assert_no_exit, server)
    address = server.ready()["address"]
    if meddler:
        meddler.server = address
    return server


def assert_no_exit(server):
    assert server.process.poll() in (None, 0, -signal.SIGKILL), server.log.read_text()


def start_sound(nodes, count: int, **options) -> list:
    return [start(nodes, f"sound-{nodes.count}", **options) for _ in range(count)]


def stop(*servers):
    for server in servers:
        server.process.terminate()
    for server in servers:
        server.process.wait()


def kill(frontend):
    os.kill(frontend.pids("frontends")[0], signal.SIGKILL)


def status(nodes) -> dict:
    return json.loads(nodes.run("status", "--json").stdout)


def fences(nodes) -> dict[str, str]:
    return {fence["name"]: fence["state"] for fence in status(nodes).get("fences", [])}


def runs(server) -> float:
    return metric(server.ready()["metrics"], "tailcut_server_inferences_total")


def frontend_metric(frontend, name: str, **labels) -> float:
    return metric(frontend.description["frontends"][0]["metrics"], name, **labels)


def checks(frontend, result: str) -> float:
    return frontend_metric(frontend, "tailcut_cross_checks_total", result=result)


def wait_for_links(frontend, count: int):
    wait_until(lambda: frontend_metric(frontend, "tailcut_servers") == count, f"{count} links")


def ask_until_it_serves(server, *frontends) -> Counter:
    """A recheck takes 100 of its jobs, and one that is out gets no spot checks."""
    enough = runs(server) + 500
    return ask_until(lambda: runs(server) > enough, "the server to get queries", *frontends)
