//! The last look at the clock, which keeps an answer from leaving after its deadline.
//!
//! An answer may be made in time and then wait: behind another response, for its connection's task,
//! or through a freeze. So the code that writes it looks once more, and sends a refusal if it is late.

use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use tailcut_core::frontend::Refusal;

use crate::error::{Error, Reason};

/// A request whose age is known this well is told that its deadline has passed.
const SLIGHT_DOUBT: Duration = Duration::from_millis(6);

/// One request's deadline. Its service finds that out, and its connection holds the answer to it.
#[derive(Clone, Default)]
pub struct Due(Arc<Mutex<State>>);

#[derive(Default)]
pub(crate) struct WeakDue(Weak<Mutex<State>>);

#[derive(Default)]
struct State {
    deadline: Option<Instant>,
    /// The request may have come this much later than its deadline counts from.
    doubt: Duration,
    /// Its `timeout` could not be read.
    is_a_guess: bool,
    callbacks: Vec<Box<Callback>>,
    /// That of the request which this is a part of.
    whole: Option<Due>,
}

type Callback = dyn FnOnce(Option<&Error>) + Send;

/// An answer that is not checked before a write, as on a relay or when its client has gone, stands.
impl Drop for State {
    fn drop(&mut self) {
        self.callbacks.drain(..).for_each(|callback| callback(None));
    }
}

impl WeakDue {
    pub fn upgrade(&self) -> Option<Due> {
        self.0.upgrade().map(Due)
    }
}

impl Due {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    pub(crate) fn downgrade(&self) -> WeakDue {
        WeakDue(Arc::downgrade(&self.0))
    }

    pub fn set(&self, deadline: Instant) {
        self.state().deadline = Some(deadline);
    }

    pub fn call_a_guess(&self) {
        self.state().is_a_guess = true;
    }

    /// The time that it had left at `then`, once its deadline is known.
    pub(crate) fn left_at(&self, then: Instant) -> Option<Duration> {
        self.state().deadline.map(|deadline| deadline - then)
    }

    /// For a request that may have come up to `doubt` before it was thought to.
    pub(crate) fn add_doubt(&self, doubt: Duration) {
        let state = &mut *self.state();
        state.deadline = state.deadline.map(|deadline| deadline - doubt);
        state.doubt += doubt;
    }

    /// Gives the refusal that must take an answer's place, if it is too late for one.
    pub fn check(&self) -> Result<(), Error> {
        let is_late = self.state().deadline.is_some_and(|it| it <= Instant::now());
        if is_late { Err(self.explain(Error::too_late("answered"))) } else { Ok(()) }
    }

    /// Calls `callback` once it is known whether a refusal takes the answer's place.
    pub fn on_leaving(&self, callback: impl FnOnce(Option<&Error>) + Send + 'static) {
        let whole = self.state().whole.clone();
        whole.as_ref().unwrap_or(self).state().callbacks.push(Box::new(callback));
    }

    /// For a part of the answer, which has a deadline of its own and leaves with the rest.
    pub fn part(&self) -> Self {
        let (doubt, whole) = (self.state().doubt, Some(self.clone()));
        Self(Arc::new(Mutex::new(State {
            deadline: None,
            doubt,
            is_a_guess: false,
            callbacks: Vec::new(),
            whole,
        })))
    }

    pub(crate) fn check_before_write(&self) -> Result<(), Error> {
        let outcome = self.check();
        self.has_left(outcome.as_ref().err());
        outcome
    }

    pub(crate) fn deadline(&self) -> Option<Instant> {
        self.state().deadline
    }

    /// Its answer has, or else this `refusal`.
    pub fn has_left(&self, refusal: Option<&Error>) {
        let callbacks = std::mem::take(&mut self.state().callbacks);
        callbacks.into_iter().for_each(|callback| callback(refusal));
    }

    /// Whether the request may have had time left, for all that we know.
    pub fn is_in_doubt(&self) -> bool {
        let State { deadline, doubt, is_a_guess, .. } = *self.state();
        is_a_guess
            || doubt > SLIGHT_DOUBT
                && deadline.is_none_or(|deadline| Instant::now() < deadline + doubt)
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
