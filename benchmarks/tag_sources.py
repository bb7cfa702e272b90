"""`tailcut tag` on the same photos from a disk, and from SeaweedFS with and without latency.

    PYTHONPATH=harness .venv/bin/python benchmarks/tag_sources.py PHOTOS --count 5000

The demo's model stands in for a larger one by a delay, so the fleet can do `--rate` photos a second
with little CPU. Each source is tagged from the start, and then again with nothing left to do.
"""

import argparse
import asyncio
import itertools
import os
import re
import subprocess
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

from buckets import Bucket, environment, seaweedfs
from fleets import DEMO_BUNDLE, TAILCUT
from nodes import Nodes

LANES = 32


def delayed(address: str, seconds: float) -> str:
    """The address of a relay that holds each request back."""

    async def pump(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, wait: float) -> None:
        with suppress(OSError):
            while piece := await reader.read(1 << 20):
                await asyncio.sleep(wait)
                writer.write(piece)
                await writer.drain()
        writer.close()

    async def relay(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        host, port = address.split(":")
        answers, requests = await asyncio.open_connection(host, int(port), limit=1 << 20)
        await asyncio.gather(pump(reader, requests, seconds), pump(answers, writer, 0))

    loop = asyncio.new_event_loop()
    server = loop.run_until_complete(asyncio.start_server(relay, "127.0.0.1", 0, backlog=1024))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return f"127.0.0.1:{server.sockets[0].getsockname()[1]}"


def timed(command: list[str], store: str, stdin: Path) -> str:
    start = time.monotonic()
    with stdin.open() as paths:
        run = subprocess.Popen(command, env=environment(store), stdin=paths)
    megabytes = 0.0
    while not (ended := os.wait4(run.pid, os.WNOHANG))[0]:
        # The peak that `wait4` gives includes this process's, from before the `exec`.
        if peak := re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{run.pid}/status").read_text()):
            megabytes = int(peak[1]) / 1024
        time.sleep(0.02)
    assert ended[1] == 0
    cpu_s = ended[2].ru_utime + ended[2].ru_stime
    return f"{time.monotonic() - start:.2f} | {cpu_s:.2f} | {megabytes:.0f}"


def measure(args: argparse.Namespace, scratch: Path, nodes: Nodes, store: str) -> None:
    originals = sorted(filter(Path.is_file, args.photos.absolute().rglob("*")))
    names = [f"{number // 1000}/{number}.jpg" for number in range(args.count)]
    for name, original in zip(names, itertools.cycle(originals), strict=False):
        (link := scratch / "photos" / name).parent.mkdir(parents=True, exist_ok=True)
        link.symlink_to(original)
    bucket = Bucket(store, "photos")
    for album in (scratch / "photos").iterdir():
        bucket.put_folder(album.name, album)
    (urls := scratch / "urls").write_text("".join(f"{bucket.url}/{name}\n" for name in names))

    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server(f"--inject-median-ms={1000 * LANES / args.rate}", lanes=LANES).ready()
    frontend = nodes.frontend().http
    sources = {"disk": (str(scratch / "photos"), store), "S3": (bucket.url, store)}
    for ms in args.latency_ms:
        sources[f"S3 + {ms} ms"] = (bucket.url, slow := delayed(store, ms / 1000))
    sources[f"stdin + {ms} ms"] = ("-", slow)
    print("| Source | Seconds | CPU seconds | MB | Again: seconds | CPU seconds | MB |")
    for _, (name, (source, address)) in itertools.product(range(args.repeats), sources.items()):
        (out := scratch / "tags.jsonl").unlink(missing_ok=True)
        command = [str(TAILCUT), "tag", source, f"--frontends={frontend}", f"--out={out}"]
        first, again = timed(command, address, urls), timed(command, address, urls)
        assert out.read_bytes().count(b'"kind":"exact"') == args.count
        print(f"| {name} | {first} | {again} |", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("photos", type=Path, help="a folder of them, used as often as it takes")
    parser.add_argument("--count", type=int, default=5000)
    parser.add_argument("--rate", type=float, default=250)
    parser.add_argument("--latency-ms", type=int, nargs="+", default=[30, 200])
    parser.add_argument("--repeats", type=int, default=3)
    with tempfile.TemporaryDirectory() as temporary:
        (scratch := Path(temporary) / "weed").mkdir()
        with Nodes(Path(temporary)) as nodes, seaweedfs(scratch) as store:
            measure(parser.parse_args(), Path(temporary), nodes, store)
