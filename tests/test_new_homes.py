"""Servers that are given a model, and turn out to be no home for it."""

import json
import platform
import resource
import time

import numpy as np
import onnx
import pytest
from onnx import TensorProto, helper, numpy_helper

from fleets import DEMO_BUNDLE, SECOND, copy_of, digest_of, frozen, rewrite_manifest, wait_until
from relays import Meddler
from test_withdrawals import answer
from wrong_servers import ask, ask_until, fences, start, start_sound

ONLY_X86_TRAPS = pytest.mark.skipif(platform.machine() != "x86_64", reason="no division traps")


def placed_on_old(nodes, *flags_of_new):
    nodes.run("configure", "fashion", "--before-deploy", "--place-on=old")
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server("--label=old").ready()
    (new := nodes.server("--label=new", "--name=new", *flags_of_new)).ready()
    return new, nodes.frontend()


def test_a_model_stays_put_if_no_frontend_reaches_its_new_servers(nodes, images):
    _, fleet = placed_on_old(nodes, "--advertise=127.0.0.1:1")
    error = nodes.run("configure", "fashion", "--place-on=new", check=False).stderr
    assert "no frontend is connected" in error and "stays on old" in error
    assert answer(fleet, images[:1]) == "1"


def test_a_model_stays_put_if_its_new_servers_die_once_they_have_loaded_it(nodes, images):
    new, fleet = placed_on_old(nodes)
    move = nodes.start("configure", "fashion", "--place-on=new")
    report = nodes.folder / "store/reports/server-new"
    wait_until(lambda: digest_of(DEMO_BUNDLE) in loaded_by(report), "it to be loaded")
    new.process.kill()
    assert move.process.wait() and "stays on old" in move.log.read_text()
    assert answer(fleet, images[:1]) == "1"


def test_a_rollout_that_starts_during_a_move_to_fewer_servers_ends(nodes):
    placed_on_old(nodes)
    nodes.run("deploy", SECOND)
    move = nodes.start("configure", "fashion", "--place-on=new")
    move.wait_for_log("moving from")
    report = nodes.folder / "store/reports/server-new"
    wait_until(lambda: digest_of(DEMO_BUNDLE) in loaded_by(report), "it to be loaded")
    nodes.run("rollout", "start", "2", "--manual", "--detach")
    assert move.process.wait() == 0
    nodes.run("rollout", "promote")


def test_a_move_ends_though_a_version_is_deployed_and_rolled_out_meanwhile(nodes):
    placed_on_old(nodes)
    move = nodes.start("configure", "fashion", "--place-on=new")
    report = nodes.folder / "store/reports/server-new"
    wait_until(lambda: digest_of(DEMO_BUNDLE) in loaded_by(report), "it to be loaded")
    # The command then waits 6 s for frontends to connect.
    time.sleep(1)
    with frozen(move.process.pid):
        nodes.run("deploy", SECOND)
        nodes.run("rollout", "start", "2", "--hold-s=0")
        wait_until(lambda: digest_of(DEMO_BUNDLE) not in loaded_by(report), "it to be let go")
    assert move.process.wait() == 0


def loaded_by(report):
    return json.loads(report.read_text().split("\n", 1)[1])["loaded"]


def deadly(folder, **names):
    """It divides the least integer by -1 on an image with no contrast, as a server's first is."""
    bundle = copy_of(SECOND, folder)
    model, parity = (onnx.load(bundle / name) for name in ["model.onnx", "parity.onnx"])
    for node in model.graph.node:
        node.output[:] = ["sound" if name == "scores" else name for name in node.output]
    for name, value in [("least", -(2**31)), ("one", 1)]:
        model.graph.initializer.append(numpy_helper.from_array(np.array([value], np.int32), name))
    model.graph.node.extend(
        [
            helper.make_node("Cast", ["image"], ["pixels"], to=TensorProto.INT32),
            helper.make_node("ReduceMax", ["pixels"], ["high"], keepdims=0),
            helper.make_node("ReduceMin", ["pixels"], ["low"], keepdims=0),
            helper.make_node("Sub", ["high", "low"], ["contrast"]),
            helper.make_node("Sub", ["contrast", "one"], ["divisor"]),
            helper.make_node("Div", ["least", "divisor"], ["quotient"]),
            helper.make_node("Cast", ["quotient"], ["offset"], to=TensorProto.FLOAT),
            helper.make_node("Add", ["sound", "offset"], ["scores"]),
        ]
    )
    onnx.save(model, bundle / "model.onnx")
    rewrite_manifest(bundle)
    files = json.loads((bundle / "manifest.json").read_text())["files"]
    parity.metadata_props[0].value = files["model.onnx"]
    onnx.save(parity, bundle / "parity.onnx")
    rewrite_manifest(bundle, **names)
    return bundle


def doomed_server(nodes):
    server = nodes.server("--name=doomed")
    resource.prlimit(server.process.pid, resource.RLIMIT_CORE, (0, 0))
    return server


@ONLY_X86_TRAPS
def test_a_rollout_stops_if_its_version_kills_its_loader(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("deploy", deadly(nodes.folder / "deadly"), "--no-known-answers")
    (server := doomed_server(nodes)).ready()
    fleet, rollout = nodes.frontend(), nodes.start("rollout", "start", "2")

    def has_stopped():
        assert server.process.poll() is None and answer(fleet, images[:1]) == "1"
        return rollout.process.poll() is not None

    wait_until(has_stopped, "the rollout to stop")
    assert rollout.process.returncode and "ended with signal: 8" in rollout.log.read_text()


@ONLY_X86_TRAPS
def test_a_new_model_that_kills_its_loader_costs_no_other_model(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    (server := doomed_server(nodes)).ready()
    nodes.run("deploy", deadly(nodes.folder / "deadly", model="deadly"), "--no-known-answers")
    report = nodes.folder / "store/reports/server-doomed"

    def has_tried():
        return server.process.poll() is not None or '"reason"' in report.read_text()

    wait_until(has_tried, "the server to try it")
    assert server.process.poll() is None


def test_a_move_that_follows_an_interrupted_one_keeps_both_of_its_places(nodes, images):
    _, fleet = placed_on_old(nodes)
    nodes.server("--label=third", "--advertise=127.0.0.1:1").ready()
    move = nodes.start("configure", "fashion", "--place-on=new")
    move.wait_for_log("moving from")
    move.process.kill()
    error = nodes.run("configure", "fashion", "--place-on=third", check=False).stderr
    assert "stays on new, old" in error
    assert answer(fleet, images[:1]) == "1"


def test_a_model_stays_put_if_its_new_server_is_fenced(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    start(nodes, "bad", Meddler(by=99))
    start_sound(nodes, 4)
    fleet = nodes.frontend()
    ask_until(lambda: fences(nodes).get("bad") == "fenced", "a fence", fleet)
    start(nodes, "bad", None, "--label=new")
    error = nodes.run("configure", "fashion", "--place-on=new", check=False).stderr
    assert "fenced or out of service" in error
    assert set(ask(fleet)) == {"right"}
