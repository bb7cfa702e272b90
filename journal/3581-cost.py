"""What it costs an AVX-512 machine to compute floats as AVX2 does, and whether any bit changes.

PYTHONPATH=harness python journal/3581-cost.py PHOTOS MODEL.onnx...
"""

import os
import pickle
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import onnxruntime as ort
from PIL import Image

import processors


def run(photos: str, model: str) -> tuple[float, np.ndarray]:
    options = ort.SessionOptions()
    options.intra_op_num_threads = 1
    session = ort.InferenceSession(model, options)
    port, times, scores = session.get_inputs()[0], [], []
    size = [it if isinstance(it, int) else 224 for it in port.shape[2:]]
    for path in sorted(Path(photos).iterdir())[:8]:
        image = np.uint8(Image.open(path).convert("RGB").resize(size)).transpose(2, 0, 1)[None]
        image = image if "uint8" in port.type else (np.float32(image) - 127) / 128
        began = time.thread_time()
        scores.append(session.run(None, {port.name: image})[0])
        times.append(time.thread_time() - began)
    return 1000 * float(np.median(times)), np.array(scores)


if sys.argv[1] == "--child":
    sys.stdout.buffer.write(pickle.dumps(run(*sys.argv[2:])))
    sys.exit()
with tempfile.TemporaryDirectory() as folder:
    kinds = [{}, processors.preload(processors.AVX2, Path(folder) / "avx2.so")]
    for model in sys.argv[2:]:
        command = [sys.executable, __file__, "--child", sys.argv[1], model]
        for _ in range(3):
            (new, ours), (old, theirs) = (
                pickle.loads(subprocess.check_output(command, env=os.environ | it)) for it in kinds
            )
            print(
                f"{model} {new:.0f} ms, {old:.0f} ms as AVX2, {abs(ours - theirs).max():.1g} apart"
            )
