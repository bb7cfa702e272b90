//! Notices when more servers are lost at once than one input can cost us.

use std::time::Duration;

use super::MOST_SERVERS;
use crate::Time;
use crate::frontend::LinkId;

const AT_ONCE: Duration = Duration::from_millis(100);

/// The servers lost within [`AT_ONCE`] of the first of them.
#[derive(Default)]
pub struct Outage(Vec<(LinkId, Time)>);

impl Outage {
    /// Call [`take_if_over`](Self::take_if_over) first.
    pub fn add(&mut self, link: LinkId, now: Time) {
        if self.0.iter().all(|&(known, _)| known != link) {
            self.0.push((link, now));
        }
    }

    /// When it began, if these losses are an outage.
    pub fn began(&self) -> Option<Time> {
        (self.0.len() > MOST_SERVERS).then(|| self.0[0].1)
    }

    /// When no later loss can be one of these.
    pub fn ends(&self) -> Option<Time> {
        self.0.first().map(|&(_, first)| first + AT_ONCE)
    }

    /// Forgets losses whose time is over. Returns when they began, if they were an outage.
    pub fn take_if_over(&mut self, now: Time) -> Option<Time> {
        self.ends().filter(|&end| now >= end)?;
        std::mem::take(self).began()
    }
}
