"""A door that has just started keeps no request waiting for the disk."""

import os
import resource
import shutil

from fleets import TAILCUT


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
