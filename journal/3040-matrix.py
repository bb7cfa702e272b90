"""Which processors offer a model, how long they take to load it, and whether their answers differ.

PYTHONPATH=harness python journal/3040-matrix.py PHOTOS MODEL.onnx...

Each model takes one image in floats, channels first. Set TAILCUT to try another release.
"""

import json
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import onnx
from PIL import Image

import processors
from clients import request
from fleets import wait_until
from nodes import ANY_PORT, Nodes

KINDS = {"AVX-512": "", "AVX2": processors.AVX2, "SSE": processors.SSE}


def answers(frontend, name: str, images: np.ndarray) -> list:
    tensor = {"name": name, "datatype": "FP32", "shape": [1, *images.shape[1:]]}
    head = json.dumps({"inputs": [tensor | {"parameters": {"binary_data_size": images[0].nbytes}}]})
    headers = {"Inference-Header-Content-Length": len(head)}

    def ask(image: np.ndarray):
        code, body = request(frontend, "/v2/models/m/infer", head.encode() + image.data, headers)
        return code == 200 and np.hstack([it["data"] for it in body["outputs"]]).tolist()

    return [wait_until(lambda it=it: ask(it), "an answer") for it in images]


def row(model: Path, deployer: str, files: list[Path]) -> str:
    port = onnx.load(model).graph.input[0]
    size = [it.dim_value for it in port.type.tensor_type.shape.dim][2:]
    images = np.float32([Image.open(it).convert("RGB").resize(size) for it in files])
    images = np.ascontiguousarray(images.transpose(0, 3, 1, 2) - 127) / 128
    with tempfile.TemporaryDirectory() as folder, Nodes(Path(folder)) as nodes:
        on = {k: processors.preload(v, nodes.folder / f"{k}.so") for k, v in KINDS.items()}
        flags = ["--name=m", "--mean=127", "--std=128", "--resize=squeeze"]
        deploy = nodes.start("deploy", model, *flags, **on[deployer])
        assert not deploy.process.wait(), deploy.log.read_text()
        cells, first = [], None
        for kind in KINDS:
            began = time.monotonic()
            server = nodes.start("server", f"--listen={ANY_PORT}", "--lanes=1", **on[kind])
            log = server.log.read_text
            wait_until(lambda log=log: "loaded v" in log() or "cannot load" in log(), "a load")
            cell = "refuses" if "cannot load" in log() else f"{time.monotonic() - began:.1f} s"
            cell += " (trace)" * ("by way of" in log()) + ", imitates" * ("computed as" in log())
            if "loaded v" in log():
                given = np.array(answers(nodes.frontend(), port.name, images))
                first = given if first is None else first
                cell += f", off by {abs(given - first).max():.1g}"
            server.process.terminate()
            server.process.wait()
            cells.append(cell)
        return f"| {model.stem} | {deployer} | {' | '.join(cells)} |"


photos = sorted(Path(sys.argv[1]).iterdir())[::10][:24]
for path in sys.argv[2:]:
    for recorder in ["AVX-512", "AVX2"]:
        print(row(Path(path), recorder, photos), flush=True)
