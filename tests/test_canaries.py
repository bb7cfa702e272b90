"""A canary is rolled back for its own misses, and never for its clients'."""

import os
import select
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from itertools import chain, cycle

import numpy as np
import onnx
import pytest

from clients import INFER, connect, json_request, request
from fleets import DEMO_BUNDLE, SECOND, frozen, wait_until
from freezing import hold_up_answers
from open_bugs import final_check
from processes import named, with_descendants
from test_commands import models
from test_gone_clients import post
from test_triton_api import stream
from test_withdrawals import answer
from variants import constant, ending_in, node


def malformed(fleet, images):
    request(fleet, INFER, json_request(images[:1, :, :9]))


def no_photo(fleet, _):
    request(fleet, "/classify", b"no photo")


def hopeless(fleet, images):
    request(fleet, INFER, json_request(images[:1], {"timeout": 1}))


def too_short(fleet, images):
    """Time enough to reach a server, and a third of what the model takes there."""
    request(fleet, INFER, json_request(images[:1], {"timeout": 10_000}))


def impatient(fleet, images):
    with closing(connect(fleet.http)) as connection:
        connection.sendall(post(json_request(images[:1])))
        time.sleep(0.01)


def on_trial(nodes, share, send):
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    nodes.server(*["--inject-median-ms=30"] * (send in [too_short, impatient]), lanes=64).ready()
    fleet = nodes.frontend()
    nodes.run("rollout", "start", "2", f"--canary={share}", "--manual")
    return fleet


@pytest.mark.parametrize("send", [malformed, no_photo, hopeless, too_short, impatient])
def test_bad_requests_do_not_condemn_a_canary_that_has_all_the_traffic(nodes, images, send):
    fleet = on_trial(nodes, 1, send)
    for _ in range(150):
        send(fleet, images)
    nodes.run("rollout", "promote")


@pytest.mark.parametrize("send", [malformed, hopeless, too_short])
def test_a_client_cannot_aim_its_bad_requests_at_the_canary(nodes, images, send):
    fleet = on_trial(nodes, 0.5, send)
    # The first answer of a run shows that the next requests go to the canary too.
    last = "2"
    for _ in range(400):
        last, before = answer(fleet, images[:1]), last
        if (before, last) == ("1", "2"):
            for _ in range(3):
                send(fleet, images)
    assert nodes.run("rollout", "promote", check=False).returncode == 0


@pytest.mark.parametrize(
    "clients, lanes, timeout_ms, pauses", [(1, 16, 20, 0), (8, 2, 100, 0), (8, 2, 100, 40)]
)
def test_a_flood_of_hopeless_requests_does_not_condemn_a_canary(
    nodes, images, clients, lanes, timeout_ms, pauses
):
    """Its one input falls under suspicion, or it leaves the old version no room either."""
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    slow = ["--inject-median-ms=500", "--inject-sigma=0.2"]
    assert all(server.ready() for server in [nodes.server(*slow, lanes=lanes) for _ in range(5)])
    fleet, end = nodes.frontend(policy="auto"), time.monotonic() + 12
    nodes.run("rollout", "start", "2", "--canary=1", "--manual")

    def flood(image):
        while time.monotonic() < end:
            request(fleet, INFER, json_request(image[None], {"timeout": 1000 * timeout_ms}))

    with ThreadPoolExecutor(clients) as pool:
        floods = pool.map(flood, images[:clients])
        # A frontend learns nothing from the time that a job took if it was paused meanwhile.
        for _ in range(pauses):
            with frozen(*fleet.pids("frontends")):
                time.sleep(0.02)
            time.sleep(0.25)
        list(floods)
    nodes.run("rollout", "promote")


def slow_model(path):
    """The demo's answers, after a few tenths of a second of sums that come to nothing."""
    steps = [constant("copies", [1, 100_000]), node("Tile", ["raw", "copies"], ["0"])]
    steps += [node("Sin", [str(it)], [str(it + 1)]) for it in range(200)]
    steps += [constant("across", [1]), node("ReduceMax", ["200", "across"], ["most"])]
    steps += [constant("zero", np.float32(0))]
    steps += [node("Mul", ["most", "zero"], ["none"]), node("Add", ["raw", "none"], ["scores"])]
    return ending_in(path, steps, ["scores"])


def deploy_a_quick_and_a_slow_version(nodes, folder, is_alike):
    """A bundle's input differs from a bare model's."""
    model = folder / "fashion.onnx"
    if is_alike:
        nodes.run(
            "deploy",
            ending_in(model, [node("Identity", ["raw"], ["scores"])], ["scores"]),
            "--version=1",
            "--form=logits",
        )
    else:
        nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("deploy", slow_model(model), "--version=2", "--form=logits")


