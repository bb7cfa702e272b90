//! Strikes for the input of an [appeal](crate::frontend::trust::Appeal), which no client waits for.

use super::{Record, Strike, Strikes};
use crate::point::ServerId;
use crate::protocol::LinkId;
use crate::{Fingerprint, Time};

impl Record {
    /// Takes another frontend's silent servers, and says how many of them had been heard of already.
    pub(super) fn hear_silent(&mut self, servers: &[ServerId]) -> usize {
        let new = Vec::from_iter(servers.iter().filter(|it| !self.heard_silent.contains(it)));
        let repeats = servers.len() - new.len();
        self.heard_silent.extend(new);
        repeats
    }
}

impl Strikes {
    /// Whether it is in quarantine, and its wait is not over.
    pub fn is_refused(&self, input: Fingerprint, now: Time) -> bool {
        let quarantine = self.records.get(&input).and_then(Record::quarantine);
        quarantine.is_some_and(|it| now < it.began + it.wait)
    }

    /// The server has been lost with it. No re-send is about to clear that, so it is shared at once.
    pub fn strike_at_once(
        &mut self,
        input: Fingerprint,
        link: LinkId,
        silent: Option<ServerId>,
        now: Time,
    ) {
        let strike = Strike { link, given_at: now, share_at: now, is_lost: true, silent };
        self.records.entry(input).or_default().own.push(strike);
        self.struck(input, now);
        self.review_at = Some(now);
    }
}
