"""The client for code without an event loop."""

import asyncio
import os
from collections.abc import Callable, Coroutine, Sequence
from concurrent.futures import Future
from threading import Condition, RLock, Thread, current_thread
from time import monotonic
from typing import Any, TypeVar, overload
from weakref import WeakSet

import numpy as np

from .asynchronous import AsyncClient
from .outcomes import Album, Answer, BadRequest, Classified, Embedded, Results
from .owner import FORKED, Owner
from .photos import Photo, Photos, file_of, files_of

T = TypeVar("T")

_OUTCOMES: WeakSet[Future[Any]] = WeakSet()


def _abandon_outcomes() -> None:
    """The threads that would complete them, or that hold their locks, are not in a fork's child."""
    for outcome in _OUTCOMES:
        # The callbacks are the parent's to run.
        vars(outcome).update(_condition=Condition(), _done_callbacks=[], _waiters=[])
        if not outcome.done():
            outcome.set_exception(RuntimeError(FORKED))


os.register_at_fork(after_in_child=_abandon_outcomes)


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
        self._check_may_wait()
        return self.submit(batch, **options).result()

    def submit(self, batch: np.ndarray, **options: Any) -> Future[Answer]:
        """`infer` without the wait. Leave `batch` unchanged until the outcome has come."""
        return self._submit(self._client.infer, batch, {"since": monotonic()} | options)

    @overload
    def classify(self, photo: Photos, **options: Any) -> Album: ...
    @overload
    def classify(self, photo: Photo, *, models: Sequence[str], **options: Any) -> Results: ...
    @overload
    def classify(self, photo: Photo, *, models: None = None, **options: Any) -> Classified: ...
    def classify(self, photo: Photo | Photos, **options: Any) -> Any:
        """As `AsyncClient.classify`."""
        return self._upload(self._client.classify, photo, options)

    @overload
    def embed(self, photo: Photos, **options: Any) -> Album: ...
    @overload
    def embed(self, photo: Photo, *, models: Sequence[str], **options: Any) -> Results: ...
    @overload
    def embed(self, photo: Photo, *, models: None = None, **options: Any) -> Embedded: ...
    def embed(self, photo: Photo | Photos, **options: Any) -> Any:
        """As `AsyncClient.embed`."""
        return self._upload(self._client.embed, photo, options)

    def _upload(
        self,
        call: Callable[..., Coroutine[Any, Any, T]],
        photo: Photo | Photos,
        options: dict[str, Any],
    ) -> T:
        """Photos are read and shrunk on the caller's thread, before the deadline begins."""
        self._check_may_wait()
        advice = None
        if options.pop("shrink", False):
            version = {"version": options.get("version")}
            advice = self._submit(self._client.advice, options.get("models"), version).result()
        files: bytes | list[bytes | BadRequest]
        if isinstance(photo, list | tuple):
            files = files_of(photo, advice)
        else:
            files = file_of(photo, advice)
        return self._submit(call, files, {"since": monotonic()} | options).result()

    def _check_may_wait(self) -> None:
        if current_thread() is self._thread:
            raise RuntimeError(
                "a callback would wait for itself, and hold up all calls; use `submit`"
            )

    def _submit(
        self, call: Callable[..., Coroutine[Any, Any, T]], query: object, options: dict[str, Any]
    ) -> Future[T]:
        self._owner.check()
        with self._lock:
            if self._is_closed:
                raise RuntimeError("the client is closed")
            outcome = self._run(call(query, **options))
        _OUTCOMES.add(outcome)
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