def start_the_slow_canary(nodes, share):
    nodes.run("rollout", "start", "2", f"--canary={share}", "--manual", "--new-tensors")


@pytest.mark.parametrize("is_alike", [False, True])
@pytest.mark.parametrize("hangs_up", [False, True])
@pytest.mark.parametrize("share", [0.5, 1])
def test_a_canary_that_is_too_slow_for_its_clients_rolls_back(
    nodes, images, tmp_path, share, hangs_up, is_alike
):
    deploy_a_quick_and_a_slow_version(nodes, tmp_path, is_alike)
    nodes.server().ready()
    fleet = nodes.frontend()
    start_the_slow_canary(nodes, share)

    def is_rolled_back():
        for _ in range(4):
            if hangs_up:
                with closing(connect(fleet.http)) as connection:
                    connection.sendall(post(json_request(images[:1])))
                    select.select([connection], [], [], 0.05)
            else:
                request(fleet, INFER, json_request(images[:1], {"timeout": 50_000}))
        return not models(nodes)[0]["rollout"]

    wait_until(is_rolled_back, "the rollback")
    assert "rolled back 2 -> 1" in nodes.run("status").stdout


def test_a_load_on_a_busy_core_does_not_stay_at_the_lowest_priority(nodes, tmp_path):
    """There each of its seven probes would run until its 5 s were up."""
    deploy_a_quick_and_a_slow_version(nodes, tmp_path, is_alike=True)
    (server := nodes.server(lanes=1)).ready()
    watch_a_load_on_a_busy_core(nodes, server)


def test_the_draws_of_a_random_model_for_a_backend_do_not_stay_at_the_lowest_priority(
    nodes, tmp_path
):
    """Its probes are over within the 20 s, and then each is run 32 times more."""
    for version, sines in [(1, 1), (2, 6)]:
        steps = [constant("copies", [1, 100_000 if version == 2 else 1])]
        steps += [node("Tile", ["raw", "copies"], ["0"]), constant("across", [1])]
        steps += [node("Sin", [str(it)], [str(it + 1)]) for it in range(sines)]
        steps += [node("ReduceMax", [str(sines), "across"], ["most"])]
        steps += [node("RandomNormalLike", ["raw"], ["noise"])]
        steps += [node("Sum", ["raw", "most", "noise"], ["scores"])]
        model = ending_in(tmp_path / "fashion.onnx", steps, ["scores"])
        nodes.run("deploy", model, f"--version={version}", "--form=logits")
    (server := nodes.server("--backend=http://127.0.0.1:1", lanes=1)).ready()
    watch_a_load_on_a_busy_core(nodes, server)


def watch_a_load_on_a_busy_core(nodes, server):
    pid, core = server.process.pid, str(min(os.sched_getaffinity(0)))
    nodes.run("-apc", core, str(pid), program="taskset")
    nodes.start("-c", core, "sh", "-c", "while :; do :; done", program="taskset")
    old = set(named("loader", pid))
    start, lowered_at = nodes.start("rollout", "start", "2", "--manual").process, {}
    while start.poll() is None:
        for loader in set(named("loader", pid)) - old:
            with suppress(OSError):
                tasks = [os.listdir(f"/proc/{it}/task") for it in with_descendants(loader)]
                if os.SCHED_IDLE in [os.sched_getscheduler(int(it)) for it in chain(*tasks)]:
                    assert time.monotonic() - lowered_at.setdefault(loader, time.monotonic()) < 30
        time.sleep(0.2)
    assert start.returncode == 0


def with_a_larger_input(folder):
    """The demo's model, on the brightest of three channels."""
    model = onnx.load(DEMO_BUNDLE / "model.onnx")
    for step in model.graph.node:
        step.input[:] = ["channel" if it == "image" else it for it in step.input]
    model.graph.input[0].type.tensor_type.shape.dim[1].dim_value = 3
    model.graph.node.insert(0, node("ReduceMax", ["image", "channels"], ["channel"]))
    model.graph.node.insert(0, constant("channels", [1]))
    onnx.save(model, folder / "fashion.onnx")
    return folder / "fashion.onnx"


def renamed(folder):
    model = onnx.load(DEMO_BUNDLE / "model.onnx")
    old_name, model.graph.input[0].name = model.graph.input[0].name, "renamed"
    model.graph.node.insert(0, node("Identity", ["renamed"], [old_name]))
    onnx.save(model, folder / "fashion.onnx")
    return folder / "fashion.onnx"


