"""Cold starts, and an upgrade from release 0.5 and back, under load on mixed processors.

PYTHONPATH=harness:tests python journal/3700-fleets.py

The model is steep on the image that is sent. Each line counts the different answers to it.
"""

import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from threading import Event

import processors
from fleets import TAILCUT, sample_images, wait_until
from nodes import ANY_PORT, Nodes
from test_known_answers import on, scores
from test_mixed_processors import steep_in_the_dark
from test_upgrade import OLDEST, PREVIOUS, old_frontend
from wrong_servers import fences, runs, start, stop

KINDS = [processors.OWN, processors.AVX2, processors.OWN, processors.SSE, processors.AVX2]
DARK = sample_images()[:1] // 32


@contextmanager
def load(frontend, title: str):
    done = Event()

    def client(_) -> Counter:
        seen = Counter()
        while not done.is_set():
            answer = scores(frontend, DARK)
            seen[answer and tuple(answer)] += 1
        return seen

    with ThreadPoolExecutor(3) as pool:
        seen = pool.map(client, range(3))
        try:
            yield
        finally:
            done.set()
        seen = sum(seen, Counter())
    print(f"{title}: {seen.pop(None, 0)} refused, answers {list(seen.values())}", flush=True)


def wait_for_jobs(servers):
    enough = [runs(it) + 100 for it in servers]
    wait_until(lambda: all(runs(a) > b for a, b in zip(servers, enough, strict=True)), "jobs")


def cold_start(nodes, model, deployer):
    kinds = [
        processors.preload(it, nodes.folder / f"m{at}.so") | {"TAILCUT_MACHINE": f"m{at}"}
        for at, it in enumerate(KINDS)
    ]
    nodes.run("deploy", model, program=deployer)
    with load(nodes.frontend(), f"cold start, deployed by {Path(deployer).name}"):
        servers = [nodes.start("server", f"--listen={ANY_PORT}", "--lanes=1", **it) for it in kinds]
        logs = [it.log.read_text for it in servers]
        wait_until(lambda: all("loaded v" in it() or "cannot load" in it() for it in logs), "loads")
        wait_for_jobs(serving := [it for it in servers if "loaded v" in it.log.read_text()])
    print(f"  {len(serving)} of {len(servers)} serve, fences {fences(nodes)}")


def upgrade(nodes, model, deployer):
    nodes.run("deploy", model, program=deployer)
    servers = [
        start(nodes, f"m{at}", program=PREVIOUS, **on(nodes, it)) for at, it in enumerate(KINDS)
    ]
    frontend = old_frontend(nodes, PREVIOUS)
    for title, program in [("upgrade", TAILCUT), ("going back", PREVIOUS)]:
        with load(frontend, f"{title}, deployed by {Path(deployer).name}"):
            for at, kind in enumerate(KINDS):
                stop(servers[at])
                servers[at] = start(nodes, f"m{at}", program=program, **on(nodes, kind))
        with load(frontend, "  afterwards"):
            wait_for_jobs(servers)
        print(f"  fences {fences(nodes)}")


runs_to_make = [(cold_start, it) for it in [TAILCUT, PREVIOUS, OLDEST] * 3]
for scenario, deployer in [(upgrade, PREVIOUS), (upgrade, OLDEST), *runs_to_make]:
    with tempfile.TemporaryDirectory() as folder, Nodes(Path(folder)) as nodes:
        scenario(nodes, steep_in_the_dark(nodes.folder / "fashion.onnx"), deployer)
