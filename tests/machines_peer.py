"""A system for `tailcut bench --external` that serves nothing, and measures its machines instead.

It has one server and one frontend. What they find once the faults have begun goes to a file.
"""

import json
import os
import socket
import struct
import subprocess
import sys
import time

COSTS = ["inferences", "frontend_cpu_ms", "server_cpu_ms", "frontend_rss_kib", "server_rss_kib"]
PORT, FILE_BYTES = 7000, 400_000
# In Linux's `struct tcp_info`.
TOTAL_RETRANSMITS_AT = 100


def server(address):
    """Echoes one connection, and then sees how much of a core it can get."""
    with socket.create_server((address, PORT)) as listener:
        print(flush=True)
        with listener.accept()[0] as peer:
            while data := peer.recv(1 << 20):
                peer.sendall(data)
    start, used = time.monotonic(), time.process_time()
    while time.monotonic() < start + 1:
        pass
    share = (time.process_time() - used) / (time.monotonic() - start)
    print(json.dumps({"core_share": share, "cores": len(os.sched_getaffinity(0))}), flush=True)


def frontend(address, server_address):
    with socket.create_server((address, PORT)):
        print(flush=True)
        input()
        with socket.create_connection((server_address, PORT)) as peer:

            def echo_ms(data):
                start = time.monotonic()
                peer.sendall(data)
                assert peer.recv(len(data), socket.MSG_WAITALL) == data
                return 1e3 * (time.monotonic() - start)

            trips = [echo_ms(b"?") for _ in range(10)]
            found = {"round_trip_ms": min(trips), "mean_round_trip_ms": sum(trips) / len(trips)}
            found["mbit"] = FILE_BYTES * 8e-3 / echo_ms(os.urandom(FILE_BYTES))
            info = peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 128)
            found["retransmits"] = struct.unpack_from("I", info, TOTAL_RETRANSMITS_AT)[0]
        print(json.dumps(found), flush=True)


def main(out, use_prefix="yes"):
    machines, nodes, pipe = json.loads(input())["machines"], {}, subprocess.PIPE
    addresses = {name: machine["address"] for name, machine in machines.items()}
    for name, more in [("server-0", []), ("frontend-0", [addresses["server-0"]])]:
        role = [sys.executable, __file__, name.split("-")[0], addresses[name], *more]
        command = [*machines[name]["prefix"], *role] if use_prefix == "yes" else ["cat"]
        nodes[name] = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True)
        if use_prefix == "yes":
            nodes[name].stdout.readline()
    pids = {name: node.pid for name, node in nodes.items()}
    ready = {"name": "probe", "frontends": [f"{addresses['frontend-0']}:{PORT}"], "pids": pids}
    print(json.dumps(ready), flush=True)
    # It is asked for its usage as the measured time begins, and as that ends.
    for count, _ in enumerate(sys.stdin):
        if count == 1:
            print(file=nodes["frontend-0"].stdin, flush=True)
            found = [json.loads(node.stdout.readline()) for node in nodes.values()]
            with open(out, "w") as file:
                json.dump(found[0] | found[1], file)
        print(json.dumps(dict.fromkeys(COSTS, 0)), flush=True)


{"server": server, "frontend": frontend, "main": main}[sys.argv[1]](*sys.argv[2:])