def test_hopeless_requests_do_not_condemn_a_canary_with_another_input(nodes, images, tmp_path):
    nodes.run("deploy", renamed(tmp_path), "--version=0", "--form=logits")
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server("--inject-median-ms=30", lanes=64).ready()
    fleet = nodes.frontend()
    nodes.run("rollout", "start", "1", "--canary=1", "--manual", "--new-tensors")
    for _ in range(150):
        too_short(fleet, images)
    assert nodes.run("rollout", "promote", check=False).returncode == 0


def send_many(fleet, images, **parameters):
    bodies = [json_request(image[None], parameters) for image in images]
    with ThreadPoolExecutor(12) as pool:
        list(pool.map(lambda body: request(fleet, INFER, body), bodies))


def timed_on_a_quick_server(nodes, images):
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    (quick := nodes.server("--inject-median-ms=200", lanes=64)).ready()
    fleet = nodes.frontend()
    send_many(fleet, images[:200])
    return quick.process, fleet


def slow_down(nodes, quick, *delay):
    quick.terminate()
    quick.wait()
    nodes.server(*delay, lanes=64).ready()


def test_a_sound_canary_stays_though_all_servers_slow_down(nodes, images):
    """The old version is as slow when the canary has nothing to do."""
    quick, fleet = timed_on_a_quick_server(nodes, images)
    nodes.run("rollout", "start", "2", "--canary=1", "--manual")
    send_many(fleet, images[:48])
    slow_down(nodes, quick, "--inject-median-ms=3000", "--inject-sigma=0")
    wait_until(lambda: answer(fleet, images[:1]) == "2", "the slower server")
    send_many(fleet, images[:240], timeout=1_500_000)
    promotion = nodes.run("rollout", "promote", check=False)
    final_check("rolled back" not in nodes.run("status").stdout, promotion.stderr)


@pytest.mark.parametrize("median_ms, sigma, timeout_ms", [(400, 0.2, 340), (1000, 0.1, 920)])
def test_a_timeout_that_both_versions_seldom_meet_does_not_condemn_the_canary(
    nodes, images, median_ms, sigma, timeout_ms
):
    """The old version's best time would do, but it has since run on a slower server, as both do."""
    quick, fleet = timed_on_a_quick_server(nodes, images)
    slow_down(nodes, quick, f"--inject-median-ms={median_ms}", f"--inject-sigma={sigma}")
    wait_until(lambda: answer(fleet, images[:1]) == "1", "the slower server")
    send_many(fleet, images[200:300])
    for version in "21" * 2:
        nodes.run("rollout", "start", version, "--canary=1", "--manual")
        send_many(fleet, images[:400], timeout=1000 * timeout_ms)
        assert_was_not_suspected(nodes)
        nodes.run("rollout", "promote")


def assert_was_not_suspected(nodes):
    """A canary may be spared by chance, with nearly enough evidence to condemn it."""
    pauses = models(nodes)[0]["rollout"].get("pauses", {})
    assert (pauses.get("suspicion") or {}).get("evidence", 0) < 2, pauses


def test_a_canary_stays_though_the_old_version_was_timed_only_on_a_quicker_server(nodes, images):
    quick, fleet = timed_on_a_quick_server(nodes, images)
    slow_down(nodes, quick, "--inject-median-ms=500", "--inject-sigma=0.5")
    for version in "21" * 2:
        nodes.run("rollout", "start", version, "--canary=1", "--manual")
        send_many(fleet, images[:400], timeout=340_000)
        assert_was_not_suspected(nodes)
        promotion = nodes.run("rollout", "promote", check=False)
        assert promotion.returncode == 0, promotion.stderr


@pytest.mark.parametrize("share", [0.5, 1])
def test_a_canary_that_fills_the_servers_goes_though_the_old_version_has_little_time_to_spare(
    nodes, images, tmp_path, share
):
    deploy_a_quick_and_a_slow_version(nodes, tmp_path, is_alike=True)
    nodes.server("--inject-median-ms=100", lanes=1).ready()
    fleet, rows = nodes.frontend(), cycle(images)
    for row in range(70):
        answer(fleet, images[row : row + 1])
    start_the_slow_canary(nodes, share)

    def is_rolled_back():
        for _ in range(10):
            request(fleet, INFER, json_request(next(rows)[None], {"timeout": 190_000}))
        return not models(nodes)[0]["rollout"]

    wait_until(is_rolled_back, "the rollback")
    assert "rolled back 2 -> 1" in nodes.run("status").stdout


