"""Local copies of what is in S3. The other side is `crates/cli/src/copies.rs`."""

import json
import os
import subprocess
import weakref
from contextlib import suppress
from pathlib import Path
from typing import Literal

from ..client.proxy import program
from .errors import Unusable


def is_url(place: str | Path) -> bool:
    """A `Path` has lost one of the two slashes."""
    return str(place).startswith("s3:/")


def local(place: str | Path, kind: Literal["model", "photos"], owner: object = is_url) -> Path:
    """The path itself, or for `s3://` a copy's. That lasts as long as `owner`, or this process."""
    if not is_url(place):
        return Path(place)
    url = "s3://" + str(place).removeprefix("s3:/").removeprefix("/")
    command = [os.environ.get("TAILCUT") or program(), "copy-objects", kind, url]
    # In a session of its own, it is spared the Ctrl-C after which training saves its work.
    keeper = subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True
    )
    assert keeper.stdout
    try:
        said = json.loads(keeper.stdout.readline() or "{}")
    except BaseException:
        keeper.kill()
        raise
    release = weakref.finalize(owner, _release, keeper, os.getpid())
    if "path" not in said:
        release()
        problem, _, hint = said.get("error", f"`{url}` was not copied").partition("\nhint: ")
        raise Unusable(problem, hint or "see the permissions in docs/tagging.md")
    return Path(said["path"])


def _release(keeper: subprocess.Popen[bytes], owner_pid: int) -> None:
    # A forked worker shares the pipe, so closing it would not be enough.
    if os.getpid() == owner_pid:
        with suppress(BrokenPipeError):
            keeper.communicate(b"\n")
