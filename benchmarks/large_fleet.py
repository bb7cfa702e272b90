"""The control plane of a large fleet, on three real members of etcd. Prints one JSON line.

    make build .venv/test.installed
    cargo build --release --package tailcut-fleet --example members
    PYTHONPATH=harness .venv/bin/python benchmarks/large_fleet.py

Four real servers and three real frontends answer queries throughout, and every answer is checked.
The others are `crates/fleet/examples/members.rs`, which speak to the store and run no model.
The real frontends come first by name, so they do all the work that falls to the first few.
"""

import argparse
import json
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np

import debian
from clients import INFER, json_request, request
from etcd import own_host
from fleets import DEMO_BUNDLE, ROOT, SECOND, TAILCUT, Fleet, Oracle, copy_of, sample_images
from monitoring import get
from nodes import Node, Nodes

MEMBERS = ROOT / "target/release/examples/members"
PROCESSES = 12
PATIENCE_S = 300
STEPS = ["idle", "status", "rollback", "quota", "churn", "restart"]
Figures = dict[str, Any]


def wait(condition: Callable[[], object], what: str) -> None:
    give_up = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < give_up, f"waited {PATIENCE_S} s for {what}"
        time.sleep(1)


def cpu_s(pid: int, without: Callable[[str], bool] = lambda _: False) -> float:
    """A process's time, less that of the living threads whose names `without` picks."""

    def ticks(stat: Path) -> int:
        return sum(map(int, stat.read_text().rsplit(")", 1)[1].split()[11:13]))

    root = Path(f"/proc/{pid}")
    others = [it for it in root.glob("task/*") if without((it / "comm").read_text().strip())]
    total = ticks(root / "stat") - sum(ticks(it / "stat") for it in others)
    return total / os.sysconf("SC_CLK_TCK")


class Etcd:
    """With the default quota, and no compaction."""

    def __init__(self, folder: Path):
        self.folder, self.host = folder, own_host()
        self.clients = [f"{self.host}:{23790 + index}" for index in range(3)]
        self.processes = [self.start(index) for index in range(3)]

    def start(self, index: int) -> subprocess.Popen[bytes]:
        peers = [f"http://{self.host}:{23800 + it}" for it in range(3)]
        flags = {
            "name": f"m{index}",
            "data-dir": self.folder / f"etcd-{index}",
            "listen-client-urls": f"http://{self.clients[index]}",
            "advertise-client-urls": f"http://{self.clients[index]}",
            "listen-peer-urls": peers[index],
            "initial-advertise-peer-urls": peers[index],
            "initial-cluster": ",".join(f"m{it}={peer}" for it, peer in enumerate(peers)),
            "logger": "zap",
            "log-level": "error",
        }
        command = [str(debian.etcd()), *(f"--{name}={value}" for name, value in flags.items())]
        with (self.folder / f"etcd-{index}.log").open("a") as log:
            return subprocess.Popen(command, stderr=log)

    def kill(self, indexes: Iterable[int] = range(3)) -> None:
        for index in indexes:
            self.processes[index].kill()
            self.processes[index].wait()

    def metric(self, name: str) -> list[float]:
        texts = [get(client, "/metrics") for client in self.clients]
        return [sum(map(float, re.findall(rf"^{name} (\S+)$", it, re.M))) for it in texts]

    def narrate(self) -> None:
        names = ["server_leader_changes_seen_total", "debugging_server_lease_expired_total"]
        while True:
            time.sleep(60)
            with suppress(OSError):
                print(
                    "elections, and leases expired or replaced:",
                    *(max(self.metric(f"etcd_{it}")) for it in names),
                    file=sys.stderr,
                )

    def client_bytes(self) -> int:
        """Both ways, over the connections that are open now, with all that TCP carries."""
        ports = ["src", self.host, "and", "sport", "<", ":23800"]
        text = subprocess.check_output(["ss", "--tcp", "--info", "--numeric", *ports], text=True)
        return sum(map(int, re.findall(r"bytes_(?:sent|received):(\d+)", text)))


