"""NVIDIA's perf_analyzer, as it comes, with only the address changed."""

import csv
import ctypes.util
import os
import subprocess

import pytest

import debian
from fleets import PATIENCE_S, ROOT
from linear_bundle import Linear
from needs import lacking
from proxies import addresses, running_proxy

ENVIRONMENT = ROOT / ".venv/perf-analyzer"


@pytest.fixture(scope="module")
def libraries() -> str:
    """It is linked against CUDA's runtime, which it does not use here, and against libb64."""
    if not (ENVIRONMENT / "installed").exists():
        lacking("backends", "perf_analyzer is not installed; run `make test`")
    found = list(ENVIRONMENT.rglob("libcudart.so*"))
    if not ctypes.util.find_library("b64"):
        found += debian.unpacked("libb64-0d").rglob("libb64.so*")
    return ":".join(str(path.parent) for path in found)


@pytest.mark.parametrize(
    "transport, flags",
    [
        ("http", []),
        ("http", ["-b", "4", "--async", "--input-tensor-format=json"]),
        ("grpc", ["-x", "1", "--grpc-compression-algorithm=gzip"]),
        ("grpc", ["-b", "4", "--async", "--streaming"]),
    ],
)
def test_it_runs_to_the_end_and_reports(fleet, libraries, tmp_path, transport, flags):
    report = analyse(fleet, libraries, tmp_path, transport, flags)
    assert float(report["Server Compute Infer"]) > 0


def test_it_streams_through_a_proxy(fleet, libraries, tmp_path):
    with running_proxy(addresses(fleet)) as proxy:
        analyse(proxy, libraries, tmp_path, "grpc", ["--async", "--streaming"])


@pytest.mark.parametrize("transport", ["http", "grpc"])
def test_a_bare_float_model_takes_its_zeros(nodes, libraries, tmp_path, transport):
    model = Linear("FP32", "HWC", 1).write(tmp_path / "linear") / "model.onnx"
    nodes.run("deploy", model, "--name=fashion", "--version=no-number")
    nodes.server().ready()
    analyse(nodes.frontend(), libraries, tmp_path, transport, ["-z"])


def analyse(fleet, libraries, tmp_path, transport, flags):
    command = [ENVIRONMENT / "bin/perf_analyzer", "-m", "fashion", "-i", transport]
    command += ["-u", getattr(fleet, transport), "-f", tmp_path / "report.csv", *flags]
    # By counts, and content with any spread, so that a busy machine changes nothing.
    command += ["--measurement-mode=count_windows", "--stability-percentage=999999"]
    environment = os.environ | {"LD_LIBRARY_PATH": libraries, "no_proxy": "*"}
    result = subprocess.run(
        [*command, "--concurrency-range=4"],
        env=environment,
        capture_output=True,
        text=True,
        timeout=PATIENCE_S,
    )
    assert result.returncode == 0, result.stdout + result.stderr
    with open(tmp_path / "report.csv") as file:
        [report] = csv.DictReader(file)
    assert float(report["Inferences/Second"]) > 0
    return report
