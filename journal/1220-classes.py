"""How far apart sound processors are on the probes, and whether each loads the version.

PYTHONPATH=harness python journal/1220-classes.py BUNDLE_OR_MODEL [DEPLOY FLAGS]
"""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from google.protobuf.empty_pb2 import Empty
from google.protobuf.unknown_fields import UnknownFieldSet

import processors
from fleets import TAILCUT, wait_until
from nodes import ANY_PORT, Nodes


def fields(message: bytes, tag: int) -> list[bytes]:
    return [it.data for it in UnknownFieldSet(Empty.FromString(message)) if it.field_number == tag]


def scores(answers: bytes) -> list[np.ndarray]:
    return [np.frombuffer(fields(it, 2)[0], np.float32) for it in fields(answers, 3)]


def loads(nodes: Nodes, environment: dict[str, str] | None) -> bool:
    assert environment is not None, "this machine cannot imitate that processor"
    server = nodes.start("server", f"--listen={ANY_PORT}", "--lanes=1", **environment)
    log = server.log.read_text
    wait_until(lambda: "loaded v" in log() or "cannot load" in log(), "a load")
    server.process.kill()
    return "loaded v" in log()


with tempfile.TemporaryDirectory() as folder, Nodes(Path(folder)) as nodes:
    began = time.monotonic()
    nodes.run("deploy", *sys.argv[1:])
    [stored] = nodes.folder.glob("store/bundles/*/answers-*")
    print(sys.argv[1], f"deploy {time.monotonic() - began:.1f} s, {stored.stat().st_size} bytes")
    for name in ["AVX2", "SSE", "ROUNDING_UP"]:
        kind = processors.preload(getattr(processors, name), nodes.folder / f"{name}.so")
        theirs = subprocess.check_output(
            [TAILCUT, "record-answers", "600", stored.parent], env=kind
        )
        pairs = zip(scores(stored.read_bytes()), scores(theirs), strict=True)
        apart = [abs(a - b).max() / max(abs(a).max(), abs(b).max()) for a, b in pairs]
        print(
            f"  {name}: median {np.median(apart[:7]):.1e}, worst {max(apart[:7]):.1e},",
            f"parity {max(apart[7:], default=0):.1e}, loads: {loads(nodes, kind)}",
        )
