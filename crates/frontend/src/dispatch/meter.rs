//! Counts what clients are told. It is fed at the edge and not by the core, because many requests
//! never reach the core, and an answer that it released in time may still be too late to leave.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant, UNIX_EPOCH};

use tailcut_bundle::Bundle;
use tailcut_core::Digest;
use tailcut_core::frontend::{Cause, Tenant};
use tailcut_observe::metrics::{FrontendSnapshot, Histogram, Outcomes, Usage};
use tailcut_transport::error::Error;
use tailcut_transport::grpc::proto::{InferStatistics, ModelStatistics, StatisticDuration};

use super::demand::{Decoding, Demand};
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

/// Only the thread that serves requests takes its lock.
#[derive(Default)]
pub struct Meter(Mutex<State>);

#[derive(Default)]
struct State {
    versions: Vec<Version>,
    /// Requests that failed before their rows were known, each as one query.
    unparsed: Counts,
    errors: [u64; ERRORS.len()],
    demand: Demand,
}

struct Version {
    bundle: Weak<Bundle>,
    digest: Digest,
    model: String,
    name: String,
    counts: Counts,
    /// With the answers that its servers' time has been charged for.
    tenants: Vec<(Tenant, Usage, u64)>,
}

#[derive(Default)]
struct Counts {
    live: Tally,
    /// It has only what live queries leave, so to refuse it is to miss no deadline.
    background: Tally,
    /// Whole requests and their time: those with every row answered, and then the rest.
    requests: [StatisticDuration; 2],
    last: Option<Instant>,
}

#[derive(Default)]
struct Tally {
    exact: u64,
    reconstructed: u64,
    refused: [u64; Cause::ALL.len()],
    latency: Histogram,
}

/// How the rows of one request ended.
#[derive(Default)]
pub struct RowCounts {
    exact: u64,
    reconstructed: u64,
    misses: Vec<Cause>,
}

impl RowCounts {
    pub fn of(rows: &[Result<Prediction, Miss>]) -> Self {
        let mut counts = Self::default();
        for row in rows {
            match row {
                Ok(Prediction { reconstructed: None, .. }) => counts.exact += 1,
                Ok(_) => counts.reconstructed += 1,
                Err(miss) => counts.misses.push(miss.cause),
            }
        }
        counts
    }

    /// The client gets none of the answers.
    pub fn refused(mut self, cause: Cause) -> Self {
        self.misses.extend((0..self.exact + self.reconstructed).map(|_| cause));
        Self { misses: self.misses, ..Self::default() }
    }
}

/// One request, from its arrival. It is counted once: when it ends, or else when it is dropped,
/// which is all that happens to a request whose client has gone.
pub struct Entry {
    meter: Arc<Meter>,
    arrived: Instant,
    is_background: AtomicBool,
    /// Until it has been counted, its rows, and whose they are once that is known.
    open: Mutex<Option<(usize, Option<Owner>)>>,
}

type Owner = (Digest, Tenant);

impl Entry {
    /// Only a request that `is_inference` can be a miss.
    pub fn new(meter: &Arc<Meter>, arrived: Instant, is_inference: bool) -> Arc<Self> {
        let open = Mutex::new(is_inference.then_some((1, None)));
        Arc::new(Self { meter: meter.clone(), arrived, is_background: false.into(), open })
    }

    pub fn set_background(&self, is_background: bool) {
        self.is_background.store(is_background, Relaxed);
    }

    /// For a request that fails before it is parsed, though it `declared` its rows.
    pub fn has_rows(&self, declared: Option<i64>, most: u32) {
        if let (Some((rows, _)), Some(declared)) = (&mut *self.open.lock().unwrap(), declared) {
            *rows = declared.clamp(1, most.into()) as usize;
        }
    }

    pub fn is_for(
        &self,
        bundle: &Arc<Bundle>,
        rows: usize,
        tenant: Tenant,
        name: impl FnOnce() -> String,
    ) {
        let Some(open) = &mut *self.open.lock().unwrap() else { return };
        *open = (rows, Some((bundle.digest(), tenant)));
        let state = &mut *self.meter.0.lock().unwrap();
        let Version { tenants, model, name: version, .. } = state.version(bundle);
        if let Err(at) = tenants.binary_search_by_key(&tenant.0, |it| it.0.0) {
            let (model, version) = (model.clone(), version.clone());
            let usage =
                Usage { model, version, tenant: name(), answered: 0, missed: 0, server_s: 0.0 };
            tenants.insert(at, (tenant, usage, 0));
        }
    }

