"""What TLS and tokens cost a query, in CPU time at a steady 4,000 queries a second.

Needs what edge.py needs:

    PYTHONPATH=harness .venv/bin/python benchmarks/tls.py [open] [cluster] [all]
"""

import subprocess
import sys
import tempfile
from pathlib import Path
from types import SimpleNamespace

from edge import RUNS, Load, give_own_core, requests
from gauges import cpu_s

from fleets import running_fleet, sample_images
from nodes import Nodes
from secured import CERTIFICATES

TOKEN = "0123456789abcdef" * 3
# Each kind's flags, and the files that they name.
FILES = {
    "open": {},
    "cluster": {"cluster-tls": "frontend"},
    "all": {"cluster-tls": "frontend", "tls": "edge", "tokens": "tokens"},
}


def own_frontend(nodes: Nodes, fleet, kind: str, folder: Path):
    """One of our own, since `tailcut up` speaks only plain HTTP to its frontends."""
    files = [f"--{flag}={folder / name}" for flag, name in FILES[kind].items()]
    ours = nodes.frontend(flags=[f"--store={fleet.description['store']}", *files])
    return SimpleNamespace(**ours.description["frontends"][0])


def measure(kind: str, folder: Path):
    settings = {"cluster_tls": folder / "server"} if FILES[kind] else {}
    home = Path(tempfile.mkdtemp(dir=folder))
    with (
        running_fleet(home, policy="plain", median_ms=0, **settings) as fleet,
        Nodes(home) as nodes,
    ):
        frontend = own_frontend(nodes, fleet, kind, folder)
        servers = fleet.pids("servers")
        give_own_core(frontend.pid, servers)
        *arguments, url = requests(frontend, home, sample_images()[:1])["binary"]
        if kind == "all":
            arguments.append(f"-Hauthorization: Bearer {TOKEN}")
            url = url.replace("http:", "https:")
        for _ in range(RUNS):
            before = cpu_s([frontend.pid]), cpu_s(servers)
            count = len(Load(home / "log", "-c16", "--rps=250", *arguments, url).latencies_ms())
            after = cpu_s([frontend.pid]), cpu_s(servers)
            front, back = ((b - a) / count * 1e6 for a, b in zip(before, after, strict=True))
            print(f"{kind:8}{count:7} queries  frontend {front:5.1f} us  server {back:5.1f} us")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        script = f"ETCD_NAMES=IP:127.0.0.1 FRONTEND_NAMES=IP:127.0.0.1\n{CERTIFICATES}"
        subprocess.run(["sh", "-ec", script], cwd=name, check=True, capture_output=True)
        Path(name, "tokens").write_text(f"bench {TOKEN}\n")
        for kind in sys.argv[1:] or FILES:
            measure(kind, Path(name))
