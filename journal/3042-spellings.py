# ruff: noqa: B006, B023, E731
"""Which spellings of an int8 product saturate on AVX2, with and without the runtime's own setting.

PYTHONPATH=harness python journal/3042-spellings.py
"""

import os
import pickle
import subprocess
import sys

import numpy as np
import onnx
import onnxruntime as ort
from onnx import helper as h
from onnx import numpy_helper as nh

R = np.random.default_rng(0)
W = R.integers(-127, 128, (64, 16)).astype(np.int8)
K = W.T.reshape(16, 64, 1, 1).copy()


def c(n, v):
    return h.make_node("Constant", [], [n], value=nh.from_array(np.asarray(v)))


def N(op, i, o, **k):
    return h.make_node(op, i.split(), o.split(), **k)


B = dict(
    s=np.float32(1 / 255),
    z=np.uint8(0),
    ws=np.float32(1 / 64),
    wz=np.int8(0),
    os=np.float32(1 / 4),
    oz=np.uint8(128),
    sh=np.int64([1, 64, 1, 1]),
    yes=np.bool_(True),
    uz=np.int8(-128),
    fl=np.int64([1, -1]),
)
q = [N("QuantizeLinear", "x s z", "q")]
d = q + [N("DequantizeLinear", "q s z", "d")]
out = [N("QuantizeLinear", "p os oz", "pq"), N("DequantizeLinear", "pq os oz", "y")]
qdq = lambda w: [N("DequantizeLinear", f"{w} ws wz", "wf"), N("MatMul", "d wf", "p")]
cast = [N("Cast", "i", "y", to=1)]


def branch(nodes, init={}):
    g = lambda nodes, init, o: h.make_graph(
        nodes,
        "b",
        [],
        [h.make_tensor_value_info(o, 1, None)],
        [nh.from_array(v, k) for k, v in init.items()],
    )
    return [
        N("ReduceMax", "x", "m", keepdims=0),
        N("Greater", "m s", "c"),
        N(
            "If",
            "c",
            "y",
            then_branch=g(nodes + [N("Cast", "i", "t", to=1)], init, "t"),
            else_branch=g([N("Identity", "x", "e")], {}, "e"),
        ),
    ]


