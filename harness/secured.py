"""A fleet secured by running the commands in docs/security.md, on a real etcd."""

import json
import os
import re
import select
import signal
import ssl
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
import tritonclient.grpc
import tritonclient.http

from etcd import ALLOW_ETCD, ETCD_PROGRAMS, own_host
from fleets import DEMO_BUNDLE, PATIENCE_S, ROOT, TAILCUT, wait_until

GUIDE = (ROOT / "docs/security.md").read_text()
CERTIFICATES, TOKENS, ETCD_SETTINGS, ROLES = re.findall(r"```sh\n(.*?)```", GUIDE, re.DOTALL)


class Secured:
    """Everything runs in `folder`, so certificates go by the guide's names for them."""

    def __init__(self, folder: Path, stack: ExitStack):
        self.folder, self.stack = folder, stack
        self.etcd_host = own_host()
        self.environment = (
            os.environ
            | ALLOW_ETCD
            | {
                "PATH": f"{ETCD_PROGRAMS}:{os.environ['PATH']}",
                "ETCDCTL_ENDPOINTS": f"https://{self.etcd_host}:23790",
                "TAILCUT_STORE": f"etcd://{self.etcd_host}:23790",
                "TAILCUT_CACHE": str(folder / "cache"),
                "TAILCUT_BUNDLE_STORE": str(folder / "bundles"),
                "TAILCUT_DEADLINE_MS": "20000",
            }
        )
        names = f"ETCD_NAMES=IP:{self.etcd_host} FRONTEND_NAMES=DNS:localhost,IP:127.0.0.1\n"
        self.shell(names + CERTIFICATES + TOKENS)
        # A stranger can follow the guide too, with an authority of their own. They know ours.
        self.shell(f"{names}mkdir stranger; cd stranger\n{CERTIFICATES}")
        self.shell(
            "for kind in server frontend operator; do cat ca.crt >>stranger/$kind/ca.crt; done"
        )
        self.tokens = dict(line.split() for line in (folder / "tokens").read_text().splitlines())
        self.admin_token = (folder / "admin-token").read_text().strip()

        stack.callback(self.kill_standbys)
        self.start_etcd()
        self.shell(ROLES)
        self.admin("deploy", DEMO_BUNDLE)
        self.servers = [self.start_server(f"--rack={rack}") for rack in range(5)]
        self.frontend = self.start_frontend()

    def shell(self, script: str):
        done = self.run("sh", "-ec", script)
        assert done.returncode == 0, done.stderr

    def run(self, *command, **variables) -> subprocess.CompletedProcess:
        options = {"capture_output": True, "text": True, "timeout": PATIENCE_S}
        return subprocess.run(command, cwd=self.folder, env=self.environment | variables, **options)

    def spawn(self, *command, **options) -> subprocess.Popen:
        process = subprocess.Popen(command, cwd=self.folder, env=self.environment, **options)
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        return process

    def standbys(self) -> list[int]:
        """The processes that this fleet's commands have left."""
        found = []
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                is_ours = (process / "cwd").samefile(self.folder)
                if is_ours and b"_TAILCUT_STANDBY=" in (process / "environ").read_bytes():
                    found.append(int(process.name))
        return found

    def kill_standbys(self) -> None:
        """As if their machine stopped."""
        for pid in self.standbys():
            with suppress(OSError):
                os.kill(pid, signal.SIGKILL)

    def start_etcd(self):
        clients, peers = (f"https://{self.etcd_host}:{port}" for port in (23790, 23800))
        self.etcd = self.spawn(
            "sh",
            "-ec",
            f"{ETCD_SETTINGS}exec etcd --log-level=error --bcrypt-cost=4 "
            f"--listen-client-urls={clients} --advertise-client-urls={clients} "
            f"--listen-peer-urls={peers} --initial-advertise-peer-urls={peers} "
            f"--initial-cluster=default={peers}",
        )
        wait_until(lambda: self.etcdctl("root", "endpoint", "health").returncode == 0, "etcd")

    def etcdctl(self, who: str, *arguments) -> subprocess.CompletedProcess:
        identity = ["--cacert=ca.crt", f"--cert={who}/tls.crt", f"--key={who}/tls.key"]
        return self.run("etcdctl", *identity, *arguments)

    def start_node(self, *arguments) -> dict:
        """The node's ready line, and its `process`."""
        process = self.spawn(TAILCUT, *arguments, stdout=subprocess.PIPE)
        assert select.select([process.stdout], [], [], PATIENCE_S)[0], "the node never got ready"
        return json.loads(process.stdout.readline()) | {"process": process}

    def start_server(self, *flags) -> dict:
        flags = ["--listen=127.0.0.1:0", "--cluster-tls=server", "--lanes=64", *flags]
        return self.start_node("server", *flags)

    def start_frontend(self, *flags, tls="edge", tokens="tokens") -> dict:
        ports = ["--http=127.0.0.1:0", "--grpc=127.0.0.1:0"]
        guards = ["--cluster-tls=frontend", f"--tls={tls}", f"--tokens={tokens}"]
        return self.start_node("frontend", *ports, *guards, *flags)

    def admin(self, *arguments) -> str:
        command = [TAILCUT, *arguments, "--cluster-tls=operator"]
        done = self.run(*command, TAILCUT_ADMIN_TOKEN=self.admin_token)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def status(self) -> dict:
        """A pause of the machine can end one call to etcd."""
        command = [TAILCUT, "status", "--json", "--cluster-tls=operator"]
        done = self.run(*command)
        if not done.stdout and "no answer in time" in done.stderr:
            done = self.run(*command)
        assert done.stdout, done.stderr
        return json.loads(done.stdout)

    def trust(self, authority="ca.crt") -> ssl.SSLContext:
        return ssl.create_default_context(cafile=self.folder / authority)

    def infer(self, transport: str, batch: np.ndarray, token: str | None, frontend=None, **options):
        """One call through tritonclient, which returns its own kind of result."""
        address = (frontend or self.frontend)[transport]
        if transport == "http":
            api = tritonclient.http
            tls = {"ssl_context_factory": lambda **_: self.trust(), "network_timeout": PATIENCE_S}
        else:
            api, tls = tritonclient.grpc, {"root_certificates": str(self.folder / "ca.crt")}
        tensor = api.InferInput("image", list(batch.shape), "UINT8")
        tensor.set_data_from_numpy(batch)
        headers = {"authorization": f"Bearer {token}"} if token else None
        with api.InferenceServerClient(address, ssl=True, **tls) as client:
            return client.infer("fashion", [tensor], headers=headers, **options)
