"""What goes wrong. Each fault takes some nodes, harms them for a while, and mends them."""

import random
import shutil
import signal
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from .fleet import Fleet, Frontend, Proxy
from .plan import DRAIN_MS, PATIENCE_S, Plan
from .processes import Unmet, wait_for
from .record import Span, Trouble

LONGER_THAN_A_LEASE_S = 14
CUTS = ("cut", "deafen", "mute", "lag")
KILLS = ("kill", "kill_and_empty", "kill_and_age", "kill_and_damage")
VICES = ("cross", "misname", "shorten", "nan")
# A node with one of these still hears of a change as soon as any other does.
HEARS_THE_STORE = ("slow", "empty_while_running", "pause_backend", "kill_backend", "renew")
# For each target: how many times each of its faults is in the deck, and the faults.
DECK = {
    "server": (5, ("pause", "slow", "drain", "empty_while_running", *CUTS, *KILLS)),
    "server's backend": (2, ("pause_backend", "kill_backend", *VICES)),
    "certificate": (3, ("renew", "damage_certificate")),
    "three servers": (2, ("pause", "slow", "mute", *KILLS)),
    "rack": (2, ("pause", "slow", *CUTS, *KILLS)),
    "two racks": (2, ("pause", "mute", "kill")),
    "frontend": (2, ("pause", "drain", "drain_frozen", *CUTS, *KILLS)),
    "every frontend": (1, ("pause",)),
    "proxy": (1, ("pause", "kill")),
    "etcd member": (1, ("pause", "kill", "replace", *CUTS)),
    "all of etcd": (1, ("pause", "kill", "cut")),
}


