"""The trainer's encoders and decoders against the file that the Rust ones are tested on.

After changing a code, run this file as a script to write the cases again.
"""

import json
from pathlib import Path

import numpy as np
import pytest
import torch

from tailcut.train.codes import CODES, GRIDS, Learned, Task
from tailcut.train.confidence import confidence
from tailcut.train.forms import FORMS, Form

FILE = Path(__file__).parents[1] / "crates/bundle/tests/twins.json"
SHAPES = {2: (3, 5, 7), 3: (1, 9, 6), 4: (3, 6, 8), 9: (3, 8, 10)}
CASES = [(name, k, full) for name in CODES for k in GRIDS for full in (True, False)]


def noise(*shape: int) -> torch.Tensor:
    return (torch.arange(np.prod(shape)) ** 2 * 31 % 1009 % 256).view(shape)


@torch.no_grad()
def make_case(name: str, k: int, full: bool) -> dict:
    members, classes = (k, 5) if full else (k // 2, 6)
    form = Form(FORMS[(list(GRIDS).index(k) + full) % len(FORMS)], threshold=0.4)
    task = Task(SHAPES[k], classes, form)
    code = CODES[name](task, k, [(2, 1)]).eval()
    if isinstance(code, Learned):
        # Wild enough to clip at both ends.
        code.filter.weight += (noise(*code.filter.weight.shape) - 128) / 500
        code.filter.brightness += 0.3
    curves = [[(0.05, 0.1 + size / 100), (0.3, 0.6), (0.6, 0.9)] for size in range(k)]

    present = (torch.arange(k) < members).float()[None]
    query = code.encode(noise(1, k, *task.shape).byte(), present)
    exact = noise(1, k, classes) / 64 - 2
    output = noise(*code(query, present).shape).flip(-1) / 256 + 0.01
    if not form.is_logits:
        exact = form.activate(exact)
        output = form.activate(output) if name == "slots" else output
    rebuilt = code.decode(output, exact, present)[0, :members]

    def rounded(values: torch.Tensor | np.ndarray) -> list:
        return np.round(np.array(values.tolist()), 6).tolist()

    return {
        "code": code.spec() | {"confidence": curves},
        "shape": task.shape,
        "output": {"name": "x", "classes": classes} | form.spec(),
        "exact": rounded(exact[0, :members]),
        "parity_query_hex": torch.cat([query.flatten(), present[0]]).byte().numpy().tobytes().hex(),
        "parity_output": rounded(output.flatten()),
        "rebuilt": rounded(rebuilt),
        "confidence": rounded(confidence(curves[members - 1], form.gap(rebuilt))),
    }


def test_the_trainer_gives_what_the_rust_codes_are_held_to():
    for case, saved in zip(CASES, json.loads(FILE.read_text()), strict=True):
        for field, value in json.loads(json.dumps(make_case(*case))).items():
            if field in ("exact", "parity_output", "rebuilt", "confidence"):
                value = pytest.approx(np.array(value), abs=1e-3)
            assert saved[field] == value, (case, field)


if __name__ == "__main__":
    lines = (json.dumps(make_case(*case), separators=(",", ":")) for case in CASES)
    FILE.write_text("[\n" + ",\n".join(lines) + "\n]\n")
