"""A door that has just started keeps no request waiting for the disk."""

import json
import os
import re
import resource
import shutil
from pathlib import Path
from urllib.request import urlopen

import pytest

from fleets import ROOT, TAILCUT


def test_a_door_has_all_of_its_code_in_memory_before_it_listens(fleet, nodes, tmp_path):
    with open(program := shutil.copy(TAILCUT, tmp_path), "rb") as file:
        nodes.callback(os.remove, program)
        os.fsync(file)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        flags = [f"--frontends={fleet.http}", "--http=127.0.0.1:0"]
        nodes.start("proxy", *flags, program=program).ready()
        before = resource.getrusage(resource.RUSAGE_THREAD).ru_inblock
        size = len(file.read())
        from_disk = 512 * (resource.getrusage(resource.RUSAGE_THREAD).ru_inblock - before)
    assert from_disk < size / 20


@pytest.mark.skipif(os.geteuid() != 0, reason="locking this much memory needs root")
def test_a_door_keeps_its_code_in_memory_when_the_page_cache_is_dropped(fleet, nodes, tmp_path):
    with open(program := shutil.copy(TAILCUT, tmp_path), "rb") as file:
        nodes.callback(os.remove, program)
        os.fsync(file)
        flags = [f"--frontends={fleet.http}", "--http=127.0.0.1:0"]
        proxy = nodes.start("proxy", *flags, program=program)
        address = proxy.ready()["http"]
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def waits_for_the_disk():
        stat = Path(f"/proc/{proxy.process.pid}/stat").read_text()
        return int(stat.rpartition(")")[2].split()[9])

    before, photo = waits_for_the_disk(), (ROOT / "demo/photo.jpg").read_bytes()
    with urlopen(f"http://{address}/classify?timeout=20000000", photo) as response:
        assert json.load(response)["labels"]
    assert waits_for_the_disk() == before
    status = Path(f"/proc/{proxy.process.pid}/status").read_text()
    assert int(re.search(r"VmLck:\s*(\d+)", status)[1]) > 0
