"""How long each kind of upload takes by each way in, for a trivial model with ResNet-18's recipe.

Each figure is the median in ms of requests sent one at a time. cost.md has the results.

    PYTHONPATH=harness .venv/bin/python benchmarks/uploads.py SMALL.jpg LARGE.jpg
"""

import argparse
import http.client
import io
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import tritonclient.grpc
from decoding import RECIPE, trivial_model
from PIL import Image

import debian
from fleets import wait_until
from nodes import Nodes
from proxies import running_proxy
from tailcut.client import BadRequest, Client

MODELS = ["a", "b", "c"]


def kinds(jpeg: Path, folder: Path) -> dict[str, bytes]:
    def saved(kind: str, **options: object) -> bytes:
        Image.open(jpeg).save(file := io.BytesIO(), kind, **options)
        return file.getvalue()

    encoder, libraries = debian.heif_encoder()
    command: list[str | Path] = [
        encoder,
        jpeg,
        "-o",
        folder / "photo.heic",
        "-p",
        "preset=ultrafast",
    ]
    environment = os.environ | {"LD_LIBRARY_PATH": libraries}
    subprocess.run(command, check=True, capture_output=True, env=environment)
    return {
        "JPEG": jpeg.read_bytes(),
        "motion photo": jpeg.read_bytes() + np.random.default_rng(0).bytes(8 << 20),
        "progressive": saved("JPEG", quality=88, progressive=True),
        "WebP": saved("WEBP", method=0),
        "GIF": saved("GIF"),
        "HEIC": (folder / "photo.heic").read_bytes(),
        "AVIF": saved("AVIF", quality=60, speed=9),
    }


def post(connection: http.client.HTTPConnection, path: str, file: bytes) -> bool:
    connection.request("POST", path, file)
    response = connection.getresponse()
    return b'"error"' not in response.read()


def call(stub: Any, file: bytes, models: Sequence[str] = MODELS[:1], **parameters: str) -> object:
    """With the protocol's own stub, as Triton's client takes only a number for a priority."""
    request = tritonclient.grpc.service_pb2.ModelInferRequest(
        model_name=",".join(models),
        parameters={name: {"string_param": value} for name, value in parameters.items()},
        inputs=[{"name": "image", "datatype": "BYTES", "shape": [1]}],
        raw_input_contents=[len(file).to_bytes(4, "little") + file],
    )
    return stub.ModelInfer(request)


def medians(ways: list[Callable[[], object] | None]) -> str:
    """The ways take turns, for five rounds at the least."""
    times: list[list[float]] = [[] for _ in ways]
    end = time.monotonic() + 2
    while time.monotonic() < end or max(map(len, times)) < 5:
        for way, took in zip(ways, times, strict=True):
            start = time.monotonic()
            try:
                if way:
                    if not way():
                        return "refused"
                    took.append(1e3 * (time.monotonic() - start))
            except BadRequest as refusal:
                return str(refusal)
    return " | ".join(f"{statistics.median(took):.1f}" if took else "" for took in times)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("jpegs", type=Path, nargs="+")
    jpegs = parser.parse_args().jpegs
    with tempfile.TemporaryDirectory() as folder, Nodes(Path(folder)) as nodes:
        nodes.environment["LD_LIBRARY_PATH"] = debian.heif_encoder()[1]
        for name in MODELS:
            nodes.run(
                "deploy", trivial_model(nodes.folder), "--form=logits", f"--name={name}", *RECIPE
            )
        nodes.server(lanes=3).ready()
        fleet = nodes.frontend()
        proxy = nodes.enter_context(running_proxy([fleet.http]))
        python = nodes.enter_context(Client(fleet.http, "a", deadline=20))
        direct, proxied = (http.client.HTTPConnection(door.http) for door in (fleet, proxy))
        channel = tritonclient.grpc.grpc.insecure_channel(fleet.grpc)
        grpc = tritonclient.grpc.service_pb2_grpc.GRPCInferenceServiceStub(channel)
        several = "/classify?models=" + ",".join(MODELS)
        wait_until(lambda: post(direct, several, jpegs[0].read_bytes()), "the models")

        print("| | HTTP | gRPC | Proxy | Python |\n|---|--:|--:|--:|--:|")
        for jpeg in jpegs:
            files, (width, height) = kinds(jpeg, nodes.folder), Image.open(jpeg).size
            rows: dict[str, list[Callable[[], object] | None]] = {}
            for kind, file in files.items():
                rows[kind] = [
                    partial(post, direct, "/classify", file),
                    partial(call, grpc, file),
                    partial(post, proxied, "/classify", file),
                    partial(python.classify, file),
                ]
            options: dict[str, tuple[str, dict[str, Any]]] = {
                "JPEG, three models": (several, {"models": MODELS}),
                "JPEG, background": ("/classify?priority=background", {"priority": "background"}),
            }
            for kind, (path, given) in options.items():
                rows[kind] = [
                    partial(post, direct, path, files["JPEG"]),
                    partial(call, grpc, files["JPEG"], **given),
                    partial(post, proxied, path, files["JPEG"]),
                    partial(python.classify, files["JPEG"], **given),
                ]
            rows["PIL, just opened"] = [None, None, None, partial(opened, python, jpeg)]
            rows["PIL, in memory"] = [
                None,
                None,
                None,
                partial(python.classify, Image.open(jpeg).copy()),
            ]
            for kind, ways in rows.items():
                print(f"| {width}x{height} {kind} | {medians(ways)} |", flush=True)


def opened(client: Client, path: Path) -> object:
    with Image.open(path) as image:
        return client.classify(image)


if __name__ == "__main__":
    main()
