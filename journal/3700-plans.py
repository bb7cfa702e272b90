"""Whether networks with one plan give the same bits with AVX2 and AVX-512, and who may serve them.

PYTHONPATH=harness python journal/3700-plans.py COUNT

Each random network is deployed to an AVX-512 server, and an AVX2 one joins later. Its convolutions
read only a gate that no probe opens, so the probes show nothing, and the plan alone decides.
"""

import os
import pickle
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

import numpy as np
import onnx
import onnxruntime as ort
from onnx import helper, numpy_helper

import processors
from fleets import wait_until
from nodes import ANY_PORT, Nodes

SIDE = 12


def network(seed: int) -> onnx.ModelProto:
    random, nodes, weights = np.random.default_rng(seed), [], []

    def add(operator: str, *inputs, **attributes) -> str:
        names = [
            it if isinstance(it, str) else f"w{len(weights)}.{at}" for at, it in enumerate(inputs)
        ]
        given = zip(inputs, names, strict=True)
        weights.extend([numpy_helper.from_array(it, name) for it, name in given if it is not name])
        nodes.append(helper.make_node(operator, names, [f"t{len(nodes)}"], **attributes))
        return nodes[-1].output[0]

    def normal(*shape) -> np.ndarray:
        return np.float32(random.normal(size=shape) / np.prod(shape[1:]) ** 0.5)

    def convolve(x: str, inputs: int, outputs: int, size: int, group=1) -> str:
        bias = -abs(normal(outputs)) / 99
        options = {"group": group, "pads": [size // 2] * 4, "kernel_shape": [size] * 2}
        return add("Conv", x, normal(outputs, inputs // group, size, size), bias, **options)

    x, channels = add("Relu", add("Sub", "x", np.float32(9))), 3
    step = random.choice([1, 4, 8, 8, 16])
    for layer in range(random.integers(2, 7)):
        kind = random.choice(["point", "depth", "residual", "dense"], p=[0.35, 0.3, 0.3, 0.05])
        outputs = int(step * random.integers(1, 200 // step if random.random() < 0.5 else 5))
        if kind == "depth" and layer:
            x = convolve(x, channels, channels, int(random.choice([3, 5])), channels)
        elif kind == "residual" and layer:
            x = add("Add", x, convolve(x, channels, channels, 1))
        else:
            x, channels = (
                convolve(x, channels, outputs, 1 if layer and kind != "dense" else 3),
                outputs,
            )
        x = (
            add("Relu", x)
            if random.random() < 0.5
            else add("Clip", x, np.float32(0), np.float32(6))
        )
    x = add("Flatten", add("GlobalAveragePool", x))
    x = add("Gemm", x, normal(10, channels), normal(10), transB=1)
    # A step, so that even a small network gets a plan.
    label = add("ArgMax", x, axis=1)
    port = helper.make_tensor_value_info
    ports = [port("x", 1, [1, 3, SIDE, SIDE])], [port(x, 1, [1, 10]), port(label, 7, [1, 1])]
    graph = helper.make_graph(nodes, "random", *ports, weights)
    return helper.make_model(graph, ir_version=8, opset_imports=[helper.make_opsetid("", 17)])


def scores(seed: int) -> bytes:
    options = ort.SessionOptions()
    options.intra_op_num_threads = 1
    session = ort.InferenceSession(network(seed).SerializeToString(), options)
    images = np.float32(np.random.default_rng(0).normal(10, 2, [8, 1, 3, SIDE, SIDE]))
    return b"".join(session.run(None, {"x": it})[0].tobytes() for it in images)


def is_admitted(seed: int, avx2: dict) -> bool:
    with tempfile.TemporaryDirectory() as folder, Nodes(Path(folder)) as nodes:
        onnx.save(network(seed), path := nodes.folder / "m.onnx")
        nodes.server().ready()
        nodes.run("deploy", path, "--mean=0", "--std=255")
        log = nodes.start("server", f"--listen={ANY_PORT}", "--lanes=1", **avx2).log.read_text
        wait_until(lambda: "loaded v" in log() or "cannot load" in log(), "a load")
        return "loaded v" in log()


seeds = range(int(sys.argv[1]))
if sys.argv[2:]:
    sys.stdout.buffer.write(pickle.dumps([scores(it) for it in seeds]))
    sys.exit()
with tempfile.TemporaryDirectory() as folder:
    avx2, counts = processors.preload(processors.AVX2, Path(folder) / "avx2.so"), Counter()
    child = subprocess.check_output([sys.executable, *sys.argv, "--child"], env=os.environ | avx2)
    for seed, theirs in zip(seeds, pickle.loads(child), strict=True):
        result = (
            "the same bits" if scores(seed) == theirs else "other bits",
            is_admitted(seed, avx2),
        )
        counts[result] += 1
        if result == ("other bits", True):
            print(f"network {seed} was admitted wrongly")
    print(counts)
