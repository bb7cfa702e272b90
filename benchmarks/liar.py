"""How long a server that is sometimes wrong goes on before the spot checks eject it.

Five servers, each behind a stand-in backend. One is wrong on a share of its requests, and knows
better than to be wrong on a probe. No query is ever copied, so only spot checks can find it.

    PYTHONPATH=harness .venv/bin/python benchmarks/liar.py SHARE SEED...
"""

import json
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from backends.stand_in import StandIn
from clients import json_request, request
from linear_bundle import CHANNELS, HEIGHT, WIDTH
from nodes import Nodes
from odd_models import INFER, Odd

ROWS = 32
MOST_QUERIES = 2_000_000


class Liar(StandIn):
    def __init__(self, bundle: Path, seed: int):
        super().__init__(bundle)
        self.random, self.probes = np.random.default_rng(seed), set()
        self.share, self.jobs, self.lies = 0, 0, 0

    def scores(self, name, inputs):
        scores, image = super().scores(name, inputs), next(iter(inputs.values())).tobytes()
        if not self.share:
            self.probes.add(image)
        if image in self.probes:
            return scores
        lies = self.random.random() < self.share
        self.jobs, self.lies = self.jobs + 1, self.lies + lies
        return np.roll(scores, 1) if lies else scores


def run(nodes: Nodes, share: float, seed: int) -> dict:
    nodes.run("deploy", bundle := Odd().write(nodes.folder / "bundle"))
    backends = [liar := Liar(bundle, seed), *(StandIn(bundle) for _ in range(4))]
    servers = [nodes.server(*nodes.enter_context(backend).flags) for backend in backends]
    assert all(server.ready() for server in servers)
    fleet, random, queries = nodes.frontend(), np.random.default_rng([seed, 1]), 0
    liar.share, start = share, time.monotonic()
    while "ejected" not in servers[0].log.read_text() and queries < MOST_QUERIES:
        rows = random.integers(0, 255, (ROWS, CHANNELS, HEIGHT, WIDTH), np.uint8)
        assert request(fleet, INFER, json_request(rows))[0] == 200
        queries += ROWS
    return {
        "seconds": round(time.monotonic() - start),
        "queries": queries,
        "its_jobs": liar.jobs,
        "wrong_answers": liar.lies,
        "ejected": ["ejected" in server.log.read_text() for server in servers],
    }


if __name__ == "__main__":
    share = float(sys.argv[1])
    for seed in map(int, sys.argv[2:]):
        with tempfile.TemporaryDirectory() as folder, Nodes(Path(folder)) as nodes:
            print(json.dumps({"share": share, "seed": seed} | run(nodes, share, seed)), flush=True)
