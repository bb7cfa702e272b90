"""A rolling update halts at a server that cannot do what the others do."""

import os

from fleets import DEMO_BUNDLE, SECOND, copy_of, wait_until
from monitoring import is_ready
from nodes import ANY_PORT
from test_mixed_processors import another_release, mobile_in_int8, wholly_in_int8
from wrong_servers import stop


def test_a_server_is_not_ready_while_it_refuses_a_model_that_another_has(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    anywhere = wholly_in_int8(nodes.folder / "net.onnx", mobile_in_int8)
    nodes.run("deploy", anywhere, "--mean=128", "--std=64")
    old = nodes.server(lanes=1)
    wait_until(lambda: is_ready(old.ready()["metrics"], "/ready"), "the old server")

    def updated():
        return nodes.start("server", f"--listen={ANY_PORT}", "--lanes=1", **another_release(nodes))

    (first := updated()).wait_for_log("not ready, as other servers hold")
    assert not is_ready(first.ready()["metrics"], "/ready")

    # Once no server has the model, halting would save nothing.
    stop(first), stop(old)
    last = updated()
    wait_until(lambda: is_ready(last.ready()["metrics"], "/ready"), "a server that loses nothing")


def test_a_server_is_not_ready_while_it_cannot_fetch_a_model_that_another_has(nodes):
    shoes = copy_of(SECOND, nodes.folder / "shoes", model="shoes")
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("deploy", shoes, f"--bundle-store={nodes.folder}/mount")
    old = nodes.server(lanes=1)
    wait_until(lambda: is_ready(old.ready()["metrics"], "/ready"), "the old server")

    (nodes.folder / "mount").rename(nodes.folder / "away")
    new = nodes.server(f"--cache={nodes.folder}/empty", lanes=1)
    new.wait_for_log("not ready, as other servers hold")
    assert not is_ready(new.ready()["metrics"], "/ready")
    (nodes.folder / "away").rename(nodes.folder / "mount")
    wait_until(lambda: is_ready(new.ready()["metrics"], "/ready"), "the fetch")


def test_a_server_is_not_ready_while_it_still_fetches_a_model_that_another_has(nodes):
    shoes = copy_of(SECOND, nodes.folder / "shoes", model="shoes")
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("deploy", shoes, f"--bundle-store={nodes.folder}/mount")
    old = nodes.server(lanes=1)
    wait_until(lambda: is_ready(old.ready()["metrics"], "/ready"), "the old server")

    [stored] = nodes.folder.glob("mount/*/model.onnx")
    stored.unlink()
    os.mkfifo(stored)
    new = nodes.server(f"--cache={nodes.folder}/empty", lanes=1)
    metrics = new.ready()["metrics"]
    wait_until(
        lambda: is_ready(metrics, "/ready") or "not ready" in new.log.read_text(), "its word"
    )
    assert not is_ready(metrics, "/ready") and "cannot load" not in new.log.read_text()
