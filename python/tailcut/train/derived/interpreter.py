"""Runs an ONNX graph in PyTorch, so that its own tensors can be trained and written back.

Converting it to a module and exporting that again would give a slower graph, and fix its size.
"""

import math
import operator
from collections.abc import Callable, Container

import numpy as np
import onnx
import torch
import torch.nn.functional as F
from onnx import helper, numpy_helper
from torch import Tensor

from ..graphs import attributes
from .network import Cannot, run


class Interpreter:
    def __init__(self, network: onnx.ModelProto):
        graph = network.graph
        if unknown := {node.op_type for node in graph.node} - OPERATORS.keys():
            raise Cannot(f"it has operators that we cannot train: {', '.join(sorted(unknown))}")
        self.nodes = [(node, attributes(node)) for node in graph.node]
        self.constants = {x.name: tensor(x) for x in graph.initializer}

    @classmethod
    def checked(cls, network: onnx.ModelProto, pixels: np.ndarray) -> "Interpreter":
        interpreter, expected = cls(network), run(network, pixels)
        try:
            found = interpreter(torch.tensor(pixels), {})[network.graph.output[0].name]
        except Exception as error:  # PyTorch raises every type.
            raise Cannot(error) from error
        if not np.allclose(found, expected, 0, 0.01 * np.ptp(expected)):
            raise Cannot("PyTorch gives other scores for it than ONNX Runtime does")
        return interpreter

    def __call__(
        self, pixels: Tensor, changed: dict[str, Tensor], watched: Container[str] = ()
    ) -> dict[str, Tensor]:
        """Every tensor's value, with `changed` in place of some constants. Those that are
        `watched` can have gradients."""
        values = self.constants | changed | {"": None, "pixels": pixels}
        for node, settings in self.nodes:
            apply(node, settings, values)
            if node.output[0] in watched:
                values[node.output[0]].requires_grad_()
        return values


def apply(node: onnx.NodeProto, settings: dict, values: dict[str, Tensor]) -> None:
    """Adds its outputs to the `values`."""
    if node.op_type == "Split":
        settings = settings | {"num_outputs": len(node.output)}
    result = OPERATORS[node.op_type](*(values[name] for name in node.input), **settings)
    values.update(zip(node.output, result if isinstance(result, tuple) else [result], strict=False))


def tensor(proto: onnx.TensorProto) -> Tensor:
    return torch.tensor(numpy_helper.to_array(proto))


