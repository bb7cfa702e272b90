"""Times the libraries with no server around them, in turns that another program calls.

Its arguments are a bundle and what tune.py made for it. For each line of stdin, a JSON list of
photos' paths, it prints the mean CPU ms of ONNX Runtime, of OpenVINO and of decoding.
"""

import json
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from engines import Form, for_pixels, for_tensors
from photo import decode, normalise
from resizing import resize


def mean_ms(work: Callable[[Any], object], inputs: list[Any]) -> float:
    before = time.process_time()
    for each in inputs:
        work(each)
    return 1e3 * (time.process_time() - before) / len(inputs)


def main(bundle: Path, tuned: Path) -> None:
    manifest = json.loads((bundle / "manifest.json").read_text())
    spec, tried = manifest["input"], json.loads((tuned / "tuned.json").read_text())["tried"]
    own = [it for it in tried if it["form"]["library"] == "openvino"]
    best = min(own, key=lambda it: (not it["is_accurate"], it["ms"]))
    runtime = for_tensors(str(bundle / "model.onnx"), manifest)
    openvino = for_pixels(Form(**best["form"]), manifest)
    for line in sys.stdin:
        files = [Path(path).read_bytes() for path in json.loads(line)]
        rows = [decode(file, spec, resize) for file in files]
        times = {
            "onnxruntime": mean_ms(runtime, [normalise(row, spec) for row in rows]),
            "openvino": mean_ms(openvino, rows),
            "decoder": mean_ms(lambda file: decode(file, spec, resize), files),
        }
        print(json.dumps({"ms": times, "onnxruntime": tried[0], "openvino": best}), flush=True)


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
