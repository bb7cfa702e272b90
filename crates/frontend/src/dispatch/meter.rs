//! Counts what clients are told. It is fed at the edge and not by the core, because many requests
//! never reach the core, and an answer that it released in time may still be too late to leave.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::{Duration, Instant, UNIX_EPOCH};

use arc_swap::ArcSwap;
use tailcut_bundle::Bundle;
use tailcut_core::Digest;
use tailcut_core::frontend::{Cause, Tenant};
use tailcut_observe::metrics::{Histogram, Outcomes, ServiceTime, Usage};
use tailcut_transport::error::Error;
use tailcut_transport::grpc::proto::{InferStatistics, ModelStatistics, StatisticDuration};

use super::demand::Demand;
use super::usage::{Tally, Tenants};
use super::{Miss, Prediction};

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

/// A version that is no longer served is counted on for longer than `status` or an alert looks back.
const REMEMBERED: Duration = Duration::from_secs(3600);

/// Only a version's first query allocates, and none takes a lock.
#[derive(Default)]
pub struct Meter {
    versions: ArcSwap<Vec<Arc<Version>>>,
    /// Requests that failed before their rows were known, each as one query.
    unparsed: Counts,
    errors: [AtomicU64; ERRORS.len()],
    pub(super) demand: Mutex<Demand>,
}

/// One request, from its arrival. It is counted once: when it ends, or else when it is dropped,
/// which is all that happens to a request whose client has gone.
pub struct Entry {
    meter: Arc<Meter>,
    arrived: Instant,
    rows: OnceLock<(Arc<Version>, usize, Arc<Tally>)>,
    is_open: AtomicBool,
}

struct Version {
    bundle: Weak<Bundle>,
    digest: Digest,
    model: String,
    name: String,
    counts: Counts,
    tenants: Tenants,
}

#[derive(Default)]
struct Counts {
    exact: AtomicU64,
    reconstructed: AtomicU64,
    refused: [AtomicU64; Cause::ALL.len()],
    latency: [AtomicU64; Histogram::BUCKETS],
    latency_sum_us: AtomicU64,
    /// Whole requests and their time: those with every row answered, and then the rest.
    requests: [(AtomicU64, AtomicU64); 2],
    last_unix_ms: AtomicU64,
}

impl Entry {
    /// Only a request that `is_inference` can be a miss.
    pub fn new(meter: &Arc<Meter>, arrived: Instant, is_inference: bool) -> Arc<Self> {
        let (meter, is_open) = (meter.clone(), is_inference.into());
        Arc::new(Self { meter, arrived, rows: OnceLock::new(), is_open })
    }

    pub fn is_for(
        &self,
        bundle: &Arc<Bundle>,
        rows: usize,
        tenant: Tenant,
        name: impl FnOnce() -> String,
    ) {
        self.rows.get_or_init(|| {
            let version = self.meter.version(bundle);
            let tally = version.tenants.tally(tenant, name);
            (version, rows, tally)
        });
    }

    /// Its rows have their outcomes, which `took` this long.
    pub fn end(&self, rows: &[Result<Prediction, Miss>], took: Duration) {
        let Some((counts, _)) = self.close() else { return };
        for row in rows {
            let counter = match row {
                Ok(Prediction { reconstructed: None, .. }) => &counts.exact,
                Ok(_) => &counts.reconstructed,
                Err(miss) => &counts.refused[miss.cause as usize],
            };
            counter.fetch_add(1, Relaxed);
        }
        let (answers, took_us) = (rows.iter().flatten().count(), took.as_micros() as u64);
        counts.latency[Histogram::bucket(took_us)].fetch_add(answers as u64, Relaxed);
        counts.latency_sum_us.fetch_add(answers as u64 * took_us, Relaxed);
        counts.count_request(answers < rows.len(), took);
        self.rows.get().inspect(|(.., tally)| tally.add(answers, rows.len() - answers));
    }

    pub fn fail(&self, error: &Error) {
        let index = ERRORS.iter().position(|&known| known == error.reason.word());
        self.meter.errors[index.unwrap_or(ERRORS.len() - 1)].fetch_add(1, Relaxed);
        self.miss(error.cause);
    }

    fn miss(&self, cause: Cause) {
        let Some((counts, rows)) = self.close() else { return };
        counts.refused[cause as usize].fetch_add(rows as u64, Relaxed);
        counts.count_request(true, self.arrived.elapsed());
        self.rows.get().inspect(|(.., tally)| tally.add(0, rows));
    }

