"""The client for code without an event loop."""

import asyncio
from concurrent.futures import Future
from threading import Thread
from time import monotonic

import numpy as np

from .asynchronous import AsyncClient
from .outcomes import Answer


class Client:
    """An `AsyncClient` on a thread of its own, with the same arguments.

    Any number of threads may share one. Make it after a fork, not before.
    """

    def __init__(self, frontends: str | list[str], model: str, **options):
        self._client = AsyncClient(frontends, model, **options)
        self._loop = asyncio.new_event_loop()
        self._thread = Thread(target=self._loop.run_forever, name="tailcut", daemon=True)
        self._thread.start()
        self._run(self._client.__aenter__()).result()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_):
        self.close()

    def infer(self, batch: np.ndarray, **options) -> Answer:
        """As `AsyncClient.infer`."""
        return self.submit(batch, **options).result()

    def submit(self, batch: np.ndarray, **options) -> Future[Answer]:
        """`infer` without the wait. Leave `batch` unchanged until the outcome has come."""
        if self._loop.is_closed():
            raise RuntimeError("the client is closed")
        options.setdefault("since", monotonic())
        return self._run(self._client.infer(batch, **options))

    def close(self):
        """Waits for the calls under way, each of which ends by its deadline."""
        if not self._loop.is_closed():
            self._run(self._finish()).result()
            self._loop.call_soon_threadsafe(self._loop.stop)
            self._thread.join()
            self._loop.close()

    async def _finish(self):
        await self._client.__aexit__()
        while others := asyncio.all_tasks() - {asyncio.current_task()}:
            await asyncio.wait(others)

    def _run(self, coroutine) -> Future:
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop)
