//! The calls that one frontend has yet to say anything of. They fill the network even once they have ended here.

use std::collections::VecDeque;
use std::time::Duration;

use super::CallId;
use crate::Time;

const MOST: usize = 256;

/// Oldest first, each with when it was sent and its timeout.
#[derive(Default)]
pub struct InTransit(VecDeque<(CallId, Time, Duration)>);

impl InTransit {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn add(&mut self, id: CallId, timeout: Duration, now: Time) {
        if self.0.len() < MOST {
            self.0.push_back((id, now, timeout));
        }
    }

    /// The frontend has read this call, and so all before it. If that is news, gives when it was sent and its timeout.
    pub fn arrive(&mut self, id: CallId) -> Option<(Time, Duration)> {
        let at = self.0.iter().position(|it| it.0 == id)?;
        self.0.drain(..=at).next_back().map(|(_, sent_at, timeout)| (sent_at, timeout))
    }

    pub fn forget_until(&mut self, time: Time) {
        self.0.retain(|it| it.1 > time);
    }
}
