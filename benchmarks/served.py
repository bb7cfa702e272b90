"""One real server and frontend, sent one photo at a time, and where their CPU goes."""

import http.client
import json
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "harness"))

from nodes import Nodes
from processes import cpu_s, named, read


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
    def __init__(self, nodes: Nodes, bundle: Path) -> None:
        nodes.run("deploy", bundle)
        server = nodes.server(lanes=1)
        server.ready()
        fleet = nodes.frontend()
        self.server, [self.frontend] = server.process.pid, fleet.pids("frontends")
        self.address = fleet.http
        manifest = json.loads((bundle / "manifest.json").read_text())
        self.path = "/classify" if "output" in manifest else f"/v2/models/{manifest['model']}/embed"

    def spent_s(self) -> dict[str, float]:
        threads = [int(it.name) for it in Path(f"/proc/{self.frontend}/task").iterdir()]
        decoders = [it for it in threads if read(it, "comm").endswith("photo\n")]
        return {
            "server": cpu_s(self.server),
            "kernels": sum(map(cpu_s, named("worker", self.server))),
            "frontend": cpu_s(self.frontend),
            "decoder": sum(int(read(it, "schedstat").split()[0]) for it in decoders) / 1e9,
        }

    def cpu_ms(self, photos: list[Path]) -> dict[str, float]:
        """For each photo. `kernels` is a part of `server`, and `decoder` of `frontend`."""
        before, connection = self.spent_s(), http.client.HTTPConnection(self.address)
        for photo in photos:
            connection.request("POST", self.path, photo.read_bytes())
            if b'"exact"' not in (said := connection.getresponse().read()):
                sys.exit(f"error: {photo} got no exact answer, but {said!r}")
        return {part: 1e3 * (s - before[part]) / len(photos) for part, s in self.spent_s().items()}


@contextmanager
def serve(bundle: Path) -> Iterator[Served]:
    with tempfile.TemporaryDirectory() as folder, Nodes(Path(folder)) as nodes:
        yield Served(nodes, bundle)
