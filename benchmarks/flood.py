"""One tenant floods a fleet while another sends 300 queries a second. Results are in journal/98.

The fleet has 40 lanes and a model of 32 ms, and so room for 1,250 a second. Every exact answer is
checked. Needs three cores:

    PYTHONPATH=harness .venv/bin/python benchmarks/flood.py [SCENARIO...]
"""

import http.client
import json
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
from gauges import run_scenarios
from neighbours import TOKENS

from clients import INFER, json_request
from fleets import DEMO_BUNDLE, Oracle, running_fleet, sample_images

DEADLINE_MS, WARMUP_S, SECONDS = 60, 2, 8
# Each tenant's requests a second, and their rows.
TRAFFIC = {"ann": (300, 10), "bo": (300, 1)}
SCENARIOS = {
    "bo-alone": (["bo"], {}),
    "no-share": (["ann", "bo"], {}),
    "share": (["ann", "bo"], {"tenant_share": "ann=0.25"}),
}


def play(address: str, tenant: str) -> Counter:
    """Sends Poisson arrivals, and counts the rows by how they ended."""
    (rate, rows), oracle, rng = TRAFFIC[tenant], Oracle(DEMO_BUNDLE), np.random.default_rng()
    batches = sample_images().reshape(-1, rows, 1, 28, 28)
    bodies = [json.dumps(json_request(batch, {"allow_partial": True})) for batch in batches]
    idle = []

    def ask(number: int, due: float):
        connection = idle.pop() if idle else http.client.HTTPConnection(address)
        headers = {"Authorization": f"Bearer {TOKENS[tenant]}"}
        connection.request("POST", INFER, bodies[number % len(bodies)].encode(), headers)
        answer = connection.getresponse().read()
        idle.append(connection)
        return number % len(bodies), answer, 1000 * (time.monotonic() - due) > DEADLINE_MS

    arrivals = np.cumsum(rng.exponential(1 / rate, rate * (WARMUP_S + SECONDS))) + time.monotonic()
    with ThreadPoolExecutor(64) as pool:
        asked = []
        for number, due in enumerate(arrivals):
            time.sleep(max(0, due - time.monotonic()))
            asked.append(pool.submit(ask, number, due))

    endings = Counter()
    for number, answer, is_late in (it.result() for it in asked[rate * WARMUP_S :]):
        answer = json.loads(answer)
        if is_late or "error" in answer:
            endings["missed"] += rows
            continue
        marks = answer["parameters"]
        kinds = np.array(marks.get("row_kinds", marks["kind"]).split(","))
        scores = np.array(answer["outputs"][0]["data"], float).reshape(rows, -1)
        if (exact := kinds == "exact").any():
            oracle.check_exact(batches[number][exact], scores[exact])
        endings.update("missed" if kind == "refused" else "answered" for kind in kinds)
    return endings


def run(name: str, policy: str, folder: Path):
    (tenants, settings), tokens = SCENARIOS[name], folder / "tokens"
    tokens.write_text("".join(f"{tenant} {token}\n" for tenant, token in TOKENS.items()))
    options = {"median_ms": 32, "deadline_ms": DEADLINE_MS, "lanes": 8, "tokens": tokens}
    with (
        running_fleet(folder, policy=policy, **options, **settings) as fleet,
        ProcessPoolExecutor() as clients,
    ):
        counts = list(clients.map(partial(play, fleet.http), tenants))
    for tenant, count in zip(tenants, counts, strict=True):
        missed, rate = count["missed"] / count.total(), count["answered"] / SECONDS
        print(f"{name}: {tenant} missed {missed:.2%}, and had {rate:.0f}/s answered", flush=True)


if __name__ == "__main__":
    run_scenarios(__doc__, SCENARIOS, run, policy="auto")
