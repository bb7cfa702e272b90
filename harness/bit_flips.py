"""What a cosmic ray does, done to a running server through /proc."""

import os
from collections.abc import Iterator
from contextlib import suppress
from mmap import PAGESIZE
from pathlib import Path

import numpy as np
import onnx
from onnx import numpy_helper

from processes import read, with_descendants


def flip_a_bias(pid: int, bundle: Path, bit: int) -> int:
    """Flips a bit of the model's last bias in each copy that the process holds, and counts them."""
    graph = onnx.load(bundle / "model.onnx").graph
    name = next(node.input[2] for node in reversed(graph.node) if len(node.input) == 3)
    bias = next(numpy_helper.to_array(it) for it in graph.initializer if it.name == name).tobytes()
    return flip(pid, bias, bit)


def flip(pid: int, values: bytes, bit: int, library: str | None = None) -> int:
    """Flips a bit of the first of these floats, wherever the process and its descendants hold them:
    in their data, or else in the code and constants of that library. A real flip would reach all
    that share a page, while a write through /proc gives one of them a copy."""
    return flip_in(with_descendants(pid), values, bit, library)


def flip_in(pids: list[int], values: bytes, bit: int, library: str | None = None) -> int:
    flipped, count = (int.from_bytes(values[:4], "little") ^ 1 << bit).to_bytes(4, "little"), 0
    places = [(pid, it) for pid in pids for it in places_of(pid, values, library)]
    for pid, place in places:
        with suppress(OSError), open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
            memory.seek(place)
            count += bool(memory.write(flipped))
    return count


def places_of(pid: int, values: bytes, library: str | None) -> Iterator[int]:
    for line in read(pid, "maps").splitlines():
        span, mode = line.split()[:2]
        if not (mode.startswith("r-") and library in line if library else mode == "rw-p"):
            continue
        first, last = (int(address, 16) for address in span.split("-"))
        # A mapping may go while it is read.
        with suppress(OSError), open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
            for start, end in [(first, last)] if library else written(pid, first, last):
                data, at = os.pread(memory.fileno(), end - start, start), -1
                while (at := data.find(values, at + 1)) >= 0:
                    yield start + at


def written(pid: int, start: int, end: int) -> list[tuple[int, int]]:
    """The runs of pages that are in memory or in swap. An allocator reserves far more."""
    with open(f"/proc/{pid}/pagemap", "rb", buffering=0) as pagemap:
        flags = os.pread(pagemap.fileno(), (end - start) // PAGESIZE * 8, start // PAGESIZE * 8)
    are_there = np.frombuffer(flags, np.uint64) >= 1 << 62
    edges = start + PAGESIZE * np.flatnonzero(np.diff(are_there, prepend=False, append=False))
    return [(int(first), int(last)) for first, last in edges.reshape(-1, 2)]
