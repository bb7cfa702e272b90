//! Tells which misses fell in a pause of their own client, which no fleet can answer for.
//! They are counted as missed all the same.

use std::ops::Range;
use std::time::Duration;

use tailcut_workload::Ending;

/// A query that leaves this long after it was due shows that its client did not run meanwhile.
const PAUSE: Duration = Duration::from_millis(3);

/// For one thread of load.
pub struct Pauses {
    deadline: Duration,
    /// In order.
    pauses: Vec<Range<Duration>>,
    /// When each was due.
    misses: Vec<Duration>,
}

impl Pauses {
    pub fn new(deadline: Duration) -> Self {
        Self { deadline, pauses: Vec::new(), misses: Vec::new() }
    }

    pub fn sent(&mut self, due: Duration, at: Duration) {
        if at >= due + PAUSE {
            self.pauses.push(due..at);
        }
    }

    pub fn ended(&mut self, due: Duration, at: Duration, ending: Ending) {
        let is_answer = matches!(ending, Ending::Exact { .. } | Ending::Reconstructed { .. });
        if !is_answer || at > due + self.deadline {
            self.misses.push(due);
        }
    }

    pub fn count_and_reset(&mut self) -> u64 {
        let (pauses, misses) = (std::mem::take(&mut self.pauses), std::mem::take(&mut self.misses));
        let was_paused = |due: &&Duration| {
            let next = pauses.get(pauses.partition_point(|pause| pause.end < **due));
            next.is_some_and(|pause| pause.start <= **due + self.deadline)
        };
        misses.iter().filter(was_paused).count() as u64
    }
}
