//! The last look at the clock, which keeps an answer from leaving after its deadline.
//!
//! An answer may be made in time and then wait: behind another response, for its connection's task,
//! or through a freeze. So the code that writes it looks once more, and sends a refusal if it is late.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tailcut_core::frontend::Refusal;

use crate::error::{Error, Reason};

/// A request whose age is known this well is told that its deadline has passed.
const SLIGHT_DOUBT: Duration = Duration::from_millis(6);

/// Empty until the request's service has found it out.
pub(crate) type Deadline = Arc<Mutex<Option<Instant>>>;

/// One request's deadline. Its service finds that out, and its connection holds the answer to it.
#[derive(Clone, Default)]
pub struct Due {
    pub(crate) deadline: Deadline,
    witness: Arc<Mutex<Witness>>,
    /// The request may have come this much later than its deadline counts from.
    doubt: Duration,
}

/// Hears of the last look's refusal, or that there was none. An answer that gets no such look, as on a
/// relay or when its client has gone, stands.
#[derive(Default)]
struct Witness(Option<Box<Hear>>);
type Hear = dyn FnOnce(Option<&Error>) + Send;

impl Witness {
    fn tell(&mut self, refusal: Option<&Error>) {
        if let Some(hear) = self.0.take() {
            hear(refusal);
        }
    }
}

impl Drop for Witness {
    fn drop(&mut self) {
        self.tell(None);
    }
}

impl Due {
    pub(crate) fn new(doubt: Duration) -> Self {
        Self { doubt, ..Self::default() }
    }

    pub fn set(&self, deadline: Instant) {
        *self.deadline.lock().unwrap() = Some(deadline);
    }

    /// The time that it had left at `then`, once its deadline is known.
    pub(crate) fn left_at(&self, then: Instant) -> Option<Duration> {
        self.deadline.lock().unwrap().map(|deadline| deadline - then)
    }

    /// For a request that turns out to have come up to `doubt` before it was thought to.
    pub(crate) fn sooner_by(self, doubt: Duration) -> Self {
        self.deadline.lock().unwrap().iter_mut().for_each(|deadline| *deadline -= doubt);
        Self { doubt: self.doubt + doubt, ..self }
    }

    /// Gives the refusal that must take an answer's place, if it is too late for one.
    pub fn check(&self) -> Result<(), Error> {
        let is_late = self.deadline.lock().unwrap().is_some_and(|it| it <= Instant::now());
        if is_late { Err(self.explain(Error::too_late("answered"))) } else { Ok(()) }
    }

    /// Calls `hear` once it is known whether a refusal takes the answer's place.
    pub fn on_leaving(&self, hear: impl FnOnce(Option<&Error>) + Send + 'static) {
        let witness = &mut self.witness.lock().unwrap().0;
        let mut earlier = Witness(witness.take());
        *witness = Some(Box::new(move |refusal| {
            earlier.tell(refusal);
            hear(refusal);
        }));
    }

    /// For a part of the answer, which has a deadline of its own and leaves with the rest.
    pub fn part(&self) -> Self {
        Self { deadline: Deadline::default(), ..self.clone() }
    }

    /// The [`check`](Self::check) that comes just before the write.
    pub(crate) fn last_look(&self) -> Result<(), Error> {
        let outcome = self.check();
        self.witness.lock().unwrap().tell(outcome.as_ref().err());
        outcome
    }

    /// Whether the request may have had time left, for all that we know.
    pub fn is_in_doubt(&self) -> bool {
        let may_be_ahead = |deadline| Instant::now() < deadline + self.doubt;
        self.doubt > SLIGHT_DOUBT && self.deadline.lock().unwrap().is_none_or(may_be_ahead)
    }

    /// A refusal says `deadline` only if that is known to be true.
    pub fn explain(&self, error: Error) -> Error {
        if error.reason != Reason::Refused(Refusal::Deadline) || !self.is_in_doubt() {
            return error;
        }
        let advice = "the request waited unread while this process was paused or busy, and may \
                      have run out of time; send it again";
        Error::overloaded(advice).because(error.cause)
    }
}
