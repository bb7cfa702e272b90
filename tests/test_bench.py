"""`tailcut bench`, `up` and `demo`: real processes under every kind of fault."""

import json
import os
import re
import signal
import subprocess
import uuid
from contextlib import contextmanager, suppress
from pathlib import Path
from xml.etree import ElementTree

import pytest
from PIL import Image

from fleets import TAILCUT, wait_until
from linear_bundle import Linear
from processes import is_alive, with_descendants
from secured import CERTIFICATES

OUTCOMES = ["exact", "reconstructed", "refused", "late", "broken"]
SHARES = ["missed", "good", "worst_second_missed", "worst_frontend_missed"]
FIGURES = ["p50_ms", "p99_ms", "p999_ms", "work", "cost", "servers", "rollouts_finished"]
COSTS = ["frontend_cpu_us", "server_cpu_us", "frontend_rss_mb", "server_rss_mb"]

needs_network = pytest.mark.skipif(
    not os.access("/dev/net/tun", os.W_OK)
    or subprocess.run(["unshare", "--map-root-user", "--net", "true"]).returncode != 0,
    reason="a network between nodes needs /dev/net/tun and namespaces",
)

EVERY_FAULT = """
    { kind = "stalls", share = 0.05, median_ms = 200, sigma = 0.8 },
    { kind = "slow", target = "server", at_s = 0, for_s = 3, factor = 3 },
    { kind = "kill", target = "server", count = 2, at_s = 0.5, for_s = 1, wipe = true },
    { kind = "cut", target = "rack", at_s = 1, for_s = 1 },
    { kind = "pause", target = "rack", at_s = 1.2, for_s = 0.5 },
    { kind = "kill", target = "frontend", at_s = 2, for_s = 0.5 },
    { kind = "cut", target = "frontend", at_s = 3.5, for_s = 0.5 },
    { kind = "kill", target = "rack", at_s = 4 },
    { kind = "pause", target = "frontend", at_s = 5 },
"""


def workload(folder: Path, faults="", duration_s=6, deadline_ms=180, median_ms=100) -> Path:
    path = folder / "workload.toml"
    path.write_text(f"""
        duration_s = {duration_s}
        warmup_s = 1
        deadline_ms = {deadline_ms}
        fleet = {{ servers = 8, spare = 0.25, frontends = 2, racks = 5 }}
        service = {{ lanes = 10, median_ms = {median_ms}, sigma = 0.1 }}
        traffic = {{ qps = [[0, 300]], burst = 1.5 }}
        faults = [{faults}]
    """)
    return path


def tailcut(*arguments, cwd="/") -> subprocess.CompletedProcess:
    return subprocess.run([TAILCUT, *arguments], capture_output=True, text=True, cwd=cwd)


def checked(*arguments) -> dict:
    """The summary of a run that kept every promise."""
    result = tailcut(*arguments, "--json")
    assert result.returncode == 0, result.stderr
    summary = json.loads(result.stdout)
    assert (summary["violations"], summary["crashes"]) == (0, [])
    assert summary["offered"] == sum(summary[outcome] for outcome in OUTCOMES) > 0
    return summary


@pytest.mark.parametrize("policy", ["parm", "plain", "auto"])
def test_no_fault_breaks_a_promise(tmp_path, policy):
    out = tmp_path / "out"
    summary = checked("bench", workload(tmp_path, EVERY_FAULT), "--policy", policy, "--out", out)
    assert {*FIGURES, *COSTS, "generator_lag_p999_ms"} <= set(summary)
    assert all(0 <= summary[share] <= 1 for share in SHARES)
    assert summary["exact"] > 0
    assert summary["missed"] > 0, "the faults did nothing"
    if policy != "auto":
        assert (summary["reconstructed"] > 0) == (policy == "parm")
    assert checked("check", out / "record.bin") == summary


def test_no_fault_breaks_a_promise_with_tls_between_nodes(tmp_path, monkeypatch):
    names = "ETCD_NAMES=IP:127.0.0.1 FRONTEND_NAMES=IP:127.0.0.1\n"
    subprocess.run(["sh", "-ec", names + CERTIFICATES], cwd=tmp_path, check=True)
    monkeypatch.setenv("TAILCUT_CLUSTER_TLS", str(tmp_path / "server"))
    # For cuts the bench starts an etcd, which has no certificate.
    faults = EVERY_FAULT.replace('"cut"', '"pause"')
    assert checked("bench", workload(tmp_path, faults))["exact"] > 0