def test_a_slow_canary_goes_though_requests_that_name_it_fill_the_servers(nodes, images, tmp_path):
    deploy_a_quick_and_a_slow_version(nodes, tmp_path, is_alike=True)
    nodes.server("--inject-median-ms=100", lanes=1).ready()
    fleet, has_ended = nodes.frontend(), threading.Event()
    for row in range(70):
        answer(fleet, images[row : row + 1])
    start_the_slow_canary(nodes, 1)

    def fill(image):
        while not has_ended.is_set():
            request(fleet, "/v2/models/fashion/versions/2/infer", json_request(image[None]))

    with ThreadPoolExecutor() as pool:
        pool.map(fill, images[:3])
        time.sleep(1)
        for image in images[:40]:
            request(fleet, INFER, json_request(image[None], {"timeout": 190_000}))
        has_ended.set()
    nodes.run("rollout", "promote", check=False)
    assert "rolled back 2 -> 1" in nodes.run("status").stdout


@contextmanager
def filled_by_a_sound_canary(nodes, images, runs: int, old_input="image", new=(SECOND,)):
    old = [DEMO_BUNDLE] if old_input == "image" else [renamed(nodes.folder), "--form=logits"]
    for model in [old, new]:
        nodes.run("deploy", *model)
    (server := nodes.server("--inject-median-ms=300", lanes=1)).ready()
    fleet, has_ended, codes = nodes.frontend(), threading.Event(), []
    for image in images[:20]:
        request(fleet, INFER, json_request(image[None, :1], name=old_input))
    differs = old_input != "image" or SECOND not in new
    nodes.run("rollout", "start", "2", "--canary=1", "--manual", *["--new-tensors"] * differs)

    def fill(image):
        body = json_request(image[None])
        while not has_ended.is_set():
            codes.append(request(fleet, "/v2/models/fashion/versions/2/infer", body)[0])

    with ThreadPoolExecutor() as pool:
        pool.map(fill, images[:4])
        try:
            wait_until(lambda: codes.count(200) >= runs, "the canary's runs")
            yield server, fleet
        finally:
            has_ended.set()


def ask_with_no_time_to_queue(fleet, images):
    for image in images[:40]:
        request(fleet, INFER, json_request(image[None], {"timeout": 570_000}))


def test_a_sound_canary_stays_though_its_clients_fill_the_servers(nodes, images):
    with filled_by_a_sound_canary(nodes, images, runs=64) as (_, fleet):
        ask_with_no_time_to_queue(fleet, images)
    nodes.run("rollout", "promote")


def test_a_sound_canary_with_another_input_stays_though_its_clients_fill_the_servers(nodes, images):
    with filled_by_a_sound_canary(nodes, images, runs=64, old_input="renamed") as (_, fleet):
        ask_with_no_time_to_queue(fleet, images)
    nodes.run("rollout", "promote")


def test_a_sound_canary_with_a_larger_input_stays_though_its_clients_fill_the_servers(
    nodes, images
):
    new = [with_a_larger_input(nodes.folder), "--version=2", "--form=logits"]
    coloured = images.repeat(3, axis=1)
    with filled_by_a_sound_canary(nodes, coloured, runs=64, new=new) as (_, fleet):
        ask_with_no_time_to_queue(fleet, coloured)
    promotion = nodes.run("rollout", "promote", check=False)
    final_check("rolled back" not in nodes.run("status").stdout, promotion.stderr)


def test_a_sound_canary_stays_though_the_machine_freezes_in_its_first_runs(nodes, images):
    with filled_by_a_sound_canary(nodes, images, runs=3) as (server, fleet):
        for _ in range(4):
            with frozen(server.process.pid, *fleet.pids("frontends")):
                time.sleep(1)
            time.sleep(0.5)
            ask_with_no_time_to_queue(fleet, images)
    promotion = nodes.run("rollout", "promote", check=False)
    assert promotion.returncode == 0, promotion.stderr


def test_an_answer_that_is_refused_as_it_leaves_does_not_speak_for_the_canary(nodes, images):
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    (first := nodes.server()).ready()
    fleet = nodes.frontend()
    nodes.run("rollout", "start", "2", "--canary=1", "--manual")
    with stream(fleet) as (send, receive):
        hold_up_answers(nodes, first, fleet, send, images)
        answers = sum(receive()[1] is None for _ in range(5))

    def counted_as_answered():
        trial = models(nodes)[0]["trial"]
        return None if trial["open"] else trial["new"]["all"] - trial["new"]["missed"]

    wait_until(counted_as_answered, "the counts")
    assert counted_as_answered() == answers
