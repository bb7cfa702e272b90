"""ONNX Runtime's threads, spinning during a run or not, in turns.

python journal/3723-spinning.py THREADS SIDE MODEL
"""

import sys
import time

import numpy as np
import onnxruntime

THREADS, SIDE, MODEL = sys.argv[1:]


def session(threads: int, spin_us: int | None) -> onnxruntime.InferenceSession:
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = threads
    options.add_session_config_entry("session.intra_op.allow_spinning", str(int(spin_us != 0)))
    if spin_us:
        options.add_session_config_entry("session.intra_op.spin_duration_us", str(spin_us))
    options.add_session_config_entry("session.force_spinning_stop", "1")
    return onnxruntime.InferenceSession(MODEL, options)


kinds = [(1, 0), *((int(THREADS), it) for it in [0, 50, 200, 1000, None])]
sessions, times = [session(*it) for it in kinds], []
row = {sessions[0].get_inputs()[0].name: np.random.rand(1, 3, *[int(SIDE)] * 2).astype("f")}
end = time.monotonic() + 8
while time.monotonic() < end:
    for it in sessions:
        began = np.array([time.monotonic(), time.process_time()])
        it.run(None, row)
        ended = time.monotonic()
        time.sleep(0.005)
        times.append(1e3 * ([ended, time.process_time()] - began))
for kind, ours in zip(kinds, np.reshape(times, (-1, len(kinds), 2)).swapaxes(0, 1), strict=True):
    (ms, cpu), slow = np.median(ours, 0), np.quantile(ours[:, 0], 0.95)
    print(f"{kind}: {ms:.1f}, p95 {slow:.1f}, CPU {cpu:.1f}", end="; ")
print()
