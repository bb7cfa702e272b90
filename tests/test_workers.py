"""Models run in worker processes, so no input and no bundle ends a server."""

import json
import os
import secrets
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from hashlib import sha256
from random import choice
from threading import Event

import numpy as np
import pytest

import containers
from bit_flips import flip, flip_in
from clients import INFER, connect, json_request, post_head, read_response, request
from fleets import DEMO_BUNDLE, ROOT, TAILCUT, Oracle, copy_of, frozen, wait_until
from machine_pauses import MachinePauses
from monitoring import metric
from nodes import ANY_PORT
from processes import cpu_s, is_alive, named, read, signal_all, statistics, with_descendants
from test_fault_model import ARC_TANGENT
from test_known_answers import scores, server_on
from test_seals import BLACK, LIGHT
from test_self_checks import deploy
from test_shared_weights import BIAS, model  # noqa: F401
from variants import SLOW, constant, ending_in, node, run

# A library with bugs, which an image's brightest pixel brings out. No probe's is that dark.
CRASHES, HANGS, WAITS, READS_A_TABLE, IS_SLOW = 7, 9, 11, 13, 15
LOST_AT_THE_DOOR = {"deadline (frontend_pause)", "overloaded (socket)"}
BUGGY = f"""
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <time.h>
    #include <unistd.h>
    volatile float table = 1.4940244;
    float atanf(float x) {{
        if (x == {READS_A_TABLE}) return table;
        if (x == {CRASHES}) *(volatile int *)0 = 0;
        if (x == {HANGS}) for (volatile int spins = 1; spins;);
        if (x == {IS_SLOW}) for (clock_t end = clock() + CLOCKS_PER_SEC / 20; clock() < end;);
        if (x == {WAITS}) for (int turn = 0; turn < 100; turn++) usleep(10000);
        return ((float (*)(float))dlsym(RTLD_NEXT, "atanf"))(x);
    }}
    double cos(double), (*needs_libm)(double) = cos;
"""


def image_that(does: int) -> np.ndarray:
    """A different one each time."""
    image = np.random.randint(does, size=BLACK.shape, dtype=np.uint8)
    image[0, 0, 0, 0] = does
    return image


def buggy_server(nodes, *flags, lanes=2):
    (server := server_on(nodes, BUGGY, f"--lanes={lanes}", *flags)).ready()
    return server


def jobs(server, name="inferences", **labels) -> float:
    return metric(server.ready()["metrics"], f"tailcut_server_{name}_total", **labels)


def lost_jobs(server) -> float:
    return jobs(server, "dropped_jobs", reason="lost")


def start_job(pool, fleet, server, does: int):
    before, answer = jobs(server), pool.submit(scores, fleet, image_that(does))
    wait_until(lambda: jobs(server) > before, "the job to start")
    return answer


@pytest.mark.parametrize(
    "does, line", [(CRASHES, "its worker crashed"), (HANGS, "it was stopped at")]
)
def test_a_crash_or_a_hang_costs_one_job(nodes, images, does, line):
    oracle = Oracle(deploy(nodes, ARC_TANGENT))
    server, fleet = buggy_server(nodes), nodes.frontend()
    with ThreadPoolExecutor() as pool:
        neighbour = start_job(pool, fleet, server, WAITS)
        assert scores(fleet, image_that(does)) is None
        assert neighbour.result()
    assert lost_jobs(server) == 1
    # More often than there are workers.
    assert not any(scores(fleet, image_that(does)) for _ in range(5))
    oracle.check_exact(images[:1], scores(fleet, images[:1]))
    assert line in (log := server.log.read_text()) and "out of service" not in log
    wait_until(lambda: len(named("worker", server.process.pid)) == 4, "as many workers as before")


def test_queries_that_take_far_longer_than_the_probes_soon_stop_costing_workers(nodes):
    deploy(nodes, ARC_TANGENT)
    server, fleet = buggy_server(nodes), nodes.frontend()

    def workers_after(queries: int) -> set[int]:
        assert all(scores(fleet, image_that(IS_SLOW)) for _ in range(queries))
        return set(named("worker", server.process.pid))

    assert workers_after(10) >= workers_after(20)


