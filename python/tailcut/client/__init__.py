"""A client that keeps the deadline itself, and moves on from a frontend that freezes or dies.

It runs a `tailcut proxy` of its own, which makes those decisions.

Each call has exactly one outcome: it returns an `Answer`, or raises `Refused` or `BadRequest`.
See docs/client.md.
"""

from .asynchronous import AsyncClient
from .blocking import Client
from .outcomes import Album, Answer, BadRequest, Classified, Embedded, Refused, Results

__all__ = [
    "Album",
    "Answer",
    "AsyncClient",
    "BadRequest",
    "Classified",
    "Client",
    "Embedded",
    "Refused",
    "Results",
]
