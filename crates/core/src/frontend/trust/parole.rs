//! When to try a server again that has been acquitted, and has kept the input.
//!
//! Those that bore it out may have been wrong alike, and only the majority for a while. So it has a
//! [rehearing](super::appeal) as soon as our servers change, and more and more seldom while they do not.

use std::time::Duration;

use super::probation::Culprit;
use crate::Time;
use crate::frontend::servers::Servers;
use crate::protocol::LinkId;

const FIRST_WAIT: Duration = Duration::from_secs(1);
const LONGEST_WAIT: Duration = Duration::from_secs(64);

#[derive(Default)]
pub struct Paroles {
    /// The one that has waited longest is first.
    queue: Vec<Parole>,
    /// The last [roll call](Servers::roll_call).
    roll: Vec<(LinkId, usize)>,
}

struct Parole {
    culprit: Culprit,
    /// It says so again with each offer, unless it has been restarted.
    link: LinkId,
    next_at: Time,
    wait: Duration,
}

impl Paroles {
    pub fn add(&mut self, link: LinkId, culprit: Culprit, servers: &Servers) {
        self.queue.retain(|it| it.culprit != culprit);
        self.queue.push(Parole { culprit, link, next_at: Time::ZERO, wait: FIRST_WAIT });
        self.drop_ended(servers);
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    fn drop_ended(&mut self, servers: &Servers) {
        self.queue.retain(|it| servers.is_blameless(it.link, it.culprit.bundle));
    }

    /// The next that is due a rehearing, and `can_be_heard`.
    pub fn next(
        &mut self,
        can_be_heard: impl Fn(Culprit) -> bool,
        servers: &Servers,
        now: Time,
    ) -> Option<(LinkId, Culprit)> {
        self.drop_ended(servers);
        if !self.queue.is_empty() && !servers.roll_call().eq(self.roll.iter().copied()) {
            self.roll = servers.roll_call().collect();
            self.queue.iter_mut().for_each(|it| (it.next_at, it.wait) = (now, FIRST_WAIT));
        }
        let at = self.queue.iter().position(|it| now >= it.next_at && can_be_heard(it.culprit))?;
        self.queue[at..].rotate_left(1);
        let parole = self.queue.last_mut()?;
        (parole.next_at, parole.wait) = (now + parole.wait, LONGEST_WAIT.min(2 * parole.wait));
        Some((parole.link, parole.culprit))
    }
}
