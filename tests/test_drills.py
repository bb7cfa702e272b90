"""Each drill brings one trouble on a fleet, and `tailcut status` must name it and its remedy."""

import io
import itertools
import json
import re
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from threading import Event

import pytest
from PIL import Image

from clients import INFER, Triton, connect, json_request, post_head, request
from fleets import TAILCUT, frozen, wait_until
from monitoring import metric, metrics_addresses

MISSES = 60


def status(fleet, *flags) -> str:
    command = [TAILCUT, "status", "--store", fleet.description["store"], *flags]
    return subprocess.check_output(command, text=True)


@contextmanager
def asking(fleet, clients: int, path: str, body):
    """Keeps clients sending what `body()` gives, and yields the causes that they are told."""
    done, told = Event(), Counter()

    def ask():
        while not done.wait(0.05):
            told.update([request(fleet, path, body())[1].get("cause")])

    with ThreadPoolExecutor(clients) as pool:
        flows = [pool.submit(ask) for _ in range(clients)]
        try:
            yield told
        finally:
            done.set()
        for flow in flows:
            flow.result()


def misses(told: Counter) -> int:
    return told.total() - told[None]


def check(fleet, told: Counter, causes: set[str], advice: str) -> str:
    """Most misses must have one of the `causes`, by the clients' account and by the operator's."""
    wait_until(lambda: misses(told) >= MISSES, "queries to be missed")
    text = status(fleet)
    print(text, told)
    counted = json.loads(status(fleet, "--json"))["traffic"]["per_second"]
    assert sum(counted["missed_by"].get(it, 0) for it in causes) > 0.8 * counted["missed"]
    assert sum(told[it] for it in causes) > 0.8 * misses(told)
    assert re.search(advice, text.splitlines()[-1])
    return text


def picture(width: int, height: int):
    Image.radial_gradient("L").resize((width, height)).save(file := io.BytesIO(), "PNG")
    return file.getvalue


@pytest.fixture
def query(images):
    """Never the same twice, since one input that is seen to cost servers would take the blame."""
    numbers = itertools.count()
    return lambda: json.dumps(json_request(images[next(numbers) % len(images)][None]))


def test_photos_too_large_for_the_deadline(start_fleet):
    fleet = start_fleet(deadline_ms=20)
    with asking(fleet, 2, "/classify", picture(7000, 7000)) as told:
        check(fleet, told, {"decoding"}, "send smaller photos")


def test_more_large_photos_than_a_frontend_can_decode(start_fleet):
    fleet = start_fleet(deadline_ms=1000, decode_threads=1)
    with asking(fleet, 48, "/classify", picture(6000, 4000)) as told:
        check(fleet, told, {"decoding"}, "send smaller photos")


@pytest.mark.parametrize("has_ever_finished", [False, True])
def test_a_deadline_under_the_models_time(start_fleet, images, query, has_ever_finished):
    fleet = start_fleet(deadline_ms=500, median_ms=1000, lanes=4)
    for _ in range(4 * has_ever_finished):
        assert request(fleet, INFER, json_request(images[:16], {"timeout": 30_000_000}))[0] == 200
    with asking(fleet, 16, INFER, query) as told:
        check(fleet, told, {"slow_model"}, "Allow a longer deadline")


def test_too_few_servers(start_fleet, query):
    fleet = start_fleet(deadline_ms=1000, median_ms=300, lanes=1)
    with asking(fleet, 32, INFER, query) as told:
        wait_until(lambda: told[None] > 60, "the servers to be kept busy")
        check(fleet, told, {"no_room", "server_queue"}, r"Add \d+ server")


@pytest.mark.parametrize(
    ("count", "causes"),
    [(5, {"stalled_server"}), (4, {"stalled_server", "no_room", "server_queue"})],
)
def test_frozen_servers(start_fleet, query, count, causes):
    fleet = start_fleet(deadline_ms=1000, median_ms=200, lanes=2)
    names = ", ".join(f"server-{index}" for index in range(count))
    with asking(fleet, 10, INFER, query) as told:
        wait_until(lambda: told[None] > 60, "the model's time to be learned")
        with frozen(*fleet.pids("servers")[:count]):
            wait_until(lambda: f"lost       {names}\n" in status(fleet), "the servers to be named")
            check(fleet, told, causes, f"Restart or replace {names}:")


def test_a_starved_frontend(start_fleet, query):
    fleet = start_fleet(deadline_ms=500, median_ms=200)
    with asking(fleet, 16, INFER, query) as told:
        wait_until(lambda: told[None] > 60, "the model's time to be learned")
        # As a CPU limit does, but for long enough to stand out on a busy machine.
        while misses(told) < MISSES:
            with frozen(*fleet.pids("frontends")):
                time.sleep(0.45)
            time.sleep(0.1)
        text = check(fleet, told, {"socket", "frontend_pause"}, "frontend")
    assert "CPU" in text.splitlines()[-1]


def test_a_frontend_that_does_not_answer_is_named(start_fleet):
    fleet = start_fleet(frontends=2)
    with frozen(fleet.pids("frontends")[1]):
        wait_until(lambda: "\nCheck frontend-1:" in status(fleet), "the other one to answer")


def test_a_request_is_counted_once_whatever_becomes_of_it(start_fleet, images, query):
    fleet = start_fleet(median_ms=10_000)

    def missed(**labels) -> float:
        return metric(fleet.http, "tailcut_queries_total", kind="refused", **labels)

    assert request(fleet, "/classify", b"no photo")[1]["cause"] == "input"
    assert request(fleet, "/v2/models/other/infer", query())[0] == 404
    assert request(fleet, "/v2/models/other", method="GET")[0] == 404
    assert (missed(cause="input"), missed()) == (2, 2)

    whole = query().encode()
    for sent in [whole, whole[:100]]:
        with connect(fleet.http) as connection:
            connection.sendall(post_head(len(whole)) + sent)
    wait_until(lambda: missed(cause="client") == 2, "two clients to have hung up")

    with Triton(fleet, "grpc") as triton:
        jobs = metric(fleet.http, "tailcut_link_bytes_total", direction="sent")
        call = triton.client.async_infer("fashion", [triton.tensor(images[:8])], lambda **_: None)
        wait_until(
            lambda: metric(fleet.http, "tailcut_link_bytes_total", direction="sent") > jobs + 6000,
            "its rows to leave",
        )
        call.cancel()
    wait_until(lambda: missed(cause="client") == 10, "each row to be counted")
    assert missed() == 12


def test_a_connection_that_finds_no_room_is_counted(start_fleet):
    fleet = start_fleet(max_connections=4)
    [frontend] = metrics_addresses(fleet, "frontend")
    with ExitStack() as held:

        def is_counted() -> bool:
            held.enter_context(connect(fleet.http)).sendall(post_head(100))
            return metric(frontend, "tailcut_queries_total", cause="socket") > 0

        wait_until(is_counted, "a connection to be turned away")
