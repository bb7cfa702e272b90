//! Shows that the checker can fail: each test plants one fault in an otherwise sound record.

use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use serde_json::{Value, json};
use tailcut_bench::assets::{self, BundleArgs};
use tailcut_bench::check::{Verdict, Violation, Violation::*, check};
use tailcut_bench::record::{Entry, LogWriter, QueryId, Record, Response};
use tailcut_bundle::{Bundle, Input, top_class};
use tailcut_core::{Code, Output, Rebuilt, Role};
use tailcut_runtime::Runtime;
use tailcut_workload::{Change, FaultEvent, Node};

const WORKLOAD: &str = "
    duration_s = 60
    warmup_s = 0
    deadline_ms = 60
    fleet = { servers = 4, spare = 0.25, frontends = 1, racks = 5 }
    service = { lanes = 1, median_ms = 0, sigma = 0 }
    traffic = { qps = [[0, 1]] }
    rollouts = [{ at_s = 1, to = '2' }]
";
const DUE: Duration = Duration::from_secs(30);

static BUNDLES: LazyLock<Vec<Bundle>> =
    LazyLock::new(|| BundleArgs::default().open(&WORKLOAD.parse().unwrap()).unwrap());
static DIGESTS: LazyLock<Vec<String>> =
    LazyLock::new(|| BUNDLES.iter().map(|bundle| bundle.digest().to_string()).collect());
/// Query `n` sends image `n`.
static IMAGES: LazyLock<Vec<Bytes>> =
    LazyLock::new(|| assets::tensors(&BUNDLES[0], None, 0).unwrap()[..9].to_vec());

fn id(number: usize) -> QueryId {
    QueryId { home: 0, number: number as u32 }
}

fn run(version: usize, role: Role, input: &[u8]) -> Output {
    Runtime::load(&BUNDLES[version - 1]).unwrap().run(role, input).unwrap()
}

fn direct(version: usize, query: usize) -> Output {
    run(version, Role::Model, &IMAGES[query])
}

/// Rebuilds query 0 from the parity query of queries 0 to 3, and the given outputs for 1 to 3.
fn rebuild(parity_version: usize, others: [Output; 3]) -> Rebuilt<Output> {
    let members: Vec<Input> = IMAGES[..4].iter().map(|image| image.clone().into()).collect();
    let size = BUNDLES[0].best_size(members.len()).unwrap();
    let parity =
        run(parity_version, Role::Parity(size), BUNDLES[0].encode(size, &members).as_ref());
    let outputs: Vec<_> = [None].into_iter().chain(others.map(Some)).collect();
    BUNDLES[0].decode(size, 0, &parity, &outputs)
}

fn decode(parity_version: usize, others: [Output; 3]) -> Output {
    rebuild(parity_version, others).output
}

fn audit_line(group: &str, queries: [usize; 4]) -> Value {
    let members = queries.map(
        |query| json!({"id": id(query).to_string(), "row": 0, "arrived": query != queries[0]}),
    );
    json!({"group": group, "version": "1", "digest": BUNDLES[0].digest().to_string(), "slot": 0, "members": members})
}

#[derive(Clone)]
struct Reply {
    query: usize,
    id: usize,
    after: Duration,
    marks: Response<'static>,
    scores: Vec<f32>,
}

impl Reply {
    fn mark_as_version_2(&mut self) {
        (self.marks.version, self.marks.digest) = (Some("2"), Some(&*DIGESTS[1]));
    }
}

/// Two groups of four, with query 0 reconstructed, and a ninth query refused.
struct Run {
    replies: Vec<Reply>,
    audit: Vec<Value>,
    more: Vec<Entry<'static>>,
    faults: Vec<FaultEvent>,
    /// Of the client, before it sends.
    pause: Duration,
}

