//! The calls that one frontend has yet to say anything of. They fill the network even once they have ended here.

use std::time::Duration;

use super::CallId;
use crate::Time;

/// Later ones are not followed.
const MOST: usize = 256;

pub struct Sent {
    id: CallId,
    pub at: Time,
    pub timeout: Duration,
    pub has_ended: bool,
}

#[derive(Default)]
pub struct InTransit {
    /// Oldest first.
    calls: Vec<Sent>,
}

impl InTransit {
    pub fn iter(&self) -> impl Iterator<Item = &Sent> {
        self.calls.iter()
    }

    pub fn add(&mut self, id: CallId, timeout: Duration, now: Time) {
        if self.calls.len() < MOST {
            self.calls.push(Sent { id, at: now, timeout, has_ended: false });
        }
    }

    pub fn end(&mut self, id: CallId) {
        self.calls.iter_mut().filter(|it| it.id == id).for_each(|it| it.has_ended = true);
    }

    /// The frontend has read this call, and `held` it so long. If that is news, gives how long it took
    /// there and back, and its timeout.
    pub fn arrive(
        &mut self,
        id: CallId,
        held: Duration,
        now: Time,
    ) -> Option<(Duration, Duration)> {
        let sent = self.calls.remove(self.calls.iter().position(|it| it.id == id)?);
        self.forget_until(sent.at);
        Some(((now - sent.at).saturating_sub(held), sent.timeout))
    }

    /// Something that left at this `time` has arrived. It may have overtaken calls that are still open.
    pub fn forget_until(&mut self, time: Time) {
        self.calls.retain(|it| it.at > time || !it.has_ended);
    }
}
