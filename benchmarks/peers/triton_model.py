"""The model as Triton's Python backend runs it. Each instance is a process, and one lane."""

import json
from typing import Any

import triton_python_backend_utils as triton  # type: ignore[import-not-found]
from inference import ARRIVED, Inference


class TritonPythonModel:
    def initialize(self, args: dict[str, str]) -> None:
        given = json.loads(args["model_config"])["parameters"]
        fleet, index = json.loads(given["server"]["string_value"])
        self.inference = Inference(fleet, index, args["model_instance_name"])

    def execute(self, requests: list[Any]) -> list[Any]:
        return [self.answer(request) for request in requests]

    def answer(self, request: Any) -> Any:
        inference, manifest = self.inference, self.inference.manifest
        if inference.is_too_late(int(json.loads(request.parameters())[ARRIVED])):
            late = triton.TritonError("too late to start", triton.TritonError.UNAVAILABLE)
            return triton.InferenceResponse(error=late)
        photo = request.inputs()[0].as_numpy()[0]
        scores = triton.Tensor(manifest["output"]["name"], inference.run(photo, is_photo=True))
        return triton.InferenceResponse([scores])
