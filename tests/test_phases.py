"""benchmarks/phases.py, on the traces and the table of queries that a run leaves."""

import csv
import json
import re
import subprocess
import sys
import time

import pytest

from fleets import ROOT, free_ports
from test_bench import checked, workload

SCRIPT = [sys.executable, ROOT / "benchmarks/phases.py"]


def test_a_traced_querys_time_is_split_into_its_phases(tmp_path, monkeypatch):
    (port,) = free_ports(1)
    monkeypatch.setenv("OTEL_EXPORTER_OTLP_ENDPOINT", f"http://127.0.0.1:{port}")
    monkeypatch.setenv("TAILCUT_TRACE_SHARE", "0")
    (results := tmp_path / "results").mkdir()
    watchers = [
        subprocess.Popen([*SCRIPT, "collect", port, results / "a.traces"]),
        subprocess.Popen([*SCRIPT, "steal", str(time.time()), results / "a.steal"]),
    ]
    try:
        run = workload(tmp_path, duration_s=2, deadline_ms=5000)
        checked("bench", run, "--client=tailcut", "--trace-every=10", "--out", tmp_path / "run")
    finally:
        for watcher in watchers:
            watcher.terminate()
            watcher.wait()
    summary = checked("check", tmp_path / "run/record.bin", "--queries", results / "a.csv")
    (results / "a.json").write_text(json.dumps(summary))

    with (results / "a.csv").open() as file:
        endings = [row["ending"] for row in csv.DictReader(file)]
    assert (len(endings), endings.count("exact")) == (summary["offered"], summary["exact"])

    report = subprocess.check_output([*SCRIPT, "report", results], text=True)
    traced = int(re.search(r"in (\d+) traced answers", report)[1])
    assert traced == pytest.approx(summary["offered"] / 10, rel=0.5)
    # The workload injects 100 ms, and a busy machine can only add to that.
    assert float(re.search(r"\| lane \| (\S+)", report)[1]) > 90
    by_stolen_time = re.findall(r"\| \d+ or more \| (\d+)", report)
    assert sum(map(int, by_stolen_time)) == summary["offered"]
