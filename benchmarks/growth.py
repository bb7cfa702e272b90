#!/usr/bin/env python3
"""Measures what each node holds and sends as the fleet grows, on real processes and one machine.

The fleet has Kestrel's proportions and a real etcd. Each frontend gets the same light traffic at
every size, and then none. Sockets are read with `ss`, from outside. 750 servers need about 20 GB.
"""

import argparse
import json
import re
import subprocess
import tempfile
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from statistics import mean

ROOT = Path(__file__).parent.parent
WINDOW_S = 12

# The fault, after all has been measured, is what makes `bench` use etcd.
WORKLOAD = """
duration_s = 32
deadline_ms = 60
fleet = {{ servers = {servers}, spare = 0.25, frontends = {frontends}, racks = {racks} }}
service = {{ lanes = 10, median_ms = 32, sigma = 0.1 }}
traffic = {{ qps = [[0, {qps}], [14, {qps}], [14.001, 0]] }}
faults = [{{ kind = "pause", target = "control", at_s = 31.5 }}]
"""


@dataclass
class Socket:
    pid: int
    owner: str
    peer: str
    packets_sent: int
    bytes_both_ways: int


def role(pid: int) -> str:
    words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
    return "etcd" if words[0].endswith("etcd") else words[1]


def sockets(bench: int) -> dict[tuple[str, str], Socket]:
    """The connections between the children of `bench`, by their two addresses."""
    children = Path(f"/proc/{bench}/task/{bench}/children").read_text().split()
    roles = {int(pid): role(int(pid)) for pid in children}
    listing = subprocess.check_output(["ss", "-tinpOH", "state", "established"], text=True)
    found = {}
    for line in listing.splitlines():
        if (owner := re.search(r"pid=(\d+)", line)) and (pid := int(owner[1])) in roles:
            counts = Counter({name: int(n) for name, n in re.findall(r" (\w+):(\d+)", line)})
            traffic = counts["bytes_sent"] + counts["bytes_received"]
            ends = tuple(line.split()[2:4])
            found[ends] = Socket(pid, roles[pid], "", counts["data_segs_out"], traffic)
    for (here, there), socket in found.items():
        socket.peer = found[there, here].owner if (there, here) in found else "client"
    return found


def watch(bench: int) -> list[Socket]:
    """Each connection, with its counts per second."""
    began, before = time.monotonic(), sockets(bench)
    time.sleep(max(0, began + WINDOW_S - time.monotonic()))
    seconds, after = time.monotonic() - began, sockets(bench)
    for ends, socket in after.items():
        old = before.get(ends, Socket(0, "", "", 0, 0))
        socket.packets_sent = (socket.packets_sent - old.packets_sent) / seconds
        socket.bytes_both_ways = (socket.bytes_both_ways - old.bytes_both_ways) / seconds
    return list(after.values())


def between(sample: list[Socket], owner: str, peer: str) -> list[Socket]:
    return [socket for socket in sample if (socket.owner, socket.peer) == (owner, peer)]


def measure(binary: Path, servers: int, qps_per_frontend: int) -> dict:
    frontends = servers * 4 // 15
    qps = frontends * qps_per_frontend
    shape = {"servers": servers * 4 // 5, "frontends": frontends, "racks": max(6, servers // 25)}
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        print(WORKLOAD.format(qps=qps, **shape), file=file, flush=True)
        command = [binary, "bench", file.name, "--json", f"--seed={int(time.time())}"]
        bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        if not any("warming up" in line for line in bench.stderr):
            raise SystemExit(f"`tailcut bench` could not start {servers} servers")
        loaded = watch(bench.pid)
        time.sleep(3)
        idle = watch(bench.pid)
        summary = json.loads(bench.communicate()[0])

    row = {"servers": servers, "frontends": frontends}
    for kind, peer in [("frontend", "server"), ("server", "frontend")]:
        links = Counter(socket.pid for socket in between(loaded, kind, peer)).values()
        to_etcd = between(idle, kind, "etcd")
        row |= {
            f"{kind}_links_mean": round(mean(links), 1),
            f"{kind}_links_most": max(links),
            f"{kind}_mb": round(summary[f"{kind}_rss_mb"], 1),
            f"{kind}_etcd_connections": round(len(to_etcd) / len(links), 1),
            f"{kind}_etcd_bytes_s": round(sum(s.bytes_both_ways for s in to_etcd) / len(links)),
        }
    # A server's packets each end a job or are a heartbeat.
    sent = [sum(s.packets_sent for s in between(it, "server", "frontend")) for it in (loaded, idle)]
    return row | {
        "heartbeats_s_per_server": round((sent[0] - qps * summary["work"]) / servers, 1),
        "idle_packets_s_per_server": round(sent[1] / servers, 2),
        "ready_s": round(summary["hosts"][0]["ready_s"], 1),
        "missed": summary["missed"],
        "violations": summary["violations"],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=ROOT / ".venv/bin/tailcut")
    parser.add_argument("--servers", type=int, nargs="+", default=[30, 75, 150, 375, 750])
    parser.add_argument("--qps-per-frontend", type=int, default=20)
    args = parser.parse_args()
    for servers in args.servers:
        print(json.dumps(measure(args.binary, servers, args.qps_per_frontend)), flush=True)


if __name__ == "__main__":
    main()
