"""Forked processes for PyTorch's work."""

import ctypes
import signal
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from typing import Any, TypeVar

import torch

T = TypeVar("T")

_task: Callable[[int], Any]
"""A forked worker finds its own copy here."""


def workers(count: int) -> ProcessPoolExecutor:
    return ProcessPoolExecutor(count, get_context("fork"), _become_a_worker)


def in_workers(task: Callable[[int], T], items: int, processes: int) -> list[T]:
    """The task's result for each number below `items`.

    Threads would not do. On a machine with a GPU, a process that has taken a gradient can fork no
    worker that learns. And threads in a forked process crash now and then in a convolution.
    """
    global _task
    _task = task
    try:
        with workers(min(items, processes)) as pool:
            return list(pool.map(_do_task, range(items)))
    finally:
        del _task


def _do_task(number: int) -> Any:
    return _task(number)


def _become_a_worker() -> None:
    # The parent decides when to stop, and a worker never outlives it.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    libc, pr_set_pdeathsig, m_trim_threshold, m_mmap_threshold = ctypes.CDLL(None), 1, -1, -3
    libc.prctl(pr_set_pdeathsig, signal.SIGKILL)
    # Freed maps are kept for the next batch, or much of the time goes on page faults.
    libc.mallopt(m_trim_threshold, 1 << 30)
    libc.mallopt(m_mmap_threshold, 1 << 25)
    torch.set_flush_denormal(True)
    # This renews PyTorch's thread pool after the fork, before autograd's threads race to do so.
    torch.set_num_threads(1)