    /// Its rows have their outcomes, which `took` this long.
    pub fn end(&self, rows: &RowCounts, took: Duration) {
        let Some((_, owner)) = self.open.lock().unwrap().take() else { return };
        let State { versions, unparsed, .. } = &mut *self.meter.0.lock().unwrap();
        let (mut counts, answers) = (unparsed, rows.exact + rows.reconstructed);
        let is_live = !self.is_background.load(Relaxed);
        if let Some((digest, tenant)) = owner {
            let Some(version) = versions.iter_mut().find(|it| it.digest == digest) else { return };
            if let Ok(at) = version.tenants.binary_search_by_key(&tenant.0, |it| it.0.0) {
                version.tenants[at].1.answered += answers;
                version.tenants[at].1.missed += if is_live { rows.misses.len() as u64 } else { 0 };
            }
            counts = &mut version.counts;
        }
        let took_us = took.as_micros() as u64;
        let tally = if is_live { &mut counts.live } else { &mut counts.background };
        tally.exact += rows.exact;
        tally.reconstructed += rows.reconstructed;
        rows.misses.iter().for_each(|&cause| tally.refused[cause as usize] += 1);
        tally.latency.counts[Histogram::bucket(took_us)] += answers;
        tally.latency.sum_us += answers * took_us;
        let requests = &mut counts.requests[usize::from(!rows.misses.is_empty())];
        (requests.count, requests.ns) =
            (requests.count + 1, requests.ns.wrapping_add(1000 * took_us));
        counts.last = Some(self.arrived + took);
    }

    pub fn fail(&self, error: &Error) {
        let index = ERRORS.iter().position(|&known| known == error.reason.word());
        self.meter.0.lock().unwrap().errors[index.unwrap_or(ERRORS.len() - 1)] += 1;
        self.miss(error.cause);
    }

    pub fn failed(&self, error: Error) -> Error {
        self.fail(&error);
        error
    }

    fn miss(&self, cause: Cause) {
        let Some((rows, _)) = *self.open.lock().unwrap() else { return };
        let rows = RowCounts { misses: vec![cause; rows], ..RowCounts::default() };
        self.end(&rows, self.arrived.elapsed());
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.miss(Cause::Client);
    }
}

impl Counts {
    fn add_to(&self, snapshot: &mut FrontendSnapshot, model: &str, version: &str) {
        snapshot.outcomes.push(self.live.outcomes(model, version));
        snapshot.background.push(self.background.outcomes(model, version));
    }
}

impl Tally {
    fn outcomes(&self, model: &str, version: &str) -> Outcomes {
        Outcomes {
            model: model.into(),
            version: version.into(),
            exact: self.exact,
            reconstructed: self.reconstructed,
            refused: Cause::ALL.map(|it| (it.name().into(), self.refused[it as usize])).into(),
            latency: self.latency.clone(),
        }
    }
}

impl State {
    /// A new one makes us forget those that are long gone, or every rollout would add series.
    fn version(&mut self, bundle: &Arc<Bundle>) -> &mut Version {
        let digest = bundle.digest();
        if let Some(known) = self.versions.iter().position(|it| it.digest == digest) {
            return &mut self.versions[known];
        }
        let (model, name) = (bundle.manifest().model.clone(), bundle.manifest().version.clone());
        self.versions.retain(|old| {
            let is_recent = old.counts.last.is_some_and(|it| it.elapsed() < REMEMBERED);
            (is_recent || old.bundle.strong_count() > 0)
                && (&old.model, &old.name) != (&model, &name)
        });
        let (bundle, (counts, tenants)) = (Arc::downgrade(bundle), Default::default());
        self.versions.push_mut(Version { bundle, digest, model, name, counts, tenants })
    }
}

impl Meter {
    pub fn set_decode_threads(&self, threads: usize) {
        self.0.lock().unwrap().demand.decode_threads = threads;
    }

    pub fn decoding(&self) -> Arc<Decoding> {
        self.0.lock().unwrap().demand.decoding.clone()
    }

    /// What this version has been asked, as Triton would put it.
    pub fn statistics(&self, bundle: &Bundle) -> ModelStatistics {
        let (state, nothing) = (self.0.lock().unwrap(), Counts::default());
        let version = state.versions.iter().find(|it| it.digest == bundle.digest());
        let counts = version.map_or(&nothing, |it| &it.counts);
        let [answered, refused] = counts.requests.map(Some);
        let rows = counts.live.exact + counts.live.reconstructed + counts.background.exact;
        // A request's rows queue and run on several servers at once, so its time has no such parts.
        let untimed = answered.map(|it| StatisticDuration { ns: 0, ..it });
        let last = counts.last.and_then(|it| UNIX_EPOCH.elapsed().ok()?.checked_sub(it.elapsed()));
        ModelStatistics {
            name: bundle.manifest().model.clone(),
            version: bundle.manifest().version.clone(),
            last_inference: last.unwrap_or_default().as_millis() as u64,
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

    /// Charges tenants' answers since the last call at their version's median time, once that is known.
    /// Servers do not know whose a job is, and a parity job serves several queries.
    pub(super) fn add_to(&self, snapshot: &mut FrontendSnapshot) {
        let State { versions, unparsed, errors, demand } = &mut *self.0.lock().unwrap();
        for Version { model, name, counts, tenants, .. } in versions {
            counts.add_to(snapshot, model, name);
            let time =
                snapshot.service_times.iter().find(|it| (&it.model, &it.version) == (model, name));
            for (_, usage, charged) in tenants {
                if let Some(time) = time {
                    let new = usage.answered - std::mem::replace(charged, usage.answered);
                    usage.server_s += new as f64 * time.median_ms / 1e3;
                }
                snapshot.usage.push(usage.clone());
            }
        }
        unparsed.add_to(snapshot, "", "");
        snapshot.errors = ERRORS.map(String::from).into_iter().zip(*errors).collect();
        snapshot.demand_s = demand.seconds();
    }
}
