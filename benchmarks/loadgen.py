"""MLPerf LoadGen's Server scenario against a fleet under stalls. Prints one JSON line for each run.

    PYTHONPATH=harness .venv/bin/python benchmarks/loadgen.py --seeds 1 2 3

LoadGen draws the arrivals, times the queries and gives the verdict, at the workload's deadline and
the 99.9th percentile. It knows no refusals, so a refused query is reported to it a second late.
This is not an MLPerf result: the model and the rules are our own.
"""

import argparse
import gc
import json
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import mlperf_loadgen as loadgen
from stage import fleet_of, judge, playing, read_workload, schedule

from fleets import ROOT, sample_images
from tailcut.client import Client

REFUSAL_COSTS_S = 1


def settings(workload: dict, seconds: float, seed: int):
    test = loadgen.TestSettings()
    test.scenario, test.mode = loadgen.TestScenario.Server, loadgen.TestMode.PerformanceOnly
    [[_, test.server_target_qps]] = workload["traffic"]["qps"]
    test.server_target_latency_ns = int(workload["deadline_ms"] * 1e6)
    test.server_target_latency_percentile = 0.999
    test.min_duration_ms, test.min_query_count = int(seconds * 1e3), 1
    test.schedule_rng_seed = test.sample_index_rng_seed = test.qsl_rng_seed = seed
    return test


def run_scenario(client: Client, images, test, logs: Path) -> list[tuple]:
    record, penalties = [], ThreadPoolExecutor(1)

    def issue(samples):
        for sample in samples:
            call = client.submit(images[sample.index][None])
            call.add_done_callback(partial(finish, sample.id, sample.index, time.monotonic()))

    def finish(id, image, sent, call):
        answer = None if call.exception() else call.result()
        record.append((image, time.monotonic() - sent, answer))
        response = [loadgen.QuerySampleResponse(id, 0, 0)]
        if answer:
            loadgen.QuerySamplesComplete(response)
        else:
            penalties.submit(finish_late, response, sent + REFUSAL_COSTS_S)

    def finish_late(response, at):
        time.sleep(max(0, at - time.monotonic()))
        loadgen.QuerySamplesComplete(response)

    logs.mkdir(parents=True, exist_ok=True)
    log = loadgen.LogSettings()
    log.log_output.outdir, log.enable_trace = str(logs), False
    system = loadgen.ConstructSUT(issue, lambda: None)
    library = loadgen.ConstructQSL(len(images), len(images), lambda _: None, lambda _: None)
    loadgen.StartTestWithLogSettings(system, library, test, log)
    penalties.shutdown()
    loadgen.DestroyQSL(library)
    loadgen.DestroySUT(system)
    return record


def verdict(logs: Path) -> dict:
    lines = (logs / "mlperf_log_detail.txt").read_text().splitlines()
    entries = [json.loads(line.removeprefix(":::MLLOG")) for line in lines if line]
    values = {entry["key"]: entry["value"] for entry in entries}
    return {
        "verdict": values["result_validity"],
        "qps": round(values["result_completed_samples_per_sec"]),
        **{
            name: round(values[f"result_{percentile}_percentile_latency_ns"] / 1e6, 1)
            for name, percentile in [("p50_ms", "50.00"), ("p99_ms", "99.00"), ("p999_ms", "99.90")]
        },
    }


def measure(path: Path, policy: str, seed: int, seconds: float | None, logs: Path) -> dict:
    workload, images = read_workload(path), sample_images()
    deadline, seconds = workload["deadline_ms"] / 1e3, seconds or workload["duration_s"]
    with fleet_of(path, policy) as fleet:
        addresses = [frontend["http"] for frontend in fleet.description["frontends"]]
        with Client(addresses, "fashion", deadline=deadline) as client:
            warm_up = settings(workload, workload["warmup_s"], seed)
            run_scenario(client, images, warm_up, logs / "warm-up")
            with playing(schedule(workload, fleet, seconds, seed), time.monotonic()):
                record = run_scenario(client, images, settings(workload, seconds, seed), logs)
    return verdict(logs) | judge(record, images, deadline)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", type=Path, default=ROOT / "workloads/loadgen.toml")
    parser.add_argument("--policies", nargs="+", default=["auto", "plain"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--seconds", type=float, help="instead of the workload's duration")
    parser.add_argument("--out", type=Path, help="a folder in which to keep LoadGen's own logs")
    args = parser.parse_args()
    # A full collection of the growing record would stop the client for longer than a deadline.
    gc.disable()
    with tempfile.TemporaryDirectory() as scratch:
        for seed in args.seeds:
            for policy in args.policies:
                logs = (args.out or Path(scratch)) / f"{policy}-{seed}"
                result = measure(args.workload, policy, seed, args.seconds, logs)
                print(json.dumps({"policy": policy, "seed": seed} | result), flush=True)
                gc.collect()


if __name__ == "__main__":
    main()
