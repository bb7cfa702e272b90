"""The client for asyncio."""

import asyncio
import ssl
from collections.abc import Sequence
from time import monotonic
from typing import Any

import numpy as np

from .messages import Request, decode
from .outcomes import Answer, Refused
from .owner import Owner
from .proxy import Proxy

# The event loop's timers round up to a millisecond, so we give up that much early.
TIMER_SLACK_S = 0.001


class AsyncClient:
    """Use it as `async with AsyncClient(...) as client`. Times are in seconds.

    `frontends` are `[https://]HOST:PORT`, and every address of a name counts as a frontend.
    `input` is the name of the model's input tensor. `patience` is the share of `deadline` for which
    a frontend may leave a ping unanswered before its queries move; None sends no pings.
    `tls` is for a private authority, and `token` for frontends with `--tokens`.
    """

    def __init__(
        self,
        frontends: str | list[str],
        model: str,
        *,
        input: str = "image",
        deadline: float = 0.06,
        patience: float | None = 1 / 15,
        token: str | None = None,
        tls: ssl.SSLContext | None = None,
    ):
        if patience is not None and not 0 < patience < 1:
            raise ValueError(f"patience is {patience}; pass a share of the deadline, or None")
        self.model, self.input, self.deadline = model, input, check_deadline(deadline)
        self._token = token.strip() if token else None
        names = [frontends] if isinstance(frontends, str) else list(frontends)
        self._proxy = Proxy(names, tls, patience)
        self._calls = 0
        self._no_calls = asyncio.Event()
        self._is_open = False
        self._owner = Owner()

    async def __aenter__(self) -> "AsyncClient":
        if not self._proxy.is_started:
            self._owner = Owner()
        self._owner.check()
        await self._proxy.open()
        self._is_open = True
        return self

    async def __aexit__(self, *_: object) -> None:
        """Waits for the calls under way, each of which ends by its deadline."""
        if not self._owner.is_this_process:
            return
        self._is_open = False
        while self._calls:
            await self._no_calls.wait()
        await self._proxy.close()

    async def infer(
        self,
        batch: np.ndarray,
        *,
        deadline: float | None = None,
        since: float | None = None,
        version: str | None = None,
        id: str | None = None,
        outputs: Sequence[str] = (),
        **parameters: Any,
    ) -> Answer:
        """Returns the answer for `batch` [rows, ...], or raises `Refused` or `BadRequest`.

        The deadline counts from `since`, a `time.monotonic()`, or else from now. `parameters` are
        the frontend's: `exact_only`, `min_confidence` and `allow_partial`. Naming any of the
        model's `outputs` but its class scores implies `exact_only`.
        """
        if not self._is_open:
            raise RuntimeError("the client is closed; call it inside `async with`")
        self._owner.check()
        deadline = self.deadline if deadline is None else check_deadline(deadline)
        give_up_at = (since or monotonic()) + deadline - TIMER_SLACK_S
        request = Request.infer(
            self.model,
            version,
            self.input,
            batch,
            id=id,
            outputs=outputs,
            parameters=parameters,
            token=self._token,
        )
        self._calls += 1
        self._no_calls.clear()
        try:
            return await self._ask(request, give_up_at)
        except TimeoutError:
            raise Refused("deadline", "deadline: no frontend answered in time") from None
        except OSError as error:
            raise Refused("unavailable", f"unavailable: the client's proxy: {error}") from error
        finally:
            self._calls -= 1
            if not self._calls:
                self._no_calls.set()

    async def _ask(self, request: Request, give_up_at: float) -> Answer:
        async with asyncio.timeout(time_left(give_up_at)):
            connection = await self._proxy.connection()
            response = await connection.exchange(request.encode(give_up_at - monotonic()))
        answer = decode(response)
        time_left(give_up_at)
        return answer


def time_left(until: float) -> float:
    if (seconds := until - monotonic()) <= 0:
        raise TimeoutError
    return seconds


def check_deadline(deadline: float) -> float:
    if not TIMER_SLACK_S < deadline <= 60:
        raise ValueError(f"deadline is {deadline}; pass seconds, from 0.002 to 60")
    return deadline
