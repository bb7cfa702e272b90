"""Open bugs in how requests are taken and refused."""

import grpc
from tritonclient.grpc import service_pb2

from bare_grpc import INFERENCE
from clients import request
from fleets import PATIENCE_S, ROOT, wait_until
from open_bugs import final_check, open_bug
from proxies import running_proxy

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


@open_bug("an authority with percent escapes gets its stream reset")
def test_a_grpc_client_may_list_several_addresses(fleet):
    target = f"ipv4:{fleet.grpc},{fleet.grpc}"
    assert grpc_error(target, options=[("grpc.default_authority", "localhost")]) is None
    error = grpc_error(target)
    final_check(error is None, error)


@open_bug("a proxy reads a name with a slash as a list, and a frontend does not")
def test_a_proxy_and_its_frontend_agree_on_a_name_with_a_slash(fleet):
    with running_proxy([fleet.http]) as proxy:
        wait_until(lambda: grpc_error(proxy.grpc) is None, "the frontend")
        errors = [grpc_error(door.grpc, "fashion/1") for door in (fleet, proxy)]
    direct, relayed = (it and it.partition(":")[0] for it in errors)
    final_check(direct == relayed, errors)


@open_bug("an empty header counts as none")
def test_an_empty_content_digest_is_refused(fleet):
    status, body = request(fleet, "/classify", PHOTO, {"content-digest": ""})
    assert status in (200, 400), body
    final_check(status == 400, body)
