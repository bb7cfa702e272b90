"""Under a real limit on memory, a server loads what fits, and refuses the rest."""

import os
import re
import secrets
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pytest

import containers
from bit_flips import flip
from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE, ROOT, TAILCUT, wait_until
from monitoring import metric
from nodes import ANY_PORT
from processes import cpu_s, named
from test_seals import BLACK, LIGHT
from test_self_checks import deploy
from test_workers import assert_refused
from variants import constant, ending_in, node
from wrong_servers import stop

ADDING_ITS_MOST = [node("ReduceMax", ["wide"], ["most"], keepdims=0)]
ADDING_ITS_MOST += [node("Add", ["raw", "most"], ["scores"])]
ONE_CORE = f"--cpuset-cpus={max(os.sched_getaffinity(0))}"


@pytest.fixture(scope="module")
def image():
    containers.compose_command()
    name = f"tailcut-test-{secrets.token_hex(4)}"
    containers.run(ROOT / "deploy/image/build", name, TAILCUT, sys.executable)
    yield name
    containers.run("docker", "image", "rm", name)


def server_in_500_mib(nodes, image: str, *options, flags=()):
    name, folder = f"tailcut-test-{secrets.token_hex(4)}", nodes.folder
    usual = [f"--name={name}", "--memory=500m", "--memory-swap=500m", "--network=host"]
    usual += [f"--user={os.getuid()}", f"--volume={folder}:{folder}", image, "server", "--lanes=2"]
    usual += [f"--listen={ANY_PORT}", f"--store={folder}/store", f"--cache={folder}/cache"]
    server = nodes.start("run", *options, *usual, *flags, program="docker")
    nodes.callback(containers.run, "docker", "rm", "--force", name)
    return server


def test_a_model_whose_jobs_fit_only_one_at_a_time_is_refused(nodes, images, image):
    nodes.run("deploy", DEMO_BUNDLE)
    server_in_500_mib(nodes, image).ready()
    steps = [*LIGHT, constant("size", [240 << 18]), node("Expand", ["light", "size"], ["wide"])]
    nodes.run("deploy", ending_in(nodes.folder / "wide.onnx", steps + ADDING_ITS_MOST, ["scores"]))
    assert_refused(nodes, nodes.frontend(), images, "limit of 500 MiB")


def deploy_weights(nodes, seed: int, columns: int, *flags):
    weights = np.random.default_rng(seed).random((10, columns), np.float32)
    steps = [constant("weights", weights), node("MatMul", ["raw", "weights"], ["wide"])]
    model = ending_in(nodes.folder / f"m{seed}.onnx", steps + ADDING_ITS_MOST, ["scores"])
    nodes.run("deploy", model, *flags)


def test_models_that_fit_together_are_loaded_though_their_loads_do_not(nodes, image):
    for seed in range(4):
        deploy_weights(nodes, seed, 1 << 20)
    log = server_in_500_mib(nodes, image).log.read_text
    wait_until(lambda: log().count("loaded version") == 4 or "cannot load" in log(), "the loads")
    assert "cannot load" not in log()


def test_an_input_that_takes_all_memory_in_a_slow_models_usual_time_is_quarantined(nodes, image):
    steps = [*LIGHT, constant("dark", np.float32(0.5)), node("Less", ["light", "dark"], ["is_odd"])]
    steps += [constant("vast", [1 << 29]), constant("small", [2])]
    steps += [node("Where", ["is_odd", "vast", "small"], ["size"]), constant("side", [2000, 2000])]
    steps += [node("Expand", ["light", "size"], ["row"]), node("ReduceMax", ["row"], ["one"])]
    steps += [node("Expand", ["one", "side"], ["square"]), node("MatMul", ["square"] * 2, ["wide"])]
    deploy(nodes, steps + ADDING_ITS_MOST)
    server_in_500_mib(nodes, image).ready()
    fleet = nodes.frontend()
    assert "quarantined" in (
        request(fleet, INFER, json_request(BLACK))[1]["reason"] for _ in range(4)
    )


def test_one_that_takes_it_step_by_step_is_stopped_before_the_kernel_must(nodes, image):
    """Each step keeps 4 MiB, so the last 96 MiB take many times the 20 ms between two looks."""
    steps = [*LIGHT, constant("dark", np.float32(0.5)), node("Less", ["light", "dark"], ["is_odd"])]
    steps += [constant("large", [1 << 20]), constant("small", [2]), constant("side", [600, 600])]
    steps += [node("Where", ["is_odd", "large", "small"], ["size"]), node("Sin", ["light"], ["s0"])]
    for it in range(count := 160):
        steps += [
            node("Expand", [f"s{it}", "size"], [f"row{it}"]),
            node("ReduceMax", [f"row{it}"], [f"one{it}"]),
            node("Expand", [f"one{it}", "side"], [f"square{it}"]),
            node("MatMul", [f"square{it}"] * 2, [f"product{it}"]),
            node("ReduceMax", [f"product{it}"], [f"top{it}"]),
            node("Sin", [f"top{it}"], [f"s{it + 1}"]),
        ]
    steps += [node("Sum", [f"s{count}", *(f"row{it}" for it in range(count))], ["wide"])]
    deploy(nodes, steps + ADDING_ITS_MOST)
    # On one core, whatever pauses the server pauses its worker too.
    (server := server_in_500_mib(nodes, image, ONE_CORE)).ready()
    fleet = nodes.frontend()
    assert "quarantined" in (
        request(fleet, INFER, json_request(BLACK))[1]["reason"] for _ in range(4)
    )
    assert "its worker crashed" not in server.log.read_text(), "the kernel had to kill it"


