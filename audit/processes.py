"""Child processes that end when the audit does, even if it is killed."""

import ctypes
import multiprocessing
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .plan import PATIENCE_S

TAILCUT = Path(os.environ.get("TAILCUT") or f"{sys.prefix}/bin/tailcut")
CONTEXT = multiprocessing.get_context("spawn")
PIPES = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
PR_SET_PDEATHSIG = 1
_prctl = ctypes.CDLL(None).prctl
# The kernel sends that signal when the parent *thread* ends, so one lasting thread starts them all.
_parent = ThreadPoolExecutor(1)


class Unmet(Exception):
    """Something that the audit waited for did not happen."""


def die_with_parent():
    _prctl(PR_SET_PDEATHSIG, signal.SIGKILL)


def spawn(command, **options) -> subprocess.Popen:
    words = [str(word) for word in command]
    # A session each: when a shell exits, the kernel hangs up on a group that has a frozen member.
    options |= {"preexec_fn": die_with_parent, "start_new_session": True}
    return _parent.submit(subprocess.Popen, words, **options).result()


def _tethered(function, *arguments):
    die_with_parent()
    function(*arguments)


def in_process(function, *arguments):
    process = CONTEXT.Process(target=_tethered, args=(function, *arguments), daemon=True)
    _parent.submit(process.start).result()
    return process


def wait_for(condition, what: str):
    """Returns the condition's first true value."""
    give_up = time.monotonic() + PATIENCE_S
    while not (value := condition()):
        if time.monotonic() > give_up:
            raise Unmet(f"waited {PATIENCE_S} s for {what}")
        time.sleep(0.05)
    return value
