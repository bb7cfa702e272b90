"""A server that passes its known answers and is wrong on other inputs, as its clients see it."""

import json
import re
import threading
from collections import Counter
from http.client import HTTPException

import numpy as np
import pytest
from onnx import TensorProto, helper

import processors
from clients import INFER, json_request, request
from etcd import Etcd
from fleets import DEMO_BUNDLE, SECOND, frozen, wait_until
from handmade import export
from open_bugs import final_check
from relays import OTHER_OUTPUTS, RECHECK, RUN, Meddler, Misreader, WrongOnLabels, from_its_tag
from test_known_answers import MISSES, on, scores, server_on
from variants import constant, ending_in, node
from wrong_servers import (
    ask,
    ask_until,
    ask_until_it_serves,
    checks,
    expected,
    fences,
    frontend_metric,
    kill,
    load,
    runs,
    start,
    start_sound,
    status,
    stop,
    wait_for_links,
)

RIGHT = {"right"}


@pytest.fixture
def deployed(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    return nodes


def wrong_on_some() -> Meddler:
    return WrongOnLabels(0, 1, 2, 3, 4)


def has_logged(nodes, text: str) -> bool:
    return any(text in log.read_text() for log in nodes.folder.glob("*.log"))


def test_a_fence_outlives_every_process_name_and_address_until_it_is_lifted(nodes, deployed):
    wrong, sound = start(nodes, "bad", wrong_on_some()), start_sound(nodes, 4)
    first = nodes.frontend()
    assert set(ask_until(lambda: fences(nodes), "a fence", first)) == {"right", "wrong"}
    assert "machine bad is fenced" in (said := nodes.run("status").stdout)
    assert "`tailcut unfence bad`" in said
    # An input is 784 bytes.
    assert sum(it.stat().st_size for it in (nodes.folder / "store/suspects").iterdir()) < 784

    kill(first)
    stop(wrong, *sound)
    start(nodes, "bad", wrong_on_some(), "--name=reborn")
    start_sound(nodes, 2)
    frontends = [nodes.frontend(), nodes.frontend(policy="auto")]
    with load(*frontends) as seen:
        # Newcomers elsewhere do not wait, and those on that machine never get a query.
        newcomers = [start(nodes, "bad", wrong_on_some()) for _ in range(3)]
        seen += ask_until_it_serves(start(nodes, "new"), *frontends)
        nodes.run("deploy", SECOND)
        nodes.run("rollout", "start", "2", "--hold-s=0")
    assert set(seen) == RIGHT and [runs(it) for it in newcomers] == [0, 0, 0]
    assert frontend_metric(frontends[0], "tailcut_fenced_servers", state="fenced") == 4

    refused = nodes.run("unfence", "new", check=False)
    assert refused.returncode and "`tailcut status` lists the fences" in refused.stderr
    assert fences(nodes) == {"bad": "fenced"}


@pytest.mark.parametrize("others", [2, 4])
def test_a_mended_server_serves_once_its_fence_is_lifted_even_alone(nodes, deployed, others):
    wrong, sound = start(nodes, "bad", meddler := Meddler(by=99)), start_sound(nodes, others)
    first = nodes.frontend()
    ask_until(lambda: fences(nodes), "a fence", first)
    kill(first)
    stop(*sound)
    meddler.by, frontend = 0, nodes.frontend(deadline_ms=1000)
    assert set(ask(frontend)) == {"unavailable"}

    nodes.run("unfence", "bad")
    assert "wrong" not in ask_until_it_serves(wrong, frontend) and not fences(nodes)

    start_sound(nodes, others)
    meddler.by = 99
    ask_until(lambda: has_logged(nodes, "contradict") and is_out(nodes), "a second time", frontend)
    assert "wrong" not in ask(frontend, times=10)


def is_out(nodes) -> bool:
    model = status(nodes)["models"][0]
    return model["loaded_on"]["1"] < model["servers"]


def test_a_server_that_a_fresh_load_mends_needs_no_operator_and_no_accuser(nodes, deployed):
    class MendedByALoad(Meddler):
        def to_server(self, frame):
            if frame[0] == RECHECK:
                self.by = 0
                kill(first)
            return frame

    wrong, _ = start(nodes, "bad", meddler := MendedByALoad(by=99)), start_sound(nodes, 4)
    first, second = nodes.frontend(), nodes.frontend()
    with pytest.raises((OSError, HTTPException)):
        ask_until(lambda: False, "a recheck", first)
    assert meddler.by == 0
    assert set(ask_until_it_serves(wrong, second)) == RIGHT and not fences(nodes)


def test_a_fresh_load_mends_a_server_though_the_disputed_input_has_over_4_mb(nodes, deployed):
    class MendedByALoad(Meddler):
        checks = 0

        def to_server(self, frame):
            self.checks += self.by == 0 and frame[0] != RECHECK and len(frame) > 4_200_000
            if frame[0] == RECHECK and len(frame) > 4_200_000:
                self.by = 0
            return frame

        def to_frontend(self, frame):
            is_wrong = self.by and from_its_tag(frame.ljust(64, b"\0")).startswith(
                bytes([OTHER_OUTPUTS])
            )
            return frame[:-4] + np.float32(self.by).tobytes() if is_wrong else frame

    shape, port = [1, 3, 600, 600], helper.make_tensor_value_info
    pool = helper.make_node("MaxPool", ["image"], ["few"], kernel_shape=[1, 1], strides=[300, 300])
    steps = [pool, helper.make_node("Flatten", ["few"], ["scores"])]
    ports = [port("image", TensorProto.FLOAT, shape)], [port("scores", TensorProto.FLOAT, [1, 12])]
    model = nodes.folder / "large.onnx"
    model.write_bytes(export(helper.make_graph(steps, "large", *ports), {}))
    nodes.run("deploy", model, "--mean=0,0,0", "--std=255,255,255", "--resize=crop")
    wrong, sound = start(nodes, "bad", meddler := MendedByALoad(by=99)), start_sound(nodes, 2)

    # These floats are no pixels, so they cannot be packed into bytes.
    frontend, floats = nodes.frontend(), np.random.default_rng(0).random(shape, np.float32).data
    tensor = {"name": "image", "datatype": "FP32", "shape": shape}
    head = json.dumps({"inputs": [tensor | {"parameters": {"binary_data_size": floats.nbytes}}]})
    body, headers = head.encode() + floats, {"Inference-Header-Content-Length": len(head)}

    def is_right() -> bool:
        _, answer = request(frontend, "/v2/models/large/infer", body, headers)
        return max(answer["outputs"][0]["data"]) < 1

    def is_rechecked() -> bool:
        is_right()
        return meddler.by == 0

    wait_until(is_rechecked, "a recheck")

    def is_back() -> bool:
        assert is_right()
        return meddler.checks >= 100

    def is_trusted() -> bool:
        status, answer = request(frontend, "/v2/models/large/infer", body, headers)
        assert max(answer["outputs"][0]["data"]) < 1 if status == 200 else status == 503
        return status == 200

    wait_until(is_back, "the frontend's hundred checks of it")
    # The meddler makes it slower than the others, which an idle frontend would go on preferring.
    stop(*sound)
    wait_until(is_trusted, "the server to get queries")
    before = runs(wrong)
    assert all(is_right() for _ in range(20))
    assert runs(wrong) >= before + 20 and not fences(nodes)


def test_no_majority_that_is_wrong_alike_lets_a_server_back(nodes, deployed):
    wrong = [start(nodes, machine, Meddler(by=99)) for machine in ["bad-1", "bad-2"]]
    sound, frontend = start_sound(nodes, 3), nodes.frontend(policy="resend")
    ask_until(lambda: len(fences(nodes)) == 2, "both to be found", frontend)
    assert sorted(fences(nodes)) == ["bad-1", "bad-2"]
    assert sorted(fences(nodes).values()) == ["fenced", "suspended"]
    before = [runs(it) for it in wrong]

    stop(*sound)
    hasty = nodes.frontend(deadline_ms=300)
    assert set(ask(hasty, times=3)) == {"unavailable"}
    alike = [start(nodes, machine, Meddler(by=99)) for machine in ["bad-3", "bad-4"]]
    ask_until_it_serves(alike[1], frontend)
    ask(frontend, times=30)
    stop(*alike)

    sound = start_sound(nodes, 5)
    wait_for_links(frontend, 7)
    with load(frontend) as seen:
        sound[0].process.kill()
        for server in sound[1:4]:
            with frozen(server.process.pid):
                seen += ask(frontend, times=3)
    assert "wrong" not in seen
    assert [runs(it) for it in wrong] == before
    assert set(seen) == RIGHT, "some were refused"


def test_a_recheck_needs_no_other_server_and_gets_no_input_quarantined(nodes, deployed):
    class Slow(Meddler):
        def to_server(self, frame):
            if frame[0] == RECHECK:
                has_begun.set()
                may_go_on.wait()
            return frame

    has_begun, may_go_on = threading.Event(), threading.Event()
    start(nodes, "bad", Slow(by=99))
    sound, frontends = start_sound(nodes, 4), [nodes.frontend() for _ in range(3)]
    ask_until(has_begun.is_set, "a recheck", *frontends)
    sound[0].process.kill()
    with frozen(*(it.process.pid for it in sound[1:])):
        may_go_on.set()
        wait_until(lambda: (nodes.folder / "store/suspects/fences").exists(), "a fence")
    for it in frontends:
        wait_until(lambda it=it: frontend_metric(it, "tailcut_fenced_servers"), "word of it")
    assert set(ask(*frontends, times=10)) == RIGHT and list(fences(nodes)) == ["bad"]


def test_a_fleet_too_small_for_a_fence_keeps_it_from_that_version_through_any_restart(
    nodes, deployed
):
    wrong, sound = start(nodes, "bad", Meddler(by=99)), start_sound(nodes, 2)
    frontend = nodes.frontend()
    ask_until(lambda: fences(nodes) == {"bad": "suspended"}, "a suspension", frontend)
    for _ in range(2):
        with load(frontend) as seen:
            stop(wrong)
            wrong = start(nodes, "bad", Meddler(by=99))
            wait_until(lambda: is_out(nodes), "the new server to be told")
        kill(frontend)
        frontend = nodes.frontend()
        assert set(seen + ask(frontend, times=5)) == RIGHT

    kill(frontend)
    stop(wrong, *sound)
    for lease in nodes.folder.glob("store/suspects/frontend-*"):
        lease.unlink()
    wrong, _ = start(nodes, "bad", Meddler(by=99)), start_sound(nodes, 2)
    with load(frontend := nodes.frontend()) as seen:
        seen += ask(frontend, times=5)
    assert set(seen) == RIGHT and runs(wrong) == 0 and fences(nodes) == {"bad": "suspended"}


def test_servers_that_contradict_each_other_at_once_all_stay_out(nodes, images):
    class Waiting(Meddler):
        """Differs on one image, and stays in service until each has been contradicted."""

        def __init__(self, scores):
            super().__init__(by=99)
            self.scores = scores

        def to_frontend(self, frame):
            is_odd = np.allclose(
                np.frombuffer(frame[-40:].rjust(40), "<f4"), self.scores, atol=1e-3
            )
            return super().to_frontend(frame) if is_odd else frame

        def to_server(self, frame):
            if frame[0] == RECHECK:
                told.add(self)
                may_go_on.wait()
            return frame

    etcd, told, may_go_on = nodes.enter_context(Etcd(nodes.folder)), set(), threading.Event()
    nodes.environment["TAILCUT_STORE"] = etcd.address
    nodes.run("deploy", DEMO_BUNDLE, f"--bundle-store={nodes.folder / 'bundles'}")
    servers = [start(nodes, f"m{it}", Waiting(expected("1")[it])) for it in range(3)]
    frontends = [nodes.frontend(deadline_ms=5000) for _ in range(3)]

    def is_contradicted(index: int) -> bool:
        for _ in range(100):
            assert request(frontends[index], INFER, json_request(images[[index]]))[0] == 200
        return len(told) > index

    with frozen(etcd.process.pid):
        for index in range(3):
            wait_until(lambda it=index: is_contradicted(it), "a recheck")
        may_go_on.set()
        for server in servers:
            server.wait_for_log("lift the fence")

    wait_until(lambda: list(fences(nodes).values()) == ["suspended"] * 3, "three suspensions")
    for index, frontend in enumerate(frontends):
        assert request(frontend, INFER, json_request(images[[index]]))[0] == 503


def test_a_fleet_on_one_machine_loses_only_the_wrong_server(nodes, deployed):
    wrong = start(nodes, "laptop", Meddler(by=99), "--name=odd")
    sound, frontend = [start(nodes, "laptop") for _ in range(4)], nodes.frontend()
    ask_until(lambda: fences(nodes) == {"odd": "fenced"}, "a fence", frontend)
    kill(frontend)
    stop(wrong)
    start(nodes, "laptop", Meddler(by=99), "--name=odd")
    frontend = nodes.frontend()
    assert all(set(ask_until_it_serves(server, frontend)) == RIGHT for server in sound)


def test_a_fleet_on_one_machine_loses_only_the_wrong_server_though_it_is_renamed(nodes, deployed):
    wrong = start(nodes, "node", Meddler(by=99), "--name=pod-a")
    for _ in range(4):
        start(nodes, "node")
    frontend = nodes.frontend()
    ask_until(lambda: fences(nodes), "a fence", frontend)
    stop(wrong)
    wait_for_links(frontend, 4)
    heir = start(nodes, "node", Meddler(by=99), "--name=pod-c")
    wait_for_links(frontend, 5)
    assert set(ask(frontend, times=10)) == RIGHT and runs(heir) == 0
    assert set(ask_until_it_serves(start(nodes, "node", None, "--name=pod-b"), frontend)) == RIGHT


@pytest.mark.parametrize("fault", [Misreader, lambda: Meddler(by=99)], ids=["seen", "unseen"])
def test_every_frontend_keeps_it_out_while_the_store_is_down(nodes, images, fault):
    etcd = nodes.enter_context(Etcd(nodes.folder))
    nodes.environment["TAILCUT_STORE"] = etcd.address
    nodes.run("deploy", DEMO_BUNDLE, f"--bundle-store={nodes.folder / 'bundles'}")
    wrong, _ = start(nodes, "bad", fault()), start_sound(nodes, 4)
    first, second = nodes.frontend(), nodes.frontend()
    wait_for_links(second, 5)
    # These are too few for a spot check.
    scores = request(second, INFER, json_request(images[:25]))[1]["outputs"][0]["data"]
    assert not np.allclose(scores, expected("1")[:25].ravel(), atol=1e-4)
    with frozen(etcd.process.pid):
        has_failed = re.compile("has failed its recheck|lift the fence").search
        ask_until(lambda: has_failed(wrong.log.read_text()), "a failed recheck", first)
        kill(first)
        assert set(ask(second, times=5)) == RIGHT
    wait_until(lambda: fences(nodes) == {"bad": "fenced"}, "the other frontend to write the fence")


def test_a_wrong_server_is_found_though_it_is_alone_in_its_class(nodes, deployed):
    start(nodes, "rare", Meddler(by=0.5), "--inference-threads=2")
    sound, frontend = start_sound(nodes, 4), nodes.frontend()
    ask_until(lambda: fences(nodes) == {"rare": "fenced"}, "a fence", frontend)
    assert all(set(ask_until_it_serves(server, frontend)) == RIGHT for server in sound)


def test_a_slightly_wrong_server_is_found_though_it_is_alone_in_its_class(nodes, deployed):
    start(nodes, "rare", Meddler(by=0.001), "--inference-threads=2")
    start_sound(nodes, 1)
    wait_for_links(frontend := nodes.frontend(), 2)
    ask_until(
        lambda: checks(frontend, "agreed") > 20 or checks(frontend, "differed"), "checks", frontend
    )
    assert checks(frontend, "differed") > 0


def test_two_servers_that_are_wrong_alike_in_a_class_of_their_own_are_found(nodes, deployed):
    for machine in ["rare", "twin"]:
        start(nodes, machine, Meddler(by=0.5), "--inference-threads=2")
    sound, frontend = start_sound(nodes, 4), nodes.frontend()
    ask_until(lambda: set(fences(nodes)) == {"rare", "twin"}, "two fences", frontend)
    assert all(set(ask_until_it_serves(server, frontend)) == RIGHT for server in sound)


def test_a_slightly_wrong_server_is_found_though_its_model_has_a_step(nodes, images):
    steps = [node("Floor", ["raw"], ["whole"]), node("Max", ["raw", "whole"], ["scores"])]
    nodes.run("deploy", ending_in(nodes.folder / "fashion.onnx", steps, ["scores"]))
    start(nodes, "rare", Meddler(by=0.001), "--inference-threads=2")
    start_sound(nodes, 1)
    wait_for_links(frontend := nodes.frontend(), 2)

    def has_checked() -> bool:
        scores(frontend, images[:100])
        return checks(frontend, "agreed") > 20 or checks(frontend, "differed")

    wait_until(has_checked, "checks")
    final_check(checks(frontend, "differed") > 0, checks(frontend, "agreed"))


def test_a_fleet_that_moves_to_other_processors_loses_no_server(nodes):
    """Each kind reads its class from its processor, and would run other kernels."""
    nodes.run("deploy", DEMO_BUNDLE, "--compute-as=sse")

    def start_of(kind: int):
        processor = on(nodes, [processors.AVX2, processors.SSE][kind - 1]) if kind else {}
        return start(nodes, f"m{nodes.count}", None, **processor)

    servers, lasting = [start_of(0) for _ in range(5)], nodes.frontend()
    for kind in [1, 2, 1, 1, 2, 2, 2]:
        servers.append(start_of(kind))
        stop(servers.pop(0))
        passing = nodes.frontend()
        seen = ask(lasting, passing, times=25)
        assert set(seen + ask_until_it_serves(servers[-1], passing)) == RIGHT
        assert checks(passing, "differed") == 0
        kill(passing)
        assert not fences(nodes) and not has_logged(nodes, "out of service")
    assert all(ask_until_it_serves(server, lasting) for server in servers)
    assert checks(lasting, "agreed") > 0 == checks(lasting, "differed")


def test_a_model_that_magnifies_rounding_has_one_answer_and_costs_no_server(nodes, images):
    steps = [constant("gain", np.float32(1e5)), node("Mul", ["raw", "gain"], ["angle"])]
    steps += [node("Sin", ["angle"], ["scores"])]
    model = ending_in(nodes.folder / "fashion.onnx", steps, ["scores"])
    assert not nodes.start("deploy", model, **on(nodes, processors.SSE)).process.wait()
    for kind in [processors.AVX2, processors.SSE, processors.SSE]:
        server_on(nodes, kind).ready()
    wait_for_links(frontend := nodes.frontend(), 3)
    answers = {np.float32(scores(frontend, images[:100])).tobytes() for _ in range(50)}
    assert len(answers) == 1 and checks(frontend, "agreed") > 0 == checks(frontend, "differed")
    assert not has_logged(nodes, "out of service")


def test_a_majority_that_computes_wrongly_alike_answers_nothing(nodes, deployed):
    wrong = [server_on(nodes, processors.ROUNDING_UP) for _ in range(3)]
    for server in wrong:
        server.wait_for_log(MISSES)
    assert set(ask(nodes.frontend(deadline_ms=300))) == {"unavailable"}
    sound, frontend = start(nodes, "sound"), nodes.frontend()
    seen = ask(frontend, times=30)
    assert set(seen) == RIGHT and runs(sound) >= seen.total() and not fences(nodes)


def test_a_difference_within_the_tolerance_costs_no_server(nodes, deployed):
    odd = start(nodes, "odd", Meddler(by=0.01), "--tolerance=0.05")
    for machine in ["one", "two"]:
        start(nodes, machine, None, "--tolerance=0.05")
    frontend = nodes.frontend()
    ask_until(lambda: checks(frontend, "agreed") >= 30, "checks", frontend)
    ask_until_it_serves(odd, frontend)
    assert not fences(nodes) and not has_logged(nodes, "out of service")


def test_the_input_of_a_fence_is_never_run_again_so_it_can_harm_no_server(nodes, deployed):
    class Counting(Meddler):
        def to_server(self, frame):
            tags.append(frame[0])
            return frame

    tags = []
    wrong = start(nodes, "bad", Counting(by=99))
    sound = [start(nodes, f"m{index}", Counting(by=0)) for index in range(4)]
    first = nodes.frontend()
    ask_until(lambda: fences(nodes), "a fence", first)
    tags.clear()

    stop(wrong)
    sound[0].process.kill()
    for machine in ["bad", "new-1", "new-2", "new-3"]:
        start(nodes, machine, Counting(by=0))
    for it in [first, *(nodes.frontend() for _ in range(3))]:
        wait_until(lambda it=it: frontend_metric(it, "tailcut_servers") >= 7, "its links")
    assert RUN not in tags and RECHECK not in tags
    assert set(ask(first)) == RIGHT and RUN in tags


def test_a_fence_that_the_store_has_lost_is_written_again(nodes, deployed):
    start(nodes, "bad", Meddler(by=99))
    _, frontend = start_sound(nodes, 4), nodes.frontend()
    ask_until(lambda: fences(nodes), "a fence", frontend)
    with load(frontend) as seen:
        (nodes.folder / "store/suspects/fences").unlink()
        wait_until(lambda: fences(nodes) == {"bad": "fenced"}, "the fence")
    assert set(seen) == RIGHT


def test_two_that_differ_with_no_third_raise_an_alert(nodes, deployed):
    start(nodes, "bad", Meddler(by=99), "--name=one")
    start(nodes, "sound", None, "--name=two")
    frontend = nodes.frontend()
    warning = "wrong from some of one, two on version 1"
    ask_until(lambda: warning in " ".join(status(nodes)["warnings"]), "an alert", frontend)
    assert frontend_metric(frontend, "tailcut_unsettled_disputes_total") > 0
    assert "wrong" not in ask(frontend, times=10) and not fences(nodes) and not is_out(nodes)

    start(nodes, "rare", None, "--inference-threads=2")
    before = Counter()
    wait_until(lambda: before.update(ask(frontend)) or before["right"], "a link to it")
    assert "wrong" not in before
    assert set(ask_until(lambda: list(fences(nodes)) == ["bad"], "its vote", frontend)) == RIGHT
    assert set(ask(frontend, times=10)) == RIGHT


def test_past_a_fifth_of_the_fleet_a_wrong_server_raises_an_alert_and_stays_out(nodes, deployed):
    for index in range(3):
        start(nodes, f"bad-{index}", WrongOnLabels(*range(index, 10, 3)))
    sound, frontends = start_sound(nodes, 2), [nodes.frontend() for _ in range(2)]
    ask_until(lambda: len(fences(nodes)) == 3, "all three to be found", *frontends)
    assert Counter(fences(nodes).values()) == {"fenced": 1, "suspended": 2}
    assert all(set(ask_until_it_serves(server, *frontends)) == RIGHT for server in sound)
    assert "is suspended" in nodes.run("status").stdout
    suspended = {"name": "tailcut_fenced_servers", "state": "suspended"}
    wait_until(lambda: frontend_metric(frontends[0], **suspended) == 2, "the alert's metric")


def test_past_a_fifth_of_the_fleet_wrong_servers_stay_out_where_bits_may_vary(nodes, deployed):
    for index in range(5):
        meddler = WrongOnLabels(*range(index, 10, 3)) if index < 3 else None
        start(nodes, f"m{index}", meddler, "--inference-threads=2")
    frontends = [nodes.frontend() for _ in range(2)]
    ask_until(lambda: len(fences(nodes)) == 3, "all three to be found", *frontends)
    assert set(ask(*frontends, times=50)) == RIGHT and sorted(fences(nodes)) == ["m0", "m1", "m2"]
