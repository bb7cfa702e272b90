//! Turns the frontends' running totals into rates and percentiles over time.

use std::collections::{BTreeMap, VecDeque};
use std::time::{SystemTime, UNIX_EPOCH};

use serde::Serialize;

use crate::metrics::{FrontendSnapshot, Minute, Minutes};
use crate::status::Rates;

/// A little more than the charts show.
const KEEP_S: f64 = 65.0;
/// Percentiles span this long, or the 99.9th would rest on too few answers.
const TAIL_SPAN_S: f64 = 5.0;

#[derive(Default, Serialize)]
#[serde(transparent)]
pub struct History {
    points: VecDeque<Point>,
    #[serde(skip)]
    last_heard: BTreeMap<String, FrontendSnapshot>,
}

#[derive(Default, Serialize)]
struct Point {
    unix_s: f64,
    #[serde(flatten)]
    rates: Rates,
    /// The 50th, 99th and 99.9th percentiles of answers.
    tail_ms: [Option<f64>; 3],
}

impl History {
    pub fn add(&mut self, frontends: Minutes<FrontendSnapshot>) {
        let unix_s = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
        let (mut point, mut is_known) = (Point { unix_s, ..Point::default() }, false);
        for (name, Minute { now, .. }) in frontends {
            // A frontend that has restarted counts from zero again.
            if let Some(before) = self.last_heard.get(&name).filter(|it| it.uptime_s < now.uptime_s)
            {
                point.rates.add(before, &now);
                is_known = true;
            }
            self.last_heard.insert(name, now);
        }
        self.points.retain(|old| unix_s - old.unix_s < KEEP_S);
        if is_known {
            let recent = self.points.iter().filter(|old| unix_s - old.unix_s < TAIL_SPAN_S);
            let mut latency = point.rates.latency.clone();
            for old in recent {
                latency
                    .counts
                    .iter_mut()
                    .zip(old.rates.latency.counts)
                    .for_each(|(sum, n)| *sum += n);
            }
            point.tail_ms = [0.5, 0.99, 0.999].map(|share| latency.quantile_ms(share));
            self.points.push_back(point);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::metrics::Outcomes;

    fn after(uptime_s: f64, exact: u64) -> Minute<FrontendSnapshot> {
        let outcomes = vec![Outcomes { exact, ..Outcomes::default() }];
        let now = FrontendSnapshot { uptime_s, outcomes, ..FrontendSnapshot::default() };
        Minute { now, ..Minute::default() }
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
        assert_eq!(
            Vec::from_iter(history.points.iter().map(|point| point.rates.exact)),
            [100.0; 3]
        );
    }
}
