"""`make test` cannot pass by leaving tests out."""

import os
import subprocess

import pytest

from fleets import ROOT
from needs import lacking


@pytest.mark.parametrize(("without", "passes"), [("", False), ("backends", True)])
def test_make_test_fails_if_the_backends_do_not_install(tmp_path, without, passes):
    """In a folder of stand-ins, where every program succeeds but the one that installs."""
    (tmp_path / "Makefile").write_bytes((ROOT / "Makefile").read_bytes())
    programs = tmp_path / ".venv/bin"
    programs.mkdir(parents=True)
    for name in ["cargo", "pytest", "uv"]:
        (programs / name).write_text(f"#!/bin/sh\nexit {int(name == 'uv')}\n")
        (programs / name).chmod(0o755)
    (tmp_path / "requirements").symlink_to(ROOT / "requirements")
    command = [
        "make",
        "test",
        f"WITHOUT={without}",
        *(f"--old-file={it}" for it in ("lint", "build", "test-tools")),
    ]
    path = {"PATH": f"{programs}:{os.environ['PATH']}"}
    made = subprocess.run(command, cwd=tmp_path, env=path, capture_output=True, text=True)
    assert (made.returncode == 0) == passes, made.stderr


def test_a_missing_program_fails_its_test(monkeypatch):
    monkeypatch.setenv("WITHOUT", "debian")
    with pytest.raises(pytest.fail.Exception, match="WITHOUT=backends"):
        lacking("backends", "Triton is not installed")


@pytest.mark.parametrize(
    ("cores", "downloads", "shown"),
    [(8, True, "demo-real"), (8, False, "demo-small"), (2, True, "demo-small")],
)
def test_the_demo_is_the_real_job_where_it_can_be(tmp_path, cores, downloads, shown):
    (make := tmp_path / "make").write_text(
        f'#!/bin/sh\ncase "$*" in *downloaded) exit {int(not downloads)};; *) echo "$*";; esac\n'
    )
    make.chmod(0o755)
    command = ["make", "demo", f"CORES={cores}", f"MAKE={make}", "--old-file=.venv/demo.installed"]
    said = subprocess.check_output(command, cwd=ROOT, env={"PATH": os.environ["PATH"]}, text=True)
    assert said.split() == [shown]