impl Run {
    fn sound() -> Self {
        let marks = Response {
            status: 200,
            version: Some("1"),
            digest: Some(&DIGESTS[0]),
            kind: Some("exact"),
            ..Response::default()
        };
        let exact = |query| Reply {
            query,
            id: query,
            after: Duration::from_millis(30),
            marks,
            scores: direct(1, query).to_vec(),
        };
        let mut replies: Vec<_> = (0..9).map(exact).collect();
        let rebuilt = rebuild(1, [1, 2, 3].map(|query| direct(1, query)));
        replies[0].marks = Response {
            kind: Some("reconstructed"),
            group: Some("a"),
            confidence: Some(rebuilt.confidence),
            ..marks
        };
        replies[0].scores = rebuilt.output.to_vec();
        replies[8].marks = Response {
            status: 429,
            reason: Some("overloaded"),
            cause: Some("no_room"),
            ..Response::default()
        };
        Self {
            replies,
            audit: vec![audit_line("a", [0, 1, 2, 3])],
            more: Vec::new(),
            faults: Vec::new(),
            pause: Duration::ZERO,
        }
    }

    fn record(self) -> Record {
        let mut log = LogWriter::default();
        for query in 0..9 {
            log.push(Entry::Sent {
                query: id(query),
                due: DUE,
                at: DUE + self.pause,
                image: query as u32,
                stream: 0,
                frontend: Some(0),
            });
        }
        for reply in self.replies {
            let scores: Vec<u8> =
                reply.scores.iter().flat_map(|score| score.to_le_bytes()).collect();
            let echoed = id(reply.id).to_string();
            let response = Response { id: Some(&echoed), scores: &scores, ..reply.marks };
            log.push(Entry::Received { query: id(reply.query), at: DUE + reply.after, response });
        }
        self.more.into_iter().for_each(|entry| log.push(entry));
        Record {
            workload: WORKLOAD.into(),
            bundles: DIGESTS.clone(),
            images: assets::Images { each: IMAGES.clone(), ..Default::default() },
            logs: vec![log.finish()],
            audit_logs: vec![self.audit.iter().map(|line| format!("{line}\n")).collect()],
            faults: self.faults,
            ..Record::default()
        }
    }
}

#[track_caller]
fn expect(violations: &[Violation], plant: impl FnOnce(&mut Run)) -> Verdict {
    let mut run = Run::sound();
    plant(&mut run);
    let verdict = check(&[run.record()], &BUNDLES).unwrap();
    assert_eq!(verdict.violations.kinds(), violations, "{}", verdict.violations);
    verdict
}

#[test]
fn a_sound_run_passes_and_lateness_is_only_counted() {
    let verdict = expect(&[], |run| run.replies[5].after = Duration::from_millis(61));
    let counts = verdict.tally.summary(Default::default(), 5).counts;
    assert_eq!(
        (counts.offered, counts.exact, counts.reconstructed, counts.refused, counts.late),
        (9, 6, 1, 1, 1)
    );
}

#[test]
fn a_miss_has_its_frontends_cause_unless_its_client_was_paused() {
    let missed_by = |pause_ms, after_ms| {
        let verdict = expect(&[], |run| {
            run.replies[5].after = Duration::from_millis(after_ms);
            run.pause = Duration::from_millis(pause_ms);
        });
        Vec::from_iter(verdict.tally.summary(Default::default(), 5).missed_by)
    };
    assert_eq!(missed_by(0, 61), [("no_room", 1), ("socket", 1)]);
    assert_eq!(missed_by(5, 61), [("client", 1), ("no_room", 1)]);
    assert_eq!(missed_by(20, 61), [("client", 2)]);
    assert_eq!(missed_by(20, 900), [("client", 1), ("socket", 1)]);
}

#[test]
fn a_dropped_answer() {
    expect(&[Dropped], |run| drop(run.replies.remove(5)));
}

#[test]
fn a_double_answer() {
    expect(&[Doubled], |run| run.replies.push(run.replies[5].clone()));
    expect(&[WrongId], |run| run.replies[5].id = 4);
    expect(&[StrayBytes], |run| run.more.push(Entry::Stray { frontend: 0, bytes: b"HTTP" }));
}

#[test]
fn a_wrong_exact_answer() {
    expect(&[WrongExact], |run| run.replies[5].scores[3] += 2e-4);
    expect(&[WrongExact], |run| run.replies[5].scores[3] = f32::NAN);
    expect(&[WrongExact], |run| run.replies[5].scores.clear());
    expect(&[WrongExact], |run| run.replies[5].scores = direct(2, 5).to_vec());
    expect(&[WrongExact], |run| run.replies[0].marks.kind = Some("exact"));
}

