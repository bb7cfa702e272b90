"""Metrics, alerts and the dashboard, judged by a real Prometheus."""

import json
import math
import os
import re
import signal
import subprocess
from collections import Counter
from contextlib import contextmanager
from urllib.parse import urlencode

import pytest
import yaml

from clients import INFER, Triton, good_traffic, json_request, request
from debian import prometheus_program
from fleets import ROOT, SECOND, TAILCUT, copy_of, wait_until
from freezing import SLOW_MODEL, while_freezing
from monitoring import get, metric, metrics_addresses, watching
from operators import Operator
from test_pixels import saved
from test_recipes import saved_model, timm

MONITORING = ROOT / "deploy/monitoring"
RULES = yaml.safe_load((MONITORING / "alerts.yml").read_text())["groups"][0]["rules"]


def promtool(*arguments, given=None):
    command = [prometheus_program("promtool"), *arguments]
    done = subprocess.run(command, cwd=MONITORING, input=given, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


@contextmanager
def running_prometheus(folder, watch: str):
    """Runs the configuration that we ship, sped up, and yields a way to query it."""
    config = yaml.safe_load((MONITORING / "prometheus.yml").read_text())
    config["global"] = {"scrape_interval": "1s", "evaluation_interval": "1s"}
    config["rule_files"] = [str(MONITORING / name) for name in config["rule_files"]]
    config["scrape_configs"][0]["http_sd_configs"][0]["url"] = f"http://{watch}/targets"
    (folder / "prometheus.yml").write_text(yaml.dump(config))
    log = folder / "log"
    command = [prometheus_program("prometheus"), "--web.listen-address=127.0.0.1:0"]
    command += ["--config.file=prometheus.yml", "--storage.tsdb.path=data"]
    with log.open("w") as stderr, subprocess.Popen(command, cwd=folder, stderr=stderr) as process:
        try:
            wait_until(lambda: "ready to receive web requests" in log.read_text(), "Prometheus")
            address = re.search(r'"Listening on" address=(\S+)', log.read_text())[1]

            def query(expression: str) -> list[float]:
                answer = get(address, "/api/v1/query?" + urlencode({"query": expression}))
                return [float(it["value"][1]) for it in json.loads(answer)["data"]["result"]]

            yield query
        finally:
            process.terminate()


def test_every_alert_stays_quiet_and_fires_when_it_should():
    promtool("check", "config", "prometheus.yml")
    promtool("test", "rules", "alerts_test.yml")
    for rule in RULES:
        assert rule["alert"] in (MONITORING / "alerts_test.yml").read_text()
        assert rule["alert"] in (ROOT / "docs/monitoring.md").read_text()


def test_the_counts_are_what_clients_were_told(start_fleet, images):
    fleet = start_fleet(**SLOW_MODEL, policy="coded")
    [frontend], servers = metrics_addresses(fleet, "frontend"), metrics_addresses(fleet, "server")
    told = Counter()

    def ask(**parameters):
        with Triton(fleet, "grpc") as triton:
            answer = triton.infer(images[:16], parameters={"allow_partial": True} | parameters)
        told.update(answer.parameters["row_kinds"].split(","))

    ask()
    for exact_only in False, True:
        while_freezing(fleet, lambda exact_only=exact_only: ask(exact_only=exact_only), rows=16)
    assert told["reconstructed"]
    assert request(fleet, INFER, json_request(images[:2], {"timeout": 1}))[0] == 504
    told["refused"] += 2
    assert request(fleet, INFER, "{")[0] == 400

    for kind in ["exact", "reconstructed", "refused"]:
        for address in [frontend, fleet.http]:
            assert metric(address, "tailcut_queries_total", kind=kind, version="1") == told[kind]
    answers = told["exact"] + told["reconstructed"]
    assert metric(frontend, "tailcut_query_duration_seconds_count") == answers
    assert metric(frontend, "tailcut_query_duration_seconds_bucket", le="1") == 0
    assert metric(frontend, "tailcut_request_errors_total", reason="bad_input") == 1
    assert metric(frontend, "tailcut_suspicions_total") > 0
    ran = [metric(server, "tailcut_server_inferences_total", role="model") for server in servers]
    assert sum(ran) >= told["exact"]


def test_demand_leaves_redundant_work_out(start_fleet, images):
    fleet = start_fleet(policy="replicate", median_ms=50, lanes=8)
    with Triton(fleet, "grpc") as triton:
        for _ in range(10):
            triton.infer(images[:4])

    def total(name: str) -> float:
        return sum(metric(server, name) for server in metrics_addresses(fleet, "server"))

    # Each query ran twice, and its first copy held one of eight lanes for 50 ms or more.
    wait_until(lambda: total("tailcut_server_run_seconds_count") > 60, "the copies to end")
    wait_until(lambda: total("tailcut_server_demand_seconds_total") > 40 * 0.04 / 8, "the firsts")
    lane_seconds = 8 * total("tailcut_server_demand_seconds_total")
    assert lane_seconds < total("tailcut_server_run_seconds_sum") - 20 * 0.04


def test_prometheus_finds_nodes_and_answers_the_dashboard(start_fleet, images, oracle, tmp_path):
    fleet = start_fleet(policy="coded")
    nodes = metrics_addresses(fleet, "frontend") + metrics_addresses(fleet, "server")
    panels = json.loads((MONITORING / "dashboard.json").read_text())["panels"]
    with (
        watching(fleet) as watch,
        running_prometheus(tmp_path, watch) as query,
        good_traffic(fleet, images, oracle),
    ):
        wait_until(lambda: query("sum(up)") == [len(nodes)], "every node to be scraped")
        for node in nodes:
            promtool("check", "metrics", given=get(node, "/metrics"))

        os.kill(fleet.pids("servers")[0], signal.SIGKILL)
        for target in [target for panel in panels for target in panel["targets"]]:
            asked = target["expr"].replace("$__rate_interval", "1m").replace("$model", ".+")
            wait_until(lambda asked=asked: any(map(math.isfinite, query(asked))), asked)
        for alert in ["TailcutServerSuspected", "TailcutNodeDown"]:
            wait_until(lambda alert=alert: query(f'ALERTS{{alertname="{alert}"}}'), alert)

        # The alerts' own tests make up their series, so they cannot see a metric being renamed.
        for name in re.findall(r"\b(?:tailcut|process)_\w+", " ".join(r["expr"] for r in RULES)):
            assert query(name), f"no node exports {name}"


def test_a_backfill_is_counted_apart_and_a_model_without_parity_has_no_agreement(nodes, tmp_path):
    nodes.run("deploy", saved_model(tmp_path / "bare", timm()), "--name=bare")
    nodes.server().ready()
    fleet, photo = nodes.frontend(), saved("JPEG")
    patient = "/classify?timeout=60000000"
    assert request(fleet, patient, photo)[0] == 200
    assert request(fleet, patient + "&priority=background", photo)[0] == 200
    for _ in range(3):
        assert request(fleet, "/classify?timeout=1&priority=background", photo)[0] == 504

    def count(priority: str, kind: str) -> float:
        return metric(fleet.http, "tailcut_queries_total", priority=priority, kind=kind)

    assert metric(fleet.http, "tailcut_usage_missed_total") == 0
    assert [count("live", "exact"), count("live", "refused")] == [1, 0]
    assert [count("background", "exact"), count("background", "refused")] == [1, 3]
    assert "tailcut_agreement_ratio{" not in get(fleet.http, "/metrics")


@pytest.mark.parametrize("node", ["server", "frontend"])
def test_metrics_stay_on_loopback_unless_asked(node, tmp_path):
    ports = ["--listen"] if node == "server" else ["--http", "--grpc"]
    command = [TAILCUT, node, "--store", tmp_path, "--metrics=0.0.0.0:0"]
    command += [f"{port}=127.0.0.1:0" for port in ports]
    env = os.environ | {"TAILCUT_LOG_FORMAT": "json"}
    done = subprocess.run(command, env=env, capture_output=True, text=True, timeout=60)
    assert done.returncode == 1
    assert "--public-metrics" in json.loads(done.stderr.splitlines()[-1])["message"]


def test_a_version_that_was_rolled_back_stays_in_the_counts(start_fleet, images, tmp_path):
    fleet = start_fleet()
    operator = Operator(fleet)
    for version in "234":
        operator.ok("deploy", copy_of(SECOND, tmp_path / f"bundle-{version}", version=version))
        operator.ok("rollout", "start", version, "--manual", "--canary=0")
        path = f"/v2/models/fashion/versions/{version}/infer"
        assert request(fleet, path, json_request(images[:2], {"exact_only": True}))[0] == 200
        operator.ok("rollout", "rollback")
        wait_until(lambda it=path: request(fleet, it, "{")[0] == 404, "it to go")
    assert metric(fleet.http, "tailcut_queries_total", kind="exact", version="2") == 2