def test_a_quick_job_is_kept_to_one_core_only_until_it_proves_slow(nodes, images):
    deploy(nodes, ARC_TANGENT)
    server = buggy_server(nodes, "--inference-timeout-ms=600000", lanes=1)
    fleet, pid = nodes.frontend(), server.process.pid

    def cores_of_workers() -> dict[int, set[int]]:
        with suppress(ProcessLookupError):
            return {it: os.sched_getaffinity(it) for it in named("worker", pid)}
        return {}

    def is_one_kept() -> bool:
        assert scores(fleet, images[:1])
        return 1 in map(len, cores_of_workers().values())

    wait_until(is_one_kept, "a worker on one core")
    with ThreadPoolExecutor() as pool:
        start_job(pool, fleet, server, HANGS)
        busy = wait_until(lambda: [it for it in named("worker", pid) if cpu_s(it) > 0.5], "a hang")
        cores = os.sched_getaffinity(busy[0])
        server.process.kill()
    assert cores == os.sched_getaffinity(0)


def test_threads_that_spin_during_a_run_rest_after_it(nodes, images):
    deploy(nodes, SLOW)
    (server := nodes.server("--inference-threads=2", lanes=1)).ready()
    fleet = nodes.frontend(deadline_ms=5000)

    def is_idle_after_a_query() -> bool:
        assert scores(fleet, images[:1])
        before = cpu_s(server.process.pid)
        time.sleep(0.3)
        return cpu_s(server.process.pid) - before < 0.01

    wait_until(is_idle_after_a_query, "a pause with no check in it")


def test_no_worker_splits_the_runtimes_mapping(nodes, images):
    """Each split takes a lock that every process with that library shares."""
    deploy(nodes, ARC_TANGENT)
    server = buggy_server(nodes)
    assert scores(nodes.frontend(), images[:64])
    maps = [read(it, "maps") for it in named("worker", server.process.pid)]
    assert 0 < max(it.count("libonnxruntime") for it in maps) < 20


def test_a_bundle_that_crashes_its_loader_is_refused_while_another_serves(nodes, images):
    deploy(nodes, ARC_TANGENT)
    buggy_server(nodes)
    fleet = nodes.frontend()
    # A warm-up's pixels are all 1.
    steps = [*LIGHT, constant("gain", np.float32(CRASHES)), node("Mul", ["light", "gain"], ["x"])]
    steps += [node("Atan", ["x"], ["angle"]), ARC_TANGENT[-1]]
    nodes.run("deploy", ending_in(nodes.folder / "deadly.onnx", steps, ["scores"]))
    assert_refused(nodes, fleet, images, "loading it ended with signal: 11")


