"""What a real client sees when servers freeze, fill up or die, and when its frontend stops."""

import io
import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pytest
from PIL import Image
from tritonclient.utils import InferenceServerException

from clients import (
    INFER,
    TRANSPORTS,
    Triton,
    connect,
    json_request,
    post_head,
    read_response,
    request,
)
from fleets import frozen, wait_until
from freezing import SLOW_MODEL, while_freezing
from monitoring import metric, metrics_addresses


def disturbed(fleet, transport, batch, oracle, **parameters):
    """The answer and its rows' kinds, with a server frozen that holds a row."""
    with Triton(fleet, transport) as triton:
        ask = partial(triton.infer, batch, parameters=parameters)
        answer = while_freezing(fleet, ask, len(batch))
    kinds = np.array(answer.parameters["row_kinds"].split(","))
    oracle.check_exact(batch[kinds == "exact"], answer.scores[kinds == "exact"])
    return answer, kinds


def test_a_frozen_server_costs_no_copy_of_a_new_input_its_answer(start_fleet, images):
    fleet = start_fleet(**SLOW_MODEL)
    for turn in range(len(fleet.pids("servers"))):
        ask = partial(request, fleet, INFER, json_request(images[[turn] * 4]))
        # A new input is held to three servers, so its four copies have three jobs.
        assert while_freezing(fleet, ask, rows=3, spared=turn)[0] == 200


@pytest.mark.parametrize("transport", TRANSPORTS)
@pytest.mark.parametrize("ranks", [[1, 2, 3, 4], [1] * 4], ids=["four images", "four copies"])
def test_a_frozen_server_gives_a_marked_reconstruction(
    start_fleet, images, oracle, transport, ranks
):
    # Clear cases, so that any fair code gets the label right.
    batch = images[oracle.scores(images[:200]).max(axis=1).argsort()[np.negative(ranks)]]
    fleet = start_fleet(**SLOW_MODEL)
    # Once an input has been answered, each of its copies has a job of its own.
    assert request(fleet, INFER, json_request(batch[:1], {"timeout": 20_000_000}))[0] == 200
    answer, kinds = disturbed(fleet, transport, batch, oracle)

    marks = answer.parameters
    [row] = np.flatnonzero(kinds == "reconstructed")
    assert (marks["kind"], answer.version) == ("reconstructed", "1")
    assert marks["group"] and 0 <= marks["confidence"] <= 1
    assert marks["row_groups"].split(",") == [marks["group"] if i == row else "" for i in range(4)]
    assert float(marks["row_confidences"].split(",")[row]) == pytest.approx(marks["confidence"])
    assert answer.scores[row].argmax() == oracle.scores(batch)[row].argmax()


def test_a_reconstructed_photo_is_marked(start_fleet, images):
    fleet, photos = start_fleet(**SLOW_MODEL), [io.BytesIO() for _ in range(4)]
    for [image], photo in zip(images, photos, strict=False):
        Image.fromarray(image).save(photo, "PNG")

    def ask():
        with ThreadPoolExecutor(4) as pool:
            return list(pool.map(lambda it: request(fleet, "/classify", it.getvalue()), photos))

    answers = while_freezing(fleet, ask, rows=4)
    [(status, body)] = (answer for answer in answers if answer[1].get("kind") != "exact")
    assert (status, body["kind"]) == (200, "reconstructed")
    assert body["group"] and 0 <= body["confidence"] <= 1 and body["labels"]


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_a_refused_row_is_never_a_guess(start_fleet, images, oracle, transport):
    def ask(**parameters):
        # Each server gets one row, so no lane is free for a second copy.
        fleet = start_fleet(**SLOW_MODEL, lanes=1)
        batch = images[: len(fleet.pids("servers"))]
        return disturbed(fleet, transport, batch, oracle, exact_only=True, **parameters)

    answer, kinds = ask(allow_partial=True)
    assert answer.parameters["kind"] == "partial" and set(kinds) == {"exact", "refused"}
    assert np.isnan(answer.scores[kinds == "refused"]).all()
    reasons = np.array(answer.parameters["row_reasons"].split(","))
    assert ((reasons != "") == (kinds == "refused")).all()

    # A frontend that was slow to read a request cannot tell that its deadline has passed.
    refusal = "of 5 rows were refused.*allow_partial|waited unread"
    with pytest.raises(InferenceServerException, match=refusal):
        ask()


def test_min_confidence_turns_a_reconstruction_into_a_refusal(start_fleet, oracle):
    noise = np.random.default_rng(1).integers(0, 256, (4, 1, 28, 28), np.uint8)
    fleet = start_fleet(**SLOW_MODEL)
    _, kinds = disturbed(fleet, "http", noise, oracle, min_confidence=1, allow_partial=True)
    assert set(kinds) == {"exact", "refused"}


def test_losing_every_server_gives_refusals(start_fleet, images):
    fleet = start_fleet(**SLOW_MODEL)
    servers, query = fleet.pids("servers"), json_request(images[:4])
    status, body = while_freezing(fleet, partial(request, fleet, INFER, query), 4, len(servers))
    assert (status, body["reason"]) == (504, "deadline")

    for pid in servers:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: request(fleet, "/v2/health/ready", method="GET")[0] == 503, "unreadiness")
    status, body = request(fleet, INFER, query)
    assert (status, body["reason"]) == (503, "unavailable")
    with Triton(fleet, "grpc") as triton:
        assert triton.client.is_server_live() and not triton.client.is_model_ready("fashion")
        with pytest.raises(InferenceServerException, match="UNAVAILABLE] unavailable: "):
            triton.infer(images[:1])


