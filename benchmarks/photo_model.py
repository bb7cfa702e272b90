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
IMAGE = (3, SIDE, SIDE)
# The model is linear in the mean colours of a grid, which a filter that averages preserves.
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
    means = pixels.reshape(GRID, SIDE // GRID, GRID, SIDE // GRID, 3).mean(axis=(1, 3))
    odds = np.exp(np.einsum("yxc,cyxk->k", means, WEIGHTS))
    return odds / odds.sum()


def write_bundle(folder: Path, floats: bool) -> Path:
    """Under `parity`, as `tailcut train` makes it. Any filter costs the same as this average."""
    average = np.eye(3, dtype=int)[..., None, None] * np.pad(np.full((2, 2), 1024 // 4), 1)
    code = {
        "name": "parity",
        "k": K,
        "filter": {"weights": average.ravel().tolist(), "bias": [0] * 3},
    }
    datatype, mean, std = ("FP32", MEAN, STD) if floats else ("UINT8", 0, 1)
    tensor = {"datatype": datatype, "shape": IMAGE, "layout": "CHW", "mean": [mean], "std": [std]}
    handmade.write_bundle(folder, model(floats), parity_model(), tensor, code)
    return folder


def model(floats: bool) -> GraphProto:
    # Each class's weights add up to 0, so the mean that a float model takes away changes nothing.
    weights = WEIGHTS.reshape(-1, CLASSES) * (STD if floats else 1)
    image = port("image", TensorProto.FLOAT if floats else TensorProto.UINT8, ["N", *IMAGE])
    scores = port("scores", TensorProto.FLOAT, ["N", CLASSES])
    constants = [numpy_helper.from_array(weights, "weights")]
    return helper.make_graph(linear("image", GRID), "colour", [image], [scores], constants)


def parity_model() -> GraphProto:
    """Runs the model on each tile, and adds the probabilities in pairs as the decoder expects."""
    weights = np.einsum("cyxk,ia,jb->ciyjxabk", WEIGHTS, np.eye(2), np.eye(2))
    half, slot, label = CLASSES // 2, np.arange(K)[:, None], np.arange(CLASSES)
    owner = np.where(label < half, slot, (slot + 1 + label % half % (K - 1)) % K)
    constants = {
        "weights": np.float32(weights.reshape(-1, K * CLASSES)),
        "by_slot": np.int64([-1, K, CLASSES]),
        "last": np.int64([2]),
        "places": np.eye(K * half, dtype=np.float32)[(owner * half + label % half).ravel()],
    }
    nodes = [
        *linear("parity", 2 * GRID),
        node("Reshape", ["scores", "by_slot"], ["logits"]),
        node("Softmax", ["logits"], ["shares"]),
        node("Cast", ["present"], ["filled"], to=TensorProto.FLOAT),
        node("Unsqueeze", ["filled", "last"], ["mask"]),
        node("Mul", ["shares", "mask"], ["kept"]),
        node("Flatten", ["kept"], ["terms"]),
        node("MatMul", ["terms", "places"], ["pairs"]),
    ]
    shapes = {"parity": IMAGE, "present": (K,)}
    return helper.make_graph(
        nodes,
        "colour",
        [port(name, TensorProto.UINT8, ["N", *shape]) for name, shape in shapes.items()],
        [port("pairs", TensorProto.FLOAT, ["N", K * half])],
        [numpy_helper.from_array(value, name) for name, value in constants.items()],
    )


def linear(image: str, grid: int) -> list[NodeProto]:
    window = [SIDE // grid] * 2
    return [
        node("Cast", [image], ["pixels"], to=TensorProto.FLOAT),
        node("AveragePool", ["pixels"], ["means"], kernel_shape=window, strides=window),
        node("Flatten", ["means"], ["flat"]),
        node("MatMul", ["flat", "weights"], ["scores"]),
    ]