    /// Where to count its rows and how many they are, unless that has been done.
    fn close(&self) -> Option<(&Counts, usize)> {
        let known = self.rows.get().map(|(version, rows, _)| (&version.counts, *rows));
        self.is_open.swap(false, Relaxed).then(|| known.unwrap_or((&self.meter.unparsed, 1)))
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.miss(Cause::Client);
    }
}

impl Counts {
    fn count_request(&self, is_refused: bool, took: Duration) {
        let (count, total_us) = &self.requests[usize::from(is_refused)];
        count.fetch_add(1, Relaxed);
        total_us.fetch_add(took.as_micros() as u64, Relaxed);
        let unix_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
        self.last_unix_ms.store(unix_ms as u64, Relaxed);
    }

    fn outcomes(&self, model: &str, version: &str) -> Outcomes {
        let read = |counter: &AtomicU64| counter.load(Relaxed);
        Outcomes {
            model: model.into(),
            version: version.into(),
            exact: read(&self.exact),
            reconstructed: read(&self.reconstructed),
            refused: Cause::ALL
                .map(|it| (it.name().into(), read(&self.refused[it as usize])))
                .into(),
            latency: Histogram {
                counts: self.latency.each_ref().map(read),
                sum_us: read(&self.latency_sum_us),
            },
        }
    }
}

impl Meter {
    pub fn set_decode_threads(&self, threads: usize) {
        self.demand.lock().unwrap().decode_threads = threads;
    }

    /// What this version has been asked, as Triton would put it.
    pub fn statistics(&self, bundle: &Bundle) -> ModelStatistics {
        let (versions, nothing) = (self.versions.load(), Counts::default());
        let version = versions.iter().find(|it| it.digest == bundle.digest());
        let Counts { exact, reconstructed, requests, last_unix_ms, .. } =
            version.map_or(&nothing, |it| &it.counts);
        let [answered, refused] = requests.each_ref().map(|(count, total_us)| {
            Some(StatisticDuration {
                count: count.load(Relaxed),
                ns: 1000 * total_us.load(Relaxed),
            })
        });
        // A request's rows queue and run on several servers at once, so its time has no such parts.
        let untimed = answered.map(|it| StatisticDuration { ns: 0, ..it });
        let rows = exact.load(Relaxed) + reconstructed.load(Relaxed);
        ModelStatistics {
            name: bundle.manifest().model.clone(),
            version: bundle.manifest().version.clone(),
            last_inference: last_unix_ms.load(Relaxed),
            inference_count: rows,
            execution_count: rows,
            inference_stats: Some(InferStatistics {
                success: answered,
                fail: refused,
                queue: untimed,
                compute_input: untimed,
                compute_infer: answered,
                compute_output: untimed,
                cache_hit: Some(StatisticDuration::default()),
                cache_miss: Some(StatisticDuration::default()),
            }),
        }
    }

    /// A new one makes us forget those that are long gone, or every rollout would add series.
    fn version(&self, bundle: &Arc<Bundle>) -> Arc<Version> {
        if let Some(known) = self.versions.load().iter().find(|it| it.digest == bundle.digest()) {
            return known.clone();
        }
        let new = Arc::new(Version {
            bundle: Arc::downgrade(bundle),
            digest: bundle.digest(),
            model: bundle.manifest().model.clone(),
            name: bundle.manifest().version.clone(),
            counts: Counts::default(),
            tenants: Tenants::default(),
        });
        self.versions.rcu(|known| {
            let stays = |old: &&Arc<Version>| {
                let last =
                    UNIX_EPOCH + Duration::from_millis(old.counts.last_unix_ms.load(Relaxed));
                let is_recent = last.elapsed().unwrap_or_default() < REMEMBERED;
                (is_recent || old.bundle.strong_count() > 0)
                    && (&old.model, &old.name) != (&new.model, &new.name)
            };
            Vec::from_iter(known.iter().filter(stays).chain([&new]).cloned())
        });
        new
    }

    pub fn errors(&self) -> BTreeMap<String, u64> {
        let counts = self.errors.iter().map(|count| count.load(Relaxed));
        ERRORS.map(String::from).into_iter().zip(counts).collect()
    }

    pub fn usage(&self, times: &[ServiceTime]) -> Vec<Usage> {
        self.versions
            .load()
            .iter()
            .flat_map(|it| it.tenants.usage(&it.model, &it.name, times))
            .collect()
    }

    pub fn outcomes(&self) -> Vec<Outcomes> {
        let versions = self.versions.load();
        let named = versions.iter().map(|it| it.counts.outcomes(&it.model, &it.name));
        named.chain([self.unparsed.outcomes("", "")]).collect()
    }
}
