"""Checks a whole record, and says what it shows."""

import os
import pickle
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from . import groups, photos, responses, tap, timing
from .packed import PACKINGS
from .processes import CONTEXT, die_with_parent
from .record import read_audit_logs, read_exchanges
from .reference import versions
from .responses import Findings

EXAMPLES = 5
KINDS = [
    "collected by receipt",
    "requests answered through a proxy",
    *(f"requests answered: {packing}" for packing in PACKINGS),
    *(f"queries exact: {model}" for model in ("quantised", "tagger", "bare")),
    *(f"reconstructions computed again: {model}" for model in ("quantised", "tagger")),
    *(f"reconstructions computed again: groups of {members}" for members in (1, 2, 3, 4)),
]


def _check_client(path, history, plan) -> Findings:
    return responses.check(read_exchanges(path), history, path.parent.parent, plan)


def judge(folder: Path) -> Findings:
    plan, history = pickle.loads((folder / "history").read_bytes())
    found = Findings(history.counts.copy(), list(history.breaches))
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    paths = list(folder.glob("exchanges/*"))
    with ProcessPoolExecutor(len(paths), CONTEXT, die_with_parent) as pool:
        for part in [pool.submit(_check_client, path, history, plan) for path in paths]:
            found.add(part.result())
        found.breaches += groups.check(found, read_audit_logs(folder), versions(folder), pool.map)
    found.breaches += timing.second_writes(found.caught)

    counts = found.counts
    counts["faults"] = len(history.faults)
    busiest = max(float(file.read_text()) for file in folder.glob(f"passages/*/{tap.BUSIEST}"))
    counts["percent of a core for the busiest tap, in its busiest second"] = round(100 * busiest)
    counts["deployments confirmed"] = len(history.confirmed)
    counts.update(Counter(f"faults on {kind.split(': ')[1]}" for _, kind, _ in history.faults))
    # A fleet that refused everything would break no other promise.
    for name, least in {
        "queries": plan.queries,
        "faults": plan.faults,
        "queries exact": plan.queries // (2 if plan.thorough else 20),
        "reconstructions computed again": plan.reconstructions,
        "multiple losses": plan.multiple_losses,
        **{f"photos exact: {form}": plan.of_each_kind for form in photos.FORMS},
        **dict.fromkeys(KINDS, plan.of_each_kind),
        "requests timed closely": counts["requests"] // 2 if plan.late_ms else 0,
        "requests timed at the tap": counts["requests"] // 16,
        f"photos reconstructed: {photos.LOSSLESS}": plan.of_each_kind,
    }.items():
        if counts[name] < least:
            found.breaches.append(("tested enough", f"{name}: {counts[name]}, of {least} needed"))
    return found


def describe(found: Findings) -> str:
    lines = [f"{count:>12,}  {name}" for name, count in sorted(found.counts.items())]
    by_promise = defaultdict(list)
    for promise, what in found.breaches:
        by_promise[promise].append(what)
    for promise, cases in by_promise.items():
        lines.append(f"\nBROKEN: '{promise}', {len(cases):,} times")
        lines += [f"  {what}" for what in cases[:EXAMPLES]]
    return "\n".join(lines if by_promise else [*lines, "\nNo promise was broken."])