#[test]
fn a_wrong_label_is_not_good() {
    let good = |verdict: Verdict| (verdict.tally.summary(Default::default(), 5).good * 9.0).round();
    let spoilt = expect(&[WrongExact], |run| {
        let scores = &mut run.replies[5].scores;
        let label = top_class(scores);
        scores[label] = f32::MIN;
    });
    assert_eq!(good(spoilt), good(expect(&[], |_| ())) - 1.0);
}

#[test]
fn a_cross_group_decode() {
    let crossed = || decode(1, [1, 2, 7].map(|query| direct(1, query))).to_vec();
    // Whether the audit log hides it or owns up to it.
    expect(&[WrongReconstruction], |run| run.replies[0].scores = crossed());
    expect(&[CrossGroup], |run| {
        run.replies[0].scores = crossed();
        run.audit = vec![audit_line("b", [4, 5, 6, 7]), audit_line("a", [0, 1, 2, 7])];
    });
    expect(&[CrossGroup], |run| run.audit.push(audit_line("a", [4, 5, 6, 7])));
    expect(&[CrossGroup], |run| run.audit = vec![audit_line("a", [0, 1, 2, 2])]);
    expect(&[CrossGroup], |run| run.audit = vec![audit_line("a", [0, 1, 2, 99])]);
    expect(&[Unaudited], |run| run.audit.clear());
}

#[test]
fn a_mixed_version_decode() {
    let with_a_member_of_2 = || decode(1, [direct(1, 1), direct(1, 2), direct(2, 3)]).to_vec();
    let with_the_parity_of_2 = || decode(2, [1, 2, 3].map(|query| direct(1, query))).to_vec();
    expect(&[WrongReconstruction], |run| run.replies[0].scores = with_a_member_of_2());
    expect(&[WrongReconstruction], |run| run.replies[0].scores = with_the_parity_of_2());
    expect(&[MixedVersions], |run| {
        run.replies[0].scores = with_a_member_of_2();
        run.replies[3].scores = direct(2, 3).to_vec();
        run.replies[3].mark_as_version_2();
    });
    expect(&[MixedVersions], |run| run.replies[0].mark_as_version_2());
    expect(&[MixedVersions], |run| run.audit[0]["digest"] = BUNDLES[1].digest().to_string().into());
}

#[test]
fn a_decode_with_two_members_lost() {
    assert_eq!(BUNDLES[0].losses_covered(), 1, "this test needs a code that covers one loss");
    let guess = || decode(1, [direct(1, 1), direct(1, 2), [0.0; 10].into()]).to_vec();
    expect(&[WrongReconstruction], |run| run.replies[0].scores = guess());
    expect(&[TooManyLost], |run| {
        run.replies[0].scores = guess();
        run.audit[0]["members"][3]["arrived"] = false.into();
    });
}

#[test]
fn an_answer_or_a_refusal_without_its_marks() {
    expect(&[Unmarked], |run| run.replies[5].marks.kind = None);
    expect(&[Unmarked], |run| run.replies[5].marks.version = Some("3"));
    expect(&[UnexplainedRefusal], |run| run.replies[8].marks.reason = None);
    expect(&[UnexplainedRefusal], |run| run.replies[8].marks.status = 500);
}

#[test]
fn a_wrong_digest() {
    expect(&[WrongDigest], |run| run.replies[5].marks.digest = None);
    expect(&[WrongDigest], |run| run.replies[5].marks.digest = Some(&DIGESTS[1]));
    expect(&[WrongDigest], |run| run.replies[0].marks.digest = Some(&DIGESTS[1]));
}

#[test]
fn a_wrong_confidence() {
    for change in [|_| None, |it| Some(it + 2e-4), |it| Some(it - 2e-4), |_| Some(f32::NAN)] {
        expect(&[WrongConfidence], |run| {
            let marks = &mut run.replies[0].marks;
            marks.confidence = marks.confidence.and_then(change);
        });
    }
}

