"""Open bugs in when a response comes."""

import json
import time

from clients import request
from fleets import DEMO_BUNDLE, ROOT, copy_of, wait_until
from open_bugs import final_check, open_bug
from test_true_refusals import PHOTO


@open_bug("one response cannot keep two deadlines")
def test_a_hasty_models_outcome_does_not_wait_for_a_patient_ones(nodes, tmp_path):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("deploy", copy_of(DEMO_BUNDLE, tmp_path / "hasty", model="hasty"))
    nodes.run("configure", "hasty", "--deadline-ms=50")
    nodes.server("--inject-median-ms=1000", lanes=2).ready()
    fleet = nodes.frontend()

    def time_of_an_answer() -> float | None:
        sent = time.monotonic()
        status, _ = request(fleet, "/classify?models=fashion,hasty", PHOTO)
        return time.monotonic() - sent if status == 200 else None

    took = wait_until(time_of_an_answer, "an answer")
    final_check(took < 0.05, took)


@open_bug("no query is shed for a full network")
def test_a_network_that_is_over_full_still_carries_some_queries(nodes):
    changes = ["duration_s=6", "warmup_s=2", "fleet.frontends=8", "fleet.servers=30"]
    changes += ["traffic.qps=[[0,4800]]", "network.packet_us=900"]
    workload = ROOT / "workloads/kestrel-shared.toml"
    run = nodes.run("sim", workload, "--json", *(f"--set={it}" for it in changes))
    missed = json.loads(run.stdout)["missed"]
    final_check(missed < 0.75, missed)
