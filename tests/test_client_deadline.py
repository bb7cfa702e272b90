"""A client that has not been told its model's deadline makes none up."""

import asyncio
from urllib.parse import unquote

import numpy as np
import pytest

from tailcut.client import AsyncClient, Refused


@pytest.mark.parametrize(("options", "is_stated"), [({}, False), ({"deadline": 30}, True)])
def test_a_call_states_no_deadline_until_one_is_known(monkeypatch, options, is_stated):
    sent = []

    async def nobody_answers(self, request, give_up_at):
        sent.append(unquote(request.encode(1)))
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