class Members:
    def __init__(self, nodes: Nodes, snapshots: list[Path]):
        store = nodes.environment["TAILCUT_STORE"]
        # etcd would have cores of its own.
        command = [str(it) for it in ("nice", MEMBERS, store, "fashion", *snapshots)]
        self.processes = [
            subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            for _ in range(PROCESSES)
        ]
        for process in self.processes:
            nodes.enter_context(process)
            nodes.callback(process.kill)

    def order(self, verb: str, numbers: Iterable[int] = ()) -> None:
        numbers = list(numbers)
        for index, process in enumerate(self.processes):
            own = [it for it in numbers if it % PROCESSES == index]
            print(verb, *own, file=process.stdin, flush=True)

    def progress(self) -> list[Figures]:
        self.order("tell")
        return [
            it for each in self.processes if each.stdout for it in json.loads(next(each.stdout))
        ]

    def all_seen_since(self, since: float) -> bool:
        return all(
            min(it["renewed_at"], it["read_at"]) > since
            and (it["listed_at"] > since or not it["is_frontend"])
            for it in self.progress()
        )


class Load(threading.Thread):
    """A client that never retries. Odd versions have the first demo bundle's weights."""

    def __init__(self, frontends: list[Fleet], rate: float):
        super().__init__(daemon=True)
        self.frontends, self.rate, self.stop = frontends, rate, threading.Event()
        self.outcomes: Counter[str] = Counter()
        self.last_answers: dict[str, float] = {}

    def run(self) -> None:
        images = sample_images()[:64, None]
        bodies = [json.dumps(json_request(image)) for image in images]
        oracles = [Oracle(SECOND), Oracle(DEMO_BUNDLE)]
        expected = [[oracle.scores(image)[0] for image in images] for oracle in oracles]
        while not self.stop.wait(1 / self.rate):
            index, sent_at = random.randrange(len(bodies)), time.time()
            status, answer = request(random.choice(self.frontends), INFER, bodies[index])
            if status != 200:
                self.outcomes[answer["error"].split(":")[0]] += 1
                continue
            self.last_answers[answer["model_version"]] = sent_at
            scores = expected[int(answer["model_version"]) % 2][index]
            is_right = np.allclose(answer["outputs"][0]["data"], scores, rtol=0, atol=1e-4)
            self.outcomes["exact" if is_right else "wrong"] += 1


