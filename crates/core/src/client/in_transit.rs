//! The calls that one frontend has yet to say anything of. They fill the network even once they have ended here.

use std::collections::VecDeque;
use std::time::Duration;

use super::CallId;
use crate::Time;

/// Later ones are not followed.
const MOST: usize = 256;
/// The quickest trip is kept for one or two of these, or a longer way would pass for a queue for ever.
const PERIOD: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct InTransit {
    /// Oldest first, each with when it was sent and its timeout.
    calls: VecDeque<(CallId, Time, Duration)>,
    /// The quickest trips of the last period and of this one, and when this one ends.
    quickest: Option<([Duration; 2], Time)>,
}

impl InTransit {
    pub fn len(&self) -> usize {
        self.calls.len()
    }

    pub fn add(&mut self, id: CallId, timeout: Duration, now: Time) {
        if self.calls.len() < MOST {
            self.calls.push_back((id, now, timeout));
        }
    }

    /// The frontend has read this call and all before it, and `held` it so long. If that is news, gives
    /// how long the call queued on its way, and its timeout.
    pub fn arrive(
        &mut self,
        id: CallId,
        held: Duration,
        now: Time,
    ) -> Option<(Duration, Duration)> {
        let at = self.calls.iter().position(|it| it.0 == id)?;
        let (_, sent_at, timeout) = self.calls.drain(..=at).next_back()?;
        let trip = (now - sent_at).saturating_sub(held);
        let ([last, this], ends_at) = self.quickest.get_or_insert(([trip; 2], now));
        if now >= *ends_at {
            (*last, *this, *ends_at) = (*this, trip, now + PERIOD);
        }
        *this = trip.min(*this);
        Some((trip - timeout.min(*last).min(*this), timeout))
    }

    /// It has answered a ping that left at this `time`.
    pub fn forget_until(&mut self, time: Time) {
        self.calls.retain(|it| it.1 > time);
    }
}
