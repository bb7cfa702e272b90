"""The wheel, as someone gets it who has no checkout."""

import fcntl
import json
import subprocess
import sys
from pathlib import Path

import pytest

from fleets import ROOT, wait_until
from test_bench import workload

BIN = Path(sys.executable).parent


def run(*command, cwd=ROOT) -> str:
    done = subprocess.run(command, cwd=cwd, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


@pytest.fixture(scope="module")
def wheel(tmp_path_factory) -> Path:
    dist = tmp_path_factory.mktemp("dist")
    # Each test process builds its own, and maturin stages all of them in one file.
    with (ROOT / "target/wheel.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        run(BIN / "maturin", "build", "--release", "--out", dist)
    [wheel] = dist.iterdir()
    return wheel


def test_an_index_would_take_it(wheel):
    run(BIN / "twine", "check", "--strict", wheel)
    assert "manylinux" in wheel.name


def test_once_installed_it_runs_the_demo_and_has_types(wheel, tmp_path):
    python = tmp_path / "venv/bin/python"
    run(BIN / "uv", "venv", "--python", sys.executable, tmp_path / "venv")
    pins = ["--constraints", ROOT / "requirements/demo.txt"]
    run(BIN / "uv", "pip", "install", "--python", python, *pins, wheel)

    short = workload(tmp_path, duration_s=1)
    assert "with parity" in run(python.with_name("tailcut"), "demo", short, cwd=tmp_path)

    with subprocess.Popen([python.with_name("tailcut"), "up", "--state=state"], cwd=tmp_path) as up:
        try:
            wait_until((listing := tmp_path / "state/fleet.json").exists, "the fleet")
            address = json.loads(listing.read_text())["frontends"][0]["http"]
            program = (
                "import tailcut.client\n"
                f"with tailcut.client.Client('{address}', 'fashion', deadline=30) as client:\n"
                "    print(client.classify('venv/share/tailcut/demo/photo.jpg').labels[0])"
            )
            assert run(python, "-c", program, cwd=tmp_path).lower() == "ankle boot\n"
        finally:
            up.terminate()

    program = (
        "import numpy, tailcut.client\n"
        "with tailcut.client.Client('localhost:8000', 'fashion') as client:\n"
        "    version: str = client.infer(numpy.zeros(1)).version"
    )
    run(BIN / "mypy", "--strict", "--python-executable", python, "-c", program, cwd=tmp_path)
