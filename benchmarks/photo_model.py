"""Photos of any size, and a 224x224 colour model that takes next to no time."""

import hashlib
import io
import json
from pathlib import Path

import numpy as np
from onnx import TensorProto, helper, numpy_helper
from PIL import Image

SIDE, GRID, CLASSES, K = 224, 4, 10, 4
# The model is linear in the mean colours of a grid, so its parity model under `tile` is exact.
WEIGHTS = np.random.default_rng(0).normal(0, 0.003, (3, GRID, GRID, CLASSES)).astype(np.float32)
WEIGHTS -= WEIGHTS.mean(axis=(0, 1, 2))


def photo(width: int, height: int, seed: int) -> bytes:
    """Detail at every scale, as in nature. It compresses like a photo: about 2 bits a pixel."""
    rng, pixels = np.random.default_rng(seed), np.full((height, width, 3), 128.0, np.float32)
    for grain in (1, 2, 4, 8, 16, 32, 64, 128, 256):
        noise = rng.normal(
            128, 30, (height // grain + 1, width // grain + 1, 3 if grain > 8 else 1)
        )
        layer = Image.fromarray(noise.clip(0, 255).astype(np.uint8).squeeze())
        layer = np.atleast_3d(layer.resize((width, height), Image.Resampling.BILINEAR))
        pixels += (layer - np.float32(128)) * np.float32(0.2 * grain**0.25)
    file = io.BytesIO()
    Image.fromarray(pixels.clip(0, 255).astype(np.uint8)).save(file, "JPEG", quality=85)
    return file.getvalue()


def probabilities(jpeg: bytes) -> np.ndarray:
    """The right answer, by Pillow and NumPy."""
    pixels = np.array(Image.open(io.BytesIO(jpeg)).resize((SIDE, SIDE), Image.Resampling.BILINEAR))
    means = pixels.reshape(GRID, SIDE // GRID, GRID, SIDE // GRID, 3).mean(axis=(1, 3))
    odds = np.exp(np.einsum("yxc,cyxk->k", means, WEIGHTS))
    return odds / odds.sum()


def write_bundle(folder: Path) -> Path:
    image = (3, SIDE, SIDE)
    model = export({"image": image}, "scores", WEIGHTS, {})
    tiled, metadata = np.tile(WEIGHTS, (1, 2, 2, 1)), {"tailcut.trained_for": sha256(model)}
    parity = export({"parity": image, "present": (K,)}, "sum", tiled, metadata)
    files = {"model.onnx": model, "parity.onnx": parity}
    tensor = {"name": "image", "datatype": "UINT8", "shape": image, "layout": "CHW"}
    manifest = {
        "format": 1,
        "model": "colour",
        "version": "1",
        "input": tensor | {"mean": [0], "std": [1]},
        "output": {"name": "scores", "classes": CLASSES, "form": "logits", "labels": None},
        "code": {"name": "tile", "k": K, "losses_covered": 1},
        "files": {name: sha256(content) for name, content in files.items()},
        "measured": {"base_top1": None, "agreement": 1.0},
    }
    folder.mkdir()
    for name, content in {**files, "manifest.json": json.dumps(manifest).encode()}.items():
        (folder / name).write_bytes(content)
    return folder


def export(inputs: dict, output: str, weights: np.ndarray, metadata: dict) -> bytes:
    window = [SIDE // weights.shape[1]] * 2
    nodes = [
        helper.make_node("Cast", [next(iter(inputs))], ["pixels"], to=TensorProto.FLOAT),
        helper.make_node("AveragePool", ["pixels"], ["means"], kernel_shape=window, strides=window),
        helper.make_node("Flatten", ["means"], ["flat"]),
        helper.make_node("MatMul", ["flat", "weights"], [output]),
    ]
    port = helper.make_tensor_value_info
    graph = helper.make_graph(
        nodes,
        "colour",
        [port(name, TensorProto.UINT8, ["N", *shape]) for name, shape in inputs.items()],
        [port(output, TensorProto.FLOAT, ["N", CLASSES])],
        [numpy_helper.from_array(weights.reshape(-1, CLASSES), "weights")],
    )
    model = helper.make_model(graph, ir_version=8, opset_imports=[helper.make_opsetid("", 17)])
    helper.set_model_props(model, metadata)
    return model.SerializeToString()


def sha256(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()
