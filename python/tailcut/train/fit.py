"""The training loop: bounded by steps and by time, and able to stop and carry on."""

import signal
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import torch

from .codes import Code
from .errors import Unusable
from .groups import Groups
from .networks import Layers
from .optimiser import Optimiser

SAVE_EVERY_S = 20
SHOW_EVERY_S = 10


class Checkpoint:
    """A run's state on disk. It resumes only a run with the same `settings`."""

    def __init__(self, path: Path, settings: dict):
        self.path, self.settings = path, settings
        self.saved: dict | None = None
        if not path.exists():
            return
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

    def save(self, **state) -> None:
        # Renaming keeps the last checkpoint whole if we are killed while writing the next.
        draft = self.path.with_suffix(".draft")
        torch.save(state | {"settings": self.settings}, draft)
        draft.replace(self.path)


def fit(
    code: Code,
    layers: Layers,
    groups: Groups,
    checkpoint: Checkpoint,
    *,
    steps: int,
    seconds: float,
    device: torch.device,
    workers: int,
) -> int:
    """Trains until the steps or the seconds run out, and returns the steps taken.

    The learning rate follows whichever is running out faster, so either way it ends at zero.
    """
    code.to(device, memory_format=torch.channels_last).train()
    optimiser = Optimiser(code)
    step, spent = 0, 0.0
    if saved := checkpoint.saved:
        code.load_state_dict(saved["code"])
        optimiser.load_state_dict(saved["optimiser"])
        step, spent = saved["step"], saved["spent"]
        say(f"resuming from step {step}")

    def save() -> None:
        state = {"code": code.state_dict(), "optimiser": optimiser.state_dict()}
        checkpoint.save(layers=layers, step=step, spent=spent, **state)

    started = time.monotonic() - spent
    next_save, next_show, losses = spent + SAVE_EVERY_S, spent, []
    with closing(groups.stream(step, workers)) as stream, _deferred_signals() as stop:
        while (progress := max(step / steps, spent / seconds)) < 1:
            loss = code.loss(*(tensor.to(device) for tensor in next(stream)))
            optimiser.step(loss, progress)
            losses.append(loss.detach())
            step, spent = step + 1, time.monotonic() - started
            if spent >= next_show:
                _show(step, progress, spent, torch.stack(losses).mean().item())
                next_show, losses = spent + SHOW_EVERY_S, []
            if spent >= next_save or stop.is_set():
                save()
                next_save = spent + SAVE_EVERY_S
            if stop.is_set():
                say(f"stopped at step {step}; the same command carries on from there")
                raise KeyboardInterrupt
    save()
    code.to("cpu", memory_format=torch.contiguous_format).eval()
    return step


def _show(step: int, progress: float, spent: float, loss: float) -> None:
    left = f", {spent * (1 - progress) / progress / 60:.1f} min left" if progress else ""
    say(f"{progress:4.0%}  step {step}, loss {loss:.4f}{left}")


def say(message: str) -> None:
    print(message, file=sys.stderr, flush=True)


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
