//! Noticing that a running backend has loaded a model again, perhaps with other weights.
//!
//! Triton counts each model's inferences, and starts again from nothing with each load. So we read
//! that count after every answer, and before the answer is used.

use std::sync::Mutex;

/// The answer is thrown away, and the model must pass its probes again.
#[derive(Debug, thiserror::Error)]
#[error("it has loaded the model again")]
pub struct Reloaded;

/// The answer came, so this is no fault of the query's.
#[derive(Debug, thiserror::Error)]
#[error("it does not say whether it has loaded the model again")]
pub struct Uncounted;

#[derive(Default)]
pub struct Loads(Mutex<Seen>);

#[derive(Clone, Copy, Default)]
pub struct Seen {
    pub loads: u64,
    /// The highest count since the last of them.
    inferences: u64,
}

impl Loads {
    pub fn seen(&self) -> Seen {
        *self.0.lock().unwrap()
    }

    /// Takes a count that was asked for after `before` was seen. `upset` is called once for each
    /// load, before any other thread can see it.
    pub fn note(
        &self,
        before: Seen,
        inferences: u64,
        upset: impl FnOnce(),
    ) -> Result<(), Reloaded> {
        let seen = &mut *self.0.lock().unwrap();
        if seen.loads == before.loads && inferences < before.inferences {
            upset();
            *seen = Seen { loads: seen.loads + 1, inferences };
        }
        if seen.loads != before.loads {
            return Err(Reloaded);
        }
        seen.inferences = seen.inferences.max(inferences);
        Ok(())
    }
}
