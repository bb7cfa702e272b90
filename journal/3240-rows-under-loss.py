"""Times rows of 200 kB over one TCP connection, each answered by a byte.

With no argument it uses loopback. `peer` makes it a system for `tailcut bench --external`, in a
workload with one server and one frontend.
"""

import json
import socket
import subprocess
import sys
import time

ROW, ROWS, PORT = 200_000, 1500, 7000


def serve(host):
    with socket.create_server((host, PORT)) as listener:
        print(flush=True)
        peer = listener.accept()[0]
        while peer.recv(ROW, socket.MSG_WAITALL):
            peer.sendall(b"!")


def send(host):
    peer, times = socket.create_connection((host, PORT)), []
    peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for _ in range(ROWS):
        start = time.monotonic()
        peer.sendall(bytes(ROW))
        peer.recv(1)
        times.append(1e3 * (time.monotonic() - start))
        time.sleep(0.003)
    times.sort()
    quantiles = {share: round(times[int(share * ROWS)], 2) for share in (0.5, 0.9, 0.99)}
    print(quantiles, "over 100 ms:", sum(it > 100 for it in times), file=sys.stderr)


def both(host, server_prefix=(), frontend_prefix=()):
    this = [sys.executable, __file__]
    with subprocess.Popen([*server_prefix, *this, "serve", host], stdout=subprocess.PIPE) as server:
        server.stdout.readline()
        subprocess.run([*frontend_prefix, *this, "send", host], check=True)


def peer():
    machines = json.loads(input())["machines"]
    server, frontend = machines["server-0"], machines["frontend-0"]
    both(server["address"], server["prefix"], frontend["prefix"])


match sys.argv[1:]:
    case ["serve", host]:
        serve(host)
    case ["send", host]:
        send(host)
    case ["peer"]:
        peer()
    case _:
        both("127.0.0.1")