def test_work_cost_and_cpu_count_servers_that_were_killed(tmp_path):
    faults = '{ kind = "kill", target = "server", count = "all", at_s = 2.9 }'
    file = workload(tmp_path, faults, duration_s=3, deadline_ms=20_000, median_ms=1)
    summary = checked("bench", file, "--policy", "plain")
    assert 0.6 < summary["work"] < 1.4
    assert summary["cost"] == summary["work"]
    assert summary["server_cpu_us"] > 0
    assert summary["server_rss_mb"] > 0


def test_real_servers_charge_parity_its_cost_through_a_restart(tmp_path):
    faults = '{ kind = "kill", target = "server", count = "all", at_s = 1, for_s = 0.1 }'
    file = workload(tmp_path, faults, duration_s=3, deadline_ms=20_000, median_ms=50)
    real = checked("bench", file, "--policy", "parm", "--set", "service.parity_cost=3")
    assert real["work"] > 0.3
    # A fifth of the inferences are parity queries, and each takes as long as three others.
    assert 1.2 < real["cost"] / real["work"] < 1.6


def test_batches_and_stalls_of_the_model_alone_reach_real_servers(tmp_path):
    faults = '{ kind = "stalls", target = "model", share = 0.5, median_ms = 1000, sigma = 0 }'
    file = workload(tmp_path, faults, duration_s=2, median_ms=20)
    summary = checked("bench", file, "--policy", "plain", "--set", "service.batches=true")
    assert summary["exact"] > 0
    assert summary["refused"] > 0, "the stalls did nothing"
    assert sum(summary["missed_by"].values()) == sum(
        summary[it] for it in ["refused", "late", "broken"]
    )


def test_clients_leave_a_dead_frontend(tmp_path):
    faults = '{ kind = "kill", target = "frontend", at_s = 0 }'
    file = workload(tmp_path, faults, duration_s=3, deadline_ms=20_000, median_ms=1)
    last_second = checked("bench", file)["seconds"][-1]
    assert last_second["exact"] + last_second["reconstructed"] == last_second["offered"]


def test_clients_that_are_short_of_files_count_what_they_cannot_send_as_missed(tmp_path):
    faults = '{ kind = "pause", target = "frontend", count = "all", at_s = 0.5, for_s = 3 }'
    bench = [TAILCUT, "bench", workload(tmp_path, faults), "--json"]
    run = subprocess.run(["prlimit", "--nofile=500", *bench], capture_output=True, text=True)
    assert run.returncode == 0, run.stderr
    report = json.loads(run.stdout)
    endings = ("exact", "reconstructed", "refused", "late", "broken")
    assert report["broken"] > 0 and sum(report[it] for it in endings) == report["offered"]


def test_a_query_that_is_retried_counts_once_by_its_last_attempt(tmp_path):
    faults = '{ kind = "kill", target = "frontend", count = "all", at_s = 0.5, for_s = 0.2 }'
    file, out = workload(tmp_path, faults, 1, deadline_ms=20_000, median_ms=1), tmp_path / "out"
    keys = ["--set=traffic.retries=10", "--set=traffic.retry_after_ms=1000"]
    summary = checked("bench", file, "--out", out, *keys)
    assert summary["missed"] == 0 < summary["first_try_missed"]
    assert summary["retries"] >= round(summary["first_try_missed"] * summary["offered"])
    assert summary["offered"] == checked("bench", file)["offered"]
    assert checked("check", out / "record.bin") == summary


def test_each_stream_has_its_own_files_deadline_tenant_and_results(tmp_path):
    (photos := tmp_path / "photos").mkdir()
    for name in ["a.jpg", "b.png"]:
        Image.new("L", (28, 28), 9).save(photos / name)
    streams = """[
        { name = "patient", files = "*.png", tenant = "a", share = 0.2, deadline_ms = 20_000 },
        { name = "hasty", files = "*.jpg", tenant = "b", qps = [[0, 200]] },
    ]"""
    file = workload(tmp_path, duration_s=1, deadline_ms=20, median_ms=100)
    flags = ["bench", file, "--photos", "--data", photos, f"--set=traffic.streams={streams}"]
    summary = checked(*flags)
    patient, hasty = summary["streams"]["patient"], summary["streams"]["hasty"]
    assert (patient["missed"], hasty["missed"]) == (0, 1)
    assert 0 < 2 * patient["offered"] < hasty["offered"] == summary["offered"] - patient["offered"]

    (photos / "b.png").unlink()
    assert "the stream `patient` sends `*.png`" in tailcut(*flags).stderr


def test_the_simulator_names_what_it_cannot_play(tmp_path):
    file = workload(tmp_path, '{ kind = "link", target = "server", at_s = 0, loss = 0.1 }')
    result = tailcut("sim", file, "--set=traffic.retries=1", "--set=network.loss=0.01")
    assert result.returncode == 1
    assert "`network.loss`, or `traffic.retries`, or `link` faults" in result.stderr


