"""Runs a peer for `tailcut bench --external`, which sends the traffic and orders the faults.

Its one argument is the peer and its settings, such as `ray` or `envoy:hedge_ms=20:budget=50`.
The settings are the arguments of `start` in envoy_fleet.py, triton_fleet.py and ray_fleet.py.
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
from waiting import is_ready, wait_for

# Time for the work of starting up to die down, and for the proxies to learn of the last server.
SETTLE_S = 3


def start(peer, fleet):
    name, *settings = peer.split(":")
    settings = {key: float(value) for key, value in (item.split("=") for item in settings)}
    ports = importlib.import_module(f"{name}_fleet").start(fleet, **settings)
    wait_for(name, lambda: all(map(is_ready, ports)))
    time.sleep(SETTLE_S)
    return {"name": peer, "frontends": [f"127.0.0.1:{port}" for port in ports]}


def family(pid):
    """Triton's lanes are processes of their own."""
    return [pid, *(child.pid for child in psutil.Process(pid).children(recursive=True))]


def usage(board, servers, processes):
    """Whatever is not a model server counts as frontend, Ray's controller included."""
    pids = {pid for server in servers for pid in server}
    used = {"inferences": int(board["inferences"].sum())}
    for role in ("server", "frontend"):
        cpu_s, rss = 0, 0
        for process in processes:
            if (process.pid in pids) == (role == "server"):
                with contextlib.suppress(psutil.NoSuchProcess):
                    cpu_s += sum(process.cpu_times()[:2])
                    rss = max(rss, process.memory_info().rss)
        used |= {f"{role}_cpu_ms": round(cpu_s * 1e3), f"{role}_rss_kib": rss // 1024}
    return used


def inject(board, servers, order):
    kind, index = order["node"].split("-")
    match kind, order["do"]:
        case "server", "pause":
            for pid in servers[int(index)]:
                os.kill(pid, signal.SIGSTOP)
        case "server", "resume":
            for pid in servers[int(index)]:
                os.kill(pid, signal.SIGCONT)
        case "server", "slow":
            board["slowdown"][int(index)] = order["factor"]
        case _:
            sys.exit(f"error: cannot {order['do']} a peer's {kind}; use stalls, pause or slow")


def main(peer):
    # Children inherit stdout, where only our replies may go.
    replies = os.fdopen(os.dup(1), "w", buffering=1)
    os.dup2(2, 1)

    fleet = json.loads(sys.stdin.readline())
    if fleet["crowding"] or fleet["slow_share"] or fleet["batches"]:
        sys.exit("error: a peer's servers cannot play `crowding`, `slow_share` or `batches`")
    claims = Path(fleet["dir"]) / "claims"
    shutil.rmtree(claims, ignore_errors=True)
    claims.mkdir()
    board = open_board(fleet, "w+")
    try:
        print(json.dumps(start(peer, fleet)), file=replies)
        processes = psutil.Process().children(recursive=True)
        servers = [family(pid) for pid in board["pid"].tolist()]
        for order in map(json.loads, sys.stdin):
            if order["do"] == "usage":
                print(json.dumps(usage(board, servers, processes)), file=replies)
            else:
                inject(board, servers, order)
    finally:
        for process in psutil.Process().children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()


if __name__ == "__main__":
    main(sys.argv[1])
