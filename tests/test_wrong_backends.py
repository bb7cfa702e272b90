"""A backend answers queries only while it is known to be right, and a healthy one stays."""

import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count
from socket import SHUT_RDWR

import numpy as np
import pytest

from backends.stand_in import Handler, StandIn, Status
from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE, wait_until
from test_self_checks import A_FEW_CHECKS_S, deploy, is_in, start_behind, status
from variants import UNIT_VECTOR, constant, ending_in, node, run

SECOND = DEMO_BUNDLE.with_name("2")
# More answers than a backend's probation has.
PAST_PROBATION = 1100


def scores_for(fleet, image: np.ndarray) -> np.ndarray | None:
    code, body = request(fleet, INFER, json_request(image[None]))
    return np.array(body["outputs"][0]["data"]) if code == 200 else None


def count_wrong(fleet, bundle, images: np.ndarray) -> int:
    """Sends them one by one. A refusal is not wrong."""
    expected = [run(bundle / "model.onnx", image)["scores"][0] for image in images[:, None]]
    answers = [scores_for(fleet, image) for image in images]
    pairs = zip(answers, expected, strict=True)
    return sum(got is not None and np.abs(got - right).max() > 1e-4 for got, right in pairs)


def pass_probation(fleet, images):
    for _ in range(PAST_PROBATION // 100):
        wait_until(lambda: request(fleet, INFER, json_request(images[:100]))[0] == 200, "answers")


def other_version(nodes, ending: list) -> StandIn:
    (folder := nodes.folder / "other").mkdir()
    ending_in(folder / "model.onnx", ending, ["scores"], SECOND / "model.onnx")
    return StandIn(folder)


class OffOnQueries(StandIn):
    """It is right on the probes."""

    def __init__(self, bundle, images, change):
        super().__init__(bundle)
        self.queries, self.change = {image.tobytes() for image in images}, change

    def scores(self, name, inputs):
        scores = super().scores(name, inputs)
        is_query = name == "model" and inputs["image"].tobytes() in self.queries
        return self.change(scores) if is_query else scores


def test_a_backend_that_restarts_with_old_weights_gets_no_query(nodes, images):
    class Restarting(StandIn):
        probed, is_old, queries_since = threading.Event(), False, 0

        def scores(self, name, inputs):
            self.probed.set()
            self.queries_since += self.is_old and any(is_in(inputs, it) for it in images[:20])
            return super().scores(name, inputs)

    nodes.run("deploy", SECOND)
    [server] = start_behind(nodes, [backend := Restarting(SECOND)])
    old, fleet = nodes.enter_context(StandIn(DEMO_BUNDLE)), nodes.frontend()
    pass_probation(fleet, images)
    backend.probed.clear()
    backend.probed.wait()
    time.sleep(0.1)
    backend.sessions, backend.is_old = old.sessions, True
    for connection in backend.connections:
        with suppress(OSError):
            connection.shutdown(SHUT_RDWR)
    assert count_wrong(fleet, SECOND, images[:20]) == 0 == backend.queries_since
    server.wait_for_log("out of service")


def test_a_backend_that_keeps_no_connection_open_serves(nodes, images):
    class Curt(Handler):
        protocol_version = "HTTP/1.0"

    nodes.run("deploy", DEMO_BUNDLE)
    (backend := StandIn(DEMO_BUNDLE)).RequestHandlerClass = Curt
    start_behind(nodes, [backend])
    assert request(nodes.frontend(), INFER, json_request(images[:40]))[0] == 200


@pytest.mark.parametrize(
    "ending",
    [
        [
            constant("ratio", np.float32(0.2)),
            constant("trains", False),
            node("Dropout", ["raw", "ratio", "trains"], ["scores"]),
        ],
        [
            constant("ratio", np.float32(0)),
            constant("trains", True),
            node("Dropout", ["raw", "ratio", "trains"], ["scores"]),
        ],
    ],
    ids=["not training", "dropping nothing"],
)
def test_an_idle_dropout_hides_no_other_weights(nodes, ending):
    deploy(nodes, ending)
    server = nodes.server(*nodes.enter_context(other_version(nodes, ending)).flags)
    server.wait_for_log("does not answer as version 1 does")


def test_other_weights_that_no_probe_shows_give_no_answer(nodes, images):
    trousers = [
        node("LogSoftmax", ["raw"], ["logs"]),
        constant("which", [1]),
        node("Gather", ["logs", "which"], ["one"], axis=1),
        constant("steep", np.float32(4)),
        node("Mul", ["one", "steep"], ["logit"]),
        node("Sigmoid", ["logit"], ["scores"]),
    ]
    bundle = deploy(nodes, trousers)
    start_behind(nodes, [other_version(nodes, trousers)])
    assert count_wrong(nodes.frontend(), bundle, images[:200]) == 0


def test_a_backend_that_turns_wrong_on_queries_alone_is_withdrawn(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    start_behind(nodes, [backend := OffOnQueries(DEMO_BUNDLE, images, lambda it: it)])
    pass_probation(fleet := nodes.frontend(), images)
    backend.change = np.negative
    wait_until(lambda: request(fleet, INFER, json_request(images[:8]))[0] != 200, "a refusal")
    wait_until(lambda: "its output for a query is off" in status(nodes)[1], "a warning")


def test_a_backend_is_held_to_the_promised_gap(nodes):
    class Nudged(StandIn):
        def scores(self, name, inputs):
            return super().scores(name, inputs) + np.float32(3e-4)

    nodes.run("deploy", DEMO_BUNDLE)
    flags = nodes.enter_context(Nudged(DEMO_BUNDLE)).flags
    nodes.server(*flags).wait_for_log("off by 3.0e-4")
    nodes.server(*flags, "--tolerance=0.001").ready()


@pytest.mark.parametrize("odd, change", [(1, np.negative), (100, lambda it: it + np.float32(3e-4))])
def test_one_odd_input_or_rounding_costs_no_answer_and_no_server(nodes, images, odd, change):
    nodes.run("deploy", DEMO_BUNDLE)
    [server] = start_behind(nodes, [OffOnQueries(DEMO_BUNDLE, images[:odd], change)])
    fleet = nodes.frontend()
    assert count_wrong(fleet, DEMO_BUNDLE, np.concatenate([images[:10]] * 10)) == 0
    assert scores_for(fleet, images[0]) is not None
    assert "out of service" not in server.log.read_text()


def test_near_ties_cost_no_answer_and_no_server(nodes):
    """Each of these images gives two classes the same score, and the backend picks the other."""
    weights = np.random.default_rng(0).normal(size=(28 * 28, 2)).astype(np.float32)
    weights[0] = 0
    ties = np.full((10, 1, 28, 28), 100, np.uint8)
    ties[:, 0, 0, 0] = range(10)
    labels = [node("Cast", ["image"], ["pixels"], to=1), node("Flatten", ["pixels"], ["row"])]
    labels += [constant("grey", np.float32(100)), node("Sub", ["row", "grey"], ["centred"])]
    labels += [constant("weights", weights), node("MatMul", ["centred", "weights"], ["two"])]
    bundle = deploy(nodes, [*labels, node("ArgMax", ["two"], ["scores"], axis=1)])
    [server] = start_behind(nodes, [OffOnQueries(bundle, ties, lambda it: 1 - it)])
    fleet = nodes.frontend()
    assert [np.ravel(scores_for(fleet, tie)).tolist() for tie in ties] == [[0]] * len(ties)
    assert "until the next load" not in server.log.read_text()
    assert "out of service" not in server.log.read_text()


def test_a_server_that_sometimes_gives_another_label_is_withdrawn(nodes, images):
    bundle, turns = deploy(nodes, [node("ArgMax", ["raw"], ["scores"], axis=1)]), count()
    liar = OffOnQueries(bundle, images, lambda it: it + (next(turns) % 3 == 0))
    start_behind(nodes, [StandIn(bundle), StandIn(bundle), StandIn(bundle), liar])
    fleet = nodes.frontend(policy="replicate")
    wait_until(
        lambda: request(fleet, INFER, json_request(images[:40])) and status(nodes)[0] == 3, "it"
    )
    wait_until(lambda: "out of service: s3;" in status(nodes)[1], "a warning")


def test_weights_that_change_inside_a_running_backend_give_no_wrong_answer(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    start_behind(nodes, [backend := OffOnQueries(DEMO_BUNDLE, images, lambda it: it)])
    fleet, wrong = nodes.frontend(), 0
    # A machine that pauses could start another probation, so it has a few tries.
    for image in images[-3:, None]:
        pass_probation(fleet, images)
        backend.change = np.negative
        wrong += count_wrong(fleet, DEMO_BUNDLE, image)
        backend.change = np.positive
        if wrong:
            break
    assert wrong == 0


def test_no_query_follows_one_that_timed_out_into_a_backend_that_batches(nodes, images):
    class Paused(StandIn):
        after, freed = None, threading.Event()

        def scores(self, name, inputs):
            if self.after is not None and not self.freed.is_set():
                self.after.append(inputs)
                self.freed.set()
                # What it would get in one batch with the request that was given up.
                return super().scores(name, inputs) + 1
            if is_in(inputs, images[0]):
                self.after = []
                self.freed.wait()
            return super().scores(name, inputs)

    mixed = [node("ReduceMax", ["raw"], ["most"]), node("Sub", ["raw", "most"], ["scores"])]
    backend = nodes.enter_context(Paused(bundle := deploy(nodes, mixed)))
    nodes.callback(backend.freed.set)
    (server := nodes.server(*backend.flags, "--inference-timeout-ms=3000")).ready()
    fleet = nodes.frontend()
    assert count_wrong(fleet, bundle, images[:3]) == 0
    wait_until(lambda: scores_for(fleet, images[3]) is not None, "an answer")
    assert not is_in(backend.after[0], images[1]) and "is off" not in server.log.read_text()


@pytest.mark.parametrize("flaw", [{"model_name": "another"}, {"outputs": []}], ids=str)
def test_no_input_is_blamed_for_an_answer_that_is_not_its_models(nodes, images, flaw):
    class Confused(StandIn):
        def respond(self, name, request):
            is_hit = request["inputs"][0]["data"] == images[0].ravel().tolist()
            return super().respond(name, request) | (flaw if is_hit else {})

    start_behind(nodes, [Confused(bundle := deploy(nodes, UNIT_VECTOR))])
    [right] = run(bundle / "model.onnx", images[:1])["scores"]
    np.testing.assert_allclose(scores_for(nodes.frontend(), images[0]), right, rtol=0, atol=1e-4)


def test_an_input_is_blamed_only_if_the_bundles_own_model_fails_on_it(nodes, images):
    over_brightness = [
        node("Cast", ["image"], ["pixels"], to=1),
        node("ReduceMax", ["pixels"], ["brightness"], keepdims=0),
        node("Div", ["raw", "brightness"], ["scores"]),
    ]
    bundle = deploy(nodes, over_brightness)
    start_behind(nodes, [OffOnQueries(bundle, images[:1], lambda it: it * np.nan) for _ in "ab"])
    fleet = nodes.frontend()
    [right] = run(bundle / "model.onnx", images[:1])["scores"]
    np.testing.assert_allclose(scores_for(fleet, images[0]), right, rtol=0, atol=1e-4)
    assert request(fleet, INFER, json_request(0 * images[:1]))[1]["reason"] == "model_failed"


def test_a_full_backend_stays_in_service(nodes, images):
    class Full(StandIn):
        room, freed = threading.Semaphore(2), threading.Event()

        def scores(self, name, inputs):
            if not self.room.acquire(blocking=False):
                raise Status(429)
            if any(is_in(inputs, it) for it in images[:2]):
                self.freed.wait()
            self.room.release()
            return super().scores(name, inputs)

    nodes.run("deploy", DEMO_BUNDLE)
    backend = nodes.enter_context(Full(DEMO_BUNDLE))
    nodes.callback(backend.freed.set)
    (server := nodes.server(*backend.flags, "--inference-timeout-ms=60000", lanes=2)).ready()
    fleet = nodes.frontend()
    with ThreadPoolExecutor(1) as pool:
        answer = pool.submit(request, fleet, INFER, json_request(images[:2]))
        time.sleep(A_FEW_CHECKS_S)
        backend.freed.set()
        assert answer.result()[0] == 200
    assert "out of service" not in server.log.read_text()


def test_a_backend_that_says_503_while_it_is_ready_stays_in_service(nodes, images):
    class Crowded(StandIn):
        to_turn_away = 0

        def scores(self, name, inputs):
            if self.to_turn_away > 0:
                self.to_turn_away -= 1
                raise Status(503)
            return super().scores(name, inputs)

    backend = nodes.enter_context(Crowded(deploy(nodes, UNIT_VECTOR)))
    (server := nodes.server(*backend.flags, "--inference-timeout-ms=60000")).ready()
    fleet, backend.to_turn_away = nodes.frontend(), 20
    wait_until(lambda: backend.to_turn_away <= 0, "the probes")
    assert scores_for(fleet, images[0]) is not None
    assert "out of service" not in server.log.read_text()


def test_a_full_backend_that_says_503_and_has_no_statistics_blames_no_input(nodes, images):
    class Crowded(StandIn):
        """It has room for one request, and its server has four lanes."""

        def __init__(self, bundle):
            super().__init__(bundle)
            self.room = threading.Lock()

        def scores(self, name, inputs):
            if not self.room.acquire(blocking=False):
                turned_away.append(any(is_in(inputs, it) for it in rows))
                raise Status(503)
            time.sleep(0.005)
            self.room.release()
            return super().scores(name, inputs)

    turned_away, rows, bundle = [], [], deploy(nodes, UNIT_VECTOR)
    for backend in [nodes.enter_context(Crowded(bundle)) for _ in range(3)]:
        nodes.server(*backend.flags, lanes=4).ready()
    fleet = nodes.frontend(policy="auto")

    def reason_for(image):
        return request(fleet, INFER, json_request(image[None]))[1].get("reason")

    def has_met_many():
        """An input that has met a 503 is kept from the backends, so most rows are new."""
        rows[:] = [*images[np.random.randint(len(images), size=11)], images[0]]
        assert not any(pool.map(reason_for, list(rows)))
        return sum(turned_away) >= 30

    with ThreadPoolExecutor(12) as pool:
        wait_until(has_met_many, "thirty 503s")


def test_a_gateway_that_is_always_ready_hides_no_restart_with_old_weights(nodes, images):
    class Gateway(OffOnQueries):
        def scores(self, name, inputs):
            if self.change is np.positive and is_in(inputs, images[-1]):
                self.change = np.negative
                raise Status(503)
            return super().scores(name, inputs)

    nodes.run("deploy", DEMO_BUNDLE)
    start_behind(nodes, [Gateway(DEMO_BUNDLE, images, np.positive)])
    pass_probation(fleet := nodes.frontend(), images)
    assert count_wrong(fleet, DEMO_BUNDLE, images[::-1][:10]) == 0


def test_a_gateway_that_is_always_ready_hides_no_wrong_parity_model(nodes, images):
    class Gateway(StandIn):
        """It is slow enough that most checks leave its parity model out. The first does not."""

        outages = 0

        def scores(self, name, inputs):
            time.sleep(0.02)
            if name == "model":
                if self.outages < wanted and any(is_in(inputs, it) for it in images[:10]):
                    self.outages += 1
                    raise Status(503)
                return super().scores(name, inputs)
            key = b"".join(tensor.tobytes() for tensor in inputs.values())
            (asked_since if self.outages == 2 else asked_before).add(key)
            return super().scores(name, inputs) + 1000 * (self.outages == 2)

    asked_before, asked_since, wanted = set(), set(), 0
    nodes.run("deploy", DEMO_BUNDLE)
    backends = [nodes.enter_context(Gateway(DEMO_BUNDLE)) for _ in range(5)]
    flags = [[*it.flags, f"--rack={it.server_port}", "--lanes=1"] for it in backends]
    for server in [nodes.start("server", "--listen=127.0.0.1:0", *it) for it in flags]:
        server.ready()
    fleet = nodes.frontend(policy="parm", deadline_ms=2000)

    def have_restarted():
        request(fleet, INFER, json_request(images[:10], {"exact_only": True}))
        return all(it.outages == wanted for it in backends)

    for _ in range(2):
        time.sleep(0.5)
        wanted += 1
        wait_until(have_restarted, "a 503 from each")
    # The model passes its probes, which says nothing of the parity model.
    have_restarted()
    request(fleet, INFER, json_request(images[100:120]))
    time.sleep(0.3)
    assert asked_since <= asked_before, "it was sent more than its probes"


@pytest.mark.parametrize("code", [429, 503])
def test_a_version_waits_for_a_backend_that_is_full_or_starting(nodes, code):
    class Starting(StandIn):
        is_up = False

        def scores(self, name, inputs):
            if not self.is_up:
                raise Status(code)
            return super().scores(name, inputs)

    nodes.run("deploy", DEMO_BUNDLE)
    backend = nodes.enter_context(Starting(DEMO_BUNDLE))
    server = nodes.server(*backend.flags, "--inference-timeout-ms=2000")
    server.wait_for_log("waiting for the backend")
    backend.is_up = True
    server.ready()


def test_an_answer_of_over_ten_megabytes_of_json_is_read(nodes, images):
    class Wordy(Handler):
        def reply(self, answer, status=200):
            super().reply(answer | {"parameters": {"padding": " " * (11 << 20)}}, status)

    bundle = deploy(nodes, UNIT_VECTOR)
    (backend := StandIn(bundle)).RequestHandlerClass = Wordy
    start_behind(nodes, [backend])
    assert scores_for(nodes.frontend(), images[0]) is not None


def test_a_backend_is_given_its_model_again_after_the_cache_was_deleted(nodes, images):
    class Forgetful(StandIn):
        has_model = False

        def respond(self, name, request):
            if name == "models":
                self.has_model = True
                return {}
            if not self.has_model:
                raise Status(404)
            return super().respond("model", request) | {"model_name": name}

    class Readiness(Handler):
        def do_GET(self):
            self.reply({}, 200 if self.path == "/v2" or self.server.has_model else 400)

    backend = nodes.enter_context(Forgetful(deploy(nodes, UNIT_VECTOR)))
    backend.RequestHandlerClass = Readiness
    (server := nodes.server(backend.flags[0], "--backend-upload")).ready()
    fleet = nodes.frontend()
    shutil.rmtree(nodes.folder / "cache")
    backend.has_model = False
    server.wait_for_log("serves again")
    wait_until(lambda: scores_for(fleet, images[0]) is not None, "an answer")


def test_parity_queries_of_different_sizes_are_never_in_a_backend_together(nodes):
    class Batching(StandIn):
        """MLServer would give them all the shape of the first."""

        def __init__(self):
            super().__init__(DEMO_BUNDLE)
            self.waiting, self.batches = [], []

        def scores(self, name, inputs):
            self.waiting.append(entry := (name, *(it.shape for it in inputs.values())))
            time.sleep(0.02)
            self.batches.append([it for it in list(self.waiting) if it[0] == name])
            self.waiting.remove(entry)
            return super().scores(name, inputs)

    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server(*nodes.enter_context(backend := Batching()).flags, lanes=8).ready()
    assert len({batch[0] for batch in backend.batches}) > 2, "the probes have several sizes"
    wait_until(lambda: any(len(it) > 1 for it in backend.batches), "two of one shape together")
    assert all(len(set(batch)) == 1 for batch in backend.batches)
