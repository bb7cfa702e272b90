"""The Python client, against real frontends that freeze and die."""

import asyncio
import json
import os
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

from clients import refusal_of_known_age
from fleets import DEMO_BUNDLE, PATIENCE_S, ROOT, WORKLOAD, digest_of, frozen, wait_until
from proxies import addresses
from tailcut.client import AsyncClient, BadRequest, Client, Refused

# Long, so that a busy machine changes nothing. A frozen frontend is left within 2.2 s.
SLOW = {"deadline": 20, "patience": 0.01}


def test_a_blocking_client_is_shared_by_threads(fleet, images, oracle):
    with Client(fleet.http, "fashion", **SLOW) as client, ThreadPoolExecutor(8) as pool:
        batches = [images[i : i + 1 + i % 3] for i in range(200)]
        for batch, answer in zip(batches, pool.map(client.infer, batches), strict=True):
            assert (answer.kind, answer.version, answer.frontend) == ("exact", "1", fleet.http)
            assert answer.digest == digest_of(DEMO_BUNDLE)
            oracle.check_exact(batch, answer.scores)


def test_an_async_client_finds_frontends_by_name(fleet, images, oracle):
    async def ask():
        name = fleet.http.replace("127.0.0.1", "localhost")
        async with AsyncClient(name, "fashion", **SLOW) as client:
            calls = [client.infer(i[None], version="1", exact_only=True) for i in images[:30]]
            return await asyncio.gather(*calls)

    oracle.check_exact(images[:30], np.concatenate([a.scores for a in asyncio.run(ask())]))


def test_a_bad_request_says_why(fleet, images):
    with Client(fleet.http, "fashion", **SLOW) as client:
        for batch, options, reason in [
            (images[:1, :, :5], {}, "bad_input"),
            (images[:1].astype(int), {}, "bad_input"),
            (images[:1], {"version": "9"}, "unknown_version"),
        ]:
            with pytest.raises(BadRequest) as raised:
                client.infer(batch, **options)
            assert raised.value.reason == reason


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL, signal.SIGTERM])
def test_queries_under_way_move_to_another_frontend(start_fleet, images, oracle, fault):
    fleet = start_fleet(policy="plain", frontends=2, median_ms=500)
    victim, survivor = fleet.pids("frontends")[0], addresses(fleet)[1]
    with Client(addresses(fleet), "fashion", **SLOW) as client:
        calls = [client.submit(image[None]) for image in images[:30]]
        time.sleep(0.1)
        os.kill(victim, fault)
        try:
            answers = [call.result(PATIENCE_S) for call in calls]
            oracle.check_exact(images[:30], np.concatenate([a.scores for a in answers]))
            if fault != signal.SIGTERM:
                calls = [client.submit(image[None]) for image in images[:10]]
                assert {call.result(PATIENCE_S).frontend for call in calls} == {survivor}
        finally:
            if fault == signal.SIGSTOP:
                os.kill(victim, signal.SIGCONT)


def test_a_frontend_that_wakes_is_used_again_and_its_old_answers_go_to_nobody(
    start_fleet, images, oracle
):
    fleet = start_fleet(policy="plain", frontends=2)
    sleeper, other = addresses(fleet)
    with Client([sleeper, other], "fashion", **SLOW) as client:
        picks = np.random.default_rng()

        def who_answers() -> set[str]:
            batch = picks.choice(images, 20)
            answers = [call.result() for call in [client.submit(row[None]) for row in batch]]
            oracle.check_exact(batch, np.concatenate([answer.scores for answer in answers]))
            return {answer.frontend for answer in answers}

        with frozen(fleet.pids("frontends")[0]):
            assert who_answers() == {other}
        wait_until(lambda: sleeper in who_answers(), "the client to come back")


def test_the_deadline_holds_when_every_frontend_is_frozen(start_fleet, images, oracle):
    fleet = start_fleet(policy="plain", frontends=2)
    with Client(addresses(fleet), "fashion", deadline=0.2) as client:
        with frozen(*fleet.pids("frontends")):
            for _ in range(3):
                refusal = refusal_of_known_age(
                    lambda: str(client.submit(images[:1]).exception(PATIENCE_S))
                )
                assert refusal.startswith("deadline: ")
        oracle.check_exact(images[5:6], client.infer(images[5:6], deadline=20).scores)


def test_with_no_frontend_alive_the_refusal_does_not_wait_for_the_deadline(images):
    with socket.socket() as nobody:
        nobody.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{nobody.getsockname()[1]}"
        with Client(address, "fashion", **SLOW) as client, pytest.raises(Refused) as raised:
            client.infer(images[:1])
    assert raised.value.reason == "unavailable"


def test_a_cancelled_call_leaves_its_answer_to_nobody(start_fleet, images, oracle):
    fleet = start_fleet(policy="plain", median_ms=200)

    async def ask():
        async with AsyncClient(fleet.http, "fashion", **SLOW) as client:
            abandoned = asyncio.create_task(client.infer(images[:1]))
            await asyncio.sleep(0.05)
            abandoned.cancel()
            return await client.infer(images[1:2])

    oracle.check_exact(images[1:2], asyncio.run(ask()).scores)


def test_a_call_whose_time_is_already_spent_is_refused(fleet, images):
    with Client(fleet.http, "fashion", **SLOW) as client:
        assert (
            client.submit(images[:1], since=time.monotonic() - 21).exception().reason == "deadline"
        )


@pytest.mark.parametrize("script", ["client.py --modes=pings", "loadgen.py --policies=auto"])
def test_the_benchmarks_that_use_it_run(script, tmp_path):
    workload = tmp_path / "workload.toml"
    text = WORKLOAD.format(deadline_ms=5000, servers=4, frontends=2, racks=5, lanes=16, median_ms=1)
    fault = '[[faults]]\nkind = "kill"\ntarget = "frontend"\nat_s = 1'
    workload.write_text(text.replace("duration_s = 60", "duration_s = 3\nwarmup_s = 1") + fault)
    command = [sys.executable, *script.split(), f"--workload={workload}"]
    environment = os.environ | {"PYTHONPATH": f"{ROOT}/harness:{ROOT}/python"}
    result = json.loads(subprocess.check_output(command, cwd=ROOT / "benchmarks", env=environment))
    assert result["offered"] > 0
    assert result["missed"] == 0


def children(pid: int) -> list[int]:
    found = []
    for status in Path("/proc").glob("[0-9]*/status"):
        with suppress(OSError):
            if f"\nPPid:\t{pid}\n" in status.read_text():
                found.append(int(status.parent.name))
    return found


def test_its_proxy_is_started_again_if_it_dies(fleet, images, oracle):
    before = set(children(os.getpid()))
    with Client(fleet.http, "fashion", **SLOW) as client:
        client.infer(images[:1])
        (proxy,) = set(children(os.getpid())) - before
        os.kill(proxy, signal.SIGKILL)
        wait_until(lambda: client.submit(images[:1]).exception() is None, "a new proxy")
        oracle.check_exact(images[:1], client.infer(images[:1]).scores)
    assert set(children(os.getpid())) == before


def test_its_proxy_does_not_outlive_a_caller_that_is_killed(fleet):
    program = f"import tailcut.client as c; it = c.Client('{fleet.http}', 'm'); print(); input()"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-uc", program], **pipes) as caller:
        caller.stdout.readline()
        assert len(children(caller.pid)) == 1
        caller.kill()
        # The proxy shares its stderr.
        caller.communicate(timeout=PATIENCE_S)
