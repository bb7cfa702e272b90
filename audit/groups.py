"""Checks promises 3 and 4: computes every reconstruction again, from its line in the audit log."""

from collections import Counter, defaultdict

import numpy as np

from . import reference
from .responses import TOLERANCE, UNSEEN, Findings

GROUPS_AT_ONCE = 64


def check(found: Findings, log: list[dict], versions: dict, each=map) -> list[tuple[str, str]]:
    """`each` may be a pool's `map`."""
    breaches, lines, seats = [], {}, {}
    for line in log:
        problems = list(_check_line(line, found.requests, versions, seats))
        breaches += [(promise, f"group {line['group']}: {what}") for promise, what in problems]
        if line["group"] in lines:
            breaches.append(("never a guess", f"group {line['group']} was decoded twice"))
        lines[line["group"]] = None if problems else line

    alike = defaultdict(list)
    for request, row, digest, group, confidence, scores in found.reconstructions:
        if group not in lines:
            breaches.append(("logged", f"{request} names group {group}, which no audit log has"))
        elif line := lines[group]:
            members = [(member["id"], member["row"]) for member in line["members"]]
            if members[line["slot"]] != (request, row):
                breaches.append(("own group", f"group {group} did not rebuild {request} row {row}"))
                continue
            if digest != line["digest"]:
                breaches.append(("one version", f"{request} is not of group {group}'s version"))
                continue
            images = [found.requests[member].images[at] for member, at in members]
            key = line["digest"], line["size"], line["slot"]
            alike[key].append((group, images, confidence, scores))

    shares = [
        (
            versions[digest].bundle.parent.parent,
            digest,
            size,
            slot,
            claims[at : at + GROUPS_AT_ONCE],
        )
        for (digest, size, slot), claims in alike.items()
        for at in range(0, len(claims), GROUPS_AT_ONCE)
    ]
    for more, counts in each(_check_share, shares):
        breaches += more
        found.counts.update(counts)
    return breaches


def _check_share(share) -> tuple[list, Counter]:
    folder, digest, *rest = share
    counts = Counter()
    return list(_compute_again(reference.versions(folder)[digest], *rest, counts)), counts


def _check_line(line, requests, versions, seats):
    version, members = versions.get(line["digest"]), line["members"]
    if not version or version.name != line["version"] or not version.code:
        yield "one version", f"digest {line['digest']} is not version {line['version']}'s"
        return
    sizes = dict(enumerate(size["members"] for size in version.sizes))
    if not line["slot"] < len(members) == sizes.get(line["size"]):
        yield "own group", f"has slot {line['slot']} of {len(members)}, at size {line['size']}"
    lost = {slot for slot, member in enumerate(members) if not member["arrived"]} | {line["slot"]}
    if len(lost) > version.code["losses_covered"]:
        yield "never a guess", f"was decoded with {len(lost)} members lost"

    frontend, tenants = "-".join(line["group"].split("-")[:2]), set()
    for member in members:
        query, asked = (member["id"], member["row"]), requests.get(member["id"])
        # A query that a proxy moved can be in a group on each frontend that it reached.
        moved = asked and asked.door.startswith("proxy")
        if not asked or member["row"] >= len(asked.images) or not (moved or asked.door == frontend):
            yield "own group", f"{query} is no good query that was sent to this frontend"
            continue
        if (earlier := seats.setdefault((frontend, query), line["group"])) != line["group"]:
            yield "own group", f"{query} also has a seat in {earlier}"
        answered_otherwise = not moved and asked.digest not in (None, line["digest"])
        if asked.model != version.model or asked.pinned not in ("", version.name):
            yield "one version", f"is of version {line['version']}, and {query} asked for another"
        elif answered_otherwise:
            yield "one version", f"is of version {line['version']}, and {query} got another"
        if asked.exact_only:
            yield "declines", f"{query} was exact_only, and joined it"
        tenants.add(asked.tenant)
    if len(tenants) > 1:
        yield "tenants apart", f"has members of {sorted(tenants)}"


def _compute_again(version, size, slot, claims, counts):
    names, images, confidences, probabilities = map(np.array, zip(*claims, strict=True))
    size = version.sizes[size]
    right = version.rebuild(images, slot, size)
    # A photo's answer has only its top classes.
    errors = np.where(probabilities == UNSEEN, 0, np.abs(probabilities - right)).max(1)
    for name, error in zip(names, errors, strict=True):
        if not error <= TOLERANCE:
            yield "own group", f"group {name} of {version.model}: a score is off by {error:.5f}"
    # The curve from gap to confidence rises up to about twice as fast as the gap.
    errors = np.abs(confidences - version.confidence(right, size))
    for name in names[~(errors <= 10 * TOLERANCE)]:
        yield "confidence", f"group {name} of {version.model}: its confidence is not the manifest's"
    agreeing = version.agree(probabilities, version.scores(images[:, slot]))
    counts["reconstructions computed again"] += len(names)
    counts[f"reconstructions computed again: {version.model}"] += len(names)
    counts[f"reconstructions computed again: groups of {size['members']}"] += len(names)
    counts["reconstructions with the model's label"] += int(agreeing.sum())
