"""The Python client across a fork and a close, and settings that it cannot honour."""

import asyncio
import concurrent.futures
import multiprocessing
import queue
import ssl
import threading

import pytest

from fleets import PATIENCE_S, frozen
from tailcut.client import AsyncClient, BadRequest, Client
from test_client import SLOW

# Forking beside threads is the very thing that is tested.
pytestmark = pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")


def passes_in_a_child(function) -> bool:
    child = multiprocessing.get_context("fork").Process(target=function)
    child.start()
    child.join(PATIENCE_S)
    child.kill()
    return child.exitcode == 0


def test_a_blocking_client_raises_in_a_child_and_serves_its_parent_on(fleet, images, oracle):
    def child():
        with pytest.raises(RuntimeError, match="before a fork"):
            client.infer(images[1:2])
        client.close()
        with Client(fleet.http, "fashion", **SLOW) as own:
            oracle.check_exact(images[1:2], own.infer(images[1:2]).scores)

    with Client(fleet.http, "fashion", **SLOW) as client:
        client.infer(images[:1])
        assert passes_in_a_child(child)
        oracle.check_exact(images[:1], client.infer(images[:1]).scores)


def test_a_child_does_not_wait_for_its_parents_call(fleet, images):
    def child():
        assert answered.result().kind == "exact"
        assert concurrent.futures.wait([pending], timeout=1).done
        assert not called_back
        with pytest.raises(RuntimeError, match="before a fork"):
            pending.result(timeout=1)
        assert "before a fork" in str(pending.exception(timeout=1))

    with Client(fleet.http, "fashion", deadline=60) as client:
        (answered := client.submit(images[:1])).result()
        with frozen(*fleet.pids("frontends")):
            pending, called_back = client.submit(images[1:2]), []
            pending.add_done_callback(called_back.append)
            assert passes_in_a_child(child)
        assert pending.result().kind == "exact"


def test_an_async_client_belongs_to_the_process_that_opened_it(fleet, images, oracle):
    client = AsyncClient(fleet.http, "fashion", **SLOW)

    async def misuse():
        with pytest.raises(RuntimeError, match="before a fork"):
            await client.infer(images[1:2])
        with pytest.raises(RuntimeError, match="before a fork"):
            await client.__aenter__()
        await client.__aexit__()

    async def use(meanwhile=lambda: True):
        async with client:
            await client.infer(images[:1])
            assert meanwhile()
            oracle.check_exact(images[:1], (await client.infer(images[:1])).scores)

    assert passes_in_a_child(lambda: asyncio.run(use()))
    asyncio.run(use(lambda: passes_in_a_child(lambda: asyncio.run(misuse()))))


def test_a_call_that_meets_a_close_has_an_outcome(fleet, images, monkeypatch):
    client = Client(fleet.http, "fashion", **SLOW)
    join, outcomes = threading.Thread.join, []

    def call_once_its_thread_has_ended(thread, *arguments):
        join(thread, *arguments)
        if thread.name == "tailcut":
            try:
                outcomes.append(client.submit(images[:1]))
            except RuntimeError as error:
                outcomes.append(str(error))

    monkeypatch.setattr(threading.Thread, "join", call_once_its_thread_has_ended)
    calls = [client.submit(images[:1]) for _ in range(10)]
    client.close()
    assert outcomes == ["the client is closed"]
    assert {call.result(0).kind for call in calls} == {"exact"}


def test_a_timeout_is_not_silently_replaced(fleet, images):
    with Client(fleet.http, "fashion", **SLOW) as client, pytest.raises(BadRequest) as raised:
        client.infer(images[:1], timeout=50_000)
    assert "pass `deadline`" in str(raised.value)


def test_authorities_that_cannot_be_listed_are_not_replaced_by_the_systems(tmp_path):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(capath=tmp_path)
    with pytest.raises(ValueError, match="`cafile`"):
        AsyncClient("https://localhost:1", "fashion", tls=context, token="secret")


def test_a_check_of_revocations_is_not_silently_dropped():
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF
    with pytest.raises(ValueError, match="revocation"):
        AsyncClient("https://localhost:1", "fashion", tls=context, token="secret")


@pytest.mark.parametrize("scheme", ["htps", "grpcs", "tls"])
def test_a_token_is_not_sent_in_the_clear_for_an_unknown_scheme(scheme):
    with pytest.raises(ValueError, match="write each as"):
        AsyncClient(f"{scheme}://localhost:1", "fashion", token="secret")


def test_a_callback_cannot_hang_the_client_by_waiting_on_it(fleet, images):
    client, errors = Client(fleet.http, "fashion", deadline=60), queue.Queue()

    def call_again(_):
        try:
            client.infer(images[:1])
        except RuntimeError as error:
            errors.put(str(error))

    with frozen(*fleet.pids("frontends")):
        client.submit(images[:1]).add_done_callback(call_again)
    assert "use `submit`" in errors.get(timeout=PATIENCE_S)
    assert client.infer(images[:1]).kind == "exact"
    client.close()
