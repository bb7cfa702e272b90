"""Times photos of 122 kB, each answered by 4 kB, over a lossy link with several kinds of TCP.

It is a system for `tailcut bench --external`, in a workload with one server and one frontend.
Each argument is CONTROL:LEAST_RTO_US:CONNECTIONS:FOLLOWERS. A photo is striped over the
connections, and so many tiny packets follow each message, to show a loss at its end.
"""

import asyncio
import json
import random
import socket
import subprocess
import sys
import time
from contextlib import suppress

PHOTO, ANSWER, PORT, SECONDS, LINKS, RATE = 122_000, 4_000, 7000, 12, 16, 20
TCP_RTO_MIN_US, TCP_DELACK_MAX_US = 45, 46


def socket_for(kind: str) -> socket.socket:
    (control, rto, *_), it = kind.split(":"), socket.socket()
    it.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, control.encode())
    it.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for option in TCP_RTO_MIN_US, TCP_DELACK_MAX_US:
        it.setsockopt(socket.IPPROTO_TCP, option, int(rto))
    it.setblocking(False)
    return it


def stripes(kind: str) -> int:
    return int(kind.split(":")[2])


def write(writer: asyncio.StreamWriter, size: int, kind: str) -> None:
    """The last bytes go as packets of their own, if the kernel has taken all before them."""
    followers = int(kind.split(":")[3])
    with writer.get_extra_info("socket").dup() as it:
        for part in [size // stripes(kind) - followers, *[1] * followers]:
            with suppress(BlockingIOError):
                if not writer.transport.get_write_buffer_size():
                    part -= it.send(bytes(part), socket.MSG_EOR)
            writer.write(bytes(part))


async def serve(host: str, kinds: list[str]) -> None:
    for port, kind in enumerate(kinds, PORT):

        async def answer(reader, writer, kind=kind) -> None:
            while await reader.readexactly(PHOTO // stripes(kind)):
                write(writer, ANSWER, kind)

        (listener := socket_for(kind)).bind((host, port))
        await asyncio.start_server(answer, sock=listener, limit=1 << 20, backlog=1000)
    print(flush=True)
    await asyncio.Event().wait()


async def play(address: tuple[str, int], kind: str, times: list[float]) -> None:
    async def connect():
        await asyncio.get_running_loop().sock_connect(it := socket_for(kind), address)
        return await asyncio.open_connection(sock=it)

    count = stripes(kind)
    peers = await asyncio.gather(*(connect() for _ in range(count)))
    starts, began = asyncio.Queue(), time.monotonic()

    async def hear() -> None:
        while start := await starts.get():
            for reader, _ in peers:
                await reader.readexactly(ANSWER // count)
            if start > began + 2:
                times.append(1e3 * (time.monotonic() - start))

    hearing = asyncio.create_task(hear())
    while time.monotonic() < began + SECONDS:
        await asyncio.sleep(random.expovariate(RATE))
        starts.put_nowait(time.monotonic())
        [write(writer, PHOTO, kind) for _, writer in peers]
    starts.put_nowait(None)
    await hearing


async def send(host: str, kinds: list[str]) -> None:
    for port, kind in enumerate(kinds, PORT):
        times: list[float] = []
        await asyncio.gather(*(play((host, port), kind, times) for _ in range(LINKS)))
        ms = [f"{sorted(times)[int(it * len(times))]:.1f}" for it in (0.5, 0.9, 0.99, 0.999)]
        late = sum(it > 20 for it in times) / len(times)
        print(f"| {kind} | {' | '.join(ms)} | {late:.2%} |", file=sys.stderr)


match sys.argv[1:]:
    case ["serve" | "send" as role, host, *kinds]:
        asyncio.run({"serve": serve, "send": send}[role](host, kinds))
    case kinds:
        machines, this = json.loads(input())["machines"], [sys.executable, __file__]
        host = machines["server-0"]["address"]
        serving = [*machines["server-0"]["prefix"], *this, "serve", host, *kinds]
        server = subprocess.Popen(serving, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        server.stdout.readline()
        subprocess.run([*machines["frontend-0"]["prefix"], *this, "send", host, *kinds])
        server.kill()
