"""How long `tailcut train` takes for ResNet-18 and 4,000 photos, and the sizes it offers.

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

from demo.photos import write_photos

TAILCUT = Path(sys.executable).with_name("tailcut")
VIEWS = {"train": 572, "test": 30}

with tempfile.TemporaryDirectory() as folder:
    photos, bundle = Path(folder, "photos"), Path(folder, "bundle")
    write_photos(photos, VIEWS)
    flags = ["--model", "hf://timm/resnet18.a1_in1k", "--data", photos, "--out", bundle]
    started = time.monotonic()
    subprocess.run([TAILCUT, "train", *flags, *sys.argv[1:]], check=True)
    seconds = time.monotonic() - started
    summary = subprocess.check_output([TAILCUT, "eval", bundle, "--data", photos, "--json"])

for size in json.loads(summary)["sizes"]:
    print("{members} of {tile[0]}x{tile[1]}: {parity_cost:.3f} of the model's time".format(**size))
print(f"built in {seconds:.0f} s")
