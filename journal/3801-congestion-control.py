"""Times jobs of 110 kB, each answered by a byte, under each congestion control and at three rates.

It is a system for `tailcut bench --external`, in a workload with one server and one frontend.
"""

import json
import queue
import random
import socket
import subprocess
import sys
import threading
import time

JOB, PORT, SECONDS = 110_000, 7000, 32
# Jobs a second on one link, and how many such links there are.
LINKS = {2: 10, 20: 3, 150: 1}
CONTROLS = ["bbr", "cubic", "reno"]


def serve(host):
    def answer(peer):
        peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while peer.recv(JOB, socket.MSG_WAITALL):
            peer.sendall(b"!")

    with socket.create_server((host, PORT), backlog=100) as listener:
        print(flush=True)
        while True:
            threading.Thread(target=answer, args=[listener.accept()[0]], daemon=True).start()


def play(host, control, rate, times):
    peer, starts, job = socket.socket(), queue.Queue(), bytes(JOB)
    peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, control.encode())
    peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    peer.connect((host, PORT))
    due = began = time.monotonic()

    def hear():
        while start := starts.get():
            peer.recv(1)
            if start > began + 2:
                times.append(1e3 * (time.monotonic() - start))

    (hearing := threading.Thread(target=hear)).start()
    while (due := due + random.expovariate(rate)) < began + SECONDS:
        time.sleep(max(0, due - time.monotonic()))
        starts.put(time.monotonic())
        peer.sendall(job)
    starts.put(None)
    hearing.join()


def send(host):
    times = {(control, rate): [] for rate in LINKS for control in CONTROLS}
    links = [(host, *key, times[key]) for key in times for _ in range(LINKS[key[1]])]
    threads = [threading.Thread(target=play, args=link) for link in links]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    for (control, rate), all_ms in times.items():
        ms = [
            f"{sorted(all_ms)[int(share * len(all_ms))]:.1f}" for share in (0.5, 0.9, 0.99, 0.999)
        ]
        late = sum(it > 30 for it in all_ms) / len(all_ms)
        print(f"| {rate} | {control} | {' | '.join(ms)} | {late:.2%} |", file=sys.stderr)


match sys.argv[1:]:
    case ["serve", host]:
        serve(host)
    case ["send", host]:
        send(host)
    case _:
        machines, this = json.loads(input())["machines"], [sys.executable, __file__]
        host, prefixes = (
            machines["server-0"]["address"],
            {it: machines[it]["prefix"] for it in machines},
        )
        server = subprocess.Popen(
            [*prefixes["server-0"], *this, "serve", host], stdout=subprocess.PIPE
        )
        server.stdout.readline()
        subprocess.run([*prefixes["frontend-0"], *this, "send", host])
        server.kill()
