"""The training loop: bounded by steps and by time, and able to stop and carry on."""

import os
import signal
import threading
import time
from collections import deque
from collections.abc import Iterator
from concurrent.futures import BrokenExecutor, ThreadPoolExecutor
from contextlib import closing, contextmanager
from itertools import count
from pathlib import Path
from statistics import fmean
from typing import Any, Protocol

import torch

from .console import say
from .errors import Unusable
from .folder import DRAFTS, adopt, is_checkpoint

SAVE_EVERY_S = 20
SHOW_EVERY_S = 10


class Learner(Protocol):
    workers: int
    """Threads that prepare batches."""

    def prepare(self, number: int) -> Any:
        """One batch. Its images depend only on the seed and its number."""

    def learn(self, batches: Iterator, progress: float) -> float:
        """Takes one step, on as many batches as that needs, and returns the loss."""

    def state_dict(self) -> dict: ...

    def load_state_dict(self, state: dict) -> None: ...


class Checkpoint:
    """A run's state on disk. It resumes only a run with the same `settings`."""

    def __init__(self, path: Path, settings: dict):
        self.path, self.settings = path, settings
        self.saved: dict | None = None
        if not path.exists():
            return
        if not is_checkpoint(path):
            raise Unusable(f"`{path}` is not a checkpoint of training's", "move it away")
        try:
            self.saved = torch.load(path, map_location="cpu")
            earlier = self.saved["settings"]
        except Exception as error:
            raise Unusable(f"`{path}` is damaged: {error}", "delete it to start again") from None
        if changed := [name for name in settings if settings[name] != earlier.get(name)]:
            raise Unusable(
                f"`{path}` holds an unfinished run with another {', '.join(changed)}",
                "repeat that run's command to finish it, or delete the file to start again",
            )

    @property
    def plan(self) -> Any:
        """What the run chose by a stopwatch, and so might not choose again."""
        return self.saved and self.saved["plan"]

    def save(self, **state) -> None:
        # Renaming keeps the last checkpoint whole if we are killed while writing the next.
        draft = self.path.parent / DRAFTS / self.path.name
        try:
            torch.save(state | {"settings": self.settings}, draft)
            with draft.open("rb") as handle:
                os.fsync(handle.fileno())
            if os.path.lexists(self.path) and not is_checkpoint(self.path):
                raise FileExistsError("a file that is not training's has that name")
            draft.replace(self.path)
        except (OSError, RuntimeError) as error:
            # A disk that is full for a moment should cost a checkpoint, and not the run.
            draft.unlink(missing_ok=True)
            say(f"warning: cannot save `{self.path}`: {error}")


def fit(learner: Learner, plan: Any, checkpoint: Checkpoint, *, steps: int, seconds: float) -> int:
    """Trains until the steps or the seconds run out, and returns the steps taken.

    The learning rate follows whichever is running out faster, so either way it ends at zero.
    """
    adopt(checkpoint.path)
    step, spent, used = 0, 0.0, 0
    if saved := checkpoint.saved:
        learner.load_state_dict(saved["learner"])
        step, spent, used = saved["step"], saved["spent"], saved["batches"]
        say(f"resuming from step {step}")

    def save() -> None:
        checkpoint.save(
            plan=plan, step=step, spent=spent, batches=used, learner=learner.state_dict()
        )

    def stream() -> Iterator:
        """Batches in order, prepared by other threads while this one learns."""
        nonlocal used
        with ThreadPoolExecutor(learner.workers) as pool:
            ahead = deque()
            for number in count(used):
                ahead.append(pool.submit(learner.prepare, number))
                if len(ahead) > learner.workers + 1:
                    used += 1
                    yield ahead.popleft().result()

    started = time.monotonic() - spent
    next_save, next_show, losses = spent + SAVE_EVERY_S, spent, []
    with closing(stream()) as batches, _deferred_signals() as stop:
        while (progress := max(step / steps, spent / seconds)) < 1:
            try:
                losses.append(learner.learn(batches, progress))
            except BrokenExecutor:
                save()
                raise
            step, spent = step + 1, time.monotonic() - started
            if spent >= next_show:
                _show(step, progress, spent, fmean(losses))
                next_show, losses = spent + SHOW_EVERY_S, []
            if spent >= next_save or stop.is_set():
                save()
                next_save = spent + SAVE_EVERY_S
            if stop.is_set():
                say(f"stopped at step {step}; the same command carries on from there")
                raise KeyboardInterrupt
    save()
    return step


def _show(step: int, progress: float, spent: float, loss: float) -> None:
    left = f", {spent * (1 - progress) / progress / 60:.1f} min left" if progress else ""
    say(f"{progress:4.0%}  step {step}, loss {loss:.4f}{left}")


@contextmanager
def _deferred_signals() -> Iterator[threading.Event]:
    """Turns Ctrl-C and SIGTERM into an event, so that a run stops between steps, not inside one."""
    stop = threading.Event()
    on_main_thread = threading.current_thread() is threading.main_thread()
    wanted = (signal.SIGINT, signal.SIGTERM) if on_main_thread else ()
    earlier = {number: signal.signal(number, lambda *_: stop.set()) for number in wanted}
    try:
        yield stop
    finally:
        for number, handler in earlier.items():
            signal.signal(number, handler)
