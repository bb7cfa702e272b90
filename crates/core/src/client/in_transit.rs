//! The calls that one frontend has yet to say anything of. They fill the network even once they have ended here.

use std::collections::VecDeque;
use std::time::Duration;

use super::CallId;
use crate::Time;

/// Later ones are not followed.
const MOST: usize = 256;

#[derive(Default)]
pub struct InTransit {
    /// Oldest first, each with when it was sent and its timeout.
    calls: VecDeque<(CallId, Time, Duration)>,
}

impl InTransit {
    pub fn len(&self) -> usize {
        self.calls.len()
    }

    pub fn unexpired(&self, now: Time) -> usize {
        self.calls.iter().filter(|&&(_, sent_at, timeout)| now < sent_at + timeout).count()
    }

    pub fn add(&mut self, id: CallId, timeout: Duration, now: Time) {
        if self.calls.len() < MOST {
            self.calls.push_back((id, now, timeout));
        }
    }

    /// The frontend has read this call and all before it, and `held` it so long. If that is news, gives
    /// how long it took there and back, and its timeout.
    pub fn arrive(
        &mut self,
        id: CallId,
        held: Duration,
        now: Time,
    ) -> Option<(Duration, Duration)> {
        let at = self.calls.iter().position(|it| it.0 == id)?;
        let (_, sent_at, timeout) = self.calls.drain(..=at).next_back()?;
        Some(((now - sent_at).saturating_sub(held), timeout))
    }

    /// It has answered a ping that left at this `time`.
    pub fn forget_until(&mut self, time: Time) {
        self.calls.retain(|it| it.1 > time);
    }
}
