"""Malformed requests that are refused before they can be found to be so."""

import shutil
from contextlib import ExitStack

from clients import INFER, connect, json_request, post_head, request
from fleets import DEMO_BUNDLE, wait_until
from open_bugs import final_check, open_bug
from test_reloads import frontend_with


@open_bug("a body that finds no memory is not kept, and so is never parsed")
def test_a_malformed_request_is_told_so_though_the_memory_is_full(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    fleet = nodes.frontend(flags=["--read-timeout-ms=600000"])

    def reason() -> str:
        return request(fleet, INFER, b"?" * (8 << 20))[1]["reason"]

    assert reason() == "bad_input"
    with ExitStack() as stack:
        for _ in range(4):
            stack.enter_context(connect(fleet.http)).sendall(post_head(14 << 20) + bytes(13 << 20))
        final_check((seen := reason()) == "bad_input", seen)


@open_bug("only the model says which shape is right")
def test_a_malformed_request_is_told_so_though_its_model_does_not_load(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    fleet = frontend_with(nodes, cache := nodes.folder / "frontend-cache")
    shutil.rmtree(cache)
    cache.touch()
    nodes.run("deploy", DEMO_BUNDLE / "model.onnx", "--name=other", "--form=logits")

    def refusal() -> dict:
        return request(fleet, "/v2/models/other/infer", json_request(images[:1, :, :27]))[1]

    wait_until(lambda: refusal()["reason"] != "unknown_model", "the news of the model")
    final_check((seen := refusal())["reason"] == "bad_input", seen)
