"""The right answers: Python's onnxruntime, and the `parity` code as docs/bundles.md has it."""

import gzip
import hashlib
import json
from functools import cache, cached_property
from pathlib import Path

import numpy as np
import onnxruntime

DEMO = Path(__file__).parent.parent / "demo"
LEAST_PROBABILITY = 1e-6


@cache
def images() -> np.ndarray:
    data = gzip.decompress((DEMO / "images/t10k-images-idx3-ubyte.gz").read_bytes())
    return np.frombuffer(data, np.uint8, offset=16).reshape(-1, 1, 28, 28)


def softmax(logits):
    powers = np.exp(logits - logits.max(-1, keepdims=True))
    return powers / powers.sum(-1, keepdims=True)


def _session(model: bytes):
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    return onnxruntime.InferenceSession(model, options)


@cache
def _run_directly(model: bytes) -> np.ndarray:
    return _session(model).run(None, {"image": images()})[0]


@cache
def _run_nearby(model: bytes, pixels: bytes) -> tuple[np.ndarray, float]:
    image = np.frombuffer(pixels, np.uint8).reshape(1, 1, 28, 28)
    nudges = np.random.default_rng(0).choice((-1, 1), (64, 1, 28, 28))
    nudges[0], nudges[1], nudges[2] = 0, -1, 1
    nearby = np.clip(image + nudges, 0, 255).astype(np.uint8)
    logs = np.log(softmax(_session(model).run(None, {"image": nearby})[0]))
    return logs[0], np.abs(logs - logs[0]).max()


class Version:
    def __init__(self, folder: Path):
        self.folder = folder
        manifest = (folder / "manifest.json").read_bytes()
        self.digest = hashlib.sha256(manifest).hexdigest()
        self.labels = json.loads(manifest)["output"]["labels"]
        self.code = json.loads(manifest)["code"]
        assert (self.code["name"], self.code["k"]) == ("parity", 4), "the only code written here"

    @cached_property
    def scores(self) -> np.ndarray:
        """The exact output for each image."""
        return _run_directly(self._model)

    def near(self, pixels: bytes) -> tuple[np.ndarray, float]:
        """An image's log probabilities, and how far one grey level in every pixel moves them."""
        return _run_nearby(self._model, pixels)

    @cached_property
    def _model(self) -> bytes:
        return (self.folder / "model.onnx").read_bytes()

    @cached_property
    def _parity_model(self):
        return _session((self.folder / "parity.onnx").read_bytes())

    @cached_property
    def _tiles(self) -> np.ndarray:
        weights = np.reshape(self.code["filter"]["weights"], (4, 4))
        padded = np.pad(images()[:, 0].astype(np.int64), ((0, 0), (1, 1), (1, 1)))
        windows = np.lib.stride_tricks.sliding_window_view(padded, (4, 4), (1, 2))[:, ::2, ::2]
        sums = (windows * weights).sum((-1, -2)) + self.code["filter"]["bias"][0]
        return np.clip((sums + 512) // 1024, 0, 255).astype(np.uint8)

    def rebuild(self, groups: np.ndarray, slot: int) -> np.ndarray:
        """The probabilities of the member in `slot`, for each row of image numbers."""
        size = groups.shape[1]
        [pairs] = self._parity_model.run(["pairs"], {"parity": self._tiles[groups][:, :, None]})
        known = np.zeros_like(pairs)
        for member in set(range(size)) - {slot}:
            known[:, _values_of(member)] += softmax(self.scores[groups[:, member]])
        rest = (pairs - known) / (1 + self._size(size)["discount"] * known)
        rebuilt = np.maximum(rest[:, _values_of(slot)], LEAST_PROBABILITY)
        return rebuilt / rebuilt.sum(1, keepdims=True)

    def confidence(self, probabilities: np.ndarray, size: int) -> np.ndarray:
        ranked = np.sort(probabilities)
        gaps, confidences = np.transpose(self._size(size)["confidence"])
        return np.interp(ranked[:, -1] - ranked[:, -2], gaps, confidences)

    def _size(self, members: int) -> dict:
        [only] = (size for size in self.code["sizes"] if size["members"] == members)
        return only


def _values_of(slot: int, k=4, half=5) -> list[int]:
    """Where in `pairs` a member's probability for each class goes."""
    own = [slot * half + column for column in range(half)]
    return own + [(slot + 1 + column % (k - 1)) % k * half + column for column in range(half)]


@cache
def versions(folder: Path) -> dict[str, Version]:
    return {bundle.name: Version(bundle) for bundle in (folder / "bundles").iterdir()}
