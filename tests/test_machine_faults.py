"""A machine's own trouble is blamed on no input and no version, and its server recovers."""

import fcntl
import os
import re
import signal
from pathlib import Path

import numpy as np
import onnxruntime
import pytest

from backends.stand_in import StandIn
from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE, TAILCUT, wait_until
from nodes import ANY_PORT
from processes import is_alive, named, with_descendants
from test_fault_model import ARC_TANGENT
from test_known_answers import on, scores, server_on
from test_memory_limits import ADDING_ITS_MOST
from test_seals import BLACK, LIGHT
from test_self_checks import bundle_ending_in, deploy
from test_worker_probes import arc_tangent_that
from test_workers import BUGGY, IS_SLOW, image_that
from variants import SLOW, constant, node

SECOND = DEMO_BUNDLE.with_name("2")
LIMITS = ["memory/memory.limit_in_bytes", "memory.max"]


@pytest.mark.parametrize("name", ["SIGSTOP", "SIGKILL"])
def test_an_input_whose_workers_were_frozen_or_killed_is_not_quarantined(nodes, name):
    deploy(nodes, ARC_TANGENT)
    (flag := nodes.folder / "trouble").touch()
    library = arc_tangent_that(f"if (x == {IS_SLOW}) raise({name})", flag)
    server_on(nodes, library, "--lanes=1", "--inference-timeout-ms=400").ready()
    fleet, image = nodes.frontend(deadline_ms=3000), image_that(IS_SLOW)
    assert not any(scores(fleet, image) for _ in range(4))
    flag.unlink()
    assert request(fleet, INFER, json_request(image))[1].get("reason") is None


def use(nodes, mib: int):
    """Has the made-up cgroup use that much of its 1 GiB."""
    (nodes.folder / "cgroup/memory").mkdir(parents=True, exist_ok=True)
    files = dict.fromkeys(LIMITS, 1 << 30)
    files |= {"memory/memory.usage_in_bytes": mib << 20, "memory.current": mib << 20}
    for name, value in (files | {"memory/memory.stat": "", "memory.stat": ""}).items():
        (nodes.folder / "cgroup" / name).write_text(str(value))


def server_in_cgroup(nodes, **environment):
    use(nodes, 500)
    mount = 'mount --bind "$0" /sys/fs/cgroup && exec "$@"'
    inside = ["-rm", "sh", "-c", mount, nodes.folder / "cgroup"]
    command = [*inside, TAILCUT, "server", f"--listen={ANY_PORT}", "--lanes=1"]
    return nodes.start(*command, program="unshare", **environment)


def test_nor_is_one_that_met_a_full_memory(nodes):
    deploy(nodes, ARC_TANGENT)
    (server := server_in_cgroup(nodes, **on(nodes, BUGGY))).ready()
    fleet, image = nodes.frontend(deadline_ms=3000), image_that(IS_SLOW)
    use(nodes, 1000)
    assert not any(scores(fleet, image) for _ in range(3))
    server.wait_for_log("needs more memory")
    use(nodes, 500)
    assert request(fleet, INFER, json_request(image))[1].get("reason") is None


def test_a_job_with_large_tensors_does_not_wait_for_a_frozen_workers_turn(nodes):
    steps = [*LIGHT, constant("dark", np.float32(0.5)), node("Less", ["light", "dark"], ["is_odd"])]
    steps += [constant("large", [1 << 21]), constant("small", [2]), node("Sin", ["light"], ["s0"])]
    steps += [node("Where", ["is_odd", "large", "small"], ["size"])]
    for it in range(10):
        steps += [node("Expand", [f"s{it}", "size"], [f"row{it}"])]
        steps += [node("ReduceMax", [f"row{it}"], [f"s{it + 1}"])]
    steps += [node("Sum", ["s10", *(f"row{it}" for it in range(10))], ["wide"])]
    deploy(nodes, steps + ADDING_ITS_MOST)
    server_in_cgroup(nodes).ready()
    fleet = nodes.frontend()
    for name in LIMITS:
        fcntl.flock(nodes.enter_context((nodes.folder / "cgroup" / name).open()), fcntl.LOCK_EX)
    status, answer = request(fleet, INFER, json_request(BLACK, {"timeout": 3_000_000}))
    assert status == 200, answer


