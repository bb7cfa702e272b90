//! What each tenant has lately cost this server in crashes and hangs (journal 1621).
//!
//! While one of its jobs may be hanging, and for a while after a loss, a tenant's jobs yield to all
//! others. Past its share of lane time, they are turned away. Neither would protect anyone on a server
//! that has one tenant, so neither applies there.

use std::time::Duration;

use super::lanes::Lanes;
use crate::Time;
use crate::protocol::Job;

/// A tenant may lose one part in this many of the lanes' time.
const SHARE_ONE_IN: u32 = 10;
/// It may use this much of its share ahead, and yields for as long once it has paid.
const WINDOW: Duration = Duration::from_secs(10);
/// What a loss counts for beside its own time, since a worker must be replaced.
const REPLACEMENT: Duration = Duration::from_millis(25);
/// So that a tenant is forgiven within a minute of its last loss.
const MOST_DEBT: Duration = Duration::from_secs(40);
const SHARED_FOR: Duration = Duration::from_mins(10);

#[derive(Default)]
pub struct Tenants {
    latest: Option<u64>,
    shared_until: Time,
    /// When each one's losses will have been paid for.
    debts: Vec<(u64, Time)>,
}

#[derive(PartialEq)]
pub enum Standing {
    Good,
    Yields,
    Refused,
}

impl Tenants {
    /// Returns whether the server has had only one tenant until this job.
    pub fn admit<I>(&mut self, &Job { tenant, extra, .. }: &Job<I>, now: Time) -> bool {
        let were_several = self.are_several(now);
        // A frontend's own checks name no tenant.
        if !extra && self.latest.replace(tenant).is_some_and(|before| before != tenant) {
            self.shared_until = now + SHARED_FOR;
        }
        self.are_several(now) && !were_several
    }

    pub fn standing(&self, tenant: u64, lanes: &Lanes, now: Time) -> Standing {
        match self.debts.iter().find(|it| it.0 == tenant) {
            _ if !self.are_several(now) => Standing::Good,
            Some(&(_, paid_at)) if paid_at > now + WINDOW => Standing::Refused,
            Some(&(_, paid_at)) if paid_at + WINDOW > now => Standing::Yields,
            _ if lanes.overrunning().any(|it| it == tenant) => Standing::Yields,
            _ => Standing::Good,
        }
    }

    pub fn debtors(&self, lanes: &Lanes, now: Time) -> Vec<u64> {
        let tenants = self.debts.iter().map(|it| it.0).chain(lanes.overrunning());
        tenants.filter(|&it| self.standing(it, lanes, now) != Standing::Good).collect()
    }

    fn are_several(&self, now: Time) -> bool {
        now < self.shared_until
    }

    pub fn charge(&mut self, tenant: u64, lost: Duration, lanes: usize, now: Time) {
        let old = self.debts.extract_if(.., |it| it.0 == tenant || it.1 + WINDOW <= now);
        let paid_at = old.map(|it| it.1).fold(now, Time::max);
        let paid_at = paid_at + time_to_pay(lost, lanes);
        self.debts.push((tenant, paid_at.min(now + MOST_DEBT)));
    }
}

/// The time in which so much lost time is just within the share.
pub fn time_to_pay(lost: Duration, lanes: usize) -> Duration {
    ((lost + REPLACEMENT) * SHARE_ONE_IN / lanes as u32).min(MOST_DEBT)
}
