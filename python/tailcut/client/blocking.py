"""The client for code without an event loop."""

import asyncio
from collections.abc import Coroutine
from concurrent.futures import Future
from threading import RLock, Thread, current_thread
from time import monotonic
from typing import Any, TypeVar, cast

import numpy as np

from .asynchronous import AsyncClient
from .outcomes import Answer
from .owner import Owner

T = TypeVar("T")


class _Outcome(Future[Answer]):
    """The thread that would complete it does not exist in the child of a fork."""

    owner: Owner

    def result(self, timeout: float | None = None) -> Answer:
        if not self.done():
            self.owner.check()
        return super().result(timeout)

    def exception(self, timeout: float | None = None) -> BaseException | None:
        if not self.done():
            self.owner.check()
        return super().exception(timeout)


class Client:
    """An `AsyncClient` on a thread of its own, with the same arguments.

    Any number of threads may share one. In the child of a fork its calls raise, so make one there.
    """

    def __init__(self, frontends: str | list[str], model: str, **options: Any):
        self._client = AsyncClient(frontends, model, **options)
        self._owner, self._is_closed = Owner(), False
        # Held to queue a call, so that none is queued once `close` has begun.
        self._lock = RLock()
        self._loop = asyncio.new_event_loop()
        self._thread = Thread(target=self._serve, name="tailcut", daemon=True)
        self._thread.start()
        try:
            self._run(self._client.__aenter__()).result()
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def infer(self, batch: np.ndarray, **options: Any) -> Answer:
        """As `AsyncClient.infer`."""
        return self.submit(batch, **options).result()

    def submit(self, batch: np.ndarray, **options: Any) -> Future[Answer]:
        """`infer` without the wait. Leave `batch` unchanged until the outcome has come."""
        self._owner.check()
        options.setdefault("since", monotonic())
        with self._lock:
            if self._is_closed:
                raise RuntimeError("the client is closed")
            outcome = cast(_Outcome, self._run(self._client.infer(batch, **options)))
        # asyncio makes the future itself, and ties its cancellation to the call's.
        outcome.__class__, outcome.owner = _Outcome, self._owner
        return outcome

    def close(self) -> None:
        """Waits for the calls under way, each of which ends by its deadline."""
        if not self._owner.is_this_process:
            return
        with self._lock:
            was_closed, self._is_closed = self._is_closed, True
        if not was_closed:
            self._run(self._finish())
        if current_thread() is not self._thread:
            self._thread.join()

    def _serve(self) -> None:
        self._loop.run_forever()
        self._loop.close()

    async def _finish(self) -> None:
        try:
            await self._client.__aexit__()
            while others := asyncio.all_tasks() - {asyncio.current_task()}:
                await asyncio.wait(others)
            await self._loop.shutdown_default_executor()
        finally:
            self._loop.stop()

    def _run(self, coroutine: Coroutine[Any, Any, T]) -> Future[T]:
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop)
