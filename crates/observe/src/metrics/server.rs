//! What a model server reports.

use serde::{Deserialize, Serialize};

use super::histogram::Histogram;
use super::snapshot::Snapshot;
use super::text::Text;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct ServerSnapshot {
    pub uptime_s: f64,
    pub lanes: u16,
    /// Frontends know of it, and can talk to it.
    pub joined: bool,
    pub draining: bool,
    /// Each loaded bundle's model and version.
    pub versions: Vec<(String, String)>,
    /// The model and version of each bundle that is out of service.
    pub withdrawn: Vec<(String, String)>,
    /// A version waits only for a second machine to confirm it, so a rolling update must go on to one.
    pub awaits_witness: bool,
    /// How often a model has gone wrong on its probes.
    pub lapses: u64,
    /// How often a frontend has said that another server's output differed from ours.
    pub disputes: u64,
    pub jobs: JobCounts,
    /// Lane time spent on jobs that were not redundant, over the number of lanes.
    pub demand_s: f64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct JobCounts {
    pub model_runs: u64,
    pub parity_runs: u64,
    pub busy: u64,
    pub cancelled: u64,
    pub not_serving: u64,
    pub failed: u64,
    pub undecodable: u64,
    pub lost: u64,
    /// Answered by the CPU, without a try in the backend or after one.
    pub on_cpu: u64,
    pub on_cpu_after_failure: u64,
    /// Answered with the help of other lanes.
    pub shared: u64,
    /// These two are of the jobs whose output was sent.
    pub queued: Histogram,
    pub ran: Histogram,
}

impl Snapshot for ServerSnapshot {
    fn is_ready(&self) -> bool {
        self.joined && !self.draining && (!self.versions.is_empty() || self.awaits_witness)
    }

    fn write(&self, text: &mut Text) {
        let jobs = &self.jobs;
        text.counter("tailcut_server_inferences_total", "Inferences started.")
            .with(&[("role", "model")], jobs.model_runs)
            .with(&[("role", "parity")], jobs.parity_runs);
        text.counter("tailcut_server_dropped_jobs_total", "Jobs that ended without an output.")
            .with(&[("reason", "busy")], jobs.busy)
            .with(&[("reason", "cancelled")], jobs.cancelled)
            .with(&[("reason", "not_serving")], jobs.not_serving)
            .with(&[("reason", "failed")], jobs.failed)
            .with(&[("reason", "undecodable")], jobs.undecodable)
            .with(&[("reason", "lost")], jobs.lost);
        text.counter(
            "tailcut_server_cpu_jobs_total",
            "Jobs that the CPU ran in a backend's place.",
        )
        .with(&[("backend", "skipped")], jobs.on_cpu)
        .with(&[("backend", "failed")], jobs.on_cpu_after_failure);
        text.counter("tailcut_server_shared_jobs_total", "Jobs that several lanes worked on.")
            .value(jobs.shared);
        text.histogram("tailcut_server_queue_seconds", "How long jobs waited for a lane.")
            .buckets(&[], &jobs.queued);
        text.histogram(
            "tailcut_server_run_seconds",
            "How long jobs had a lane, summed over their lanes.",
        )
        .buckets(&[], &jobs.ran);
        text.counter(
            "tailcut_server_demand_seconds_total",
            "Time on work that was not redundant. Its summed rate is the servers that traffic fills.",
        )
        .value(self.demand_s);
        text.gauge("tailcut_server_lanes", "How many jobs can run at once.")
            .value(u32::from(self.lanes));
        text.gauge("tailcut_server_draining", "1 once the server has been told to stop.")
            .value(u32::from(self.draining));
        text.gauge("tailcut_server_withdrawn", "Versions that are loaded, and out of service.")
            .value(self.withdrawn.len());
        text.counter(
            "tailcut_server_lapses_total",
            "Times that a model went wrong on known inputs.",
        )
        .value(self.lapses);
        text.counter(
            "tailcut_server_disputes_total",
            "Outputs that differed from another server's.",
        )
        .value(self.disputes);
        let mut loaded = text.gauge("tailcut_server_loaded", "1 for each version that is loaded.");
        for (model, version) in &self.versions {
            loaded.with(&[("model", model), ("version", version)], 1);
        }
    }
}
