"""What TLS and tokens cost a query, in CPU time at a steady 4,000 queries a second.

Needs what edge.py needs:

    PYTHONPATH=tests .venv/bin/python benchmarks/tls.py [open] [cluster] [all]
"""

import json
import subprocess
import sys
import tempfile
from contextlib import contextmanager
from pathlib import Path
from types import SimpleNamespace

from edge import RUNS, Load, give_own_core, requests
from gauges import cpu_s

from fleets import TAILCUT, running_fleet, sample_images
from secured import CERTIFICATES

TOKEN = "0123456789abcdef" * 3
FLAGS = {
    "open": [],
    "cluster": ["--cluster-tls=frontend"],
    "all": ["--cluster-tls=frontend", "--tls=edge", "--tokens=tokens"],
}


@contextmanager
def running_frontend(fleet, kind: str, folder: Path):
    """One of our own, since `tailcut up` speaks only plain HTTP to its frontends."""
    command = [TAILCUT, "frontend", "--store", fleet.description["store"], "--cache=cache"]
    command += ["--http=127.0.0.1:0", "--grpc=127.0.0.1:0", "--policy=plain", "--deadline-ms=20000"]
    with subprocess.Popen(command + FLAGS[kind], cwd=folder, stdout=subprocess.PIPE) as process:
        try:
            yield SimpleNamespace(pid=process.pid, **json.loads(process.stdout.readline()))
        finally:
            process.kill()


def measure(kind: str, folder: Path):
    settings = {"cluster_tls": folder / "server"} if FLAGS[kind] else {}
    home = Path(tempfile.mkdtemp(dir=folder))
    with (
        running_fleet(home, policy="plain", median_ms=0, **settings) as fleet,
        running_frontend(fleet, kind, folder) as frontend,
    ):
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
        for kind in sys.argv[1:] or FLAGS:
            measure(kind, Path(name))
