"""A body that comes with a `Content-Digest` is used only if it matches."""

import base64
import gzip
import hashlib
import json

import grpc
import pytest

from bare_grpc import INFERENCE, infer_message
from clients import INFER, connect, json_request, read_response, request
from fleets import ROOT, wait_until
from proxies import running_proxy

PHOTO = (ROOT / "demo/photo.jpg").read_bytes()


@pytest.fixture(scope="module", params=["frontend", "proxy"])
def door(request, fleet):
    if request.param == "frontend":
        yield fleet
    else:
        with running_proxy([fleet.http]) as proxy:
            wait_until(lambda: classify(proxy, digest_of(PHOTO))[0] == 200, "the frontend")
            yield proxy


def digest_of(body: bytes, algorithm="sha-256") -> str:
    hashed = hashlib.new(algorithm.replace("-", ""), body).digest()
    return f"{algorithm}=:{base64.b64encode(hashed).decode()}:"


def classify(door, digest: str):
    return request(door, "/classify", PHOTO, {"content-digest": digest})


def assert_refused(response, why: str):
    status, body = response[:2]
    assert (status, body.get("reason")) == (400, "bad_input")
    assert "Content-Digest" in body["error"] and why in body["error"]


@pytest.mark.parametrize("algorithm", ["sha-256", "sha-512"])
def test_every_route_takes_only_the_body_that_was_hashed(door, images, algorithm):
    small, medium = (json.dumps(json_request(images[:rows])).encode() for rows in (1, 20))
    for path, body in [
        ("/classify", PHOTO),
        ("/v2/models/fashion/versions/1/classify", PHOTO),
        (INFER, small),
        (INFER, medium),
        (INFER, small + b" " * (2 << 20)),
        ("/v2/repository/index", b"{}"),
        ("/v2/repository/index", b""),
    ]:
        right, wrong = ({"content-digest": digest_of(it, algorithm)} for it in (body, body + b" "))
        assert request(door, path, body, right)[0] == 200
        assert_refused(request(door, path, body, wrong), "does not match")


def test_a_compressed_body_is_hashed_as_it_is_sent(door):
    def send(hashed: bytes):
        headers = {"content-encoding": "gzip", "content-digest": digest_of(hashed)}
        return request(door, "/classify", packed, headers)

    packed = gzip.compress(PHOTO)
    assert send(packed)[0] == 200
    assert_refused(send(PHOTO), "after any compression")


def test_each_hash_that_can_be_checked_must_match_and_there_must_be_one(door):
    right, md5 = digest_of(PHOTO), digest_of(b"", "md5")
    assert classify(door, f"{md5}, {right};note=1,{digest_of(PHOTO, 'sha-512')}")[0] == 200
    for digest, why in [
        (f"{right}, {digest_of(b'', 'sha-512')}", "does not match"),
        (md5, "no algorithm"),
        (right.replace(":", ""), "with the colons"),
        (f"sha-256=:{hashlib.sha256(PHOTO).hexdigest()}:", "hex"),
        (", ".join([right] * 100), "too long"),
    ]:
        assert_refused(classify(door, digest), why)


def test_a_digest_may_follow_a_body_in_chunks(door):
    def send(hashed: bytes):
        head = b"POST /classify HTTP/1.1\r\nhost: a\r\ntransfer-encoding: chunked\r\n\r\n"
        trailer = b"0\r\ncontent-digest: %s\r\n\r\n" % digest_of(hashed).encode()
        with connect(door.http) as connection:
            connection.sendall(head + b"%x\r\n%s\r\n" % (len(PHOTO), PHOTO) + trailer)
            return read_response(connection)

    assert send(PHOTO)[0] == 200
    assert_refused(send(PHOTO[1:]), "does not match")


@pytest.mark.parametrize("rows", [1, 40])
def test_a_grpc_call_takes_only_the_message_that_was_hashed(door, images, rows):
    def send(hashed: bytes):
        digest = digest_of(b"\0" + len(hashed).to_bytes(4, "big") + hashed)
        infer = channel.unary_unary(f"{INFERENCE}/ModelInfer")
        return infer(message, metadata=[("content-digest", digest)])

    message = infer_message(images[:rows])
    with grpc.insecure_channel(door.grpc) as channel:
        assert b"exact" in send(message)
        with pytest.raises(grpc.RpcError, match=r"bad_input: .*does not match"):
            send(infer_message(images[1 : rows + 1]))


def test_a_stream_says_that_it_cannot_be_checked(door, images):
    with grpc.insecure_channel(door.grpc) as channel:
        infer = channel.stream_stream(f"{INFERENCE}/ModelStreamInfer")
        sent, metadata = [infer_message(images[:1])], [("content-digest", digest_of(b""))]
        with pytest.raises(grpc.RpcError, match=r"bad_input: .*cannot be checked"):
            next(infer(iter(sent), metadata=metadata))
