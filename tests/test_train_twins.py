"""The trainer's encoders and decoders against the file that the Rust ones are tested on.

After changing a code, run this file as a script to write the cases again.
"""

import json
from pathlib import Path

import numpy as np
import pytest
import torch

from tailcut.train.codes import CODES, GRIDS
from tailcut.train.confidence import confidence
from tailcut.train.derived.views import View
from tailcut.train.forms import FORMS, Form
from tailcut.train.model import open_session
from tailcut.train.scratch.students import STUDENTS, Learned, Task

FILE = Path(__file__).parents[1] / "crates/bundle/tests/twins.json"
SHAPES = {2: (3, 5, 7), 3: (1, 9, 6), 4: (3, 6, 8), 9: (3, 8, 10)}
VIEWS = [View((3, 4), (2, 1), (3, 4)), View((4, 5), (0, 0), (6, 8)), View((3, 3), (1, 2), (4, 5))]
CASES = [(name, k, full, None) for name in CODES for k in GRIDS for full in (True, False)]
CASES += [("parity", 4, True, view) for view in VIEWS]


def noise(*shape: int) -> torch.Tensor:
    return (torch.arange(np.prod(shape)) ** 2 * 31 % 1009 % 256).view(shape)


@torch.no_grad()
def make_case(name: str, k: int, full: bool, view: View | None) -> dict:
    members, classes = (k, 5) if full else (k // 2, 6)
    form = Form(FORMS[(list(GRIDS).index(k) + full) % len(FORMS)], threshold=0.4)
    code = CODES[name](k, classes, form)
    student = STUDENTS[name](Task(code, SHAPES[k]), [(2, 1)]).eval()
    if isinstance(student, Learned):
        # Wild enough to clip at both ends.
        student.filter.weight += (noise(*student.filter.weight.shape) - 128) / 500
        student.filter.brightness += 0.3
    size = {"time": 1, "work": 1, "agreement": 1, "discount": 3 * full}
    size |= view.spec() if view else student.geometry()
    size["confidence"] = [(0.05, 0.1), (0.3, 0.6), (0.6, 0.9)]

    pixels = noise(1, members, *SHAPES[k]).byte().numpy()
    query = {"parity": view(pixels)} if view else student.encode(pixels)
    exact = noise(1, members, classes) / 64 - 2
    [output] = open_session(student.onnx()).run(None, student.encode(pixels))
    output = noise(*output.shape).flip(-1) / 256 + 0.01
    if not form.is_logits:
        exact = form.activate(exact)
        output = form.activate(output) if name == "slots" else output
    [rebuilt] = code.decode(output.numpy(), exact.numpy(), size["discount"])

    def rounded(values: torch.Tensor | np.ndarray) -> list:
        return np.round(np.array(values.tolist()), 6).tolist()

    return {
        "code": code.spec()
        | student.spec()
        | {"sizes": [{"members": n + 1} | size for n in range(k)]},
        "shape": SHAPES[k],
        "output": {"name": "x", "classes": classes} | form.spec(),
        "exact": rounded(exact[0]),
        "parity_query_hex": "".join(tensor.tobytes().hex() for tensor in query.values()),
        "parity_output": rounded(output.flatten()),
        "rebuilt": rounded(rebuilt),
        "confidence": rounded(confidence(size["confidence"], form.gap(rebuilt))),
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
