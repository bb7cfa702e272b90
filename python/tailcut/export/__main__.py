"""Prints the path of the ONNX file for `hf://OWNER/NAME` or a folder, and exports it if need be."""

import os
import sys
from contextlib import redirect_stdout
from pathlib import Path

from . import CannotExport
from .cache import exported
from .hub import SCHEME, download

# transformers could otherwise fetch compiled layers from the hub.
os.environ["USE_HUB_KERNELS"] = "0"

[source] = sys.argv[1:]
try:
    with redirect_stdout(sys.stderr):
        file = exported(download(source) if source.startswith(SCHEME) else Path(source))
except (CannotExport, OSError) as error:
    print(error)
    sys.exit(1)
except KeyboardInterrupt:
    sys.exit(130)
print(file)
