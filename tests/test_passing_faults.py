"""A fault of the machine's during a load is no verdict on the version, which is tried again."""

import os
import re
import signal
import time

import numpy as np
import pytest
from onnx import helper

from fleets import DEMO_BUNDLE, SECOND, TAILCUT, wait_until
from nodes import ANY_PORT
from open_bugs import final_check, open_bug
from processes import is_alive, memory_mb, named, with_descendants
from test_known_answers import on, scores, server_on
from test_lost_orders import on_empty_etcd
from test_machine_faults import server_in_cgroup, use, version_that_answers
from test_mixed_processors import another_release, steep_in_the_dark
from test_seals import BLACK, LIGHT
from test_self_checks import deploy
from test_worker_probes import PROMISED_S, SLOW_ARC_TANGENT, arc_tangent_that
from test_workers import crowd
from variants import SLOW, constant, ending_in, node
from wrong_servers import start, stop


def in_loaders(nodes, count: int, function: str) -> str:
    """A library with that function, in which `is_hit()` holds for so many calls by loaders."""
    (faults := nodes.folder / "faults").mkdir()
    for it in range(count):
        (faults / str(it)).touch()
    return f"""
        #define _GNU_SOURCE
        #include <dlfcn.h>
        #include <errno.h>
        #include <signal.h>
        #include <stdio.h>
        #include <string.h>
        #include <sys/prctl.h>
        #include <unistd.h>
        #define NEXT(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))
        static int is_hit(void) {{
            char path[999], name[16];
            prctl(PR_GET_NAME, name);
            for (int it = 0; strstr(name, "tailcut-loader") && it < {count}; it++)
                if (sprintf(path, "{faults}/%d", it), !unlink(path)) return 1;
            return 0;
        }}
        {function}
    """


def have_all_hit(nodes) -> bool:
    return not any((nodes.folder / "faults").iterdir())


KILLED = """const char *gnu_get_libc_version(void) {
    if (is_hit()) raise(SIGKILL);
    return NEXT(gnu_get_libc_version)();
}"""
WITHOUT_A_THREAD = """int pthread_create(void *a, void *b, void *c, void *d) {
    return is_hit() ? EAGAIN : NEXT(pthread_create)(a, b, c, d);
}"""
ON_ANOTHER_CORE = """long sysconf(int name) {
    static long more = -1;
    if (name != _SC_LEVEL2_CACHE_SIZE) return NEXT(sysconf)(name);
    if (more < 0) more = is_hit() << 20;
    return NEXT(sysconf)(name) + more;
}"""
STARVED = """float atanf(float x) {
    if (x > 1.5 && is_hit()) sleep(3);
    return NEXT(atanf)(x);
}
double cos(double), (*needs_libm)(double) = cos;"""


def with_a_branch(nodes):
    """It may loop, so its probes have a time limit, and it has a step, so they leave a trace."""

    def giving(name: str):
        port = helper.make_tensor_value_info(name, 1, ["N", 10])
        return helper.make_graph([node("Add", ["raw", "angle"], [name])], name, [], [port])

    steps = [*LIGHT, node("Atan", ["light"], ["angle"]), constant("dark", np.float32(9))]
    steps += [node("Less", ["dark", "light"], ["is_light"])]
    steps += [
        node("If", ["is_light"], ["scores"], then_branch=giving("a"), else_branch=giving("b"))
    ]
    return ending_in(nodes.folder / "fashion.onnx", steps, ["scores"])


def test_killed_loaders_do_not_set_two_sound_machines_against_each_other(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE, "--no-known-answers")
    first = start(nodes, "one")
    start(nodes, "two", **on(nodes, in_loaders(nodes, 2, KILLED)))
    assert have_all_hit(nodes)
    stop(first)
    fleet = nodes.frontend(deadline_ms=2000)
    wait_until(lambda: scores(fleet, images[:1]), "an answer")
    assert "outputs differ" not in first.log.read_text()


@pytest.mark.parametrize(
    ("fault", "count"),
    [(KILLED, 3), (WITHOUT_A_THREAD, 3), (ON_ANOTHER_CORE, 3), (STARVED, 1)],
    ids=["killed", "no thread", "another cache", "starved"],
)
def test_a_load_that_meets_a_passing_fault_refuses_nothing(nodes, images, fault, count):
    # With other threads than the recorder's, the server makes a recording of its own.
    nodes.run("deploy", with_a_branch(nodes))
    library = in_loaders(nodes, count, fault)
    server = server_on(nodes, library, "--lanes=1", "--inference-threads=2")
    log = server.log.read_text
    wait_until(
        lambda: re.search(r"loaded version|cannot load bundle \w+: |exiting", log()), "an end"
    )
    assert "loaded version" in log() and have_all_hit(nodes), log()
    assert scores(nodes.frontend(), images[:1])


