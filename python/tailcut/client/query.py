"""One call, from its first frontend to its one outcome."""

import asyncio
from time import monotonic

from .frontend import Frontend
from .messages import Request, decode
from .outcomes import Answer, Failure, Refused
from .pool import Pool

# Beyond this, retries would only add to an overload.
MOST_REFUSALS = 2
# How long a response that nobody wants is still waited for. Giving up costs its connection, and a
# client that is short of CPU would spend all that it has on making new ones.
LINGER_S = 1.0


class Query:
    def __init__(self, request: Request, give_up_at: float, pool: Pool):
        loop = asyncio.get_running_loop()
        self.request, self.give_up_at, self.pool = request, give_up_at, pool
        # A future takes one result, and whatever comes after it is dropped.
        self.outcome: asyncio.Future[Answer] = loop.create_future()
        self._tried: set[Frontend] = set()
        self._attempts: dict[Frontend, asyncio.Task] = {}
        self._refusals = 0
        self._halfway = (monotonic() + give_up_at) / 2
        self._failure = Refused("unavailable", "unavailable: no frontend's name has an address")
        self._timer = loop.call_later(give_up_at - monotonic(), self._expire)
        self.move_on()

    def encode(self, host: str) -> bytes:
        return self.request.encode(host, self.give_up_at - monotonic())

    def move_on(self):
        """Asks one more frontend. Any that was asked before may still answer first."""
        if monotonic() > self.give_up_at:
            self._end(too_late())
        if not self.outcome.done() and self._refusals < MOST_REFUSALS:
            frontend = self.pool.choose(self._tried, or_suspect=not self._attempts)
            if frontend:
                self._tried.add(frontend)
                self._attempts[frontend] = asyncio.create_task(self._attempt(frontend))
        if not self._attempts:
            self._timer.cancel()
            self._end(self._failure)

    async def _attempt(self, frontend: Frontend):
        try:
            result = decode(await frontend.ask(self), frontend.address)
        except OSError as error:
            if not self._refusals:
                self._failure = Refused("unavailable", f"unavailable: {frontend.address}: {error}")
        except Exception as error:  # The caller's to see, such as a parameter that is not JSON.
            self._end(error)
        else:
            self._hear(result, frontend)
        del self._attempts[frontend]
        self.move_on()

    def _hear(self, result: Answer | Failure, frontend: Frontend):
        if isinstance(result, Refused):
            self._failure = result
            self._refusals += MOST_REFUSALS if result.reason == "deadline" else 1
            if result.reason == "unavailable":
                frontend.suspect()
        elif isinstance(result, Answer) and monotonic() > self.give_up_at:
            self._end(too_late())
        else:
            self._end(result)

    def _expire(self):
        self._end(too_late())
        for frontend in self._attempts:
            if frontend.last_heard < self._halfway:
                frontend.suspect()
        self._timer = asyncio.get_running_loop().call_later(LINGER_S, self._abandon)

    def _abandon(self):
        for attempt in self._attempts.values():
            attempt.cancel()

    def _end(self, outcome: Answer | Exception):
        if self.outcome.done():
            return
        if isinstance(outcome, Answer):
            self.outcome.set_result(outcome)
        else:
            self.outcome.set_exception(outcome)


def too_late() -> Refused:
    return Refused("deadline", "deadline: no frontend answered in time")
