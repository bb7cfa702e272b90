//! What both kinds of node do with their counts.

use std::collections::BTreeMap;

use procfs_core::FromRead;
use procfs_core::process::StatM;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::text::{Text, render};

/// All that a node has counted since it started.
pub trait Snapshot: Serialize + DeserializeOwned + Clone + Default + Send + Sync + 'static {
    fn write(&self, text: &mut Text);

    /// What `/ready` says.
    fn is_ready(&self) -> bool;

    /// The body of `/metrics`.
    fn into_text(self) -> String {
        render(move |text| {
            self.write(text);
            write_process(text);
        })
    }
}

/// What `/snapshot` gives.
#[derive(Default, Serialize, Deserialize)]
pub struct Minute<S> {
    #[serde(flatten)]
    pub now: S,
    /// A minute ago, or else at the node's start.
    #[serde(default)]
    pub before: S,
}

/// The nodes that answered, by name.
pub type Minutes<S> = BTreeMap<String, Minute<S>>;

/// Under the names that every Prometheus client library uses.
fn write_process(text: &mut Text) {
    let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    text.counter("process_cpu_seconds_total", "User and system CPU time.")
        .value(cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9);
    if let Ok(pages) = StatM::from_file("/proc/self/statm") {
        let bytes = pages.resident * rustix::param::page_size() as u64;
        text.gauge("process_resident_memory_bytes", "Resident memory.").value(bytes);
    }
    text.gauge("tailcut_build_info", "Always 1, with the release as a label.")
        .with(&[("release", env!("CARGO_PKG_VERSION"))], 1);
}
