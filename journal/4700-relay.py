"""Measures what one machine can relay over bare TCP, as a frontend relays photos.

4700-relay.py hub                    # on the machine to measure
4700-relay.py peer HUB START RATE    # on each of the others: messages a second, for 5 s

A peer sends 80 kB at random times, and the hub sends as much back. Each prints its round trips.
"""

import os
import random
import socket
import sys
import threading
import time

SIZE, PORT, SECONDS = 80_000, 9000, 5


def hub() -> None:
    with socket.create_server(("", PORT)) as server:
        while True:
            link, _ = server.accept()
            if os.fork() == 0:
                link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                while message := link.recv(SIZE, socket.MSG_WAITALL):
                    link.sendall(message)
                os._exit(0)
            link.close()


def peer(host: str, start: float, rate: float) -> None:
    due = [start]
    while due[-1] < start + SECONDS:
        due.append(due[-1] + random.expovariate(rate))
    link = socket.create_connection((host, PORT))
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def send() -> None:
        for at in due:
            time.sleep(max(at - time.time(), 0))
            link.sendall(bytes(SIZE))

    threading.Thread(target=send, daemon=True).start()
    times = []
    for at in due:
        link.recv(SIZE, socket.MSG_WAITALL)
        times.append((time.time() - at) * 1e3)
        if time.time() > start + SECONDS + 1:
            break
    times.sort()
    done = len(times) / (time.time() - start)
    print(f"{done:.0f}/s, median {times[len(times) // 2]:.1f} ms", end="; ")


if __name__ == "__main__":
    if sys.argv[1] == "hub":
        hub()
    else:
        peer(sys.argv[2], float(sys.argv[3]), float(sys.argv[4]))
