//! When each address in a log was a server. Pods are replaced and added, and an address may return.

use super::{quantile, sorted};
use crate::log::{Log, Request};

/// An address is out of service while it gets nothing for this share of the log, and for this many
/// times the mean gap between its requests.
const ABSENT_SHARE: f64 = 0.05;
const ABSENT_GAPS: f64 = 30.0;

/// The starts and the ends of all servers' spells of service, each in order.
pub struct Service {
    starts: Vec<f64>,
    ends: Vec<f64>,
}

impl Service {
    pub fn of(log: &Log) -> Self {
        let mut spells = Vec::new();
        for requests in &log.servers {
            let mean_gap_s = log.span_s / requests.len() as f64;
            let absent_s = (ABSENT_SHARE * log.span_s).max(ABSENT_GAPS * mean_gap_s);
            let end_of = |spell: &[Request]| spell.iter().map(|it| it.end).fold(0.0, f64::max);
            let own = requests.chunk_by(|before, next| next.start - before.end < absent_s);
            spells.extend(own.map(|spell| spell[0].start..end_of(spell)));
        }
        Self {
            starts: sorted(spells.iter().map(|it| it.start)),
            ends: sorted(spells.iter().map(|it| it.end)),
        }
    }

    pub fn count_at(&self, time: f64) -> usize {
        let ended = self.ends.partition_point(|&end| end < time);
        self.starts.partition_point(|&start| start <= time) - ended
    }

    /// As many as the median of these requests found.
    pub fn typical_count<'a>(&self, requests: impl Iterator<Item = &'a Request>) -> usize {
        quantile(&sorted(requests.map(|it| self.count_at(it.start) as f64)), 0.5) as usize
    }

    pub fn server_seconds(&self) -> f64 {
        self.ends.iter().zip(&self.starts).map(|(end, start)| end - start).sum()
    }
}
