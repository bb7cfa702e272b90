"""Sends the images on stdin with kserve's clients, and prints the answers as JSON.

It is a process of its own because kserve and tritonclient register the same protobuf names, and
cannot both be imported.
"""

import asyncio
import json
import sys

import numpy as np
from kserve import InferenceGRPCClient, InferenceRESTClient, InferInput, InferRequest, RESTConfig
from kserve.protocol.infer_type import to_http_parameters


def infer_request(batch: np.ndarray, binary: bool) -> InferRequest:
    tensor = InferInput("image", list(batch.shape), "UINT8")
    tensor.set_data_from_numpy(batch, binary_data=binary)
    # Over gRPC, kserve can send a fraction only as text.
    parameters = {"timeout": 30_000_000, "min_confidence": "0.5"}
    return InferRequest("fashion", [tensor], request_id="from-kserve", parameters=parameters)


async def main(http_address: str, grpc_address: str):
    batch = np.frombuffer(sys.stdin.buffer.read(), np.uint8).reshape(-1, 1, 28, 28)
    url = f"http://{http_address}"
    responses = []
    async with (
        InferenceRESTClient(RESTConfig(protocol="v2")) as rest,
        InferenceGRPCClient(grpc_address) as grpc,
    ):
        assert await rest.is_server_live(url) and await grpc.is_server_live()
        assert await rest.is_server_ready(url) and await grpc.is_server_ready()
        assert await rest.is_model_ready(url, "fashion") and await grpc.is_model_ready("fashion")
        for binary in (False, True):
            responses.append(await rest.infer(url, infer_request(batch, binary), "fashion"))
            responses.append(await grpc.infer(infer_request(batch, binary)))
    answers = [
        {
            "id": response.id,
            "parameters": to_http_parameters(response.parameters),
            "scores": response.outputs[0].as_numpy().tolist(),
        }
        for response in responses
    ]
    json.dump(answers, sys.stdout)


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