def test_a_dead_worker_stays_no_zombie_though_no_fork_follows(nodes):
    deploy(nodes, SLOW)
    (server := nodes.server(lanes=2)).ready()
    os.kill(idle := named("worker", server.process.pid)[-2], signal.SIGKILL)
    wait_until(lambda: not is_alive(idle), "its end")
    wait_until(lambda: all(map(is_alive, with_descendants(server.process.pid))), "no zombie")


def version_that_answers(fleet, images) -> str | None:
    return request(fleet, INFER, json_request(images[:1]))[1].get("model_version")


def test_a_server_loads_on_after_its_runtime_has_been_upgraded(nodes, images):
    [installed] = Path(onnxruntime.__file__).parent.glob("capi/libonnxruntime.so*")
    (library := nodes.folder / "libonnxruntime.so").write_bytes(old := installed.read_bytes())
    nodes.callback(library.unlink)
    # The runtime has no arc tangent for doubles.
    steps = [node("Cast", ["raw"], ["wide"], to=11), node("Atan", ["wide"], ["angle"])]
    bad = bundle_ending_in(nodes, [*steps, node("Cast", ["angle"], ["scores"], to=1)])
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("deploy", SECOND)
    server = nodes.start("server", f"--listen={ANY_PORT}", ORT_DYLIB_PATH=str(library))
    fleet = server.ready() and nodes.frontend()
    library.unlink()
    library.write_bytes(new := re.sub(rb"(git-commit-id=).", rb"\1x", old))
    assert new != old
    nodes.run("rollout", "start", "2", "--hold-s=0", "--model=fashion")
    assert version_that_answers(fleet, images) == "2"

    nodes.run("deploy", bad, "--no-known-answers")
    server.wait_for_log("cannot load")
    assert version_that_answers(fleet, images) == "2"


def test_a_server_that_can_no_longer_load_in_its_class_exits(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    flag = nodes.folder / "upgraded"
    library = f"""
        #include <unistd.h>
        static int is_new;
        __attribute__((constructor)) static void start(void) {{ is_new = !access("{flag}", F_OK); }}
        const char *gnu_get_libc_version(void) {{ return is_new ? "2.99" : "2.98"; }}
    """
    (server := server_on(nodes, library)).ready()
    flag.touch()
    os.kill(*named("loader", server.process.pid), signal.SIGKILL)
    assert wait_until(server.process.poll, "its exit") == 1


@pytest.mark.parametrize("has_backend", [False, True], ids=["embedded", "backend"])
def test_a_server_outlasts_a_limit_on_threads(nodes, images, has_backend):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("deploy", SECOND)
    flag = nodes.folder / "limit"
    library = f"""
        #define _GNU_SOURCE
        #include <dlfcn.h>
        #include <errno.h>
        #include <sys/stat.h>
        #include <unistd.h>
        int pthread_create(void *a, void *b, void *c, void *d) {{
            if (!access("{flag}", F_OK)) return mkdir("{flag}-met", 0700), EAGAIN;
            return ((__typeof__(&pthread_create))dlsym(RTLD_NEXT, "pthread_create"))(a, b, c, d);
        }}
    """
    flags = nodes.enter_context(StandIn(DEMO_BUNDLE)).flags if has_backend else []
    (server := server_on(nodes, library, *flags)).ready()
    fleet = nodes.frontend()
    flag.touch()
    if has_backend:
        wait_until((nodes.folder / "limit-met").exists, "a check")
    else:
        nodes.run("rollout", "start", "2", "--hold-s=0", "--detach")
        server.wait_for_log("cannot load")
    flag.unlink()
    wanted = "1" if has_backend else "2"
    wait_until(lambda: version_that_answers(fleet, images) == wanted, "an answer")
    assert server.process.poll() is None and "panicked" not in server.log.read_text()
