"""How large an audit is, and the limits that it holds the fleet to."""

import math
from dataclasses import dataclass, replace

# Kestrel's 32 ms model and 60 ms deadline, five times slower, so that a busy machine keeps up.
MEDIAN_MS = 160
DEADLINE_MS = 300
DRAIN_MS = 3000
# The part of the injected delay that a small parity query does not save. This low, it is sent late.
FIXED_SHARE = 0.25
TENANTS = ("north", "south")
# A frontend takes the next at each restart, and they begin at different ones. 2.5 is the default.
MARGINS_MS = (12.5, 2.5)
# How long anything may take that has no deadline of its own, such as a node's start.
PATIENCE_S = 90


@dataclass(frozen=True)
class Plan:
    servers: int
    racks: int
    # How many of the servers pass their inferences to a backend.
    backends: int
    # One frontend for each. With several policies, it takes the next at each restart.
    policies: tuple[tuple[str, ...], ...]
    # The frontends that clients reach over TLS.
    with_tls: tuple[int, ...]
    proxies: int
    clients: int
    queries_per_s: int
    # These come on top: photos, and tensors for the models that are not the demo's.
    photos_per_s: int
    other_queries_per_s: int
    fault_gap_s: float
    # The audit goes on until it has had this many.
    queries: int
    faults: int
    # With fewer than these, it has not tested enough to pass.
    reconstructions: int
    multiple_losses: int
    of_each_kind: int
    # How late a response may be by the kernel's clock, beyond the pauses that were recorded.
    late_ms: float | None
    # How late it may be without that limit, or without the kernel's timestamps.
    grace_s: float
    # Adds what takes long: outages that outlast a lease, an upgrade, and the loss of etcd's data.
    thorough: bool

    @property
    def lanes(self) -> int:
        """As at Kestrel: the traffic fills 64% of the servers that are not spares."""
        return math.ceil(self.queries_per_s * MEDIAN_MS / 1000 / 0.64 / (self.servers / 1.25))


RIVALS = ("hedge", "resend", "plain", "replicate")

FULL = Plan(
    servers=24,
    racks=6,
    backends=6,
    policies=(("auto",), ("auto",), ("auto",), ("coded",), ("parm",), RIVALS),
    with_tls=(0, 1),
    proxies=2,
    clients=8,
    queries_per_s=22_000,
    photos_per_s=200,
    other_queries_per_s=500,
    fault_gap_s=0.8,
    queries=10_000_000,
    faults=500,
    reconstructions=10_000,
    multiple_losses=1_000,
    of_each_kind=300,
    late_ms=5,
    grace_s=1,
    thorough=True,
)

# Every scene and limit of the full one, under a third of its load.
MEDIUM = replace(
    FULL,
    servers=18,
    clients=4,
    queries_per_s=7_000,
    photos_per_s=70,
    other_queries_per_s=200,
    queries=1_000_000,
    faults=150,
    reconstructions=1_000,
    multiple_losses=100,
    of_each_kind=30,
)

SHORT = Plan(
    servers=6,
    racks=6,
    backends=4,
    policies=(("auto",), ("parm",)),
    with_tls=(0,),
    proxies=1,
    clients=1,
    queries_per_s=600,
    photos_per_s=20,
    other_queries_per_s=60,
    fault_gap_s=0.7,
    queries=10_000,
    faults=20,
    reconstructions=20,
    multiple_losses=0,
    of_each_kind=0,
    late_ms=None,
    grace_s=20,
    thorough=False,
)
