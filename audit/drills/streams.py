"""Promise 1 on a gRPC stream: a message's deadline runs while its frontend or proxy is frozen."""

import asyncio
import signal
from collections import Counter

import grpc
import numpy as np
from tritonclient.grpc import service_pb2, service_pb2_grpc

from ..plan import DEADLINE_MS
from ..responses import TOLERANCE
from .fleet import Fleet, Node

FROZEN_S = 3 * DEADLINE_MS / 1000
TURNS = 10
# The kernel keeps only the last packet's stamp. A ping late in a freeze would hide the age of the
# messages before it, and they would rightly be refused as `overloaded`.
NO_PINGS = [("grpc.http2.bdp_probe", 0)]


async def frozen_streams(fleet: Fleet):
    await fleet.start(servers=5, frontends=1)
    for door in (fleet.frontends[0], await fleet.add_proxy()):
        async with grpc.aio.insecure_channel(door.grpc, NO_PINGS) as channel:
            stream = service_pb2_grpc.GRPCInferenceServiceStub(channel).ModelStreamInfer()
            awake, frozen = Counter(), Counter()
            for _ in range(TURNS):
                awake.update(await _send(fleet, stream, door, 3, 0))
                await asyncio.sleep(0.2)
                frozen.update(await _send(fleet, stream, door, 3, FROZEN_S))
            await stream.done_writing()
            fleet.expect(await stream.read() is grpc.aio.EOF, f"{door.name} ended its stream")
        fleet.expect(
            awake["exact"] and not {"wrong", "unasked"} & set(awake),
            f"{door.name} awake: {dict(awake)}",
        )
        fleet.expect(set(frozen) == {"deadline"}, f"{door.name} frozen: {dict(frozen)}")


async def _send(fleet: Fleet, stream, door: Node, count: int, frozen_s: float) -> list[str]:
    images = {fleet.random.randbytes(8).hex(): fleet.new_image() for _ in range(count)}
    if frozen_s:
        door.process.send_signal(signal.SIGSTOP)
        await asyncio.sleep(0.05)
    for name, image in images.items():
        request = service_pb2.ModelInferRequest(model_name="fashion", id=name)
        request.inputs.add(name="image", datatype="UINT8", shape=[1, *image.shape])
        request.raw_input_contents.append(image.tobytes())
        request.parameters["timeout"].int64_param = DEADLINE_MS * 1000
        await stream.write(request)
    await asyncio.sleep(frozen_s)
    door.process.send_signal(signal.SIGCONT)
    return [_kind(fleet, await stream.read(), images) for _ in range(count)]


def _kind(fleet: Fleet, message, owed: dict) -> str:
    response = message.infer_response
    if (image := owed.pop(response.id, None)) is None:
        return "unasked"
    if message.error_message:
        return message.error_message.partition(":")[0]
    kind = response.parameters["kind"].string_param
    error = np.frombuffer(response.raw_output_contents[0], "f") - fleet.version.run(image[None])[0]
    return "wrong" if kind == "exact" and not np.abs(error).max() <= TOLERANCE else kind


DRILLS = [frozen_streams]
