"""What a cosmic ray does, done to a running server through /proc."""

from contextlib import suppress
from pathlib import Path

import onnx
from onnx import numpy_helper


def flip_a_bias(pid: int, bundle: Path, bit: int) -> int:
    """Flips a bit of the model's last bias in each copy that the process holds, and counts them."""
    graph = onnx.load(bundle / "model.onnx").graph
    name = next(node.input[2] for node in reversed(graph.node) if len(node.input) == 3)
    bias = next(numpy_helper.to_array(it) for it in graph.initializer if it.name == name).tobytes()
    return flip(pid, bias, bit)


def flip(pid: int, values: bytes, bit: int, library: str | None = None) -> int:
    """Flips a bit of the first of these floats, wherever the process holds them: in its data, or
    else in the code and constants of that library."""
    flipped = (int.from_bytes(values[:4], "little") ^ 1 << bit).to_bytes(4, "little")
    places = []
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            span, mode = line.split()[:2]
            if not (mode.startswith("r-") and library in line if library else mode == "rw-p"):
                continue
            start, end = (int(address, 16) for address in span.split("-"))
            # A mapping may go while it is read.
            with suppress(OSError):
                memory.seek(start)
                data, at = memory.read(end - start), -1
                while (at := data.find(values, at + 1)) >= 0:
                    places.append(start + at)
        for place in places:
            memory.seek(place)
            memory.write(flipped)
    return len(places)
