"""What ARCHITECTURE.md says that each part must not know of."""

import json
import re
import subprocess
from pathlib import Path

from fleets import ROOT


def test_the_product_needs_nothing_from_the_lab():
    command = ["cargo", "metadata", "--no-deps", "--format-version=1"]
    packages = json.loads(subprocess.check_output(command, cwd=ROOT))["packages"]
    needs = [
        (package["name"], needed["optional"])
        for package in packages
        for needed in package["dependencies"]
        if ROOT / "crates" in Path(package["manifest_path"]).parents
        and ROOT / "lab" in Path(needed.get("path", "")).parents
    ]
    assert set(needs) == {("tailcut", True)}


def test_benchmarks_and_the_harness_import_nothing_from_the_tests():
    modules = "|".join(["tests", *(file.stem for file in ROOT.glob("tests/*.py"))])
    imports = re.compile(rf"^\s*(from|import) ({modules})\b", re.MULTILINE)
    files = [*ROOT.glob("benchmarks/**/*.py"), *ROOT.glob("harness/**/*.py")]
    assert [file.name for file in files if imports.search(file.read_text())] == []
