"""How long `tailcut train` takes for EfficientNet-Lite0 and 4,000 photos, and the sizes it offers.

The photos are the demo's few scenes, framed anew each time. They cost about what real ones do, but
say nothing of agreement, so this prints none. Needs `make demo-photos` to have run:

    PYTHONPATH=. .venv/bin/python benchmarks/build_time.py [FLAGS FOR TRAIN...]
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from demo.photos import export_model, write_photos

TAILCUT = Path(sys.executable).with_name("tailcut")
VIEWS = {"train": 572, "test": 30}

with tempfile.TemporaryDirectory() as folder:
    model, photos, bundle = (Path(folder, name) for name in ("lite0.onnx", "photos", "bundle"))
    export_model(model)
    write_photos(photos, VIEWS)
    flags = ["--model", model, "--data", photos, "--out", bundle, "--mean", "127", "--std", "128"]
    flags += ["--resize", "squeeze"]
    started = time.monotonic()
    subprocess.run([TAILCUT, "train", *flags, *sys.argv[1:]], check=True)
    seconds = time.monotonic() - started
    summary = subprocess.check_output([TAILCUT, "eval", bundle, "--data", photos, "--json"])

for size in json.loads(summary)["sizes"]:
    print("{members} of {tile[0]}x{tile[1]}: {parity_cost:.3f} of the model's time".format(**size))
print(f"built in {seconds:.0f} s")