def _padded(x: Tensor, kernel, strides, pads, auto_pad, value=0.0) -> tuple[Tensor, list[int]]:
    """`x` with any uneven padding added, and the even padding that is left to add."""
    if auto_pad == b"SAME_UPPER":
        sides = zip(x.shape[2:], kernel, strides, strict=True)
        totals = [max(0, (math.ceil(n / stride) - 1) * stride + k - n) for n, k, stride in sides]
        pads = [total // 2 for total in totals] + [total - total // 2 for total in totals]
    top, left, bottom, right = pads
    if (top, left) == (bottom, right):
        return x, [top, left]
    return F.pad(x, (left, right, top, bottom), value=value), [0, 0]


def _conv(x, w, b=None, *, strides=(1, 1), pads=(0,) * 4, auto_pad=b"", group=1, **rest):
    x = x.contiguous(memory_format=torch.channels_last)
    x, padding = _padded(x, w.shape[2:], strides, pads, auto_pad)
    dilations = list(rest.get("dilations", (1, 1)))
    if group == len(w) == x.shape[1] and dilations == [1, 1] and not w.requires_grad:
        return _Depthwise.apply(x, w, b, strides, padding)
    return F.conv2d(x, w, b, strides, padding, dilations, group)


class _Depthwise(torch.autograd.Function):
    """A depthwise convolution with fixed weights. PyTorch's gradient for one takes ten times as
    long on a CPU as the convolution itself, though it is only another."""

    @staticmethod
    def forward(context, x, w, b, strides, padding):
        w, b = w.to(x.dtype), b if b is None else b.to(x.dtype)
        context.rest = w, x.shape[2:], strides, padding
        return F.conv2d(x, w, b, strides, padding, 1, len(w))

    @staticmethod
    def backward(context, gradient):
        w, sides, (down, across), padding = context.rest
        bias = gradient.sum((0, 2, 3)).float() if context.needs_input_grad[2] else None
        kernel = w.shape[2:]
        if (down, across) == (1, 1) and kernel == tuple(2 * pad + 1 for pad in padding):
            return (
                F.conv2d(gradient, w.flip(2, 3), None, 1, padding, 1, len(w)),
                None,
                bias,
                None,
                None,
            )
        # Each value goes back to where its window was, with zeros between.
        top, left = (k - 1 - pad for k, pad in zip(kernel, padding, strict=True))
        shape = (*gradient.shape[:2], *(n + k - 1 for n, k in zip(sides, kernel, strict=True)))
        spread = torch.empty(shape, dtype=gradient.dtype, memory_format=torch.channels_last).zero_()
        height, width = gradient.shape[2:]
        spread[..., top::down, left::across][..., :height, :width] = gradient
        return F.conv2d(spread, w.flip(2, 3), groups=len(w)), None, bias, None, None


def _max_pool(x, *, kernel_shape, strides=(1, 1), pads=(0,) * 4, auto_pad=b"", ceil_mode=0, **_):
    x, padding = _padded(x, kernel_shape, strides, pads, auto_pad, -math.inf)
    return F.max_pool2d(x, kernel_shape, strides, padding, ceil_mode=bool(ceil_mode))


def _average_pool(x, *, kernel_shape, strides=(1, 1), pads=(0,) * 4, auto_pad=b"", **rest):
    x, padding = _padded(x, kernel_shape, strides, pads, auto_pad)
    flags = (bool(rest.get(name)) for name in ("ceil_mode", "count_include_pad"))
    return F.avg_pool2d(x, kernel_shape, strides, padding, *flags)


def _clip(x, low=None, high=None):
    return F.hardtanh(
        x, -math.inf if low is None else low.item(), math.inf if high is None else high.item()
    )


def _gemm(a, b, c=None, *, alpha=1.0, beta=1.0, transA=0, transB=0):
    product = alpha * ((a.T if transA else a) @ (b.T if transB else b))
    return product if c is None else product + beta * c


def _reshape(x, shape, *, allowzero=0):
    sides = enumerate(shape.tolist())
    return x.reshape([side if side or allowzero else x.shape[axis] for axis, side in sides])


def _unsqueeze(x, axes):
    rank = x.ndim + len(axes)
    for axis in sorted(axis % rank for axis in axes.tolist()):
        x = x.unsqueeze(axis)
    return x


def _gather(x, indices, *, axis=0):
    return x[(slice(None),) * (axis % x.ndim) + (indices,)]


def _slice(x, starts, ends, axes=None, steps=None):
    index = [slice(None)] * x.ndim
    for n, axis in enumerate(range(len(starts)) if axes is None else axes.tolist()):
        index[axis] = slice(int(starts[n]), int(ends[n]), None if steps is None else int(steps[n]))
    return x[tuple(index)]


def _split(x, sizes=None, *, axis=0, num_outputs):
    return x.chunk(num_outputs, axis) if sizes is None else x.split(sizes.tolist(), axis)


def _pad(x, pads, value=None, *, mode=b"constant"):
    sides = pads.view(2, -1).T.flip(0).flatten().tolist()
    return F.pad(x, sides, value=0 if value is None else value.item())


def _mean(x, axes=None, *, keepdims=1, **rest):
    return x.mean(axes.tolist() if isinstance(axes, Tensor) else axes, bool(keepdims))


def _resize(x, _roi, _scales, sizes, *, mode=b"nearest", **_):
    """A map of either layout, stretched to given sizes."""
    _, *sides = sizes.tolist()
    mode = {b"linear": "bilinear", b"cubic": "bicubic"}.get(mode, "nearest")
    if x.shape[1] == sides[0] and x.shape[3] != sides[2]:
        return F.interpolate(x, sides[1:], mode=mode)
    return F.interpolate(x.movedim(3, 1), sides[:2], mode=mode).movedim(1, 3)


def _divide(a, b):
    return a / b if a.is_floating_point() else a.div(b, rounding_mode="trunc")


def _cast(x, *, to, **_):
    return x.to(getattr(torch, helper.tensor_dtype_to_np_dtype(to).name))


def _filled(shape, *, value=None):
    return (torch.zeros(1) if value is None else tensor(value))[0].expand(shape.tolist())


OPERATORS: dict[str, Callable] = {
    "Add": operator.add,
    "AveragePool": _average_pool,
    "BatchNormalization": lambda x, w, b, mean, variance, epsilon=1e-5, **_: F.batch_norm(
        x, mean, variance, w, b, eps=epsilon
    ),
    "Cast": _cast,
    "Clip": _clip,
    "Concat": lambda *parts, axis: torch.cat(parts, axis),
    "Constant": lambda value: tensor(value),
    "ConstantOfShape": _filled,
    "Conv": _conv,
    "DequantizeLinear": lambda x, scale, zero: (x.float() - zero) * scale,
    "Div": _divide,
    "Equal": torch.eq,
    "Erf": torch.erf,
    "Expand": lambda x, shape: x.expand(torch.broadcast_shapes(x.shape, shape.tolist())),
    "Flatten": lambda x, axis=1: x.reshape(math.prod(x.shape[:axis]), -1),
    "Gather": _gather,
    "Gelu": lambda x, approximate=b"none": F.gelu(x, approximate=approximate.decode()),
    "Gemm": _gemm,
    "GlobalAveragePool": lambda x: x.mean((2, 3), keepdim=True),
    "HardSigmoid": lambda x, alpha=0.2, beta=0.5: F.hardtanh(alpha * x + beta, 0.0, 1.0),
    "HardSwish": F.hardswish,
    "Identity": lambda x: x,
    "LayerNormalization": lambda x, w, b=None, axis=-1, epsilon=1e-5, **_: F.layer_norm(
        x, x.shape[axis:], w, b, epsilon
    ),
    "LeakyRelu": lambda x, alpha=0.01: F.leaky_relu(x, alpha),
    "Log": torch.log,
    "LogSoftmax": lambda x, axis=-1: x.log_softmax(axis),
    "MatMul": torch.matmul,
    "Max": torch.maximum,
    "MaxPool": _max_pool,
    "Mod": lambda a, b, fmod=0: a.fmod(b) if fmod else a % b,
    "Mul": operator.mul,
    "Pad": _pad,
    "Pow": operator.pow,
    "Range": lambda *limits: torch.arange(*(x.item() for x in limits)),
    "ReduceMean": _mean,
    "ReduceProd": lambda x: x.prod(0, keepdim=True),
    "Relu": F.relu,
    "Reshape": _reshape,
    "Resize": _resize,
    "Shape": lambda x, start=0, end=None: torch.tensor(x.shape[start:end]),
    "Sigmoid": torch.sigmoid,
    "Slice": _slice,
    "Softmax": lambda x, axis=-1: x.softmax(axis),
    "Split": _split,
    "Sqrt": torch.sqrt,
    "Squeeze": lambda x, axes=None: x.squeeze() if axes is None else x.squeeze(axes.tolist()),
    "Sub": operator.sub,
    "Tanh": torch.tanh,
    "Transpose": lambda x, perm: x.permute(perm),
    "Unsqueeze": _unsqueeze,
    "Where": torch.where,
}
"""Where one is less general than ONNX's, the caller finds out by comparing outputs."""
