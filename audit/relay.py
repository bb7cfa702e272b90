"""A network that can be cut, in either direction, or slowed, without root.

Every connection between nodes passes through a relay. A cut holds bytes and closes back with both
sockets open, and lets them through when it ends, as TCP would.
"""

import socket
import threading
import time
from contextlib import suppress
from dataclasses import dataclass, field

from .processes import CONTEXT

Address = tuple[str, int]


@dataclass
class Cable:
    """One node's connection to the network, in memory that the relays share."""

    deaf: object = field(default_factory=lambda: CONTEXT.RawValue("b"))
    mute: object = field(default_factory=lambda: CONTEXT.RawValue("b"))
    delay_s: object = field(default_factory=lambda: CONTEXT.RawValue("d"))

    def set(self, deaf=False, mute=False, delay_s=0.0):
        self.deaf.value, self.mute.value, self.delay_s.value = deaf, mute, delay_s


@dataclass
class Route:
    listen: Address
    target: Address
    caller: Cable
    callee: Cable


def serve(routes: list[Route]):
    for route in routes:
        listener = socket.create_server(route.listen, backlog=1024)
        threading.Thread(target=_accept, args=(listener, route)).start()
    threading.Event().wait()


def _accept(listener, route):
    while True:
        threading.Thread(target=_join, args=(listener.accept()[0], route)).start()


def _join(near, route):
    with suppress(OSError), near, socket.create_connection(route.target) as far:
        for end in (near, far):
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        back = threading.Thread(target=_carry, args=(far, near, route.callee, route.caller))
        back.start()
        _carry(near, far, route.caller, route.callee)
        back.join()


def _carry(source, sink, sender, receiver):
    with suppress(OSError):
        while True:
            data = source.recv(1 << 16)
            while sender.mute.value or receiver.deaf.value:
                time.sleep(0.01)
            if delay_s := sender.delay_s.value + receiver.delay_s.value:
                time.sleep(delay_s)
            if not data:
                break
            sink.sendall(data)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)
