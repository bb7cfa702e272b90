"""Plays one drill, in a process of its own."""

import asyncio
import resource
import shutil
from pathlib import Path

from ..processes import Unmet
from . import codes, healing, quarantine, real_time, room, self_checks, streams
from .fleet import Fleet

DRILLS = {
    drill.__name__: drill
    for kind in (quarantine, self_checks, room, streams, healing, real_time, codes)
    for drill in kind.DRILLS
}


def play(name: str, tailcut: Path, folder: Path, seed: int) -> tuple[list[str], list[str]]:
    """What was seen that keeps a promise, and what breaks one."""
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    folder.mkdir(parents=True)
    fleet = Fleet(tailcut, folder, seed)

    async def drill():
        try:
            await DRILLS[name](fleet)
        except Unmet as error:
            fleet.breaches.append(str(error))
        finally:
            await fleet.stop()

    asyncio.run(drill())
    shutil.rmtree(folder / "etcd")
    return fleet.notes, fleet.breaches
