//! Counts what clients are told. It is fed at the edge and not by the core, because an answer that
//! the core released in time is still refused if this process was paused before it could leave.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, UNIX_EPOCH};

use arc_swap::ArcSwap;
use tailcut_bundle::Bundle;
use tailcut_core::Digest;
use tailcut_observe::metrics::{Histogram, Outcomes};

use super::{Prediction, Refusal};

/// Each series is there from the start, since Prometheus sees no rise in one that begins at 1.
const ERRORS: [&str; 13] = [
    "overloaded",
    "unavailable",
    "deadline",
    "model_failed",
    "quarantined",
    "unauthenticated",
    "bad_input",
    "too_large",
    "stalled",
    "gone",
    "unknown_model",
    "unknown_version",
    "other",
];

/// A few queries may be shed in any hiccup of the machine.
const WORTH_A_WARNING: u64 = 64;

/// Only a version's first query allocates, and none takes a lock.
#[derive(Default)]
pub struct Meter {
    versions: ArcSwap<Vec<Arc<Version>>>,
    errors: [AtomicU64; ERRORS.len()],
    shed: AtomicU64,
}

struct Version {
    bundle: Weak<Bundle>,
    digest: Digest,
    model: String,
    name: String,
    counts: Counts,
}

#[derive(Default)]
struct Counts {
    exact: AtomicU64,
    reconstructed: AtomicU64,
    refused: [AtomicU64; Refusal::ALL.len()],
    latency: [AtomicU64; Histogram::BUCKETS],
    latency_sum_us: AtomicU64,
    /// Whole requests and their time: those with every row answered, and then the rest.
    requests: [(AtomicU64, AtomicU64); 2],
    last_unix_ms: AtomicU64,
}

/// What one version has been asked.
#[derive(Default)]
pub struct Usage {
    /// Those that were answered.
    pub rows: u64,
    pub answered: Requests,
    /// With any row refused.
    pub refused: Requests,
    pub last_unix_ms: u64,
}

#[derive(Clone, Copy, Default)]
pub struct Requests {
    pub count: u64,
    pub total_us: u64,
}

impl Meter {
    /// Counts the rows of one request, which `took` this long from its arrival.
    pub fn count(
        &self,
        bundle: &Arc<Bundle>,
        rows: &[Result<Prediction, Refusal>],
        took: Duration,
    ) {
        let digest = bundle.digest();
        let versions = self.versions.load();
        let Some(version) = versions.iter().find(|version| version.digest == digest) else {
            self.add(bundle);
            return self.count(bundle, rows, took);
        };
        for row in rows {
            let counter = match row {
                Ok(Prediction { reconstructed: None, .. }) => &version.counts.exact,
                Ok(_) => &version.counts.reconstructed,
                Err(refusal) => &version.counts.refused[*refusal as usize],
            };
            counter.fetch_add(1, Relaxed);
        }
        let (answers, took_us) = (rows.iter().flatten().count() as u64, took.as_micros() as u64);
        version.counts.latency[Histogram::bucket(took_us)].fetch_add(answers, Relaxed);
        version.counts.latency_sum_us.fetch_add(answers * took_us, Relaxed);

        let (count, total_us) = &version.counts.requests[usize::from(answers < rows.len() as u64)];
        count.fetch_add(1, Relaxed);
        total_us.fetch_add(took_us, Relaxed);
        let unix_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
        version.counts.last_unix_ms.store(unix_ms as u64, Relaxed);
    }

    /// Counts the rows of a request that was refused because this frontend is short of CPU.
    pub fn count_shed(&self, bundle: &Arc<Bundle>, rows: usize, took: Duration) {
        self.count(bundle, &vec![Err(Refusal::Overloaded); rows], took);
        let before = self.shed.fetch_add(rows as u64, Relaxed);
        let queries = before + rows as u64;
        if queries >= WORTH_A_WARNING && queries.checked_ilog2() > before.checked_ilog2() {
            tracing::warn!(
                queries,
                "this frontend has had to refuse queries for want of CPU; give it a core of its \
                 own, or spread its clients over more frontends"
            );
        }
    }

    pub fn shed(&self) -> u64 {
        self.shed.load(Relaxed)
    }

    pub fn usage(&self, bundle: &Bundle) -> Usage {
        let versions = self.versions.load();
        let Some(version) = versions.iter().find(|it| it.digest == bundle.digest()) else {
            return Usage::default();
        };
        let Counts { exact, reconstructed, requests, last_unix_ms, .. } = &version.counts;
        let [answered, refused] = requests.each_ref().map(|(count, total_us)| Requests {
            count: count.load(Relaxed),
            total_us: total_us.load(Relaxed),
        });
        let rows = exact.load(Relaxed) + reconstructed.load(Relaxed);
        Usage { rows, answered, refused, last_unix_ms: last_unix_ms.load(Relaxed) }
    }

    /// Also forgets the versions that are no longer served, or every rollout would add series.
    fn add(&self, bundle: &Arc<Bundle>) {
        let new = Arc::new(Version {
            bundle: Arc::downgrade(bundle),
            digest: bundle.digest(),
            model: bundle.manifest().model.clone(),
            name: bundle.manifest().version.clone(),
            counts: Counts::default(),
        });
        self.versions.rcu(|known| {
            let stays =
                |old: &&Arc<Version>| old.bundle.strong_count() > 0 && old.digest != new.digest;
            Vec::from_iter(known.iter().filter(stays).chain([&new]).cloned())
        });
    }

    /// Counts a request that got an error response with this reason.
    pub fn count_error(&self, reason: &str) {
        let index = ERRORS.iter().position(|&known| known == reason).unwrap_or(ERRORS.len() - 1);
        self.errors[index].fetch_add(1, Relaxed);
    }

    pub fn errors(&self) -> BTreeMap<String, u64> {
        let counts = self.errors.iter().map(|count| count.load(Relaxed));
        ERRORS.map(String::from).into_iter().zip(counts).collect()
    }

    pub fn outcomes(&self) -> Vec<Outcomes> {
        let read = |counter: &AtomicU64| counter.load(Relaxed);
        let outcomes = |version: &Arc<Version>| Outcomes {
            model: version.model.clone(),
            version: version.name.clone(),
            exact: read(&version.counts.exact),
            reconstructed: read(&version.counts.reconstructed),
            refused: Refusal::ALL
                .map(|why| (why.reason().into(), read(&version.counts.refused[why as usize])))
                .into(),
            latency: Histogram {
                counts: version.counts.latency.each_ref().map(read),
                sum_us: read(&version.counts.latency_sum_us),
            },
        };
        self.versions.load().iter().map(outcomes).collect()
    }
}
