"""A request keeps its deadline while a proxy checks a token that is new to it."""

import gzip
import json
import time

import pytest

from bare_grpc import INFERENCE, BareGrpc, infer_message
from clients import INFER, connect, json_request, post_head, read_response, request
from fleets import frozen, wait_until
from proxies import counter, running_proxy
from test_proxy_links import link_to
from test_strangers import ANN, REQUESTS, tokens  # noqa: F401

SHOWN = f"authorization: Bearer {ANN}"
HASTY = {"timeout": 1000}
# No refusal that waits for the check comes sooner, however quick the machine.
CHECK_S = 0.02


@pytest.fixture
def fleet_and_proxy(start_fleet, tokens):  # noqa: F811
    fleet = start_fleet(policy="plain", tokens=tokens)
    with running_proxy([fleet.http], "--read-timeout-ms=600000") as proxy:
        wait_until(lambda: request(proxy, "/v2", method="GET")[0] == 401, "the frontend")
        yield fleet, proxy


def padded(images, parameters, size=0) -> bytes:
    query = {"parameters": parameters, "inputs": json_request(images[:1])["inputs"]}
    return json.dumps(query).ljust(size).encode()


def prompt_refusal(proxy, images, form: str) -> str:
    """Nothing, if it took as long as the check."""
    if form.startswith("Model"):
        with BareGrpc(proxy.grpc) as client:
            message, began = infer_message(images[:1], **HASTY), time.monotonic()
            call = client.call(f"{INFERENCE}/{form}", message, token=ANN)
            said = f"{client.ending(call)} {client.messages(call)}"
    else:
        body, *headers = {
            "small": [padded(images, HASTY)],
            "large": [padded(images, HASTY, 40_000)],
            "gzip": [gzip.compress(padded(images, HASTY)), "content-encoding: gzip"],
            "timeout last": [padded(images, HASTY).rjust(40_000)],
        }[form]
        with connect(proxy.http) as connection:
            began = time.monotonic()
            connection.sendall(post_head(len(body), SHOWN, *headers) + body)
            said = read_response(connection)[1]["error"]
    assert "deadline" in said or "overloaded" in said
    return said if time.monotonic() - began < CHECK_S else ""


@pytest.mark.parametrize("form", ["small", "large", "gzip", "timeout last", "ModelInfer"])
def test_a_hasty_request_is_refused_before_the_check_ends(fleet_and_proxy, images, form):
    fleet, proxy = fleet_and_proxy
    with frozen(*fleet.pids("frontends")):
        wait_until(lambda: "authorized" in prompt_refusal(proxy, images, form), "a prompt refusal")


def test_a_streams_hasty_message_is_refused_before_the_check_ends(fleet_and_proxy, images):
    fleet, proxy = fleet_and_proxy
    with frozen(*fleet.pids("frontends")):
        wait_until(lambda: prompt_refusal(proxy, images, "ModelStreamInfer"), "a prompt refusal")


def test_its_body_goes_nowhere_and_the_request_behind_it_is_answered(
    fleet_and_proxy, images, oracle
):
    fleet, proxy = fleet_and_proxy
    hasty, patient = (padded(images, it, 40_000) for it in [HASTY, {"timeout": 50_000_000}])
    before = counter(proxy.http, REQUESTS)
    with connect(proxy.http) as connection:
        with frozen(*fleet.pids("frontends")):
            connection.sendall(post_head(len(hasty), SHOWN) + hasty)
            assert read_response(connection)[0] in (429, 504)
            assert counter(proxy.http, REQUESTS) == before + 1
        connection.sendall(post_head(len(patient), SHOWN) + patient)
        oracle.check_exact(images[:1], read_response(connection)[1]["outputs"][0]["data"])


def test_a_hasty_stranger_is_still_refused_before_its_body_ends(fleet_and_proxy, images):
    with connect(fleet_and_proxy[1].http) as connection:
        connection.sendall(post_head(10 << 20) + padded(images, {"timeout": 1}))
        assert read_response(connection)[0] == 401


def test_a_token_becomes_known_over_a_path_that_is_longer_than_the_check(
    start_fleet,
    tokens,  # noqa: F811
    images,
):
    fleet = start_fleet(policy="plain", tokens=tokens)
    query, shown = padded(images, {"timeout": 30_000_000}), {"authorization": f"Bearer {ANN}"}
    with (
        link_to(fleet.http, lambda _: time.sleep(5 * CHECK_S)) as link,
        running_proxy([link]) as proxy,
    ):
        wait_until(lambda: request(proxy, "/v2", method="GET")[0] == 401, "the frontend")

        def is_answered_unchecked() -> bool:
            before = counter(proxy.http, REQUESTS)
            status, _ = request(proxy, INFER, query, shown)
            return (status, counter(proxy.http, REQUESTS)) == (200, before + 1)

        wait_until(is_answered_unchecked, "the token to be known")
