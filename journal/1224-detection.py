"""How long a fault that no checksum shows goes on giving wrong answers.

PYTHONPATH=harness:tests python journal/1224-detection.py weights|queries|tenth|cheap|rare TRIALS
"""

import random
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from fleets import DEMO_BUNDLE, sample_images
from nodes import Nodes
from test_fault_model import ARC_TANGENT, WRONG_ON_SEVEN
from test_known_answers import scores, server_on
from test_self_checks import deploy, start_behind
from test_wrong_backends import OffOnQueries, other_version
from variants import SLOW, node, run

IMAGES, SAME = sample_images(), [node("Identity", ["raw"], ["scores"])]
RIGHT = run(DEMO_BUNDLE / "model.onnx", IMAGES)["scores"]
RATE = 200


def in_a_backend(nodes: Nodes, kind: str) -> str:
    """The backend is quick, as an accelerator is, and the model slow on the server's CPU."""
    deploy(nodes, SAME if kind == "cheap" else SLOW)
    backend = OffOnQueries(DEMO_BUNDLE, IMAGES[:: 10 if kind == "tenth" else 1], np.positive)
    start_behind(nodes, [backend])
    fleet, wrong = nodes.frontend(deadline_ms=300), []

    def ask(index: int) -> None:
        answer = scores(fleet, IMAGES[index, None])
        if answer and abs(answer - RIGHT[index]).max() > 1e-4:
            wrong.append(time.monotonic())

    for index in range(1100 if kind == "cheap" else 300):
        ask(index)
    with ThreadPoolExecutor(80) as pool:
        began, change_at = time.monotonic(), random.randrange(RATE, 3 * RATE)
        for count in range(change_at + RATE * (15 if kind == "tenth" else 4)):
            time.sleep(max(0, began + count / RATE - time.monotonic()))
            if count == change_at:
                if kind in ("weights", "cheap"):
                    backend.sessions = nodes.enter_context(other_version(nodes, SAME)).sessions
                else:
                    backend.change = np.negative
                changed = time.monotonic()
            pool.submit(ask, random.randrange(len(IMAGES)))
    return f"{len(wrong)} wrong answers, the last after {max([changed, *wrong]) - changed:.2f} s"


def on_rare_inputs(nodes: Nodes) -> str:
    """One of five servers is wrong on the inputs that are sent, and right on its probes."""
    model = deploy(nodes, ARC_TANGENT) / "model.onnx"
    servers = [nodes.server(f"--machine={it}", f"--rack={it}") for it in range(4)]
    servers.append(bad := server_on(nodes, WRONG_ON_SEVEN, "--machine=bad"))
    assert all(it.ready() for it in servers)
    fleet, wrong, sent = nodes.frontend(), 0, 0
    while "out of service" not in bad.log.read_text():
        batch = np.random.randint(8, size=(20, 1, 28, 28), dtype=np.uint8)
        off = abs(np.reshape(scores(fleet, batch), (20, -1)) - run(model, batch)["scores"])
        wrong, sent = wrong + (off.max(1) > 1e-4).sum(), sent + 20
    return f"{wrong} wrong answers of {sent}"


for kind in sys.argv[1:2] * int(sys.argv[2]):
    with tempfile.TemporaryDirectory() as folder, Nodes(Path(folder)) as nodes:
        result = on_rare_inputs(nodes) if kind == "rare" else in_a_backend(nodes, kind)
        print(kind, result, flush=True)
