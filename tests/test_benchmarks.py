"""The tools that compare policies and peers. Nothing here needs Envoy or Ray."""

import json
import re
import shlex
import subprocess
import sys
from pathlib import Path

from fleets import TAILCUT
from test_bench import tailcut, workload

ROOT = Path(__file__).parent.parent


def matrix(*arguments) -> str:
    command = [sys.executable, ROOT / "benchmarks/matrix.py", *arguments]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True, cwd=ROOT).stdout


def test_another_system_gets_the_faults_and_its_answers_are_checked(tmp_path):
    pause = '{ kind = "pause", target = "server", at_s = 0.2 }'
    path, log = workload(tmp_path, pause, duration_s=1), tmp_path / "orders"
    peer = shlex.join([sys.executable, str(ROOT / "tests/guessing_peer.py"), str(log)])
    result = tailcut("bench", path, "--external", peer, "--json")

    summary = json.loads(result.stdout)
    assert result.returncode != 0
    assert summary["policy"] == "guesser"
    assert summary["violations"] >= summary["offered"] > 0
    orders = [json.loads(line) for line in log.read_text().splitlines()]
    # The server was paused for good, and is woken once the run is over.
    assert [order["do"] for order in orders] == ["start", "usage", "pause", "usage", "resume"]
    assert orders[0]["servers"] == 10
    assert orders[2]["node"] == orders[4]["node"]


def test_an_external_program_that_fails_is_reported(tmp_path):
    result = tailcut("bench", workload(tmp_path), "--external", "exit 1")
    assert result.returncode != 0
    assert "`--external` program has ended" in result.stderr


def test_the_matrix_keeps_each_run_and_makes_a_table(tmp_path):
    results = tmp_path / "results.jsonl"
    options = ["--mode=sim", "--policies=auto,plain", "--seeds=1,2", f"--binary={TAILCUT}"]
    matrix("run", workload(tmp_path), *options, f"--out={results}")

    assert len(results.read_text().splitlines()) == 4
    rows = [line for line in matrix("table", results).splitlines() if line.startswith("| `")]
    assert [row.split("`")[1] for row in rows] == ["plain", "auto"]
    assert all(row.endswith("| 0 | 2 |") for row in rows)


def test_misses_are_drawn_against_servers(tmp_path):
    results, chart = tmp_path / "results.jsonl", tmp_path / "chart.svg"
    options = ["--mode=sim", "--policies=auto,replicate", "--seeds=1", f"--binary={TAILCUT}"]
    short = "--options=--set duration_s=1 --set warmup_s=1"
    matrix("run", "lean", "--servers=18,26", short, *options, f"--out={results}")
    runs = map(json.loads, results.read_text().splitlines())
    assert sorted(run["servers"] for run in runs) == [18, 18, 26, 26]

    command = [sys.executable, ROOT / "benchmarks/chart.py", results, f"--out={chart}"]
    subprocess.run(command, check=True)
    assert "Simulated" in chart.read_text()


def test_a_random_workload_can_be_written_out_and_played_again(tmp_path):
    small = ["sim-random", "--queries=2000", "--set=duration_s=2"]
    contests = json.loads(tailcut(*small, "--seed=5", "--count=2", "--json").stdout)["workloads"]
    assert [contest["seed"] for contest in contests] == [5, 6]

    file = tmp_path / "drawn.toml"
    file.write_text(tailcut(*small, "--show=6").stdout)
    again = json.loads(tailcut("sim", file, "--policy=hedge", "--json").stdout)
    assert again["offered"] == contests[1]["offered"]
    assert again["missed"] == contests[1]["missed"]["hedge"]


def test_a_plan_may_need_fewer_servers_than_the_workload_has(tmp_path):
    plan = tailcut("plan", workload(tmp_path), "--policy=plain,replicate", "--json")
    plain, replicate = json.loads(plan.stdout)["policies"]
    # Its queries alone fill three servers.
    assert 3 < plain["servers"] < 8
    assert plain["meets_target"]
    assert replicate["servers"] % 2 == 0


def test_a_plan_says_whether_the_fleet_survives_the_loss_of_a_zone(tmp_path):
    plan = ["plan", workload(tmp_path), "--policy=plain", "--int8-time=1", "--missed=0.05"]
    assert "zone" not in tailcut(*plan).stdout
    plan.append("--set=fleet.zones=2")
    assert "10 servers survive the loss of a zone" in tailcut(*plan).stdout
    assert "do not survive" in tailcut(*plan, "--set=fleet.servers=4").stdout


def test_a_plan_says_when_int8_and_hedging_are_enough(tmp_path):
    plan = ["plan", workload(tmp_path), "--policy=plain"]
    assert "That is all you need" in tailcut(*plan).stdout
    assert "int8" not in tailcut(*plan, "--int8-time=1").stdout


def test_benchmarks_and_the_harness_import_nothing_from_the_tests():
    ours = "|".join(path.stem for path in (ROOT / "tests").glob("*.py"))
    for script in [*ROOT.glob("benchmarks/**/*.py"), *ROOT.glob("harness/**/*.py")]:
        assert not re.findall(rf"^\s*(?:from|import) ({ours})\b", script.read_text(), re.M), script
