"""Containers are killed and disconnected under load, and every query is still answered."""

import json
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from threading import Event

import numpy as np
import pytest

from containers import Project, run
from fleets import DEMO_BUNDLE, Oracle, wait_until
from monitoring import is_ready
from tailcut.client import Client

CALLERS = 8
MOST_CALLS_EACH = 20_000
MOST_SECONDS = 400


@pytest.fixture
def project(tmp_path):
    with ExitStack() as stack:
        project = Project(tmp_path, stack, delay_ms=32)
        wait_until(lambda: project.prometheus("tailcut_server_loaded") == 5, "the servers")
        wait_until(lambda: all(map(is_ready, project.frontends)), "the frontends")
        yield project


def call_through_the_sidecar(project) -> dict:
    return json.loads(project.compose("run", "--rm", "-T", "caller"))


@contextmanager
def load(project, images):
    """Yields a growing list of (image, answer). Any refusal fails the test."""
    record, done, give_up = [], Event(), time.monotonic() + MOST_SECONDS

    def call(client, seed):
        for pick in np.random.default_rng(seed).integers(len(images), size=MOST_CALLS_EACH):
            if done.is_set() or time.monotonic() > give_up:
                return
            record.append((pick, client.infer(images[pick][None])))

    client = Client(project.frontends, "fashion", deadline=10, patience=0.02)
    with client, ThreadPoolExecutor(CALLERS) as pool:
        callers = [pool.submit(call, client, seed) for seed in range(CALLERS)]
        try:
            yield record
        finally:
            done.set()
            for caller in callers:
                caller.result()


def test_containers_are_killed_and_disconnected_under_load(project, images):
    assert run("docker", "inspect", "--format={{.Config.User}}", project.image) == "65532:65532"

    def goes_on():
        count = len(record)
        wait_until(lambda: len(record) > count + 200, "more answers")

    def works_again(service: str):
        if service.startswith("frontend"):
            address, count = project.frontends[int(service[-1]) - 1], len(record)
            wait_until(lambda: any(a.frontend == address for _, a in record[count:]), service)
        else:
            runs = f'tailcut_server_inferences_total{{instance="{service}:9100"}}'
            # Only what was scraped from now on, so that work from before the fault does not count.
            fresh = f"({runs} + 1) and timestamp({runs}) > {time.time()}"
            before = wait_until(lambda: project.prometheus(fresh), f"{service}'s metrics")
            wait_until(lambda: project.prometheus(fresh) > before, f"{service} to get work")

    with load(project, images) as record:
        goes_on()
        project.docker("kill", "etcd")
        goes_on()
        project.docker("start", "etcd")
        for service in ["server-1", "frontend-1"]:
            project.docker("kill", service)
            goes_on()
            project.docker("start", service)
            works_again(service)
        for service in ["server-2", "frontend-2"]:
            project.disconnect(service)
            goes_on()
            project.connect(service)
            works_again(service)

        # Docker hands out the lowest free address, so these two come back with new ones.
        movers = sorted(["server-3", "frontend-1"], key=project.address, reverse=True)
        for step in [project.disconnect, project.connect, works_again]:
            for service in movers:
                step(service)

        # The sidecar has followed frontend-1 to its new address.
        project.docker("pause", "frontend-2")
        wait_until(lambda: "labels" in call_through_the_sidecar(project), "the sidecar")
        project.docker("unpause", "frontend-2")

        project.compose("run", "--rm", "-T", "admin", "deploy", "/bundles/2")
        project.compose("run", "--rm", "-T", "admin", "rollout", "start", "2", "--hold-s=1")
        goes_on()

    oracles = {version: Oracle(DEMO_BUNDLE.with_name(version)) for version in "12"}
    for pick, answer in record:
        if answer.kind == "exact":
            oracles[answer.version].check_exact(images[pick][None], answer.scores)
        else:
            assert answer.kind == "reconstructed" and answer.parameters["group"]
            assert answer.version in oracles
    print(Counter((answer.version, answer.kind) for _, answer in record))
    assert record[-1][1].version == "2"
    wait_until(lambda: project.prometheus("up") == 7, "Prometheus to see every node")
    assert project.prometheus('tailcut_queries_total{kind="exact"}') > 0
