"""The short form of `make audit`, and proof that each of its checks can fail."""

import json
import pickle
import subprocess
import sys
from dataclasses import dataclass, replace
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import onnxruntime
import pytest

from audit import groups, responses, timing
from audit.drills.fleet import IMAGES, Fleet, Node, Outcome
from audit.drills.real_time import PATIENT_US, Client
from audit.packed import PACKINGS
from audit.plan import FULL, SHORT, Plan
from audit.record import (
    Absence,
    Exchange,
    History,
    Sighting,
    Span,
    Trouble,
    read_audit_logs,
    read_exchanges,
)
from audit.reference import Version, pixels_of, versions


def run(*words):
    command = [sys.executable, "-m", *words]
    ran = subprocess.run(command, cwd=Path(__file__).parent.parent, capture_output=True, text=True)
    assert ran.returncode == 0, ran.stdout + ran.stderr


def test_the_shortest_drill_passes(tmp_path):
    run("audit.drills", "frozen_streams", "--out", tmp_path / "drills")


def test_one_wrong_answer_would_fail_the_drill_of_a_flipped_bit(tmp_path):
    fleet = Fleet(Path("tailcut"), tmp_path, seed=0)
    fleet.version = Version(fleet.bundle)
    right = fleet.version.run(IMAGES[:1])[0]
    fleet.outcomes = [Outcome("0", "frontend-0", IMAGES[0], {}, 0, 0, "exact", {}, right)]
    fleet.check_answers()
    assert not fleet.breaches
    fleet.outcomes[0].scores = right + 3e-4
    fleet.check_answers()
    assert fleet.breaches


class SlowScene:
    """A sound record of a drill with a slow model. One answer is rebuilt, from a group of two."""

    def __init__(self, folder):
        self.fleet = Fleet(Path("tailcut"), folder, seed=0)
        self.fleet.nodes = [Node("server-0", folder, [])]

        class OfTheDemo(Version):
            images = IMAGES

        version = OfTheDemo(self.fleet.bundle)
        self.client = Client(self.fleet, [], {"fashion": version})
        door = SimpleNamespace(name="frontend-0", process=SimpleNamespace(pid=1))
        marks = {"model_name": "fashion", "model_version": "1", "digest": version.digest}
        for number, timeout in enumerate([None] * 20 + [PATIENT_US]):
            name, image = str(number), IMAGES[number]
            scores = np.log(version.probabilities(version.run(image[None])[0]))[0]
            asked = name, door.name, image, {"model": "fashion", "timeout": timeout}
            self.fleet.outcomes.append(Outcome(*asked, 9, 9, "exact", marks | {"id": name}, scores))
            exchange = Exchange(name, door.name, "png", [], "", timeout, {}, stamps=(9, 9.3))
            self.client.exchanges.append((exchange, door))
        self.rebuilt, _, self.exact, *_, self.patient = self.fleet.outcomes

        at, size = next(each for each in enumerate(version.sizes) if each[1]["members"] == 2)
        right = version.rebuild(np.array([[0, 1]]), 0, size)
        self.rebuilt.kind, self.rebuilt.scores = "reconstructed", np.log(right[0])
        self.rebuilt.marks |= {"group": "g", "confidence": version.confidence(right, size)[0]}
        self.line = {"group": "g", "version": "1", "digest": version.digest, "size": at, "slot": 0}
        self.line["members"] = [{"id": "0", "arrived": False}, {"id": "1", "arrived": True}]

    def breaches(self):
        (self.fleet.folder / "groups-0").write_text(json.dumps(self.line))
        self.client.check_nodes()
        self.client.check_answers()
        self.client.check_deadlines()
        return self.fleet.breaches


def change(*things, **fields):
    for thing in things:
        for name, value in fields.items():
            setattr(thing, name, value)


