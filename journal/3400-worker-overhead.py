"""A peer's server's CPU for a photo, beside its bare library and decoder, in turns on one core.

taskset -c N .venv/peers/bin/python journal/3400-worker-overhead.py BUNDLE TUNED PHOTOS
"""

import http.client
import json
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PEERS = Path(__file__).resolve().parent.parent / "benchmarks/peers"
sys.path.append(str(PEERS))

from bare import mean_ms  # noqa: E402
from engines import Form, for_pixels  # noqa: E402
from inference import ARRIVED, open_board  # noqa: E402
from model import HEADER_LENGTH  # noqa: E402
from photo import decode, prepare  # noqa: E402
from resizing import resize  # noqa: E402
from waiting import free_ports, is_ready, wait_for  # noqa: E402

HEADER = json.dumps({"id": "1", "inputs": [{"datatype": "BYTES"}]}).encode()


def served_ms(pid: int, port: int, files: list[bytes]) -> float:
    client, clock = http.client.HTTPConnection("127.0.0.1", port), ~pid << 3 | 2
    before = time.clock_gettime(clock)
    for file in files:
        headers = {HEADER_LENGTH: str(len(HEADER)), ARRIVED: str(time.time_ns() // 1000)}
        client.request("POST", "/", HEADER + bytes(4) + file, headers)
        response = client.getresponse()
        assert response.status == 200 and response.read()
    return 1e3 * (time.clock_gettime(clock) - before) / len(files)


def main(bundle: Path, tuned: Path, photos: Path, scratch: str) -> None:
    manifest = json.loads((bundle / "manifest.json").read_text())
    spec, best = manifest["input"], json.loads((tuned / "tuned.json").read_text())["best"]
    run = for_pixels(Form(**best["form"]), manifest)
    fleet = {"bundle": str(bundle), "dir": scratch, "servers": 2, "lanes": 1, "seed": 0}
    fleet |= {"median_ms": 0, "sigma": 0, "deadline_ms": 9000, "certificates": None}
    open_board(fleet, "w+")
    ports, servers = free_ports(2), []
    for index, choice in enumerate([None, {"best": best}]):
        given = json.dumps([fleet | {"tuned": choice}, index, "127.0.0.1", ports[index]])
        servers.append(subprocess.Popen([sys.executable, PEERS / "http_server.py", given]))
    try:
        wait_for("the servers", lambda: all(map(is_ready, ports)), servers)
        files, turns = [path.read_bytes() for path in sorted(photos.iterdir())], []
        for turn in range(16):
            some = files[10 * turn :][:10]
            times = {
                "library": mean_ms(run, [decode(file, spec, resize) for file in some]),
                "decoder": mean_ms(lambda file: decode(file, spec, resize), some),
                "Pillow and NumPy": mean_ms(lambda file: prepare(file, spec), some),
                "stock server": served_ms(servers[0].pid, ports[0], some),
                "tuned server": served_ms(servers[1].pid, ports[1], some),
            }
            over = times["tuned server"] / (times["library"] + times["decoder"])
            turns.append(times | {"tuned over bare": over})
        print({key: round(statistics.median(it[key] for it in turns[1:]), 2) for key in turns[0]})
    finally:
        for server in servers:
            server.kill()


with tempfile.TemporaryDirectory() as folder:
    main(*map(Path, sys.argv[1:]), folder)
