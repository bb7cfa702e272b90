"""What an audit writes down. All times are `time.monotonic()`, which processes share."""

import json
import pickle
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np


@dataclass(slots=True)
class Exchange:
    """One request, and what came back."""

    id: str
    frontend: str
    transport: str
    images: list[int]
    pinned: str
    timeout_us: int | None
    options: dict
    # For hostile input: the reason that it must be turned away with.
    deserves: str | None = None
    sent: float = 0.0
    ended: float = 0.0
    # An answer has these,
    echoed_id: str | None = None
    version: str | None = None
    marks: dict | None = None
    scores: np.ndarray | None = None
    # and anything else these. There is no status if the connection failed.
    status: str | None = None
    error: str | None = None


@dataclass
class Span:
    """A time during which a frontend was `down`, `draining` or `frozen`."""

    frontend: str
    state: str
    start: float
    end: float = float("inf")


@dataclass
class Sighting:
    """The versions that `tailcut status` showed to be live, or that an order asked for."""

    start: float
    end: float
    live: set[str]
    current: str | None = None


@dataclass
class History:
    """What was done to the fleet, and what its commands said."""

    faults: list[tuple[float, str, list[str]]] = field(default_factory=list)
    spans: list[Span] = field(default_factory=list)
    # When each of a frontend's processes began.
    starts: dict[str, list[float]] = field(default_factory=dict)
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


def read_audit_logs(folder: Path) -> list[dict]:
    """A line that SIGKILL cut short is left out: its response cannot have left."""
    logs = folder.glob("audit-logs/*")
    return [json.loads(line) for log in logs for line in log.read_text().split("\n")[:-1]]