SLOW_BREACHES = {
    "dropped": lambda it: change(it.exact, kind="no response", scores=None),
    "another's response": lambda it: it.exact.marks.update(id="another"),
    "6 ms late": lambda it: change(it.client.exchanges[0][0], stamps=(9, 9.306)),
    "not timed": lambda it: change(*(each for each, _ in it.client.exchanges), stamps=None),
    "a score is off": lambda it: change(it.exact, scores=it.exact.scores + 3e-4),
    "another digest": lambda it: it.exact.marks.update(digest="0" * 64),
    "another version": lambda it: it.exact.marks.update(model_version="2"),
    "another model": lambda it: it.exact.marks.update(model_name="quick"),
    "an unknown kind": lambda it: change(it.exact, kind="partial", scores=it.patient.scores),
    "wrongly rebuilt": lambda it: change(it.rebuilt, scores=it.exact.scores),
    "a wrong confidence": lambda it: it.rebuilt.marks.update(confidence=0),
    "a group of another version": lambda it: it.line.update(version="2", digest="0" * 64),
    "two members lost": lambda it: it.line["members"][1].update(arrived=False),
    "nothing rebuilt": lambda it: change(it.rebuilt, kind="deadline", scores=None),
    "a good input is blamed": lambda it: change(it.exact, kind="quarantined", scores=None),
    "a server ends by itself": lambda it: it.fleet.nodes[0].exits.append(9),
    "refused with 10 s": lambda it: change(it.patient, kind="overloaded", scores=None),
    "many refused": lambda it: change(*it.fleet.outcomes[2:5], kind="deadline", scores=None),
}


@pytest.mark.parametrize("breach", SLOW_BREACHES)
def test_a_breach_would_fail_a_drill_with_a_slow_model(tmp_path, breach):
    scene = SlowScene(tmp_path)
    assert not scene.breaches()
    SLOW_BREACHES[breach](scene)
    assert scene.breaches()


def test_the_promises_hold_and_a_breach_would_show(tmp_path):
    # One test, since parallel test processes would each play the audit again for a fixture.
    folder = tmp_path / "audit"
    run("audit", "--short", "--out", folder)

    for promise, plant in BREACHES:
        record = Record.read(folder)
        plant(record)
        assert promise in record.broken_promises(), f"{plant.__name__} went unnoticed"
    for plant in EXCUSED:
        record = Record.read(folder)
        plant(record)
        # These keep one exact answer, and so none of the groups' members.
        record.log.clear()
        assert not record.broken_promises(), f"{plant.__name__} was taken for a breach"
    sent = {each.transport for each in Record.read(folder).exchanges}
    assert sent.issuperset(PACKINGS)


@dataclass
class Record:
    folder: Path
    history: History
    exchanges: list[Exchange]
    log: list[dict]
    plan: Plan = SHORT

    def __post_init__(self):
        self.victim = self.rebuilt()[0].id

    @classmethod
    def read(cls, folder):
        _, history = pickle.loads((folder / "history").read_bytes())
        exchanges = [each for path in folder.glob("exchanges/*") for each in read_exchanges(path)]
        return cls(folder, history, exchanges, read_audit_logs(folder))

    def broken_promises(self) -> set[str]:
        found = responses.check(self.exchanges, self.history, self.folder, self.plan)
        # Computing them all again for every plant would take a minute.
        found.reconstructions = [each for each in found.reconstructions if each[0] == self.victim]
        breaches = found.breaches + groups.check(found, self.log, versions(self.folder))
        breaches += timing.second_writes(found.caught)
        return {promise for promise, _ in breaches}

    def answer(self, kind, model="fashion", **fields) -> Exchange:
        """One to a tensor, straight from a frontend."""
        return next(
            each
            for each in self._direct(model)
            if each.marks["kind"] == kind
            and all(getattr(each, name) == value for name, value in fields.items())
        )

    def rebuilt(self) -> tuple[Exchange, dict, int]:
        """An answer that was rebuilt from others' outputs, its group's line, and its row."""
        direct = {each.id for each in self._direct("fashion")}
        lines = {
            line["group"]: line
            for line in self.log
            if len(line["members"]) > 1 and all(each["id"] in direct for each in line["members"])
        }
        answer = next(each for each in self._direct("fashion") if each.marks.get("group") in lines)
        line = lines[answer.marks["group"]]
        return answer, line, line["members"][line["slot"]]["row"]

    def _direct(self, model):
        return (
            each
            for each in self.exchanges
            if each.model == model and each.scores is not None and each.door.startswith("frontend")
        )

    def neighbour(self) -> tuple[Exchange, dict]:
        """Another member of that group: its request, and its entry in the line."""
        _, line, _ = self.rebuilt()
        member = line["members"][line["slot"] - 1]
        return next(each for each in self.exchanges if each.id == member["id"]), member


BREACHES, EXCUSED = [], []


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
    answer = record.answer("exact")
    answer.stamps, answer.tapped, answer.ended = None, None, answer.ended + 30
    answer.pipelined = None


