"""An outside backend, as docs/backends.md describes one, that can be told to misbehave.

Like Triton, it may run requests that arrive together as one batch.
"""

import argparse
import asyncio
import hashlib
import json
import os
import time
from collections import defaultdict
from pathlib import Path

import numpy as np
import onnxruntime
from aiohttp import web

from .models import CRASHES, HANGS, MEAN, SHADES, STD

TYPES = {"UINT8": np.uint8, "FP32": np.float32}
HEAD_LENGTH = "Inference-Header-Content-Length"
DIED_OF_POISON = 66


class Backend:
    def __init__(self, bundles: Path, batches: bool):
        self.bundles, self.batches = bundles, batches
        self.sessions, self.waiting = {}, defaultdict(list)
        self.vice, self.last = "none", {}

    def application(self) -> web.Application:
        app = web.Application(client_max_size=1 << 24)
        for path in ("", "/health/{state}", "/models/{model}", "/models/{model}/ready"):
            app.router.add_get(f"/v2{path}", self.about)
        app.router.add_post("/v2/models/{model}/infer", self.infer)
        app.router.add_post("/misbehave/{vice}", self.misbehave)
        return app

    def session(self, name: str):
        if name not in self.sessions:
            digest = name.removesuffix("-parity")[-16:]
            manifests = self.bundles.glob("*/manifest.json")
            found = [
                m for m in manifests if hashlib.sha256(m.read_bytes()).hexdigest()[:16] == digest
            ]
            if not found:
                raise web.HTTPNotFound
            options = onnxruntime.SessionOptions()
            options.intra_op_num_threads = 1
            file = found[0].with_name("parity.onnx" if name.endswith("-parity") else "model.onnx")
            self.sessions[name] = onnxruntime.InferenceSession(file, options)
        return self.sessions[name]

    async def about(self, request):
        if "model" in request.match_info:
            self.session(request.match_info["model"])
        return web.json_response({"name": "audit", "extensions": ["binary_tensor_data"]})

    async def misbehave(self, request):
        self.vice = request.match_info["vice"]
        return web.Response()

    async def infer(self, request):
        name, body = request.match_info["model"], await request.read()
        session, at = self.session(name), int(request.headers[HEAD_LENGTH])
        head, inputs = json.loads(body[:at]), {}
        for tensor in head["inputs"]:
            data = body[at : at + tensor["parameters"]["binary_data_size"]]
            array = np.frombuffer(data, TYPES[tensor["datatype"]])
            inputs[tensor["name"]], at = array.reshape(tensor["shape"]), at + len(data)
        if name.startswith("tagger-"):
            _succumb(*inputs.values())
        outputs = await self._run(session, inputs)
        named = dict(zip((each.name for each in session.get_outputs()), outputs, strict=True))
        wanted = [each["name"] for each in head.get("outputs", [])] or named
        answer = head.get("id"), name, {each: named[each] for each in wanted}
        return _response(*self._spoil(*answer))

    async def _run(self, session, inputs) -> list:
        if not self.batches or session.get_inputs()[0].shape[0] == 1:
            return session.run(None, inputs)
        key = session, *(array.shape for array in inputs.values())
        loop, batch = asyncio.get_running_loop(), self.waiting[key]
        if not batch:
            loop.call_later(0.001, self._run_batch, key)
        batch.append((inputs, result := loop.create_future()))
        return await result

    def _run_batch(self, key):
        rows, results = zip(*self.waiting.pop(key), strict=True)
        inputs = {name: np.concatenate([row[name] for row in rows]) for name in rows[0]}
        outputs = key[0].run(None, inputs)
        for row, result in enumerate(results):
            result.set_result([output[row : row + 1] for output in outputs])

    def _spoil(self, request_id, name, outputs):
        """Each vice is one that the documents say is caught, and spoils one answer in five."""
        earlier = self.last.get(name)
        self.last[name] = answer = request_id, name, outputs
        if self.vice == "none" or not earlier or os.urandom(1)[0] % 5:
            return answer
        return {
            "cross": earlier,
            "misname": (request_id, "another", earlier[2]),
            "shorten": (request_id, name, {key: each[..., 1:] for key, each in outputs.items()}),
            "nan": (request_id, name, {key: each * np.nan for key, each in outputs.items()}),
        }[self.vice]


def _succumb(images: np.ndarray):
    """A parity query carries its members' poison."""
    for image in images.reshape(-1, np.prod(images.shape[-3:])):
        if image.min() == image.max():
            shade = image[0] if image.dtype == np.uint8 else round(image[0] * STD + MEAN)
            if shade in (SHADES[CRASHES], SHADES[HANGS]):
                print("poisoned", flush=True)
                time.sleep(3600 if shade == SHADES[HANGS] else 0)
                os._exit(DIED_OF_POISON)


def _response(request_id, name, outputs) -> web.Response:
    described = [
        {"name": key, "datatype": "FP32", "shape": each.shape}
        | {"parameters": {"binary_data_size": each.nbytes}}
        for key, each in outputs.items()
    ]
    head = json.dumps({"id": request_id, "model_name": name, "outputs": described}).encode()
    body = head + b"".join(each.tobytes() for each in outputs.values())
    return web.Response(body=body, headers={HEAD_LENGTH: str(len(head))})


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("address")
    parser.add_argument("bundles", type=Path)
    # Mixes requests, as Triton may. Off, so that the audit has both kinds: it turns this on for
    # every other backend. It gains nothing to measure (journal 080).
    parser.add_argument("--batches", action="store_true")
    arguments = parser.parse_args()
    app = Backend(arguments.bundles, arguments.batches).application()
    host, port = arguments.address.split(":")
    quiet = {"access_log": None, "print": lambda _: print("ready", flush=True)}
    web.run_app(app, host=host, port=int(port), backlog=1024, **quiet)


if __name__ == "__main__":
    main()
