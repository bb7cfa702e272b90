"""Reads what a fleet tells its operator."""

import json
import subprocess
from contextlib import contextmanager
from urllib.parse import urlparse
from urllib.request import ProxyHandler, build_opener

from prometheus_client.parser import text_string_to_metric_families

from fleets import PATIENCE_S, ROOT, TAILCUT


def get(address: str, path: str) -> str:
    direct = build_opener(ProxyHandler({}))
    with direct.open(f"http://{address}{path}", timeout=PATIENCE_S) as response:
        return response.read().decode()


def is_ready(address: str, path="/v2/health/ready") -> bool:
    """A server says so at `/ready` on its metrics port."""
    try:
        get(address, path)
    except OSError:
        return False
    return True


def nodes_of(fleet, kind: str) -> list[dict]:
    """What `status` says of each "server" or each "frontend"."""
    status = [TAILCUT, "status", "--json", "--store", fleet.description["store"]]
    nodes = json.loads(subprocess.check_output(status))["nodes"]
    return [node for node in nodes if node["kind"] == kind]


def metrics_addresses(fleet, kind: str) -> list[str]:
    return [node["metrics"] for node in nodes_of(fleet, kind)]


def metric(address: str, name: str, **labels) -> float:
    """The sum of a node's series that have these labels."""
    families = text_string_to_metric_families(get(address, "/metrics"))
    samples = [sample for family in families for sample in family.samples if sample.name == name]
    return sum(sample.value for sample in samples if labels.items() <= sample.labels.items())


def log_lines(fleet) -> list[dict]:
    """What the nodes of a fleet with `log_format="json"` have logged."""
    logs = [path.read_text() for path in (fleet.state / "logs").glob("*.log")]
    return [json.loads(line) for log in logs for line in log.split("\n")[:-1]]


@contextmanager
def serving_page(*arguments):
    """Runs a command that serves the live page, and yields the page's address."""
    with subprocess.Popen([TAILCUT, *arguments], cwd=ROOT, stdout=subprocess.PIPE) as process:
        try:
            yield urlparse(process.stdout.readline().decode().strip()).netloc
        finally:
            process.terminate()


def watching(fleet):
    return serving_page("watch", "--store", fleet.description["store"], "--listen=127.0.0.1:0")
