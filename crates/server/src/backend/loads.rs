//! Noticing that a running backend has loaded a model again, perhaps with other weights.
//!
//! Triton counts each model's inferences, and starts again from nothing with each load. So we read
//! that count after every answer, and before the answer is used.
//!
//! Behind a balancer the count falls too, whenever another Triton answers. But it then stays higher
//! than our own requests could have made a new count, and does so again and again.
//!
//! A name with no version can also pass to another version that was loaded long ago, whose count is
//! higher. Each answer says which version gave it.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use serde_json::Value;

/// Other clients of one Triton can make such a fall, but only once for each load. Two in this time
/// are taken for a balancer's.
const BALANCED_WITHIN: Duration = Duration::from_secs(3);

/// The answer is thrown away, and the model must pass its probes again.
#[derive(Debug, thiserror::Error)]
#[error("it has loaded the model again")]
pub struct Reloaded;

/// The answer came, so this is no fault of the query's.
#[derive(Debug, thiserror::Error)]
#[error("it does not say whether it has loaded the model again")]
pub struct Uncounted;

#[derive(Default)]
pub struct Loads(Mutex<Record>);

#[derive(Default)]
struct Record {
    seen: Seen,
    sent: u64,
    /// The last two falls that our own requests do not account for, newest first.
    odd_falls: [Option<Instant>; 2],
    has_warned: bool,
    /// That of the last answer.
    version: Option<Value>,
}

#[derive(Clone, Copy, Default)]
pub struct Seen {
    loads: u64,
    /// The highest count since it last fell.
    inferences: u64,
    answered: u64,
    /// So many of our requests had been answered before that count was asked for.
    answered_earlier: u64,
}

impl Loads {
    pub fn count(&self) -> u64 {
        self.0.lock().unwrap().seen.loads
    }

    /// What is known as an inference is sent.
    pub fn begin(&self) -> Seen {
        let record = &mut *self.0.lock().unwrap();
        record.sent += 1;
        record.seen
    }

    /// Takes the version that gave an answer. `upset` is as in [`note`](Self::note).
    pub fn note_version(&self, version: Value, upset: impl FnOnce()) -> Result<(), Reloaded> {
        let record = &mut *self.0.lock().unwrap();
        if record.version.replace(version).is_none_or(|last| record.version == Some(last)) {
            return Ok(());
        }
        upset();
        record.seen.loads += 1;
        Err(Reloaded)
    }

    /// Takes the count that was read after that inference, and says whether counts can be relied on.
    /// `upset` is called once for each load, before any other thread can see it.
    pub fn note(&self, before: Seen, count: u64, upset: impl FnOnce()) -> Result<bool, Reloaded> {
        let Record { seen, sent, odd_falls, has_warned, .. } = &mut *self.0.lock().unwrap();
        seen.answered += 1;
        if seen.loads != before.loads {
            return Err(Reloaded);
        }
        let is_balanced = odd_falls[1].is_some_and(|at| at.elapsed() < BALANCED_WITHIN);
        let has_fallen = count < before.inferences;
        let is_odd = has_fallen && count > *sent - before.answered_earlier;
        if has_fallen || count >= seen.inferences {
            (seen.inferences, seen.answered_earlier) = (count, before.answered);
        }
        if is_odd {
            *odd_falls = [Some(Instant::now()), odd_falls[0]];
        }
        if has_fallen && !(is_odd && is_balanced) {
            upset();
            seen.loads += 1;
            return Err(Reloaded);
        }
        if has_fallen && !std::mem::replace(has_warned, true) {
            tracing::warn!(
                "several Tritons seem to answer at `--backend`, so a model that is replaced in one \
                 may go unseen until the next check; give each a server of its own"
            );
        }
        Ok(!is_balanced)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_taken(loads: &Loads, count: u64) -> bool {
        loads.note(loads.begin(), count, || {}).is_ok()
    }

    #[test]
    fn every_load_is_seen_however_soon_it_follows_the_last() {
        let loads = Loads::default();
        assert!(is_taken(&loads, 1));
        for _ in 0..10 {
            assert!((2..20).all(|count| is_taken(&loads, count)));
            assert!(!is_taken(&loads, 1));
        }
    }
}
