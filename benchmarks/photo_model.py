"""Photos of any size, and a 224x224 colour model that takes next to no time."""

import io
from pathlib import Path

import numpy as np
from onnx import GraphProto, NodeProto, TensorProto, helper, numpy_helper
from onnx.helper import make_node as node
from onnx.helper import make_tensor_value_info as port
from PIL import Image

import handmade

SIDE, GRID, CLASSES, K = 224, 4, 10, 4
# The crop that `tailcut train` chooses for EfficientNet-Lite0's full groups.
START, TILE = 32, 176
IMAGE = (3, SIDE, SIDE)
# The model is linear in the mean colours of a grid on that crop, so reconstructions are right too.
WEIGHTS = np.random.default_rng(0).normal(0, 0.003, (3, GRID, GRID, CLASSES)).astype(np.float32)
WEIGHTS -= WEIGHTS.mean(axis=(0, 1, 2))
MEAN, STD = 128, 64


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
    crop = pixels[START : START + TILE, START : START + TILE]
    means = crop.reshape(GRID, TILE // GRID, GRID, TILE // GRID, 3).mean(axis=(1, 3))
    odds = np.exp(np.einsum("yxc,cyxk->k", means, WEIGHTS))
    return odds / odds.sum()


def write_bundle(folder: Path, floats: bool) -> Path:
    """Under `parity`, as `tailcut train` makes it for a photo classifier."""
    size = {"time": 1, "work": 1, "agreement": 1, "confidence": []}
    size |= {"tile": [TILE, TILE], "window": [START, START, TILE, TILE]}
    code = {"name": "parity", "k": K, "sizes": [size | {"members": K - n} for n in range(K)]}
    datatype, mean, std = ("FP32", MEAN, STD) if floats else ("UINT8", 0, 1)
    tensor = {"datatype": datatype, "shape": IMAGE, "layout": "CHW", "mean": [mean], "std": [std]}
    tensor["reduce_to"] = 256
    handmade.write_bundle(folder, model(floats), parity_model(), tensor, code)
    return folder


def model(floats: bool) -> GraphProto:
    # Each class's weights add up to 0, so the mean that a float model takes away changes nothing.
    weights = WEIGHTS.reshape(-1, CLASSES) * (STD if floats else 1)
    image = port("image", TensorProto.FLOAT if floats else TensorProto.UINT8, ["N", *IMAGE])
    scores = port("scores", TensorProto.FLOAT, ["N", CLASSES])
    constants = {
        "weights": weights,
        "starts": np.int64([START, START]),
        "ends": np.int64([START + TILE] * 2),
        "axes": np.int64([2, 3]),
    }
    nodes = [node("Slice", ["image", "starts", "ends", "axes"], ["crop"]), *linear("crop")]
    return helper.make_graph(nodes, "colour", [image], [scores], tensors(constants))


def parity_model() -> GraphProto:
    """Runs the model on each tile, and adds the probabilities in pairs as the decoder expects."""
    half, slot, label = CLASSES // 2, np.arange(K)[:, None], np.arange(CLASSES)
    owner = np.where(label < half, slot, (slot + 1 + label % half % (K - 1)) % K)
    constants = {
        "weights": WEIGHTS.reshape(-1, CLASSES),
        "by_member": np.int64([-1, 3, TILE, TILE]),
        "in_a_row": np.int64([1, -1]),
        "first": np.int64([0]),
        "places": np.eye(K * half, dtype=np.float32)[(owner * half + label % half).ravel()],
    }
    nodes = [
        node("Reshape", ["parity", "by_member"], ["tiles"]),
        *linear("tiles"),
        node("Softmax", ["scores"], ["shares"]),
        node("Reshape", ["shares", "in_a_row"], ["terms"]),
        node("Shape", ["terms"], ["count"], start=1),
        node("Slice", ["places", "first", "count"], ["filled"]),
        node("MatMul", ["terms", "filled"], ["pairs"]),
    ]
    parity = port("parity", TensorProto.UINT8, [1, "members", 3, TILE, TILE])
    pairs = port("pairs", TensorProto.FLOAT, [1, K * half])
    return helper.make_graph(nodes, "colour", [parity], [pairs], tensors(constants))


def tensors(constants: dict[str, np.ndarray]) -> list[TensorProto]:
    return [numpy_helper.from_array(value, name) for name, value in constants.items()]


def linear(image: str) -> list[NodeProto]:
    window = [TILE // GRID] * 2
    return [
        node("Cast", [image], ["pixels"], to=TensorProto.FLOAT),
        node("AveragePool", ["pixels"], ["means"], kernel_shape=window, strides=window),
        node("Flatten", ["means"], ["flat"]),
        node("MatMul", ["flat", "weights"], ["scores"]),
    ]
