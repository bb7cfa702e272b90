"""What cannot be done as it was asked is refused, for the true reason, and is counted so."""

import json
import re
import resource
from urllib.request import urlopen

import grpc
import pytest
from tritonclient.grpc import service_pb2
from tritonclient.utils import InferenceServerException

from bare_grpc import INFERENCE
from clients import INFER, TRANSPORTS, Triton, json_request, request
from fleets import DEMO_BUNDLE, PATIENCE_S, ROOT, frozen, wait_until
from monitoring import metric
from proxies import running_proxy
from variants import constant, ending_in, node

PHOTO = (ROOT / "demo/photo.jpg").read_bytes()


def grpc_error(target: str, model="fashion", options=()) -> str | None:
    message = service_pb2.ModelInferRequest(model_name=model)
    tensor = message.inputs.add(name="image", datatype="BYTES", shape=[1])
    tensor.contents.bytes_contents.append(PHOTO)
    with grpc.insecure_channel(target, [("grpc.enable_http_proxy", 0), *options]) as channel:
        infer = channel.unary_unary(f"{INFERENCE}/ModelInfer")
        try:
            infer(message.SerializeToString(), timeout=PATIENCE_S)
        except grpc.RpcError as error:
            return error.details()
    return None


def test_a_proxy_and_its_frontend_agree_on_a_name_with_a_slash(fleet):
    with running_proxy([fleet.http]) as proxy:
        wait_until(lambda: grpc_error(proxy.grpc) is None, "the frontend")
        for door in fleet, proxy:
            assert grpc_error(door.grpc, "fashion/1").startswith("unknown_model")


def test_an_empty_content_digest_is_refused(fleet):
    assert request(fleet, "/classify", PHOTO, {"content-digest": ""})[0] == 400


@pytest.mark.parametrize(
    "name, value, status",
    [
        ("models", "other", 400),
        ("model", "other", 400),
        ("priority", "background", 400),
        ("priority", "high", 200),
    ],
)
def test_a_field_of_a_form_that_would_change_the_answer_is_refused(fleet, name, value, status):
    start = "--cut\r\nContent-Disposition: form-data; name="
    form = f'{start}"{name}"\r\n\r\n{value}\r\n{start}"file"; filename="a.jpg"\r\n\r\n'.encode()
    headers = {"content-type": "multipart/form-data; boundary=cut"}
    assert request(fleet, "/classify", form + PHOTO + b"\r\n--cut--\r\n", headers)[0] == status


def test_every_row_of_a_refused_batch_is_counted_as_refused(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server("--inject-median-ms=100", lanes=1).ready()
    fleet = nodes.frontend()
    assert request(fleet, INFER, json_request(images[:32], {"timeout": 1_000_000}))[0] != 200
    page = urlopen(f"http://{fleet.http}/metrics").read().decode()
    counts = re.findall(r'^tailcut_queries_total\{.*kind="(\w+)".*\} ([1-9]\d*)', page, re.M)
    assert counts == [("refused", "32")]


@pytest.mark.parametrize("limit", [1_000_000, 999_000])
def test_a_full_disk_leaves_no_part_of_a_line_in_the_audit_log(nodes, tmp_path, images, limit):
    (log := tmp_path / "audit").write_text(earlier := json.dumps("x" * 999_950) + "\n")
    nodes.run("deploy", DEMO_BUNDLE)
    servers = [nodes.server(f"--rack={rack}", lanes=2) for rack in range(5)]
    assert all(server.ready() for server in servers)
    fleet = nodes.frontend(policy="parm", flags=[f"--audit-log={log}"])
    resource.prlimit(fleet.pids("frontends")[0], resource.RLIMIT_FSIZE, (limit, limit))

    def has_withheld() -> bool:
        request(fleet, INFER, json_request(images[:4], {"timeout": 1_000_000}))
        logs = nodes.folder.glob("*.log")
        return any("cannot write the audit log" in it.read_text() for it in logs)

    with frozen(servers[0].process.pid):
        wait_until(has_withheld, "a write that fails")
    wait_until(lambda: log.read_text() == earlier, "the part to be taken back")


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_every_row_for_a_version_that_is_not_there_is_counted(start_fleet, images, transport):
    fleet = start_fleet(policy="plain")
    before = metric(fleet.http, "tailcut_queries_total", kind="refused")
    with Triton(fleet, transport) as triton, pytest.raises(InferenceServerException):
        triton.client.infer("fashion", [triton.tensor(images[:7])], model_version="9")
    assert metric(fleet.http, "tailcut_queries_total", kind="refused") == before + 7


def test_a_list_is_not_taken_for_a_batchs_rows_if_each_image_adds_one_to_it(
    nodes, tmp_path, images
):
    best = [
        constant("classes", [1]),
        node("ReduceMax", ["raw", "classes"], ["most"]),
        node("Equal", ["raw", "most"], ["is_best"]),
        node("NonZero", ["is_best"], ["places"]),
        node("Transpose", ["places"], ["found"]),
    ]
    nodes.run("deploy", ending_in(tmp_path / "fashion.onnx", best, ["found"]))
    nodes.server(lanes=2).ready()
    fleet = nodes.frontend()
    assert request(fleet, INFER, json_request(images[:1]))[0] == 200
    assert "send one image" in request(fleet, INFER, json_request(images[:3]))[1].get("error", "")