C = {
    "init": (d + qdq("w") + out, {"w": W}),
    "constant": (d + [c("w", W)] + qdq("w") + out, {}),
    "transposed": (d + [N("Transpose", "wt", "w")] + qdq("w") + out, {"wt": W.T.copy()}),
    "dq transposed": (
        d
        + [
            N("DequantizeLinear", "wt ws wz", "wtf"),
            N("Transpose", "wtf", "wf"),
            N("MatMul", "d wf", "p"),
        ]
        + out,
        {"wt": W.T.copy()},
    ),
    "cast": (d + [N("Cast", "wi", "w", to=3)] + qdq("w") + out, {"wi": W.astype(np.int32)}),
    "qat": (
        d + [N("QuantizeLinear", "wr ws wz", "w")] + qdq("w") + out,
        {"wr": W / np.float32(64)},
    ),
    "qat conv": (
        d
        + [
            N("Reshape", "d sh", "r"),
            N("QuantizeLinear", "r s z", "rq"),
            N("DequantizeLinear", "rq s z", "rd"),
            N("QuantizeLinear", "wr ws wz", "w"),
            N("DequantizeLinear", "w ws wz", "wf"),
            N("Conv", "rd wf", "p"),
        ]
        + out,
        {"wr": K / np.float32(64)},
    ),
    "no zero": (
        d + [N("DequantizeLinear", "w ws", "wf"), N("MatMul", "d wf", "p")] + out,
        {"w": W},
    ),
    "float out": (d + qdq("w") + [N("Identity", "p", "y")], {"w": W}),
    "gemm": (d + [N("DequantizeLinear", "w ws wz", "wf"), N("Gemm", "d wf", "p")] + out, {"w": W}),
    "s8s8": (
        [N("QuantizeLinear", "x s uz", "q"), N("DequantizeLinear", "q s uz", "d")]
        + qdq("w")
        + [N("QuantizeLinear", "p os wz", "pq"), N("DequantizeLinear", "pq os wz", "y")],
        {"w": W},
    ),
    "shared": (
        d
        + qdq("w")
        + [
            N("MatMul", "d wf", "p2"),
            N("QuantizeLinear", "p2 ws oz", "p2q"),
            N("DequantizeLinear", "p2q ws oz", "p2d"),
            N("QuantizeLinear", "p os oz", "pq"),
            N("DequantizeLinear", "pq os oz", "pd"),
            N("Add", "pd p2d", "y"),
        ],
        {"w": W},
    ),
    "mmi": (q + [N("MatMulInteger", "q w", "i")] + cast, {"w": W}),
    "mmi zp": (q + [N("MatMulInteger", "q w z wz", "i")] + cast, {"w": W}),
    "mmi twice": (
        q
        + [
            N("MatMulInteger", "q w z wz", "i1"),
            N("MatMulInteger", "q w oz wz", "i2"),
            N("Add", "i1 i2", "i"),
        ]
        + cast,
        {"w": W},
    ),
    "mmi s8": (
        [N("QuantizeLinear", "x s uz", "q"), N("MatMulInteger", "q w uz wz", "i")] + cast,
        {"w": W},
    ),
    "mmi input": (q + [N("MatMulInteger", "q w z wz", "i")] + cast, {"w": W}),
    "qdq input": (d + qdq("w") + out, {"w": W}),
    "convinteger": (
        q + [N("Reshape", "q sh", "r"), N("ConvInteger", "r w z wz", "i")] + cast,
        {"w": K},
    ),
    "qlinearconv": (
        q + [N("Reshape", "q sh", "r"), N("QLinearConv", "r s z w ws wz os oz", "i")] + cast,
        {"w": K},
    ),
    "qlinearconv s8": (
        [
            N("QuantizeLinear", "x s uz", "q"),
            N("Reshape", "q sh", "r"),
            N("QLinearConv", "r s uz w ws wz os wz", "i"),
        ]
        + cast,
        {"w": K},
    ),
    "dynamic": (
        [
            N("DynamicQuantizeLinear", "x", "q qs qz"),
            N("MatMulInteger", "q w qz wz", "i"),
            N("Cast", "i", "f", to=1),
            N("Mul", "qs ws", "ss"),
            N("Mul", "f ss", "y"),
        ],
        {"w": W},
    ),
    "act x act": (
        q
        + [
            N("QuantizeLinear", "x s uz", "b"),
            N("Transpose", "b", "bt"),
            N("MatMulInteger", "q bt z uz", "i"),
        ]
        + cast,
        {},
    ),
    "qdq act x act": (
        d
        + [
            N("Transpose", "x", "xt"),
            N("QuantizeLinear", "xt s uz", "b"),
            N("DequantizeLinear", "b s uz", "bd"),
            N("MatMul", "d bd", "p"),
        ]
        + out,
        {},
    ),
    "qdq act x act 2 readers": (
        d
        + [
            N("Transpose", "x", "xt"),
            N("QuantizeLinear", "xt s uz", "b"),
            N("DequantizeLinear", "b s uz", "bd"),
            N("MatMul", "d bd", "p"),
            N("QuantizeLinear", "p os oz", "pq"),
            N("DequantizeLinear", "pq os oz", "pd"),
            N("Cast", "b", "bf", to=1),
            N("Add", "pd bf", "y"),
        ],
        {},
    ),
    "if inner": (
        q + branch([N("MatMulInteger", "q w z wz2", "i")], {"w": W, "wz2": np.int8(0)}),
        {},
    ),
    "if outer": (q + branch([N("MatMulInteger", "q w z wz", "i")]), {"w": W}),
    "weights only": ([N("DequantizeLinear", "w ws wz", "wf"), N("MatMul", "x wf", "y")], {"w": W}),
}


def model(k):
    nodes, init = C[k]
    ins = [h.make_tensor_value_info("x", 1, [1, 64])] + [
        h.make_tensor_value_info("w", 3, [64, 16])
    ] * ("input" in k)
    return h.make_model(
        h.make_graph(
            nodes,
            "g",
            ins,
            [h.make_tensor_value_info("y", 1, None)],
            [nh.from_array(np.asarray(v), n) for n, v in (B | init).items()],
        ),
        ir_version=8,
        opset_imports=[h.make_opsetid("", 17)],
    ).SerializeToString()


X = np.random.default_rng(1).random((20, 1, 64), np.float32) ** 0.3
if __name__ == "__main__":
    if len(sys.argv) > 1:
        r = {}
        for k in C:
            o = ort.SessionOptions()
            o.intra_op_num_threads = 1
            o.log_severity_level = 4
            o.add_session_config_entry("session.x64quantprecision", sys.argv[1])
            o.optimized_model_filepath = "/tmp/spellings.onnx"
            try:
                s = ort.InferenceSession(model(k), o)
                r[k] = (
                    np.array([s.run(None, {"x": x})[0] for x in X]),
                    [n.op_type for n in onnx.load("/tmp/spellings.onnx").graph.node],
                )
            except Exception as e:
                r[k] = (None, str(e)[:150])
        sys.stdout.buffer.write(pickle.dumps(r))
    else:
        from pathlib import Path

        import processors

        e = os.environ | processors.preload(processors.AVX2, Path("/tmp/avx2.so"))
        go = lambda f, e: pickle.loads(
            subprocess.check_output([sys.executable, __file__, f], env=e)
        )
        a, b, cc = go("0", os.environ), go("0", e), go("1", e)
        for k in C:
            g = lambda r: (
                None if r[k][0] is None or a[k][0] is None else float(abs(r[k][0] - a[k][0]).max())
            )
            print(f"{k:24}", g(b), g(cc), cc[k][1])
