"""Photos of any size, and a 224x224 colour model that takes next to no time."""

import io
from pathlib import Path

import numpy as np
from onnx import GraphProto, TensorProto, helper, numpy_helper
from PIL import Image

import handmade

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
    model = graph({"image": image}, "scores", WEIGHTS)
    parity = graph({"parity": image, "present": (K,)}, "sum", np.tile(WEIGHTS, (1, 2, 2, 1)))
    tensor = {"datatype": "UINT8", "shape": image, "layout": "CHW", "mean": [0], "std": [1]}
    handmade.write_bundle(folder, model, parity, tensor, {"name": "tile", "k": K})
    return folder


def graph(inputs: dict, output: str, weights: np.ndarray) -> GraphProto:
    window = [SIDE // weights.shape[1]] * 2
    nodes = [
        helper.make_node("Cast", [next(iter(inputs))], ["pixels"], to=TensorProto.FLOAT),
        helper.make_node("AveragePool", ["pixels"], ["means"], kernel_shape=window, strides=window),
        helper.make_node("Flatten", ["means"], ["flat"]),
        helper.make_node("MatMul", ["flat", "weights"], [output]),
    ]
    port = helper.make_tensor_value_info
    return helper.make_graph(
        nodes,
        "colour",
        [port(name, TensorProto.UINT8, ["N", *shape]) for name, shape in inputs.items()],
        [port(output, TensorProto.FLOAT, ["N", CLASSES])],
        [numpy_helper.from_array(weights.reshape(-1, CLASSES), "weights")],
    )
