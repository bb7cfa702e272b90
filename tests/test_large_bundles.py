"""A frontend needs memory for one model's file at a time."""

import re
from pathlib import Path

import numpy as np

from clients import request
from fleets import wait_until
from variants import constant, ending_in, node

NAMES, MIB = "abcde", 100


def test_a_frontend_that_starts_does_not_read_all_models_at_once(nodes, tmp_path):
    ballast = constant("ballast", np.zeros(MIB << 20, np.uint8))
    steps = [ballast, node("Identity", ["raw"], ["scores"])]
    model = ending_in(tmp_path / "m.onnx", steps, ["scores"])
    for name in NAMES:
        nodes.run("deploy", model, f"--name={name}", "--no-known-answers")
    nodes.server(lanes=1).ready()
    fleet = nodes.frontend()
    for path in [f"/v2/models/{name}" for name in NAMES]:
        wait_until(lambda path=path: request(fleet, path, method="GET")[0] == 200, path)
    status = Path(f"/proc/{fleet.pids('frontends')[0]}/status").read_text()
    assert int(re.search(r"VmHWM:\s+(\d+)", status)[1]) >> 10 < 3 * MIB
