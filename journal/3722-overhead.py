"""Where a server's CPU for a photo goes, for some programs in turns.

PYTHONPATH=harness taskset -c A,B python journal/3722-overhead.py BUNDLE PHOTOS SECONDS PROGRAM...

The servers have one lane on the first core. With PERF=FILE, that core is profiled into FILE.
"""

import http.client
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from itertools import cycle
from pathlib import Path

import numpy as np

from nodes import ANY_PORT, Nodes
from processes import cpu_s, named, read

BUNDLE, PHOTOS, SECONDS, *PROGRAMS = sys.argv[1:]
OURS, OTHER, *_ = sorted(os.sched_getaffinity(0))
BODIES = [it.read_bytes() for it in sorted(Path(PHOTOS).rglob("*.[jJ][pP]*[gG]"))[:1000]]


class Served:
    def __init__(self, nodes: Nodes, program: str):
        nodes.run("deploy", BUNDLE, program=program)
        os.sched_setaffinity(0, {OURS})
        server = nodes.start("server", f"--listen={ANY_PORT}", "--lanes=1", program=program)
        os.sched_setaffinity(0, {OTHER})
        server.ready()
        flags = [f"--http={ANY_PORT}", f"--grpc={ANY_PORT}", "--deadline-ms=20000"]
        address = nodes.start("frontend", "--policy=plain", *flags, program=program).ready()["http"]
        self.pid, self.link = server.process.pid, http.client.HTTPConnection(address)
        self.bodies = cycle(BODIES)

    def serving(self) -> list[int]:
        return [it for it in named("worker", self.pid) if not os.sched_getscheduler(it)]

    def turn(self) -> np.ndarray:
        def spent() -> np.ndarray:
            return np.array([cpu_s(self.pid), sum(map(cpu_s, workers))])

        workers = self.serving()
        before = spent()
        for _ in range(20):
            self.link.request("POST", "/classify", next(self.bodies))
            assert b'"exact"' in (said := self.link.getresponse().read()), said
        return np.asarray(1e3 * (spent() - before) / 20)


def mapped_pages(pid: int) -> dict[str, int]:
    pages = Counter[str]()
    with open(f"/proc/{pid}/pagemap", "rb", buffering=0) as pagemap:
        for span, mode, *_, name in map(str.split, read(pid, "maps").splitlines()):
            if mode.startswith("r-") and any(
                it in name for it in ("tailcut", "onnxruntime.", "(deleted)")
            ):
                first, last = (int(it, 16) >> 12 for it in span.split("-"))
                flags = np.frombuffer(
                    os.pread(pagemap.fileno(), 8 * (last - first), 8 * first), "Q"
                )
                for kind, bits in [("of the file", 5), ("private", 4)]:
                    pages[f"{Path(name).name[:7]} {kind}"] += int(sum(flags >> 61 == bits))
    return dict(pages)


with tempfile.TemporaryDirectory() as folder, Nodes(Path(folder)) as stack:
    fleets = (stack.enter_context(Nodes(Path(tempfile.mkdtemp(dir=folder)))) for _ in PROGRAMS)
    served = [Served(next(fleets), program) for program in PROGRAMS]
    for _ in range(5):
        [it.turn() for it in served]
    if file := os.environ.get("PERF"):
        record = f"perf record -q -F 10000 -C {OURS} -o {file} sleep {SECONDS}"
        stack.enter_context(subprocess.Popen(record.split()))
    turns, end = [], time.monotonic() + float(SECONDS)
    while time.monotonic() < end:
        turns.append([it.turn() for it in served])
    ratios = np.median(np.divide(turns, np.array(turns)[:, :1]), 0)
    for program, server, ms, ratio in zip(
        PROGRAMS, served, np.median(turns, 0), ratios, strict=True
    ):
        print(f"{program}: {20 * len(turns)} photos, all {ms[0]:.3f} ms, workers {ms[1]:.3f} ms,")
        print(f"  {ratio[0]:.3f} of the first's; pages", *map(mapped_pages, server.serving()))
