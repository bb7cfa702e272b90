"""Models, backends and inputs that misbehave without looking broken."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from io import BytesIO

import numpy as np
import pytest
from PIL import Image

from backends.stand_in import StandIn
from clients import json_request, request
from fleets import DEMO_BUNDLE, Oracle, copy_of, wait_until
from linear_bundle import random_pixels
from monitoring import metric
from nodes import Nodes
from odd_models import INFER, Failing, Hanging, Odd, Quantised, Stuck, dim_pixels, odd_pixels
from proxies import addresses, running_proxy
from wrong_servers import wait_for_links


@pytest.fixture
def deploy(nodes):
    def deploy(model):
        nodes.run("deploy", bundle := model.write(nodes.folder / "bundle"))
        return bundle

    return deploy


def start_behind(nodes, backends: list[StandIn], *flags) -> list:
    """One server for each backend, named by its place in the list."""
    servers = [
        nodes.server(*nodes.enter_context(backend).flags, f"--name=s{i}", f"--rack=r{i}", *flags)
        for i, backend in enumerate(backends)
    ]
    return [server.ready() and server for server in servers]


def ask(fleet, rows: np.ndarray, **parameters) -> tuple[int, dict]:
    return request(fleet, INFER, json_request(rows, parameters))


def wrong_answers(fleet, bundle, rows: np.ndarray) -> int:
    """Sends each row as a request of its own, several at once."""
    oracle = Oracle(bundle)

    def is_wrong(row):
        status, body = ask(fleet, row)
        return (
            status == 200 and np.abs(body["outputs"][0]["data"] - oracle.scores(row)).max() > 1e-4
        )

    with ThreadPoolExecutor(8) as pool:
        return sum(pool.map(is_wrong, rows[:, None]))


def status(nodes) -> tuple[int, str]:
    """On how many servers the model is in service, and the warnings."""
    status = json.loads(nodes.run("status", "--json").stdout)
    return status["models"][0]["loaded_on"]["1"], "\n".join(status["warnings"])


class Pairing(StandIn):
    """Once `active`, lets each request for the model wait a moment for another to `meet`."""

    def __init__(self, bundle):
        super().__init__(bundle)
        self.active, self.waiting = False, []
        self.barrier = threading.Barrier(2, self.pair_up)

    def pair_up(self):
        self.pair, self.waiting = self.waiting[-2:], []

    def meet(self, mine):
        """What the other request brought, if there was one."""
        if not self.active:
            return None
        self.waiting.append(mine)
        try:
            self.barrier.wait(0.01)
        except threading.BrokenBarrierError:
            return self.barrier.reset()
        return next((it for it in self.pair if it is not mine), None)


def test_a_backend_gets_no_chance_to_batch_rows_that_affect_each_other(nodes, deploy):
    class Batching(Pairing):
        def scores(self, name, inputs):
            if name == "model" and (other := self.meet(inputs)):
                inputs = {"image": np.concatenate([inputs["image"], other["image"]])}
            return super().scores(name, inputs)[:1]

    bundle = deploy(Quantised())
    [server] = start_behind(nodes, [backend := Batching(bundle)])
    backend.active = True
    assert wrong_answers(nodes.frontend(), bundle, dim_pixels(64)) == 0
    server.wait_for_log("DynamicQuantizeLinear")
    assert status(nodes)[0] == 1


def test_a_backend_that_crosses_responses_is_never_believed_or_let_straight_back(nodes, deploy):
    class Crossing(Pairing):
        def respond(self, name, request):
            response = super().respond(name, request)
            return name == "model" and self.meet(response) or response

    bundle = deploy(Odd())
    backend, _ = backends = [Crossing(bundle), StandIn(bundle)]
    start_behind(nodes, backends)
    fleet, backend.active = nodes.frontend(), True
    assert wrong_answers(fleet, bundle, random_pixels(200)) == 0

    backend.active = False
    time.sleep(2.5)
    in_service, warnings = status(nodes)
    assert in_service == 1 and "out of service: s0;" in warnings
    assert "it answered the request with the id" in warnings


def test_a_backend_that_fails_a_probe_and_passes_it_next_stays_out(nodes, deploy):
    class WrongOnce(StandIn):
        errors = iter([])

        def scores(self, name, inputs):
            return super().scores(name, inputs) + next(self.errors, 0)

    [server] = start_behind(nodes, [backend := WrongOnce(deploy(Odd()))])
    backend.errors = iter([1])
    server.wait_for_log("out of service")
    time.sleep(2.5)
    in_service, warnings = status(nodes)
    assert in_service == 0 and "right at times and wrong at others" in warnings


def test_a_backend_that_is_mended_the_moment_its_fault_is_logged_earns_no_pause(nodes, deploy):
    class MendedAtOnce(StandIn):
        log = None

        def scores(self, name, inputs):
            is_wrong = self.log is not None and "out of service" not in self.log.read_text()
            return super().scores(name, inputs) + is_wrong

    [server] = start_behind(nodes, [backend := MendedAtOnce(deploy(Odd()))])
    backend.log = server.log
    wait_until(lambda: "may have given wrong answers" in status(nodes)[1], "a verdict")
    assert "right at times" not in status(nodes)[1]
    server.wait_for_log("serves again")


@pytest.mark.parametrize("policy", ["coded", "plain"])
def test_nan_is_an_error_of_its_own_and_is_never_rebuilt(start_fleet, tmp_path, policy):
    bundle = Failing().write(tmp_path / "bundle")
    fleet = start_fleet(bundle=bundle, policy=policy, median_ms=200, deadline_ms=4000)
    code, body = ask(fleet, odd_pixels())
    assert (code, body["reason"]) == (422, "model_failed") and "check the input" in body["error"]

    rows = np.concatenate([random_pixels(3), odd_pixels()])
    _, body = ask(fleet, rows, allow_partial=True)
    assert body["parameters"]["row_kinds"] == "exact,exact,exact,refused"
    assert body["parameters"]["row_reasons"] == ",,,model_failed"
    Oracle(bundle).check_exact(rows[:3], body["outputs"][0]["data"][:15])


def test_a_backend_that_gives_nan_for_everything_gets_no_input_blamed(nodes, deploy):
    class Sick(StandIn):
        error = 0

        def scores(self, name, inputs):
            return super().scores(name, inputs) + self.error

    bundle = deploy(Odd())
    start_behind(nodes, [sick := Sick(bundle), StandIn(bundle)])
    fleet, sick.error = nodes.frontend(policy="auto"), np.nan
    assert {ask(fleet, row)[0] for row in random_pixels(40)[:, None]} == {200}
    wait_until(lambda: status(nodes)[0] == 1, "the sick server to withdraw")
    sick.error = 0
    wait_until(lambda: status(nodes)[0] == 2, "it to come back")


@pytest.mark.parametrize(
    "spoil", [lambda it: it * np.nan, lambda it: it[:, 1:]], ids=["nan", "short"]
)
def test_a_backend_that_fails_now_and_then_gets_no_input_blamed(nodes, deploy, spoil):
    class Unsteady(StandIn):
        victim = None

        def scores(self, name, inputs):
            scores = super().scores(name, inputs)
            if name == "model" and np.array_equal(inputs["image"], self.victim):
                self.victim = None
                return spoil(scores)
            return scores

    start_behind(nodes, [backend := Unsteady(deploy(Odd()))])
    backend.victim = row = random_pixels(1)
    assert ask(nodes.frontend(), row)[0] == 200


class Crashing(StandIn):
    def scores(self, name, inputs):
        if next(iter(inputs.values())).min() == 255:
            self.crash()
        return super().scores(name, inputs)


def test_an_input_that_crashes_backends_costs_four_at_most_through_any_frontend(nodes, deploy):
    bundle = deploy(Odd())
    start_behind(nodes, backends := [Crashing(bundle) for _ in range(10)])
    frontends = [nodes.frontend(policy="coded") for _ in range(4)]
    for turn, fleet in enumerate(frontends * 3):
        code, body = ask(fleet, odd_pixels(), exact_only=turn > 0)
        assert code == 200
        if turn > 0:
            Oracle(bundle).check_exact(odd_pixels(), body["outputs"][0]["data"])
        wait_until(lambda: all(map(has_flagged_an_input, frontends)), "the others to hear")
    assert 1 <= sum(backend.crashed for backend in backends) <= 4
    assert ask(frontends[1], random_pixels(8))[0] == 200


def has_flagged_an_input(fleet) -> bool:
    return metric(fleet.description["frontends"][0]["metrics"], "tailcut_flagged_inputs") > 0


@pytest.mark.parametrize("flags", [[], ["--backend-sampling"]], ids=str)
def test_a_good_input_that_was_on_three_lost_backends_is_answered(nodes, deploy, flags):
    class Unlucky(StandIn):
        def scores(self, name, inputs):
            is_row = name == "model" and np.array_equal(inputs["image"], row)
            if is_row and sum(it.crashed for it in backends) < 3:
                self.crash()
            return super().scores(name, inputs)

    bundle, row, backends = deploy(Odd()), random_pixels(1), []
    backends += [Unlucky(bundle) for _ in range(5)]
    start_behind(nodes, backends, *flags)
    wait_for_links(fleet := nodes.frontend(policy="resend"), 5)
    for code, body in (ask(fleet, row) for _ in range(3)):
        assert code == 200
        Oracle(bundle).check_exact(row, body["outputs"][0]["data"])


def hung(servers) -> int:
    """How many have stopped a hang. None may have exited."""
    assert all(server.process.poll() is None for server in servers)
    return sum("was stopped at" in server.log.read_text() for server in servers)


def test_a_proxy_takes_no_suspect_to_another_frontend(nodes, deploy):
    deploy(Stuck())
    flags = ["--inference-timeout-ms=400"]
    servers = [nodes.server(f"--rack=r{i}", *flags) for i in range(6)]
    assert all(server.ready() for server in servers)
    frontends = [nodes.frontend(policy="resend") for _ in range(3)]
    with running_proxy([address for it in frontends for address in addresses(it)]) as proxy:
        code, body = ask(proxy, odd_pixels(), timeout=20_000_000)
    assert (code, body["reason"]) == (503, "quarantined")
    wait_until(lambda: hung(servers) >= 2, "two hangs")
    assert hung(servers) <= 3


def test_an_input_that_hangs_the_model_costs_three_servers_a_moment(nodes, deploy):
    bundle = deploy(Hanging())
    servers = [nodes.server(f"--rack=r{i}", "--inference-timeout-ms=400") for i in range(5)]
    assert all(server.ready() for server in servers)
    fleet = nodes.frontend(policy="auto", deadline_ms=6000)

    wait_until(lambda: ask(fleet, odd_pixels())[1].get("reason") == "quarantined", "two reports")

    def hangs():
        return sum(server.log.read_text().count("was stopped at") for server in servers)

    wait_until(lambda: hangs() >= 2, "the hangs to be stopped")
    assert hangs() <= 3

    assert all(server.process.poll() is None for server in servers) and status(nodes)[0] == 5
    code, body = ask(fleet, rows := random_pixels(64), exact_only=True)
    assert code == 200
    Oracle(bundle).check_exact(rows[-1:], body["outputs"][0]["data"][-5:])


def test_an_input_that_hangs_a_canary_is_not_taken_to_the_old_version(nodes, deploy):
    nodes.run("deploy", copy_of(deploy(Hanging()), nodes.folder / "next", version="2"))
    flags = ["--inference-timeout-ms=1500"]
    servers = [nodes.server(f"--rack=r{i}", *flags) for i in range(8)]
    assert all(server.ready() for server in servers)
    fleet = nodes.frontend(policy="resend")
    nodes.run("rollout", "start", "2", "--canary=1", "--manual")
    wait_until(lambda: ask(fleet, random_pixels(64))[1].get("model_version") == "2", "the canary")

    assert ask(fleet, odd_pixels(), timeout=1_000_000)[0] != 200

    def hangs():
        return sum(server.log.read_text().count("was stopped at") for server in servers)

    wait_until(hangs, "a hang to be stopped")
    # A retrial's jobs would have been stopped by then.
    time.sleep(5)
    assert hung(servers) and hangs() <= 3


def test_a_hang_inside_one_operator_ends_no_server(nodes, deploy):
    deploy(Stuck())
    flags = ["--inference-timeout-ms=400"]
    servers = [nodes.server(f"--rack=r{i}", *flags) for i in range(5)]
    assert all(server.ready() for server in servers)
    fleet = nodes.frontend(policy="auto", deadline_ms=3000)
    assert {ask(fleet, odd_pixels(), exact_only=True)[0] for _ in range(3)} <= {503, 504}
    wait_until(lambda: hung(servers) >= 2, "two hangs")
    assert hung(servers) <= 3
    assert ask(fleet, random_pixels(8), timeout=20_000_000)[0] == 200


class CrashingOnBrightImages(StandIn):
    def scores(self, name, inputs):
        if name == "model" and inputs["image"].min() >= 128:
            self.crash()
        return super().scores(name, inputs)


class CrashingOnOneGrey(StandIn):
    def scores(self, name, inputs):
        if (inputs["image"] == 201).all():
            self.crash()
        return super().scores(name, inputs)


def bright_pixels(rows: int) -> np.ndarray:
    return odd_pixels(rows) - np.arange(rows, dtype=np.uint8).reshape(-1, 1, 1, 1)


def test_the_rows_of_one_request_never_crash_every_backend(nodes, deploy):
    bundle = deploy(Odd())
    start_behind(nodes, backends := [CrashingOnBrightImages(bundle) for _ in range(8)])
    wait_for_links(fleet := nodes.frontend(policy="resend"), 8)
    # A server whose backend has crashed may answer a row from its CPU.
    code, body = ask(fleet, rows := bright_pixels(64), allow_partial=True)
    if code == 200:
        kinds = body["parameters"].get("row_kinds", "exact," * 64).split(",")
        given = np.reshape(body["outputs"][0]["data"], (64, -1))
        for at in (at for at in range(64) if kinds[at] != "refused"):
            Oracle(bundle).check_exact(rows[at, None], given[at])
    assert 3 <= sum(backend.crashed for backend in backends) < 8
    assert ask(fleet, dim_pixels(8))[0] == 200


def test_the_rows_of_one_request_through_a_proxy_never_crash_every_backend(tmp_path_factory):
    # Two frontends may keep the same backend back by chance, so one fleet shows nothing.
    for _ in range(6):
        with Nodes(tmp_path_factory.mktemp("fleet")) as nodes:
            nodes.run("deploy", bundle := Odd().write(nodes.folder / "bundle"))
            start_behind(nodes, backends := [CrashingOnBrightImages(bundle) for _ in range(8)])
            frontends = [nodes.frontend(policy="resend") for _ in range(2)]
            for frontend in frontends:
                wait_for_links(frontend, 8)
            with running_proxy([it.http for it in frontends]) as proxy:
                for _ in range(50):
                    ask(proxy, dim_pixels(1))
                ask(proxy, bright_pixels(64), timeout=3_000_000)
            assert sum(backend.crashed for backend in backends) < 8


def test_one_photo_for_two_models_never_crashes_every_backend(nodes):
    for name in ["first", "second"]:
        nodes.run("deploy", DEMO_BUNDLE / "model.onnx", f"--name={name}")
    start_behind(nodes, backends := [CrashingOnOneGrey(DEMO_BUNDLE) for _ in range(5)])
    wait_for_links(fleet := nodes.frontend(policy="resend"), 5)
    Image.new("L", (28, 28), 201).save(photo := BytesIO(), "PNG")
    request(fleet, "/classify?models=first,second", photo.getvalue())
    assert 1 <= sum(backend.crashed for backend in backends) < 5


def test_the_mirrored_rows_of_one_request_never_crash_every_backend(nodes, deploy):
    class CrashingInVersion2(CrashingOnBrightImages):
        def scores(self, name, inputs):
            name, version = name.split("-")
            return (CrashingOnBrightImages if version == "2" else StandIn).scores(
                self, name, inputs
            )

    bundle = deploy(Odd())
    nodes.run("deploy", copy_of(bundle, nodes.folder / "next", version="2"))
    names = ["--backend-model=model-{version}", "--backend-parity=parity-{version}"]
    for backend in (backends := [CrashingInVersion2(bundle) for _ in range(8)]):
        backend.flags[1:] = names
    start_behind(nodes, backends)
    wait_for_links(fleet := nodes.frontend(policy="auto"), 8)
    nodes.run("rollout", "start", "2", "--mirror=1")
    for _ in range(100):
        ask(fleet, dim_pixels(4))

    ask(fleet, bright_pixels(64), exact_only=True)
    wait_until(lambda: any(backend.crashed for backend in backends), "the copies to do harm")
    time.sleep(6)
    assert sum(backend.crashed for backend in backends) < 8


def test_copies_of_one_row_crash_four_backends_at_most(nodes, deploy):
    bundle = deploy(Odd())
    start_behind(nodes, backends := [Crashing(bundle) for _ in range(8)])
    wait_for_links(fleet := nodes.frontend(), 8)
    assert ask(fleet, odd_pixels(64))[0] == 200
    assert 1 <= sum(backend.crashed for backend in backends) <= 4


class StuckOnBrightImages(Stuck):
    def _model(self, shape):
        graph = super()._model(shape)
        [least] = (it for it in graph.node if it.output == ["nearly_white"])
        least.attribute[0].f = 180
        return graph


def test_a_request_whose_mirrored_rows_all_hang_ends_no_server(nodes, deploy, tmp_path):
    deploy(Odd())
    stuck = StuckOnBrightImages().write(tmp_path / "stuck")
    nodes.run("deploy", copy_of(stuck, tmp_path / "second", version="2"))
    flags = ["--inference-timeout-ms=400"]
    servers = [nodes.server(f"--rack=r{i}", *flags, lanes=1) for i in range(8)]
    assert all(server.ready() for server in servers)
    fleet = nodes.frontend(policy="auto", deadline_ms=5000)
    nodes.run("rollout", "start", "2", "--mirror=1")
    for _ in range(100):
        ask(fleet, dim_pixels(4))

    ask(fleet, bright_pixels(64), exact_only=True)
    wait_until(lambda: hung(servers), "the copies to hang")
    assert ask(fleet, dim_pixels(64), timeout=60_000_000)[0] == 200 and hung(servers)