def test_a_bundle_with_another_input_gets_synthetic_images(tmp_path):
    bundle = Linear("FP32", "HWC", "N").write(tmp_path / "bundle")
    file = workload(tmp_path, duration_s=1, deadline_ms=20_000, median_ms=20)
    arguments = ["--bundle", bundle, "--policy", "parm", "--set", "service.parity_cost=1"]
    assert checked("bench", file, *arguments)["reconstructed"] > 0


def test_a_bad_workload_is_refused_by_its_key(tmp_path):
    result = tailcut("bench", workload(tmp_path, '{ kind = "kill", at_s = 1 }'), "--json")
    assert (result.returncode, result.stdout) == (1, "")
    assert "faults[0].target" in result.stderr


def test_the_demo_ends_with_a_table_and_a_plot(tmp_path):
    result = tailcut("demo", workload(tmp_path, duration_s=1), "--turns=2", cwd=tmp_path)
    assert result.returncode == 0, result.stderr
    turns = re.findall(r"(.*), turn \d of 2", result.stderr)
    assert turns == ["plain", "re-sending", "with parity", "re-sending", "with parity", "plain"]
    assert "CPU that the host took" in result.stdout
    assert re.search("plain +re-sending +with parity", result.stdout)
    lines = ElementTree.parse(tmp_path / "demo-latency.svg").findall("{*}polyline")
    assert sum(len(line.get("points").split()) > 100 for line in lines) == 3


@contextmanager
def watched(tmp_path, *arguments):
    """Runs tailcut. Also gives a function that lists the states of it and all that it started."""
    mark = uuid.uuid4().hex

    def states() -> list[str]:
        found = []
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if mark.encode() in (process / "environ").read_bytes():
                    found.append((process / "stat").read_text().rsplit(") ", 1)[1][0])
        return found

    environment = os.environ | {"TEST_MARK": mark, "TMPDIR": str(tmp_path)}
    with subprocess.Popen([TAILCUT, *arguments], env=environment, cwd="/") as runner:
        try:
            yield runner, states
        finally:
            runner.kill()


@pytest.mark.parametrize("ending", [signal.SIGKILL, signal.SIGINT, signal.SIGTERM])
def test_no_process_outlives_a_bench(tmp_path, ending):
    # The frozen server has been restarted, and freezes before it has finished starting.
    faults = """
        { kind = "kill", target = "server", count = "all", at_s = 0, for_s = 0.1 },
        { kind = "pause", target = "server", at_s = 0 },
    """
    with watched(tmp_path, "bench", workload(tmp_path, faults, duration_s=300)) as (runner, states):
        wait_until(lambda: "T" in states(), "a server to freeze")
        runner.send_signal(ending)
        assert runner.wait() != 0
        wait_until(lambda: not states(), "every process to end")


@pytest.mark.parametrize("ending", [signal.SIGKILL, signal.SIGINT, signal.SIGTERM])
def test_no_process_outlives_up(tmp_path, ending):
    ready = tmp_path / "fleet.json"
    with watched(tmp_path, "up", "--state", tmp_path) as (runner, states):
        wait_until(ready.exists, "the fleet to start")
        fleet = json.loads(ready.read_text())
        servers = [it for server in fleet["servers"] for it in with_descendants(server["pid"])]
        assert len(states()) == 1 + sum(map(is_alive, servers)) + len(fleet["frontends"])
        assert "another `tailcut up`" in tailcut("up", "--state", tmp_path).stderr

        os.kill(fleet["servers"][0]["pid"], signal.SIGSTOP)
        runner.send_signal(ending)
        assert runner.wait() == (-ending if ending == signal.SIGKILL else 0)
        wait_until(lambda: not states(), "every process to end")


def test_behind_proxies_no_fault_breaks_a_connection_or_a_promise(tmp_path):
    summary = checked("bench", workload(tmp_path, EVERY_FAULT), "--client=tailcut")
    assert summary["broken"] == 0
    assert summary["exact"] > 0 and summary["proxy_rss_mb"] > 0


@needs_network
def test_traffic_stays_in_its_zone_until_that_goes_dark(tmp_path):
    def cross_zone(faults):
        path = workload(tmp_path, faults, duration_s=3, deadline_ms=3000, median_ms=20)
        keys = ["--set=fleet.zones=2", "--set=fleet.racks=4", "--set=network.round_trip_ms=1"]
        summary = checked("bench", path, "--client=tailcut", *keys)
        assert summary["missed"] < 0.1
        return summary["cross_zone"]

    # With no zones it would be a half, and with one dark for good it is a fifth.
    assert cross_zone("") < 0.1 < cross_zone('{ kind = "pause", target = "zone", at_s = 0 }')
