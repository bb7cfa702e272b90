"""Several photos in one request, and photos that the client shrinks as their model advises."""

import asyncio
import io
import json

import grpc
import pytest
import tritonclient.grpc
from PIL import Image
from tritonclient.grpc import service_pb2, service_pb2_grpc

from clients import request
from fleets import DEMO_BUNDLE, frozen, wait_until
from nodes import Nodes
from proxies import Relay, counter, running_proxy
from tailcut.client import AsyncClient, BadRequest, Client
from tailcut.client.photos import file_of
from test_pixels import exif, saved
from test_recipes import saved_model, timm
from test_uploads import FILE, FORM, form
from test_whole_jpegs import scene

PATIENT = "/classify?timeout=30000000"
PHOTOS = [saved("JPEG", scene().resize((200 + 9 * it, 150)).rotate(12 * it)) for it in range(30)]


def album(files: list[bytes]) -> bytes:
    return form(*((FILE, file) for file in files))


@pytest.fixture(scope="module")
def served(tmp_path_factory):
    folder = tmp_path_factory.mktemp("albums")
    with Nodes(folder) as nodes:
        nodes.run("deploy", DEMO_BUNDLE)
        nodes.run("deploy", saved_model(folder / "crop", timm()), "--name=crop")
        flags = ["--name=nearest", "--interpolation=nearest"]
        nodes.run("deploy", saved_model(folder / "nearest", timm()), *flags)
        nodes.server().ready()
        fleets, path = (
            (nodes.frontend(), nodes.frontend()),
            f"{PATIENT}&models=crop,nearest,fashion",
        )
        for fleet in fleets:
            wait_until(
                lambda it=fleet: json.dumps(request(it, path, PHOTOS[0])).count('"exact"') == 3,
                "the models",
            )
        yield fleets


@pytest.mark.parametrize("path", [PATIENT, f"{PATIENT}&models=crop,fashion/1"])
def test_each_photo_gets_what_it_would_alone_and_a_bad_one_spoils_no_other(served, path):
    files = [PHOTOS[0][:-200], *PHOTOS[:14], b"", *PHOTOS[14:27], b"no photo"]
    alone = [request(served[0], path, file) for file in files]
    assert [status for status, _ in alone].count(400) == 3
    with running_proxy([served[0].http]) as proxy:
        for door in (served[0], proxy):
            expected = {"photos": [body for _, body in alone]}
            assert request(door, path, album(files), FORM) == (200, expected)


def test_the_audit_log_gives_each_photo_its_place_in_the_form(nodes, tmp_path):
    nodes.run("deploy", DEMO_BUNDLE)
    servers = [nodes.server(f"--rack={rack}", lanes=2) for rack in range(5)]
    assert all(server.ready() for server in servers)
    fleet = nodes.frontend(policy="parm", flags=[f"--audit-log={tmp_path}/audit"])

    def rebuilt() -> dict[str, int]:
        _, body = request(fleet, "/classify?timeout=1000000&id=a", album(PHOTOS[:4]), FORM)
        photos = enumerate(body.get("photos", []))
        return {it["group"]: place for place, it in photos if place and "group" in it}

    with frozen(servers[0].process.pid):
        group, place = wait_until(rebuilt, "a reconstruction of a later photo").popitem()
    lines = map(json.loads, (tmp_path / "audit").read_text().splitlines())
    [line] = [it for it in lines if it["group"] == group]
    assert line["members"][line["slot"]] == {"id": "a", "row": place, "arrived": False}


def test_an_album_with_no_answer_or_too_many_queries_fails_as_a_whole(served):
    status, body = request(served[0], PATIENT, album([b"a", b"b"]), FORM)
    assert status == 400 and [it["reason"] for it in [body, *body["photos"]]] == ["bad_input"] * 3
    assert len(request(served[0], PATIENT, album(PHOTOS[:1] * 256), FORM)[1]["photos"]) == 256
    for path, count in [(PATIENT, 257), (f"{PATIENT}&models=crop,fashion", 129)]:
        status, body = request(served[0], path, album(PHOTOS[:1] * count), FORM)
        assert status == 413 and f"over {count - 1} files" in body["error"]


