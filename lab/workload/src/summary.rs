//! The result of a run, as JSON (through serde) and as a table.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use tailcut_core::frontend::Cause;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Counts {
    pub offered: u64,
    pub exact: u64,
    pub reconstructed: u64,
    pub refused: u64,
    pub late: u64,
    /// Those of the late that were not refusals.
    pub late_answers: u64,
    pub broken: u64,
}

impl Counts {
    pub fn answered(&self) -> u64 {
        self.exact + self.reconstructed
    }

    pub fn missed(&self) -> f64 {
        self.per_query((self.refused + self.late + self.broken) as f64)
    }

    pub fn per_query(&self, total: f64) -> f64 {
        total / self.offered.max(1) as f64
    }

    pub(crate) fn add(&mut self, other: &Self) {
        self.offered += other.offered;
        self.exact += other.exact;
        self.reconstructed += other.reconstructed;
        self.refused += other.refused;
        self.late += other.late;
        self.late_answers += other.late_answers;
        self.broken += other.broken;
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Summary {
    #[serde(flatten)]
    pub counts: Counts,
    pub violations: u64,
    pub missed: f64,
    /// Every missed query, under the name of its cause.
    pub missed_by: BTreeMap<&'static str, u64>,
    /// The share of queries that got a reconstruction.
    pub rebuilt: f64,
    pub good: f64,
    pub worst_second_missed: f64,
    pub worst_frontend_missed: f64,
    /// `None` is infinite: too many queries were missed.
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
    /// How long refused clients waited to hear so. `None` if there were none.
    pub refusal_p50_ms: Option<f64>,
    pub refusal_p99_ms: Option<f64>,
    pub work: f64,
    pub cost: f64,
    /// The share of the bytes between nodes that left their zone.
    pub cross_zone: f64,
    pub servers: usize,
    pub rollouts_finished: usize,
    /// Queries by the measured second in which they were due.
    pub seconds: Vec<Counts>,
    /// Queries that were sent again, each time counted.
    pub retries: u64,
    /// What `missed` would be if only each query's first attempt counted.
    pub first_try_missed: f64,
    /// By name, each of the workload's `traffic.streams`.
    pub streams: BTreeMap<String, StreamSummary>,
}

/// One stream's part of a [`Summary`], whose fields mean the same.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct StreamSummary {
    pub deadline_ms: f64,
    #[serde(flatten)]
    pub counts: Counts,
    pub missed: f64,
    pub missed_by: BTreeMap<&'static str, u64>,
    pub rebuilt: f64,
    pub worst_second_missed: f64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
}

/// A label and its value, as printed.
pub type Row = (&'static str, String);

fn percent(share: f64) -> String {
    format!("{:.4}%", share * 100.0)
}

fn ms(latency: Option<f64>, none: &str) -> String {
    latency.map_or(none.into(), |ms| format!("{ms:.1} ms"))
}

fn causes(missed_by: &BTreeMap<&'static str, u64>) -> impl Iterator<Item = Row> {
    let count = |cause: Cause| missed_by.get(cause.name()).map(u64::to_string);
    Cause::ALL.map(|it| (it.name(), count(it).unwrap_or_default())).into_iter()
}

impl StreamSummary {
    pub fn rows(&self) -> Vec<Row> {
        let mut rows = vec![
            ("deadline", ms(Some(self.deadline_ms), "")),
            ("offered", self.counts.offered.to_string()),
            ("missed", percent(self.missed)),
            ("missed, worst second", percent(self.worst_second_missed)),
            ("rebuilt", percent(self.rebuilt)),
            ("p50", ms(self.p50_ms, "missed")),
            ("p99", ms(self.p99_ms, "missed")),
        ];
        rows.splice(3..3, causes(&self.missed_by));
        rows
    }
}

impl Summary {
    pub fn rows(&self) -> Vec<Row> {
        let if_retried = |value| if self.retries > 0 { value } else { String::new() };
        let mut rows = vec![
            ("missed", percent(self.missed)),
            ("good", percent(self.good)),
            ("rebuilt", percent(self.rebuilt)),
            ("violations", self.violations.to_string()),
            ("p50", ms(self.p50_ms, "missed")),
            ("p99", ms(self.p99_ms, "missed")),
            ("p99.9", ms(self.p999_ms, "missed")),
            ("offered", self.counts.offered.to_string()),
            ("  exact", self.counts.exact.to_string()),
            ("  reconstructed", self.counts.reconstructed.to_string()),
            ("  refused", self.counts.refused.to_string()),
            ("  late", self.counts.late.to_string()),
            ("  broken", self.counts.broken.to_string()),
            ("retries", if_retried(self.retries.to_string())),
            ("missed, first try", if_retried(percent(self.first_try_missed))),
            ("missed, worst second", percent(self.worst_second_missed)),
            ("missed, worst frontend", percent(self.worst_frontend_missed)),
            ("time to refuse, p50", ms(self.refusal_p50_ms, "-")),
            ("inferences per query", format!("{:.3}", self.work)),
            ("cost per query", format!("{:.3}", self.cost)),
            (
                "left their zone",
                Some(self.cross_zone).filter(|&it| it > 0.0).map(percent).unwrap_or_default(),
            ),
            ("servers", self.servers.to_string()),
            ("rollouts finished", self.rollouts_finished.to_string()),
        ];
        rows.splice(3..3, causes(&self.missed_by));
        rows
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&table(&[("", self.rows())]))
    }
}

/// Lays out runs with the same rows side by side, each under its title. Empty rows are left out.
pub fn table(columns: &[(&str, Vec<Row>)]) -> String {
    let mut text = String::new();
    let mut line = |label: &str, cells: Vec<&str>| {
        let cells: String = cells.iter().map(|cell| format!("{cell:>16}")).collect();
        text += &format!("{label:<26}{cells}\n");
    };
    if columns.iter().any(|(title, _)| !title.is_empty()) {
        line("", columns.iter().map(|(title, _)| *title).collect());
    }
    for (index, (label, _)) in columns.first().into_iter().flat_map(|(_, rows)| rows).enumerate() {
        let cells = Vec::from_iter(columns.iter().map(|(_, rows)| rows[index].1.as_str()));
        match Cause::named(label) {
            _ if cells.iter().all(|cell| cell.is_empty()) => {}
            Some(_) => line(&format!("missed by {label}"), cells),
            None => line(label, cells),
        }
    }
    text
}
