//! Tells which misses are the load generator's own doing. They are counted as missed all the same.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;

use crate::record::{Entry, Log};

/// A query that leaves this long after it was due shows that its client did not run meanwhile.
const PAUSE: Duration = Duration::from_millis(3);

/// Those of one thread of load, in order.
#[derive(Default)]
pub struct Pauses(Vec<Range<Duration>>);

impl Pauses {
    pub fn of(log: &Log) -> Result<Self> {
        let mut pauses = Vec::<Range<Duration>>::new();
        for entry in log.entries() {
            match (entry?, pauses.last_mut()) {
                (Entry::Sent { due, at, .. }, Some(last))
                    if due <= last.end && at >= due + PAUSE =>
                {
                    last.end = at;
                }
                (Entry::Sent { due, at, .. }, _) if at >= due + PAUSE => pauses.push(due..at),
                _ => {}
            }
        }
        Ok(Self(pauses))
    }

    /// How much of this time they took.
    pub fn within(&self, time: Range<Duration>) -> Duration {
        let later = &self.0[self.0.partition_point(|pause| pause.end < time.start)..];
        let overlapping = later.iter().take_while(|pause| pause.start < time.end);
        overlapping.map(|it| it.end.min(time.end).saturating_sub(it.start.max(time.start))).sum()
    }
}
