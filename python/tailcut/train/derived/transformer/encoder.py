"""A transformer encoder in floats."""

from dataclasses import dataclass

import numpy as np
import onnx


@dataclass
class Linear:
    weights: np.ndarray
    """Inputs by outputs."""
    bias: np.ndarray

    def __call__(self, x: np.ndarray) -> np.ndarray:
        rows: np.ndarray = x.reshape(-1, x.shape[-1]) @ self.weights + self.bias
        return rows.reshape(*x.shape[:-1], -1)

    def times(self, factors: np.ndarray | float) -> "Linear":
        return Linear(self.weights * factors, self.bias * factors)


@dataclass
class Norm:
    scale: np.ndarray
    shift: np.ndarray
    epsilon: float

    def __call__(self, x: np.ndarray) -> np.ndarray:
        x = x - x.mean(-1, keepdims=True)
        spread: np.ndarray = np.sqrt((x * x).mean(-1, keepdims=True) + self.epsilon)
        return np.asarray(x / spread * self.scale + self.shift)


@dataclass
class Activation:
    """`max(x, 0) - a * p(a)^4`, where `a = min(|x|, reach)`. That fits GELU, SiLU and ReLU."""

    reach: float
    polynomial: np.ndarray
    """Five coefficients, the highest power's first."""

    def __call__(self, x: np.ndarray) -> np.ndarray:
        size = np.minimum(np.abs(x), self.reach)
        root = np.polyval(self.polynomial, size)
        return np.asarray(np.maximum(x, 0) - size * np.square(np.square(root)))


@dataclass
class Layer:
    first_norm: Norm
    query: Linear
    key: Linear
    value: Linear
    mix: Linear
    second_norm: Norm
    expand: Linear
    activation: Activation
    project: Linear
    head: int
    """The channels of one head of attention."""

    def run(self, x: np.ndarray) -> dict[str, np.ndarray]:
        """Its `output` for [images, tokens, width], and what each product reads."""
        first = self.first_norm(x)
        query, key, value = self.query(first), self.key(first), self.value(first)
        scores = self._heads(query) @ self._heads(key).swapaxes(2, 3)
        shares = np.exp(np.maximum(scores - scores.max(-1, keepdims=True), -40))
        attended = merged(shares @ self._heads(value) / shares.sum(-1, keepdims=True))
        x = x + self.mix(attended)
        second = self.second_norm(x)
        hidden = self.activation(self.expand(second))
        return {
            "first": first,
            "query": query,
            "key": key,
            "value": value,
            "attended": attended,
            "second": second,
            "hidden": hidden,
            "output": x + self.project(hidden),
        }

    def _heads(self, x: np.ndarray) -> np.ndarray:
        return x.reshape(*x.shape[:2], -1, self.head).swapaxes(1, 2)


def merged(heads: np.ndarray) -> np.ndarray:
    return heads.swapaxes(1, 2).reshape(len(heads), heads.shape[2], -1)


@dataclass
class Stem:
    patches: np.ndarray
    """The weights, as outputs by channels by rows by columns."""
    places: np.ndarray
    """What is added to each token. Those of the patches come last."""

    @property
    def side(self) -> int:
        return int(self.patches.shape[-1])

    def __call__(self, images: np.ndarray) -> np.ndarray:
        width, channels, side, _ = self.patches.shape
        down, across = (length // side for length in images.shape[2:])
        cut = images[..., : down * side, : across * side]
        cut = cut.reshape(len(images), channels, down, side, across, side)
        rows = cut.transpose(0, 2, 4, 1, 3, 5).reshape(len(images), down * across, -1)
        rows = np.pad(rows, [(0, 0), (len(self.places) - down * across, 0), (0, 0)])
        return np.asarray(rows @ self.patches.reshape(width, -1).T + self.places)


@dataclass
class Encoder:
    model: onnx.ModelProto
    stem: Stem
    parts: list[Norm | Layer]
    output: str
    """The last part's tensor."""
    kept: int
    """How many of its first tokens are read."""
    head: list[onnx.NodeProto]
    """The nodes that follow."""