class Faults:
    def __init__(self, fleet: Fleet, plan: Plan, seed: int):
        self.fleet, self.plan, self.history = fleet, plan, fleet.history
        self.random = random.Random(seed)
        self.busy, self.backend_in_trouble = set(), None
        self.lock = threading.Lock()
        self.old_disks = fleet.folder / "old-disks"
        for node in fleet.servers + fleet.frontends:
            shutil.copytree(node.disk, self.old_disks / node.name)

    @contextmanager
    def stalls(self):
        """Only the brief stalls of servers, for scenes that must know what each node can see."""
        over = threading.Event()
        with ThreadPoolExecutor(1) as thread:
            stalling = thread.submit(self.run_until, over.is_set, only_stalls=lambda: True)
            try:
                yield
            finally:
                over.set()
        stalling.result()

    def run_until(self, enough, only_stalls):
        """Deals faults from a shuffled deck. They overlap, but never on one node."""
        deck, dealt = [], []
        with ThreadPoolExecutor(64) as pool:
            while not enough():
                deck = deck or self._shuffled_deck()
                # A fault whose nodes are busy waits for its turn, so that every kind has one.
                for target, harm in [] if only_stalls() else deck[:5]:
                    if nodes := self._take(target):
                        deck.remove((target, harm))
                        names = [node.name for node in nodes]
                        self.note(f"{harm}: {target}", names)
                        dealt.append(pool.submit(self._play, harm, nodes, self._length(target)))
                        break
                # Brief stalls go on in the background, and do not count as faults.
                if nodes := self._take("server"):
                    stall_s = min(self.random.lognormvariate(-1.2, 0.8), 2)
                    dealt.append(pool.submit(self._play, "pause", nodes, stall_s))
                time.sleep(self.plan.fault_gap_s * self.random.uniform(0.2, 1.8))
        for fault in dealt:
            fault.result()

    def note(self, fault: str, names=()):
        self.history.faults.append((time.monotonic(), fault, list(names)))

    @contextmanager
    def trouble(self, nodes):
        trouble = Trouble([node.name for node in nodes], time.monotonic())
        self.history.troubles.append(trouble)
        yield
        trouble.end = time.monotonic()

    def kill_everything(self):
        fleet = self.fleet
        fleet.note_crashes(fleet.nodes)
        self.note("kill: everything")
        with self._spans(fleet.frontends, "down") as spans:
            for node in fleet.nodes:
                node.signal(signal.SIGKILL)
            for node in fleet.nodes:
                node.kill()
                if node not in fleet.etcd:
                    shutil.rmtree(node.disk, ignore_errors=True)
            for span in spans:
                span.exited = time.monotonic()
            # etcd comes last, so that the others must wait for it.
            self._start(fleet.nodes[::-1])

    def lose_etcd_data(self, snapshot=None):
        self.note(f"{'restore' if snapshot else 'kill_and_empty'}: all of etcd")
        for member in self.fleet.etcd:
            member.kill()
            shutil.rmtree(member.disk)
        for member in self.fleet.etcd if snapshot else []:
            self.fleet.restore(member, snapshot)
        logged = {member.name: member.log.stat().st_size for member in self.fleet.etcd}
        for member in self.fleet.etcd:
            member.start()

        def is_up() -> bool:
            for member in self.fleet.etcd:
                if member.process.poll() is None:
                    continue
                # A slow relay can bring it the old leader's last message, on which etcd panics.
                said = member.log.read_bytes()[logged[member.name] :]
                if said.count(b"panic: tocommit(") != 1:
                    raise Unmet(f"{member.name} ended as it started: {said[-500:]!r}")
                print(f"{member.name} heard its old leader, and is started again", flush=True)
                member.start()
            return self.fleet.etcdctl("endpoint", "health")[0]

        wait_for(is_up, "every member of etcd")
        if not snapshot:
            self.fleet.set_up_roles()

    def change_release(self, nodes, to_old: bool):
        while True:
            with self.lock:
                if self.busy.isdisjoint(nodes):
                    self.busy.update(nodes)
                    break
            time.sleep(0.05)
        self.note(f"{'downgrade' if to_old else 'upgrade'}: a release", (n.name for n in nodes))
        for node in nodes:
            node.is_old = to_old
        self._play("drain", nodes, 0)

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
            with_backend = [node for node in servers if node.backend]
            proxies = [node for node in fleet.proxies if node not in self.busy]
            # One backend at a time, since two that agree on a wrong answer cannot be caught.
            if self.backend_in_trouble:
                with_backend = []
            nodes = {
                "server": draw.sample(servers, min(1, len(servers))),
                "three servers": draw.sample(servers, min(3, len(servers))),
                "rack": draw.choice(racks),
                "two racks": sum(draw.sample(racks, 2), []),
                "frontend": [draw.choice(frontends)] if len(frontends) > 1 else [],
                "server's backend": draw.sample(with_backend, min(1, len(with_backend))),
                "certificate": draw.sample(servers + frontends[1:], min(1, len(servers))),
                "every frontend": frontends,
                "proxy": draw.sample(proxies, min(1, len(proxies))),
                "etcd member": etcd and [draw.choice(etcd)],
                "all of etcd": etcd,
            }[target]
            self.busy.update(nodes)
            if target == "server's backend" and nodes:
                self.backend_in_trouble = nodes
            return nodes

    def _play(self, harm, nodes, seconds):
        self.fleet.note_crashes(nodes)
        if harm in VICES:
            self.misbehave(nodes, seconds, harm)
        elif harm in HEARS_THE_STORE:
            getattr(self, harm)(nodes, seconds)
        else:
            with self.trouble(nodes):
                getattr(self, harm)(nodes, seconds)
        with self.lock:
            if nodes is self.backend_in_trouble:
                self.backend_in_trouble = None
            self.busy.difference_update(nodes)

    @contextmanager
    def _spans(self, nodes, state):
        frontends = [node for node in nodes if isinstance(node, Proxy)]
        for frontend in frontends:
            if state != "frozen" and isinstance(frontend, Frontend):
                frontend.read_metrics()
        spans = [Span(frontend.name, state, time.monotonic()) for frontend in frontends]
        self.history.spans += spans
        for frontend in frontends:
            frontend.door.open.value = False
        yield spans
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
        with self._spans(nodes, "frozen") as spans:
            for node in nodes:
                node.freeze()
            stopped = time.monotonic()
            time.sleep(seconds)
            for span in spans:
                span.still = stopped, time.monotonic()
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
        with self._spans(nodes, "draining"):
            for node in nodes:
                node.signal(signal.SIGTERM)
            for node in nodes:
                self._restart_once_drained(node)

    def drain_frozen(self, nodes, _seconds):
        """Its drain runs out while it is frozen, with requests waiting unread. They are owed."""
        [node] = nodes
        node.read_metrics()
        node.signal(signal.SIGTERM)
        time.sleep(0.3)
        frozen = Span(node.name, "frozen", time.monotonic())
        node.freeze()
        stopped = time.monotonic()
        time.sleep(0.5)
        draining = Span(node.name, "draining", time.monotonic())
        self.history.spans += [frozen, draining]
        node.door.open.value = False
        time.sleep(DRAIN_MS / 1000)
        frozen.still = stopped, time.monotonic()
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
        with self._spans(nodes, "down") as spans:
            for node in nodes:
                node.kill()
            for span in spans:
                span.exited = time.monotonic()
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

    def pause_backend(self, nodes, seconds):
        self.pause([nodes[0].backend], seconds)

    def kill_backend(self, nodes, seconds):
        self.kill([nodes[0].backend], seconds)

    def misbehave(self, nodes, seconds, vice):
        """A server that has caught its backend out may keep it out, so it is started again."""
        for each, for_s in ((vice, seconds), ("none", 0)):
            urllib.request.urlopen(f"{nodes[0].backend.url}/misbehave/{each}", b"").close()
            time.sleep(for_s)
        self.kill(nodes, 0)

    def renew(self, nodes, seconds):
        """The two files change one after the other, so for a moment they do not match."""
        self.fleet.keys.certify(nodes[0].name, nodes[0].name.partition("-")[0])
        time.sleep(seconds)

    def damage_certificate(self, nodes, seconds):
        file = nodes[0].certificates / "tls.crt"
        good = file.read_bytes()
        file.write_bytes(good[: len(good) // 2])
        self.cut(nodes, seconds + 1)
        file.write_bytes(good)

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
