"""The client for code without an event loop."""

import asyncio
from collections.abc import Coroutine
from concurrent.futures import Future
from threading import Thread
from time import monotonic
from typing import Any, TypeVar

import numpy as np

from .asynchronous import AsyncClient
from .outcomes import Answer

T = TypeVar("T")


class Client:
    """An `AsyncClient` on a thread of its own, with the same arguments.

    Any number of threads may share one. Make it after a fork, not before.
    """

    def __init__(self, frontends: str | list[str], model: str, **options: Any):
        self._client = AsyncClient(frontends, model, **options)
        self._loop = asyncio.new_event_loop()
        self._thread = Thread(target=self._loop.run_forever, name="tailcut", daemon=True)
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
        if self._loop.is_closed():
            raise RuntimeError("the client is closed")
        options.setdefault("since", monotonic())
        return self._run(self._client.infer(batch, **options))

    def close(self) -> None:
        """Waits for the calls under way, each of which ends by its deadline."""
        if not self._loop.is_closed():
            self._run(self._finish()).result()
            self._run(self._loop.shutdown_default_executor()).result()
            self._loop.call_soon_threadsafe(self._loop.stop)
            self._thread.join()
            self._loop.close()

    async def _finish(self) -> None:
        await self._client.__aexit__()
        while others := asyncio.all_tasks() - {asyncio.current_task()}:
            await asyncio.wait(others)

    def _run(self, coroutine: Coroutine[Any, Any, T]) -> Future[T]:
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop)
