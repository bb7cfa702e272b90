"""A node and the processes that it has started, which for a server are its loaders and workers."""

import os
import time
from contextlib import suppress
from pathlib import Path


def with_descendants(pid: int) -> list[int]:
    children: list[str] = []
    with suppress(OSError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            children += read(pid, f"task/{thread}/children").split()
    return [pid, *(it for child in children for it in with_descendants(int(child)))]


def read(pid: int, file: str) -> str:
    """Nothing, if the process has gone."""
    with suppress(OSError):
        return Path(f"/proc/{pid}/{file}").read_text()
    return ""


def statistics(pid: int) -> list[str]:
    """The fields of proc_pid_stat(5) that follow the name."""
    return read(pid, "stat").rpartition(")")[2].split()


def is_alive(pid: int) -> bool:
    return statistics(pid)[:1] not in ([], ["Z"], ["X"])


def named(name: str, server: int) -> list[int]:
    """A server's living `loader`s or `worker`s."""

    def name_of(pid: int) -> str:
        # A worker has its loader's name until it has first had a core.
        parents = [read(int(it), "comm") for it in statistics(pid)[1:2]]
        return "tailcut-worker\n" if parents == ["tailcut-loader\n"] else read(pid, "comm")

    alive = filter(is_alive, with_descendants(server))
    return [it for it in alive if name_of(it) == f"tailcut-{name}\n"]


def signal_all(pid: int, number: int) -> None:
    os.kill(pid, number)
    for child in with_descendants(pid)[1:]:
        with suppress(ProcessLookupError):
            os.kill(child, number)


def cpu_s(pid: int) -> float:
    """With that of its descendants, whether or not they have ended."""
    seconds = 0.0
    for it in with_descendants(pid):
        with suppress(OSError):
            # This is the clock of `clock_getcpuclockid`.
            seconds += time.clock_gettime(~it << 3 | 2)
            seconds += sum(map(int, statistics(it)[13:15])) / os.sysconf("SC_CLK_TCK")
    return seconds


def memory_mb(pid: int) -> float:
    """With that of its descendants. A page that they share counts once."""

    def kb(it: int, file: str, *keys: str) -> int:
        lines = map(str.split, read(it, file).splitlines())
        return sum(int(line[1]) for line in lines if line[0] in keys)

    pids = with_descendants(pid)
    own = sum(kb(it, "smaps_rollup", "Pss_Anon:", "Pss_Shmem:") for it in pids)
    return (own + max(kb(it, "status", "RssFile:") for it in pids)) * 1024 / 1e6
