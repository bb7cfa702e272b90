"""One real server and frontend, sent photos, and the server's CPU."""

import http.client
import json
import sys
import tempfile
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "harness"))

from nodes import Nodes
from processes import cpu_s, named


def jpegs(folder: Path) -> list[Path]:
    found = sorted(it for it in folder.rglob("*") if it.suffix.lower() in (".jpg", ".jpeg"))
    return found or sys.exit(f"error: there are no JPEGs in {folder}")


def processor() -> str:
    lines = Path("/proc/cpuinfo").read_text().splitlines()
    facts = {key.strip(): value.strip() for key, _, value in (it.partition(":") for it in lines)}
    notable = {"avx2", "avx_vnni", "avx512_vnni", "avx512_bf16", "amx_int8", "i8mm"}
    flags = notable.intersection(facts.get("flags", facts.get("Features", "")).split())
    return f"{facts.get('model name', 'An unnamed processor')} ({', '.join(sorted(flags))})"


class Served:
    def __init__(self, nodes: Nodes, bundle: Path, lanes: int, flags: Sequence[str]) -> None:
        nodes.run("deploy", bundle)
        server = nodes.server(lanes=lanes)
        server.ready()
        fleet = nodes.frontend(flags=flags)
        self.server, self.address = server.process.pid, fleet.http
        manifest = json.loads((bundle / "manifest.json").read_text())
        self.path = "/classify" if "output" in manifest else f"/v2/models/{manifest['model']}/embed"

    def spent_s(self) -> dict[str, float]:
        lanes = sum(map(cpu_s, named("worker", self.server)))
        return {"server": cpu_s(self.server), "lanes": lanes}

    def send(self, photos: list[Path]) -> None:
        connection = http.client.HTTPConnection(self.address)
        for photo in photos:
            connection.request("POST", self.path, photo.read_bytes())
            if b'"exact"' not in (said := connection.getresponse().read()):
                sys.exit(f"error: {photo} got no exact answer, but {said!r}")

    def cpu_ms(self, photos: list[Path], clients: int = 1) -> dict[str, float]:
        """For each photo, when each client sends them all. `lanes` is a part of `server`."""
        before = self.spent_s()
        with ThreadPoolExecutor(clients) as pool:
            list(pool.map(self.send, [photos] * clients))
        count = clients * len(photos)
        return {part: 1e3 * (s - before[part]) / count for part, s in self.spent_s().items()}


@contextmanager
def serve(bundle: Path, lanes: int = 1, flags: Sequence[str] = ()) -> Iterator[Served]:
    """The `flags` are the frontend's."""
    with tempfile.TemporaryDirectory() as folder, Nodes(Path(folder)) as nodes:
        yield Served(nodes, bundle, lanes, flags)
