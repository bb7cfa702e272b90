"""After a freeze, the requests that have least time get their responses first."""

import asyncio
import statistics

import pytest
from tritonclient.grpc import service_pb2

from audit import wire
from clients import json_request
from fleets import frozen
from test_gone_clients import door_to, post  # noqa: F401

CROWD = 200
HASTY_US, USUAL_US = 5_000, 100_000
INFER = "/inference.GRPCInferenceService/ModelInfer"


async def ask(line, image, timeout_us: int, form: str) -> float:
    """Returns when the kernel had the response."""
    if form == "http":
        line.begin(post(json_request(image, {"timeout": timeout_us})))
        await line.response()
        return line.came
    message = service_pb2.ModelInferRequest(model_name="fashion")
    message.inputs.add(name="image", datatype="UINT8", shape=image.shape)
    message.raw_input_contents.append(image.tobytes())
    is_in_header = form == "grpc deadline" and timeout_us == HASTY_US
    if not is_in_header:
        message.parameters["timeout"].int64_param = timeout_us
    headers = {"grpc-timeout": f"{timeout_us}u"} if is_in_header else {}
    await line.call(INFER, headers, message.SerializeToString())
    return line.came


@pytest.mark.parametrize("is_new", [True, False], ids=["new", "used"])
@pytest.mark.parametrize("form", ["http", "grpc", "grpc deadline"])
def test_a_hasty_request_is_refused_ahead_of_the_backlog(fleet, images, door_to, form, is_new):  # noqa: F811
    door, image = door_to(fleet), images[:1]
    pids = fleet.pids("frontends") if door is fleet else [door.process.pid]
    timeouts = [USUAL_US] * CROWD + [HASTY_US]
    lines = []

    async def connect():
        for _ in timeouts:
            lines.append(wire.Http() if form == "http" else wire.Grpc())
            await lines[-1].connect(door.http if form == "http" else door.grpc, None)

    def ask_all():
        pairs = zip(lines, timeouts, strict=True)
        return asyncio.gather(*(ask(line, image, it, form) for line, it in pairs))

    async def play():
        if not is_new:
            await connect()
            await ask_all()
        with frozen(*pids):
            await asyncio.sleep(0.1)
            if is_new:
                await connect()
            asking = ask_all()
            await asyncio.sleep(0.3)
        return await asking

    try:
        *others, hasty = asyncio.run(play())
    finally:
        for line in lines:
            line.socket.close()
    assert hasty < statistics.median(others)
