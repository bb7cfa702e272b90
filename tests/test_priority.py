"""`priority` is read on every way in, and background work has a long deadline by default."""

import pytest

from clients import INFER, TRANSPORTS, Triton, json_request, request
from fleets import DEMO_BUNDLE, ROOT
from proxies import running_proxy
from tailcut.client import Client, Refused

PHOTO = (ROOT / "demo/photo.jpg").read_bytes()
BACKGROUND = {"priority": "background"}


def test_background_work_is_answered_where_the_usual_deadline_is_too_short(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server("--inject-median-ms=100").ready()
    fleet = nodes.frontend(deadline_ms=10)
    with running_proxy([fleet.http]) as proxy:
        for door in (fleet, proxy):
            assert request(door, "/classify?priority=background", PHOTO)[1]["kind"] == "exact"
            assert request(door, INFER, json_request(images[:1], BACKGROUND))[0] == 200
            assert request(door, "/classify?priority=2", PHOTO)[0] in (429, 504)
            assert request(door, "/classify?priority=background&timeout=9000", PHOTO)[0] != 200
            with Triton(door, "grpc") as triton:
                # tritonclient keeps the name `priority` for its numbers.
                message = triton.api.service_pb2.ModelInferRequest(model_name="fashion")
                message.inputs.add(name="image", datatype="UINT8", shape=images[:1].shape)
                message.raw_input_contents.append(images[0].tobytes())
                message.parameters["priority"].string_param = "background"
                assert triton.client._client_stub.ModelInfer(message).model_version == "1"
    with Client(fleet.http, "fashion", deadline=0.01) as client:
        assert client.classify(PHOTO, **BACKGROUND).labels[0] == "Ankle boot"
        assert client.infer(images[:1], **BACKGROUND).kind == "exact"
        with pytest.raises(Refused):
            client.classify(PHOTO)


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_tritons_levels_are_taken(fleet, images, transport):
    with Triton(fleet, transport) as triton:
        for level in (0, 1, 2, 2**40):
            assert triton.infer(images[:1], priority=level).parameters["kind"] == "exact"


def test_a_priority_that_would_be_overlooked_is_refused(fleet, images):
    for path, body, phrase in [
        ("/classify?priority=low", PHOTO, "give `background`"),
        (INFER, json_request(images[:1], {"priority": -1}), "give `background`"),
        (INFER, json_request(images[:1], {"prority": "background"}), "write `priority`"),
        (f"{INFER}?priority=background", json_request(images[:1]), "in the request's `parameters`"),
    ]:
        status, refusal = request(fleet, path, body)
        assert status == 400 and phrase in refusal["error"], refusal
    # Browsers send this header for themselves.
    assert request(fleet, "/classify", PHOTO, {"Priority": "u=1"})[0] == 200
