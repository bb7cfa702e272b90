"""Whoever holds most of the memory for bodies and responses is refused first, with no setting."""

from contextlib import ExitStack, suppress
from select import select

import pytest

from clients import connect, read_response, request
from fleets import PATIENCE_S
from proxies import running_proxy
from test_request_memory import batch_of, enlarging  # noqa: F401
from test_tenants_at_the_door import ANN, BO, tokens  # noqa: F401
from test_true_refusals import PHOTO

PATIENT = "/classify?timeout=30000000"


def head(token: str, length: int, path=PATIENT) -> bytes:
    fields = f"authorization: Bearer {token}\r\ncontent-length: {length}"
    return f"POST {path} HTTP/1.1\r\n{fields}\r\n\r\n".encode()


@pytest.mark.parametrize("by_proxy", [False, True])
@pytest.mark.parametrize("kib, count", [(2048, 40), (250, 400)])
def test_one_tenants_slow_uploads_leave_room_for_anothers(nodes, tokens, by_proxy, kib, count):  # noqa: F811
    patient = "--read-timeout-ms=600000"
    door = nodes.frontend(flags=[f"--tokens={tokens}", patient])
    with ExitStack() as stack:
        if by_proxy:
            door = stack.enter_context(running_proxy([door.http], patient))
        for token in (ANN, BO):
            assert request(door, PATIENT, PHOTO, {"authorization": f"Bearer {token}"})[0] == 200
        uploads = [stack.enter_context(connect(door.http)) for _ in range(count)]
        for upload in uploads:
            with suppress(OSError):
                upload.sendall(head(ANN, kib << 10) + bytes((kib << 10) - 1))
        assert read_response(select(uploads, [], [], PATIENCE_S)[0][0])[0] == 429
        photo = PHOTO + bytes(6 << 20)
        assert request(door, PATIENT, photo, {"authorization": f"Bearer {BO}"})[0] == 200


def test_unread_responses_leave_a_proxy_room_for_small_queries(enlarging):  # noqa: F811
    large = batch_of(14, "large", binary_data_output=True)
    with running_proxy([enlarging.http], "--read-timeout-ms=600000") as proxy, ExitStack() as stack:
        statuses = []
        for _ in range(2):
            reader = stack.enter_context(connect(proxy.http))
            reader.sendall(head(ANN, len(large), "/v2/models/m/infer") + large)
            statuses.append(reader.recv(len("HTTP/1.1 200"))[-3:])
        assert request(proxy, "/v2/models/m/infer", batch_of(1, "scores"))[0] == 200
        assert statuses == [b"200", b"429"]


def test_a_proxy_that_is_full_of_bodies_keeps_the_answers_to_them(enlarging):  # noqa: F811
    body = batch_of(4, "large", binary_data_output=True)
    with running_proxy([enlarging.http], "--read-timeout-ms=600000") as proxy, ExitStack() as stack:
        uploads = [stack.enter_context(connect(proxy.http)) for _ in range(40)]
        for upload in uploads:
            with suppress(OSError):
                upload.sendall(head(ANN, 2 << 20) + bytes((2 << 20) - 1))
        assert read_response(select(uploads, [], [], PATIENCE_S)[0][0])[0] == 429
        caller = stack.enter_context(connect(proxy.http))
        caller.sendall(head(ANN, len(body), "/v2/models/m/infer") + body)
        assert caller.recv(len("HTTP/1.1 200"))[-3:] == b"200"
