"""What it costs etcd when a whole fleet starts at once, with TLS. Results are in journal 132.

Needs `make build`, `openssl`, and 30 MB of memory for each node.

    .venv/bin/python benchmarks/cold_start.py [--servers 300] [--frontends 80]
"""

import argparse
import json
import random
import re
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from urllib.request import urlopen

from cost import TAILCUT
from gauges import cpu_s
from hot_frontend import start_etcd

# Long enough for every node's first renewal of its lease.
SETTLING_S = 8


def counters(host: str) -> dict[str, float]:
    text = urlopen(f"http://{host}:23810/metrics").read().decode()
    calls = re.findall(r'^grpc_server_started_total\{grpc_method="(\w+)".* (\S+)$', text, re.M)
    [sent] = re.findall(r"^etcd_network_client_grpc_sent_bytes_total (\S+)$", text, re.M)
    [events] = re.findall(r"^etcd_debugging_mvcc_events_total (\S+)$", text, re.M)
    totals = {"sent_mb": round(float(sent) / 1e6, 1), "watch_events": float(events)}
    return {name: float(count) for name, count in calls if float(count)} | totals


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--servers", type=int, default=300)
    parser.add_argument("--frontends", type=int, default=80)
    parser.add_argument("--bundle", default="demo/bundles/1")
    arguments = parser.parse_args()
    host = "127." + ".".join(str(random.randrange(1, 255)) for _ in range(3))
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))

        def keep(process: subprocess.Popen) -> subprocess.Popen:
            stack.callback(stack.enter_context(process).kill)
            return process

        def tailcut(command: str, role: str, *flags) -> list:
            store = [f"--store=etcd://{host}:23790", f"--cluster-tls={folder / role}"]
            return [TAILCUT, command, *store, *flags]

        def start(role: str, *flags) -> subprocess.Popen:
            command = tailcut(role, role, f"--cache={folder}/cache", *flags)
            return keep(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log))

        etcd, log = keep(start_etcd(folder, host)), stack.enter_context(open(folder / "log", "w"))
        time.sleep(2)
        deploy = tailcut("deploy", "operator", f"--bundle-store={folder}/b", arguments.bundle)
        subprocess.run(deploy, check=True, capture_output=True)

        kinds = [("server", "--listen=127.0.0.1:0")] * arguments.servers
        kinds += [("frontend", "--http=127.0.0.1:0", "--grpc=127.0.0.1:0")] * arguments.frontends
        random.shuffle(kinds)
        began, before = time.monotonic(), cpu_s([etcd.pid])
        for node in [start(*kind) for kind in kinds]:
            assert node.stdout.readline(), (folder / "log").read_text()
        ready_s = round(time.monotonic() - began, 1)
        time.sleep(SETTLING_S)
        times = {"ready_s": ready_s, "etcd_cpu_s": round(cpu_s([etcd.pid]) - before, 2)}
        print(json.dumps({"nodes": len(kinds)} | times | counters(host)))


if __name__ == "__main__":
    main()
