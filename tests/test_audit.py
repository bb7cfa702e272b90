"""The short form of `make audit`, and proof that each of its checks can fail."""

import pickle
import subprocess
import sys
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np

from audit import groups, responses
from audit.record import Exchange, History, Sighting, read_audit_logs, read_pickles
from audit.reference import versions


def test_the_promises_hold_and_a_breach_would_show(tmp_path):
    # One test, since parallel test processes would each play the audit again for a fixture.
    folder = tmp_path / "audit"
    command = [sys.executable, "-m", "audit", "--short", "--out", folder]
    audit = subprocess.run(
        command, cwd=Path(__file__).parent.parent, capture_output=True, text=True
    )
    assert audit.returncode == 0, audit.stdout + audit.stderr

    for promise, plant in BREACHES:
        record = Record.read(folder)
        plant(record)
        assert promise in record.broken_promises(), f"{plant.__name__} went unnoticed"


@dataclass
class Record:
    folder: Path
    history: History
    exchanges: list[Exchange]
    log: list[dict]

    @classmethod
    def read(cls, folder):
        _, history = pickle.loads((folder / "history").read_bytes())
        exchanges = [each for path in folder.glob("exchanges/*") for each in read_pickles(path)]
        return cls(folder, history, exchanges, read_audit_logs(folder))

    def broken_promises(self) -> set[str]:
        found = responses.check(self.exchanges, self.history, versions(self.folder), grace_s=20)
        breaches = found.breaches + groups.check(found, self.log, versions(self.folder))
        return {promise for promise, _ in breaches}

    def answer(self, kind) -> Exchange:
        return next(each for each in self.exchanges if (each.marks or {}).get("kind") == kind)

    def rebuilt(self) -> tuple[Exchange, dict, int]:
        """An answer that was rebuilt from others' outputs, its group's line, and its row."""
        lines = {line["group"]: line for line in self.log if len(line["members"]) > 1}
        answer = next(each for each in self.exchanges if (each.marks or {}).get("group") in lines)
        line = lines[answer.marks["group"]]
        return answer, line, line["members"][line["slot"]]["row"]

    def neighbour(self) -> tuple[Exchange, dict]:
        """Another member of that group: its request, and its entry in the line."""
        _, line, _ = self.rebuilt()
        member = line["members"][line["slot"] - 1]
        return next(each for each in self.exchanges if each.id == member["id"]), member


BREACHES = []


def breaks(promise):
    return lambda plant: BREACHES.append((promise, plant))


@breaks("one response")
def a_dropped_query(record):
    record.history.spans.clear()
    record.exchanges = [replace(record.answer("exact"), marks=None, error="TimeoutError()")]


@breaks("one response")
def the_response_to_another_request(record):
    record.answer("exact").echoed_id = "another"


@breaks("in time")
def a_late_response(record):
    record.history.spans.clear()
    record.answer("exact").ended += 30


@breaks("marked")
def no_kind(record):
    del record.answer("exact").marks["kind"]


@breaks("exact")
def a_score_slightly_off(record):
    answer = record.answer("exact")
    answer.scores = answer.scores + 3e-4


@breaks("exact")
def a_reconstruction_marked_exact(record):
    answer, _, _ = record.rebuilt()
    answer.marks |= {"kind": "exact", "row_kinds": ",".join(["exact"] * len(answer.images))}


@breaks("exact")
def the_wrong_version_named(record):
    answer = record.answer("exact")
    answer.version = answer.marks["version"] = str(int(answer.version) % 2 + 1)


@breaks("pins")
def a_pin_ignored(record):
    record.answer("exact").pinned = "99"


@breaks("catches up")
def a_version_that_was_gone_before_the_frontend_began(record):
    answer = record.answer("exact")
    record.history.sightings = [Sighting(0, 1, {answer.version}), Sighting(2, 3, {"99"}, "99")]


@breaks("own group")
def a_reconstruction_from_other_outputs(record):
    answer, _, row = record.rebuilt()
    answer.scores = answer.scores.copy()
    answer.scores[row] = np.log(0.99 * np.exp(answer.scores[row]) + 0.001)


@breaks("one version")
def a_member_of_another_version(record):
    request, _ = record.neighbour()
    request.version = request.pinned = "99"


@breaks("never a guess")
def two_members_lost(record):
    record.neighbour()[1]["arrived"] = False


@breaks("logged")
def a_reconstruction_that_was_not_logged(record):
    record.log.remove(record.rebuilt()[1])


@breaks("declines")
def too_little_confidence(record):
    record.rebuilt()[0].options["min_confidence"] = 1.0


@breaks("declines")
def an_exact_only_query_in_a_group(record):
    record.neighbour()[0].options["exact_only"] = True


@breaks("clear errors")
def the_wrong_error(record):
    turned_away = (each for each in record.exchanges if each.status == "400")
    next(turned_away).deserves = "too_large"