def test_overload_is_refused(start_fleet, images):
    fleet = start_fleet(**SLOW_MODEL, lanes=1)
    status, body = request(fleet, INFER, json_request(images[:64], {"allow_partial": True}))
    marks, scores = body["parameters"], np.reshape(body["outputs"][0]["data"], (64, 10))
    assert (status, marks["kind"]) == (200, "partial") and "overloaded" in marks["row_reasons"]
    refused = [kind == "refused" for kind in marks["row_kinds"].split(",")]
    assert [set(row) == {None} for row in scores] == refused

    status, body = request(fleet, INFER, json_request(images[:64]))
    assert (status, body["reason"]) == (429, "overloaded")
    assert "of 64 rows were refused" in body["error"] and "`allow_partial`" in body["error"]


def test_a_timeout_or_a_grpc_deadline_replaces_the_default(start_fleet, images, oracle):
    fleet, batch = start_fleet(median_ms=400, deadline_ms=100, policy="plain"), images[:1]
    with Triton(fleet, "http") as over_http, Triton(fleet, "grpc") as over_grpc:
        oracle.check_exact(batch, over_http.infer(batch, timeout=20_000_000).scores)
        oracle.check_exact(batch, over_grpc.infer(batch, client_timeout=20).scores)
        with pytest.raises(InferenceServerException, match="deadline: |overloaded: "):
            over_http.infer(batch)
        with pytest.raises(InferenceServerException, match="deadline: |overloaded: "):
            over_grpc.infer(batch, client_timeout=20, timeout=100_000)


def test_the_deadline_counts_from_the_head(fleet, images):
    body = json.dumps(json_request(images[:1], {"timeout": 200_000})).encode()
    with connect(fleet.http) as connection:
        connection.sendall(post_head(len(body), "Expect: 100-continue"))
        assert b"100 Continue" in connection.recv(1024)
        time.sleep(0.3)
        connection.sendall(body)
        status, error = read_response(connection)
    assert (status, error["reason"]) == (504, "deadline")


def test_a_stopping_frontend_finishes_what_it_accepted(start_fleet, images, oracle):
    fleet, batch = start_fleet(median_ms=3000, policy="plain"), images[:1]
    body = json.dumps(json_request(batch)).encode()
    servers = metrics_addresses(fleet, "server")

    def has_begun(server: str) -> float:
        return metric(server, "tailcut_server_inferences_total")

    def refuses_connections():
        try:
            connect(fleet.http).close()
        except ConnectionError:
            return True

    with (
        Triton(fleet, "grpc") as triton,
        ThreadPoolExecutor() as pool,
        connect(fleet.http) as connection,
    ):
        assert triton.client.is_server_live()
        over_grpc = pool.submit(triton.infer, batch)
        connection.sendall(post_head(len(body), "Expect: 100-continue"))
        assert b"100 Continue" in connection.recv(1024)
        wait_until(lambda: any(map(has_begun, servers)), "the call's job")

        os.kill(fleet.pids("frontends")[0], signal.SIGTERM)
        wait_until(refuses_connections, "the frontend to stop accepting")
        connection.sendall(body)
        oracle.check_exact(batch, read_response(connection)[1]["outputs"][0]["data"])
        oracle.check_exact(batch, over_grpc.result().scores)


def test_a_new_fleet_queues_a_patient_batch_that_outnumbers_its_lanes(start_fleet, images, oracle):
    fleet = start_fleet(servers=4, lanes=8, median_ms=200, deadline_ms=60)
    with Triton(fleet, "http") as triton:
        answer = triton.infer(images[:64], timeout=30_000_000)
    oracle.check_exact(images[:64], answer.scores)


def test_no_thread_is_so_starved_that_a_killed_frontend_keeps_its_clients_waiting(fleet):
    pid = fleet.pids("frontends")[0]
    policy, niceness = os.sched_getscheduler(pid), os.getpriority(os.PRIO_PROCESS, pid)

    def is_starved(thread: int) -> bool:
        try:
            assert os.sched_getscheduler(thread) == policy
            return os.getpriority(os.PRIO_PROCESS, thread) > niceness + 5
        except ProcessLookupError:
            return False

    # Parsing this takes a thread of low priority, which may linger for 50 ms.
    assert request(fleet, INFER, b" " * (1 << 20))[0] == 400
    time.sleep(0.9)
    assert not any(is_starved(int(it)) for it in os.listdir(f"/proc/{pid}/task"))


@pytest.mark.parametrize("is_new", [True, False], ids=["new connection", "open connection"])
def test_a_request_that_waited_out_its_time_in_the_socket_is_refused(fleet, images, is_new):
    def send(connection, timeout_us):
        body = json.dumps(json_request(images[:1], {"timeout": timeout_us})).encode()
        connection.sendall(post_head(len(body)) + body)

    with connect(fleet.http) as old:
        send(old, 20_000_000)
        assert read_response(old)[0] == 200
        with frozen(*fleet.pids("frontends")):
            connection = connect(fleet.http) if is_new else old
            time.sleep(0.5)
            send(connection, 500_000)
            time.sleep(0.7)
        with connection:
            status, body = read_response(connection)
    assert (status, body["reason"]) == (504, "deadline")