@breaks("in time")
def a_late_response_in_a_pipeline(record):
    record.history.spans.clear()
    late = next(it for it in record.exchanges if it.pipelined and it.marks is not None)
    late.stamps, late.pipelined = None, [(late.sent, late.sent + 60)]


@breaks("in time")
def a_response_six_milliseconds_late(record):
    """Long after the audit, so that no recorded pause explains it."""
    answer = record.answer("exact", timeout_us=300_000)
    answer.stamps = answer.ended + 1000, answer.ended + 1000.306
    record.plan, record.exchanges = FULL, [answer]


@breaks("in time")
def a_response_that_was_overdue_before_its_frontend_froze(record):
    answer = record.answer("exact", timeout_us=300_000)
    sent = answer.ended + 1000
    record.history.spans.append(Span(answer.door, "frozen", sent + 0.306, sent + 1))
    answer.stamps = sent, sent + 1
    record.plan, record.exchanges = FULL, [answer]


@breaks("in time")
def a_killed_frontend_that_keeps_its_client_waiting(record):
    lost = record.answer("exact", timeout_us=300_000)
    lost.sent = lost.left = lost.ended + 1000
    lost.marks, lost.stamps, lost.tapped, lost.ended = None, None, None, lost.sent + 5
    lost.pipelined = None
    killed = Span(lost.door, "down", lost.sent + 0.1, lost.sent + 6, exited=lost.ended)
    record.history.spans.append(killed)
    record.plan, record.exchanges = FULL, [lost]


@breaks("in time")
def six_milliseconds_past_the_default_deadline_at_a_proxy(record):
    answer = record.answer("exact", timeout_us=None)
    answer.door, answer.sent = "proxy-0", answer.sent + 1000
    answer.stamps = answer.sent, answer.sent + 0.306
    record.plan, record.exchanges = FULL, [answer]


@breaks("in time")
def a_slow_handshake_behind_the_tap(record):
    record.history.spans.clear()
    answer = next(each for each in record.exchanges if each.tapped and each.stamps)
    answer.tapped.append((answer.sent - 30, answer.sent))
    record.plan, record.exchanges = FULL, [answer]


def _answered_on_waking(record, plan, *sent_at_s):
    """Long after the audit, a frontend is frozen for a second. Times count from its freeze."""
    answer = record.answer("exact", timeout_us=300_000)
    froze = answer.ended + 1000
    still = froze + 0.001, froze + 0.999
    record.history.spans.append(Span(answer.door, "frozen", froze, froze + 1, still=still))
    record.plan, record.exchanges = (
        plan,
        [
            replace(answer, stamps=(froze + at_s, froze + 1.001 + number / 1000), tapped=None)
            for number, at_s in enumerate(sent_at_s)
        ],
    )


@breaks("nothing stale")
def an_answer_to_what_came_and_expired_in_a_freeze(record):
    _answered_on_waking(record, SHORT, 0.1)


@breaks("nothing stale")
def an_answer_that_was_due_just_before_its_frontend_woke(record):
    _answered_on_waking(record, FULL, 0.694)


@breaks("nothing stale")
def two_answers_that_were_under_way_when_a_freeze_began(record):
    _answered_on_waking(record, FULL, -0.2, -0.2)


@EXCUSED.append
def the_one_write_that_a_freeze_caught(record):
    _answered_on_waking(record, FULL, -0.2)


@breaks("one response")
def a_pipelined_request_that_a_drain_dropped(record):
    lost = next(each for each in record.exchanges if each.transport == "pipelined")
    lost.marks, lost.status, lost.error = None, None, "ConnectionResetError()"
    record.history.spans = [Span(lost.door, "draining", (lost.sent + lost.ended) / 2)]
    record.exchanges = [lost]


def _answered_after_a_rollback(record, *cut_off):
    """It was sent a minute after its version had gone, and these nodes had heard nothing since."""
    answer = record.answer("exact")
    record.history.sightings = [
        Sighting(answer.sent - 70, answer.sent - 69, {answer.version}),
        Sighting(answer.sent - 61, answer.sent - 60, {"99"}, "99", is_settled=True),
    ]
    record.history.lives[answer.door] = [replace(record.history.lives[answer.door][0], start=-100)]
    record.history.troubles = [Trouble([answer.door, *cut_off], answer.sent - 62)]
    record.exchanges = [answer]


