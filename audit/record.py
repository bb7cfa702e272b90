"""What an audit writes down. All times are `time.monotonic()`, which processes share."""

import json
import pickle
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from .plan import TENANTS

Stretch = tuple[float, float]


@dataclass(slots=True)
class Exchange:
    """One request, and what came back."""

    id: str
    # The frontend or the proxy that it was sent to.
    door: str
    transport: str
    images: list[int]
    pinned: str
    timeout_us: int | None
    options: dict
    # For hostile input: the reason that it must be turned away with.
    deserves: str | None = None
    model: str = "fashion"
    tenant: str = TENANTS[0]
    # Whether it asks for the model's other outputs too.
    wants_others: bool = False
    sent: float = 0.0
    ended: float = 0.0
    # When the kernel passed on the request's last byte, and the response's.
    stamps: tuple[float, float] | None = None
    # The first of those, which is known even if the connection then ended.
    left: float | None = None
    # If it went through the tap: all the time for which its door kept it, handshakes included.
    tapped: list[Stretch] | None = None
    # In a pipeline: the same by the kernel's clock, until the read that brought its response.
    pipelined: list[Stretch] | None = None
    # An answer has these,
    echoed_id: str | None = None
    version: str | None = None
    marks: dict | None = None
    scores: np.ndarray | None = None
    others: np.ndarray | None = None
    # and anything else these. There is no status if the connection failed.
    status: str | None = None
    error: str | None = None


@dataclass(slots=True)
class Passage:
    """What the tap saw of one exchange."""

    id: str
    # For the door, while its connection was being opened.
    waits: list[Stretch]
    # From its first byte to its response's last, or to the connection's end.
    began: float
    ended: float = 0.0
    # The kernel's times, where they are this exchange's own.
    left: float | None = None
    came: float | None = None


@dataclass
class Span:
    """A time during which a door was `down`, `draining` or `frozen`."""

    door: str
    state: str
    start: float
    end: float = float("inf")
    # When a killed process had exited. Its sockets stay open until its last thread has.
    exited: float = float("inf")
    # When all of a frozen process's threads had stopped, and the last moment before it was woken.
    still: Stretch = (float("inf"), float("inf"))


@dataclass
class Trouble:
    """A time during which these nodes may not have heard from the store."""

    nodes: list[str]
    start: float
    end: float = float("inf")


@dataclass
class Sighting:
    """The versions that `tailcut status` showed to be live, or that an order asked for."""

    start: float
    end: float
    live: set[str]
    current: str | None = None
    # Whether a status showed that no rollout was under way.
    is_settled: bool = False


@dataclass
class Life:
    """One process of a frontend or a proxy."""

    start: float
    pid: int
    # How long before a deadline it means to respond.
    margin_s: float


@dataclass
class Absence:
    """A time during which no request may be answered from this bundle, and the promise why."""

    digest: str
    promise: str
    start: float
    end: float = float("inf")
    unless_pinned: bool = False


@dataclass
class Allowance:
    """A time during which a model's good input is rightly refused for these reasons too."""

    reasons: tuple[str, ...]
    start: float
    end: float
    model: str


@dataclass
class History:
    """What was done to the fleet, and what its commands said."""

    faults: list[tuple[float, str, list[str]]] = field(default_factory=list)
    spans: list[Span] = field(default_factory=list)
    troubles: list[Trouble] = field(default_factory=list)
    lives: dict[str, list[Life]] = field(default_factory=dict)
    absences: list[Absence] = field(default_factory=list)
    allowances: list[Allowance] = field(default_factory=list)
    sightings: list[Sighting] = field(default_factory=list)
    # The digest of each version that `tailcut deploy` confirmed.
    confirmed: dict[str, str] = field(default_factory=dict)
    counts: Counter = field(default_factory=Counter)
    # Breaches that were plain when they happened, as (promise, what was seen).
    breaches: list[tuple[str, str]] = field(default_factory=list)


def read_pickles(path: Path):
    with path.open("rb") as file:
        while file.peek(1):
            yield pickle.load(file)


def read_exchanges(path: Path):
    """One client's, with the tap's times."""
    tapped = path.parent.with_name("passages").glob(f"*/{path.name}")
    passages = {each.id: each for file in tapped for each in read_pickles(file)}
    for exchange in read_pickles(path):
        if passage := passages.get(exchange.id):
            waits = [(max(start, exchange.sent), end) for start, end in passage.waits]
            exchange.tapped = [*waits, (passage.began, passage.ended)]
            if passage.left and passage.came:
                exchange.stamps = passage.left, passage.came
        yield exchange


def read_audit_logs(folder: Path) -> list[dict]:
    """A line that SIGKILL cut short is left out: its response cannot have left."""
    logs = folder.glob("audit-logs/[!.]*")
    return [json.loads(line) for log in logs for line in log.read_text().split("\n")[:-1]]
