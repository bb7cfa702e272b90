//! Keeps the host told of the node's [`Announcement`].

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until};

use super::Host;
use super::follower::State;
use super::records::Records;
use crate::epoch::{Announcement, Epoch};
use crate::session::Registered;

/// While there is no lease. It is well within the time for which a server keeps a model that has moved.
const REPEAT_EVERY: Duration = Duration::from_secs(8);

/// Each epoch but the first is announced only after the `delay`.
pub async fn follow(
    host: Arc<dyn Host>,
    mut announced: Announcement,
    delay: Duration,
    mut states: watch::Receiver<State>,
    mut registered: watch::Receiver<Registered>,
    records: watch::Receiver<Records>,
    has_read: Arc<Notify>,
) {
    let (mut latest, mut waiting) = (Epoch::default(), VecDeque::new());
    loop {
        let (now, epoch) = (Instant::now(), states.borrow_and_update().epoch.clone());
        if epoch != latest {
            let is_first = std::mem::replace(&mut latest, epoch.clone()) == Epoch::default();
            waiting.push_back((if is_first { now } else { now + delay }, epoch));
        }
        let Registered { until, round, partners, .. } = registered.borrow_and_update().clone();
        let until = until.filter(|until| *until > now);
        let mut next =
            Announcement { has_lease: until.is_some(), round, partners, ..announced.clone() };
        while let Some((_, epoch)) = waiting.pop_front_if(|(due, _)| *due <= now) {
            next.epoch = epoch;
        }
        if records.borrow().epoch() == next.epoch {
            next.confirmed = records.borrow().confirmed();
        }
        if next != announced || !next.has_lease {
            host.announce(next.clone());
            announced = next;
        }
        let until = until.unwrap_or(now + REPEAT_EVERY);
        let wake_at = waiting.front().map_or(until, |(due, _)| until.min(*due));
        tokio::select! {
            Ok(()) = states.changed() => {}
            Ok(()) = registered.changed() => {}
            () = has_read.notified() => {}
            () = sleep_until(wake_at) => {}
        }
    }
}
