"""Checks promises 3 and 4: computes every reconstruction again, from its line in the audit log."""

from collections import defaultdict

import numpy as np

from .responses import TOLERANCE, Findings

GROUPS_AT_ONCE = 256


def check(found: Findings, log: list[dict], versions: dict) -> list[tuple[str, str]]:
    breaches, lines, seats = [], {}, {}
    for line in log:
        problems = list(_check_line(line, found.requests, versions, seats))
        breaches += [(promise, f"group {line['group']}: {what}") for promise, what in problems]
        if line["group"] in lines:
            breaches.append(("never a guess", f"group {line['group']} was decoded twice"))
        lines[line["group"]] = None if problems else line

    alike = defaultdict(list)
    for request, row, group, confidence, scores in found.reconstructions:
        if group not in lines:
            breaches.append(("logged", f"{request} names group {group}, which no audit log has"))
        elif line := lines[group]:
            members = [(member["id"], member["row"]) for member in line["members"]]
            if members[line["slot"]] != (request, row):
                breaches.append(("own group", f"group {group} did not rebuild {request} row {row}"))
                continue
            images = [found.requests[member][1][at] for member, at in members]
            key = line["version"], len(members), line["slot"]
            alike[key].append((group, images, confidence, scores))

    for (version, _, slot), claims in alike.items():
        for start in range(0, len(claims), GROUPS_AT_ONCE):
            some = claims[start : start + GROUPS_AT_ONCE]
            breaches += _compute_again(versions[version], slot, some, found.counts)
    return breaches


def _check_line(line, requests, versions, seats):
    version, members = versions.get(line["version"]), line["members"]
    if not version or version.digest != line["digest"]:
        yield "one version", f"digest {line['digest']} is not version {line['version']}'s"
        return
    if not line["slot"] < len(members) <= version.code["k"]:
        yield "own group", f"has slot {line['slot']} of {len(members)}"
    lost = {slot for slot, member in enumerate(members) if not member["arrived"]} | {line["slot"]}
    if len(lost) > version.code["losses_covered"]:
        yield "never a guess", f"was decoded with {len(lost)} members lost"

    for member in members:
        query = member["id"], member["row"]
        if query in seats:
            yield "own group", f"{query} also has a seat in {seats[query]}"
        seats[query] = line["group"]
        frontend, images, its_version, exact_only = requests.get(member["id"], ("", (), "", False))
        if member["row"] >= len(images) or not line["group"].startswith(f"{frontend}-"):
            yield "own group", f"{query} is no good query that was sent to this frontend"
        if its_version not in ("", line["version"]):
            yield "one version", f"is of version {line['version']}, and {query} of {its_version}"
        if exact_only:
            yield "declines", f"{query} was exact_only, and joined it"


def _compute_again(version, slot, claims, counts):
    names, images, confidences, scores = map(np.array, zip(*claims, strict=True))
    right = version.rebuild(images, slot)
    errors = np.abs(np.exp(scores) - right).max(1)
    for name, error in zip(names, errors, strict=True):
        if not error <= TOLERANCE:
            yield "own group", f"group {name}: a probability is off by {error:.5f}"
    # The curve from gap to confidence rises up to about twice as fast as the gap.
    errors = np.abs(confidences - version.confidence(right, images.shape[1]))
    for name in names[~(errors <= 10 * TOLERANCE)]:
        yield "confidence", f"group {name}: its confidence is not the manifest's"
    own_labels = version.scores[images[:, slot]].argmax(1)
    counts["reconstructions computed again"] += len(names)
    counts["reconstructions with the model's label"] += int((scores.argmax(1) == own_labels).sum())
