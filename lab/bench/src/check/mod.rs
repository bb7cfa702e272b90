//! Holds a run's records against the promises, and counts how its queries ended.
//!
//! The warm-up is checked too, though it is not counted. A late response is counted as missed and
//! is no violation, because the machine can pause any process, the clients included.

mod groups;
mod oracle;
mod outcomes;
mod pauses;
mod responses;
mod retries;
mod violations;

use std::fmt::Display;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustc_hash::FxHashSet;
use tailcut_bundle::Bundle;
use tailcut_workload::{Attempt, Client, FaultEvent, Histogram, Node, Tally, Workload};

use self::oracle::{Upload, Version};
pub use self::outcomes::Outcome;
use self::pauses::Pauses;
use self::retries::Retries;
pub use self::violations::{Violation, Violations};
use crate::record::{Entry, QueryId, Record};
use crate::split::{Kind, share};

pub struct Verdict {
    pub violations: Violations,
    pub tally: Tally,
    /// How long after they were due the queries left.
    pub generator_lag: Histogram,
    /// Of each attempt in the measured time.
    pub outcomes: Vec<Outcome>,
}

/// Checks the records of one run, one from each host. `bundles` must include those it served.
pub fn check(records: &[Record], bundles: &[Bundle]) -> Result<Verdict> {
    let first = records.first().context("there is no record to check")?;
    let run = |record: &Record| {
        let Record { workload, seed, policy, bundles, images_digest, start_at, .. } = record;
        (
            workload.clone(),
            *seed,
            policy.clone(),
            bundles.clone(),
            (*images_digest, record.images.are_stamped),
            *start_at,
        )
    };
    ensure!(
        records.iter().all(|record| run(record) == run(first) && record.client == first.client),
        "the records are not all of one run\n\
         hint: give every host the same workload, seed, policy, client, bundles, images and start time"
    );
    let workload = first.workload()?;

    let retries = Retries::of(records)?;
    let uploads = uploads(records, &retries)?;
    let mut versions = Vec::new();
    for digest in &first.bundles {
        let bundle = bundles.iter().find(|bundle| bundle.digest().to_string() == *digest).with_context(|| {
            format!("the run served the bundle {digest}, which is not here\nhint: pass it with `--bundle DIR`")
        })?;
        // With no rollout to it, a version is as wrong in an answer as one that does not exist.
        if versions.is_empty()
            || workload.rollouts.iter().any(|rollout| rollout.to == bundle.manifest().version)
        {
            versions.push(Version::new(bundle, &first.images, &uploads)?);
        }
    }

    let faults = records.iter().flat_map(|record| &record.faults);
    let mut checker = Checker {
        versions: &versions,
        are_stamped: first.images.are_stamped,
        is_external: first.is_external,
        has_own_decoder: first.is_external && first.images.are_photos,
        frontend_faults: faults.filter(|event| matches!(event.node, Node::Frontend(_))).collect(),
        queries: vec![Vec::new(); workload.fleet.frontends],
        rebuilt: Vec::new(),
        queries_move: first.client == Client::Tailcut,
        lost_audit_logs: unrecorded(records, Kind::Frontends, &workload)
            .map(|index| format!("{}-", Node::Frontend(index)))
            .collect(),
        lost_clients: unrecorded(records, Kind::of_clients(first.client), &workload).collect(),
        pauses: Pauses::default(),
        retries,
        workload: &workload,
        verdict: Verdict {
            violations: Violations::default(),
            tally: Tally::new(&workload),
            generator_lag: Histogram::default(),
            outcomes: Vec::new(),
        },
    };
    for log in records.iter().flat_map(|record| &record.logs) {
        checker.pauses = Pauses::of(log)?;
        log.entries().try_for_each(|entry| checker.read(entry?))?;
    }
    checker.find_dropped();
    checker.check_groups(
        records.iter().flat_map(|record| &record.audit_logs).flat_map(|log| log.lines()),
    )?;
    Ok(checker.verdict)
}

/// Each different input that was sent.
fn uploads(records: &[Record], retries: &Retries) -> Result<Vec<Upload>> {
    let (images, mut uploads) = (&records[0].images, FxHashSet::default());
    for entry in records.iter().flat_map(|record| &record.logs).flat_map(|log| log.entries()) {
        if let Entry::Sent { query, image, .. } = entry?
            && retries.before(query).is_none()
        {
            ensure!((image as usize) < images.each.len(), "the record does not fit its images");
            uploads.insert(Upload { image, stamp: images.are_stamped.then_some(query) });
        }
    }
    Ok(uploads.into_iter().collect())
}

/// The frontends, or their clients, whose hosts left no record.
fn unrecorded(records: &[Record], kind: Kind, workload: &Workload) -> impl Iterator<Item = usize> {
    let shares = records.iter().map(|record| share(&record.parts, kind, workload));
    let recorded: FxHashSet<_> = shares.flatten().collect();
    (0..workload.fleet.frontends).filter(move |index| !recorded.contains(index))
}

struct Checker<'a> {
    versions: &'a [Version<'a>],
    are_stamped: bool,
    is_external: bool,
    has_own_decoder: bool,
    frontend_faults: Vec<&'a FaultEvent>,
    /// By home and number.
    queries: Vec<Vec<Query>>,
    /// Reconstructions wait here until every query that may be in their groups has been read.
    rebuilt: Vec<Rebuilt<'a>>,
    /// Behind a proxy, a query can be in a group on each frontend that it has been to, and no
    /// frontend's fault excuses a broken connection.
    queries_move: bool,
    /// How the names of groups begin whose frontends' hosts left no record.
    lost_audit_logs: Vec<String>,
    /// The homes whose queries no record holds.
    lost_clients: FxHashSet<usize>,
    /// Of the thread whose log is being read.
    pauses: Pauses,
    retries: Retries,
    workload: &'a Workload,
    verdict: Verdict,
}

#[derive(Clone, Copy)]
struct Query {
    id: QueryId,
    due: Duration,
    sent: Duration,
    attempt: Attempt,
    upload: Upload,
    frontend: Option<u32>,
    ended: bool,
    /// Which of the versions answered it.
    version: Option<usize>,
}

/// A reconstruction, as its client got it.
struct Rebuilt<'a> {
    id: QueryId,
    version: usize,
    group: Option<&'a str>,
    confidence: Option<f32>,
    scores: &'a [u8],
}

impl Checker<'_> {
    fn query(&mut self, id: QueryId) -> Option<&mut Query> {
        self.queries.get_mut(id.home as usize)?.get_mut(id.number as usize)
    }

    fn flag(&mut self, violation: Violation, case: impl Display) {
        self.verdict.violations.add(violation, case);
    }
}