#[test]
fn only_a_kill_or_a_cut_of_its_frontend_excuses_a_broken_connection() {
    let (frontend, restart) = (Node::Frontend(0), Change::Restart { wipe: false });
    for (violations, faults) in [
        (&[Disconnected][..], &[][..]),
        (&[Disconnected], &[(29, Node::Server(0), Change::Kill)]),
        (&[Disconnected], &[(5, frontend, Change::Kill), (9, frontend, restart)]),
        (&[Disconnected], &[(31, frontend, Change::Kill)]),
        (&[Disconnected], &[(5, frontend, Change::Pause)]),
        (&[Disconnected], &[(29, frontend, Change::Pause), (30, frontend, Change::Resume)]),
        (&[Disconnected], &[(30, frontend, Change::Slow { factor: 3.0 })]),
        (&[], &[(5, frontend, Change::Cut)]),
        (&[], &[(5, frontend, Change::Kill)]),
        (&[], &[(30, frontend, Change::Kill)]),
    ] {
        expect(violations, |run| {
            let event =
                |&(at_s, node, change)| FaultEvent { at: Duration::from_secs(at_s), node, change };
            run.faults = faults.iter().map(event).collect();
            run.replies.remove(5);
            let at = DUE + Duration::from_millis(10);
            run.more.push(Entry::Broken { query: id(5), at, last_used: Duration::ZERO });
        });
    }
}

#[test]
fn on_a_network_a_connection_that_has_been_idle_since_a_kill_may_break_later() {
    for (violations, last_used_s) in [(&[][..], 4), (&[Disconnected], 10)] {
        let mut run = Run::sound();
        let node = Node::Frontend(0);
        let event = |(at_s, change)| FaultEvent { at: Duration::from_secs(at_s), node, change };
        run.faults = [(5, Change::Kill), (9, Change::Restart { wipe: false })].map(event).into();
        run.replies.remove(5);
        let last_used = Duration::from_secs(last_used_s);
        run.more.push(Entry::Broken { query: id(5), at: DUE, last_used });
        let workload = format!("{WORKLOAD}network = {{ loss = 0.01 }}");
        let verdict = check(&[Record { workload, ..run.record() }], &BUNDLES).unwrap();
        assert_eq!(verdict.violations.kinds(), violations);
    }
}

#[test]
fn every_attempt_of_a_retried_query_is_checked_and_only_the_last_is_counted() {
    let retry = |run: &mut Run| {
        let (due, frontend) = (DUE + Duration::from_millis(50), Some(0));
        run.more.push(Entry::Retry { query: id(9), of: id(8) });
        run.more.push(Entry::Sent { query: id(9), due, at: due, image: 8, stream: 0, frontend });
    };
    let summary = expect(&[Dropped], retry).tally.summary(Default::default(), 5);
    let counts = summary.counts;
    assert_eq!((counts.offered, counts.refused, counts.late, summary.retries), (9, 0, 1, 1));
    expect(&[Dropped, UnexplainedRefusal], |run| {
        retry(run);
        run.replies[8].marks.reason = None;
    });
}

#[test]
fn the_parts_of_a_run_are_checked_as_one() {
    let mut clients = Run::sound().record();
    let frontends = Record { logs: Vec::new(), ..clients.clone() };
    clients.audit_logs.clear();

    let file = tempfile::NamedTempFile::new().unwrap();
    clients.save(file.path()).unwrap();
    let clients = Record::load(file.path()).unwrap();
    assert_eq!(
        check(&[clients.clone(), frontends.clone()], &BUNDLES).unwrap().violations.count(),
        0
    );
    assert!(check(&[clients.clone(), clients.clone()], &BUNDLES).is_err());
    assert!(check(&[clients, Record { seed: 7, ..frontends }], &BUNDLES).is_err());
}

#[test]
fn a_group_is_not_judged_if_no_record_holds_its_queries() {
    let violations = |parts: &[&str]| {
        let frontends = Record {
            client: tailcut_workload::Client::Tailcut,
            parts: parts.iter().map(|part| part.parse().unwrap()).collect(),
            logs: Vec::new(),
            ..Run::sound().record()
        };
        check(&[frontends], &BUNDLES).unwrap().violations.kinds()
    };
    assert_eq!(violations(&["frontends:0/1"]), []);
    assert_eq!(violations(&["frontends:0/1", "clients:0/1"]), [Violation::CrossGroup]);
}
