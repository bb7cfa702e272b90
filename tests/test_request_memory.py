"""A request's memory is counted by its real sizes, and background work leaves room for others."""

import base64
import json
import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from select import select

import numpy as np
import pytest
from onnx import TensorProto, helper, numpy_helper
from PIL import Image

from clients import connect, post_head, request
from fleets import DEMO_BUNDLE, PATIENCE_S, wait_until
from test_pixels import saved
from test_recipes import export, saved_model

SCALE = ["--mean=127", "--std=128"]


@pytest.fixture
def enlarging(nodes, tmp_path):
    """Its file leaves the sides of its second output open. They come to 3 MiB an image."""
    steps = [
        helper.make_node("ReduceMean", ["image"], ["means"], axes=[2, 3], keepdims=0),
        helper.make_node("Softmax", ["means"], ["scores"]),
        helper.make_node("Resize", ["image", "", "times"], ["large"]),
    ]
    image, scores, large = (
        helper.make_tensor_value_info(name, TensorProto.FLOAT, ["N", 3, *sides])
        for name, sides in [("image", "hw"), ("scores", ""), ("large", "HW")]
    )
    times = numpy_helper.from_array(np.float32([1, 1, 8, 8]), "times")
    graph = helper.make_graph(steps, "m", [image], [scores, large], [times])
    (model := tmp_path / "m.onnx").write_bytes(export(graph, {}))
    nodes.run("deploy", model, "--size=64x64", *SCALE)
    nodes.server(lanes=2).ready()
    return nodes.frontend(deadline_ms=55_000)


def batch_of(rows: int, output: str, **parameters) -> bytes:
    photos = [saved("PNG", Image.new("RGB", (8, 8), (row, 9, 200))) for row in range(rows)]
    data = [base64.b64encode(photo).decode() for photo in photos]
    inputs = [{"name": "image", "datatype": "BYTES", "shape": [rows], "data": data}]
    body = {"parameters": parameters, "inputs": inputs, "outputs": [{"name": output}]}
    return json.dumps(body).encode()


def album(fleet, rows: int, output: str, **parameters) -> tuple[int, dict]:
    return request(fleet, "/v2/models/m/infer", batch_of(rows, output, **parameters))


def test_outputs_with_named_sides_are_counted_as_they_come(enlarging):
    status, body = album(enlarging, 256, "scores")
    assert status == 413
    [pid] = enlarging.pids("frontends")
    assert int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) < 512 << 10
    rows = int(re.search(r"at most (\d+) rows", body["error"])[1])
    assert rows == 19 and album(enlarging, rows, "scores")[0] == 200


def test_a_response_in_json_is_counted_at_its_own_size(enlarging):
    assert [album(enlarging, rows, "large")[0] for rows in (1, 12)] == [200, 413]


def test_a_background_batch_has_half_of_the_memory_at_most(enlarging):
    statuses = [album(enlarging, rows, "scores", priority="background")[0] for rows in (9, 19)]
    assert statuses == [200, 413]


def test_photos_that_could_never_fit_once_decoded_are_too_large(nodes, tmp_path):
    model = saved_model(tmp_path / "model", {}, (3, 512, 512))
    nodes.run("deploy", model, "--name=m", "--resize=squeeze", *SCALE)
    nodes.server(lanes=2).ready()
    fleet = nodes.frontend(deadline_ms=55_000)
    assert [album(fleet, rows, "logits")[0] for rows in (4, 200)] == [200, 413]


def test_background_photos_do_not_wait_behind_all_of_another_tenants(nodes, tmp_path):
    (tmp_path / "tokens").write_text(f"ann {'a' * 32}\nbo {'b' * 32}\n")
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    fleet = nodes.frontend(flags=[f"--tokens={tmp_path}/tokens"])
    path, photo = "/classify?priority=background", saved("PNG", Image.new("RGB", (4000, 4000)))
    head = f"POST {path} HTTP/1.1\r\nauthorization: Bearer {'a' * 32}\r\n"
    with ExitStack() as stack:
        flood = [stack.enter_context(connect(fleet.http)) for _ in range(200)]
        for connection in flood:
            connection.sendall(f"{head}content-length: {len(photo)}\r\n\r\n".encode() + photo)
        assert select(flood, [], [], PATIENCE_S)[0]
        assert request(fleet, path, photo, {"authorization": f"Bearer {'b' * 32}"})[0] == 200
        assert len(select(flood, [], [], 0)[0]) < 150


def test_a_background_batch_is_not_refused_halfway_for_what_came_later(nodes, tmp_path):
    model = saved_model(tmp_path / "model", {}, (3, 224, 224))
    nodes.run("deploy", model, "--name=m", "--resize=squeeze", *SCALE)
    nodes.server(lanes=2).ready()
    fleet = nodes.frontend(flags=["--read-timeout-ms=600000"])
    photo = base64.b64encode(saved("PNG", Image.new("RGB", (1000, 1000)))).decode()
    inputs = [{"name": "image", "datatype": "BYTES", "shape": [100], "data": [photo] * 100}]
    body = {"parameters": {"priority": "background"}, "inputs": inputs}

    def is_decoding() -> bool:
        with suppress(OSError):
            threads = Path(f"/proc/{fleet.pids('frontends')[0]}/task").glob("*/comm")
            return any(it.read_text().startswith("backgroundphoto") for it in threads)

    with ThreadPoolExecutor() as pool, ExitStack() as stack:
        batch = pool.submit(request, fleet, "/v2/models/m/infer", body)
        wait_until(lambda: is_decoding() or batch.done(), "its first photo")
        for _ in range(2):
            stack.enter_context(connect(fleet.http)).sendall(post_head(15 << 20) + bytes(14 << 20))
        assert batch.result()[0] == 200, batch.result()
