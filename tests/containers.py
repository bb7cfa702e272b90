"""The project's Compose file on a real Docker engine, with images made on this machine."""

import json
import os
import secrets
import shutil
import subprocess
import sys
from contextlib import ExitStack
from ipaddress import IPv4Address
from pathlib import Path
from urllib.parse import urlencode

from debian import prometheus_program
from etcd import ETCD_PROGRAMS
from fleets import ROOT, TAILCUT, free_ports
from monitoring import get
from needs import lacking

PORTS = ["HTTP_1", "GRPC_1", "HTTP_2", "GRPC_2", "PROXY_HTTP", "PROXY_GRPC", "PROMETHEUS_PORT"]


def run(*command, **options) -> str:
    done = subprocess.run(command, capture_output=True, text=True, timeout=300, **options)
    assert done.returncode == 0, f"{command}: {done.stderr}"
    return done.stdout.strip()


def compose_command() -> list[str]:
    """Fails the test if this machine cannot run it."""

    def works(*command) -> bool:
        return (
            shutil.which(command[0]) and not subprocess.run(command, capture_output=True).returncode
        )

    if not works("docker", "info"):
        lacking("docker", "there is no Docker engine in reach")
    for command in (["docker", "compose"], ["docker-compose"]):
        if works(*command, "version"):
            return command
    return lacking("docker", "Docker Compose is not installed")


class Project:
    """Everything that it makes has a name of its own, and is removed when `stack` closes."""

    def __init__(self, folder: Path, stack: ExitStack, delay_ms: int):
        self.name = f"tailcut-test-{secrets.token_hex(4)}"
        file = ROOT / "deploy/compose/compose.yaml"
        # A fault must find queries under way, so this image's build can inject a delay.
        slow = {"environment": {"TAILCUT_INJECT_MEDIAN_MS": delay_ms}}
        override = folder / "slow.json"
        override.write_text(json.dumps({"services": {f"server-{n}": slow for n in range(1, 6)}}))
        files = ["--file", file, "--file", override]
        self.command = [*compose_command(), "--project-name", self.name, *files]
        self.folder, self.stack = folder, stack

        self.image = f"{self.name}-tailcut"
        run(ROOT / "deploy/image/build", self.image, TAILCUT, sys.executable)
        stack.callback(run, "docker", "image", "rm", self.image)
        self.variables = {
            "TAILCUT_IMAGE": self.image,
            "ETCD_IMAGE": self.stand_in(ETCD_PROGRAMS / "etcd", "[]"),
            "PROMETHEUS_IMAGE": self.stand_in(prometheus_program("prometheus"), '["prometheus"]'),
            "CALLER_IMAGE": self.stand_in(shutil.which("curl"), '["curl"]'),
            **dict(zip(PORTS, free_ports(len(PORTS)), strict=True)),
        }
        self.frontends = [f"127.0.0.1:{self.variables[port]}" for port in ("HTTP_1", "HTTP_2")]
        stack.callback(self.compose, "down", "--volumes", "--timeout=1")
        stack.callback(lambda: print(self.compose("logs", "--no-color", "--tail=20")))
        self.compose("up", "--detach")

    def stand_in(self, program, entrypoint: str) -> str:
        """An image of one program, so that the test needs no registry."""
        name = Path(program).name
        context, image = self.folder / name, f"{self.name}-{name}"
        run(ROOT / "deploy/image/gather", context / "root", program, f"bin/{name}")
        (context / "Dockerfile").write_text(f"FROM scratch\nCOPY root /\nENTRYPOINT {entrypoint}")
        run("docker", "build", "--tag", image, context)
        self.stack.callback(run, "docker", "image", "rm", image)
        shutil.rmtree(context)
        return image

    def compose(self, *arguments) -> str:
        return run(*self.command, *arguments, env=os.environ | self.variables)

    def container(self, service: str) -> str:
        labels = [f"project={self.name}", f"service={service}"]
        filters = [f"--filter=label=com.docker.compose.{label}" for label in labels]
        return run("docker", "ps", "--all", "--quiet", *filters)

    def docker(self, verb: str, service: str):
        """Such as "kill", "stop", "start" and "pause"."""
        run("docker", verb, self.container(service))

    def disconnect(self, service: str):
        run("docker", "network", "disconnect", f"{self.name}_default", self.container(service))

    def connect(self, service: str):
        network = f"{self.name}_default"
        run("docker", "network", "connect", f"--alias={service}", network, self.container(service))

    def address(self, service: str) -> IPv4Address:
        template = "--format={{range .NetworkSettings.Networks}}{{.IPAddress}}{{end}}"
        return IPv4Address(run("docker", "inspect", template, self.container(service)))

    def prometheus(self, expression: str) -> float:
        """The sum of an expression's series: 0 if there are none, or no Prometheus yet."""
        address = f"127.0.0.1:{self.variables['PROMETHEUS_PORT']}"
        try:
            answer = get(address, f"/api/v1/query?{urlencode({'query': expression})}")
        except OSError:
            return 0
        return sum(float(series["value"][1]) for series in json.loads(answer)["data"]["result"])