def test_so_are_those_that_take_it_all_while_their_server_cannot_look(nodes, image):
    steps = [*LIGHT, constant("dark", np.float32(0.5)), node("Less", ["light", "dark"], ["is_odd"])]
    steps += [constant("long", [3000] * 2), constant("short", [2] * 2)]
    steps += [node("Where", ["is_odd", "long", "short"], ["side"])]
    steps += [node("Expand", ["light", "side"], ["square"])]
    steps += [node("MatMul", ["square"] * 2, ["slow"]), node("ReduceMax", ["slow"], ["one"])]
    steps += [constant("vast", [1 << 28]), constant("small", [2])]
    steps += [node("Where", ["is_odd", "vast", "small"], ["size"])]
    deploy(nodes, [*steps, node("Expand", ["one", "size"], ["wide"]), *ADDING_ITS_MOST])
    options = [f"--cidfile={nodes.folder}/id"]
    server = server_in_500_mib(nodes, image, *options, flags=["--inference-timeout-ms=60000"])
    server.ready()
    fleet, pid = nodes.frontend(), pid_of_container(nodes)
    before = cpu_s(pid)

    def is_at_rest() -> bool:
        used = cpu_s(pid)
        time.sleep(0.5)
        return cpu_s(pid) == used

    with ThreadPoolExecutor() as pool:
        pool.submit(request, fleet, INFER, json_request(BLACK))
        wait_until(lambda: cpu_s(pid) > before + 0.05 or "failed" in server.log.read_text(), "it")
        os.kill(pid, signal.SIGSTOP)
        wait_until(is_at_rest, "the job to end")
        os.kill(pid, signal.SIGCONT)
    server.wait_for_log("the model failed")
    assert "its worker" not in server.log.read_text(), "the kernel had to kill it"


def pid_of_container(nodes) -> int:
    container = (nodes.folder / "id").read_text()
    return int(containers.run("docker", "inspect", "--format={{.State.Pid}}", container))


def test_later_models_leave_the_room_that_an_earlier_ones_jobs_need(nodes, images, image):
    steps = [*LIGHT, constant("size", [110 << 18]), node("Expand", ["light", "size"], ["wide"])]
    deploy(nodes, steps + ADDING_ITS_MOST)
    (server := server_in_500_mib(nodes, image)).ready()
    log = server.log.read_text
    for seed in range(40):
        deploy_weights(nodes, seed, 1 << 18)
        wait_until(
            lambda n=seed + 2: log().count("loaded version") == n or "cannot load" in log(), "it"
        )
        if "cannot load" in log():
            break
    assert "limit of 500 MiB" in log()
    assert request(nodes.frontend(), INFER, json_request(images[:16]))[0] == 200
    assert "the model failed" not in log()


def wait_for_loads(server, count: int):
    log = server.log.read_text
    wait_until(lambda: log().count("loaded version") == count or "cannot load" in log(), "loads")
    assert "cannot load" not in log()


def test_a_restarted_server_loads_all_that_it_held_before(nodes, image):
    deploy_weights(nodes, 0, 2 << 20)
    first = server_in_500_mib(nodes, image)
    wait_for_loads(first, 1)
    for seed in range(1, 5):
        deploy_weights(nodes, seed, 1 << 19)
        wait_for_loads(first, seed + 1)
    wait_for_loads(server_in_500_mib(nodes, image), 5)


def order_of_two_loads(server) -> list[str]:
    wait_for_loads(server, 2)
    return re.findall(r"loaded version \d of (\w+)", server.log.read_text())


def test_a_server_that_starts_short_of_memory_loads_in_the_order_of_deployment(nodes, image):
    deploy_weights(nodes, 1, 4 << 18)
    deploy_weights(nodes, 0, 5 << 18)
    assert order_of_two_loads(server_in_500_mib(nodes, image)) == ["m1", "m0"]


def test_a_restarted_server_loads_what_fitted_after_a_rollout(nodes, images, image):
    deploy_weights(nodes, 0, 1 << 10)
    deploy_weights(nodes, 1, 2 << 20)
    wait_for_loads(first := server_in_500_mib(nodes, image), 2)
    steps = [*LIGHT, constant("size", [70 << 18]), node("Expand", ["light", "size"], ["wide"])]
    grown = ending_in(nodes.folder / "m0.onnx", steps + ADDING_ITS_MOST, ["scores"])
    nodes.run("deploy", grown, "--version=2")
    nodes.run("rollout", "start", "2", "--model=m0", "--hold-s=0")
    stop(first)
    wait_for_loads(server_in_500_mib(nodes, image), 2)
    assert_serves(nodes.frontend(), images, "m0", "m1")