def test_each_photo_counts_as_a_query(served):
    def counts():
        stats = request(served[0], "/v2/models/crop/stats", method="GET")[1]["model_stats"][0]
        return [stats["inference_stats"][end]["count"] for end in ("success", "fail")]

    answered, refused = counts()
    request(served[0], f"/v2/models/crop{PATIENT}", album([b"bad", *PHOTOS[:4]]), FORM)
    wait_until(lambda: counts() == [answered + 4, refused + 1], "the counts")


def test_another_frontend_collects_every_photos_output(served):
    body = album(PHOTOS[:3])
    with Relay(served[0].http) as first, Relay(served[1].http) as second:
        first.post(PATIENT, body, kind=FORM["Content-Type"])
        receipt = None
        while (frame := first.receive())[0][0] == 1:
            receipt = first.receipt_in(frame[0])
        before = counter(served[1].http, "tailcut_collected_total")
        second.post(PATIENT, body, kind=FORM["Content-Type"], receipt=receipt)
        assert second.response() == json.loads(frame[1])
        assert counter(served[1].http, "tailcut_collected_total") == before + 3


def test_the_client_gives_a_list_for_a_list(served):
    with Client(served[0].http, "crop", deadline=30) as client:
        bad, *answers = client.classify([b"bad", *PHOTOS])
        assert isinstance(bad, BadRequest)
        for answer, photo in zip(answers, PHOTOS, strict=True):
            assert answer.scores.tolist() == client.classify(photo).scores.tolist()
        assert [it.kind for it in client.classify(PHOTOS[:1])] == ["exact"]
        assert client.classify([]) == []
        both = client.classify((PHOTOS[0], b"bad"), models=["crop", "fashion"])
        assert list(both[0]) == ["crop", "fashion"] and isinstance(both[1], BadRequest)
        with pytest.raises(BadRequest):
            client.classify([b"a", b"b"])


def test_the_client_shrinks_a_photo_as_far_as_all_of_its_models_allow(served):
    said = request(served[0], "/v2/models/fashion", method="GET")[1]["properties"]
    large = saved("JPEG", scene().resize((2400, 1200)), exif=exif(6), quality=95)

    async def check():
        async with AsyncClient(served[0].http, "fashion", deadline=30) as client:
            advice = await client.advice()
            assert advice.short_side == int(said["photo_short_side"]) == 42
            assert await client.advice(["fashion/1", "crop"]) == await client.advice(["crop"])
            assert await client.advice(["fashion", "nearest"]) is None
            shrunk = await client.classify(large, shrink=True)
            return advice, shrunk.scores.tolist()

    advice, scores = asyncio.run(check())
    small = file_of(large, advice)
    assert Image.open(io.BytesIO(small)).size == (42, 84)
    assert [file_of(it, advice) for it in (small, b"bad", large[:-999])] == [
        small,
        b"bad",
        large[:-999],
    ]
    with Client(served[0].http, "fashion", deadline=30) as client:
        assert client.classify(small).scores.tolist() == scores
        assert (
            client.classify([Image.open(io.BytesIO(large))], shrink=True)[0].scores.tolist()
            == scores
        )


def test_over_grpc_the_advice_is_in_the_configuration(served):
    said = request(served[0], "/v2/models/crop", method="GET")[1]["properties"]
    said = {name: it for name, it in said.items() if name.startswith("photo_")}
    with tritonclient.grpc.InferenceServerClient(served[0].grpc) as client:
        given = client.get_model_config("crop").config.parameters
        assert {name: it.string_value for name, it in given.items()} == said != {}
        assert not client.get_model_config("nearest").config.parameters


def test_over_grpc_an_album_is_a_stream_in_which_a_bad_photo_spoils_no_other(served):
    files = [*PHOTOS[:7], PHOTOS[7][:-300], *PHOTOS[8:]]
    requests = [
        service_pb2.ModelInferRequest(
            model_name="fashion",
            id=str(number),
            inputs=[{"name": "image", "datatype": "BYTES", "shape": [1]}],
            raw_input_contents=[len(file).to_bytes(4, "little") + file],
        )
        for number, file in enumerate(files)
    ]
    with grpc.insecure_channel(served[0].grpc) as channel:
        stub = service_pb2_grpc.GRPCInferenceServiceStub(channel)
        replies = {int(it.infer_response.id): it for it in stub.ModelStreamInfer(iter(requests))}
    assert replies.pop(7).error_message.startswith("bad_input")
    kinds = [it.infer_response.parameters["kind"].string_param for it in replies.values()]
    assert kinds == ["exact"] * 29
