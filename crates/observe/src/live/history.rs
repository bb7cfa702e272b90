//! Turns the frontends' running totals into rates and percentiles over time.

use std::collections::{BTreeMap, VecDeque};
use std::time::{SystemTime, UNIX_EPOCH};

use serde::Serialize;
use tailcut_core::frontend::Stats;

use crate::metrics::{FrontendSnapshot, Histogram, Outcomes};

/// The nodes that answered, by name.
pub type Snapshots<S> = BTreeMap<String, S>;

/// A little more than the charts show.
const KEEP_S: f64 = 65.0;
/// Percentiles span this long, or the 99.9th would rest on too few answers.
const TAIL_SPAN_S: f64 = 5.0;

#[derive(Default, Serialize)]
#[serde(transparent)]
pub struct History {
    points: VecDeque<Point>,
    #[serde(skip)]
    last_heard: Snapshots<FrontendSnapshot>,
}

/// Counts are for each second.
#[derive(Default, Serialize)]
struct Point {
    unix_s: f64,
    exact: f64,
    reconstructed: f64,
    refused: f64,
    extra_jobs: f64,
    /// Queries, by `MODEL/VERSION`.
    versions: BTreeMap<String, f64>,
    /// The 50th, 99th and 99.9th percentiles of answers.
    tail_ms: [Option<f64>; 3],
    #[serde(skip)]
    latency: Histogram,
}

impl History {
    pub fn add(&mut self, frontends: Snapshots<FrontendSnapshot>) {
        let unix_s = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
        let (mut point, mut is_known) = (Point { unix_s, ..Point::default() }, false);
        for (name, now) in frontends {
            // A frontend that has restarted counts from zero again.
            if let Some(before) = self.last_heard.get(&name).filter(|it| it.uptime_s < now.uptime_s)
            {
                point.add(before, &now);
                is_known = true;
            }
            self.last_heard.insert(name, now);
        }
        self.points.retain(|old| unix_s - old.unix_s < KEEP_S);
        if is_known {
            let recent = self.points.iter().filter(|old| unix_s - old.unix_s < TAIL_SPAN_S);
            let mut latency = point.latency.clone();
            for old in recent {
                latency.counts.iter_mut().zip(old.latency.counts).for_each(|(sum, n)| *sum += n);
            }
            point.tail_ms = [0.5, 0.99, 0.999].map(|share| latency.quantile_ms(share));
            self.points.push_back(point);
        }
    }
}

impl Point {
    fn add(&mut self, before: &FrontendSnapshot, now: &FrontendSnapshot) {
        let rate =
            |old: u64, new: u64| new.saturating_sub(old) as f64 / (now.uptime_s - before.uptime_s);
        let extra = |it: &Stats| it.copies + it.resends + it.groups_by_size.iter().sum::<u64>();
        self.extra_jobs += rate(extra(&before.stats), extra(&now.stats));

        let nothing = Outcomes::default();
        for new in &now.outcomes {
            let is_same =
                |old: &&Outcomes| (&old.model, &old.version) == (&new.model, &new.version);
            let old = before.outcomes.iter().find(is_same).unwrap_or(&nothing);
            let (exact, reconstructed) =
                (rate(old.exact, new.exact), rate(old.reconstructed, new.reconstructed));
            let refused = rate(old.refused.values().sum(), new.refused.values().sum());
            self.exact += exact;
            self.reconstructed += reconstructed;
            self.refused += refused;
            let version = format!("{}/{}", new.model, new.version);
            *self.versions.entry(version).or_default() += exact + reconstructed + refused;
            for (bucket, count) in self.latency.counts.iter_mut().enumerate() {
                *count += new.latency.counts[bucket].saturating_sub(old.latency.counts[bucket]);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(uptime_s: f64, exact: u64) -> FrontendSnapshot {
        let outcomes = vec![Outcomes { exact, ..Outcomes::default() }];
        FrontendSnapshot { uptime_s, outcomes, ..FrontendSnapshot::default() }
    }

    #[test]
    fn a_missed_look_or_a_restart_makes_no_spike() {
        let mut history = History::default();
        let looks = [
            Some(after(10.0, 1000)),
            Some(after(11.0, 1100)),
            None,
            Some(after(13.0, 1300)),
            Some(after(0.5, 50)),
            Some(after(1.5, 150)),
        ];
        for look in looks {
            history.add(look.map(|snapshot| ("a".to_owned(), snapshot)).into_iter().collect());
        }
        assert_eq!(Vec::from_iter(history.points.iter().map(|point| point.exact)), [100.0; 3]);
    }
}