def assert_serves(fleet, images, *models):
    for path in (f"/v2/models/{it}/infer" for it in models):
        assert request(fleet, path, json_request(images[:1]))[0] == 200


def test_a_later_model_that_fits_in_no_order_displaces_none(nodes, images, image):
    for seed, columns in enumerate([1 << 18, 1 << 18, 5 << 20]):
        deploy_weights(nodes, seed, columns)
    server_in_500_mib(nodes, image).wait_for_log("cannot load")
    assert_serves(nodes.frontend(), images, "m0", "m1")


def test_nor_is_the_server_ready_before_the_others_are_back(nodes, images, image):
    for seed, columns in enumerate([1 << 18] * 3 + [5 << 20]):
        deploy_weights(nodes, seed, columns)
    server = server_in_500_mib(nodes, image, f"--cidfile={nodes.folder}/id")
    server.wait_for_log("will be loaded again")
    # For longer than a server waits for its last model.
    os.kill(pid := pid_of_container(nodes), signal.SIGSTOP)
    time.sleep(11)
    os.kill(pid, signal.SIGCONT)
    server.ready()
    assert server.log.read_text().count("will be loaded again") == 3
    assert_serves(nodes.frontend(), images, "m0", "m1", "m2")


def rolled_out_before_another_model(nodes, image, columns: int) -> int:
    """Returns how many versions are in memory."""
    for version, size in [(1, 15 << 17), (2, 1 << 19)]:
        deploy_weights(nodes, version, size, "--name=a", f"--version={version}", "--form=logits")
    server = server_in_500_mib(nodes, image, f"--cidfile={nodes.folder}/id")
    metrics = server.ready()["metrics"]
    nodes.run("rollout", "start", "2", "--hold-s=0")
    wait_until(lambda: not metric(metrics, "tailcut_server_loaded", version="1"), "its retirement")
    deploy_weights(nodes, 3, columns, "--name=b")
    log = server.log.read_text
    wait_until(lambda: log().count("loaded version") == 3 or "cannot load" in log(), "the load")
    assert "cannot load" not in log()
    return len(named("loader", pid_of_container(nodes)))


def test_a_later_model_that_has_room_leaves_the_way_back_open(nodes, image):
    assert rolled_out_before_another_model(nodes, image, 1 << 19) == 3
    nodes.run("rollout", "rollback", "--model=a")


def test_one_that_has_none_takes_that_of_the_replaced_version(nodes, image):
    assert rolled_out_before_another_model(nodes, image, 2 << 20) >= 2


def test_a_damaged_copy_makes_room_for_its_successor(nodes, image):
    deploy_weights(nodes, 0, 5 << 19)
    (server := server_in_500_mib(nodes, image, f"--cidfile={nodes.folder}/id")).ready()
    pid = pid_of_container(nodes)
    assert flip(pid, np.float32(2.48287947061529e-01).tobytes(), bit=22, library="libonnxruntime")
    log = server.log.read_text
    wait_until(lambda: "serves again" in log() or "exiting" in log(), "a reload")
    assert "exiting" not in log()


def large_model_beside_later_ones(nodes, image, *flags):
    """A server that has no room for another load of its first model, and that one's loader."""
    deploy_weights(nodes, 0, 5 << 19, *flags)
    (server := server_in_500_mib(nodes, image, f"--cidfile={nodes.folder}/id")).ready()
    [loader] = named("loader", pid_of_container(nodes))
    for seed in 1, 2:
        deploy_weights(nodes, seed, 1 << 20)
        wait_for_loads(server, seed + 1)
    return server, loader


def test_a_model_whose_loader_is_killed_comes_back_though_it_fits_only_first(nodes, images, image):
    server, loader = large_model_beside_later_ones(nodes, image)
    os.kill(loader, signal.SIGKILL)
    server.wait_for_log("cannot be loaded again")
    ask = partial(request, nodes.frontend(), body=json_request(images[:1]))
    paths = [f"/v2/models/m{it}/infer" for it in range(3)]
    wait_until(lambda: all(ask(it)[0] == 200 for it in paths), "all three")


def test_new_known_answers_need_no_room_for_a_second_copy(nodes, images, image):
    server, loader = large_model_beside_later_ones(nodes, image, "--no-known-answers")
    loads = server.log.read_text().count("loaded version")
    nodes.run("record-answers", "m0")
    wait_for_loads(server, loads + 1)
    assert_serves(nodes.frontend(), images, "m0", "m1", "m2")
    assert loader in named("loader", pid_of_container(nodes))
    wait_until(lambda: "known answers" not in nodes.run("status").stdout, "no warning")
