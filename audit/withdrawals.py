"""Checks that a version stops answering once a rollout, a rollback or `undeploy` has ended it."""

from functools import cache

from .plan import Plan
from .record import Exchange, History

# Servers let a version go after 2 s, and a node may need as long to hear of it.
WITHDRAWAL_S = 4


class Withdrawals:
    def __init__(self, history: History, plan: Plan):
        self.grace_s = WITHDRAWAL_S + plan.grace_s
        self.troubles = sorted(history.troubles, key=lambda trouble: trouble.start)
        self.windows = when_maybe_live(history.sightings, lambda later: later.is_settled)
        self.frontends = [name for name in history.lives if name.startswith("frontend")]
        troubled = {name for trouble in self.troubles for name in trouble.nodes}
        self.servers = [name for name in troubled if name.startswith("server")]
        self._could_hear = cache(self._could_hear)

    def breaches(self, exchange: Exchange):
        windows = self.windows.get(exchange.version, ())
        gone = max((end for start, end in windows if start <= exchange.ended), default=None)
        if gone is None or exchange.sent <= gone + self.grace_s:
            return
        # It stops once either its frontend or every server can have heard.
        frontends = [exchange.door] if exchange.door in self.frontends else self.frontends
        heard = min(
            max((self._could_hear(node, gone) for node in nodes), default=gone)
            for nodes in (frontends, self.servers or ["server-0"])
        )
        if exchange.sent > heard + self.grace_s:
            since_s = exchange.sent - gone
            yield (
                "withdrawn",
                f"came from {exchange.version}, which had gone {since_s:.1f} s before",
            )

    def _could_hear(self, node: str, since: float) -> float:
        """When the node and the store were next both left in peace for long enough."""
        for trouble in self.troubles:
            is_hit = any(name == node or name.startswith("etcd") for name in trouble.nodes)
            if is_hit and trouble.start < since + WITHDRAWAL_S:
                since = max(since, trouble.end)
        return since


def when_maybe_live(sightings, is_proof) -> dict[str, list[list[float]]]:
    """From the order that asked for a version, until a status that `is_proof` showed it gone."""
    windows = {}
    for index, sighting in enumerate(sightings):
        gone = next(
            (later.end for later in sightings[index + 1 :] if is_proof(later)), float("inf")
        )
        for version in sighting.live:
            spans = windows.setdefault(version, [])
            if spans and sighting.start <= spans[-1][1]:
                spans[-1][1] = gone
            else:
                spans.append([sighting.start, gone])
    return windows
