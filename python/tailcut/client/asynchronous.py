"""The client for asyncio."""

import asyncio
import math
import ssl
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from time import monotonic
from typing import Any, overload

import numpy as np

from .connection import Response
from .messages import (
    A,
    Inquiry,
    Request,
    check_parameters,
    deadline_in,
    decode,
    model_path,
    tensors,
)
from .outcomes import Album, Answer, BadRequest, Classified, Embedded, Failure, Refused, Results
from .owner import Owner
from .photos import Photo, Photos, Upload, album, file_of, files_of, outcome
from .proxy import Proxy
from .shrinking import Advice, advice_in

# The event loop's timers round up to a millisecond, so we give up that much early.
TIMER_SLACK_S = 0.001
LONGEST_DEADLINE_S = 60
# A model's advice may change with its version, so it is asked for again after this long.
ADVICE_LASTS_S = 10
ADVICE_DEADLINE_S = 2
# The model's deadline is asked for again after this long. Until it is known, calls state none.
DEADLINE_LASTS_S = 2
USUAL_DEADLINE_S = 0.06


class AsyncClient:
    """Use it as `async with AsyncClient(...) as client`. Times are in seconds.

    `frontends` are `[https://]HOST:PORT`, and every address of a name counts as a frontend.
    `input` is the name of the model's input tensor. `patience` is the share of `deadline` for which
    a frontend may leave a ping unanswered before its queries move; None sends no pings.
    `deadline` is by default the model's, as `tailcut configure` sets it, or else the frontends'.
    `tls` is for a private authority, and `token` for frontends with `--tokens`.
    """

    def __init__(
        self,
        frontends: str | list[str],
        model: str,
        *,
        input: str = "image",
        deadline: float | None = None,
        patience: float | None = 1 / 15,
        token: str | None = None,
        tls: ssl.SSLContext | None = None,
    ):
        if patience is not None and not 0 < patience < 1:
            raise ValueError(f"patience is {patience}; pass a share of the deadline, or None")
        self._has_deadline = self._knows_deadline = deadline is not None
        deadline = USUAL_DEADLINE_S if deadline is None else deadline
        self.model, self.input, self.deadline = model, input, check_deadline(deadline)
        self._token = token.strip() if token else None
        names = [frontends] if isinstance(frontends, str) else list(frontends)
        self._proxy = Proxy(names, tls, patience)
        self._advice: dict[str, tuple[float, Advice | None]] = {}
        self._asking: asyncio.Task[None] | None = None
        self._ask_again_at = 0.0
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
        if not self._has_deadline:
            await self._ask_for_deadline()
        return self

    async def __aexit__(self, *_: object) -> None:
        """Waits for the calls under way, each of which ends by its deadline."""
        if not self._owner.is_this_process:
            return
        self._is_open = False
        if self._asking:
            self._asking.cancel()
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
        the frontend's: `exact_only`, `min_confidence`, `allow_partial` and `priority`. With
        `priority="background"` the deadline is a minute unless it is given. Naming any of the
        model's `outputs` but its class scores implies `exact_only`.
        """
        give_up_at = self._begin(deadline, since, parameters)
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
        request.has_deadline = self._states_deadline(deadline, parameters)
        return await self._call(request, tensors, give_up_at)

    @overload
    async def classify(self, photo: Photos, **options: Any) -> Album: ...
    @overload
    async def classify(self, photo: Photo, *, models: Sequence[str], **options: Any) -> Results: ...
    @overload
    async def classify(
        self, photo: Photo, *, models: None = None, **options: Any
    ) -> Classified: ...
    async def classify(self, photo: Photo | Photos, **options: Any) -> Any:
        """Returns the labels for a path, a file's bytes or a PIL image.

        It takes `top` and the options of `infer`, but for `outputs`. Unless `since` is given, the
        deadline counts from when the file has been read or the image encoded.

        With `models`, each as `NAME` or `NAME/VERSION`, one upload serves them all. Each has its
        own deadline in the fleet, unless the call or the client was given one. It raises only if
        none answers.

        A list of photos is one request too, and gives a list. It raises only if none is answered.

        With `shrink=True`, a large photo is first made as small as the model's metadata advises.
        That needs Pillow, and changes a few labels.
        """
        return await self._upload("classify", photo, **options)

    @overload
    async def embed(self, photo: Photos, **options: Any) -> Album: ...
    @overload
    async def embed(self, photo: Photo, *, models: Sequence[str], **options: Any) -> Results: ...
    @overload
    async def embed(self, photo: Photo, *, models: None = None, **options: Any) -> Embedded: ...
    async def embed(self, photo: Photo | Photos, **options: Any) -> Any:
        """As `classify`, for a photo's embedding. `output` names one of several."""
        return await self._upload("embed", photo, **options)

    async def advice(
        self, models: Sequence[str] | None = None, version: str | None = None
    ) -> Advice | None:
        """How far a photo may be shrunk for all of these models, or None if it should not be."""
        listed = models.split(",") if isinstance(models, str) else models or []
        named = [name.strip().partition("/")[::2] for name in listed] or [
            (self.model, version or "")
        ]
        each = [await self._advice_at(model_path(model, it or None)) for model, it in named]
        return max(it for it in each if it) if all(each) else None

    async def _advice_at(self, path: str) -> Advice | None:
        until, advice = self._advice.get(path, (0, None))
        if until < monotonic():
            give_up_at = self._begin(ADVICE_DEADLINE_S, None, {})
            advice = await self._call(Inquiry(path, self._token), advice_in, give_up_at)
            self._advice[path] = monotonic() + ADVICE_LASTS_S, advice
        return advice

    async def _ask_for_deadline(self) -> None:
        """A frontend of an earlier release does not say it, and a model may not be deployed yet."""
        self._ask_again_at = give_up_at = monotonic() + DEADLINE_LASTS_S
        with suppress(Failure):
            inquiry = Inquiry(model_path(self.model, None), self._token)
            if said := await self._call(inquiry, deadline_in, give_up_at):
                self.deadline, self._knows_deadline = said, True

    def _states_deadline(self, deadline: float | None, parameters: dict[str, Any]) -> bool:
        """If not, the proxy and the frontend apply the model's."""
        is_background = parameters.get("priority") == "background"
        return deadline is not None or is_background or self._knows_deadline

    async def _upload(
        self,
        route: str,
        photo: Photo | Photos,
        *,
        shrink: bool = False,
        deadline: float | None = None,
        since: float | None = None,
        version: str | None = None,
        models: Sequence[str] | None = None,
        **parameters: Any,
    ) -> object:
        check_parameters(parameters)
        if models is not None and version is not None:
            raise BadRequest("bad_input", "with `models`, write a version as NAME/VERSION")
        # A fork's child has none of the threads that would read the photo.
        self._owner.check()
        advice = await self.advice(models, version) if shrink else None
        is_album = isinstance(photo, list | tuple)
        files: list[Any] = [*photo] if isinstance(photo, list | tuple) else [photo]
        if not files:
            return []
        if advice or not all(isinstance(file, bytes) for file in files):
            files = await asyncio.to_thread(
                lambda: files_of(files, advice) if is_album else [file_of(files[0], advice)]
            )
        read: Callable[[Response, str], object] = partial(album, files) if is_album else outcome
        unread = [it for it in files if isinstance(it, BadRequest)]
        if len(unread) == len(files):
            raise unread[0]
        files = [it for it in files if not isinstance(it, BadRequest)]
        if models is None:
            path = f"{model_path(self.model, version)}/{route}"
            has_deadline = self._states_deadline(deadline, parameters)
            upload = Upload(path, self._token, parameters, files, has_deadline)
            return await self._call(upload, read, self._begin(deadline, since, parameters))
        parameters["models"] = models if isinstance(models, str) else ",".join(models)
        has_deadline = deadline is not None or self._has_deadline
        upload = Upload(f"/{route}", self._token, parameters, files, has_deadline)
        deadline = deadline if has_deadline else LONGEST_DEADLINE_S
        return await self._call(upload, read, self._begin(deadline, since, parameters))

    def _begin(
        self, deadline: float | None, since: float | None, parameters: dict[str, Any]
    ) -> float:
        """Checks that a call may begin, and returns when to give it up."""
        if not self._is_open:
            raise RuntimeError("the client is closed; call it inside `async with`")
        self._owner.check()
        if not self._has_deadline and self._ask_again_at < monotonic():
            # No call waits for this.
            self._ask_again_at = math.inf
            self._asking = asyncio.create_task(self._ask_for_deadline())
        is_live = parameters.get("priority") != "background"
        usual = self.deadline if is_live and self._knows_deadline else LONGEST_DEADLINE_S
        deadline = usual if deadline is None else check_deadline(deadline)
        return (since or monotonic()) + deadline - TIMER_SLACK_S

    async def _call(
        self,
        request: Request | Upload | Inquiry,
        read: Callable[[Response, str], A],
        give_up_at: float,
    ) -> A:
        self._calls += 1
        self._no_calls.clear()
        try:
            answer = decode(await self._ask(request, give_up_at), read)
            time_left(give_up_at)
            return answer
        except TimeoutError:
            raise Refused("deadline", "deadline: no frontend answered in time") from None
        except OSError as error:
            raise Refused("unavailable", f"unavailable: the client's proxy: {error}") from error
        finally:
            self._calls -= 1
            if not self._calls:
                self._no_calls.set()

    async def _ask(self, request: Request | Upload | Inquiry, give_up_at: float) -> Response:
        async with asyncio.timeout(time_left(give_up_at)):
            return await self._proxy.connections.exchange(
                lambda: request.encode(give_up_at),
                request.parameters.get("priority") == "background",
            )


def time_left(until: float) -> float:
    if (seconds := until - monotonic()) <= 0:
        raise TimeoutError
    return seconds


def check_deadline(deadline: float) -> float:
    if not TIMER_SLACK_S < deadline <= LONGEST_DEADLINE_S:
        raise ValueError(f"deadline is {deadline}; pass seconds, from 0.002 to 60")
    return deadline