def test_a_server_that_is_its_containers_first_process_keeps_no_zombies(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    inside = ["-r", "--pid", "--fork", "--kill-child", "--mount-proc", TAILCUT, "server"]
    (server := nodes.start(*inside, f"--listen={ANY_PORT}", "--lanes=2", program="unshare")).ready()
    os.kill(*named("loader", server.process.pid), signal.SIGKILL)
    server.wait_for_log("serves again")
    wait_until(lambda: all(map(is_alive, with_descendants(server.process.pid))), "no zombie")


def test_up_says_why_its_servers_refuse_a_version(nodes):
    state, model = nodes.folder / "state", steep_in_the_dark(nodes.folder / "fashion.onnx")
    up = ["up", f"--state={state}"]
    first = nodes.start(*up, f"--bundle={model}")
    wait_until((state / "fleet.json").exists, "the fleet")
    stop(first)
    second = nodes.start(*up, **another_release(nodes))
    second.wait_for_log(f"commands for this fleet need `--store {state}/store`")
    assert "record-answers" in second.log.read_text()


def test_a_damaged_cache_is_mended_from_where_the_bundle_has_moved(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("deploy", SECOND, f"--bundle-store={nodes.folder}/first")
    (server := nodes.server(lanes=1)).ready()
    nodes.run("rollout", "start", "2", "--hold-s=0")
    nodes.run("deploy", SECOND, f"--bundle-store={nodes.folder}/second")
    for it in nodes.folder.glob("first/*/model.onnx"):
        it.unlink()
        with (nodes.folder / "cache" / it.parent.name / it.name).open("r+b") as file:
            file.write(bytes(4096))
    for loader in named("loader", server.process.pid):
        os.kill(loader, signal.SIGKILL)
    server.wait_for_log("version 2 of fashion has passed its checks")


def test_a_rollback_needs_no_bundle_store_though_nobody_has_set_its_precedent(nodes, images):
    on_empty_etcd(nodes)
    bundles = nodes.folder / "bundles"
    for it in DEMO_BUNDLE, SECOND:
        nodes.run("deploy", it, f"--bundle-store={bundles}")
    nodes.server("--inference-threads=2", lanes=1).ready()
    nodes.run("rollout", "start", "2", "--hold-s=0")
    nodes.run("record-answers", "fashion/1")
    wait_until(lambda: len(list(nodes.folder.glob("cache/*/answers-*"))) == 3, "the way back")
    fleet = nodes.frontend()
    bundles.rename(nodes.folder / "away")
    nodes.start("rollout", "rollback")
    wait_until(lambda: version_that_answers(fleet, images) == "1", "the rollback")


def test_a_query_that_no_longer_fits_in_memory_is_not_repeated_for_ever(nodes, images):
    steps = [*LIGHT, constant("dark", np.float32(0.5)), node("Less", ["light", "dark"], ["is_odd"])]
    steps += [constant("large", [14 << 18]), constant("small", [2])]
    steps += [node("Where", ["is_odd", "large", "small"], ["length"])]
    steps += [
        node("Expand", ["light", "length"], ["row"]),
        node("ReduceMax", ["row"], ["top"], keepdims=0),
    ]
    # With that, it takes little longer than any other query.
    steps += [*SLOW[:-1], node("Min", ["raw", "high"], ["late"])]
    deploy(nodes, [*steps, node("Add", ["late", "top"], ["scores"])])
    (server := server_in_cgroup(nodes)).ready()
    fleet = nodes.frontend(deadline_ms=3000)
    assert scores(fleet, BLACK)
    use(nodes, 920)
    began = time.monotonic()
    while time.monotonic() < began + 2 * PROMISED_S:
        assert scores(fleet, images[:1])
    assert "out of service" not in server.log.read_text()


def test_a_server_that_can_start_no_thread_or_process_keeps_its_workers_and_serves(nodes, images):
    deploy(nodes, SLOW)
    flag = nodes.folder / "limit"
    library = f"""
        #define _GNU_SOURCE
        #include <dlfcn.h>
        #include <errno.h>
        #include <unistd.h>
        #define NEXT(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))
        int pthread_create(void *a, void *b, void *c, void *d) {{
            return access("{flag}", F_OK) ? NEXT(pthread_create)(a, b, c, d) : EAGAIN;
        }}
        pid_t fork(void) {{ return access("{flag}", F_OK) ? NEXT(fork)() : (errno = EAGAIN, -1); }}
    """
    (server := server_on(nodes, library, "--lanes=2")).ready()
    fleet = nodes.frontend()

    def checkers() -> list[int]:
        assert scores(fleet, images[:1])
        workers = named("worker", server.process.pid)
        return [it for it in workers if os.sched_getscheduler(it) == os.SCHED_IDLE]

    [checker] = wait_until(checkers, "a check")
    flag.touch()
    os.kill(checker, signal.SIGKILL)
    began = time.monotonic()
    while time.monotonic() < began + 2 * PROMISED_S:
        assert scores(fleet, images[:1])
    assert "out of service" not in server.log.read_text()


@open_bug("a process frees its memory in its own class, and no other outlives the server to do it")
def test_a_killed_servers_idle_worker_frees_its_memory_though_no_core_is_idle(nodes):
    deploy(nodes, SLOW_ARC_TANGENT)
    # Each worker takes half a gigabyte, in pages that are slow to free.
    grows = """static int has_grown; if (!has_grown++) {
        prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
        memset(sbrk(1 << 29), 1, 1 << 29);
    }"""
    library = arc_tangent_that(grows, nodes.folder)
    (server := server_on(nodes, library, "--lanes=1", "--inference-timeout-ms=60000")).ready()
    worker = max(named("worker", server.process.pid), key=memory_mb)
    assert memory_mb(worker) > 500
    # As a check leaves it.
    os.sched_setscheduler(worker, os.SCHED_IDLE, os.sched_param(0))
    crowd(nodes, [worker])
    server.process.kill()
    time.sleep(3)
    final_check(not is_alive(worker), worker)
