"""A progress bar on a terminal, and a line for each step anywhere else."""

import io
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, redirect_stderr

from tqdm import tqdm

from ..train.console import say

FORMAT = "{bar:24} {n}/{total} {elapsed} {desc}"


@contextmanager
def progress(steps: int) -> Iterator[Callable[[str], None]]:
    """Gives the function that begins a step. What is said meanwhile appears above the bar."""
    terminal, begun, ended = sys.stderr, 0, threading.Event()
    bar = tqdm(total=steps, file=terminal, bar_format=FORMAT, leave=False, disable=None)

    def begin(step: str) -> None:
        nonlocal begun
        bar.n, begun = begun, begun + 1
        if bar.disable:
            say(f"[{begun}/{steps}] {step}")
        else:
            bar.set_description_str(step)

    def tick() -> None:
        while not ended.wait(1):
            bar.refresh()

    class AboveBar(io.StringIO):
        def flush(self) -> None:
            if self.getvalue():
                bar.write(self.getvalue(), file=terminal, end="")
            self.seek(0)
            self.truncate()

    threading.Thread(target=tick, daemon=True).start()
    with bar, redirect_stderr(terminal if bar.disable else AboveBar()):
        try:
            yield begin
        finally:
            ended.set()