class Run:
    def __init__(self, nodes: Nodes, args: argparse.Namespace):
        self.nodes, self.args, self.version = nodes, args, 2
        self.etcd = Etcd(nodes.folder)
        nodes.callback(self.etcd.kill)
        nodes.environment["TAILCUT_STORE"] = "etcd://" + ",".join(self.etcd.clients)
        wait(lambda: nodes.run("status", check=False).returncode == 0, "etcd")
        names = ["fashion", *(f"model-{index}" for index in range(1, args.models))]
        with ThreadPoolExecutor(4) as pool:
            for version in [1, 2]:
                list(pool.map(self.deploy, names, [version] * len(names)))
        servers = [
            self.start("server", it, "--listen=127.0.0.1:0", "--label=real") for it in range(4)
        ]
        addresses = [server.ready() for server in servers]
        # Every cell then has the real servers, which hold the other models too.
        nodes.run("configure", names[-1], "--place-on=real")
        flags = [
            "--http=127.0.0.1:0",
            "--grpc=127.0.0.1:0",
            "--policy=resend",
            "--deadline-ms=2000",
        ]
        self.frontends = [self.start("frontend", index, *flags) for index in range(3)]
        fleets = [Fleet(nodes.folder, {"frontends": [it.ready()]}) for it in self.frontends]
        for name in names:
            request(fleets[0], f"/v2/models/{name}/infer", json_request(sample_images()[:1]))
        time.sleep(6)
        snapshots = [nodes.folder / "server.json", nodes.folder / "frontend.json"]
        for path, node in zip(snapshots, [addresses[0], self.frontends[0].ready()], strict=True):
            snapshot = json.loads(get(node["metrics"], "/snapshot"))
            # As if it had run for a minute.
            path.write_text(json.dumps(snapshot | {"before": snapshot | {"uptime_s": 0}}))
        self.members, self.load = Members(nodes, snapshots), Load(fleets, args.rate)
        self.numbers = list(range(args.nodes - 7))

    def start(self, kind: str, index: int, *flags: str) -> Node:
        own = [f"--name=a-{kind}-{index}", f"--zone=zone-{index % 3}"]
        return self.nodes.start(kind, *own, *flags, TAILCUT_SPLIT_ABOVE=str(self.args.split_above))

    def deploy(self, model: str, version: int) -> None:
        source, folder = [SECOND, DEMO_BUNDLE][version % 2], self.nodes.folder
        bundle = copy_of(source, folder / f"{model}-{version}", model=model, version=str(version))
        self.nodes.run("deploy", bundle, f"--bundle-store={folder}/bundles")

    def command(self, *words: str) -> tuple[float, str]:
        began = time.monotonic()
        done = subprocess.run(
            [TAILCUT, *words], env=self.nodes.environment, capture_output=True, text=True
        )
        assert done.returncode == 0, done.stderr
        return round(time.monotonic() - began, 2), done.stdout

    def roll_out(self, hold_s: int) -> float:
        self.version += 1
        self.deploy("fashion", self.version)
        order = ["rollout", "start", str(self.version), "--model=fashion", f"--hold-s={hold_s}"]
        return self.command(*order)[0]

    def boot(self) -> Figures:
        began = time.time()
        for first in range(0, len(self.numbers), 200):
            self.members.order("start", self.numbers[first : first + 200])
            time.sleep(1)
        wait(lambda: self.members.all_seen_since(began), "the members to join")
        took = time.time() - began
        # Until all have read the layout that such a fleet gets.
        time.sleep(self.args.nodes / 160 + 10)
        self.load.start()
        return {
            "boot_s": round(took, 1),
            "most_members_known": max(it["members_known"] for it in self.members.progress()),
        }

    def idle(self) -> Figures:
        def counts() -> list[float]:
            membership = [
                cpu_s(it.process.pid, lambda name: name != "fleet") for it in self.frontends
            ]
            peers = sum(self.etcd.metric(r"etcd_network_peer_sent_bytes_total\S*"))
            etcd = sum(cpu_s(it.pid) for it in self.etcd.processes)
            return [time.monotonic(), self.etcd.client_bytes(), peers, etcd, *membership]

        before = counts()
        time.sleep(self.args.idle_s)
        seconds, *totals = [new - old for old, new in zip(before, counts(), strict=True)]
        clients, peers, etcd, *membership = [total / seconds for total in totals]
        return {
            "idle_client_mb_s": round(clients / 1e6, 3),
            "idle_raft_mb_s": round(peers / 1e6, 3),
            "idle_etcd_cores": round(etcd, 2),
            "idle_membership_cores": [round(it, 4) for it in membership],
        }

    def status(self) -> Figures:
        runs = [self.command("status") for _ in range(3)]
        json_s, text = self.command("status", "--json")
        heard = json.loads(text)["traffic"]
        return {
            "status_s": [seconds for seconds, _ in runs],
            "status_is_whole": all("left out" not in text for _, text in runs),
            "status_json_s": json_s,
            "status_heard": heard["servers"]["nodes"] + heard["frontends"]["nodes"],
        }

    def rollback(self) -> Figures:
        """Undoes a finished rollout, which takes more steps than to abandon a canary."""
        rollout_s = self.roll_out(self.args.hold_s)
        time.sleep(10)
        last = max(map(int, self.members.progress()[0]["epochs"]))
        began = time.time()
        command_s, _ = self.command("rollout", "rollback", "--model=fashion")
        heard, switched = [], []
        for member in self.members.progress():
            later = [it for epoch, it in member["epochs"].items() if int(epoch) > last]
            heard.append(min(at for at, _ in later))
            if member["is_frontend"]:
                switched.append(min(at for at, serving in later if serving != str(self.version)))
        return {
            "rollout_s": rollout_s,
            "rollback_heard_s": round(max(heard) - began, 2),
            "rollback_switched_s": round(max(switched) - began, 2),
            "rollback_last_answer_s": round(self.load.last_answers[str(self.version)] - began, 2),
            "rollback_command_s": command_s,
        }

    def quota(self) -> Figures:
        size = "etcd_mvcc_db_total_size_in_use_in_bytes"
        before = max(self.etcd.metric(size))
        seconds = [self.roll_out(self.args.hold_s) for _ in range(self.args.rollouts)]
        after = max(self.etcd.metric(size))
        return {
            "rollouts_s": seconds,
            "mb_per_rollout": round((after - before) / 1e6 / len(seconds), 1),
            "store_mb": round(max(self.etcd.metric("etcd_mvcc_db_total_size_in_bytes")) / 1e6),
        }

    def churn(self) -> Figures:
        """A tenth is replaced in 20 s, half with no goodbye. etcd's leader dies half way."""
        gone = random.sample(self.numbers, len(self.numbers) // 10)
        new = range(len(self.numbers), len(self.numbers) + len(gone))
        before = [cpu_s(it.process.pid, lambda name: name != "fleet") for it in self.frontends]
        began = time.monotonic()
        with ThreadPoolExecutor(1) as pool:
            rollout = pool.submit(self.roll_out, self.args.hold_s)
            for second in range(20):
                if second == 10:
                    leader = self.etcd.metric("etcd_server_is_leader").index(1)
                    self.etcd.kill([leader])
                self.members.order("leave", gone[second::40])
                self.members.order("vanish", gone[20 + second :: 40])
                self.members.order("start", new[second::20])
                time.sleep(1)
            self.etcd.processes[leader] = self.etcd.start(leader)
            seconds = rollout.result()
        after = [cpu_s(it.process.pid, lambda name: name != "fleet") for it in self.frontends]
        cores = [
            (new - old) / (time.monotonic() - began) for old, new in zip(before, after, strict=True)
        ]
        return {
            "churned_rollout_s": seconds,
            "churn_fleet_thread_cores": [round(it, 3) for it in cores],
        }

    def restart(self) -> Figures:
        time.sleep(20)
        self.etcd.kill()
        time.sleep(15)
        began = time.time()
        self.etcd.processes = [self.etcd.start(index) for index in range(3)]
        wait(lambda: self.members.all_seen_since(began), "the members to come back")
        members_s = time.time() - began

        def is_whole() -> bool:
            lines = self.nodes.run("status", "--nodes", check=False).stdout.splitlines()
            return len(lines) == int(self.args.nodes)

        wait(is_whole, "all to be listed")
        return {
            "members_back_s": round(members_s, 1),
            "fleet_back_s": round(time.time() - began, 1),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=10_000)
    parser.add_argument("--models", type=int, default=50)
    parser.add_argument("--split-above", type=int, default=1500)
    parser.add_argument("--rate", type=float, default=100, help="the most queries a second")
    parser.add_argument("--hold-s", type=int, default=10)
    parser.add_argument("--idle-s", type=int, default=120)
    parser.add_argument("--rollouts", type=int, default=20, help="to measure the store's growth")
    parser.add_argument("--steps", nargs="+", choices=STEPS, default=STEPS)
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    figures = vars(args) | {"cores": len(os.sched_getaffinity(0))}
    with tempfile.TemporaryDirectory() as folder, Nodes(Path(folder)) as nodes:
        run = Run(nodes, args)
        threading.Thread(target=run.etcd.narrate, daemon=True).start()
        for step in ["boot", *args.steps]:
            measured = getattr(run, step)()
            print(measured, dict(run.load.outcomes), file=sys.stderr, flush=True)
            figures |= measured
        run.load.stop.set()
        run.load.join()
        print(json.dumps(figures | {"queries": run.load.outcomes}))
        sys.exit(1 if run.load.outcomes["wrong"] else 0)


if __name__ == "__main__":
    main()
