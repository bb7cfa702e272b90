"""Runs a peer for `tailcut bench --external`, which sends the traffic and orders the faults.

Its first argument is the peer and its settings, such as `ray` or `envoy:hedge_ms=20:budget=50`.
The settings are the arguments of `start` in envoy_fleet.py, triton_fleet.py and ray_fleet.py.
A second argument is a folder that tune.py made, whose form of the model the servers then run.
"""

import contextlib
import importlib
import json
import os
import shutil
import signal
import sys
import time
from pathlib import Path

import psutil
from inference import open_board
from launcher import Machines
from waiting import is_ready, wait_for

# Time for the work of starting up to die down, and for the proxies to learn of the last server.
SETTLE_S = 3


def start(peer, fleet, machines):
    name, *settings = peer.split(":")
    settings = {key: float(value) for key, value in (item.split("=") for item in settings)}
    ports = importlib.import_module(f"{name}_fleet").start(fleet, machines, **settings)
    hosts = [machines.address(f"frontend-{index}") for index in range(len(ports))]
    wait_for(name, lambda: all(map(is_ready, ports, hosts)), machines.running.values())
    time.sleep(SETTLE_S)
    return {
        "name": peer,
        "frontends": [f"{host}:{port}" for host, port in zip(hosts, ports, strict=True)],
        "pids": {node: process.pid for node, process in machines.running.items()},
        "tls": name == "envoy" and bool(fleet["certificates"]),
    }


def read_tuned(folder, fleet):
    tuned = json.loads((Path(folder) / "tuned.json").read_text())
    manifest = json.loads((Path(fleet["bundle"]) / "manifest.json").read_text())
    if tuned["model"] != manifest["files"]["model.onnx"]:
        sys.exit(f"error: {folder} was tuned for another model; run tune.py on this bundle")
    return {"best": tuned["best"]}


def family(pid):
    """Triton's lanes are processes of their own."""
    return [pid, *(child.pid for child in psutil.Process(pid).children(recursive=True))]


class Running:
    """A peer's processes, as `bench` kills and restarts them."""

    def __init__(self, board, machines):
        self.board, self.machines = board, machines
        self.processes = psutil.Process().children(recursive=True)
        self.nodes = {f"server-{at}": family(pid) for at, pid in enumerate(board["pid"].tolist())}
        self.nodes |= {node: [process.pid] for node, process in machines.running.items()}
        # The last figures of a process that was killed still count.
        self.spent = {}

    def measure(self, processes):
        """Whatever is not a model server counts as frontend, Ray's controller included."""
        servers = {pid for node, own in self.nodes.items() if "server" in node for pid in own}
        for process in processes:
            role = "server" if process.pid in servers else "frontend"
            with contextlib.suppress(psutil.NoSuchProcess):
                self.spent[process] = role, sum(process.cpu_times()[:2]), process.memory_info().rss

    def usage(self):
        self.measure(self.processes)
        used = {"inferences": int(self.board["inferences"].sum())}
        for role in ("server", "frontend"):
            own = [figures for figures in self.spent.values() if figures[0] == role]
            used[f"{role}_cpu_ms"] = round(1e3 * sum(cpu_s for _, cpu_s, _ in own))
            used[f"{role}_rss_kib"] = max((rss for *_, rss in own), default=0) // 1024
        return used

    def inject(self, order):
        node, machines = order["node"], self.machines
        match order["do"]:
            case "pause" | "resume" if node in self.nodes:
                for pid in self.nodes[node]:
                    os.kill(pid, signal.SIGSTOP if order["do"] == "pause" else signal.SIGCONT)
            case "slow" if node.startswith("server"):
                self.board["slowdown"][int(node.split("-")[1])] = order["factor"]
            case "kill" if node in machines.commands:
                self.measure(it for it in self.processes if it.pid in self.nodes[node])
                machines.kill(node)
                self.nodes[node] = []
            case "restart" if node in machines.commands:
                machines.restart(node)
                self.nodes[node] = [machines.running[node].pid]
                self.processes.append(psutil.Process(machines.running[node].pid))
            case "replace" if node in machines.commands:
                machines.replace(node, order["machine"])
            case other:
                sys.exit(f"error: this peer cannot {other} {node}; see benchmarks/peers.md")


def main(peer, tuned=None):
    # Children inherit stdout, where only our replies may go.
    replies = os.fdopen(os.dup(1), "w", buffering=1)
    os.dup2(2, 1)

    fleet = json.loads(sys.stdin.readline())
    if fleet["crowding"] or fleet["slow_share"] or fleet["batches"]:
        sys.exit("error: a peer's servers cannot play `crowding`, `slow_share` or `batches`")
    fleet["tuned"] = tuned and read_tuned(tuned, fleet)
    machines = Machines(fleet.pop("machines"))
    claims = Path(fleet["dir"]) / "claims"
    shutil.rmtree(claims, ignore_errors=True)
    claims.mkdir()
    board = open_board(fleet, "w+")
    try:
        ready = start(peer, fleet, machines)
        running = Running(board, machines)
        print(json.dumps(ready), file=replies)
        for order in map(json.loads, sys.stdin):
            if order["do"] == "usage":
                print(json.dumps(running.usage()), file=replies)
            else:
                running.inject(order)
    finally:
        for process in psutil.Process().children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()


if __name__ == "__main__":
    main(*sys.argv[1:])
