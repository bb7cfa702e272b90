"""The links and cores that `tailcut bench` gives each node, and what faults do to them."""

import json
import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

import pytest

from fleets import TAILCUT
from test_bench import EVERY_FAULT, checked, needs_network, tailcut, workload

pytestmark = needs_network


def probe(tmp_path, faults, *keys, peer_arguments=()):
    """Plays a workload with no traffic on a system that measures its own machines."""
    peer = [sys.executable, Path(__file__).with_name("machines_peer.py"), "main", tmp_path / "out"]
    keys = [*keys, "fleet.servers=1", "fleet.spare=0", "fleet.racks=1", "fleet.frontends=1"]
    return tailcut(
        *["bench", workload(tmp_path, faults, duration_s=0.1, median_ms=0), "--json"],
        *[f"--set={key}" for key in [*keys, "traffic.qps=[[0, 0]]", "warmup_s=0"]],
        *["--external", shlex.join(map(str, [*peer, *peer_arguments]))],
    )


def measured(tmp_path, faults, *keys):
    result = probe(tmp_path, faults, *keys)
    assert result.returncode == 0, result.stderr
    return json.loads((tmp_path / "out").read_text()) | json.loads(result.stdout)["network"]


def recorded_nodes(tmp_path):
    """A program for `--nodes`, and the file in which it writes each node's command line."""
    nodes, launches = tmp_path / "nodes", tmp_path / "launches"
    nodes.write_text(f'#!/bin/sh\necho "$@" >> {launches}\nexec {TAILCUT} "$@"')
    nodes.chmod(0o755)
    return nodes, launches


def test_a_link_delays_and_caps_and_a_neighbour_slows_a_real_model(tmp_path):
    faults = """
        { kind = "link", target = "server", at_s = 0, mbit = 20 },
        { kind = "slow", target = "server", at_s = 0, factor = 2 },
    """
    found = measured(tmp_path, faults, "network.round_trip_ms=4")
    assert found["round_trip_ms"] >= 4
    assert found["mbit"] <= 20
    assert found["core_share"] < 0.6
    assert found["lost"] == 0


def test_jitter_adds_to_a_links_delay(tmp_path):
    found = measured(tmp_path, "", "network.round_trip_ms=4", "network.jitter_ms=10")
    # The mean is 24 ms, and under 7 in one run of a billion.
    assert found["round_trip_ms"] >= 4 and found["mean_round_trip_ms"] > 7


def test_tcp_sends_lost_packets_again_and_the_bytes_arrive_whole(tmp_path):
    found = measured(tmp_path, '{ kind = "link", target = "frontend", at_s = 0, loss = 0.03 }')
    assert 0.01 < found["lost"] < 0.06
    # Each loss takes one packet of a burst, and leaves the others.
    assert 0 < found["retransmits"] < found["packets"] / 8


@pytest.mark.skipif(os.geteuid() != 0, reason="a CPU quota needs root")
def test_a_quota_throttles_a_server_on_its_own_core(tmp_path):
    faults = '{ kind = "starve", target = "server", at_s = 0, share = 0.8, by = "quota" }'
    found = measured(tmp_path, faults, "fleet.server_cores=1", "network.round_trip_ms=0.1")
    assert found["cores"] == 1
    assert found["core_share"] < 0.3


def test_a_peer_that_stays_off_its_machines_is_refused(tmp_path):
    result = probe(tmp_path, "", "network.loss=0.01", peer_arguments=["no"])
    assert result.returncode == 1
    assert "did not start server-0 with its machine's `prefix`" in result.stderr


def test_without_the_right_to_make_a_network_bench_says_so(tmp_path):
    # A process whose user has no number in its namespace can make no other.
    bench = [TAILCUT, "bench", workload(tmp_path), "--set=network.loss=0.01"]
    result = subprocess.run(["unshare", "--user", *bench], capture_output=True, text=True)
    assert result.returncode == 1
    assert "either root or user namespaces" in result.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="every other test here shows this")
def test_a_user_namespace_stands_in_for_root(tmp_path):
    bench = [TAILCUT, "bench", workload(tmp_path, duration_s=0.1), "--set=network.loss=0.01"]
    powerless = ["setpriv", "--bounding-set=-all,+setfcap", "--inh-caps=-all"]
    result = subprocess.run([*powerless, *bench, "--json"], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    assert json.loads(result.stdout)["network"]["packets"] > 0


def test_black_holes_and_loss_break_no_promise_behind_proxies_with_tls(tmp_path):
    keys = ["fleet.tls=true", "network.round_trip_ms=2", "network.loss=0.01"]
    file, out = workload(tmp_path, EVERY_FAULT), tmp_path / "out"
    nodes, launches = recorded_nodes(tmp_path)
    flags = [f"--nodes={nodes}", *[f"--set={key}" for key in keys]]
    summary = checked("bench", file, "--client=tailcut", "--out", out, *flags)
    assert summary["broken"] == 0 < summary["exact"]
    lines = [line for line in launches.read_text().splitlines() if line != "proxy"]
    assert all("--cluster-tls" in line for line in lines)
    assert {line.split()[0] for line in lines if " --tls " in line} == {"frontend"}
    # The frontends' metrics are read though their HTTP ports take only TLS.
    assert summary["bytes_per_query"] > 784 / 2
    assert checked("check", out / "record.bin") == summary


def test_servers_that_vanish_answer_nothing_until_new_ones_with_new_names_come(tmp_path):
    faults = '{ kind = "vanish", target = "server", count = "all", at_s = 0.9, for_s = 1.2 }'
    file = workload(tmp_path, faults, duration_s=4, deadline_ms=5000, median_ms=1)
    nodes, launches = recorded_nodes(tmp_path)
    keys = ["fleet.servers=2", "fleet.spare=0", "fleet.racks=2", "traffic.qps=[[0, 50]]"]
    summary = checked("bench", file, "--nodes", nodes, *[f"--set={key}" for key in keys])
    assert summary["missed"] > 0 or summary["p99_ms"] > 1000
    assert summary["seconds"][-1]["exact"] > 0
    servers = re.findall(r"--listen=([\d.]+).*--name=(\S+)", launches.read_text())
    assert [len(set(each)) for each in zip(*servers, strict=True)] == [4, 4]