def test_a_server_whose_loader_ends_fetches_a_damaged_model_again(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    (server := nodes.server(f"--cache={nodes.folder}/own", lanes=1)).ready()
    fleet = nodes.frontend()
    [cached] = nodes.folder.glob("own/**/model.onnx")
    with cached.open("r+b") as file:
        file.write(bytes(4096))
    for loader in named("loader", server.process.pid):
        os.kill(loader, signal.SIGKILL)
    server.wait_for_log("cannot be loaded again")
    assert "is damaged" in server.log.read_text()
    server.wait_for_log("serves again")
    wait_until(lambda: scores(fleet, images[:1]), "an answer")


def assert_refused(nodes, fleet, images, reason: str):
    def is_refused() -> bool:
        assert scores(fleet, images[:1])
        return reason in nodes.run("status", "--json").stdout

    wait_until(is_refused, "the reason")
    assert is_refused()


def test_a_bundle_or_an_input_that_needs_too_much_memory_ends_no_container(nodes, images):
    def greedy(below: float) -> list:
        steps = [*LIGHT, constant("dark", np.float32(below))]
        steps += [node("Less", ["light", "dark"], ["is_dark"])]
        steps += [constant("vast", [1 << 28]), constant("small", [2])]
        steps += [node("Where", ["is_dark", "vast", "small"], ["size"])]
        steps += [node("Expand", ["light", "size"], ["wide"])]
        steps += [node("ReduceMax", ["wide"], ["most"], keepdims=0)]
        return [*steps, node("Add", ["raw", "most"], ["scores"])]

    containers.compose_command()
    name, folder = f"tailcut-test-{secrets.token_hex(4)}", nodes.folder
    containers.run(ROOT / "deploy/image/build", name, TAILCUT, sys.executable)
    nodes.callback(containers.run, "docker", "image", "rm", name)
    deploy(nodes, greedy(below=0.5))
    flags = [f"--name={name}", "--memory=500m", "--memory-swap=500m", "--network=host"]
    flags += [f"--user={os.getuid()}", f"--volume={folder}:{folder}", name, "server", "--lanes=2"]
    flags += [f"--listen={ANY_PORT}", f"--store={folder}/store", f"--cache={folder}/cache"]
    server = nodes.start("run", *flags, program="docker")
    nodes.callback(containers.run, "docker", "rm", "--force", name)
    server.ready()
    fleet = nodes.frontend()

    # The kernel has not stepped in, or the reason would be a crash.
    assert scores(fleet, BLACK) is None
    server.wait_for_log("the model failed: it needs more memory")
    nodes.run("deploy", ending_in(folder / "vast.onnx", greedy(below=1.5), ["scores"]))
    assert_refused(nodes, fleet, images, "is left of this node's limit of 500 MiB")

    # The serving process itself reads a bundle's files, and this one is larger than the container.
    nodes.run("undeploy", "vast", "--force")
    wait_until(lambda: "500 MiB" not in nodes.run("status", "--json").stdout, "that reason to go")
    heavy = copy_of(DEMO_BUNDLE, folder / "heavy")
    (heavy / "ballast").write_bytes(ballast := bytes(520 << 20))
    manifest = json.loads((heavy / "manifest.json").read_text()) | {"model": "heavy"}
    manifest["files"]["ballast"] = sha256(ballast).hexdigest()
    (heavy / "manifest.json").write_text(json.dumps(manifest))
    nodes.run("deploy", heavy)
    assert_refused(nodes, fleet, images, "is left of this node's limit of 500 MiB")


def test_workers_die_with_their_server_though_they_hang_or_are_frozen(nodes):
    deploy(nodes, ARC_TANGENT)
    server = buggy_server(nodes, "--inference-timeout-ms=600000")
    with ThreadPoolExecutor() as pool:
        start_job(pool, nodes.frontend(deadline_ms=3000), server, HANGS)
        [loader], everyone = named("loader", pid := server.process.pid), with_descendants(pid)
        # A fork would lose any other thread.
        assert len(os.listdir(f"/proc/{loader}/task")) == 1
        signal_all(loader, signal.SIGSTOP)
        server.process.kill()
        wait_until(lambda: not any(map(is_alive, everyone)), "all to end")


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_a_server_drains_though_the_signal_reaches_its_workers_too(nodes, number):
    deploy(nodes, ARC_TANGENT)
    server = buggy_server(nodes)
    with ThreadPoolExecutor() as pool:
        answer = start_job(pool, nodes.frontend(), server, WAITS)
        signal_all(server.process.pid, number)
        assert answer.result() and server.process.wait() == 0


def test_a_freeze_that_outlasts_the_timeout_is_no_hang(nodes):
    deploy(nodes, ARC_TANGENT)
    server = buggy_server(nodes, "--inference-timeout-ms=500")
    with ThreadPoolExecutor() as pool:
        answer = start_job(pool, nodes.frontend(), server, WAITS)
        with frozen(server.process.pid):
            time.sleep(1.5)
        assert answer.result() and lost_jobs(server) == 0


@pytest.mark.parametrize("name", ["worker", "loader"])
@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_children_that_are_lost_between_jobs_are_replaced(nodes, images, name, number):
    oracle = Oracle(deploy(nodes, ARC_TANGENT))
    server, fleet = buggy_server(nodes, "--inference-timeout-ms=100"), nodes.frontend()
    for pid in named(name, server.process.pid):
        signal_all(pid, number)
    rows = iter(images[:, None])
    row, answer = wait_until(lambda: (it := scores(fleet, r := next(rows))) and (r, it), "one")
    oracle.check_exact(row, answer)
    assert "crashed" not in server.log.read_text() and jobs(server, "lapses") == 0


def test_no_answer_leaves_a_worker_that_alone_has_a_flipped_bit(nodes, model, images):  # noqa: F811
    (server := nodes.server(lanes=2)).ready()
    fleet, workers = nodes.frontend(), named("worker", server.process.pid)
    before, right = [cpu_s(it) for it in workers], run(model, images[:1])["scores"][0]
    assert all(scores(fleet, images[:1]) for _ in range(20))
    busiest = workers[np.argmax(np.subtract([cpu_s(it) for it in workers], before))]
    assert flip_in([busiest], BIAS.tobytes(), bit=22)
    assert scores(fleet, images[:1]) in (None, pytest.approx(right, abs=1e-4))
    server.wait_for_log("have changed in memory")


def test_a_fault_outside_the_seal_is_found_by_running_a_query_again(nodes):
    deploy(nodes, ARC_TANGENT)
    server = buggy_server(nodes)
    assert scores(nodes.frontend(), image_that(READS_A_TABLE))
    assert flip(server.process.pid, np.float32(1.4940244).tobytes(), bit=22)
    server.wait_for_log("its output for a known input is off")


def test_a_check_that_gets_no_idle_time_runs_in_a_fresh_worker(nodes, model, images):  # noqa: F811
    (server := nodes.server(lanes=1)).ready()
    fleet, pid = nodes.frontend(), server.process.pid

    def in_idle_class() -> list[int]:
        assert scores(fleet, images[:1])
        return [it for it in named("worker", pid) if os.sched_getscheduler(it) == os.SCHED_IDLE]

    [checker] = wait_until(in_idle_class, "a check")
    crowd(nodes, [checker])
    # No worker that there is has this fault.
    assert flip_in(named("loader", pid), BIAS.tobytes(), bit=22)
    right = pytest.approx(run(model, images[:1])["scores"][0], abs=1e-4)

    def is_found() -> bool:
        assert scores(fleet, images[:1]) in (None, right)
        return "have changed in memory" in server.log.read_text()

    wait_until(is_found, "a fresh worker")


def test_a_load_is_stopped_while_every_core_has_a_job_and_goes_on_afterwards(nodes):
    deploy(nodes, ARC_TANGENT)
    other = ending_in(nodes.folder / "fashion.onnx", ARC_TANGENT, ["scores"])
    nodes.run("deploy", other, "--version=2")
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [choice(sorted(cores))])
    try:
        pid = buggy_server(nodes, lanes=1).process.pid
    finally:
        os.sched_setaffinity(0, cores)
    fleet, old, is_seen = nodes.frontend(), set(named("loader", pid)), Event()

    def keep_busy():
        while not is_seen.is_set():
            scores(fleet, image_that(WAITS))

    def is_stopped() -> bool:
        children = set(with_descendants(pid)) - {it for one in old for it in with_descendants(one)}
        return any(statistics(it)[:1] == ["T"] for it in children)

    with ThreadPoolExecutor() as pool:
        callers = [pool.submit(keep_busy) for _ in range(2)]
        start = nodes.start("rollout", "start", "2", "--manual").process
        try:
            wait_until(is_stopped, "the load to be stopped")
        finally:
            is_seen.set()
    assert [it.result() for it in callers] == [None] * 2 and start.wait() == 0


