"""Prints the path of the ONNX file for `hf://OWNER/NAME` or a folder, and exports it if need be.

A second argument is a JSON file with the `names` in the user's `--labels` or the `problem` with
them, and any `prompt`.
"""

import json
import os
import sys
from contextlib import redirect_stdout
from pathlib import Path

from . import CannotExport
from .cache import FILES, TOKENIZER, exported
from .hub import SCHEME, download

# transformers could otherwise fetch compiled layers from the hub.
os.environ["USE_HUB_KERNELS"] = "0"


def find(source: str, labels_file: str | None = None) -> Path:
    patterns = TOKENIZER + FILES if labels_file else FILES
    folder = download(source, patterns) if source.startswith(SCHEME) else Path(source)
    file = exported(folder)
    if not labels_file:
        return file
    from .zero_shot import takes_any_labels, with_labels

    labels = json.loads(Path(labels_file).read_bytes())
    if not takes_any_labels(folder):
        if labels["prompt"] is not None:
            raise CannotExport("`--prompt` is for a model such as SigLIP or CLIP", "leave it out")
        return file
    if labels["problem"]:
        raise CannotExport(*labels["problem"].rsplit("\nhint: ", 1))
    return with_labels(folder, file, labels["names"], labels["prompt"])


try:
    with redirect_stdout(sys.stderr):
        file = find(*sys.argv[1:])
except (CannotExport, OSError) as error:
    print(error)
    sys.exit(1)
except KeyboardInterrupt:
    sys.exit(130)
print(file)
