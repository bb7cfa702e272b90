"""A client states no more time than it has, and makes up no deadline that it has not been told."""

import asyncio
import re
from urllib.parse import unquote

import numpy as np
import pytest

from tailcut.client import AsyncClient, Refused, messages
from tailcut.client.photos import Upload


@pytest.mark.parametrize(("options", "is_stated"), [({}, False), ({"deadline": 30}, True)])
def test_a_call_states_no_deadline_until_one_is_known(monkeypatch, options, is_stated):
    sent = []

    async def nobody_answers(self, request, give_up_at):
        sent.append(unquote(b"".join(request.encode(give_up_at))))
        raise TimeoutError

    async def call():
        async with AsyncClient("127.0.0.1:1", "fashion") as client:
            with pytest.raises(Refused):
                await client.infer(np.zeros((1, 1), np.uint8), **options)
            with pytest.raises(Refused):
                await client.classify(b"photo", **options)

    async def no_proxy(self):
        pass

    monkeypatch.setattr(AsyncClient, "_ask", nobody_answers)
    monkeypatch.setattr("tailcut.client.proxy.Proxy.open", no_proxy)
    asyncio.run(call())
    assert ["timeout" in it for it in sent if it.startswith("POST")] == [is_stated] * 2


@pytest.mark.parametrize("kind", ["album", "batch"])
def test_a_requests_timeout_leaves_out_the_time_that_it_took_to_encode(monkeypatch, kind):
    """The clock moves only as bytes are hashed, by a second for each MiB."""
    hashed, sha256 = [], messages.hashlib.sha256

    class Slow:
        def __init__(self, data=b""):
            self.digest = sha256().digest
            self.update(data)

        def update(self, data):
            hashed.append(len(data) / 2**20)

    monkeypatch.setattr(messages.hashlib, "sha256", Slow)
    monkeypatch.setattr(messages, "monotonic", lambda: sum(hashed))
    files = [bytes(1 << 20)] * 8
    request = Upload("/classify", None, {}, files, True)
    if kind == "batch":
        request = messages.Request("/infer", None, {"parameters": {}}, b"".join(files))
    timeout = re.search(rb'timeout(?:=|": )(\d+)', b"".join(request.encode(20)))[1]
    assert sum(hashed) + int(timeout) / 1e6 == pytest.approx(20, abs=0.1)


@pytest.mark.parametrize(("count", "kept_s"), [(1, 0), (100, 0.012)])
def test_an_album_leaves_time_to_read_the_photos_that_were_ready(monkeypatch, count, kept_s):
    monkeypatch.setattr(messages, "monotonic", lambda: 0)
    [head, *_] = Upload("/classify", None, {}, [b"photo"] * count, True).encode(0.2)
    assert int(re.search(rb"timeout=(\d+)", head)[1]) / 1e6 == pytest.approx(0.2 - kept_s, abs=1e-5)