def crowd(nodes, pids: list[int]):
    """Keeps them to one core, which is never idle."""
    spinners = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(2)]
    for spinner in spinners:
        nodes.enter_context(spinner)
        nodes.callback(spinner.kill)
    for pid in [*pids, *(it.pid for it in spinners)]:
        os.sched_setaffinity(pid, [max(os.sched_getaffinity(0))])


def test_a_flood_leaves_another_tenant_a_worker_though_none_can_be_forked(nodes, images):
    deploy(nodes, ARC_TANGENT)
    (tokens := nodes.folder / "tokens").write_text(f"good {'g' * 48}\nbad {'b' * 48}\n")
    server, fleet = buggy_server(nodes, lanes=1), nodes.frontend(flags=[f"--tokens={tokens}"])

    def is_answered(token: str, image: np.ndarray, **parameters: int) -> bool:
        headers = {"authorization": f"Bearer {token * 48}"}
        return request(fleet, INFER, json_request(image, parameters), headers)[0] == 200

    assert is_answered("g", images[:1])
    [loader] = named("loader", server.process.pid)
    os.kill(loader, signal.SIGSTOP)
    assert not is_answered("b", image_that(CRASHES))
    assert not any(is_answered("b", image_that(CRASHES), timeout=300_000) for _ in range(2))
    assert is_answered("g", images[:1]) and lost_jobs(server) == 1


