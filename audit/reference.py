"""The right answers: Python's onnxruntime, and the `parity` code as docs/bundles.md has it."""

import hashlib
import json
from functools import cache, cached_property
from pathlib import Path

import numpy as np
import onnxruntime

LEAST_PROBABILITY = 1e-6
STAMP_BITS = 48


def softmax(logits):
    powers = np.exp(logits - logits.max(-1, keepdims=True))
    return powers / powers.sum(-1, keepdims=True)


@cache
def _session(model: bytes):
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    return onnxruntime.InferenceSession(model, options)


@cache
def album(folder: Path, model: str) -> np.ndarray:
    return np.load(folder / f"albums/{model}.npy")


def pixels_of(album: np.ndarray, numbers) -> np.ndarray:
    """A number beyond the album's end is one of its images, stamped so that it is new."""
    stamps, places = np.divmod(np.asarray(numbers, np.int64), len(album))
    pixels, shifts = album[places], np.arange(0, STAMP_BITS, 4)
    pixels[:, 0, pixels.shape[2] // 2, : len(shifts)] ^= np.uint8(stamps[:, None] >> shifts & 15)
    return pixels


class Version:
    # Versions with the same weights share these.
    _near = {}

    def __init__(self, bundle: Path):
        self.bundle = bundle
        text = (bundle / "manifest.json").read_bytes()
        self.digest, self.manifest = hashlib.sha256(text).hexdigest(), json.loads(text)
        self.model, self.name = self.manifest["model"], self.manifest["version"]
        self.input, self.output = self.manifest["input"], self.manifest["output"]
        self.code = self.manifest.get("code")
        self.other_names = [each["name"] for each in self.manifest.get("other_outputs", [])]
        self.is_tagger = self.output["form"] == "tag-probabilities"
        assert self.is_tagger or self.output["form"] == "logits", "the only forms written here"
        assert not self.code or (self.code["name"], self.code["k"]) == ("parity", 4)

    @property
    def images(self) -> np.ndarray:
        return album(self.bundle.parent.parent, self.model)

    def tensor(self, pixels: np.ndarray) -> np.ndarray:
        if self.input["datatype"] == "UINT8":
            return pixels
        mean, std = (np.float32(self.input[key]).reshape(-1, 1, 1) for key in ("mean", "std"))
        return (pixels.astype(np.float32) - mean) / std

    def run(self, pixels: np.ndarray) -> list[np.ndarray]:
        """The scores and then any other outputs, with each image run alone."""
        session, names = _session(self._weights), [self.output["name"], *self.other_names]
        rows = [session.run(names, {self.input["name"]: self.tensor(row[None])}) for row in pixels]
        return [np.concatenate(output) for output in zip(*rows, strict=True)]

    def outputs(self, numbers) -> list[np.ndarray]:
        """The exact outputs for these images."""
        return self.run(pixels_of(self.images, numbers))

    def scores(self, numbers) -> np.ndarray:
        return self.outputs(numbers)[0]

    def probabilities(self, scores: np.ndarray) -> np.ndarray:
        return scores if self.is_tagger else softmax(scores)

    def agree(self, ours: np.ndarray, theirs: np.ndarray) -> np.ndarray:
        """For each row, whether two outputs have the same label, or the same set of tags."""
        if self.is_tagger:
            threshold = self.output["threshold"]
            return ((ours >= threshold) == (theirs >= threshold)).all(1)
        return ours.argmax(1) == theirs.argmax(1)

    def near(self, pixels: np.ndarray) -> tuple[np.ndarray, float]:
        """An image's log probabilities, and how far one grey level in every pixel moves them."""
        key = self.model, self._weights, pixels.tobytes()
        if key not in self._near:
            nudges = np.random.default_rng(0).choice((-1, 1), (64, *pixels.shape))
            nudges[0], nudges[1], nudges[2] = 0, -1, 1
            [scores, *_] = self.run(np.clip(pixels + nudges, 0, 255).astype(np.uint8))
            logs = np.log(self.probabilities(scores))
            self._near[key] = logs[0], np.abs(logs - logs[0]).max()
        return self._near[key]

    @cached_property
    def _weights(self) -> bytes:
        return (self.bundle / "model.onnx").read_bytes()

    @property
    def sizes(self) -> list[dict]:
        return self.code["sizes"]

    def rebuild(self, groups: np.ndarray, slot: int, size: dict) -> np.ndarray:
        """The probabilities of the member in `slot`, for each row of image numbers."""
        tiles = np.uint8(self.tiles(pixels_of(self.images, groups.ravel()), size))
        pairs = self._run_parity(tiles.reshape(*groups.shape, *tiles.shape[1:]))
        known, classes = np.zeros_like(pairs), self.output["classes"]
        for member in set(range(groups.shape[1])) - {slot}:
            theirs = self.probabilities(self.scores(groups[:, member]))
            known[:, _values_of(member, classes)] += theirs
        rest = ((pairs - known) / (1 + size.get("discount", 0) * known))[
            :, _values_of(slot, classes)
        ]
        if self.is_tagger:
            return rest.clip(LEAST_PROBABILITY, 1 - LEAST_PROBABILITY)
        rebuilt = np.maximum(rest, LEAST_PROBABILITY)
        return rebuilt / rebuilt.sum(1, keepdims=True)

    def confidence(self, probabilities: np.ndarray, size: dict) -> np.ndarray:
        if self.is_tagger:
            above = probabilities - (threshold := self.output["threshold"])
            gap = np.maximum(above / (1 - threshold), -above / threshold).min(1)
        else:
            gap = np.diff(np.sort(probabilities)[:, -2:])[:, 0]
        if not size.get("confidence"):
            return np.full(len(gap), size["agreement"])
        return np.interp(gap, *np.transpose(size["confidence"]))

    def tiles(self, images: np.ndarray, size: dict) -> np.ndarray:
        images = images.astype(np.int64)
        if "window" not in size:
            weights = np.reshape(self.code["filter"]["weights"], (4, 4))
            padded = np.pad(images, ((0, 0), (0, 0), (1, 1), (1, 1)))
            windows = np.lib.stride_tricks.sliding_window_view(padded, (4, 4), (2, 3))
            sums = (windows[:, :, ::2, ::2] * weights).sum((-1, -2))
            return np.clip((sums + self.code["filter"]["bias"][0] + 512) // 1024, 0, 255)
        top, left, height, width = size["window"]
        if size["tile"] == [height, width]:
            return images[:, :, top : top + height, left : left + width]
        shrunk = _shrink(images.swapaxes(2, 3), top, height, size["tile"][0]).swapaxes(2, 3)
        return _shrink(shrunk, left, width, size["tile"][1])

    def _run_parity(self, tiles: np.ndarray) -> np.ndarray:
        session = _session((self.bundle / "parity.onnx").read_bytes())
        return np.concatenate([session.run(None, {"parity": each[None]})[0] for each in tiles])


def _shrink(images: np.ndarray, start: int, length: int, count: int) -> np.ndarray:
    """Along the last axis. Floats hold these whole numbers exactly, and multiply faster."""
    places = start + (np.arange(count)[:, None] + 0.5) * (length / count) - 0.5
    far = np.abs(np.arange(images.shape[-1]) - places)
    inner, outer = (1.5 * far - 2.5) * far * far + 1, -0.5 * (((far - 5) * far + 8) * far - 4)
    weights = np.select([far < 1, far < 2], [inner, outer])
    weights /= weights.cumsum(1)[:, -1:]
    one = 2**15 if _rounded(weights.max() * 2**15) < 2**15 else 2**14
    return ((images @ _rounded(weights * one).T + one // 2) // one).clip(0, 255)


def _rounded(values):
    """With halves away from zero."""
    return np.trunc(values + np.copysign(0.5, values))


def _values_of(slot: int, classes: int, k=4) -> list[int]:
    """Where in `pairs` a member's probability for each class goes."""
    half = -(-classes // 2)
    own = [slot * half + column for column in range(half)]
    other = [(slot + 1 + column % (k - 1)) % k * half + column for column in range(classes - half)]
    return own + other


@cache
def versions(folder: Path) -> dict[str, Version]:
    """By digest, since a name may be given to other weights once the store has lost it."""
    return {each.digest: each for each in map(Version, (folder / "bundles").iterdir())}


@cache
def any_version(folder: Path, model: str) -> Version:
    """For what all of a model's versions have in common."""
    return Version(folder / "bundles" / ("2" if model == "fashion" else model))
