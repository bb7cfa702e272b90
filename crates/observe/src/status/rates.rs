//! What frontends did between two snapshots.

use std::collections::BTreeMap;

use serde::Serialize;
use tailcut_core::frontend::Stats;

use crate::metrics::{FrontendSnapshot, Histogram, Outcomes};

/// Counts are of live queries, for each second.
#[derive(Default, Serialize)]
pub struct Rates {
    pub queries: f64,
    pub exact: f64,
    pub reconstructed: f64,
    /// Those of the reconstructions that stood in for a job that had no room.
    pub rebuilt_for_room: f64,
    pub missed: f64,
    /// By the name of the cause.
    pub missed_by: BTreeMap<String, f64>,
    pub extra_jobs: f64,
    pub background_answered: f64,
    pub background_refused: f64,
    /// By `MODEL/VERSION`.
    pub versions: BTreeMap<String, f64>,
    #[serde(skip)]
    pub latency: Histogram,
}

impl Rates {
    pub fn add(&mut self, before: &FrontendSnapshot, now: &FrontendSnapshot) {
        let rate =
            |old: u64, new: u64| new.saturating_sub(old) as f64 / (now.uptime_s - before.uptime_s);
        let extra = |it: &Stats| it.copies + it.resends + it.groups_by_size.iter().sum::<u64>();
        self.extra_jobs += rate(extra(&before.stats), extra(&now.stats));
        self.rebuilt_for_room += rate(before.stats.rebuilt_for_room, now.stats.rebuilt_for_room);

        let nothing = Outcomes::default();
        for new in &now.background {
            let old = same_version(&before.background, new).unwrap_or(&nothing);
            self.background_answered += rate(old.exact, new.exact);
            self.background_refused += rate(old.refused.values().sum(), new.refused.values().sum());
        }
        for new in &now.outcomes {
            let old = same_version(&before.outcomes, new).unwrap_or(&nothing);
            let mut missed = 0.0;
            for (cause, &count) in &new.refused {
                let rate = rate(old.refused.get(cause).copied().unwrap_or(0), count);
                if rate > 0.0 {
                    *self.missed_by.entry(cause.clone()).or_default() += rate;
                    missed += rate;
                }
            }
            let (exact, reconstructed) =
                (rate(old.exact, new.exact), rate(old.reconstructed, new.reconstructed));
            self.exact += exact;
            self.reconstructed += reconstructed;
            self.missed += missed;
            self.queries += exact + reconstructed + missed;
            let version = format!("{}/{}", new.model, new.version);
            *self.versions.entry(version).or_default() += exact + reconstructed + missed;
            for (bucket, count) in self.latency.counts.iter_mut().enumerate() {
                *count += new.latency.counts[bucket].saturating_sub(old.latency.counts[bucket]);
            }
        }
    }
}

fn same_version<'a>(all: &'a [Outcomes], like: &Outcomes) -> Option<&'a Outcomes> {
    all.iter().find(|it| (&it.model, &it.version) == (&like.model, &like.version))
}