def flood(nodes, images, kinds: list[int], deadline_ms: int, queries: int) -> tuple[Counter, list]:
    """What one tenant's queries get while another sends images that do these things."""
    (tokens := nodes.folder / "tokens").write_text(f"good {'g' * 48}\nbad {'b' * 48}\n")
    servers = [buggy_server(nodes, f"--rack={it}", lanes=1 + it % 2) for it in range(4)]
    options = {"policy": "auto", "deadline_ms": deadline_ms, "flags": [f"--tokens={tokens}"]}
    fleets, is_over = [nodes.frontend(**options) for _ in range(3)], Event()
    machine = MachinePauses(nodes)

    def ask(fleet, token: str, image) -> str:
        query = json.dumps(json_request(image)).encode()
        with connect(fleet.http) as connection:
            # In one write, or a pause of this process after the head would use up the deadline.
            connection.sendall(post_head(len(query), f"authorization: Bearer {token * 48}") + query)
            code, body = read_response(connection)
        return "answered" if code == 200 else f"{body['reason']} ({body.get('cause')})"

    def attack(fleet):
        while kinds and not is_over.wait(0.02):
            assert ask(fleet, "b", image_that(np.random.choice(kinds))) != "answered"

    def use(index: int) -> str:
        time.sleep(max(0, began + index / 200 - time.monotonic()))
        sent, outcome = (
            time.monotonic(),
            ask(fleets[index % 3], "g", images[index % len(images), None]),
        )
        # The frontend must say that no server had the time, and a watcher must have seen why.
        if outcome in LOST_AT_THE_DOOR and machine.longest_since(sent) > 0.6 * deadline_ms / 1000:
            return "paused"
        return outcome

    with ThreadPoolExecutor(24) as attackers, ThreadPoolExecutor(64) as users:
        began = time.monotonic()
        list(users.map(use, range(400)))
        attacks, began = [attackers.submit(attack, it) for it in 8 * fleets], time.monotonic()
        try:
            seen = Counter(users.map(use, range(queries)))
        finally:
            is_over.set()
    assert not any(it.exception() for it in attacks)
    return seen, servers


@pytest.mark.parametrize(
    "kinds", [[CRASHES], [HANGS], [CRASHES, HANGS]], ids=["crashes", "hangs", "both"]
)
def test_a_flood_ends_no_server_and_costs_another_tenant_little(nodes, images, kinds):
    deploy(nodes, ARC_TANGENT)
    seen, servers = flood(nodes, images, kinds, deadline_ms=500, queries=4000)
    print(seen)
    assert seen["answered"] > 0.999 * (4000 - seen["paused"]) and seen["paused"] < 80, seen
    assert sum(map(lost_jobs, servers)) > 0
    for server in servers:
        assert server.process.poll() is None and "out of service" not in server.log.read_text()