@breaks("withdrawn")
def a_withdrawn_version_at_a_frontend_that_is_cut_off(record):
    _answered_after_a_rollback(record)


@EXCUSED.append
def a_withdrawal_that_neither_a_frontend_nor_its_server_can_have_heard_of(record):
    _answered_after_a_rollback(record, "server-0")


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
    [answer.marks["digest"]] = (
        digest
        for digest, version in versions(record.folder).items()
        if version.bundle.name == answer.version
    )


@breaks("marked")
def the_digest_of_another_bundle(record):
    record.answer("exact").marks["digest"] = record.answer("exact", "bare").marks["digest"]


@breaks("exact")
def a_quantised_row_that_shared_its_scale(record):
    answer = record.answer("exact", "quantised")
    version = versions(record.folder)[answer.marks["digest"]]
    batch = version.tensor(pixels_of(version.images, answer.images + list(range(256))))
    session = onnxruntime.InferenceSession(version.bundle / "model.onnx")
    answer.scores = session.run(None, {"image": batch})[0][: len(answer.images)]


@breaks("exact")
def another_output_left_out(record):
    record.answer("exact", "tagger", wants_others=True).others = None


@breaks("one response")
def a_good_input_that_is_blamed(record):
    answer = record.answer("exact")
    answer.marks, answer.status, answer.error = None, "422", "model_failed: check the input"


@breaks("undeploys")
def an_answer_from_what_was_undeployed(record):
    digest = record.answer("exact", "bare").marks["digest"]
    record.history.absences.append(Absence(digest, "undeploys", 0))


@breaks("tenants apart")
def a_member_of_another_tenant(record):
    answer, line, _ = record.rebuilt()
    stranger = replace(answer, id="stranger", tenant="another", marks=None, error="deadline: ")
    stranger.status = "504"
    record.exchanges.append(stranger)
    line["members"][line["slot"] - 1] |= {"id": "stranger", "row": 0}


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


def _cut_photo_refused_for_its_deadline(record, name) -> Exchange:
    record.history.spans.clear()
    refusal = {"status": "504", "error": "deadline: ", "sent": 1, "ended": 2}
    record.exchanges = [
        Exchange(name, "frontend-0", "http", [], "", None, {}, "bad_input", **refusal)
    ]
    return record.exchanges[0]


@breaks("clear errors")
def a_damaged_photo_that_an_awake_frontend_did_not_look_at(record):
    _cut_photo_refused_for_its_deadline(record, "hostile: cut photo")


@breaks("clear errors")
def a_damaged_photo_that_had_time_to_outlast_a_freeze(record):
    refusal = _cut_photo_refused_for_its_deadline(record, "hostile: patient cut photo")
    record.history.spans.append(Span(refusal.door, "frozen", refusal.sent, refusal.ended))


@breaks("clear errors")
def a_damaged_photo_that_a_proxy_gave_up_on_with_time_left(record):
    _cut_photo_refused_for_its_deadline(record, "hostile: patient cut photo").door = "proxy-0"


@breaks("clear errors")
def a_damaged_photo_for_which_a_proxy_found_no_frontend_though_all_were_well(record):
    refusal = _cut_photo_refused_for_its_deadline(record, "hostile: patient cut photo")
    refusal.door, refusal.status, refusal.error = "proxy-0", "503", "unavailable: "


def _refused_after_a_freeze(record, name, frozen_s):
    refusal = _cut_photo_refused_for_its_deadline(record, f"hostile: {name}")
    refusal.ended = refusal.sent + frozen_s
    record.history.spans.append(Span(refusal.door, "frozen", refusal.sent, refusal.ended))


@breaks("clear errors")
def too_many_rows_that_had_time_to_outlast_a_freeze(record):
    _refused_after_a_freeze(record, "patient many rows", 3.4)


@breaks("clear errors")
def too_many_rows_that_a_short_freeze_left_time_for(record):
    _refused_after_a_freeze(record, "many rows", 0.1)


@breaks("clear errors")
def a_stranger_who_was_not_turned_away_after_a_freeze(record):
    _refused_after_a_freeze(record, "no token", 3.4)
    record.exchanges[0].deserves = "unauthenticated"


@EXCUSED.append
def too_many_rows_that_a_freeze_left_no_time_to_count(record):
    _refused_after_a_freeze(record, "many rows", 3.4)
