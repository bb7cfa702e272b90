"""What goes wrong. Each fault takes some nodes, harms them for a while, and mends them."""

import random
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from .fleet import Fleet, Frontend
from .plan import DRAIN_MS, PATIENCE_S, Plan
from .record import Span

LONGER_THAN_A_LEASE_S = 14
CUTS = ("cut", "deafen", "mute", "lag")
KILLS = ("kill", "kill_and_empty", "kill_and_age", "kill_and_damage")
# For each target: how many times each of its faults is in the deck, and the faults.
DECK = {
    "server": (5, ("pause", "slow", "drain", "empty_while_running", *CUTS, *KILLS)),
    "three servers": (2, ("pause", "slow", "mute", *KILLS)),
    "rack": (2, ("pause", "slow", *CUTS, *KILLS)),
    "two racks": (2, ("pause", "mute", "kill")),
    "frontend": (2, ("pause", "drain", "drain_frozen", *CUTS, *KILLS)),
    "etcd member": (1, ("pause", "kill", "replace", *CUTS)),
    "all of etcd": (1, ("pause", "kill", "cut")),
}


class Faults:
    def __init__(self, fleet: Fleet, plan: Plan, seed: int):
        self.fleet, self.plan, self.history = fleet, plan, fleet.history
        self.random = random.Random(seed)
        self.busy = set()
        self.lock = threading.Lock()
        self.old_disks = fleet.folder / "old-disks"
        for node in fleet.servers + fleet.frontends:
            shutil.copytree(node.disk, self.old_disks / node.name)

    def run_until(self, enough):
        """Deals faults from a shuffled deck. They overlap, but never on one node."""
        deck, dealt = [], []
        with ThreadPoolExecutor(64) as pool:
            while not enough():
                deck = deck or self._shuffled_deck()
                # A fault whose nodes are busy waits for its turn, so that every kind has one.
                for target, harm in deck[:5]:
                    if nodes := self._take(target):
                        deck.remove((target, harm))
                        names = [node.name for node in nodes]
                        self.history.faults.append((time.monotonic(), f"{harm}: {target}", names))
                        dealt.append(pool.submit(self._play, harm, nodes, self._length(target)))
                        break
                # Brief stalls go on in the background, and do not count as faults.
                if nodes := self._take("server"):
                    stall_s = min(self.random.lognormvariate(-1.2, 0.8), 2)
                    dealt.append(pool.submit(self._play, "pause", nodes, stall_s))
                time.sleep(self.plan.fault_gap_s * self.random.uniform(0.2, 1.8))
        for fault in dealt:
            fault.result()

    def kill_everything(self):
        fleet = self.fleet
        fleet.note_crashes(fleet.nodes)
        self.history.faults.append((time.monotonic(), "kill: everything", []))
        with self._spans(fleet.frontends, "down"):
            for node in fleet.nodes:
                node.signal(signal.SIGKILL)
            for node in fleet.nodes:
                node.kill()
                if node not in fleet.etcd:
                    shutil.rmtree(node.disk, ignore_errors=True)
            # etcd comes last, so that the others must wait for it.
            self._start(fleet.nodes[::-1])

    def lose_etcd_data(self):
        self.history.faults.append((time.monotonic(), "kill_and_empty: all of etcd", []))
        for member in self.fleet.etcd:
            member.kill()
            shutil.rmtree(member.disk)
        self._start(self.fleet.etcd)

    def _shuffled_deck(self):
        deck = [
            (target, harm)
            for target, (times, harms) in DECK.items()
            for harm in harms * times
            if self.plan.thorough or harm not in ("replace", "drain_frozen")
        ]
        self.random.shuffle(deck)
        return deck

    def _length(self, target) -> float:
        small = target in ("server", "frontend", "etcd member", "all of etcd")
        if self.plan.thorough and small and self.random.random() < 0.1:
            return LONGER_THAN_A_LEASE_S
        return self.random.uniform(0.2, 2.5)

    def _take(self, target) -> list:
        fleet, draw = self.fleet, self.random
        with self.lock:
            servers = [node for node in fleet.servers if node not in self.busy]
            frontends = [node for node in fleet.frontends if node not in self.busy]
            etcd = fleet.etcd if self.busy.isdisjoint(fleet.etcd) else []
            racks = [[node for node in rack if node in servers] for rack in fleet.racks]
            nodes = {
                "server": draw.sample(servers, min(1, len(servers))),
                "three servers": draw.sample(servers, min(3, len(servers))),
                "rack": draw.choice(racks),
                "two racks": sum(draw.sample(racks, 2), []),
                "frontend": [draw.choice(frontends)] if len(frontends) > 1 else [],
                "etcd member": etcd and [draw.choice(etcd)],
                "all of etcd": etcd,
            }[target]
            self.busy.update(nodes)
            return nodes

    def _play(self, harm, nodes, seconds):
        self.fleet.note_crashes(nodes)
        getattr(self, harm)(nodes, seconds)
        with self.lock:
            self.busy.difference_update(nodes)

    @contextmanager
    def _spans(self, nodes, state):
        frontends = [node for node in nodes if isinstance(node, Frontend)]
        for frontend in frontends:
            if state != "frozen":
                frontend.count_multiple_losses()
        spans = [Span(frontend.name, state, time.monotonic()) for frontend in frontends]
        self.history.spans += spans
        for frontend in frontends:
            frontend.door.open.value = False
        yield
        for frontend, span in zip(frontends, spans, strict=True):
            frontend.door.open.value = True
            span.end = time.monotonic()

    def _start(self, nodes):
        for node in nodes:
            node.start()
        for node in nodes:
            if node in self.fleet.etcd:
                self.fleet.wait_for_etcd()
            else:
                node.wait_ready()

    def pause(self, nodes, seconds):
        with self._spans(nodes, "frozen"):
            for node in nodes:
                node.signal(signal.SIGSTOP)
            time.sleep(seconds)
            for node in nodes:
                node.signal(signal.SIGCONT)

    def slow(self, nodes, seconds):
        for node in nodes:
            node.process.stdin.write(b"slow 3\n")
        time.sleep(seconds)
        for node in nodes:
            node.process.stdin.write(b"slow 1\n")

    def cut(self, nodes, seconds):
        _with_cables(nodes, seconds, deaf=True, mute=True)

    def deafen(self, nodes, seconds):
        _with_cables(nodes, seconds, deaf=True)

    def mute(self, nodes, seconds):
        _with_cables(nodes, seconds, mute=True)

    def lag(self, nodes, seconds):
        _with_cables(nodes, seconds, delay_s=0.1)

    def drain(self, nodes, _seconds):
        [node] = nodes
        with self._spans(nodes, "draining"):
            node.signal(signal.SIGTERM)
            self._restart_once_drained(node)

    def drain_frozen(self, nodes, _seconds):
        """Its drain runs out while it is frozen, with requests waiting unread. They are owed."""
        [node] = nodes
        node.count_multiple_losses()
        node.signal(signal.SIGTERM)
        time.sleep(0.3)
        frozen = Span(node.name, "frozen", time.monotonic())
        node.signal(signal.SIGSTOP)
        time.sleep(0.5)
        draining = Span(node.name, "draining", time.monotonic())
        self.history.spans += [frozen, draining]
        node.door.open.value = False
        time.sleep(DRAIN_MS / 1000)
        node.signal(signal.SIGCONT)
        frozen.end = time.monotonic()
        self._restart_once_drained(node)
        draining.end = time.monotonic()

    def _restart_once_drained(self, node):
        if status := node.process.wait(PATIENCE_S):
            self.history.breaches.append(("drains", f"{node.name} exited with {status}"))
        node.kill()
        self._start([node])

    def kill(self, nodes, seconds, change_disk=lambda node: None):
        with self._spans(nodes, "down"):
            for node in nodes:
                node.kill()
            for node in nodes:
                change_disk(node)
            time.sleep(seconds)
            self._start(nodes)

    def kill_and_empty(self, nodes, seconds):
        self.kill(nodes, seconds, _empty)

    def kill_and_age(self, nodes, seconds):
        def age(node):
            _empty(node)
            shutil.copytree(self.old_disks / node.name, node.disk)

        self.kill(nodes, seconds, age)

    def kill_and_damage(self, nodes, seconds):
        self.kill(nodes, seconds, self._damage)

    def empty_while_running(self, nodes, _seconds):
        _empty(nodes[0])

    def replace(self, nodes, _seconds):
        self.fleet.wait_for_etcd()
        nodes[0].kill()
        self.fleet.replace_member(nodes[0])
        self.fleet.wait_for_etcd()

    def _damage(self, node):
        """Flips a bit, cuts files short, or swaps in another version's, which would run well."""
        way = self.random.choice(("flip", "shorten", "swap"))
        name = self.random.choice(("model.onnx", "parity.onnx", "manifest.json"))
        for file in list(node.disk.rglob(name)):
            data = bytearray(file.read_bytes() or b"0")
            if way == "flip":
                data[len(data) // 2] ^= 0x40
            elif way == "shorten":
                del data[len(data) // 2 :]
            else:
                others = (self.fleet.folder / "bundles" / version / name for version in "12")
                data = next(other for each in others if (other := each.read_bytes()) != data)
            file.unlink()
            file.write_bytes(data)


def _empty(node):
    shutil.rmtree(node.disk, ignore_errors=True)


def _with_cables(nodes, seconds, **state):
    for node in nodes:
        node.cable.set(**state)
    time.sleep(seconds)
    for node in nodes:
        node.cable.set()
